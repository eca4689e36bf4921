"""WRONG 9. Promise 7, and `backed`: "in the last 24 s, in a round that this peer joined since it last started or
woke".

A peer's machine sleeps for 45 s, and its network is back 15 s after it wakes. In a `suspend` the boot clock goes
on. In a paused `vm` it stands still too, and only the wall clock shows the gap.

    unshare -rn python wrong_09_a_paused_machine_is_still_backed.py [vm|suspend]
"""

import json
import signal
import subprocess
import sys
import time

from rig_disks import SWARMSTEP, Run, say, until, verdict

kind = (sys.argv[1:] + ["vm"])[0]
machine = subprocess.Popen(["unshare", "-n", "sleep", "600"])
time.sleep(1)
there = ["nsenter", f"--net=/proc/{machine.pid}/ns/net"]
ip = lambda *lines, at=(): subprocess.run([*at, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)
ip("link set lo up", f"link add v0 up type veth peer name v1 netns {machine.pid}", "address add 10.0.0.1/24 dev v0")
ip("link set lo up", "link set v1 up", "address add 10.0.0.2/24 dev v1", at=there)
ASK = "import sys, urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open(sys.argv[1]).read().decode())"
try:
    with Run(5, staleness=1, names=["10.0.0.1:5000"]) as run:
        run.addresses = [f"10.0.0.1:{5000 + it}" for it in run.peers]
        run.helper(0), [run.trainer(it, pause=0.2) for it in (1, 2, 3)]
        run.shift_clocks(4)
        sleeper = run._start(
            4, [*there, *SWARMSTEP, "join", "invitation-4", "--dir", run.disk(4), "--dashboard-port", 7000]
        )

        def status():
            line = [*there, sys.executable, "-c", ASK, "http://127.0.0.1:7000/status.json"]
            return json.loads(subprocess.run(line, capture_output=True).stdout or "{}")

        until(lambda: (it := status()).get("backed") and (it["saved"] or 0) >= 15, 120, "a saved checkpoint")
        sleeper.send_signal(signal.SIGSTOP)
        ip("link set v0 down")
        slept_at = time.monotonic()
        time.sleep(45)
        slept = time.monotonic() - slept_at
        run.shift_clocks(4, monotonic=-slept, boot=-slept if kind == "vm" else 0)
        saved, woke_at, backed = run.number(0, "saved"), time.monotonic(), []
        sleeper.send_signal(signal.SIGCONT)
        while time.monotonic() < woke_at + 15:
            if (it := status()).get("backed"):
                backed.append((round(time.monotonic() - woke_at, 1), it["epoch"]))
        say(f"the swarm had saved epoch {saved}; the last (seconds after waking, epoch) called backed:", backed[-1:])
        verdict(not backed, "an epoch far behind the saved checkpoint is called backed")
finally:
    machine.kill()
