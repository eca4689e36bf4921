"""The program's `DataLoader`, whose workers also read and collate the rows for the checks of the loss.

A data set may open its file at its first use, or in `worker_init_fn`. Used in this process, it would leave all later
workers one open file to share. See journal/bugs/wrong-2200-checks-open-the-data-sets-file.md.
"""

import itertools
import pickle
import random
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from typing import Any, NamedTuple, TypedDict

import numpy as np
import torch
from torch._utils import ExceptionWrapper
from torch.utils.data import DataLoader, get_worker_info

from ..errors import DataSetError
from .source import Collate, Result, Source, copied

USUAL_PREFETCH = 2
"""PyTorch's default."""


class Loading(TypedDict, total=False):
    """The settings of PyTorch's `DataLoader` that do not choose rows."""

    num_workers: int
    pin_memory: bool
    timeout: float
    worker_init_fn: Callable[[int], None] | None
    multiprocessing_context: Any
    prefetch_factor: int | None
    generator: torch.Generator | None
    persistent_workers: bool


def check_loading(loading: Loading) -> None:
    if unknown := sorted(loading.keys() - Loading.__annotations__.keys()):
        raise TypeError(
            f"{unknown[0]!r} is not among the loader's settings ({', '.join(Loading.__annotations__)}): the swarm "
            "chooses the rows and their order, and `collate` makes a batch of them"
        )


class Loader(Source):
    def __init__(self, data: Any, collate: Collate, loading: Loading) -> None:
        super().__init__(data, collate)
        self._loading, self._requests = loading, _Requests()
        self._loader: DataLoader[Any] | None = None
        self._pass: Pass | None = None

    def begin(self, loading: Loading) -> "Pass":
        """It replaces any earlier pass."""
        if self._pass is not None:
            self._pass.close()
        if self._loader is None or self._loading != loading:
            settings: Any = loading | {"worker_init_fn": _WorkersStart(loading.get("worker_init_fn"))}
            reader: Any = _Reader(Source(self.data, self.users_collate))
            self._loader = DataLoader(reader, None, sampler=self._requests, collate_fn=_as_it_is, **settings)
            self._loading = loading
        self._pass = Pass(self._loader, self._requests)
        return self._pass

    @contextmanager
    def ready_for_checks(self) -> Iterator[None]:
        """Between passes, this has the workers make one with no batch."""
        if self._has_workers and (self._pass is None or not self._pass.is_open):
            with closing(self.begin(self._loading)):
                yield
        else:
            yield

    @property
    def _has_workers(self) -> bool:
        return bool(self._loading.get("num_workers"))

    def fetch(self, numbers: Sequence[int]) -> list[Any]:
        return self.run(_fetch_packed, numbers) if self._has_workers else super().fetch(numbers)

    def collate(self, rows: Sequence[Any]) -> Any:
        return self.run(_collate_packed, rows) if self._has_workers else super().collate(rows)

    def run(self, function: Callable[..., Result], *arguments: object) -> Result:
        """A worker borrows this process's generators, so that it draws the noise that the check has seeded."""
        if not self._has_workers:
            return super().run(function, *arguments)
        assert self._pass is not None, "checks run inside `ready_for_checks`"
        outcome: Result
        outcome, generators = self._pass.take(self._pass.ask(_Call(function, arguments, _generators())))
        _set_generators(generators)
        if isinstance(outcome, ExceptionWrapper):
            outcome.reraise()  # type: ignore[no-untyped-call]
        return outcome


class _Call(NamedTuple):
    function: Callable[..., Any]
    arguments: tuple[object, ...]
    generators: bytes


_Request = tuple[int, list[int] | _Call] | None
"""A number, and a batch's rows or a call. `None` asks for nothing: PyTorch sends a request for each answer it gives."""


class _Requests:
    """A sampler that outlasts a pass, as a loader's workers may."""

    def __init__(self) -> None:
        self.unsent: deque[_Request] = deque()

    def __iter__(self) -> Iterator[_Request]:
        while True:
            yield self.unsent.popleft() if self.unsent else None


class Pass:
    """Requests to the loader, whose answers may be taken in any order."""

    def __init__(self, loader: DataLoader[Any], requests: _Requests) -> None:
        self._loader, self._requests, self._numbers = loader, requests, itertools.count()
        self._arrived: dict[int, Any] = {}
        self.is_open = True
        self.depth = loader.num_workers * (loader.prefetch_factor or USUAL_PREFETCH)
        """How many batches the workers are asked for ahead of the loop."""
        requests.unsent.clear()
        self._answers: Iterator[Any] | None = iter(loader)

    def ask(self, work: list[int] | _Call) -> int:
        self._requests.unsent.append((number := next(self._numbers), work))
        return number

    def take(self, number: int) -> Any:
        while number not in self._arrived:
            # Answers come in order, so a later one shows that an interrupt has lost this one.
            if self._answers is None or max(self._arrived, default=-1) > number:
                raise DataSetError("this pass over the rows was interrupted or replaced: begin a new one")
            if answer := next(self._answers):
                self._arrived[answer[0]] = answer[1]
        return self._arrived.pop(number)

    def close(self) -> None:
        """Workers that are not persistent end with their iterator."""
        self._answers, self.is_open = None, False
        self._arrived.clear()


@dataclass
class _Reader:
    """The loader's data set."""

    source: Source

    def __getitem__(self, request: _Request) -> tuple[int, Any] | None:
        if request is None:
            return None
        number, work = request
        return number, self._call(work) if isinstance(work, _Call) else self.source.batch_of(work)

    def _call(self, call: _Call) -> tuple[object, bytes]:
        own = _generators()
        _set_generators(call.generators)
        try:
            outcome = call.function(self.source, *call.arguments)
        except Exception:
            outcome = ExceptionWrapper(where="in a DataLoader's worker")  # type: ignore[no-untyped-call]
        after = _generators()
        _set_generators(own)
        return outcome, after


@dataclass
class _WorkersStart:
    users: Callable[[int], None] | None

    def __call__(self, worker: int) -> None:
        """The user's code looks for its own data set there."""
        info: Any = get_worker_info()
        object.__setattr__(info, "dataset", info.dataset.source.data)
        if self.users is not None:
            self.users(worker)


def _as_it_is(answer: object) -> object:
    return answer


def _fetch_packed(source: Source, numbers: Sequence[int]) -> list[bytes | int]:
    """A row that cannot leave its worker, such as one with an open file, is read anew each time."""

    def packed(row: object, number: int) -> bytes | int:
        try:
            return pickle.dumps(copied(row))
        except (TypeError, AttributeError, pickle.PicklingError):
            return number

    return list(map(packed, source.fetch(numbers), numbers))


def _collate_packed(source: Source, rows: Sequence[bytes | int]) -> Any:
    return source.collate([pickle.loads(it) if isinstance(it, bytes) else source.fetch([it])[0] for it in rows])


def _generators() -> bytes:
    return pickle.dumps((random.getstate(), np.random.get_state(), torch.get_rng_state().numpy()))


def _set_generators(states: bytes) -> None:
    pythons, numpys, torchs = pickle.loads(states)
    random.setstate(pythons)
    np.random.set_state(numpys)
    torch.set_rng_state(torch.from_numpy(torchs.copy()))
