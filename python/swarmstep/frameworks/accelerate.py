"""accelerate's `Accelerator`, as a peer of a run."""

import copy
import functools
from collections.abc import Callable, Iterator, Sized
from typing import Any

import accelerate  # type: ignore[import-untyped]
import torch
from torch import nn
from torch.utils.data import DataLoader

from ..peer.member import Invitation, Settings
from .driven import DrivenOptimizer, Joiner, RunsSchedule
from .loaders import Loader, plain_pass

_IN_ONE_CALL = "give prepare() one model, its optimizer and the training loader, all in one call"


class PreparedLoader(Loader):
    """Does what accelerate's own does for the user: tells the data set of each pass, and moves the batches."""

    iteration = 0
    prepare: Callable[[Any], Any] | None = None

    def set_epoch(self, epoch: int) -> None:
        self.iteration = epoch
        if hasattr(self.dataset, "set_epoch"):
            self.dataset.set_epoch(epoch)

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        self.set_epoch(self.iteration)
        for batch in super().__iter__():
            yield batch if self.prepare is None else self.prepare(batch)
        self.iteration += 1


class Accelerator(accelerate.Accelerator):  # type: ignore[misc]
    """Takes `accelerate.Accelerator`'s arguments, and those that docs/frameworks.md lists."""

    def __init__(
        self,
        *arguments: Any,
        invitation: Invitation = None,
        peer: Settings | None = None,
        rows: Sized | None = None,
        **keywords: Any,
    ) -> None:
        super().__init__(*arguments, **keywords)
        self._joiner, self._rows = Joiner(invitation, peer), rows

    @property
    def swarm(self) -> DrivenOptimizer:
        """The `swarmstep.Optimizer`, once `prepare` has been given an optimizer."""
        return self._joiner.optimizer

    def prepare(self, *objects: Any, device_placement: list[bool | None] | None = None) -> Any:
        """Joins the run, if it is given an optimizer. The first loader is the one that is trained on."""
        optimizers, models, loaders = (
            [at for at, it in enumerate(objects) if isinstance(it, kind)]
            for kind in (torch.optim.Optimizer, nn.Module, DataLoader)
        )
        ours = list(objects)
        if optimizers:
            if len(optimizers) > 1 or len(models) != 1 or not loaders:
                raise TypeError(_IN_ONE_CALL)
            size = plain_pass(theirs := objects[loaders[0]], self.num_processes, self.split_batches)
            swarm = self._joiner.join(objects[models[0]], self.num_processes)
            swarm.take_place_of(objects[optimizers[0]])
            swarm.is_mid_step = lambda: self.num_processes > 1 and not self.sync_gradients
            swarm.full_step = self.gradient_accumulation_steps
            ours[optimizers[0]] = swarm
            ours[loaders[0]] = PreparedLoader(swarm, theirs, size, self.gradient_accumulation_steps, self._rows)
        return super().prepare(*ours, device_placement=device_placement)

    def prepare_optimizer(self, optimizer: Any, device_placement: bool | None = None) -> Any:
        if not isinstance(getattr(optimizer, "optimizer", optimizer), DrivenOptimizer):
            raise TypeError(_IN_ONE_CALL)
        return super().prepare_optimizer(optimizer, device_placement)

    def prepare_data_loader(self, data_loader: Any, device_placement: bool | None = None, **keywords: Any) -> Any:
        """accelerate's own wrapper would fetch a batch ahead, which costs the last steps of each pass."""
        if not isinstance(data_loader, PreparedLoader):
            return super().prepare_data_loader(data_loader, device_placement, **keywords)
        if self.device_placement if device_placement is None else device_placement:
            send = accelerate.utils.send_to_device
            data_loader.prepare = functools.partial(send, device=self.device, non_blocking=self.non_blocking)
        return data_loader

    def prepare_scheduler(self, scheduler: object) -> RunsSchedule:
        return RunsSchedule(self.swarm)

    def backward(self, loss: torch.Tensor, **keywords: Any) -> None:
        super().backward(loss, **keywords)
        self.swarm.note_backward(loss.detach() / self.gradient_accumulation_steps, self.gradient_accumulation_steps)

    def load_state(self, *arguments: Any, **keywords: Any) -> None:
        """Restores all but the weights, which are the swarm's."""
        super().load_state(*arguments, **keywords)
        self.swarm.restore()

    def skip_first_batches(self, dataloader: Any, num_batches: int = 0) -> Any:
        """The swarm gives out new rows anyway, so the pass is only made shorter."""
        if not isinstance(dataloader, Loader):
            return super().skip_first_batches(dataloader, num_batches)
        shorter = copy.copy(dataloader)
        shorter.length = max(len(dataloader) - num_batches, 0)
        return shorter
