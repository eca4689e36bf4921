"""What a framework's loss may be the mean of, if it does not say. The checks of the loss decide between them."""

import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import islice
from typing import Any

import torch

from ..training.experiments import Terms

_IGNORED = -100

Count = Callable[[torch.Tensor, Any, int], torch.Tensor | int | None]
"""Takes the loss, the batch and its number of rows. Gives `None` if they show no such count."""


def cross_entropys_labels(loss: torch.Tensor, _batch: object, _rows: int) -> torch.Tensor | None:
    """Those that the last cross-entropy has used, by their class weights. One with reduction="none" has no total."""
    found = (it for it in _last_operations(loss) if it.name().startswith("NllLoss") and it._saved_reduction)
    return next((it._saved_total_weight.detach() for it in found), None)


def divisor(place: int, loss: torch.Tensor, _batch: object, _rows: int) -> torch.Tensor | None:
    """As in `(losses * mask).sum() / mask.sum()`. The last has place 0, and may be a constant that follows it."""
    divisions = (it for it in _last_operations(loss) if it.name() == "DivBackward0")
    return next((it._saved_other.detach() for it in islice(divisions, place, None)), None)


def has_factor(loss: torch.Tensor, factor: int) -> bool:
    """Whether the whole loss has been multiplied by this constant. One term's is only its coefficient."""
    node: Any = loss.grad_fn
    while node is not None and math.prod(node._input_metadata[0].shape) == 1:
        if (
            node.name() in ("MulBackward0", "MulBackward1")
            and node._saved_other is not None
            and node._saved_other == factor
        ):
            return True
        earlier = [it for it, _ in node.next_functions if it is not None]
        node = earlier[0] if len(earlier) == 1 else None
    return False


def _last_operations(loss: torch.Tensor) -> Iterator[Any]:
    """Those on single values that led to the loss, the last first. Compiled code shows none."""
    waiting: deque[Any] = deque([loss.grad_fn])
    seen: set[object] = {None}
    while waiting:
        if (node := waiting.popleft()) not in seen and math.prod(node._input_metadata[0].shape) == 1:
            seen.add(node)
            yield node
            waiting.extend(earlier for earlier, _ in node.next_functions)


def labels_but_the_first(_loss: object, batch: object, _rows: int) -> torch.Tensor | None:
    """As a causal language model predicts them."""
    labels = _labels(batch)
    return None if labels is None else labels[:, 1:].long().ne(_IGNORED).sum()


def all_labels(_loss: object, batch: object, _rows: int) -> torch.Tensor | None:
    labels = _labels(batch)
    return None if labels is None else labels.long().ne(_IGNORED).sum()


def all_rows(_loss: object, _batch: object, rows: int) -> int:
    return rows


def _labels(batch: object) -> torch.Tensor | None:
    """A batch's labels for its tokens: under transformers' key, or the second of a pair."""
    is_pair = isinstance(batch, list | tuple) and len(batch) == 2
    labels = batch.get("labels") if isinstance(batch, Mapping) else batch[1] if is_pair else None  # type: ignore[index]
    is_for_tokens = isinstance(labels, torch.Tensor) and labels.ndim > 1 and labels.shape[1] > 1
    return labels if is_for_tokens and not labels.is_floating_point() else None  # type: ignore[union-attr]


def candidates(terms: Terms) -> list[Count]:
    """In the order in which they are tried. Rows come last, since they may pass where only rare rows are short."""
    divisors: list[Count] = [partial(divisor, 0), partial(divisor, 1)]
    others: list[Count] = [labels_but_the_first, all_labels, all_rows]
    # A divisor may be no count at all, and any will pass where rows affect each other.
    is_loose = terms.batch_size or terms.allows_anything
    counts = [cross_entropys_labels, *(others + divisors if is_loose else divisors + others)]
    return [_first_shown(counts)] if terms.allows_anything else counts


def _first_shown(counts: list[Count]) -> Count:
    """With no checks to decide, it is the first that the first batch shows."""

    def count(loss: torch.Tensor, batch: Any, rows: int) -> torch.Tensor | int | None:
        while (found := counts[0](loss, batch, rows)) is None and len(counts) > 1:
            del counts[0]
        del counts[1:]
        return found

    return count
