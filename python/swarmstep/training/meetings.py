"""How the ranks of one peer exchange values, so that none waits in a collective call that another will not make.

Such a call cannot be interrupted or taken back. So the ranks first meet at a barrier whose wait can be, and one value
in the job's store decides whether the meeting is held or called off. All attend one that is held, with signals put off.
"""

import ctypes
import functools
import pickle
import secrets
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from enum import IntEnum, auto
from typing import Any, TypeVar, cast

import torch.distributed as dist

from .. import _core
from ..errors import SwarmstepError
from ..peer import signals

_PATIENCE = timedelta(days=20)
"""The other ranks wait for rank 0 while it waits for the swarm. Gloo counts milliseconds in 31 bits."""
_POLL = timedelta(seconds=0.1)
_SIGNALS_SPREAD_S = 1.0
"""A launcher has passed a signal on to all ranks in this time."""
DEADLOCK_S = 20.0
"""A collective call that another rank is ahead by for so long is not one that it has merely begun."""
_HELD = b"held"

_Value = TypeVar("_Value")


class Purpose(IntEnum):
    """What a rank has come for. After an interrupt, or a step that one left out, they differ: the last here wins."""

    JOINED = auto()
    LOADED = auto()
    STAY = auto()
    TURN = auto()
    STEP = auto()
    STREAM = auto()
    CHECKED = auto()
    ROWS = auto()
    DRAW = auto()


class Meetings:
    """One rank's side of them. They are numbered, and each rank comes to each, if only to call it off."""

    def __init__(self) -> None:
        # Waits in the job's own group would time out.
        self._group: Any = dist.new_group(backend="gloo", timeout=_PATIENCE)
        self._store: Any = dist.distributed_c10d._get_default_store()
        # A launcher's store may outlast a restart of the ranks.
        self._name = self.gather(lambda: secrets.token_hex(8))[0]
        self._number = 0
        self._arrival: Any = None
        self.must_end: Callable[[], bool] = lambda: False
        """Whether a signal has told this rank to end, if its handler raises nothing."""
        self._known_error: BaseException | None = None
        self._held_at = time.monotonic()
        self._calls = _Calls(self._store, f"swarmstep/{self._name}/calls")
        self.close = weakref.finalize(self, self._calls.close)
        signals.note_interrupts()

    def meet(self, purpose: Purpose, own: _Value, work: Callable[[list[_Value]], object] = len) -> bool:
        """Calls `work` with every rank's value, on another thread. False if this rank must go on without that."""
        purposes: list[Purpose] = []

        def attend() -> None:
            everyones = self.gather(lambda: (purpose, own))
            purposes[:] = {it for it, _ in everyones}
            if purposes == [purpose]:
                work([it for _, it in everyones])

        with self.sharing_errors():
            while purposes != [purpose] and max(purposes, default=purpose) == purpose:
                self._come(attend)
        return purposes == [purpose]

    def gather(self, work: Callable[[], _Value]) -> list[_Value]:
        """In a meeting, gives every rank's result of `work`. If that raises on one, it does on all."""
        everyones: list[Any] = [None] * dist.get_world_size()
        try:
            own = work()
        except Exception as error:
            self._known_error = error
            dist.all_gather_object(everyones, (None, _packed(error)), self._group)
            raise
        dist.all_gather_object(everyones, (own, None), self._group)
        for _, failure in everyones:
            if failure:
                self._raise(pickle.loads(failure))
        return [it for it, _ in everyones]

    @contextmanager
    def sharing_errors(self) -> Iterator[None]:
        try:
            yield
        except GeneratorExit:
            # A signal came just as the block began or ended. This is only its collection, maybe as Python ends.
            raise
        except BaseException as error:
            self.call_off(error)
            raise

    def call_off(self, error: BaseException) -> None:
        """Has the other ranks raise `error` at their next meeting, unless they know of it. Does not wait."""
        if error is not self._known_error:
            # They may be gone already.
            with suppress(RuntimeError):
                _core.call_without_handlers(lambda: self._decide(error))

    def heed_call_off(self) -> None:
        """Raises if another rank has called off the next meeting. For a rank that is held up on its way there."""
        if self._store.check([self._key(self._number)]):
            self._come(lambda: None)

    def _come(self, attend: Callable[[], None]) -> None:
        number, decisions = self._number, []

        def hold(error: BaseException | None = None) -> None:
            decisions.append(self._decide(error))
            if decisions == [_HELD]:
                self._held_at, self._known_error = time.monotonic(), None
                try:
                    attend()
                finally:
                    self._calls.restart(self._number)
                if dist.get_rank() == 0:
                    self._store.delete_key(self._key(number))

        try:
            _core.call_without_handlers(self._arrive)
            self._await_others()
            _core.call_without_handlers(hold)
        except BaseException as error:
            # Another rank may have decided that it is held, and would wait for this one.
            if self._number == number:
                with suppress(RuntimeError):
                    _core.call_without_handlers(functools.partial(hold, error))
            raise
        if decisions != [_HELD]:
            self._heed(pickle.loads(decisions[0]))

    def _key(self, number: int) -> str:
        return f"swarmstep/{self._name}/{number}"

    def _arrive(self) -> None:
        self._arrival = self._group.barrier()

    def _await_others(self) -> None:
        """Returns early if the meeting has been decided. Raises if a rank's process has ended without that."""
        level_at = time.monotonic()
        while True:
            is_over = self._arrival.is_completed()
            try:
                self._arrival.wait(_POLL)
                return
            except RuntimeError:
                if self._store.check([self._key(self._number)]):
                    return
                if is_over:
                    raise
            if self.must_end():
                raise SystemExit
            if (rank := self._calls.rank_ahead()) is None:
                level_at = time.monotonic()
            elif time.monotonic() - level_at > DEADLOCK_S:
                raise SwarmstepError(
                    f"this rank waits for the others to train with it, and rank {rank} waits for it in a collective "
                    "call: every rank must call `minimize` and `restore` alike. To look at a batch on one rank, take "
                    "it from the data set"
                )

    def _decide(self, error: BaseException | None) -> bytes:
        """Proposes to hold the meeting, or to call it off for `error`. The first proposal of any rank stands."""
        proposal = _HELD if error is None else _packed(error)
        decision: bytes = self._store.compare_set(self._key(self._number), "", proposal)
        if self._arrival is None:
            self._arrive()
        if decision != _HELD:
            self._known_error = error
            # The others may never come. The group must then outlast the program, as its destructor would wait for them.
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._group))
        self._number, self._arrival = self._number + 1, None
        self._calls.restart(self._number)
        return decision

    def _heed(self, error: BaseException) -> None:
        """Raises what another rank has called a meeting off for. One Ctrl-C is raised only once on each rank."""
        if isinstance(error, KeyboardInterrupt):
            if signals.interrupted_at > self._held_at - _SIGNALS_SPREAD_S:
                return
            time.sleep(_SIGNALS_SPREAD_S)
        # If this rank seemed to fail, a launcher would kill the peer before it has left.
        self._raise(SystemExit() if isinstance(error, SystemExit) else error)

    def _raise(self, error: BaseException) -> None:
        self._known_error = error
        raise error


class _Calls:
    """Tells the other ranks how many collective calls this one has begun since the last meeting.

    That takes a thread, since the loop's own may be waiting in one.
    """

    def __init__(self, store: Any, prefix: str) -> None:
        self._store, self._keys = store, [f"{prefix}/{rank}" for rank in range(dist.get_world_size())]
        self._is_closed, self._counts_sends = threading.Event(), "nccl" not in dist.get_backend()
        self.restart(0)
        self._thread = threading.Thread(target=self._post, args=[dist.get_rank()], name="swarmstep-calls", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._is_closed.set()
        # A thread that is inside PyTorch when the interpreter ends would abort the process.
        if self._thread is not threading.current_thread():
            self._thread.join(_SIGNALS_SPREAD_S)

    def restart(self, meeting: int) -> None:
        self._start = meeting, self._total()

    def rank_ahead(self) -> int | None:
        meeting, calls = self._count()
        for rank, key in enumerate(self._keys):
            if self._store.check([key]) and (meeting, calls) < pickle.loads(self._store.get(key)) < (meeting + 1,):
                return rank
        return None

    def _total(self) -> int:
        # Some backends do not count them, and the job may have ended.
        with suppress(RuntimeError, AttributeError):
            return int(cast(Any, dist.GroupMember.WORLD)._get_sequence_number_for_group())
        return 0

    def _count(self) -> tuple[int, int]:
        meeting, before = self._start
        return meeting, self._total() - before

    def _may_be_waiting(self) -> bool:
        """Gloo counts sends too, and so a rank may be ahead for good. One that waits does so in PyTorch's own code."""
        modules = [str(it.f_globals.get("__name__")) for it in sys._current_frames().values()]
        return not self._counts_sends or any(
            it.startswith(("torch.distributed", "torch.nn.parallel")) for it in modules
        )

    def _post(self, rank: int) -> None:
        last = posted = 0, 0
        with suppress(RuntimeError):
            while not self._is_closed.wait(DEADLOCK_S / 10):
                # A loop that gets on has nothing to tell.
                count = self._count() if self._may_be_waiting() else (0, 0)
                if posted != count == last:
                    self._store.set(self._keys[rank], pickle.dumps(posted := count))
                last = count


def _packed(error: BaseException) -> bytes:
    try:
        pickle.loads(packed := pickle.dumps(error))
    except Exception:
        return pickle.dumps(SwarmstepError(f"rank {dist.get_rank()} has raised {error!r}"))
    return packed
