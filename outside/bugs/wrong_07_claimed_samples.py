"""WRONG 7. One volunteer, with the stock package, says that its batch had a million samples (`weight`), or had every
row (`rows`).

Usage: python wrong_07_claimed_samples.py weight|rows. It fails if the three honest volunteers then have under a
tenth of the weight.
"""

import json
import os
import socket
import struct
import subprocess as sp
import sys
import tempfile
import time

os.environ["SWARMSTEP_UPNP"] = "0"
CLI = [sys.executable, "-m", "swarmstep"]
TRAINER = """
import json, sys, time, numpy as np, swarmstep
invitation, folder, address, role = sys.argv[1:]
with swarmstep.Peer(invitation or None, folder=folder, listen=address, show_progress=False) as peer:
    while True:
        for seal in peer.seals():
            print(json.dumps([[it.peer, it.samples] for it in seal.contributions]), flush=True)
        time.sleep(0.2 if role == "honest" else 0.05)
        gradient = np.random.standard_normal(4).astype("f4")
        if role == "honest":
            peer.step(gradient, peer.draw(4))
        elif role == "weight":
            peer.step(gradient, 10**6)
        else:
            peer.draw(1)
            peer.step(gradient, swarmstep.Batch([], (range(2048),)))
"""


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


with tempfile.TemporaryDirectory() as home:
    os.chdir(home)
    header = json.dumps({"w": {"dtype": "F32", "shape": [4], "data_offsets": [0, 16]}}).encode().ljust(64)
    open("w.safetensors", "wb").write(struct.pack("<Q", 64) + header + bytes(16))
    open("run.toml", "w").write('name="t"\nweights="w.safetensors"\ntarget_samples=64\nrows=2048\n')
    ports, processes = [free_port() for _ in range(4)], []
    sp.run([*CLI, "init", "run.toml", "--dir", "run", f"--peer=127.0.0.1:{ports[0]}"], check=True, capture_output=True)

    def start(index, role):
        invitation = (
            sp.run([*CLI, "invite", f"v{index}", "--dir", "run"], capture_output=True, text=True).stdout.strip()
            if index
            else ""
        )
        arguments = [invitation, f"p{index}" if index else "run/first-peer", f"127.0.0.1:{ports[index]}", role]
        processes.append(
            sp.Popen(
                [sys.executable, "-c", TRAINER, *arguments],
                stdout=open(f"{index}.log", "w"),
                stderr=open(f"{index}.err", "w"),
            )
        )

    def seals():
        return [json.loads(line) for line in open("0.log") if line.endswith("\n")]

    def wait_for(count):
        deadline = time.time() + 90
        while len(seals()) < count:
            assert time.time() < deadline, "the swarm closes no epochs"
            time.sleep(0.2)

    try:
        for index in range(3):
            start(index, "honest")
        wait_for(5)
        honest = {peer for seal in seals() for peer, _ in seal}
        start(3, sys.argv[1])
        wait_for(len(seals()) + 40)
        shares = [(peer in honest, samples) for seal in seals()[-20:] for peer, samples in seal]
        ours, all_ = sum(samples for is_honest, samples in shares if is_honest), sum(samples for _, samples in shares)
        print(f"in the last 20 epochs, with a target of 64, the honest have {ours} of {all_} samples")
    finally:
        for process in processes:
            process.kill()
            process.wait()
        os.chdir("/")
sys.exit(10 * ours < all_)
