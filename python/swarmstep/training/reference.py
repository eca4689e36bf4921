"""The organiser's loss, count and gradient on a few rows, which every volunteer's function must give too.

A newcomer never sees the first weights, so both sides make up the same ones. See journal/minimize.md.
"""

import hashlib
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, TypedDict

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.modules.dropout import _DropoutNd
from torch.utils.data import default_collate

from ..errors import LossError
from ..model.inventory import Slot, slots_of
from . import same_noise
from .examples import Examples
from .experiments import SMALL_BATCH, Experiments, distance
from .experiments import Terms as Terms
from .objective import Loss, Objective, held_in_eval
from .probe import Probe, Void, at_rest, chance, in_mode, new_seed, signs
from .source import Collate, Source

TRIALS = 16
SCANNED_ROWS, SCAN_S = 1 << 16, 20.0
BATCHES = 6
ORGANISERS_SEEDS, VOLUNTEERS_SEEDS, SEEDS_TO_SEE_NOISE = 48, 16, 8
SKETCH_SUMS = 32
FEWEST_SAMPLES = 4
MOST_CODEBOOK_VALUES = 1 << 22
"""The organiser has yet to list the frozen parameters that batches change. A larger one is taken to stay as it is."""
LEAST_NOISE = 1e-4
"""`float32` rounds a gradient by a hundredth of this, and TF32 and narrower types by several times as much."""

_FIGURES = ("count", "mean loss", "gradient's norm")
_EXACT = (1e-3, 1e-3, 5e-3, 0.01)
_ROUNDED = (1e-3, 0.02, 0.04, 0.3)
"""The tolerances for those, and for the gradient's sketch: if both sides compute in `float32`, and if not."""
_NOISE_VALUES = 65537
"""Made-up matrices repeat after so many, which is prime."""

Array = NDArray[np.float64]


class Reference(TypedDict):
    layout: str
    """A hash of the tensors' shapes. They are known by their places, which no wrapper changes."""
    weights: list[tuple[int, float, float]]
    """The place, mean and spread of each tensor that is made up."""
    trained: list[int]
    constants: list[float]
    """A sketch of the other tensors."""
    odd_rows: list[int]
    batches: list[list[int]]
    figures: list[list[float]]
    """For each batch, the means of `_FIGURES` over the seeds, and then of the gradient's sketch."""
    variances: list[list[float]] | None
    """Of `_FIGURES` from seed to seed, if the loss has noise."""
    samples: list[same_noise.Sample | None]
    """For each batch, with noise that is the same on every machine, if the loss has any."""
    is_rounded: bool
    dropouts: list[float]
    held_in_eval: list[str]
    """The kinds of layer that were out of training mode. The figures do not show this or the last."""


def describe(
    model: nn.Module, loss: Loss, data: Any, collate: Collate | None, terms: Terms, loss_scale: float
) -> Reference:
    """Checks the loss more strictly than volunteers will, and measures it. The model is left as it was."""
    source = Source(data, collate or default_collate)
    slots, examples, size = _slots(model), Examples(source), terms.batch_size or 2
    small = [it for it in slots if not it.tensor.requires_grad and it.tensor.numel() <= MOST_CODEBOOK_VALUES]
    moving = [it for it in slots if it.kind == "buffer" or it in small]
    objective, held = Objective(model, loss, loss_scale), held_in_eval(model)
    with in_mode(model.modules(), True), in_mode(held, False), Probe(objective, source, moving) as probe:
        examples.find_odd(probe, SCANNED_ROWS, SCAN_S)
        moved = [it for _ in range(BATCHES) for it in probe.find_moved(examples.pick(size))]
        dropouts, kinds_held = _dropouts(model), _kinds_held(model)
        if not terms.allows_anything:
            Experiments(probe, examples, terms).run(terms.batch_size or SMALL_BATCH, TRIALS)
    numbers = [chance.choices(range(len(data)), k=size) for _ in range(BATCHES)]
    for batch, odd in zip(numbers, examples.odd, strict=False):
        batch[-1] = odd
    weights = [(at, *_spread_of(it.tensor)) for at, it in enumerate(slots) if it in moved or _may_move(it)]
    trained = [at for at, it in enumerate(slots) if it.tensor.requires_grad]
    with _made_up(model, slots, weights, trained), Probe(objective, source, moving) as probe:
        found = _measure(probe, numbers, SEEDS_TO_SEE_NOISE)
        numbers = [it for it, figures in zip(numbers, found, strict=True) if len(figures) > 1]
        if not numbers:
            raise LossError(
                "on made-up weights no batch has a finite loss and gradient, so volunteers' losses cannot be compared "
                "with this one: leave `model` and `loss` out. Each volunteer's is then still checked by itself"
            )
        found = [it for it in found if len(it) > 1]
        if has_noise := any((it[:, :3].std(0) > LEAST_NOISE * abs(it[:, :3]).mean(0)).any() for it in found):
            found = _measure(probe, numbers, ORGANISERS_SEEDS)
        samples = _samples(probe, numbers) if has_noise else []
        is_rounded = _is_rounded(probe, numbers)
    return Reference(
        layout=_layout(slots),
        weights=weights,
        trained=trained,
        constants=_short(_constants(slots, weights)),
        odd_rows=examples.odd,
        batches=numbers,
        figures=[_short(it.mean(0)[: 3 if has_noise else None]) for it in found],
        variances=[_short(it[:, :3].var(0)) for it in found] if has_noise else None,
        samples=samples,
        is_rounded=is_rounded,
        dropouts=dropouts,
        held_in_eval=kinds_held,
    )


def compare(theirs: Reference, objective: Objective, source: Source, moving: Sequence[Slot], terms: Terms) -> bool:
    """Raises `LossError` if the loss is not the organiser's. False, with a warning, if it cannot be compared."""
    slots, made_up = _slots(objective.model), {at for at, _, _ in theirs["weights"]}
    if _layout(slots) != theirs["layout"]:
        return _cannot_compare("this model lists its tensors otherwise")
    if (dropouts := _dropouts(objective.model)) != theirs["dropouts"]:
        raise LossError(
            f"this is not the organiser's loss: the model's dropout rates are {dropouts}, and must be "
            f"{theirs['dropouts']}. Build it with the organiser's config"
        )
    if kinds := sorted(set(_kinds_held(objective.model)) ^ set(theirs["held_in_eval"])):
        where = (
            "for the organiser and not here" if kinds[0] in theirs["held_in_eval"] else "here and not for the organiser"
        )
        advice = "peers must agree on that, so set the layers' modes in the loss function"
        warnings.warn(f"{kinds[0]} layers are out of training mode {where}: {advice}", stacklevel=6)
    epoch, objective.epoch = objective.epoch, 0
    try:
        with (
            _made_up(objective.model, slots, theirs["weights"], theirs["trained"]),
            Probe(objective, source, moving) as probe,
        ):
            tolerance = terms.loss_tolerance or 0.0
            off = _difference_in_samples(theirs, probe, tolerance) or _difference(theirs, probe, tolerance)
    finally:
        objective.epoch = epoch
    if not off:
        return True
    has_others = any(it.tensor.requires_grad and at not in made_up for at, it in enumerate(slots))
    if has_others or _gap(_constants(slots, theirs["weights"]), np.array(theirs["constants"])) > 0.02:
        return _cannot_compare("the model that was given to save_fingerprint had other frozen weights or buffers")
    raise LossError(
        f"this is not the organiser's loss: on a few rows and made-up weights, {off}. Use the same loss function, "
        "count and collate function, or have the organiser raise `loss_tolerance`"
    )


def _cannot_compare(cause: str) -> bool:
    warnings.warn(f"the loss was not compared with the organiser's, as {cause}: see that it is the same", stacklevel=6)
    return False


def _samples(probe: Probe, batches: Sequence[Sequence[int]]) -> list[same_noise.Sample | None]:
    return [same_noise.sample(probe, numbers, seed) for seed, numbers in enumerate([*batches, *batches])]


def _difference_in_samples(theirs: Reference, probe: Probe, least_tolerance: float) -> str | None:
    """Most must agree. In a narrow type a draw may fall on the other side of a threshold."""
    if not any(theirs["samples"]):
        return None
    both = zip(_samples(probe, theirs["batches"]), theirs["samples"], strict=True)
    pairs = np.array([(ours[1:], due[1:]) for ours, due in both if ours and due and ours[0] == due[0]])
    for at in range(2) if len(pairs) >= FEWEST_SAMPLES else ():
        gaps = [_gap(*it) for it in pairs[:, :, at]]
        if np.median(gaps) > max(_ROUNDED[1], least_tolerance):
            ours, due = pairs[np.argmax(gaps), :, at]
            return f"a batch's {_FIGURES[at]} is {ours:.5g} with the same noise, and must be {due:.5g}"
    return None


def _difference(theirs: Reference, probe: Probe, least_tolerance: float) -> str | None:
    is_rounded = theirs["is_rounded"] or theirs["variances"] or _is_rounded(probe, theirs["batches"])
    tolerances = np.maximum(_ROUNDED if is_rounded else _EXACT, least_tolerance)
    # Noise may be so rare that the organiser has met none.
    for _ in range(1 if theirs["variances"] else 3):
        found = _measure(probe, theirs["batches"], VOLUNTEERS_SEEDS if theirs["variances"] else 1)
        # A volunteer may leave out batches of its own.
        if not (kept := [at for at, it in enumerate(found) if len(it)]):
            off = "no batch has a finite loss and gradient"
            continue
        ours, due = np.array([found[at].mean(0) for at in kept]), np.array(theirs["figures"])[kept]
        if theirs["variances"]:
            shares = np.array([[1 / len(found[at]) + 1 / ORGANISERS_SEEDS] for at in kept])
            noise = np.sqrt((np.array(theirs["variances"])[kept] * shares).sum(0))
            gaps = (abs(ours[:, :3].sum(0) - due.sum(0)) - 5 * noise) / np.maximum(abs(due).sum(0), 1e-30)
        else:
            gaps = np.array([*(_gap(ours[:, at], due[:, at]) for at in range(3)), _gap(ours[:, 3:], due[:, 3:])])
        if not len(wrong := np.flatnonzero(gaps > tolerances[: len(gaps)])):
            return None
        if (at := wrong[0]) < 3:
            worst = np.argmax(abs(ours[:, at] - due[:, at]))
            off = f"a batch's {_FIGURES[at]} is {ours[worst, at]:.5g}, and must be {due[worst, at]:.5g}"
        else:
            off = f"the gradient is {gaps[at]:.0%} off"
    return off


def _measure(probe: Probe, batches: Sequence[Sequence[int]], seeds: int) -> list[Array]:
    """For each batch, a row of figures for each seed with which it is not void."""
    found: list[list[list[float]]] = [[] for _ in batches]
    for numbers, figures in [*zip(batches, found, strict=True)] * seeds:
        with suppress(Void):
            # The rows are read anew, since the data set may be where the noise is.
            reading = probe.gradient(probe.source.fetch(numbers), new_seed())
            parameters = [(name, it) for name, it in probe.objective.parameters.items() if it.requires_grad]
            rows = [
                reading.gradient.get(name, torch.zeros(it[:1].numel() if it.dim() > 1 else it.numel()))
                for name, it in parameters
            ]
            figures.append([reading.count, reading.mean, reading.norm, *_sketch(rows) / reading.count])
    return [np.array(it) for it in found]


def _is_rounded(probe: Probe, batches: Sequence[Sequence[int]]) -> bool:
    for numbers in batches:
        with suppress(Void):
            rows, seed = probe.source.fetch(numbers), new_seed()
            return distance(*(probe.gradient(rows, seed, it).gradient for it in (1.0, 0.99))) > LEAST_NOISE
    return True


@contextmanager
def _made_up(
    model: nn.Module, slots: Sequence[Slot], weights: Sequence[tuple[int, float, float]], trained: Sequence[int]
) -> Iterator[None]:
    """The values fit `bfloat16`, so that a model of that type has the very same."""
    noise = torch.from_numpy(np.random.RandomState(0).standard_normal(_NOISE_VALUES)).float()
    flags = [(it.tensor, it.tensor.requires_grad) for it in slots if it.kind == "parameter"]
    before = [(slots[at].tensor.detach(), slots[at].tensor.detach().to("cpu", copy=True)) for at, _, _ in weights]
    try:
        for (at, mean, spread), (ours, _) in zip(weights, before, strict=True):
            values = (mean + spread * noise.roll(997 * at)).bfloat16().to(ours.device)
            ours.copy_(values.repeat(ours.numel() // len(values) + 1)[: ours.numel()].view(ours.shape))
        with_gradient = {id(slots[at].tensor) for at in trained}
        for parameter, _ in flags:
            parameter.requires_grad_(id(parameter) in with_gradient)
        with in_mode(model.modules(), True), at_rest(model):
            yield
    finally:
        for parameter, flag in flags:
            parameter.requires_grad_(flag)
        for ours, values in before:
            ours.copy_(values)


def _slots(model: nn.Module) -> list[Slot]:
    """Its parameters and persistent buffers, each once."""
    every = [it for module in model.modules() for it in slots_of(module) if it.kind != "unsaved buffer"]
    return list({id(it.tensor): it for it in every}.values())


def _dropouts(model: nn.Module) -> list[float]:
    return sorted({it.p for it in model.modules() if isinstance(it, _DropoutNd) and it.p})


def _kinds_held(model: nn.Module) -> list[str]:
    layers = [it for it in model.modules() if not it.training]
    kinds = ["norm" for it in layers if isinstance(it, _NormBase) and it.track_running_stats]
    return sorted({*kinds, *("dropout" for it in layers if isinstance(it, _DropoutNd) and it.p)})


def _layout(slots: Sequence[Slot]) -> str:
    return hashlib.sha256(repr([(it.key, *it.tensor.shape) for it in slots]).encode()).hexdigest()[:16]


def _may_move(slot: Slot) -> bool:
    """A single value may be one that the loop sets, such as a temperature."""
    is_buffer = slot.kind == "buffer"
    return slot.tensor.requires_grad or (is_buffer and (isinstance(slot.owner, _NormBase) or slot.tensor.numel() == 1))


def _spread_of(tensor: Tensor) -> tuple[float, float]:
    """Matrices are small, so that rounding does not grow from layer to layer. Those above zero may have to stay so."""
    values = tensor.detach().float().nan_to_num(0.0, 0.0, 0.0)
    if not values.numel():
        return 0.0, 0.0
    is_random = tensor.is_floating_point() and tensor.dim() > 1 and float(values.min()) <= 0
    return float(f"{values.mean():.3g}"), float(f"{0.5 * values[0].numel() ** -0.5:.3g}") if is_random else 0.0


def _constants(slots: Sequence[Slot], weights: Sequence[tuple[int, float, float]]) -> Array:
    made_up = {at for at, _, _ in weights}
    others = [it.tensor.detach() for at, it in enumerate(slots) if at not in made_up]
    firsts = [it.reshape(-1)[:8].cpu().double() for it in others if it.is_floating_point() and not it.is_sparse]
    return _sketch([nn.functional.normalize(it.nan_to_num(0.0, 0.0, 0.0), dim=0) for it in firsts])


def _sketch(rows: Sequence[Tensor]) -> Array:
    """A few sums with fixed signs, whose distances are about those of the values."""
    values = torch.cat([*rows, torch.zeros(-sum(map(len, rows)) % SKETCH_SUMS + SKETCH_SUMS)]).double()
    return np.asarray((values * signs(len(values))).view(-1, SKETCH_SUMS).sum(0).numpy())


def _gap(ours: Array, theirs: Array) -> float:
    return float(np.linalg.norm(ours - theirs) / (max(np.linalg.norm(ours), np.linalg.norm(theirs)) or 1.0))


def _short(values: Array) -> list[float]:
    return [float(f"{it:.6g}") for it in values]
