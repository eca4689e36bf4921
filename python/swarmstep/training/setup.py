"""What all trainers must have alike, even those with rows of their own: dropout, layers' modes and the count's unit."""

import weakref
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import TypedDict

from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.modules.dropout import _DropoutNd

from ..errors import LossError
from .examples import Examples
from .objective import at_epoch
from .probe import Probe, Void, new_seed

BATCHES = 4
MOST_COUNT_RATIO = 2.0
"""Peers whose counts for each row differ by more are taken to count different things."""


class Setup(TypedDict):
    dropouts: list[float]
    modes: dict[str, str]
    """For each kind of layer whose mode matters, a letter for each layer: `t` in training mode, and `e` out of it."""
    count_per_row: float | None
    counts_rows: bool
    """Whether the count is a plain number, and that of the rows. A sum over a mask may be so by chance."""
    ever_counts_rows: bool
    """The same, of any one batch. So it is with a count of targets, if most rows have one."""
    is_count_guessed: bool


_Settings = dict[nn.Module, tuple[bool, float | None]]
"""Layers' modes, and their rates of dropout."""

_at_epoch_0: "weakref.WeakKeyDictionary[nn.Module, tuple[bool, float | None]]" = weakref.WeakKeyDictionary()
"""As the last `measure` found them."""


def measure(probe: Probe, examples: Examples, size: int) -> Setup:
    """After a few calls at epoch 0, since the loss function may set the modes. What it has set since does not count."""
    model = probe.objective.model
    present = _settings(model)
    first = {layer: _at_epoch_0.get(layer, it) for layer, it in present.items()}

    def after_a_call(settings: _Settings) -> _Settings:
        with _layers_kept(model):
            _set(settings)
            with suppress(Void):
                probe.value(examples.pick(size), new_seed())
            return _settings(model)

    with probe.objective.schedule_kept(), ExitStack() as stack:
        if first != present and after_a_call(first) == after_a_call(present):
            stack.enter_context(_layers_kept(model))
            _set(first)
        found = _measure(probe, examples, size)
        _at_epoch_0.update(_settings(model))
    return found


@contextmanager
def _layers_kept(model: nn.Module) -> Iterator[None]:
    """Puts back the modes and rates that the function sets while it is told of another epoch."""
    before = _settings(model)
    try:
        yield
    finally:
        _set(before)


def _settings(model: nn.Module) -> _Settings:
    return {it: (it.training, it.p if isinstance(it, _DropoutNd) else None) for it in model.modules()}


def _set(settings: _Settings) -> None:
    for layer, (is_training, rate) in settings.items():
        layer.training = is_training
        if isinstance(layer, _DropoutNd) and rate is not None:
            layer.p = rate


def _measure(probe: Probe, examples: Examples, size: int) -> Setup:
    counts: list[float] = []
    are_rows: list[bool] = []
    objective = probe.objective
    for _ in range(BATCHES):
        rows = examples.pick(size)
        with at_epoch(0), suppress(Void), probe.batch(new_seed()):
            counts.append(probe.read(mean := objective.forward(probe.collate(rows))).count)
            are_rows.append(mean is not None and not isinstance(mean.count, Tensor) and mean.count == size)
    return Setup(
        dropouts=dropouts(objective.model),
        modes={
            kind: "".join("t" if it.training else "e" for it in layers)
            for kind, layers in layers_with_modes(objective.model).items()
        },
        count_per_row=sum(counts) / size / len(counts) if any(counts) else None,
        counts_rows=all(are_rows),
        ever_counts_rows=any(are_rows),
        is_count_guessed=objective.is_count_guessed,
    )


def dropouts(model: nn.Module) -> list[float]:
    return sorted({it.p for it in model.modules() if isinstance(it, _DropoutNd) and it.p})


def layers_with_modes(model: nn.Module) -> dict[str, list[nn.Module]]:
    return {
        "norm": [it for it in model.modules() if isinstance(it, _NormBase) and it.track_running_stats],
        "dropout": [it for it in model.modules() if isinstance(it, _DropoutNd) and it.p],
    }


def compare_dropouts(ours: list[float], theirs: list[float], whose: str) -> None:
    if ours != theirs:
        raise LossError(
            f"this is not {whose} loss: the model's dropout rates are {ours}, and must be {theirs}. Build it with "
            "the organiser's config"
        )


def other_mode(kind: str, is_held_here: bool, whose: str) -> LossError:
    where = "here, and not in" if is_held_here else "not here, but in"
    return LossError(
        f"this is not {whose} loss: some {kind} layers are out of training mode, {where} {whose}. All peers must agree "
        "on that, so set the layers' modes in the loss function"
    )


def compare_layers(ours: Setup, theirs: Setup, whose: str) -> None:
    """Raises `LossError` if they differ."""
    compare_dropouts(ours["dropouts"], theirs["dropouts"], whose)
    for kind, own in ours["modes"].items():
        due = theirs["modes"][kind]
        # Another kernel may do without some dropout layers, and then layers cannot be paired.
        if (own != due) if len(own) == len(due) else (("e" in own) != ("e" in due)):
            raise other_mode(kind, own.count("e") >= due.count("e"), whose)


def count_factor(ours: Setup, theirs: Setup, whose: str) -> float:
    """What brings this trainer's count to the run's unit. Raises `LossError` if both have stated other units.

    Rows may be of any length, so only a count of rows can be told from the others.
    """
    own, due = ours["count_per_row"], theirs["count_per_row"]
    if not own or not due or ours["counts_rows"] == theirs["counts_rows"]:
        return 1.0
    if all(it.get("ever_counts_rows", it["counts_rows"]) for it in (ours, theirs)):
        return 1.0
    if max(own, due) <= MOST_COUNT_RATIO * min(own, due):
        return 1.0
    if ours["is_count_guessed"] or theirs["is_count_guessed"]:
        return due / own
    raise LossError(
        f"this is not {whose} loss: it counts {own:.3g} for each row, and {whose} about {due:.3g}, so its batches "
        "would have the wrong weight. Every peer must count the same thing: rows, or else tokens"
    )
