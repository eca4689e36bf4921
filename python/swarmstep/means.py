"""Reads a loss from autograd's graph as a sum of terms, and finds what each term is the mean of."""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from enum import Enum
from typing import Any, NamedTuple, cast

import torch
from torch import Tensor

from .products import Factor, Products

Count = Tensor | float
"""A tensor may lie on a card, so reading it may wait."""

MEAN, SUM = 1, 2
"""Autograd's numbers for a loss function's `reduction`."""
_MOST_NODES = 16
"""How far before a reduction its values' origin is looked for."""
_SELECTIONS = {"Index", "IndexSelect", "MaskedSelect"}
_FILLS = {"Where", "MaskedFill", "NanToNum"}
_PARTIAL_REDUCTIONS = {"Mean", "Sum", "Nansum", "LinalgVectorNorm", "Norm", "Var", "Std", "Amax", "Max"}
_LOG_PROBABILITIES = {"NllLoss", "NllLoss2D", "LogSoftmax"}
_LAYERS = {"Addmm", "Mm", "Bmm", "Convolution", "Embedding"}
_LINEAR = {
    "Add",
    "Sub",
    "Rsub",
    "Neg",
    "Sum",
    "Mean",
    "Stack",
    "Cat",
    "ToCopy",
    "Clone",
    "View",
    "Squeeze",
    "Unsqueeze",
}
_RESHAPES = {"Permute", "Transpose", "T", "UnsafeView", "ReshapeAlias"}
_OPERANDS = {
    "Mul": ("self", "other"),
    "Div": (None, "other"),
    "Dot": ("self", "tensor"),
    "Mv": ("self", "vec"),
    "Mm": ("self", "mat2"),
    "Bmm": ("self", "mat2"),
}
"""What products call their saved operands, where they are linear in the other."""
_IDENTITIES = ("_DDPSinkBackward", "BackwardHookFunctionBackward")


class Kind(Enum):
    CROSS_ENTROPY = "cross-entropy"
    MEAN = "mean"
    DIVIDED_SUM = "divided sum"
    SUM = "sum"
    HIDDEN = "hidden"
    """Autograd does not show how it was made, as with a fused loss."""
    PENALTY = "penalty"
    """It is of a parameter, and so the same for every batch. Any weight suits it."""
    OTHER = "other"


class Call(NamedTuple):
    """A forward pass that was given labels, and returned a loss."""

    module: str
    """The name of its class."""
    rows: int
    has_tokens: bool
    """Whether each row has many labels, of which the loss may leave some out."""
    has_items: bool
    """Whether it was given `num_items_in_batch`."""
    declared_count: Count | None
    """What the loss is the mean of, if the module's class says so."""
    uses_of_a_label: int
    """An answer has two cross-entropies, for its start and its end."""


_Divisions = tuple[tuple[Any, Call | None], ...]
"""Those on the way from a reduction to the loss, the innermost first, each with the call that made it."""


@dataclass(eq=False)
class Term:
    """One reduction in a loss. A number that is `None` is filled in by the backward pass."""

    kind: Kind
    call: Call | None
    """The call whose loss it is part of."""
    factors: list[Count | None] = field(default_factory=list)
    """Their product is the count. There are none if it has no count."""
    counts_labels: bool = False
    """Whether the count is plainly one of labels, even if the loop has made the term by itself."""
    is_staged: bool = False
    """Whether its values were reduced before, so that the count may be one of channels, and not follow the rows."""
    classes: int = 0
    sums_labels: bool = False
    """Whether it is a sum of log-probabilities, or a call's sum over rows that have many labels."""
    coefficient: Count | None = None
    scores: object = None
    """Stands for a cross-entropy's matrix of scores, if it has no class weights. Mixup has two terms on one."""
    places: int = 0
    """How many labels those scores have room for."""
    if_sum: "Term | None" = None
    """What a hidden term is if it turns out to be a sum, which the code around it has divided."""
    is_divided_again: bool = False
    """Whether something other than its count divides it too."""
    is_linear: bool = True
    """Whether it is only added and scaled. Under a root, in a ratio or times a parameter, its coefficient says nothing
    of a count."""
    products: Products = field(default_factory=Products)
    """What its values were multiplied by just before they were reduced."""
    summed: Count = math.nan
    """A divided sum has at most so many values that count."""
    masks_sum: Count | None = None
    """That of the tensor by which those values were last multiplied. It may be of weights, and so bounds nothing."""
    sums_coefficient: Count = math.nan
    """The gradient that reaches a divided sum itself, which shows any factor before the division."""
    sums_rows: bool = False
    """Whether it is a sum of losses that are each a whole row's, as CTC's are."""

    @property
    def count(self) -> Count:
        product: Any = math.prod(math.nan if it is None else it for it in self.factors)
        return cast(Count, abs(product))

    @property
    def may_be_weight(self) -> bool:
        return bool(self.factors) and not self.is_staged and (self.counts_labels or self.call is not None)


class Origin(NamedTuple):
    """What was done to a reduction's values since the model's last layer."""

    is_parameter: bool
    are_log_probabilities: bool
    are_selected: bool
    is_staged: bool
    """Whether they have been reduced along some dimension."""
    row_stage: Any
    """The node that has reduced their first dimension, if one has."""
    are_of_rows: bool = False

    @classmethod
    def of(cls, reduction: Any, shape: Sequence[int]) -> "Origin":
        nodes = list(_first_inputs(reduction))
        names = {_operation(it) for it in (reduction, *nodes)}
        leaf = getattr(nodes[-1], "variable", None) if nodes else None
        stages = [it for it in nodes if _operation(it) in _PARTIAL_REDUCTIONS]
        return cls(
            # Compared as text, or a compiler would specialise on the sizes.
            isinstance(leaf, torch.nn.Parameter) and str(list(leaf.shape)) == str(list(shape)),
            bool(names & _LOG_PROBABILITIES),
            bool(names & _SELECTIONS),
            bool(stages),
            next(filter(_reduces_first_dimension, reversed(stages)), None),
            any("CtcLoss" in it for it in names),
        )

    def mean(self, call: Call | None, size: Count | None) -> Term:
        if self.are_selected and self.row_stage is not None:
            return hidden(call)
        is_staged = self.is_staged and not self.are_selected
        return Term(Kind.MEAN, call, [size], self.are_selected and self.are_log_probabilities, is_staged)

    def total(self, call: Call | None) -> Term:
        sums_labels = self.are_log_probabilities or bool(call and call.has_tokens)
        return Term(Kind.SUM, call, sums_labels=sums_labels, sums_rows=self.are_of_rows)

    def divided_sum(self, call: Call | None, divisors: list[Count | None], dtype: torch.dtype | None) -> Term:
        """`dtype` is the divisor's, if that is a tensor."""
        counts_labels = dtype is not None and (self.are_log_probabilities or not dtype.is_floating_point)
        return Term(
            Kind.DIVIDED_SUM,
            call,
            divisors,
            counts_labels,
            self.row_stage is not None,
            sums_labels=self.are_log_probabilities,
            sums_rows=self.are_of_rows,
        )


def hidden(call: Call | None) -> Term:
    return Term(Kind.HIDDEN, call, [] if call is None or call.declared_count is None else [call.declared_count])


def reduction_of(node: Any) -> int | None:
    """`MEAN` or `SUM`, if the node is either."""
    if _operation(node) == "Dot" and _constant_of(node):
        return SUM
    return {"Mean": MEAN, "Sum": SUM, "Nansum": SUM}.get(_operation(node), getattr(node, "_saved_reduction", None))


def mark(loss: Tensor, call: Call) -> None:
    """The innermost call returns first and keeps its mark, so wrappers change nothing."""
    if (node := loss.grad_fn) is not None:
        node.metadata.setdefault(("swarmstep", loss.output_nr), call)  # type: ignore[attr-defined,unused-ignore]


class Reader:
    """Follows the arithmetic on single numbers from a loss back to its reductions. Its hooks only read."""

    def __init__(self, hooks: ExitStack) -> None:
        self._hooks = hooks
        self._terms: dict[tuple[Any, int], Term] = {}
        # By their divisions, since several may be added up before one.
        self._hidden_sums: dict[Any, Term] = {}

    def read(self, loss: Tensor, call: Call | None) -> list[Term]:
        todo: list[tuple[Any, int, Call | None, _Divisions, bool]] = [(loss.grad_fn, loss.output_nr, call, (), True)]
        seen = set()
        while todo:
            node, output, call, divisions, linear = todo.pop()
            if node is None or (node, output) in seen or not (inputs := _inputs(node)):
                continue
            seen.add((node, output))
            known = len(self._terms)
            call = node.metadata.get(("swarmstep", output), call)
            # The operator of `compiled.py` tells of its own term.
            numbers = [it for it in inputs if _holds_losses(*it) and "swarmstep" not in node.name()]
            if node.name() in _IDENTITIES:
                numbers = [node.next_functions[output]]
            elif len(numbers) == len(inputs):
                is_division = _operation(node) == "Div" and inputs == [node.next_functions[0]]
                divisions = ((node, call), *divisions) if is_division else divisions
                linear = linear and is_linear(node)
            elif isinstance(node, torch.autograd.function.BackwardCFunction) or "::" in node.name():
                numbers = [it for it in numbers if _inputs(it[0])]
                # A function that is given losses is taken to pass them on, unless it shows terms of its own.
                term = self._add(Term(Kind.PENALTY, call) if numbers else hidden(call), node, output)
                if divisions:
                    divided, division = self._divided_sum(Origin(False, False, False, False, None), divisions)
                    term.if_sum = self._hidden_sums.setdefault(division, divided)
                    self._note_coefficient(term.if_sum, division, 0)
            else:
                self._add_reduction(node, call, divisions)
            for term in list(self._terms.values())[known:] if not linear else ():
                term.is_linear = False
            todo += [(after, at, call, divisions, linear) for after, at in reversed(numbers)]
        return list(self._terms.values())

    def _add(self, term: Term, node: Any, output: int = 0) -> Term:
        if self._terms.setdefault((node, output), term) is term:
            node.metadata.setdefault("swarmstep terms", []).append(term)
            self._hooks.callback(node.metadata.pop, "swarmstep terms", None)
            self._note_coefficient(term, node, output)
        return term

    def _note_coefficient(self, term: Term, node: Any, output: int, name: str = "coefficient") -> None:
        """The gradient that reaches this output is the term's coefficient."""

        def note(gradients: Sequence[Tensor | None]) -> None:
            setattr(term, name, 0.0 if (it := gradients[output]) is None else it.detach().sum())

        self._hooks.enter_context(node.register_prehook(note))

    def _add_reduction(self, node: Any, call: Call | None, divisions: _Divisions) -> None:
        shape, reduction = _shape(*_inputs(node)[0]), reduction_of(node)
        origin = Origin.of(node, shape)
        if _operation(node).startswith("NllLoss") and reduction == MEAN:
            term = self._add(self._cross_entropy(node, call, classes=shape[len(shape) > 1]), node)
            term.places = math.prod(shape) // (term.classes or 1)
            if term.kind == Kind.CROSS_ENTROPY and len(shape) == 2 and node._saved_weight is None:
                term.scores = _scores_of(node)
        elif origin.is_parameter:
            self._add(Term(Kind.PENALTY, call), node)
        elif reduction == MEAN:
            sizes = shape if origin.row_stage is None else _shape(*_inputs(origin.row_stage)[0])[:1]
            _read_products(self._add(origin.mean(call, math.prod(sizes)), node), node, origin)
        elif reduction == SUM and divisions:
            term, division = self._divided_sum(origin, divisions)
            self._add(term, division)
            self._note_coefficient(term, node, 0, "sums_coefficient")
            term.sums_labels, term.masks_sum = origin.total(call).sums_labels, _masks_sum(node)
            # Several sums may share a division.
            is_first = self._terms[division, 0] is term
            self._terms[division, 0].summed = _summed(node, origin) + (
                0 if is_first else self._terms[division, 0].summed
            )
            _read_products(term, node, origin)
        elif reduction == SUM:
            _read_products(self._add(origin.total(call), node), node, origin)
        else:
            _read_products(self._add(Term(Kind.OTHER, call), node), node, origin)

    def _divided_sum(self, origin: Origin, on_the_way: _Divisions) -> tuple[Term, Any]:
        """The term, and the division at which it ends.

        Its count is all that a call has divided by. A loop also divides by other things, such as its batches.
        """
        call = on_the_way[0][1]
        divisions = [node for node, maker in on_the_way if maker is call]
        if call is None:
            divisions = [next((it for it in divisions if not isinstance(_divisor(it), float)), divisions[0])]
        first, *_ = divisors = [_divisor(it) for it in divisions]
        term = origin.divided_sum(call, divisors, torch.float32 if first is None else getattr(first, "dtype", None))
        term.is_divided_again = len(divisions) < len(on_the_way)
        for at, division in enumerate(divisions):
            if divisors[at] is None:
                self._fill_in(term, at, division, lambda inner, outer: outer.sum() / inner.sum())
        return term, divisions[-1]

    def _cross_entropy(self, node: Any, call: Call | None, classes: int) -> Term:
        if _is_packed(node, "weight"):
            return hidden(call)
        term = Term(Kind.CROSS_ENTROPY, call, [None], counts_labels=True, classes=classes)
        if node._saved_weight is not None:
            term.factors = [node._saved_total_weight.detach()]
        elif _is_packed(node, "target"):
            # The labels that count are those that get a gradient.
            self._fill_in(term, 0, node, lambda inner, _: inner.count_nonzero())
        else:
            term.factors = [_labels_of(node)]
        return term

    def _fill_in(self, term: Term, at: int, node: Any, work_out: Callable[[Tensor, Tensor], Tensor]) -> None:
        """Works a factor out from the gradients of the node's input and output."""

        def note(inner: Sequence[Tensor | None], outer: Sequence[Tensor]) -> None:
            term.factors[at] = 0.0 if inner[0] is None else work_out(inner[0].detach(), outer[0].detach())

        self._hooks.enter_context(node.register_hook(note))


def _labels_of(entropy: Any) -> Tensor:
    """`total_weight` has the logits' type, which may be too narrow for a count. Autograd shows -100 unsigned."""
    return cast(Tensor, entropy._saved_target.ne((entropy._saved_ignore_index + 2**63) % 2**64 - 2**63).sum())


def _summed(total: Any, origin: Origin) -> Count:
    entropy = next((it for it in (total, *_first_inputs(total)) if _operation(it).startswith("NllLoss")), None)
    size = math.prod(_shape(*_inputs(total)[0]))
    if entropy is None or (entropy is not total and math.prod(_shape(entropy, 0)) < size):
        return math.nan if origin.is_staged else size
    is_plain = not _is_packed(entropy, "weight") and not _is_packed(entropy, "target") and entropy._saved_weight is None
    return _labels_of(entropy) if is_plain else math.nan


def _masks_sum(total: Any) -> Count | None:
    node = _inputs(total)[0][0]
    if _operation(node) != "Mul" or (name := _constant_of(node)) is None or _is_packed(node, name):
        return None
    mask = torch.as_tensor(getattr(node, f"_saved_{name}")).detach()
    is_plain = not mask.is_nested and mask.layout == torch.strided and not mask.is_complex() and mask.ndim > 0
    return mask.sum(dtype=torch.float32) if is_plain else None


def terms_at(node: Any) -> list[Term]:
    """Those that a `Reader` has found at this node, in the backward pass that is under way."""
    return [] if node is None else list(node.metadata.get("swarmstep terms", ()))


def is_linear(node: Any) -> bool:
    """Whether the node only adds its inputs, or scales one by something that has no gradient."""
    return _operation(node) in _LINEAR or _constant_of(node) is not None


def _constant_of(node: Any) -> str | None:
    """The name under which a product or a quotient has saved the factor or divisor that has no gradient."""
    if _operation(node) not in _OPERANDS or len(_inputs(node)) != 1:
        return None
    return _OPERANDS[_operation(node)][node.next_functions[0][0] is not None]


def products_before(reduction: Any) -> Iterator[Any]:
    """The nodes that multiply or divide a reduction's values by what has no gradient, with nothing else between."""
    takes_scores = hasattr(reduction, "_saved_reduction")
    is_plain = _operation(reduction) in ("Sum", "Nansum", "Mean") or takes_scores
    for node in [reduction, *_first_inputs(reduction)][is_plain:]:
        operation = _operation(node)
        passes_on = operation in _SELECTIONS | _FILLS | _RESHAPES and len(_inputs(node)) == 1
        if not (passes_on or is_linear(node)) or operation in ("Add", "Sub", "Rsub"):
            return
        # A product of matrices is a layer, unless it gives a single number that is no score.
        if _constant_of(node) and (
            operation in ("Mul", "Div") or (not takes_scores and all(it == 1 for it in _shape(node, 0)))
        ):
            yield node


def _read_products(term: Term, reduction: Any, origin: Origin) -> None:
    named = [] if term.may_be_weight else [(it, cast(str, _constant_of(it))) for it in products_before(reduction)]
    factors = [
        Factor(torch.as_tensor(getattr(node, f"_saved_{name}")), divides=_operation(node) == "Div")
        for node, name in named
        if not _is_packed(node, name)
    ]
    term.products = Products.of(factors, origin.are_log_probabilities)


def _operation(node: Any) -> str:
    return str(node.name()).partition("Backward")[0]


def _inputs(node: Any) -> list[tuple[Any, int]]:
    return [it for it in node.next_functions if it[0] is not None]


def _shape(node: Any, output: int) -> Sequence[int]:
    """Empty for a single number. A nested tensor has no shape, and counts as one value."""
    metadata = node._input_metadata[output]
    return [1] if metadata.is_nested_tensor else list(metadata.shape)


def _first_inputs(node: Any) -> Iterator[Any]:
    for _ in range(_MOST_NODES):
        is_opaque = isinstance(node, torch.autograd.function.BackwardCFunction)
        if is_opaque or _operation(node) in _LAYERS or not (inputs := _inputs(node)):
            return
        yield (node := inputs[0][0])


def _reduces_first_dimension(node: Any) -> bool:
    dimensions = getattr(node, "_saved_dim", None) or 0
    return 0 in ([dimensions] if isinstance(dimensions, int) else dimensions)


def _scores_of(node: Any) -> tuple[int, int]:
    """Names the tensor that a cross-entropy was given, without keeping its graph."""
    before, output = _inputs(node)[0]
    return _scores_of(before) if _operation(before) in ("LogSoftmax", "ToCopy") else (before._sequence_nr(), output)


def _holds_losses(node: Any, output: int) -> bool:
    """Whether the output is a single number, or is made of such, as a stack of losses is."""
    todo, seen = [(node, output)], set()
    while todo:
        node, output = todo.pop()
        if _shape(node, output) and node not in seen:
            seen.add(node)
            inputs = _inputs(node)
            if not inputs or _operation(node) in _LAYERS or not all(_inputs(it[0]) for it in inputs):
                return False
            todo += inputs
    return True


def _is_packed(node: Any, name: str) -> bool:
    """To unpack a tensor that checkpointing or offloading has saved would compute it again, or use it up."""
    return getattr(getattr(node, f"_raw_saved_{name}", None), "unpack_hook", None) is not None


def _divisor(division: Any) -> Count | None:
    """A float if the program has divided by a plain number, and `None` if the tensor is packed."""
    if _is_packed(division, "other"):
        return None
    if not isinstance(value := division._saved_other, Tensor):
        return float(value)
    # Autograd keeps a plain number as a tensor, which unlike a real one never widens another's type.
    narrow = torch.empty((), dtype=torch.float16 if value.is_floating_point() else torch.int8, device="cpu")
    if value.dtype != narrow.dtype == torch.result_type(value, narrow):
        return float(value)
    return value.detach().flatten()[0].clone()
