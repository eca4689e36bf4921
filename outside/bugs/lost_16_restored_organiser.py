"""The organiser's folder is restored from a backup, and `recover` is run among peers that have missed a recovery.

usage: lost_16_restored_organiser.py
"""

import shutil

from rig_commands import Run, say, until, verdict

with Run(6) as run:
    shutil.copytree(run.home / "run", run.home / "backup")
    for peer in range(3):
        run.helper(peer)
    run.trainer(3)
    until(lambda: run.number(0, "saved") >= 30, 120, "a saved checkpoint")
    run.kill(2, 3)
    run.command("recover", "--dir", "run", "--yes", "--force").check_returncode()
    run.helper(4)
    run.trainer(5)
    recovered_at = run.number(0, "epoch")
    until(lambda: run.number(5, "saved") >= recovered_at + 40, 120, "checkpoints after the recovery")
    saved = run.number(5, "saved")

    run.kill(0, 1, 4, 5)
    run.helper(2)
    run.trainer(3)
    until(lambda: run.status(2) and run.status(3), 60, "the two who missed the recovery")
    shutil.rmtree(run.home / "run")
    shutil.copytree(run.home / "backup", run.home / "run")
    answer = run.command("recover", "--dir", "run", "--yes")
    say(f"epoch {saved} is saved; recover says:\n{answer.stdout}{answer.stderr}")
    has_signed = any((run.home / "run" / name).exists() for name in ("orders", "warrants"))
    verdict("could give up saved work" in answer.stderr and not has_signed, "it signed what could lose saved epochs")
