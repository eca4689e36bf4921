"""A trial's peers as processes, each in a home of its own, and what the kernel says that they use."""

import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from dataclasses import asdict
from pathlib import Path

import psutil
import tomllib

from .figures import Note
from .work import PORT, Place, Trial

HOMES = Path(__file__).parents[2] / "target/release/examples/homes"
ENVIRONMENT = os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
SYSTEM_ENVIRONMENT = {"hivemind": {"MALLOC_ARENA_MAX": "1", "LIBP2P_TCP_REUSEPORT": "false"}, "swarmstep": {}}
"""One arena saves hivemind memory. And calls from its listening port collide in the NATs of two who call each other."""
BATCH_S = 1.5
"""Each peer's batches are sized to take about this long: a hivemind round waits for everybody's batch to end."""


class Swarm:
    """Everything of it runs on `cores`, the threads that delay its packets included."""

    def __init__(self, trial: Trial, out: Path, cores: list[int]) -> None:
        self.trial, self.out, self.cores = trial, out, cores
        self.run = tomllib.loads(trial.scenario.read_text())["run"]
        self.peers: dict[int, subprocess.Popen[bytes]] = {}
        for folder in "logs", "peers":
            (out / folder).mkdir(parents=True)
        self._network = self._spawn([HOMES, trial.scenario, PORT], stdout=subprocess.PIPE)
        homes = json.loads(self._network.stdout.readline())
        self._homes = [home for home in homes if home["peer"]["link"]["up_mbit"] >= trial.least_up_mbit]
        self.enrolled = [home["peer"] for home in self._homes]
        self.batches = [max(1, round(BATCH_S * peer["samples_per_s"])) for peer in self.enrolled]

    def _spawn(self, words: list[object], **options) -> subprocess.Popen[bytes]:
        pinned = ["taskset", "--cpu-list", ",".join(map(str, self.cores)), *map(str, words)]
        environment = ENVIRONMENT | SYSTEM_ENVIRONMENT[self.trial.system]
        return subprocess.Popen(pinned, env=environment, stdin=subprocess.PIPE, start_new_session=True, **options)

    def _log(self, index: int, suffix: str) -> Path:
        return self.out / "logs" / f"{self.enrolled[index]['name']}.{suffix}"

    def start(self, index: int, founder: str | None) -> None:
        """The peer joins, notes that it is ready, and then waits for `release`."""
        home, peer = self._homes[index], self.enrolled[index]
        place = Place(
            system=self.trial.system,
            codec=self.trial.codec,
            overlap=self.trial.mode == "overlap",
            tuning=self.trial.tuning,
            peers=len(self.enrolled),
            batch=self.batches[index],
            up_mbit=peer["link"]["up_mbit"],
            public_ip=home["public_ip"],
            folder=str(self.out),
            founder=founder,
            target_samples=self.run["target_samples"],
            padding_mb=self.trial.padding_mb,
            index=index,
            **{key: peer[key] for key in ("name", "samples_per_s", "reachable")},
        )
        words = [*home["enter"], sys.executable, "-m", f"{__package__}.peer", json.dumps(asdict(place))]
        with self._log(index, "jsonl").open("w") as notes, self._log(index, "log").open("w") as log:
            self.peers[index] = self._spawn(words, stdout=notes, stderr=log)

    def release(self) -> None:
        for process in self.peers.values():
            process.stdin.close()

    def send(self, index: int, number: signal.Signals) -> None:
        """Signals all of a peer's processes."""
        with suppress(ProcessLookupError):
            os.killpg(self.peers[index].pid, number)

    def notes(self, index: int) -> list[Note]:
        """All but a line that the peer is still writing."""
        return [json.loads(line) for line in self._log(index, "jsonl").read_text().split("\n")[:-1]]

    def ended(self) -> set[int]:
        return {index for index, process in self.peers.items() if process.poll() is not None}

    def received_bytes(self, index: int) -> int:
        table = Path(f"/proc/{self.peers[index].pid}/net/dev").read_text()
        return int(table.split("wan:")[1].split()[0])

    def memory_bytes(self, index: int) -> int:
        """The PSS of all a peer's processes, less mapped files, whose share depends on who else has PyTorch loaded."""
        total_kib = 0
        with suppress(psutil.Error):
            root = psutil.Process(self.peers[index].pid)
            for process in [root, *root.children(recursive=True)]:
                with suppress(OSError):
                    lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()
                    total_kib += sum(
                        int(line.split()[1]) for line in lines if line.startswith(("Pss_Anon", "Pss_Shmem"))
                    )
        return 1024 * total_kib

    def busy_s(self) -> float:
        """How long its cores have worked, for whomever, the kernel's routers included."""
        cores = psutil.cpu_times(percpu=True)
        return sum(t.user + t.nice + t.system + t.irq + t.softirq for t in (cores[core] for core in self.cores))

    def close(self) -> int:
        """Ends everything, and says how many packets were lost because the machine was too busy to delay them."""
        for index, process in self.peers.items():
            self.send(index, signal.SIGKILL)
            process.wait()
        shutil.rmtree(self.out / "peers")
        return json.loads(self._network.communicate()[0])["overruns"]
