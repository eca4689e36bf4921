"""WRONG 10. Damage that reaches far beyond the last record passes the audit.

audit.md: exit code 1 if "it is damaged or has been tampered with"; only "damage to the very last one looks like
an unfinished write".
"""

import random
import shutil
import signal
import struct

from rig_commands import Run, say, until, verdict

with Run(1) as run:
    run.trainer(0, pause=0.01)
    until(lambda: run.number(0, "epoch") >= 40, 90, "epochs")
    run.kill(0, how=signal.SIGTERM)
    log, records = (run.disk(0) / "seals.log").read_bytes(), []
    while (at := sum(map(len, records))) < len(log):
        records.append(log[at : at + 8 + struct.unpack_from("<I", log, at)[0]])
    older, newer = b"".join(records[:20]), b"".join(records[20:])
    cases = {
        "sound": (older, newer),
        "the last 8 kB zeroed": (older, newer[:-8192] + bytes(8192)),
        "all of seals.log random": (older, random.Random(0).randbytes(len(newer))),
        "all of older-seals.log random": (random.Random(0).randbytes(len(older)), newer),
        "one bit in the last record of older-seals.log": (
            older[:-300] + bytes([older[-300] ^ 1]) + older[-299:],
            newer,
        ),
    }
    (folder := run.home / "copy").mkdir()
    shutil.copy(run.disk(0) / "charter", folder)
    passed = []
    for name, files in cases.items():
        (folder / "older-seals.log").write_bytes(files[0])
        (folder / "seals.log").write_bytes(files[1])
        done = run.command("audit", folder)
        remarks = [it for it in done.stdout.splitlines() if it.startswith(("run", "gap", "the log"))]
        say(f"{name}: exit code {done.returncode}", remarks, done.stderr.strip())
        passed += [name] * (done.returncode == 0)
    verdict(passed == ["sound"], f"exit code 0 for {passed[1:]}")
