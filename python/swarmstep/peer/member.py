"""What `Peer` and `Optimizer` share: a running node, from joining to leaving."""

import functools
import json
import math
import multiprocessing.util
import os
import secrets
import sys
import threading
import time
import warnings
import weakref
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from types import TracebackType
from typing import TYPE_CHECKING, Any, NoReturn, SupportsFloat, TypedDict, TypeVar

import numpy as np

from .. import _core
from ..errors import DataSetError
from . import forks, signals
from .records import Batch, Contribution, Run, Seal, Span, Tensor, Values
from .reference import RunsReference

if TYPE_CHECKING:
    from typing_extensions import Unpack

Invitation = str | os.PathLike[str] | None
"""Its text, or a file that holds it. `None` takes $SWARMSTEP_INVITATION, or the one that the folder keeps."""

Ids = int | list[tuple[int, int]]
"""A count of the loop's own samples, or the ends of each run of drawn ids."""

_UNSOUND = {
    "not_finite": "its gradient or its loss is NaN or infinite",
    "no_gradient": "its loss has no gradient for any trained parameter",
    "too_large": "its gradient is over the run's gradient_limit",
}

MOST_TARGETS_IN_A_BATCH = 4
SAMPLES_ALWAYS_ALLOWED = 1024
"""A batch that is larger than both of these is taken to be miscounted."""

_STAY_POLL_S = 0.1

MOST_LOAD_TRIES = 4
"""Signals do not reach a load, but a device can fail, and a debugger can throw an exception into a thread."""

_UNANCHORED_S = 0.9
_ANCHOR_WAIT_S = 2.0
"""See `Member.backed`."""

_Member = TypeVar("_Member", bound="Member")


class Settings(TypedDict, total=False):
    """How a peer joins. All are optional."""

    folder: str | os.PathLike[str] | None
    """Where it keeps its key and its state. Each peer on a machine needs its own. The default is `swarmstep join`'s."""
    listen: str | None
    """The `ip:port` to listen at."""
    public_address: str | None
    """The `ip:port` at which others can dial it. Without this it finds out for itself."""
    peers: Sequence[str]
    """More `host:port`s at which to look for the swarm, beside the invitation's."""
    upnp: bool
    """Whether it asks the router to forward a port. The default is that it does."""
    max_upload_bytes_per_s: int | None
    """The folder remembers both caps, for `swarmstep join` too. 0 lifts one."""
    max_monthly_bytes: int | None
    """Sent and received together. When it is used up the peer leaves, with `MonthlyCapError`."""
    history_bytes: int | None
    """The disk that older checkpoints may take, for rollbacks. The default is 16 GB, and the folder remembers it."""
    patience_s: float | None
    """How long it looks for the swarm before `NoRouteError`, or falls behind before `LinkTooSlowError`."""
    show_progress: bool
    """Whether it says on standard error what it is doing. The default is that it does."""


class Member:
    """One peer of a run, on threads of its own. Use it from one thread, but for `status`, `waiting` and `close`."""

    run: Run
    """What the run's charter said at the start."""
    seed: int
    """A random 32-bit number, new at each start. A loop with data of its own seeds its stream with it."""
    _STEP_DEPTH = 1
    """How many frames a call of `step` takes, so that a warning names the user's line."""
    _weight_per_sample: float | None = None
    """The mean in the last epoch in which another peer's weights were not its samples."""
    _has_estimated = False
    _may_find_old_turn = False
    """After an interrupted wait, or the run's end, nobody was there to take the node's next turn."""
    _unanchored_since: float | None = None
    """Since when each read of `backed` has come before its epoch's anchor."""

    def _join(self, invitation: Invitation, keep_parameters: bool, **settings: "Unpack[Settings]") -> None:
        if unknown := sorted(settings.keys() - Settings.__annotations__.keys()):
            raise TypeError(
                f"{unknown[0]!r} is not among a peer's settings ({', '.join(Settings.__annotations__)}): the learning "
                "rate and the rest of the optimizer's are the run's, and are in its organiser's TOML file"
            )
        self.run = self._start_node(invitation, keep_parameters, **settings)
        # This runs when the interpreter exits, too.
        self._finalizer = weakref.finalize(self, _leave, self._node)
        self.seed = secrets.randbits(32)
        self._turn: _core.Turn | None = None
        self._loaded_state: str | None = None
        self._unsound_batches = 0
        self._reference = self._new_reference()
        try:
            self._check(self.run)
            self._take_turn()
        except BaseException:
            self.close()
            raise

    def _start_node(self, invitation: Invitation, keep_parameters: bool, **settings: "Unpack[Settings]") -> Run:
        self._node = _core.Node(None if invitation is None else os.fspath(invitation), keep_parameters, **settings)
        if multiprocessing.parent_process() is not None:
            _leave_as_child_ends(weakref.ref(self._node))
        signals.leave_on_signals(self._node)
        forks.guard(self._node)
        return _run(self._node.run())

    def _new_reference(self) -> RunsReference:
        return RunsReference(self._node)

    def _check(self, run: Run) -> None:
        """Raises if the user's model cannot take part. Called before anything is waited for."""

    def _prepare_load(self) -> None:
        """Called on the loop's own thread before each `_load`."""

    def _load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        """Makes a state's values the user's."""
        raise NotImplementedError

    def _take_turn(self, reload: bool = False) -> None:
        """Waits until a batch is wanted, and loads the state that it must be computed on."""
        signals.exit_if_terminated()
        turn, weight_per_sample = self._await_turn()
        planes = self._take_planes(turn)
        if reload or self._loaded_state != turn.state:
            self._prepare_load()
            call_without_handlers(functools.partial(self._adopt, turn, planes, MOST_LOAD_TRIES))
        self._turn, self._last_turn = None if turn.is_last else turn, turn
        self._reference.follow(turn)
        self._weight_per_sample = weight_per_sample or self._weight_per_sample

    def _await_turn(self, meanwhile: Callable[[], None] | None = None) -> tuple[_core.Turn, float | None]:
        turn = self._node.wait(meanwhile)
        is_old, self._may_find_old_turn = self._may_find_old_turn and not turn.is_last, False
        if is_old:
            # That answers it with nothing.
            turn = self._node.wait(meanwhile)
        return turn, self._node.weight_per_sample(turn)

    def _take_planes(self, turn: _core.Turn) -> tuple[_core.Plane, _core.Plane]:
        return turn.take_planes()

    def _adopt(self, turn: _core.Turn, planes: tuple[_core.Plane, _core.Plane], tries: int) -> None:
        """Loads a turn's state. If that raises it is done again, so that the model is the state that `epoch` names."""
        # If every try fails the user may have half of each state, on which nothing may be computed.
        self._loaded_state = None
        try:
            self._load(*planes)
            self._loaded_state, self._last_turn = turn.state, turn
        except BaseException:
            if tries > 1:
                self._adopt(turn, planes, tries - 1)
            raise

    def _end_turn(self, batches: Sequence[Batch] | int) -> Ids | None:
        """The ids with which the caller must answer the turn, unless there is none."""
        self._check_count(samples := count_samples(batches))
        turn, self._turn = self._turn, None
        # With no turn, the last wait was interrupted, and this gradient was computed without a tag.
        if turn is None:
            self._may_find_old_turn = True
            if samples:
                self._node.count_dropped("interrupted")
            return None
        return batches if isinstance(batches, int) else [(run.start, run.stop) for one in batches for run in one.ids]

    def _estimate_weight(self, samples: int) -> float | None:
        """The weight of a batch that has none. Weighed by its rows beside others' tokens, it would hardly count.

        It is never less than its rows. The mean has empty batches and earlier guesses in it, and would shrink to zero.
        """
        mean = self._weight_per_sample
        if mean is None or mean <= 1:
            return None
        if not self._has_estimated:
            self._has_estimated = True
            warnings.warn(
                f"other batches of this run weigh {mean:.3g} for each sample, as if by tokens, so those that have no "
                "weight are given that mean: for an exact result call step(weight=...)",
                stacklevel=self._STEP_DEPTH + 3,
            )
        return mean * samples

    def _check_count(self, samples: int) -> None:
        # A loop that was right at the start does not fail because the organiser has lowered the target.
        target = max(self.run.target, self._last_turn.target)
        if samples > (most := max(MOST_TARGETS_IN_A_BATCH * target, SAMPLES_ALWAYS_ALLOWED)):
            raise DataSetError(
                f"a batch of {samples} samples would outweigh everybody else's in an epoch of {target}: give "
                f"the number of its rows, which may be at most {most}"
            )

    def _tell_of_drop(self, reason: str) -> None:
        """Warns of the first unsound batch, and then of the 10th, the 100th and so on."""
        self._unsound_batches += 1
        if str(self._unsound_batches).rstrip("0") == "1":
            message = f"a batch was dropped, as {_UNSOUND[reason]} ({self._unsound_batches} so far)"
            warnings.warn(f"{message}: the others still count", stacklevel=self._STEP_DEPTH + 3)

    @property
    def epoch(self) -> int:
        """The epoch whose parameters the user has: 0 at the start of a run. It never goes down."""
        return self._last_turn.epoch

    @property
    def ended(self) -> bool:
        """Whether the run is over, and the user has its last state. `minimize` then stops by itself."""
        return self._last_turn.is_last

    def stay(self) -> None:
        """Once the run has `ended`, waits for as long as it needs this peer to hold its last checkpoint or to vote.

        That is until the organiser closes the run. If they resume it instead, this returns with `ended` false.
        """
        while self.ended and (is_needed := self._is_needed_after_end()) is not False:
            if is_needed:
                signals.exit_if_terminated()
                time.sleep(_STAY_POLL_S)
            else:
                self._take_turn()

    def _is_needed_after_end(self) -> bool | None:
        return self._node.is_needed_after_end()

    @property
    def backed(self) -> bool:
        """Whether a quorum of the voters has reached `epoch`, and its parameters have all that was saved before now.

        A read that may be true asks the voters, and is false if they have not answered in two seconds.

        It is false for about a second after each new epoch. A loop whose epochs are quicker than that would never see
        it true. So after 0.9 s of that, one read waits for up to two.
        """
        now = time.monotonic()
        if self._awaits_anchor():
            self._unanchored_since = now if self._unanchored_since is None else self._unanchored_since
            if now - self._unanchored_since <= _UNANCHORED_S:
                return False
        self._unanchored_since = None
        # The voters are asked first, so that what they save during the wait does not count against these parameters.
        if self._node.backed_up_to(self._last_turn) is None or not self._node.has_all_saved(self._last_turn):
            return False
        while self._awaits_anchor() and time.monotonic() - now < _ANCHOR_WAIT_S:
            time.sleep(0.01)
        return self._node.backed_up_to(self._last_turn) == self.epoch

    def _awaits_anchor(self) -> bool:
        """Whether a quorum is on `epoch`'s branch, and has yet to sign that it has got so far."""
        return self._node.backed_up_to(self._last_turn) not in (None, self.epoch)

    @property
    def saved(self) -> int | None:
        """The epoch of the newest saved checkpoint, of those up to `epoch`. Only later epochs can be lost."""
        return self._node.saved_before(self._last_turn)

    @property
    def waiting(self) -> str | None:
        """Why the peer may not go on and what can be done, once that has lasted a few seconds."""
        return self._node.waiting()

    @property
    def state_hash(self) -> str:
        """The hash of that epoch's state, as its seal names it."""
        return self._last_turn.state

    @property
    def tag(self) -> int:
        """The epoch that the next gradient counts toward, if it is in time, and otherwise toward none."""
        return self._last_turn.tag

    @property
    def key(self) -> str:
        """This peer's public key in hex, as seals name it."""
        return self._node.key

    @property
    def address(self) -> str:
        """The `ip:port` at which it listens."""
        return self._node.address

    @property
    def folder(self) -> Path:
        """Its folder, which `swarmstep status` and `swarmstep dashboard` take."""
        return Path(self._node.folder)

    def status(self) -> dict[str, Any]:
        """What `swarmstep status --json` shows: what the peer is doing, its samples counted, its traffic."""
        status: dict[str, Any] = json.loads(self._node.status())
        return status

    def seals(self) -> list[Seal]:
        """The seals that this peer has applied since the last call, oldest first. Does not wait.

        Epochs that it jumped over while catching up are not among them, and only the newest 16 MB are kept.
        """
        return [_seal(text, plane, self.run) for text, plane in self._node.take_seals()]

    def report_held_out_loss(self, loss: SupportsFloat) -> None:
        """Shows the loss of `epoch`'s parameters on every member's dashboard, under your name. Does not wait.

        Of several reports in one second only the last is sent, and an epoch is reported only once.
        """
        if math.isfinite(number := float(loss)):
            self._node.report_held_out_loss(self._last_turn, number)
        else:
            warnings.warn(f"a held-out loss of {number} is not reported: the run may have diverged", stacklevel=2)

    def rows_of(self, ids: Iterable[int]) -> list[int]:
        """The rows of the data set that these sample ids stand for, whichever peer drew them."""
        return self._node.rows_of(list(ids))

    def _draw(self, count: int) -> Batch:
        ids = tuple(range(*ends) for ends in self._node.draw(count))
        return Batch(self.rows_of(sample for run in ids for sample in run), ids)

    def close(self) -> None:
        """Stores the state and leaves the swarm. This also happens when the interpreter exits.

        After SIGTERM, SIGHUP or Ctrl-C it waits 8 s at most for the disk.
        """
        _leave(self._node)
        # Only now, so that the interpreter's exit goes on with a wait that was interrupted.
        self._finalizer.detach()

    def __enter__(self: _Member) -> _Member:
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: TracebackType | None) -> None:
        self.close()


def call_without_handlers(load: Callable[[], None]) -> None:
    """A signal's handler may save the model, or raise so that the loop does. It must find a whole state."""
    if threading.current_thread() is threading.main_thread():
        _core.call_without_handlers(load)
    else:
        load()


def count_samples(batches: Sequence[Batch] | int) -> int:
    return batches if isinstance(batches, int) else sum(len(run) for one in batches for run in one.ids)


def checked_weight(weight: SupportsFloat | None) -> float | None:
    number = None if weight is None else float(weight)
    if number is not None and not 0 <= number < math.inf:
        raise ValueError(f"a batch's weight is a count, such as of its tokens, and cannot be {number}")
    return number


def _leave(node: _core.Node) -> None:
    # The second is the exception with which the interpreter is exiting.
    errors = sys.exc_info()[1], None if sys.flags.interactive or hasattr(sys, "ps1") else vars(sys).get("last_value")
    node.close(signals.is_terminated() or any(isinstance(error, KeyboardInterrupt) for error in errors))


def _leave_as_child_ends(node: "weakref.ref[_core.Node]") -> None:
    """A forked child of `multiprocessing` ends without the interpreter's exit.

    Its finalizers run before it waits for its threads, which may be training still, or have yet to make a peer. All
    that follows that wait, whether it returns or a signal raises in it, is `os._exit`.
    """
    end = os._exit

    def leave_and_end(status: int) -> NoReturn:
        try:
            is_childs_end = multiprocessing.util.is_exiting() and threading.current_thread() is threading.main_thread()
            if is_childs_end and (alive := node()) is not None and alive.is_open():
                _leave(alive)
        finally:
            end(status)

    os._exit = leave_and_end


def read(plane: _core.Plane, size: int, offset: int = 0) -> Values:
    values = np.empty(size, dtype=np.float32)
    plane.read(offset, values)
    values.flags.writeable = False
    return values


def _run(text: str) -> Run:
    facts = json.loads(text)
    for plane in ("tensors", "averaged", "fixed"):
        facts[plane] = tuple(Tensor(name, tuple(shape), offset, group) for name, shape, offset, group in facts[plane])
    return Run(**facts | {key: tuple(facts[key]) for key in ("groups", "listed_buffers")})


def _seal(text: str, plane: _core.Plane | None, run: Run) -> Seal:
    facts = json.loads(text)
    contributions = tuple(
        Contribution(peer, tuple(Span(range(start, end), state) for start, end, state in spans), loss, weight)
        for peer, spans, loss, weight in facts.pop("contributions")
    )
    facts["owners"] = {key: tuple(range(at, at + size) for at, size in own) for key, own in facts["owners"].items()}
    return Seal(**facts, contributions=contributions, parameters=None if plane is None else read(plane, run.size))
