"""Refuses ranks of a `torch.distributed` job that mix their gradients and are each a peer.

Each peer names its own rows, and loads a new state in its own time. So a gradient that ranks have averaged has rows
that its seal does not name, and parts that were computed on another state. Ranks that share only a process group are
right, and so is a job with one `Optimizer`, whose rank counts all ranks' samples and broadcasts the parameters.
"""

import functools
import gc
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from types import MethodType
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch import nn

from .errors import ModelMismatchError
from .model import devices
from .model.memory import storage_of

PATIENCE_S = 5.0
"""How long a rank waits to hear from others that have just taken part in a collective call with it."""


def refuse_shards(model: nn.Module) -> None:
    """Raises if this process has only a part of some parameter."""
    for name, parameter in model.named_parameters():
        is_flat = getattr(parameter, "_is_flat_param", False) or getattr(parameter, "_fsdp_flattened", False)
        if is_flat or hasattr(parameter, "device_mesh"):
            raise ModelMismatchError(
                f"{name} is sharded, as by fully_shard, FullyShardedDataParallel or tensor parallelism, and a peer "
                "needs whole parameters: give each process its own unsharded model, and a folder of its own"
            )


class Ranks:
    """This rank's view of the other ranks that have an `Optimizer`. They meet in the process group's store."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._store: Any = None
        self._wrappers: list[tuple[str, Any]] = []
        self._has_stepped = False
        # Each group's count of collective calls at the last step.
        self._calls: dict[str, int] = {}
        # The hash of the last step's gradient, if another rank had the same.
        self._shared: int | None = None
        self._silent: set[int] = set()
        refuse_shards(model)
        if self._enrol():
            self._find_wrappers()
            # The other ranks are about as far on. Without the wait, the first to get here would be told only later.
            if self._wrappers:
                _wait_for(lambda: any(self._partners(group) for _, group in self._wrappers))
            self._refuse_wrappers()

    def check(self) -> None:
        """Raises if the model has been sharded or wrapped since, as frameworks do once they have the optimizer."""
        if not self._has_stepped:
            refuse_shards(self._model)
        if self._enrol():
            if not self._has_stepped:
                self._find_wrappers()
            self._refuse_wrappers()
        self._has_stepped = True

    def may_stand_for_others(self) -> bool:
        """Whether this rank's gradient may have other ranks' rows, of which its own loss knows nothing."""
        return self._enrol() and not self._partners(dist.group.WORLD)

    def may_add_gradients(self) -> bool:
        """Whether a gradient that is not what autograd made here may be a sum over ranks."""
        return self._shared is not None or self.may_stand_for_others()

    def may_be_mixed(self, gradient: Sequence[devices.Part]) -> bool:
        """Whether a loop's own `all_reduce` may have mixed this gradient. Raises once that is sure.

        It has if ranks have the same gradient after a collective call, twice running. One that never changes is exempt.
        """
        if not self._enrol():
            return False
        groups = [(group, partners) for group in self._used_groups() if (partners := self._partners(group))]
        if not groups:
            return False
        if not (ours := _hash_of(gradient)):
            return False
        for group, _ in groups:
            self._store.set(f"{group.group_name}/{dist.get_rank()}", f"{self._calls[group.group_name]} {ours}")
        is_shared = any(self._gradient_of(rank, group) == ours for group, partners in groups for rank in partners)
        before, self._shared = self._shared, ours if is_shared else None
        if is_shared and before not in (None, ours):
            _refuse("these ranks have the very same gradient, as after an all_reduce or with one seed")
        return is_shared and before is None

    def _enrol(self) -> bool:
        """Tells the other ranks of this one's `Optimizer`. False if there are none."""
        if not (dist.is_available() and dist.is_initialized() and dist.get_world_size() > 1):
            self._store, self._wrappers = None, []
        elif self._store is None:
            self._store = torch._C._distributed_c10d.PrefixStore(
                "swarmstep", dist.distributed_c10d._get_default_store()
            )
            self._store.set(f"optimizer/{dist.get_rank()}", "")
        return self._store is not None

    def _partners(self, group: Any) -> list[int]:
        """The group's other ranks that have an `Optimizer`."""
        others = (rank for rank in dist.get_process_group_ranks(group) if rank != dist.get_rank())
        return [rank for rank in others if self._store.check([f"optimizer/{rank}"])]

    def _find_wrappers(self) -> None:
        groups = [("DistributedDataParallel averages gradients", it.process_group) for it in _wrappers_of(self._model)]
        groups += [
            ("SyncBatchNorm mixes batches", it.process_group or dist.group.WORLD)
            for it in self._model.modules()
            if isinstance(it, nn.SyncBatchNorm)
        ]
        self._wrappers = [(what, group) for what, group in groups if dist.get_world_size(group) > 1]

    def _refuse_wrappers(self) -> None:
        for what, group in self._wrappers:
            if self._partners(group):
                _refuse(f"{what} between ranks")

    def _used_groups(self) -> Iterator[Any]:
        """The groups in which this rank has made a collective call since its last step."""
        group: Any
        for group in list(dist.distributed_c10d._world.pg_names):
            try:
                calls = group._get_sequence_number_for_group()
            except RuntimeError:
                # This backend does not count them.
                continue
            before, self._calls[group.group_name] = self._calls.get(group.group_name, 0), calls
            if calls != before:
                yield group

    def _gradient_of(self, rank: int, group: Any) -> int | None:
        """The hash of a rank's gradient after the same collective call. One that does not step then is not awaited."""
        key = f"{group.group_name}/{rank}"

        def posted() -> list[int]:
            return list(map(int, self._store.get(key).split())) if self._store.check([key]) else [-1, 0]

        if rank not in self._silent and not _wait_for(lambda: posted()[0] >= self._calls[group.group_name]):
            self._silent.add(rank)
        calls, gradient = posted()
        if calls != self._calls[group.group_name]:
            return None
        self._silent.discard(rank)
        return gradient


class UnmixedRanks(Ranks):
    """Ranks that are one peer. Their optimizer adds the gradients up, so `DistributedDataParallel` must not."""

    def __init__(self, model: nn.Module) -> None:
        self._model, self._has_stepped = model, False
        self._shared, self._have_differed = None, False
        self.check_layers()
        for wrapper in _wrappers_of(model):
            _unmix(wrapper)
            # A forward pass may have left it ready to average the next gradient.
            wrapper.reducer._reset_state()

        def on_new_child(parent: nn.Module, _name: str, child: nn.Module | None) -> None:
            is_wrapper = isinstance(parent, nn.parallel.DistributedDataParallel)
            if is_wrapper and child is not None and not set(model.parameters()).isdisjoint(child.parameters()):
                _unmix(parent)

        # A framework wraps the model once it has the optimizer, and again for each stage of the training.
        hook = nn.modules.module.register_module_module_registration_hook(on_new_child)
        self._unhook = weakref.finalize(self, hook.remove)
        _watch_all_reduces()
        _unmixed.add(self)

    def close(self) -> None:
        self._unhook()
        _unmixed.discard(self)

    def refuse_gradients(self, tensors: Sequence[torch.Tensor]) -> None:
        if ({storage_of(it) for it in tensors} - {0}) & {storage_of(it.grad) for it in self._model.parameters()}:
            raise ModelMismatchError(
                "leave out the loop's own all_reduce of gradients, since DistributedOptimizer adds them up"
            )

    def check_layers(self) -> None:
        """Until the first step, raises if the model's own layers need the other ranks."""
        if self._has_stepped:
            return
        refuse_shards(self._model)
        if any(isinstance(it, nn.SyncBatchNorm) for it in self._model.modules()):
            raise ModelMismatchError("SyncBatchNorm mixes batches between ranks: use BatchNorm, which the run averages")

    def check(self) -> None:
        self.check_layers()
        self._has_stepped = True

    def may_stand_for_others(self) -> bool:
        return False

    def may_be_mixed(self, gradient: Sequence[devices.Part]) -> bool:
        return False

    def hash_to_compare(self, gradient: Sequence[devices.Part]) -> int:
        """0 once the ranks' gradients have been seen to differ."""
        return 0 if self._have_differed else _hash_of(gradient)

    def are_alike(self, hashes: Sequence[int]) -> bool:
        """Whether a loop's own `all_reduce` may have made these gradients. Raises once that is sure.

        That is when ranks have the same gradient twice running. One that never changes is exempt.
        """
        if len(hashes := [it for it in hashes if it]) < 2:
            return False
        shared = max((it for it in hashes if hashes.count(it) > 1), default=None)
        before, self._shared, self._have_differed = self._shared, shared, shared is None
        if shared is not None and before not in (None, shared):
            raise ModelMismatchError(
                "these ranks have the very same gradient: leave out the loop's own all_reduce, since "
                "DistributedOptimizer adds the gradients up, and seed each rank's stream with its optimizer.seed"
            )
        return shared is not None and before is None


_unmixed: "weakref.WeakSet[UnmixedRanks]" = weakref.WeakSet()


@functools.cache
def _watch_all_reduces() -> None:
    """`all_reduce` ends in this method, under whatever name a loop has imported it."""
    group: Any = dist.ProcessGroup
    reduce = group.allreduce

    def watched(self: Any, tensors: Any, *arguments: Any, **keywords: Any) -> Any:
        for ranks in list(_unmixed):
            ranks.refuse_gradients([tensors] if isinstance(tensors, torch.Tensor) else tensors)
        return reduce(self, tensors, *arguments, **keywords)

    group.allreduce = watched


def _hash_of(gradient: Sequence[devices.Part]) -> int:
    return sum(it.survey(parts, True)[1] or 0 for it, parts in devices.grouped(gradient).items())


def _unmix(wrapper: nn.Module) -> None:
    """All of a wrapper's collective calls start from these two methods. A rank that skips a batch would miss them."""
    vars(wrapper).update({it.__name__: MethodType(it, wrapper) for it in (_pre_forward, _post_forward)})


def _pre_forward(wrapper: Any, /, *inputs: Any, **keywords: Any) -> tuple[Any, Any]:
    if wrapper.mixed_precision is not None or wrapper._delay_all_reduce_params or wrapper._use_python_reducer:
        raise ModelMismatchError(
            "with its own mixed precision, delayed all-reduce or Python reducer, DistributedDataParallel cannot be "
            "kept from mixing the ranks' gradients: leave that option out, or the whole wrapper"
        )
    if wrapper.device_ids:
        (inputs,), (keywords,) = wrapper.to_kwargs(inputs, keywords, wrapper.device_ids[0])
    return inputs, keywords


def _post_forward(_wrapper: nn.Module, output: object) -> object:
    return output


def _wrappers_of(model: nn.Module) -> list[Any]:
    ours = set(map(id, model.parameters()))
    # A module does not know what wraps it.
    wrappers = [it for it in gc.get_objects() if issubclass(type(it), nn.parallel.DistributedDataParallel)]
    return [it for it in wrappers if hasattr(it, "reducer") and ours.intersection(map(id, it.parameters()))]


def _wait_for(condition: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + PATIENCE_S
    while not (is_met := condition()) and time.monotonic() < deadline:
        time.sleep(0.001)
    return is_met


def _refuse(cause: str) -> NoReturn:
    raise ModelMismatchError(
        f"{cause}, and each rank is a peer, so an epoch would have rows and states that it does not name: use "
        "swarmstep.DistributedOptimizer, or let each process train on its own, with its own folder and data"
    )
