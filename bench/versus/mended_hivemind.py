"""hivemind 1.1.12, with three faults mended that would otherwise count against it and are no part of its design."""

import asyncio
import time
from typing import AsyncIterator  # noqa: UP035 (hivemind knows a stream by this annotation, and by no other)

import torch

# As it is imported, hivemind compiles a layer that we do not use, with a function that PyTorch has since dropped.
torch.jit.script = lambda function: function

import hivemind  # noqa: E402
from hivemind.optim.grad_averager import GradientAverager  # noqa: E402
from hivemind.optim.power_sgd_averager import PowerSGDGradientAverager  # noqa: E402
from hivemind.p2p import P2PContext  # noqa: E402
from hivemind.proto.averaging_pb2 import AveragingData  # noqa: E402
from hivemind.utils.asyncio import achain, as_aiter  # noqa: E402

__all__ = ["GradientAverager", "PatientAverager", "PatientPowerSGDAverager", "hivemind"]

_tasks: set[asyncio.Task] = set()
_set_event_loop = asyncio.set_event_loop


def _kept_task(loop: asyncio.AbstractEventLoop, coroutine, **options) -> asyncio.Task:
    """hivemind keeps no reference to many of its tasks, and the garbage collector would end them in mid-round."""
    task = asyncio.Task(coroutine, loop=loop, **options)
    _tasks.add(task)
    task.add_done_callback(_tasks.discard)
    return task


def _set_keeping_event_loop(loop: asyncio.AbstractEventLoop | None) -> None:
    if loop is not None:
        loop.set_task_factory(_kept_task)
    _set_event_loop(loop)


asyncio.set_event_loop = _set_keeping_event_loop


class PatientAverager(GradientAverager):
    """Has a sender wait until this reducer has begun the round too.

    hivemind means to, but with delayed updates the end of the round before ends that wait, and the sender is refused.
    """

    async def rpc_aggregate_part(
        self, stream: AsyncIterator[AveragingData], context: P2PContext
    ) -> AsyncIterator[AveragingData]:
        first = await anext(stream)
        deadline_s = time.monotonic() + self.next_chunk_timeout
        while first.group_id not in self._running_groups and time.monotonic() < deadline_s:
            await asyncio.sleep(0.02)
        async for reply in super().rpc_aggregate_part(achain(as_aiter(first), stream), context):
            yield reply


class PatientPowerSGDAverager(PatientAverager, PowerSGDGradientAverager):
    """The same, for both of PowerSGD's all-reduces."""
