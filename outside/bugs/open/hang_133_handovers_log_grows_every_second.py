"""A voter's disk runs out of inodes, so it cannot replace its vote file. It resigns, and then appends the handover that dropped
it to `handovers.log` again each second, for as long as that lasts. The copies stay for good, and are checked at each start.
Each handover should be in the log once. Control: the disk keeps its inodes, and another voter leaves in its place."""

import contextlib
import itertools
import signal
import struct
import sys
import time

from rig_disks import Run, until, verdict


def records(path):
    data, found = path.read_bytes(), []
    while len(data) >= 4:
        end = 4 + struct.unpack_from("<I", data)[0]
        found.append(data[4:end])
        data = data[end:]
    return found


with Run(6) as run:
    run.give_disk(1, "size=200m,nr_inodes=300")
    [run.helper(it) for it in (0, 1, 3, 4, 5)], run.trainer(2)
    until(lambda: run.number(1, "saved") >= 15, 90, "epoch 15 to be saved")
    log = run.disk(1) / "handovers.log"
    before = log.stat().st_size
    names = itertools.count()
    if "--control" in sys.argv:
        run.kill(5, how=signal.SIGTERM)
    end = time.monotonic() + 80
    while time.monotonic() < end:
        # Another program makes small files, and takes each inode that is freed.
        with contextlib.suppress(OSError):
            while "--control" not in sys.argv:
                (run.disk(1) / f"other-{next(names)}").touch()
        time.sleep(0.01)
    found = records(log)
    most = max(map(found.count, found))
    verdict(
        most <= 3,
        f"handovers.log grew from {before} to {log.stat().st_size} bytes in 80 s: {len(found)} records, "
        f"{len(set(found))} distinct, one of them {most} times",
    )
