"""Intercepts backward passes, to read their losses.

PyTorch has no hook for the start of a pass, and by its end the labels have been freed.
"""

import functools
import itertools
import math
import threading
import weakref
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any, cast

import torch
from torch import Tensor
from torch._subclasses.fake_tensor import is_fake

from . import means
from .means import Call, Count, Kind, Term

readers: "weakref.WeakSet[object]" = weakref.WeakSet()
"""Losses are read only while this has a member."""
_running: "dict[int, Pass]" = {}
moments = itertools.count()
"""Puts events in order."""
_this_thread = threading.local()


@dataclass(eq=False)
class Pass:
    """One call of `backward()` or `autograd.grad()`."""

    is_look: bool
    """Whether it only returns its gradients, and adds nothing to `.grad`."""
    roots: object = None
    """Passes over the same losses have the same."""
    loss: Count = math.nan
    terms: list[Term] = field(default_factory=list)
    stated: Count | None = None
    """What the loop has said that its loss is the mean of."""
    latest_batch: int = 0
    """The number of the last that the loop had got from its sampler."""
    compiled_calls: dict[int, Call] = field(default_factory=dict)
    at_end: ExitStack = field(default_factory=ExitStack)

    def is_known(self) -> bool:
        """Whether it has got far enough to show all its counts and coefficients."""
        return all(it is not None for term in self.terms for it in (term.coefficient, *term.factors))

    def enclosing_call(self) -> Call | None:
        """The call whose loss the function that autograd is now running has made."""
        return next((it.call for it in _hiding_terms() if it.call), None)

    def reveal(self, terms: Sequence[Term]) -> None:
        """That function, which is a checkpoint or compiled code, shows the terms that it had hidden."""
        if terms:
            hiding, sums = _hiding_terms(), [it for it in terms if it.kind == Kind.SUM]
            if sums and (divided := next((it.if_sum for it in hiding if it.if_sum), None)):
                divided.sums_labels = any(it.sums_labels for it in sums)
                terms = [divided, *(it for it in terms if it not in sums)]
            for term in terms:
                term.is_linear &= all(it.is_linear for it in hiding)
            self.terms = [*terms, *(it for it in self.terms if it not in hiding and it not in terms)]


def current() -> Pass | None:
    return _running.get(torch._C._current_graph_task_id())


def has_run_since(moment: int) -> bool:
    """Whether this thread has differentiated anything, even with `torch.func`."""
    return getattr(_this_thread, "last_pass", -1) > moment


def _hiding_terms() -> list[Term]:
    return means.terms_at(torch._C._current_autograd_node())


@functools.cache
def intercept() -> None:
    autograd: Any = torch.autograd
    run = autograd._engine_run_backward

    @functools.wraps(run)
    def watched(roots: Sequence[Any], *arguments: Any, **keywords: Any) -> Any:
        # A compiler traces backward passes on fake tensors.
        tensors = [it for it in roots if isinstance(it, Tensor) and it.grad_fn is not None and not is_fake(it)]
        if tensors:
            _this_thread.last_pass = next(moments)
        if not readers or not tensors or torch._C._functorch.get_interpreter_stack():
            return run(roots, *arguments, **keywords)
        # A reentrant checkpoint runs a pass of its own inside the loop's.
        outer = current()
        names = tuple((cast(Any, it.grad_fn)._sequence_nr(), it.output_nr) for it in tensors)
        one = outer or Pass(not keywords.get("accumulate_grad"), names)
        with ExitStack() if outer else one.at_end as hooks:
            losses = [it for it in tensors if it.numel() == 1]
            one.reveal([term for it in losses for term in means.Reader(hooks).read(it, one.enclosing_call())])
            if losses and not outer:
                one.loss = sum(it.detach().sum().to(losses[0].device) for it in losses)
            if not losses and not outer:
                # The loop has brought the gradient of a loss that it made elsewhere.
                one.terms.append(Term(Kind.HIDDEN, None, coefficient=1.0))
            for root in tensors:
                _follow(one, root.grad_fn, hooks)
            return run(roots, *arguments, **keywords)

    autograd._engine_run_backward = torch.compiler.disable(watched)  # type: ignore[no-untyped-call,unused-ignore]


def _follow(one: Pass, root: Any, hooks: ExitStack) -> None:
    """A pass may run on other threads than its caller's, so it is known by the id that autograd gives it."""

    def begin(_: object) -> None:
        _running[task := torch._C._current_graph_task_id()] = one
        hooks.callback(_running.pop, task, None)

    hooks.enter_context(root.register_prehook(begin))
