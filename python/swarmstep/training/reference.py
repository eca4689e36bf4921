"""The run's loss, count and gradient on a few rows, which every volunteer's function must give too.

They are the organiser's, or else the first trainer's. A newcomer never sees the first weights, so both sides make up
the same ones. See journal/minimize.md.
"""

import functools
import hashlib
import warnings
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from typing import Any, TypedDict

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase
from torch.utils._pytree import tree_leaves
from torch.utils.data import default_collate

from ..errors import LossError
from ..model.inventory import Slot, slots_of
from . import same_noise, setup
from .examples import Examples, sum_of
from .experiments import SMALL_BATCH, Experiments, distance
from .experiments import Terms as Terms
from .objective import Loss, Objective, at_epoch, held_in_eval
from .probe import Probe, TooLarge, Void, at_rest, chance, in_mode, new_seed, signs
from .source import Collate, Source

TRIALS = 16
SCANNED_ROWS, SCAN_S = 1 << 16, 20.0
BATCHES = 6
ORGANISERS_SEEDS, VOLUNTEERS_SEEDS, SEEDS_TO_SEE_NOISE = 48, 16, 8
TRIES = 3
SKETCH_SUMS = 32
FEWEST_SAMPLES = 4
MOST_ROWS_GAP = 0.01
"""Rounding moves the rows' sketch less than this."""
MOST_CODEBOOK_VALUES = 1 << 22
"""The organiser has yet to list the frozen parameters that batches change. A larger one is taken to stay as it is."""
MOST_FROZEN_VALUES = 1 << 24
"""The organiser's frozen parameters are made up too, unless there are more. Those come from a file that all have."""
LEAST_NOISE = 1e-4
"""`float32` rounds a gradient by a hundredth of this, and TF32 and narrower types by several times as much."""

_FIGURES = ("count", "mean loss", "gradient's norm")
_EXACT = (1e-3, 1e-3, 5e-3, 0.01)
_ROUNDED = (1e-3, 0.02, 0.04, 0.3)
"""The tolerances for those, and for the gradient's sketch: if both sides compute in `float32`, and if not."""
_NOISE_VALUES = 65537
"""Made-up matrices repeat after so many, which is prime."""

Array = NDArray[np.float64]


class _Figures(TypedDict):
    batches: list[list[int]]
    figures: list[list[float]]
    """For each batch, the means of `_FIGURES` over the seeds, and then of the gradient's sketch."""
    variances: list[list[float]] | None
    """Of `_FIGURES` from seed to seed, if the loss has noise."""
    samples: list[same_noise.Sample | None]
    """For each batch, with noise that is the same on every machine, if the loss has any."""


class _LaterKeys(TypedDict, total=False):
    """Fingerprints of earlier releases lack these."""

    setup: setup.Setup
    seeds: int
    """How many the figures are the means of, if the loss has noise."""
    batches_sum: float
    """Of the first batch's values. It shows whether a volunteer's rows are rounded otherwise."""
    rows: list[float] | None
    """Only in a trainer's: a sketch of the first batch's rows as its data set gives them, if it can repeat them."""
    is_count_guessed: bool


class Reference(_Figures, _LaterKeys):
    layout: str
    """A hash of the tensors' shapes. They are known by their places, which no wrapper changes."""
    weights: list[tuple[int, float, float]]
    """The place, mean and spread of each tensor that is made up."""
    trained: list[int]
    constants: list[float]
    """A sketch of the other tensors."""
    odd_rows: list[int]
    is_rounded: bool
    dropouts: list[float]
    held_in_eval: list[str]
    """The kinds of layer that were out of training mode. The figures do not show this or the last."""


class MadeUpWeights:
    """For the tensors that may move, and `also` those."""

    def __init__(self, probe: Probe, examples: Examples, size: int, also: Sequence[Slot] = ()) -> None:
        with at_epoch(0), probe.objective.schedule_kept():
            moved = [it for _ in range(BATCHES) for it in probe.find_moved(examples.pick(size))]
        slots, named = list(enumerate(_slots(probe.objective.model))), {id(it.tensor) for it in (*moved, *also)}
        self.weights = [(at, *_spread_of(it.tensor)) for at, it in slots if id(it.tensor) in named or _may_move(it)]
        self.trained = [at for at, it in slots if it.tensor.requires_grad]

    def put_in(self, probe: Probe) -> AbstractContextManager[Probe]:
        return _made_up(probe, _slots(probe.objective.model), self.weights, self.trained)


def describe(
    model: nn.Module, loss: Loss, data: Any, collate: Collate | None, terms: Terms, loss_scale: float
) -> Reference:
    """Checks the loss more strictly than volunteers will, and measures it. The model is left as it was."""
    source = Source(data, collate or default_collate)
    slots, examples, size = _slots(model), Examples(source), terms.batch_size or 2
    small = [it for it in slots if not it.tensor.requires_grad and it.tensor.numel() <= MOST_CODEBOOK_VALUES]
    moving = [it for it in slots if it.kind == "buffer" or it in small]
    objective, held = Objective(model, loss, loss_scale), held_in_eval(model)
    frozen = [it for it in slots if it.kind == "parameter" and not it.tensor.requires_grad]
    is_small = sum(it.tensor.numel() for it in frozen) <= MOST_FROZEN_VALUES
    with in_mode(model.modules(), True), in_mode(held, False), Probe(objective, source, moving) as probe:
        own_setup = setup.measure(probe, examples, size)
        examples.find_odd(probe, SCANNED_ROWS, SCAN_S)
        if not terms.allows_anything:
            Experiments(probe, examples, terms).run(terms.batch_size or SMALL_BATCH, TRIALS)
        also = [it for it in frozen if is_small and it.tensor.is_floating_point()]
        described = _describe(probe, examples, size, ORGANISERS_SEEDS, also)
    if kinds := described["held_in_eval"]:
        warnings.warn(
            f"some {kinds[0]} layers are out of training mode, so every volunteer's must be. If that is not meant, "
            "call model.train() first",
            stacklevel=3,
        )
    described["setup"] = own_setup
    return described


def describe_trainers(probe: Probe, examples: Examples, size: int, count_factor: float, state: list[Slot]) -> Reference:
    """The same, of a trainer's loss that has passed its checks, with its counts times a factor.

    The run's `state` is made up too, since it may move later though no batch moves it yet. A mask stays as it is.
    """
    also = [it for it in state if it.tensor.dtype != torch.bool and not it.tensor.is_sparse]
    described = _describe(probe, examples, size, VOLUNTEERS_SEEDS, also, count_factor)
    described["rows"] = _sketch_of_rows(probe, described["batches"][0])
    return described


def _describe(
    probe: Probe, examples: Examples, size: int, seeds: int, also: list[Slot], count_factor: float = 1.0
) -> Reference:
    """Makes up the tensors that may move, and `also` those."""
    model = probe.objective.model
    made_up, slots, kinds_held = MadeUpWeights(probe, examples, size, also), _slots(model), _kinds_held(model)
    numbers = [chance.choices(range(len(probe.source)), k=size) for _ in range(BATCHES)]
    for batch, odd in zip(numbers, examples.odd, strict=False):
        batch[-1] = odd
    weights, trained = made_up.weights, made_up.trained
    with made_up.put_in(probe) as probe:
        first = _figures(probe, numbers, seeds, count_factor)
        if not (numbers := first["batches"]):
            raise LossError(
                "on made-up weights no batch has a finite loss and gradient, so volunteers' losses cannot be compared "
                "with this one: leave `model` and `loss` out of save_fingerprint. Each is then still checked by itself"
            )
        is_rounded, batches_sum = _is_rounded(probe, numbers), _sum_of_first(probe, numbers)
    return Reference(
        layout=_layout(slots),
        weights=weights,
        trained=trained,
        constants=_short(_constants(slots, weights)),
        odd_rows=examples.odd,
        batches=numbers,
        figures=first["figures"],
        variances=first["variances"],
        samples=first["samples"],
        is_rounded=is_rounded,
        dropouts=setup.dropouts(model),
        held_in_eval=kinds_held,
        seeds=seeds,
        batches_sum=batches_sum,
        is_count_guessed=probe.objective.is_count_guessed,
    )


def _figures(probe: Probe, batches: list[list[int]], seeds: int, count_factor: float) -> _Figures:
    """Of those batches that are not void."""
    found = _measure(probe, batches, SEEDS_TO_SEE_NOISE, count_factor)
    batches = [it for it, figures in zip(batches, found, strict=True) if len(figures) > 1]
    found = [it for it in found if len(it) > 1]
    if has_noise := any((it[:, :3].std(0) > LEAST_NOISE * abs(it[:, :3]).mean(0)).any() for it in found):
        more = _measure(probe, batches, seeds - SEEDS_TO_SEE_NOISE, count_factor)
        found = [np.array([*one, *other]) for one, other in zip(found, more, strict=True)]
    return _Figures(
        batches=batches,
        figures=[_short(it.mean(0)[: 3 if has_noise else None]) for it in found],
        variances=[_short(it[:, :3].var(0)) for it in found] if has_noise else None,
        samples=_repeated_samples(probe, batches, count_factor) if has_noise else [],
    )


def compare_layers(theirs: Reference, ours: setup.Setup, model: nn.Module, whose: str) -> None:
    """Raises `LossError` if the fingerprint's model had other dropout rates, or other layers out of training mode."""
    if "setup" in theirs:
        return setup.compare_layers(ours, theirs["setup"], whose)
    setup.compare_dropouts(ours["dropouts"], theirs["dropouts"], whose)
    for kind in sorted(set(_kinds_held(model)) ^ set(theirs["held_in_eval"])):
        # peft may have left the organiser's dropout so, and nobody warned them. The trainers compare theirs.
        if (is_held_here := kind not in theirs["held_in_eval"]) or kind != "dropout":
            raise setup.other_mode(kind, is_held_here, whose)


def compare(theirs: Reference, probe: Probe, terms: Terms, whose: str, has_compared_rows: bool = False) -> float | None:
    """Raises `LossError` if the loss is another. Gives the factor that brings a guessed count to their unit.

    `None`, with a warning, if it cannot be compared. A data set that `has_compared_rows` may make of them what it will.
    """
    slots, made_up = _slots(probe.objective.model), {at for at, _, _ in theirs["weights"]}
    if _layout(slots) != theirs["layout"]:
        return _cannot_compare(whose, "this model lists its tensors otherwise")
    tolerance = terms.loss_tolerance or 0.0
    try:
        with _made_up(probe, slots, theirs["weights"], theirs["trained"]) as made:
            factor = _count_factor(theirs, made)
            off = _difference(theirs, made, tolerance, factor)
    except TooLarge:
        return _cannot_compare(whose, "a pair of rows does not fit the memory")
    if not off:
        return factor
    has_others = any(it.tensor.requires_grad and at not in made_up for at, it in enumerate(slots))
    if has_others or _gap(_constants(slots, theirs["weights"]), np.array(theirs["constants"])) > 0.02:
        return _cannot_compare(whose, "that model had other frozen weights or buffers")
    if has_compared_rows and "rows" in theirs:
        ours, due = _sketch_of_rows(probe, theirs["batches"][0]), theirs["rows"]
        if (_gap(np.array(ours), np.array(due)) > MOST_ROWS_GAP) if ours and due else ours != due:
            return _cannot_compare(whose, "this data set makes something else of the same rows")
    raise LossError(
        f"this is not {whose} loss: on a few rows and made-up weights, {off}. Use the same rows, loss function, "
        "count and collate function, or have the organiser raise `loss_tolerance`"
    )


def _cannot_compare(whose: str, cause: str) -> float | None:
    warnings.warn(f"the loss was not compared with {whose}, as {cause}: see that it is the same", stacklevel=7)
    return None


def _count_factor(theirs: Reference, probe: Probe) -> float:
    """No experiment tells counts that are in proportion, so a connector's guess may be in another unit."""
    if not (probe.objective.is_count_guessed or theirs.get("is_count_guessed")):
        return 1.0
    if theirs["variances"] and any(it[0] for it in theirs["variances"]):
        return 1.0
    found = zip(_measure(probe, theirs["batches"], 1, 1.0), theirs["figures"], strict=True)
    ratios = [due[0] / ours[0, 0] for ours, due in found if len(ours)]
    is_other_unit = ratios and np.ptp(ratios) <= _EXACT[0] * ratios[0] and abs(ratios[0] - 1) > _EXACT[0]
    return float(np.median(ratios)) if is_other_unit else 1.0


def _sum_of_first(probe: Probe, batches: Sequence[Sequence[int]]) -> float:
    with probe.seeded(0), suppress(Void):
        return sum_of(probe.collate(probe.source.fetch(batches[0])))
    return 0.0


def _sketch_of_rows(probe: Probe, numbers: Sequence[int]) -> list[float] | None:
    """`None` if two readings with one seed differ."""
    sketches = []
    for _ in range(2):
        with probe.seeded(0):
            leaves = tree_leaves(probe.source.fetch(numbers))
        arrays = [it.copy() for it in leaves if isinstance(it, np.ndarray) and it.dtype.kind in "biuf"]
        parts = [
            torch.as_tensor(it) for it in (*arrays, *(it for it in leaves if isinstance(it, Tensor | int | float)))
        ]
        flats = [it.detach().to_dense().cpu().reshape(-1).real.double().nan_to_num(0.0, 0.0, 0.0) for it in parts]
        sketches.append(_short(_sketch(flats)))
    return sketches[0] if sketches[0] == sketches[1] else None


def _repeated_samples(
    probe: Probe, batches: Sequence[Sequence[int]], count_factor: float
) -> list[same_noise.Sample | None]:
    """None at all if any comes out otherwise a second time, as with a generator that the program keeps to itself."""
    first, again = (_samples(probe, batches, count_factor) for _ in range(2))
    both = [(one[1:], other[1:]) for one, other in zip(first, again, strict=True) if one and other]
    return first if all(np.allclose(*it, _EXACT[1], 0.0) for it in both) else [None] * len(first)


def _samples(probe: Probe, batches: Sequence[Sequence[int]], count_factor: float) -> list[same_noise.Sample | None]:
    samples = [same_noise.sample(probe, numbers, seed) for seed, numbers in enumerate([*batches, *batches])]
    return [it and (it[0], it[1] * count_factor, it[2]) for it in samples]


def _difference_in_samples(theirs: Reference, probe: Probe, least_tolerance: float, count_factor: float) -> str | None:
    """Most must agree. In a narrow type a draw may fall on the other side of a threshold."""
    if not any(theirs["samples"]):
        return None
    both = zip(_samples(probe, theirs["batches"], count_factor), theirs["samples"], strict=True)
    pairs = np.array([(ours[1:], due[1:]) for ours, due in both if ours and due and ours[0] == due[0]])
    for at in range(2) if len(pairs) >= FEWEST_SAMPLES else ():
        gaps = [_gap(*it) for it in pairs[:, :, at]]
        if np.median(gaps) > max(_ROUNDED[1], least_tolerance):
            if not any(_repeated_samples(probe, theirs["batches"], count_factor)):
                return None
            ours, due = pairs[np.argmax(gaps), :, at]
            return f"a batch's {_FIGURES[at]} is {ours:.5g} with the same noise, and must be {due:.5g}"
    return None


def _difference(theirs: Reference, probe: Probe, least_tolerance: float, count_factor: float) -> str | None:
    if off := _difference_in_samples(theirs, probe, least_tolerance, count_factor):
        return off
    is_rounded = theirs["is_rounded"] or theirs["variances"] or _is_rounded(probe, theirs["batches"])
    if not is_rounded and "batches_sum" in theirs:
        is_rounded = not np.isclose(_sum_of_first(probe, theirs["batches"]), theirs["batches_sum"], 1e-7, 0.0)
    tolerances = np.maximum(_ROUNDED if is_rounded else _EXACT, least_tolerance)
    # Noise may be so rare that the organiser has met none, or have so long a tail that one draw moves the mean.
    for _ in range(TRIES):
        found = _measure(probe, theirs["batches"], VOLUNTEERS_SEEDS if theirs["variances"] else 1, count_factor)
        # A volunteer may leave out batches of its own.
        if not (kept := [at for at, it in enumerate(found) if len(it)]):
            off = "no batch has a finite loss and gradient"
            continue
        ours, due = np.array([found[at].mean(0) for at in kept]), np.array(theirs["figures"])[kept]
        if theirs["variances"]:
            # Each side's few seeds may have missed the tail, so the larger variance stands for both.
            variances = np.maximum(np.array(theirs["variances"])[kept], [found[at][:, :3].var(0) for at in kept])
            shares = np.array([[1 / len(found[at]) + 1 / theirs.get("seeds", ORGANISERS_SEEDS)] for at in kept])
            noise = np.sqrt((variances * shares).sum(0))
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


def _measure(probe: Probe, batches: Sequence[Sequence[int]], seeds: int, count_factor: float) -> list[Array]:
    """For each batch, a row of figures for each seed with which it is not void."""
    found: list[list[list[float]]] = [[] for _ in batches]
    for numbers, figures in [*zip(batches, found, strict=True)] * seeds:
        with suppress(Void):
            # The rows are read anew, since the data set may be where the noise is.
            reading = probe.gradient(probe.source.fetch(numbers), new_seed())
            parameters = [(name, it) for name, it in probe.objective.parameters.items() if it.requires_grad]
            widths = {name: it[:1].numel() if it.dim() > 1 else it.numel() for name, it in parameters}
            rows = [
                reading.gradient[name].view(-1, width).sum(0) if name in reading.gradient else torch.zeros(width)
                for name, width in widths.items()
            ]
            figures.append([reading.count * count_factor, reading.mean, reading.norm, *_sketch(rows) / reading.count])
    return [np.array(it) for it in found]


def _is_rounded(probe: Probe, batches: Sequence[Sequence[int]]) -> bool:
    for numbers in batches:
        with suppress(Void):
            rows, seed = probe.source.fetch(numbers), new_seed()
            return distance(*(probe.gradient(rows, seed, it).gradient for it in (1.0, 0.99))) > LEAST_NOISE
    return True


@contextmanager
def _made_up(
    probe: Probe, slots: Sequence[Slot], weights: Sequence[tuple[int, float, float]], trained: Sequence[int]
) -> Iterator[Probe]:
    """Gives a probe of the made-up model. The values fit `bfloat16`, so that a model of that type has the very same."""
    model = probe.objective.model
    flags = [(it.tensor, it.tensor.requires_grad) for it in slots if it.kind == "parameter"]
    before = [(slots[at].tensor.detach(), slots[at].tensor.detach().to("cpu", copy=True)) for at, _, _ in weights]
    true_values = {(ours.data_ptr(), ours.shape): values for ours, values in before}

    def show_true_values(_module: nn.Module, state: dict[str, Any], *_: object) -> None:
        """A signal's handler may save the model meanwhile."""
        tensors = {name: it for name, it in state.items() if isinstance(it, Tensor) and not it.is_sparse}
        state.update({name: true_values.get((it.data_ptr(), it.shape), it) for name, it in tensors.items()})

    hook = model.register_state_dict_post_hook(show_true_values)  # type: ignore[no-untyped-call]
    try:
        for (at, mean, spread), (ours, _) in zip(weights, before, strict=True):
            values = (mean + spread * _noise().roll(997 * at)[: ours.numel() or 1]).bfloat16().to(ours.device)
            ours.copy_(values.repeat(ours.numel() // len(values) + 1)[: ours.numel()].view(ours.shape))
        with_gradient = {id(slots[at].tensor) for at in trained}
        for parameter, _ in flags:
            parameter.requires_grad_(id(parameter) in with_gradient)
        with in_mode(model.modules(), True), at_rest(model), at_epoch(0), probe.objective.schedule_kept():
            yield probe.anew()
    finally:
        for parameter, flag in flags:
            parameter.requires_grad_(flag)
        for ours, values in before:
            ours.copy_(values)
        hook.remove()


@functools.cache
def _noise() -> Tensor:
    return torch.from_numpy(np.random.RandomState(0).standard_normal(_NOISE_VALUES)).float()


def _slots(model: nn.Module) -> list[Slot]:
    """Its parameters and persistent buffers, each once."""
    every = [it for module in model.modules() for it in slots_of(module) if it.kind != "unsaved buffer"]
    return list({id(it.tensor): it for it in every}.values())


def _kinds_held(model: nn.Module) -> list[str]:
    return sorted(
        kind for kind, layers in setup.layers_with_modes(model).items() if not all(it.training for it in layers)
    )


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
