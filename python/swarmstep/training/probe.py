"""Calls the loss function on chosen rows with chosen noise, and leaves no trace in the model or the generators."""

import functools
import math
import random
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm
from torch.overrides import TorchFunctionMode

from ..errors import LossError, SwarmstepError
from ..model.inventory import Slot
from .objective import Mean, Objective, checked_count, experimenting
from .source import Source

Gradient = dict[str, Tensor]
"""By the parameters' names. To save memory, each matrix's rows are added up with fixed signs."""

FEWEST_COLUMNS, MOST_NARROW_SUMS = 16, 1 << 16
"""A narrower matrix is folded into several rows, since so few sums may cancel down to their rounding."""
OTHER_ROWS = 16
SCALE_STEP = 16.0
"""After an overflow a batch is tried with a loss scale that is so many times smaller."""

_RESTING_LAYERS = re.compile("drop|stochasticdepth|attention|attn|batchnorm", re.IGNORECASE)
_DROPOUTS = re.compile(r"(feature_)?(alpha_)?dropout(\dd)?")

_IN_AN_EXPERIMENT = (
    "swarmstep was checking the loss function, on batches of several sizes. "
    "If the function needs one size, the organiser must set `batch_size`"
)

chance = random.Random()


class Void(Exception):
    """These rows show nothing: they were left out, or gave no finite loss or gradient."""


class TooLarge(Exception):
    """A batch with more rows than the trainer's own did not fit the memory."""


class Reading(NamedTuple):
    mean: float
    count: float  # type: ignore[assignment]
    gradient: Gradient
    """Of the summed loss."""
    norm: float = 0.0
    """Of the mean loss's whole gradient."""

    @property
    def total(self) -> float:
        return self.mean * self.count


class Probe:
    """Use it in a `with`. Batches may change the `moving` tensors, which are put back after each."""

    def __init__(self, objective: Objective, source: Source, moving: Iterable[Slot], size: float = math.inf) -> None:
        self.objective, self.source = objective, source
        self.collate: Callable[[Sequence[Any]], Any] = self._collate
        self.size = size
        """The rows in the trainer's own batches."""
        self._kept = [(slot, slot.tensor, slot.tensor.detach().clone()) for slot in moving]
        self._cards = {it.device for it in objective.parameters.values() if not it.is_cpu}
        self.rounding = 0.0
        """The relative precision of the type that the loss comes in."""
        self._scale = objective.scale
        """The last batch's loss scale. The trainer's own is left alone, as the checks seek odd rows out."""

    def __enter__(self) -> "Probe":
        self._token = experimenting.set(True)
        return self

    def __exit__(self, *_: object) -> None:
        experimenting.reset(self._token)

    def anew(self, collate: Callable[[Sequence[Any]], Any] | None = None) -> "Probe":
        """One that puts the moving tensors back as they are now, and may make its batches otherwise."""
        probe = Probe(self.objective, self.source, [slot for slot, _, _ in self._kept], self.size)
        probe.collate = collate or probe.collate
        return probe

    def _collate(self, rows: Sequence[Any]) -> Any:
        """A function that leaves out unreadable rows may fail if it has no others, as it never does in training."""
        try:
            return self.source.collate(rows)
        except Exception as error:
            try:
                self.source.collate([*rows, *self.source.fetch(chance.choices(range(len(self.source)), k=OTHER_ROWS))])
            except Exception:
                raise error from None
            raise Void from None

    def value(self, rows: Sequence[Any], seed: int) -> Reading:
        """With no gradient."""
        with self.batch(seed, len(rows)):
            return self.read(self.objective.forward(self.collate(rows)))

    def gradient(self, rows: Sequence[Any], seed: int, factor: float = 1.0, step: float = SCALE_STEP) -> Reading:
        """The backward pass runs on `factor` times the loss, and its result is divided by that.

        With a factor it keeps to the loss scale of the last call that had none, which must have had the same rows.
        """
        objective = self.objective
        self._scale = objective.scale if factor == 1 else self._scale
        while True:
            with self.batch(seed, len(rows)):
                mean = objective.backward(self.collate(rows), factor * self._scale / objective.scale)
                reading = self.reading_in_model(mean, factor * self._scale)
            if math.isfinite(reading.norm):
                return reading
            if factor != 1 or self._scale == 1:
                raise Void
            self._scale = max(self._scale / step, 1.0)

    def fit_scale(self, batches: Iterable[Sequence[Any]]) -> None:
        """Halves the trainer's loss scale until one of these ordinary batches has a finite gradient, if any will."""
        fitting = []
        for rows in batches if self.objective.scale > 1 else ():
            with suppress(Void):
                self.gradient(rows, new_seed(), step=2.0)
                fitting.append(self._scale)
            if self.objective.scale in fitting:
                break
        self.objective.scale = max(fitting, default=self.objective.scale)

    def reading_in_model(self, mean: Mean | None, scale: float) -> Reading:
        """With the gradient that a backward pass on `scale` times this `mean` has left."""
        if not (reading := self.read(mean)).count:
            raise Void
        folded, norm = _folded(self.objective.parameters, 1 / scale)
        return reading._replace(gradient={name: it * reading.count for name, it in folded.items()}, norm=norm)

    def find_moved(self, rows: Sequence[Any]) -> list[Slot]:
        """The moving tensors that this batch changes."""
        with self.batch(0):
            with suppress(Void):
                self.objective.backward(self.collate(rows))
            return [slot for slot, _, before in self._kept if not _are_equal(slot.table[slot.key], before)]

    def read(self, mean: Mean | None) -> Reading:
        if mean is None:
            raise Void
        self.rounding, count = torch.finfo(mean.loss.dtype).eps, checked_count(mean.count)
        if not math.isfinite(loss := float(mean.loss.detach()) if count else 0.0):
            raise Void
        return Reading(loss, count, {})

    @contextmanager
    def batch(self, seed: int, rows: int = 0) -> Iterator[None]:
        """A context for one call of the loss function."""
        calls = _collective_calls()
        try:
            with self.seeded(seed):
                yield
        except (Void, SwarmstepError):
            raise
        except Exception as error:
            if rows > self.size and _is_out_of_memory(error):
                raise TooLarge from None
            vars(error).setdefault("__notes__", [_IN_AN_EXPERIMENT])
            raise
        finally:
            self.objective.clear()
            for slot, tensor, before in self._kept:
                slot.table[slot.key] = tensor
                if tensor.shape != before.shape:
                    tensor.data = before.clone()
                elif not _are_equal(tensor, before):
                    tensor.data.copy_(before)
        if _collective_calls() != calls:
            raise LossError(
                "the loss function talks to other ranks, as all_reduce, SyncBatchNorm and DistributedDataParallel do: "
                "call the model that it is given, and return this rank's own mean and count. The swarm adds them up"
            )

    def cards_generators(self) -> list[list[int]]:
        return [torch.get_device_module(it).get_rng_state(it).tolist() for it in self._cards]

    @contextmanager
    def seeded(self, seed: int) -> Iterator[None]:
        """`torch.manual_seed` would also seed the cards that are not in use yet, and that cannot be undone."""
        with ExitStack() as stack:
            stack.callback(random.setstate, random.getstate())
            stack.callback(np.random.set_state, np.random.get_state())
            stack.callback(torch.set_rng_state, torch.get_rng_state())
            random.seed(seed)
            np.random.seed(seed)
            torch.default_generator.manual_seed(seed)
            for card in self._cards:
                runtime = torch.get_device_module(card)
                stack.callback(runtime.set_rng_state, runtime.get_rng_state(card), card)
                runtime.set_rng_state(torch.Generator(card).manual_seed(seed).get_state(), card)
            yield


def new_seed() -> int:
    return chance.getrandbits(30)


def eager() -> Any:
    """A context for batches of unusual shapes, so that nothing is compiled for them."""
    return torch.compiler.set_stance("force_eager")


@contextmanager
def in_mode(modules: Iterable[nn.Module], is_training: bool) -> Iterator[None]:
    """Not by `train()`, in which some layers merge their weights."""
    before = [(it, it.training) for it in modules]
    try:
        for module, _ in before:
            module.training = is_training
        yield
    finally:
        for module, was_training in before:
            module.training = was_training


@contextmanager
def at_rest(model: nn.Module) -> Iterator[None]:
    """With no dropout, whose noise may follow the batch's shape, and no BatchNorm, which is by batch as under DDP."""
    layers = [it for it in model.modules() if any(_RESTING_LAYERS.search(kind.__name__) for kind in type(it).__mro__)]
    with in_mode(layers, False), eager(), ExitStack() as stack:
        # The loss function may call `model.train()`.
        for layer in (it for it in layers if "train" not in vars(it)):
            vars(layer)["train"] = lambda mode=True, layer=layer: layer
            stack.callback(vars(layer).pop, "train")
        for layer in layers:
            if caches := {key: dict(it) for key, it in vars(layer).items() if type(it) is dict and key[0] != "_"}:
                stack.enter_context(layer.register_forward_hook(functools.partial(_forget, caches)))
        yield


def _forget(caches: dict[str, dict[Any, Any]], layer: nn.Module, *_: object) -> None:
    """Out of training mode a layer may cache what it makes of its weights, as LeViT's attention does."""
    vars(layer).update({key: dict(it) for key, it in caches.items()})


@contextmanager
def without_dropout(model: nn.Module) -> Iterator[None]:
    """As `at_rest`, and also for the dropout and the batch statistics that no layer's mode turns off.

    Fingerprints have figures that were made `at_rest`, so that must stay as it is.
    """
    with at_rest(model), _NoDropout(), ExitStack() as stack:

        def replace(layer: nn.Module, name: str, value: object) -> None:
            stack.callback(setattr, layer, name, getattr(layer, name))
            setattr(layer, name, value)

        device = next(model.parameters()).device
        for layer in model.modules():
            if isinstance(layer, nn.RNNBase):
                replace(layer, "dropout", 0.0)
            elif isinstance(layer, _BatchNorm) and layer.running_mean is None:
                like = layer.weight.detach() if layer.affine else torch.empty(layer.num_features, device=device)
                replace(layer, "running_mean", torch.zeros_like(like))
                replace(layer, "running_var", torch.ones_like(like))
        yield


class _NoDropout(TorchFunctionMode):
    def __torch_function__(
        self, function: Callable[..., Any], _: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        if _DROPOUTS.fullmatch(getattr(function, "__name__", "")) and arguments:
            return arguments[0].clone()
        return function(*arguments, **keywords or {})


def signs(length: int) -> Tensor:
    """The same on every machine."""
    return _signs(length.bit_length())[:length]


@functools.cache
def _signs(bits: int) -> Tensor:
    return torch.from_numpy(np.where(np.random.RandomState(0).random_sample(1 << bits) < 0.5, -1, 1).astype(np.int8))


def _folded(parameters: dict[str, nn.Parameter], scale: float) -> tuple[Gradient, float]:
    folded, square = {}, 0.0
    for name, it in parameters.items():
        if it.grad is not None and it.requires_grad and it.numel():
            whole = it.grad.detach().to_dense().float()
            with torch.autocast(whole.device.type, enabled=False):
                row = _fold(whole.flatten(1)) if whole.dim() > 1 else whole.reshape(-1)
                # One long sum in float32 would be off by percents.
                norms = torch.linalg.vector_norm(whole.flatten(1), dim=1) if whole.dim() > 1 else row
            folded[name] = row.cpu().double() * scale
            square += float(norms.cpu().double().square().sum())
    return folded, square**0.5 * scale


def _fold(matrix: Tensor) -> Tensor:
    """Flat. If it has several rows, their sum is the one row that a wide matrix would give."""
    (rows, columns), row_signs = matrix.shape, signs(len(matrix)).to(matrix)
    if columns >= FEWEST_COLUMNS:
        return row_signs @ matrix
    kept = min(rows, MOST_NARROW_SUMS // columns)
    return nn.functional.pad(row_signs[:, None] * matrix, (0, 0, 0, -rows % kept)).reshape(-1, kept * columns).sum(0)


def _is_out_of_memory(error: Exception) -> bool:
    """PyTorch has no class for that of the host."""
    return isinstance(error, MemoryError | torch.OutOfMemoryError) or "can't allocate memory" in str(error)


def _are_equal(one: Tensor | None, other: Tensor) -> bool:
    return one is not None and one.dtype == other.dtype and torch.equal(one.detach().to_dense(), other.to_dense())


def _collective_calls() -> int:
    calls = 0
    if dist.is_available() and dist.is_initialized():
        group: Any
        for group in list(dist.distributed_c10d._world.pg_names):
            # Some backends do not count them.
            with suppress(RuntimeError):
                calls += group._get_sequence_number_for_group() if group.size() > 1 else 0
    return calls
