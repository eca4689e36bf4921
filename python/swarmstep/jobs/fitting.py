"""Finds the fastest way to train a model in the memory that there is. See journal/small-cards.md.

No way is used before it has given this model's own gradient on this device.
"""

import bisect
import math
import warnings
from dataclasses import replace

import torch
from torch import Tensor, nn

from . import machine, passes
from .description import Index
from .passes import Way
from .terminal import first_line, say

LEAST_COMPILED_PARAMETERS = 20_000_000
"""A smaller model is a trial, which should start at once."""
_SHORT_ROWS = 2, 16
_TOLERANCE = {torch.float32: 1e-3, torch.float16: 0.1, torch.bfloat16: 0.1}
"""The share of its length by which a tensor's gradient may differ."""
_SLIGHT = 0.01
"""A gradient under this share of the usual length may be all rounding, as that of the keys' bias is."""
_PROOFS_LOSS_SCALE = 1024.0

Gradient = dict[str, Tensor]


class Ways:
    """Those that a model may use on its device. Making this tries each on short rows."""

    def __init__(self, model: nn.Module, index: Index) -> None:
        self._model, self._index = model, index
        self._device = next(model.parameters()).device
        rows = self._rows(*_SHORT_ROWS)
        buffers = [it.clone() for it in model.buffers()]
        plain = self._gradient(Way(), rows)
        # A second forward pass would move them again.
        keeps_buffers = all(map(torch.equal, buffers, model.buffers()))

        def is_sound(way: Way) -> bool:
            return self._difference(way, rows, plain) is None

        self._takes_head = is_sound(Way(takes_head=True)) and is_sound(Way(takes_head=True, in_pieces=True))
        layers = len(passes.layers_of(model))
        self._layers = layers if keeps_buffers and is_sound(Way(checkpointed=layers)) else 0
        self._precision = machine.precision_of(self._device)
        if self._precision == torch.float16 and not is_sound(Way(precision=torch.float16)):
            self._precision = torch.float32

    def fastest(self, room_bytes: int, target: int, batch_size: int | None = None) -> Way | None:
        """With `room_bytes` beside the model, its gradients and their sum. `None` if none fits."""
        model, tokens = self._model, self._index.tokens_per_row
        plain = Way(precision=self._precision)
        lean = replace(plain, takes_head=self._takes_head, in_pieces=self._takes_head)
        ways = list(dict.fromkeys([plain, *(replace(lean, checkpointed=it) for it in range(self._layers + 1))]))

        def fits(way: Way, is_alone: bool = False) -> bool:
            with passes.applied(model, way):
                return machine.pass_bytes(model, self._rows(1, tokens), room_bytes, is_alone) is not None

        at = 0 if fits(plain) else bisect.bisect_left(ways, True, 1, key=fits)
        if at == len(ways):
            return ways[-1] if fits(ways[-1], is_alone=True) else None
        with passes.applied(model, way := ways[at]):
            if batch_size is not None:
                return replace(
                    way, rows=machine.rows_that_fit(model, tokens, room_bytes, batch_size), batch_size=batch_size
                )
            rows = machine.find_batch_size(model, tokens, room_bytes, target)
            return replace(
                way, rows=rows, batch_size=rows * machine.find_passes(model, self._rows(rows, tokens), target)
            )

    def compiled(self, way: Way) -> Way:
        """The same way, compiled if that works here and gives the same gradient."""
        is_small = sum(it.numel() for it in self._model.parameters()) < LEAST_COMPILED_PARAMETERS
        if is_small or torch._dynamo.config.disable:
            return way
        say("Compiling the model, which can take a few minutes the first time...")
        # An earlier model's compilations would count toward PyTorch's limit.
        torch.compiler.reset()
        faster, rows = replace(way, takes_head=self._takes_head, is_compiled=True), self._rows(way.rows, math.inf)
        if problem := self._difference(faster, rows, self._gradient(way, rows)):
            say(f"Note: the model is trained without compiling, which is slower ({problem}).")
            return way
        return faster

    def leaner(self, way: Way, keeps_rows: bool) -> Way | None:
        """The next to try when memory has run out."""
        if way.rows > 1 and not keeps_rows:
            return replace(way, rows=way.rows // 2, batch_size=way.batch_size // 2)
        if self._takes_head and not way.in_pieces:
            return replace(way, takes_head=True, in_pieces=True)
        if way.checkpointed < self._layers:
            return replace(way, checkpointed=self._layers)
        return replace(way, batch_size=way.rows) if way.batch_size > way.rows else None

    def _rows(self, count: int, most_tokens: float) -> Tensor:
        shape = count, int(min(most_tokens, self._index.tokens_per_row))
        rows = torch.randint(self._index.largest_token + 1, shape, generator=torch.Generator().manual_seed(0))
        return rows.to(self._device)

    def _gradient(self, way: Way, rows: Tensor) -> Gradient:
        """With the same dropout each time. Two gradients fit, as there is no sum yet."""
        is_host = self._device.type == "cpu"
        try:
            with torch.random.fork_rng([] if is_host else [self._device], device_type=self._device.type):
                torch.manual_seed(0)
                with passes.applied(self._model, way):
                    loss = machine.loss_of(self._model, rows)
                torch.autograd.backward(loss * _PROOFS_LOSS_SCALE)
            return {name: it.grad for name, it in self._model.named_parameters() if it.grad is not None}
        finally:
            self._model.zero_grad()

    def _difference(self, way: Way, rows: Tensor, expected: Gradient) -> str | None:
        """Why this way does not give the `expected` gradient."""
        try:
            with warnings.catch_warnings():
                warnings.simplefilter("ignore")
                found = self._gradient(way, rows)
        except Exception as error:  # Each model and each compiler fails in its own way.
            if machine.is_out_of_memory(error) and not way.is_compiled:
                raise
            return first_line(getattr(error, "inner_exception", error))
        if found.keys() != expected.keys():
            return "other tensors get a gradient"
        lengths = {name: float(it.norm()) for name, it in expected.items()}
        slight = _SLIGHT * math.hypot(*lengths.values()) / math.sqrt(len(lengths))
        for name, length in lengths.items():
            if not float(found[name].sub_(expected[name]).norm()) <= _TOLERANCE[way.precision] * max(length, slight):
                return f"the gradient of {name} differs"
        return None
