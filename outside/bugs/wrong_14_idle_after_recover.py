"""WRONG 14. After `recover`, a swarm in which nobody trains must become backed, and must not warn of a quorum that
it has.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

os.environ["SWARMSTEP_UPNP"] = "0"
os.chdir(tempfile.mkdtemp())
COMMAND, PEERS, PORT = [sys.executable, "-m", "swarmstep"], 6, 27100
TRAIN = """
import sys, time, numpy, swarmstep
with swarmstep.Peer(None, folder=sys.argv[1], listen=sys.argv[2], public_address=sys.argv[2],
                    show_progress=False) as peer:
    while peer.epoch < 13:
        time.sleep(0.2)
        peer.step(numpy.random.rand(64).astype("f4"), 4)
"""


def run(*words):
    return subprocess.run([*COMMAND, *words], capture_output=True, text=True, check=True).stdout


def join(i):
    address = f"127.0.0.1:{PORT + i}"
    invitation = [f"v{i}.txt"] if i else []
    return subprocess.Popen(
        [*COMMAND, "join", *invitation, "--dir", f"p{i}", "--listen", address, "--public-address", address],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


save_file({"w": np.zeros(64, "f4")}, "w.safetensors")
Path("run.toml").write_text(
    'name="t"\nweights="w.safetensors"\ntarget_samples=16\ncheckpoint_every=5\noptimizer={lr=0.01}\n'
)
run("init", "run.toml", "--dir", "org", "--peer", f"127.0.0.1:{PORT}")
shutil.move("org/first-peer", "p0")
for i in range(1, PEERS):
    run("invite", f"v{i}", "--dir", "org", "--out", f"v{i}.txt")
running = [join(i) for i in range(1, PEERS)]
try:
    subprocess.run([sys.executable, "-c", TRAIN, "p0", f"127.0.0.1:{PORT}"], check=True, timeout=200)
    for process in running:
        process.kill(), process.wait()
    for i in (3, 4, 5):
        shutil.rmtree(f"p{i}")
    running = [join(i) for i in range(PEERS)]
    time.sleep(20)
    print(run("recover", "--dir", "org", "--yes", "--force"))
    time.sleep(70)
    reports = [run("status", "--dir", f"p{i}") for i in range(PEERS)]
    print(reports[0])
    unbacked = sum("not backed" in report for report in reports)
    sys.exit(f"{unbacked} of {PEERS} peers are not backed 70 s after the recovery" if unbacked else 0)
finally:
    for process in running:
        process.kill()
