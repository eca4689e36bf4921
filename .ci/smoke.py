"""Tries an installed wheel as a user would, on any system: init, invite, join, two peers training, and export."""

import os
import socket
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

import swarmstep

GOAL = np.linspace(-1, 1, 1000, dtype=np.float32)
RECIPE = "name = 'smoke'\nweights = 'first.safetensors'\ntarget_samples = 256\ncheckpoint_every = 2\nstaleness = 0\n"
EPOCHS_TOGETHER = 6
PATIENCE_S = 300


def command(*arguments: object) -> list[str]:
    return ["swarmstep", *map(str, arguments)]


def free_address() -> str:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def train(folder: Path, name: str, held: dict[str, dict[int, bytes]], done: threading.Event) -> None:
    """Notes the parameters of each epoch that it reaches, until both peers have reached enough of the same."""
    invitation = subprocess.check_output(command("invite", name, "--vote", "--dir", folder / "run"), text=True).strip()
    try:
        with swarmstep.Peer(invitation, folder=folder / name, listen="127.0.0.1:0", show_progress=False) as peer:
            while not done.is_set() and len(held["ada"].keys() & held["bob"].keys()) < EPOCHS_TOGETHER:
                held[name][peer.epoch] = peer.parameters.tobytes()
                peer.step(peer.parameters - GOAL, 4)
    finally:
        done.set()


def smoke(folder: Path) -> None:
    save_file({"weight": np.zeros_like(GOAL)}, str(folder / "first.safetensors"))
    (folder / "run.toml").write_text(RECIPE)
    address, first_peer = free_address(), folder / "run" / "first-peer"
    subprocess.run(command("init", folder / "run.toml", "--dir", folder / "run", "--peer", address), check=True)
    # Not every file system shows that the folder is no copy. On Windows a claim also needs the peer to be running.
    is_claimed = subprocess.call(claim := command("claim", "--dir", first_peer)) == 0
    assert is_claimed or os.name == "nt", "the claim has failed"
    deadline = time.monotonic() + PATIENCE_S
    helper = subprocess.Popen(command("join", "--dir", first_peer, "--listen", address))
    held: dict[str, dict[int, bytes]] = {"ada": {}, "bob": {}}
    done = threading.Event()
    try:
        while not is_claimed and subprocess.call(claim):
            assert helper.poll() is None and time.monotonic() < deadline, "the first peer takes no claim"
            time.sleep(1)
        with ThreadPoolExecutor() as pool:
            trainers = [pool.submit(train, folder, name, held, done) for name in held]
            if not done.wait(PATIENCE_S):
                helper.kill()
                print("the peers never trained together", flush=True)
                os._exit(1)
            for trainer in trainers:
                trainer.result()
        subprocess.run(command("export", folder / "model.safetensors", "--newest", "--dir", folder / "ada"), check=True)
    finally:
        helper.kill()
        helper.wait()
    assert all(held["ada"][epoch] == held["bob"][epoch] for epoch in held["ada"].keys() & held["bob"].keys())
    exported = load_file(str(folder / "model.safetensors"))["weight"]
    assert np.linalg.norm(exported - GOAL) < np.linalg.norm(GOAL), "the exported model has learnt nothing"
    print(f"Two peers held the same bits in {EPOCHS_TOGETHER} epochs, and the export has learnt.")


if __name__ == "__main__":
    os.environ["SWARMSTEP_UPNP"] = "0"
    os.environ["SWARMSTEP_DHT"] = "0"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        smoke(Path(scratch))
