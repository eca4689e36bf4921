"""Pause, lower the rate, end, export, and resume with the old recipe. `init` must refuse.

--rollback also rolls back, as after a spike. --paused exports without ending. --control lowers the rate before the pause.
"""

from rig_operator import *

with Run(4) as run:
    run.start(saved=15)
    if CONTROL:
        run.amend("--lr", 0.125)
    run.amend("--pause")
    time.sleep(5)
    if not CONTROL:
        run.amend("--lr", 0.125)
    if "--rollback" in sys.argv:
        import re

        listed = run.command("rollback", "--to", 1, "--dir", "run", "--yes").stdout
        run.must(
            "rollback",
            "--to",
            [it for it in map(int, re.findall(r"\b\d+\b", listed)) if it > 1][0],
            "--dir",
            "run",
            "--yes",
        )
    if "--paused" not in sys.argv:
        run.amend("--end")
    time.sleep(8)
    run.must("export", "last.safetensors", "--dir", run.disk(0), "--optimizer")
    recipe = (run.home / "run.toml").read_text().replace("first.safetensors", "last.safetensors")
    (run.home / "next.toml").write_text("resume = true\n" + recipe)
    made = run.command("init", "next.toml", "--dir", "next", "--peer", run.addresses[0])
    verdict(
        made.returncode != 0 and "0.125" in made.stdout,
        f"init with lr = 1.0 exited with {made.returncode}; the export has {exported(run.home / 'last.safetensors').get('swarmstep.settings')}",
    )
