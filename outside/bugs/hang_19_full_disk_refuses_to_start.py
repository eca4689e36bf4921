"""HANG 19. Promise 1b: a peer with a full disk "may still vote, sum and serve". `swarmstep join` must start on one.

Run it as `unshare -rm python hang_19_full_disk_refuses_to_start.py`, for a real full file system. Otherwise
writes that need a new block are failed.
"""

import contextlib
import signal
import subprocess

from rig_disks import ENOSPC, Run, say, until, verdict

with Run(3) as run:
    run.train_up_to(10)
    run.disk(1).mkdir()
    is_real = subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", run.disk(1)]).returncode == 0

    def fill():
        if not is_real:
            return run.faults(1, *(f"write {it} fail {ENOSPC} 0 -1" for it in (".unfinished", "status.port", ".log")))
        with open(run.disk(1) / "filler", "ab", buffering=0) as file, contextlib.suppress(OSError):
            while True:
                file.write(bytes(4096))

    run.helper(0), run.helper(1), run.trainer(2)
    until(lambda: run.number(1, "saved") == 10, 120, "epoch 10 to be saved")
    # Another program fills the disk, and goes on taking what room there is.
    fill()
    run.kill(*run.peers, how=signal.SIGTERM)
    fill()
    holder = run.helper(1)
    has_ended = until(lambda: holder.poll() is not None, 10)
    say("the holder said:", run.log(1).splitlines()[-1])
    updates, said = run.export("--invitation", "invitation-2")
    say("export from it:", said)
    run.kill(1)
    if is_real:
        subprocess.run(["umount", run.disk(1)])
    verdict(not has_ended and updates == 10, "a holder with a full disk does not start, and so serves nobody")
