"""A running peer's folder is backed up. `status --dir BACKUP` then shows the live peer's state as the backup's: running, backed, and with
checkpoints that the backup lacks. With --control the backup leaves `status.port` out."""

from rig_operator import *

with Run(4) as run:
    run.start()
    subprocess.run(["cp", "-a", run.disk(0), run.home / "backup"])
    CONTROL and (run.home / "backup/status.port").unlink()
    until(lambda: run.saved() >= 25, 60, "more checkpoints")
    shown = json.loads(run.must("status", "--dir", "backup", "--json", quiet=True))
    has = max(int(it.name[:12]) for it in (run.home / "backup/states").iterdir())
    verdict(
        shown["phase"] == "stopped",
        f"no peer runs in the backup, whose newest state is {has}; status says {shown['phase']}, backed to {shown['backed_epoch']}, saved {shown['saved']}",
    )
