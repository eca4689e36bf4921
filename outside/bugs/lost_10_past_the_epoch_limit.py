"""LOST 10. A swarm that has trained 65,536 epochs without a quorum (16 days at 175 an hour) takes no newcomer, and
cannot be recovered.

Two of four voters leave for good, and the others train on. To spare the days, the trainer is then started with a
mark a little below the limit, so that the swarm skips there. It crosses the limit by ordinary epochs.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import blake3
import numpy as np
import safetensors.numpy

LEAD = int(sys.argv[1]) if sys.argv[1:] else 65_536  # With 60,000 everything passes.
COMMAND = [sys.executable, "-m", "swarmstep"]
TRAINER = """
import numpy as np, swarmstep, time
with swarmstep.Peer("trainer.txt", folder="trainer", listen="127.0.0.1:0") as peer:
    while True:
        time.sleep(0.1)
        peer.step(np.random.rand(1000).astype("f4"), 8)
"""
running, failures = [], []


def run(line):
    return subprocess.run(COMMAND + line.split(), capture_output=True, text=True, timeout=300)


def start(name, command):
    running.append(subprocess.Popen(command, stdout=open(f"{name}.log", "a"), stderr=subprocess.STDOUT))
    return running[-1]


def join(name):
    run(f"invite {name} --dir office --out {name}.txt")
    return start(name, COMMAND + f"join {name}.txt --dir {name} --listen 127.0.0.1:0".split())


def status(folder):
    said = run(f"status --dir {folder} --json")
    return json.loads(said.stdout) if said.returncode == 0 else {}


def epoch(folder):
    return status(folder).get("epoch") or 0


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not (holds := condition()) and time.monotonic() < end:
        time.sleep(0.5)
    return holds


def stop(*programs):
    for program in programs:
        program.kill(), program.wait()


with tempfile.TemporaryDirectory() as top:
    os.chdir(top)
    os.environ.update(SWARMSTEP_UPNP="0", SWARMSTEP_HOME=top)
    safetensors.numpy.save_file({"w": np.zeros(1000, "f4")}, "w.safetensors")
    Path("run.toml").write_text(
        "name='t'\nweights='w.safetensors'\ntarget_samples=32\ncheckpoint_every=2\noptimizer={kind='sgd',lr=0.01}\n"
    )
    try:
        run("init run.toml --dir office").check_returncode()
        start("first", COMMAND + ["join", "--dir", "office/first-peer", "--listen", "127.0.0.1:0"])
        first = "office/first-peer"
        assert within(30, Path(first, "port").exists)
        Path("office/peers").write_text("127.0.0.1:" + Path(first, "port").read_text())
        ada, ben = join("ada"), join("ben")
        run("invite trainer --dir office --out trainer.txt")
        trainer = start("trainer", [sys.executable, "-c", TRAINER])
        assert within(120, lambda: epoch(first) >= 20), "the run never began"
        anchored = epoch(first) - 10
        stop(ada, ben)
        assert within(120, lambda: epoch(first) >= anchored + 25), "the two that are left do not train"

        stop(trainer)
        mark = (anchored + LEAD).to_bytes(8, "little")
        for name in ("mark.0", "mark.1"):
            Path("trainer", name).write_bytes(blake3.blake3(mark).digest() + mark)
        trainer = start("trainer", [sys.executable, "-c", TRAINER])
        within(120, lambda: epoch(first) >= anchored + LEAD)  # The trainer may wait for a quorum instead.
        within(90, lambda: epoch(first) >= anchored + LEAD + 40)  # A swarm that stops at the limit is fine too.

        join("cleo")
        # With no quorum it tells no epoch, but it must have got in.
        if not within(70, lambda: epoch("cleo") > LEAD or (status("cleo").get("peers_online") or 0) > 1):
            failures.append(f"after 70 s a newcomer is at epoch {epoch('cleo')} of {epoch(first)}")
        before, said = epoch(first), run("recover --dir office --yes --force")
        print(said.stdout, said.stderr)
        if said.returncode:
            failures.append("recover failed")
        if not within(70, lambda: (status(first).get("backed_epoch") or 0) > before):
            failures.append(
                f"the swarm is not backed again: epoch {epoch(first)}, waiting for {status(first).get('waiting')}"
            )
        if not within(70, lambda: epoch("cleo") > LEAD):
            failures.append(f"after the recovery the newcomer is at epoch {epoch('cleo')} of {epoch(first)}")
    finally:
        stop(*running)
sys.exit("\n".join(failures) or None)
