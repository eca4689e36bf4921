"""Keeps account of the backward passes in a model's gradient, so that a step weighs by what its loss is the mean of.

A loss is usually a mean over tokens, so a batch of short rows must weigh less than one of long rows. The counts are
read from what the loop differentiated. No gradient is changed before `step()`, and none at all if it is given a weight.
"""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from . import calls, compiled, passes
from .corrections import Corrections
from .errors import WeightError
from .gradient_edits import GradientEdits, Probe
from .gradients import Gradients
from .hand_clipping import HandClipping
from .means import Count
from .passes import Pass
from .weighing import Share, Step, Weigher, are_equal


class Weighing(NamedTuple):
    """What the passes since the last step add up to."""

    weight: Count | None
    """`None` stands for the rows."""
    scale: float
    """What turns the gradient into a mean."""
    loss: Count | None
    is_in_doubt: bool = False


class Tokens:
    """Watches the backward passes that reach `parameters`."""

    def __init__(
        self, model: nn.Module, parameters: Sequence[Tensor], were_discarded: Callable[[], bool], advice: str
    ) -> None:
        """`advice` ends a refusal, and says how the loop can state a weight."""
        self._parameters, self._were_discarded = parameters, were_discarded
        self.weigher = Weigher(any(isinstance(it, nn.Embedding) for it in model.modules()), advice)
        self.stated: Count | None = None
        """What the loop has said that its next loss is the mean of."""
        self.on_pass: Callable[[], Callable[[], int] | None] = lambda: None
        """A weak reference to what is told of each backward pass, and gives the number of the loop's latest batch."""
        self.cleared_passes = 0
        """How many passes' gradients have been cleared so far."""
        self._passes: list[Pass] = []
        # The loop's latest batch at the last pass that was cleared.
        self._cleared_batch = 0
        self._puts_back = False
        self.will_wait = True
        """Whether the next step is expected to wait for the device. Only then is the loop watched for edits."""
        self._edits = GradientEdits(probe := Probe(parameters))
        self._clipping, self._clipping_of_looks = HandClipping(probe), HandClipping(probe)
        # The weight and the rows of the last pass's step, which a CUDA graph may replay. NaN if it was not weighed.
        self._last_read: tuple[Count, int] = (0, 0)
        self.clear()
        self._hooks = calls.watch(model) + [
            _register_first(it, functools.partial(self._arrive, at)) for at, it in enumerate(parameters)
        ]
        passes.intercept()
        compiled.intercept()
        passes.readers.add(self)
        # Code that was compiled before would go on without telling of its losses.
        if torch._dynamo.utils.counters["stats"]["unique_graphs"]:
            torch.compiler.reset()

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()
        passes.readers.discard(self)

    def clear(self) -> None:
        """The gradients have been cleared."""
        self.cleared_passes += len(self._passes)
        self._cleared_batch = self._passes[-1].latest_batch if self._passes else self._cleared_batch
        self._passes, self._cleared_at = [], next(passes.moments)
        # Those of `torch.autograd.grad`. They are only a look at the gradient, unless the loop has no others.
        self._looks: list[Pass] = []
        self._corrections = Corrections(self._parameters)
        self._clipping.clear()
        self._clipping_of_looks.clear()
        # Of the pass under way: gradients that came before its counts, and how much more it should count.
        self._early: list[tuple[int, Tensor]] = []
        self._excess: float | None = None

    def weigh(self, step: Step, loss: Count | None, gradients: Gradients) -> Weighing:
        """Raises `WeightError` if that cannot be done. Waits for the device if there are several passes or terms."""
        if not (ours := self._passes or list({it.roots: it for it in self._looks}.values())):
            stated, self.stated = self.stated, None
            if stated is None:
                self._check_unread(gradients)
            return Weighing(stated, 1.0, loss)
        if self.stated is not None:
            ours[-1].stated, self.stated = self.stated, None
        if self._passes and self.will_wait:
            step = step._replace(gradient_factor=self._clipping.factor)
        weight, scale, evens, is_in_doubt, own_shortfall = self.weigher.decide(ours, step)
        self._last_read = sum(step.rows) if weight is None else weight, sum(step.rows)
        if self._passes and all(it.stated is None for it in ours):
            self._check_edits(step)
        if loss is not None and own_shortfall != 1:
            # Only the sum of the divided losses is short. The loop may have worked the mean out by itself.
            ratio = float(loss) * float(step.loss_scale) / (sum(float(it.loss) for it in ours) or math.nan)
            loss = loss / own_shortfall if ratio > math.sqrt(own_shortfall) else loss
        if evens:
            loss = self._even(loss, float(step.loss_scale))
        return Weighing(weight, scale, loss if loss is None or scale == 1 else loss * scale, is_in_doubt)

    def has_lost(self, batch: int) -> bool:
        """Whether gradients were cleared after the loop got the batch of this number, and it then went on to others."""
        if not (self._passes and 0 < batch <= self._cleared_batch < self._passes[0].latest_batch):
            return False
        # The loop may have kept them elsewhere, and put them back.
        if self.will_wait:
            self._puts_back = self._clipping.has_additions()
        return not self._puts_back

    def refuse_clipping(self, weight: Count | None, loss_scale: Count) -> None:
        """Raises if the loop is seen to clip by hand. `weight` is one that it has given.

        It waits for the device, and must come before `weigh`, which may change the gradients.
        """
        if not self.will_wait or not (ours := self._passes or self._looks) or not 0 < float(loss_scale) < math.inf:
            return
        if not self._passes and not self._clipping_of_looks.reached_all_alike():
            # A call for only some parameters may have been a look, which is no part of what the loop has assigned.
            return
        stated = [float(it) for it in (weight, self.stated, *(it.stated for it in ours)) if it is not None]
        clipping = self._clipping if self._passes else self._clipping_of_looks
        count = sum(stated) if 0 < sum(stated) < math.inf else self._summed_labels(loss_scale)
        if clipping.is_found(count, float(loss_scale)):
            raise WeightError(
                "the loop clips each batch's gradient, or leaves values out by their size, which would bias the "
                "result: remove that, and have the organiser set clip_norm. If it only scales batches, scale their "
                "losses instead"
            )

    def _check_unread(self, gradients: Gradients) -> None:
        """No pass has reached the parameters. The rows are the weight only if nothing hints at another."""
        if self.weigher.takes_tokens or passes.has_run_since(self._cleared_at):
            is_unknown = gradients.collect()
        else:
            is_unknown = gradients.were_replayed() and float(self._last_read[0]) != self._last_read[1]
        if is_unknown:
            self.weigher.refuse(
                "no backward pass was seen to make its gradient, as with torch.func, a copy of the model, or a CUDA "
                "graph that is replayed"
            )

    def _check_edits(self, step: Step) -> None:
        kind = len(self._passes), step.batches, sum(step.rows)
        if not step.may_wait or not self.will_wait or step.may_be_mixed:
            return
        if self._edits.differ(kind, float(step.loss_scale), self._summed_labels(step.loss_scale) or 1.0):
            self.weigher.refuse(
                "the loop edits each batch's gradient differently. If it clips, remove that, which would bias the "
                "result, and have the organiser set clip_norm. To hand in the gradient as it is"
            )

    def _summed_labels(self, loss_scale: Count) -> float | None:
        """Their number, if the loop has multiplied its means by their counts. It may divide the gradient by that."""
        shares = [Share(it) for it in self._passes]
        count = sum(float(it.weight) for it in shares)
        is_sum = count > 0 and are_equal([sum(it.coefficient for it in shares), count * float(loss_scale)])
        return count if is_sum else None

    def _arrive(self, at: int, gradient: Tensor | None) -> None:
        """A backward pass has worked out a parameter's gradient."""
        if gradient is None or (one := passes.current()) is None:
            return
        if one not in self._passes[-1:] + self._looks[-1:]:
            self._begin(one)
        if self.will_wait and not one.is_look:
            self._clipping.add(at, gradient)
        elif self.will_wait and not _is_batched(gradient) and all(it.roots != one.roots for it in self._looks[:-1]):
            self._clipping_of_looks.add(at, gradient)
        if len(self._passes) > 1 and not one.is_look and self._excess != 0:
            # The node's hook comes after all of the parameter's, which may change the gradient.
            node: Any = torch._C._current_autograd_node()

            def correct(gradients: Sequence[Tensor]) -> None:
                hook.remove()
                self._correct(one, at, gradients[0])

            hook = one.at_end.enter_context(node.register_prehook(correct))

    def _begin(self, one: Pass) -> None:
        if self._passes and self._were_discarded():
            self.clear()
        self._last_read = math.nan, 0
        if tell := self.on_pass():
            one.latest_batch = tell()
        if one.is_look:
            self._looks.append(one)
        else:
            if self._passes and self.will_wait:
                self._clipping.note_gradients()
            self._passes.append(one)
            one.stated, self.stated, self._excess = self.stated, None, None
            one.at_end.callback(self._end)

    def _correct(self, one: Pass, at: int, gradient: Tensor) -> None:
        if self._excess is None and not one.is_known():
            self._early.append((at, gradient.detach().clone()))
        elif excess := self._excess_of_last_pass():
            self._corrections.add(at, gradient, excess)

    def _end(self) -> None:
        while self._early:
            at, gradient = self._early.pop()
            if excess := self._excess_of_last_pass():
                self._corrections.add(at, gradient, excess)
        self._corrections.note_gradients()
        if self.will_wait:
            self._edits.note_gradients()

    def _excess_of_last_pass(self) -> float:
        if self._excess is None:
            first, last = self._first_due(), Share(self._passes[-1]).due
            self._excess = last - first if math.isfinite(last) and not are_equal([first, last]) else 0.0
        return self._excess

    def _first_due(self) -> float:
        return next(filter(math.isfinite, (Share(it).due for it in self._passes)), math.nan)

    def _even(self, loss: Count | None, loss_scale: float) -> Count | None:
        """Turns the mean of the batches' means into the mean over all their labels, and gives the loss likewise."""
        shares, losses = [Share(it) for it in self._passes], [float(it.loss) for it in self._passes]
        if not (weight := sum(float(it.weight) for it in shares)):
            return loss
        dues, scale = [it.due for it in shares], sum(it.coefficient for it in shares) / weight
        if not are_equal(filter(math.isfinite, dues)) and not self._corrections.apply(self._first_due(), scale):
            raise WeightError(
                "the loop has edited the gradient of accumulated batches with different numbers of labels, so they "
                "cannot be weighed: take a step for each batch, since the swarm accumulates anyway"
            )
        if loss is None:
            return None
        evened = scale * sum(due * it for due, it in zip(dues, losses, strict=True) if due and math.isfinite(due))
        # The loop's own loss shows the unit, unless a batch without labels has made it NaN.
        unit = float(loss) / (sum(losses) or math.nan)
        return evened * (unit if math.isfinite(unit) else 1 / loss_scale)


def _register_first(parameter: Any, hook: Callable[[Tensor], None]) -> RemovableHandle:
    """The hook sees the gradient before any of the loop's has changed it."""
    handle: RemovableHandle = parameter.register_hook(hook)
    # Autograd goes by the order of insertion, and does not heed `move_to_end`.
    for key in [it for it in parameter._backward_hooks if it != handle.id]:
        parameter._backward_hooks[key] = parameter._backward_hooks.pop(key)
    return handle


def _is_batched(gradient: Tensor) -> bool:
    """Whether it stands for many, as under `is_grads_batched`."""
    return torch._C._functorch.is_legacy_batchedtensor(gradient) or torch._C._functorch.is_batchedtensor(gradient)
