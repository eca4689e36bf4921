"""Spreads work over processes, and gives the results in order, with a bounded amount under way."""

import multiprocessing
import os
import pickle
import signal
import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from itertools import chain, islice
from pathlib import Path
from typing import Any, TypeVar

from ..errors import JobError

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_DONE_HERE = 2
"""So few items are not worth a new process."""
_WAITING_PER_WORKER = 2
_MOST_ON_WINDOWS = 61

_work: Callable[[Any], Any]


def cores() -> int:
    count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min(count, _MOST_ON_WINDOWS) if os.name == "nt" else count


def in_order(
    work: Callable[[_Item], _Result], items: Iterable[_Item], workers: int, scratch: Path
) -> Generator[tuple[_Item, _Result], None, None]:
    """Each item with its result. `work` must pickle, and is left in the folder `scratch`."""
    items = iter(items)
    for item in islice(items, _DONE_HERE if workers > 1 else None):
        yield item, work(item)
    if not (next_one := list(islice(items, 1))):
        return
    # Through a pipe, each worker would have to start before the next could.
    (pickled := scratch / "work.pickle").write_bytes(pickle.dumps(work))
    pool = ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"), _start, (pickled,))
    pending = deque[tuple[_Item, Future[_Result]]]()
    try:
        for item in chain(next_one, items):
            pending.append((item, pool.submit(_do, item)))
            if len(pending) > _WAITING_PER_WORKER * workers:
                first, result = pending.popleft()
                yield first, result.result()
        yield from ((item, result.result()) for item, result in pending)
    except BrokenProcessPool as error:
        raise JobError("a worker was killed, perhaps for lack of memory: run this again, with fewer --jobs") from error
    finally:
        pool.shutdown(cancel_futures=True)


def _start(pickled: Path) -> None:
    global _work
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_end_with_parent, daemon=True).start()
    os.environ["TOKENIZERS_PARALLELISM"] = "false"
    _work = pickle.loads(pickled.read_bytes())


def _end_with_parent() -> None:
    if (parent := multiprocessing.parent_process()) is not None:
        parent.join()
        os._exit(1)


def _do(item: object) -> Any:
    return _work(item)
