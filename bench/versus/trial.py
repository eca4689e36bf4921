"""Plays one trial: starts the swarm, watches it, strikes one peer in mid-round, and writes down the figures."""

import json
import signal
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path
from statistics import median
from threading import Event, Thread

from .figures import Epoch, describe, epochs
from .swarm import Swarm
from .work import Trial

FOUNDER, VICTIM = 0, 1
"""The scenario's first two peers. Both must be dialable and fast, so that either system has them sum gradients."""
JOIN_PATIENCE_S = 180
EPOCH_PATIENCE_S = 150
"""How long after a stretch's time is up we wait for an epoch to end it."""
MID_ROUND_GRADIENTS = 2
"""Once the victim has received this many since an epoch closed, it is summing: an update alone is the size of one."""
MEMORY_EVERY_S = 4
SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}


class TrialError(Exception):
    """The swarm never got as far as could be measured."""


def play(trial: Trial, out: Path, cores: list[int], interrupted: Event) -> str:
    """Gives a few lines of figures. `out` gets every epoch's, and the peers' logs."""
    swarm = Swarm(trial, out, cores)
    try:
        lines = Watch(swarm, interrupted).play()
    except TrialError as error:
        lines = f" FAILED: {error}"
    finally:
        overruns = swarm.close()
    return trial.name + lines + (f"\n  the machine lost {overruns} packets" if overruns else "")


class Watch:
    """One swarm, from its start to its figures."""

    def __init__(self, swarm: Swarm, interrupted: Event) -> None:
        self.swarm, self.trial, self.interrupted = swarm, swarm.trial, interrupted
        self.everyone = range(len(swarm.enrolled))
        self.peak_bytes = [0 for _ in self.everyone]
        self.began_s = 0.0

    def play(self) -> str:
        swarm = self.swarm
        self.gather()
        if not self.wait(self.epochs, EPOCH_PATIENCE_S):
            raise TrialError("no epoch closed")

        since_s, busy_s, is_over = time.monotonic(), swarm.busy_s(), Event()
        Thread(target=self.weigh, args=[is_over], daemon=True).start()
        last_calm = self.see_out(self.epochs()[0].closed_s + self.trial.calm_s)
        is_over.set()
        busy_cores = (swarm.busy_s() - busy_s) / (time.monotonic() - since_s)

        struck_s = None if self.trial.fault == "none" else self.strike()
        last = last_calm if struck_s is None else self.see_out(struck_s + self.trial.aftermath_s)
        # The slower half of the loops have yet to say what they hold.
        self.wait(lambda: False, 10)

        closed = self.epochs()
        facts = {"epochs": list(map(asdict, closed[:last])), "last_calm": last_calm, "struck_s": struck_s}
        facts |= {"peak_bytes": self.peak_bytes, "busy_cores": busy_cores}
        (swarm.out / "figures.json").write_text(json.dumps(facts))
        lines = (
            f": {median(self.peak_bytes) / 2**20:.0f} MiB a peer (most {max(self.peak_bytes) / 2**20:.0f}), "
            f"{busy_cores:.1f} of {len(swarm.cores)} cores\n  calm: {describe(closed[1:last_calm])}"
        )
        if struck_s is not None:
            lines += f"\n  {self.trial.fault} at +{struck_s - closed[last_calm - 1].closed_s:.0f} s: "
            lines += describe(closed[last_calm:last])
            if closed[last - 1].closed_s < struck_s + self.trial.aftermath_s:
                lines += f"; then none for {time.monotonic() - closed[-1].closed_s:.0f} s"
        if crashed := swarm.ended() - ({VICTIM} if self.trial.fault == "kill" else set()):
            lines += f"\n  {len(crashed)} peers crashed"
        return lines

    def gather(self) -> None:
        """No loop computes before every peer has joined."""
        swarm = self.swarm
        for wave in [FOUNDER], [index for index in self.everyone if index != FOUNDER]:
            founder = swarm.notes(FOUNDER)[0]["ready"] if swarm.peers else None
            for index in wave:
                swarm.start(index, founder)
            self.wait(lambda: all(map(swarm.notes, swarm.peers)) or swarm.ended(), JOIN_PATIENCE_S)
            if not all(map(swarm.notes, swarm.peers)):
                raise TrialError(f"not every peer joined: see {swarm.out}/logs")
        swarm.release()
        self.began_s = time.monotonic()

    def see_out(self, until_s: float) -> int:
        """Waits for an epoch to close after that time, and gives the newest epoch's number."""
        self.wait(lambda: self.epochs()[-1].closed_s >= until_s, until_s + EPOCH_PATIENCE_S - time.monotonic())
        return self.epochs()[-1].number

    def strike(self) -> float:
        swarm = self.swarm
        enough_bytes = swarm.received_bytes(VICTIM) + MID_ROUND_GRADIENTS * self.trial.padding_mb * 1e6
        if not self.wait(lambda: swarm.received_bytes(VICTIM) >= enough_bytes, EPOCH_PATIENCE_S, every_s=0.02):
            raise TrialError("the victim was never in mid-round")
        swarm.send(VICTIM, SIGNALS[self.trial.fault])
        return time.monotonic()

    def weigh(self, is_over: Event) -> None:
        while not is_over.wait(MEMORY_EVERY_S):
            self.peak_bytes = [max(self.peak_bytes[index], self.swarm.memory_bytes(index)) for index in self.everyone]

    def epochs(self) -> list[Epoch]:
        return epochs([self.swarm.notes(index) for index in self.everyone], self.swarm.batches, self.began_s)

    def wait(self, condition: Callable[[], object], patience_s: float, every_s: float = 0.5) -> bool:
        deadline_s = time.monotonic() + patience_s
        while not condition():
            if self.interrupted.wait(every_s):
                raise TrialError("interrupted")
            if time.monotonic() > deadline_s:
                return False
        return True
