"""HOLE 9. A stranger holds idle sockets on the dialable peers of a small swarm. A newcomer must still get in.

Usage: python hole_09_idle_sockets.py [SECONDS]. Loopback only; the stranger calls from 127.0.0.9, and everybody
else from 127.0.0.1.
"""

import json
import os
import resource
import select
import socket
import struct
import subprocess as sp
import sys
import tempfile
import time

SIEGE_S = float(sys.argv[1]) if len(sys.argv) > 1 else 60
os.environ["SWARMSTEP_UPNP"] = "0"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
CLI = [sys.executable, "-m", "swarmstep"]
TRAINER = """
import sys, time, numpy as np, swarmstep
with swarmstep.Peer(sys.argv[1] or None, folder=sys.argv[2], listen=sys.argv[3],
                    show_progress=False, patience_s=600) as peer:
    while True:
        print(time.time(), peer.epoch, peer.saved, flush=True)
        time.sleep(0.2)
        peer.step(np.ones(4, "f4"), peer.draw(4))
"""


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


with tempfile.TemporaryDirectory() as home:
    os.chdir(home)
    header = json.dumps({"w": {"dtype": "F32", "shape": [4], "data_offsets": [0, 16]}}).encode().ljust(64)
    open("w.safetensors", "wb").write(struct.pack("<Q", 64) + header + bytes(16))
    open("run.toml", "w").write('name="t"\nweights="w.safetensors"\ntarget_samples=64\nrows=2048\ncheckpoint_every=2\n')
    ports, processes = [free_port() for _ in range(5)], []
    sp.run(
        [*CLI, "init", "run.toml", "--dir", "run", *[f"--peer=127.0.0.1:{p}" for p in ports[:3]]],
        check=True,
        capture_output=True,
    )

    def start(index):
        invitation = (
            sp.run([*CLI, "invite", f"v{index}", "--dir", "run"], capture_output=True, text=True).stdout.strip()
            if index
            else ""
        )
        arguments = [invitation, f"p{index}" if index else "run/first-peer", f"127.0.0.1:{ports[index]}"]
        processes.append(
            sp.Popen(
                [sys.executable, "-c", TRAINER, *arguments],
                stdout=open(f"{index}.log", "w"),
                stderr=open(f"{index}.err", "w"),
            )
        )

    def last(index):
        return (open(f"{index}.log").read().splitlines() or [""])[-1].split()[1:]

    held, poll, opened = {}, select.poll(), 0

    def hold(port):
        call = socket.socket()
        call.setblocking(False)
        call.bind(("127.0.0.9", 0))
        call.connect_ex(("127.0.0.1", port))
        held[call.fileno()] = (call, port)
        poll.register(call, select.POLLIN)

    try:
        for index in range(4):
            start(index)
        deadline = time.time() + 90
        while not all(last(index) and last(index)[1] != "None" for index in range(4)):
            assert time.time() < deadline, "the swarm never saved a checkpoint"
            time.sleep(0.2)
        print("before (epoch, saved):", [last(index) for index in range(4)])
        for port in ports[:3]:
            for _ in range(520):
                hold(port)
        began, came, joined = time.time(), None, None
        while time.time() - began < SIEGE_S:
            for descriptor, _ in poll.poll(20):
                call, port = held.pop(descriptor)
                poll.unregister(descriptor)
                call.close()
                hold(port)
                opened += 1
            time.sleep(0.01)
            if came is None and time.time() - began > 3:
                came = time.time()
                start(4)
            if came and joined is None and last(4):
                joined = time.time() - came
        print(f"after {SIEGE_S:.0f} s and {opened} sockets:", [last(index) for index in range(4)])
        print(
            "the newcomer:",
            "kept out" if joined is None else f"joined after {joined:.1f} s",
            open("4.err").read()[-200:],
        )
    finally:
        for process in processes:
            process.kill()
            process.wait()
        os.chdir("/")
sys.exit(joined is None or joined > 30)
