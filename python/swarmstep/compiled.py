"""Makes compiled code tell the backward pass what its loss is the mean of.

Autograd shows a compiled function as one node. So before a graph is compiled, an operator is put behind each reduction
in it. That changes no value, and its backward reports the term that `means.py` would have read.
"""

import functools
import inspect
import math
import operator
from collections.abc import Iterator, Sequence
from typing import Any, cast

import torch
from torch import Tensor, fx
from torch._dynamo.output_graph import OutputGraph
from torch.fx.experimental.symbolic_shapes import free_unbacked_symbols
from torch.nn import functional

from . import means, passes
from .means import Call, Kind, Origin, Term
from .products import Factor, Products

_NO_CALL = -1
_MOST_JOINS = 4
"""How many operations may lie between a stack of losses and its reduction."""
_MOST_PRODUCTS = 16
"""How far before a reduction its values' factors are looked for."""
_DIVISIONS = (operator.truediv, operator.itruediv, torch.div, torch.divide, torch.true_divide, "div", "div_", "divide")
_PRODUCTS = (operator.mul, torch.mul, "mul")
_CROSS_ENTROPIES = (functional.cross_entropy, functional.nll_loss)

_Note = tuple[fx.Node, bool | None, Term, Any]
"""Where a term ends, whether that holds only inside a call or only outside one, the term, and its count's sources."""


def mark(loss: Tensor, call: Call, key: int) -> None:
    """Does the work of `means.mark` in code that is being traced. `key` stands for the module."""
    count = loss.new_zeros(()) if call.declared_count is None else torch.as_tensor(call.declared_count)
    flags = [int(call.has_tokens), int(call.has_items), int(call.declared_count is not None)]
    # `_annotate` puts the result in the place of the loss.
    _watched(loss, count, f"call {call.module}", [key, call.rows, call.uses_of_a_label, *flags])


@functools.cache
def intercept() -> None:
    compile_graph = OutputGraph.call_user_compiler

    @functools.wraps(compile_graph)
    def annotating(self: OutputGraph, module: fx.GraphModule, *arguments: Any, **keywords: Any) -> Any:
        if passes.readers and not self.export:
            _annotate(module, _NO_CALL)
        return compile_graph(self, module, *arguments, **keywords)

    OutputGraph.call_user_compiler = annotating  # type: ignore[method-assign,assignment]


def _annotate(module: fx.GraphModule, outer_key: int, is_divided: bool = False) -> Origin | None:
    """If the graph around this one divides its result, a sum is left for that graph to report: this is its origin."""
    nodes, left = list(module.graph.nodes), None
    # The innermost call that each node's loss is part of.
    keys: dict[fx.Node, int] = {}
    for node in nodes:
        if "swarmstep" in str(node.target) and "watched" in str(node.target):
            keys = dict.fromkeys(_losses_in(node), node.args[3][0]) | keys
            for later in nodes[nodes.index(node) + 1 :]:
                later.replace_input_with(node.args[0], node)
    notes: dict[tuple[fx.Node, bool | None], tuple[Term, Any, int, fx.Node]] = {}
    for node in nodes:
        found = list(_terms(node, keys)) if _is_loss(node) else []
        if any(map(_is_fused, [node, *node.all_input_nodes])) and getattr(_example(node), "ndim", None) == 0:
            found = [(node, None, means.hidden(None), [])] if _example(node).is_floating_point() else []
        if is_divided and found and found[0][2].kind == Kind.SUM:
            found, left = [], Origin(False, found[0][2].sums_labels, False, False, None)
        # A checkpoint has a graph of its own.
        for name in (it.target for it in node.all_input_nodes if it.op == "get_attr" and not _is_fused(node)):
            if isinstance(inner := getattr(module, name, None), fx.GraphModule):
                result = next((it for it in node.users if _is_loss(it) and any(_divisions_of(it))), None)
                if origin := _annotate(inner, keys.get(node, outer_key), is_divided=result is not None):
                    found += _divided_sums(cast(fx.Node, result), origin, keys)
        for place, is_for_calls, term, sources in found:
            notes.setdefault((place, is_for_calls), (term, sources, keys.get(place, outer_key), node))
    for (place, is_for_calls), (term, sources, key, reduction) in notes.items():
        # Whether the whole graph lies inside a call is known only when it runs.
        flags = [
            is_for_calls is not False,
            is_for_calls is not True,
            term.counts_labels,
            term.is_staged,
            term.sums_labels,
            term.sums_rows,
            _is_only_scaled(place),
            nodes.index(sources["input"]) if _shares_its_scores(term, sources) else -1,
        ]
        users = list(place.users)
        with module.graph.inserting_after(place):
            numbers, factors = (
                [key, *map(int, flags)],
                (_factors(reduction), _may_be_of_soft_labels(reduction), _dividend(reduction, place)),
            )
            noted = module.graph.call_function(_watch, (place, term.kind.value, numbers, sources, factors))
        noted.meta = dict(place.meta)
        for user in users:
            user.replace_input_with(place, noted)
    if notes:
        module.recompile()
    return left


def _factors(reduction: fx.Node) -> list[tuple[Any, bool]]:
    """The tensors that its values were multiplied by, each with whether it divides."""
    if not _is_loss(reduction) or _is_changed(reduction):
        return []
    products = list(means.products_before(_example(reduction).grad_fn))
    # A function such as `einsum` has its product inside.
    is_product = bool(products) and means.reduction_of(_example(reduction).grad_fn) is None
    factors, node = [], reduction
    for _ in range(_MOST_PRODUCTS):
        constants = [it for it in node.all_input_nodes if isinstance(_example(it), Tensor) and not _has_gradient(it)]
        is_found = _example(node).grad_fn in products and not _is_changed(node)
        if len(constants) == 1 and (is_found or (is_product and node is reduction)):
            factors.append((constants[0], node.target in _DIVISIONS))
        if (before := next(filter(_has_gradient, node.all_input_nodes), None)) is None:
            break
        node = before
    # A compiler cannot branch on a size that depends on the data.
    return [it for it in factors if not free_unbacked_symbols(_example(it[0]))]


def _dividend(total: fx.Node, division: fx.Node) -> tuple[Any, Any, Any]:
    """What a sum is multiplied by before its division, and a cross-entropy's labels and `ignore_index`."""
    factor, node = 1, division.args[0] if division is not total else None
    if isinstance(node, fx.Node) and node.target in _PRODUCTS and len(node.args) == 2 and total in node.args:
        factor, node = cast(Any, node.args[node.args[0] is total]), total
    if node is not total or isinstance(_example(factor), Tensor):
        return math.nan, None, None
    if total.target in _CROSS_ENTROPIES and (given := _arguments(total))["weight"] is None:
        is_soft = _example(given["target"]).is_floating_point()
        return factor, None if is_soft else given["target"], given["ignore_index"]
    return factor, None, None


def _may_be_of_soft_labels(reduction: fx.Node) -> bool:
    return _is_loss(reduction) and Origin.of(_example(reduction).grad_fn, ()).are_log_probabilities


def _is_changed(node: fx.Node) -> bool:
    """Whether later code may have changed its result in place."""
    return any(_example(it) is _example(node) for it in node.graph.nodes if it is not node)


def _is_only_scaled(loss: fx.Node) -> bool:
    """Whether all that the graph does to it is linear."""
    later, todo = set[fx.Node](), [loss]
    while todo:
        new = set(filter(_has_gradient, todo.pop().users)) - later
        later |= new
        todo += new
    nodes = filter(None, (_example(it).grad_fn for it in later))
    return all(means.is_linear(it) or "swarmstep" in it.name() for it in nodes)


def _shares_its_scores(term: Term, sources: Any) -> bool:
    return term.kind == Kind.CROSS_ENTROPY and sum(it.target in _CROSS_ENTROPIES for it in sources["input"].users) > 1


def _terms(node: fx.Node, keys: dict[fx.Node, int]) -> Iterator[_Note]:
    """Those that the node makes, if it is a reduction."""
    values = [it for it in node.all_input_nodes if _has_gradient(it)]
    if all(map(_holds_losses, values)):
        return
    last = reduction = _example(node).grad_fn
    # Some functions, such as `kl_div`, divide a sum by themselves.
    while reduction.name().startswith(("DivB", "NegB", "ToCopy", "MulB", "AddB", "SubB")):
        reduction = reduction.next_functions[0][0]
    is_changed = _is_changed(node)
    origin, how = Origin.of(reduction, _example(values[0]).shape), means.reduction_of(reduction)
    given = _arguments(node) if node.target in (*_CROSS_ENTROPIES, functional.kl_div) else {}
    if node.target in _CROSS_ENTROPIES and given["reduction"] == "mean":
        are_soft = _example(given["target"]).is_floating_point()
        term = Term(Kind.DIVIDED_SUM, None) if are_soft else Term(Kind.CROSS_ENTROPY, None, counts_labels=True)
        yield node, None, term, {name: given[name] for name in ("input", "target", "weight", "ignore_index")}
    elif given.get("reduction") == "batchmean":
        yield node, None, origin.divided_sum(None, [], None), {"rows": given["input"]}
    elif origin.is_parameter:
        yield node, None, Term(Kind.PENALTY, None), []
    elif how == means.MEAN:
        stages = (it for it in node.graph.nodes if _has_gradient(it) and _example(it).grad_fn is origin.row_stage)
        staged = [it for one in stages for it in one.all_input_nodes] if origin.row_stage is not None else []
        yield node, None, origin.mean(None, None), {"rows": staged[0]} if staged else {"values": values[0]}
    elif not is_changed and last.name().startswith(("Div", "NllLoss", "Generated")) and given.get("reduction") != "sum":
        yield node, None, means.hidden(None), []
    elif how == means.SUM or given:
        origin = origin._replace(are_log_probabilities=origin.are_log_probabilities or node.target in _CROSS_ENTROPIES)
        total = origin.total(None)
        # Values from before a break in the graph may be anything.
        total.sums_labels |= values[0].op == "placeholder"
        yield from list(_divided_sums(node, origin, keys)) or [(node, None, total, [])]
    else:
        yield node, None, Term(Kind.OTHER, None), []


def _divided_sums(total: fx.Node, origin: Origin, keys: dict[fx.Node, int]) -> Iterator[_Note]:
    if divisions := list(_divisions_of(total)):
        of_call = [it for it in divisions if keys.get(it) == keys.get(divisions[0])]
        of_loop = next((it for it in divisions if isinstance(_example(it.args[1]), Tensor)), divisions[0])
        term = origin.divided_sum(None, [], getattr(_example(of_loop.args[1]), "dtype", None))
        yield of_loop, False, term, [of_loop.args[1]]
        yield of_call[-1], True, term, [it.args[1] for it in of_call]


def _arguments(node: Any) -> dict[str, Any]:
    bound = inspect.signature(node.target).bind(*node.args, **node.kwargs)
    bound.apply_defaults()
    return bound.arguments


def _example(node: object) -> Any:
    return node.meta.get("example_value") if isinstance(node, fx.Node) else node


def _has_gradient(node: object) -> bool:
    value = _example(node)
    is_plain = isinstance(value, Tensor) and not torch._C._functorch.is_functorch_wrapped_tensor(value)
    return is_plain and value.requires_grad


def _is_loss(node: fx.Node) -> bool:
    return _has_gradient(node) and _example(node).ndim == 0 and _example(node).grad_fn is not None


def _is_fused(node: fx.Node) -> bool:
    return "autograd_function_apply" in str(node.target)


def _holds_losses(node: fx.Node, joins: int = _MOST_JOINS) -> bool:
    inputs = [it for it in node.all_input_nodes if _has_gradient(it)]
    return _is_loss(node) or (joins > 0 and bool(inputs) and all(_holds_losses(it, joins - 1) for it in inputs))


def _losses_in(loss: fx.Node) -> set[fx.Node]:
    """The nodes from a loss back to its reductions' inputs."""
    found, todo = {loss}, [loss]
    while todo:
        new = set(todo.pop().all_input_nodes) - found
        found |= new
        todo += filter(_holds_losses, new)
    return found


def _divisions_of(node: fx.Node) -> Iterator[fx.Node]:
    while user := next(filter(_holds_losses, node.users), None):
        if user.target in _DIVISIONS and user.args[0] is node and not _has_gradient(user.args[1]):
            yield user
        node = user


def _watch(loss: Tensor, kind: str, numbers: list[int], sources: Any, inner: Any) -> Tensor:
    """Runs as a part of the graph."""
    count, classes, places = 1, 0, 0
    if isinstance(sources, list):
        factors: list[Any] = [it.flatten()[0] if isinstance(it, Tensor) else it for it in sources]
        count = math.prod(factors)
    elif "target" not in sources:
        count = sources["rows"].shape[0] if "rows" in sources else sources["values"].numel()
    else:
        scores, target, weight = sources["input"], sources["target"], sources["weight"]
        classes, is_used = scores.shape[scores.ndim > 1], target != sources["ignore_index"]
        if target.is_floating_point():
            count = scores.numel() // classes
        else:
            places = scores.shape[0] if scores.ndim == 2 and weight is None else 0
            count = is_used.sum() if weight is None else (weight[target.long() * is_used] * is_used).sum()
    products = Products.of([Factor(*it) for it in inner[0]], may_be_soft_labels=inner[1])
    factor, labels, ignored = inner[2]
    values = count, factor, math.nan if labels is None else (labels != ignored).sum(), *products[:-1]
    singles = torch.stack([loss.new_ones((), dtype=torch.float32) * it for it in values])
    counted, lengths = torch.cat([singles, *products.sums]), [it.shape[0] for it in (singles, *products.sums)]
    watched: Tensor = _watched(loss, counted.detach(), kind, [*numbers, classes, places, *lengths])
    return watched


# A CUDA graph would leave out the note at each replay.
@torch.library.custom_op("swarmstep::noted", mutates_args=(), tags=[torch.Tag.cudagraph_unsafe])
def _noted(coefficient: Tensor, count: Tensor, what: str, numbers: Sequence[int]) -> Tensor:
    # The compiled code reuses these tensors' memory, so they are copied.
    if (one := passes.current()) is None:
        return coefficient.clone()
    if what.startswith("call "):
        key, rows, uses, has_tokens, has_items, is_declared = numbers
        module, declared = what.removeprefix("call "), count.clone() if is_declared else None
        one.compiled_calls[key] = Call(module, rows, bool(has_tokens), bool(has_items), declared, uses)
        return coefficient.clone()
    key, holds_in_call, holds_in_loop, counts_labels, is_staged, sums_labels, sums_rows, *rest = numbers
    is_linear, scores, classes, places, *lengths = rest
    singles, *sums = torch.split(count.clone(), lengths)
    count, factor, summed, *products = singles.unbind()
    call, kind = one.compiled_calls.get(key) or one.enclosing_call(), Kind(what)
    if holds_in_call if call else holds_in_loop:
        term = means.hidden(call) if kind == Kind.HIDDEN else Term(kind, call)
        if kind in (Kind.CROSS_ENTROPY, Kind.MEAN, Kind.DIVIDED_SUM):
            term = Term(kind, call, [count.clone()], bool(counts_labels), bool(is_staged), classes)
        term.coefficient, term.is_linear = coefficient.sum(), bool(is_linear)
        term.sums_labels = bool(sums_labels or (call and call.has_tokens))
        term.sums_rows, term.products, term.places = bool(sums_rows), Products._make([*products, sums]), places
        term.summed, term.sums_coefficient = summed, coefficient.sum() * factor / count
        if places and scores >= 0:
            node: Any = torch._C._current_autograd_node()
            term.scores = node._sequence_nr(), scores
        one.reveal([term])
    return coefficient.clone()


@torch.library.custom_op("swarmstep::watched", mutates_args=())
def _watched(loss: Tensor, count: Tensor, what: str, numbers: Sequence[int]) -> Tensor:
    return loss.clone()


def _keep_inputs(ctx: Any, inputs: tuple[Any, ...], output: Tensor) -> None:
    ctx.save_for_backward(inputs[1])
    ctx.rest = inputs[2:]


def _backward(ctx: Any, coefficient: Tensor) -> tuple[Any, ...]:
    return _noted(coefficient, *ctx.saved_tensors, *ctx.rest), None, None, None


_watched.register_autograd(_backward, setup_context=_keep_inputs)
_watched.register_fake(lambda loss, *_: torch.empty_like(loss))
_noted.register_fake(lambda coefficient, *_: torch.empty_like(coefficient))
