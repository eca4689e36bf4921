"""`rollback --seal`, as the command itself advises, to a saved checkpoint of the run's own history that is over 48 restarts of
the swarm old. The anchors forget every older checkpoint, and the holders then delete them first. --control: no restarts."""

import re

from rig_operator import *

ROOM = 200  # checkpoints, about
with Run(5, every=1, values=20_000) as run:
    history = "--history", f"{ROOM * 134}kB"
    [run.helper(it, *history) for it in range(4)]
    (run.disk(4)).mkdir(), (run.disk(4) / "caps.json").write_text(json.dumps({"history_bytes": ROOM * 134_000}))
    run.trainer(4, 0.02)
    until(lambda: run.saved() >= 40, 150, "checkpoints")
    begin = run.epoch()

    for _ in range(0 if CONTROL else 52):
        before = run.epoch()
        run.kill(*run.peers)
        run.start(pause=0.02, saved=0)
        until(lambda: run.epoch() and run.saved() > before + 1, 120, "a checkpoint")
    until(lambda: run.epoch() > begin + 130, 200, "epochs")
    named = lambda: [it["epoch"] for it in run.status()["checkpoints"]]
    on_disks = lambda: {
        int(it.name[:12]) for peer in run.peers for it in (run.disk(peer) / "states").glob("0*.safetensors")
    }
    target = min(on_disks() - set(named()) - set(range(begin)))
    older = [it for it in named() if it < target]
    seal = re.search(
        rf"epoch {target} with --seal (\w+)", run.command("rollback", "--to", target, "--dir", "run", "--yes").stdout
    )[1]
    run.must("rollback", "--seal", seal, "--dir", "run", "--yes")
    first = run.command("export", "old", "--epoch", older[0], "--dir", run.disk(0)).returncode
    closed = run.status()["epochs_closed"]
    until(lambda: older[0] not in on_disks() or run.status()["epochs_closed"] > closed + ROOM + 20, 150)
    left = sorted(on_disks() & set(older))
    verdict(
        first == 0 and older[0] in left,
        f"before a rollback to {target} the anchors named {older}. Just after it `export --epoch {older[0]}` "
        f"exits with {first}. {run.status()['epochs_closed'] - closed} epochs later all disks together have {left} of those",
    )
