"""`swarmstep tensorboard`: writes what a peer's dashboard shows as TensorBoard's events."""

import argparse
import json
import time
from collections.abc import Iterator
from contextlib import closing
from importlib.util import find_spec
from pathlib import Path
from typing import Any

from .. import _core
from ..errors import JobError
from .terminal import say

_POLL_S = 5


def main(words: list[str]) -> None:
    parser = argparse.ArgumentParser("swarmstep tensorboard", description="Write a run's curves for TensorBoard.")
    add = parser.add_argument
    add("logdir", type=Path, help="the folder for the events; one that has some already is continued")
    add("--dir", type=Path, help="the peer's folder [default: that of the only run that you have joined]")
    add("--once", action="store_true", help="write what the peer has seen so far, and end")
    given = parser.parse_args(words)
    if missing := [name for name in ("tensorboard", "torch") if find_spec(name) is None]:
        raise JobError(f"this needs more packages: pip install {' '.join(missing)}")
    folder = given.dir or _core.default_folder()
    status = json.loads(_core.status_of(folder))
    with closing(_Events(given.logdir)) as events:
        events.add(status)
        say(f"The events are in {given.logdir}, which `tensorboard --logdir` takes.")
        while not given.once:
            time.sleep(_POLL_S)
            events.add(json.loads(_core.status_of(folder)))


class _Events:
    """A folder of events, in which each curve has each epoch once."""

    def __init__(self, folder: Path) -> None:
        from tensorboard.backend.event_processing import event_accumulator  # type: ignore[import-untyped]
        from torch.utils.tensorboard.writer import SummaryWriter

        folder.mkdir(parents=True, exist_ok=True)
        earlier = event_accumulator.EventAccumulator(str(folder)).Reload()
        self._last_epochs: dict[str, int] = {tag: earlier.Scalars(tag)[-1].step for tag in earlier.Tags()["scalars"]}
        self._warned: set[str] = set()
        self._writer = SummaryWriter(str(folder))

    def add(self, status: dict[str, Any]) -> None:
        for tag, epoch, value in _points(status):
            if value is not None and epoch > self._last_epochs.get(tag, -1):
                self._last_epochs[tag] = epoch
                self._writer.add_scalar(tag, value, epoch)
        texts = {it["kind"]: text for it, text in zip(status["warnings"], status["warning_texts"], strict=True)}
        for kind in texts.keys() - self._warned:
            # TensorBoard renders Markdown, in which an indented line stays as it is.
            self._writer.add_text(f"warnings/{kind}", f"    {texts[kind]}", status["swarm_epoch"])
        self._warned = set(texts)
        self._writer.flush()

    def close(self) -> None:
        self._writer.close()


def _points(status: dict[str, Any]) -> Iterator[tuple[str, int, float | None]]:
    """Tags, epochs and values, with each tag's epochs in order."""
    for record in status["history"]:
        epoch = record["epoch"]
        measures = status["measures"].get(str(epoch), {})
        yield "loss/swarm", epoch, record["loss"]
        yield from ((f"optimizer/{key}", epoch, measures.get(key)) for key in ("learning_rate", "gradient_norm"))
        yield from ((f"epoch/{key}", epoch, record[key]) for key in ("samples", "peers", "duration_s"))
        yield from ((f"time/{stage}", epoch, took_s) for stage, took_s in (measures.get("time") or {}).items())
    for name, points in status["held_out"].items():
        yield from ((f"held-out loss/{name}", point["epoch"], point["loss"]) for point in points)
    yield "time/left_s", status["swarm_epoch"], status["time_left_s"]
