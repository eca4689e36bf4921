"""A run's peers as processes on this machine, which can be killed, frozen and replaced. Unix only."""

import json
import os
import random
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

ENVIRONMENT = os.environ | {"SWARMSTEP_UPNP": "0", "SWARMSTEP_DHT": "0", "OMP_NUM_THREADS": "1"}
COMMAND = [sys.executable, "-m", "swarmstep"]


def free_address() -> str:
    """Below the ports that the system hands out, or another program could get it while a peer imports PyTorch."""
    while True:
        with suppress(OSError), socket.create_server(("127.0.0.1", port := random.randrange(10_000, 32_768))):
            return f"127.0.0.1:{port}"


class Swarm:
    """Founds the run of `out`/run.toml, and starts the organiser's peer. Everything is kept under `out`."""

    def __init__(self, out: Path, text: Path) -> None:
        self.out, self.text = out, text
        self.trainers: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        for folder in "logs", "seals", "states":
            (out / folder).mkdir()
        office, address = out / "organiser", free_address()
        for words in [
            ["init", f"{out}/run.toml", f"--dir={office}", f"--peer={address}"],
            ["invite", "volunteer", f"--dir={office}", f"--out={out}/invitation"],
        ]:
            subprocess.run([*COMMAND, *words], env=ENVIRONMENT, check=True, stdout=subprocess.DEVNULL)
        self.founder = self._spawn("founder", [*COMMAND, "join", "--dir", office / "first-peer", "--listen", address])

    def _spawn(self, name: str, command: list[Any]) -> subprocess.Popen[bytes]:
        with (
            (self.out / "logs" / f"{name}.jsonl").open("a") as notes,
            (self.out / "logs" / f"{name}.err").open("a") as log,
        ):
            return subprocess.Popen(command, env=ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=notes, stderr=log)

    def start(self, name: str) -> None:
        """Starts a trainer, on the folder that it had before if it had one."""
        others = [self.addresses[other] for other in self.trainers]
        self.addresses[name] = free_address()
        words = [self.out, name, self.text, self.addresses[name], *others]
        self.trainers[name] = self._spawn(name, [sys.executable, "-m", "bench.churn_peer", *words])

    def kill(self, name: str) -> None:
        process = self.trainers.pop(name)
        process.kill()
        process.wait()

    def freeze(self, name: str) -> None:
        self.trainers[name].send_signal(signal.SIGSTOP)

    def thaw(self, name: str) -> None:
        self.trainers[name].send_signal(signal.SIGCONT)

    def notes(self, name: str) -> list[dict[str, Any]]:
        """What a trainer has written down in all its lives, but for a line that it is still writing."""
        return [json.loads(line) for line in (self.out / "logs" / f"{name}.jsonl").read_text().split("\n")[:-1]]

    def close(self) -> None:
        for name in list(self.trainers):
            self.kill(name)
        self.founder.kill()
        self.founder.wait()
