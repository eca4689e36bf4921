"""The loader that takes the place of a user's own, and the refusal of those that it could not stand for."""

from collections.abc import Iterator, Sized
from itertools import islice
from typing import Any, NamedTuple

from torch.utils.data import (
    BatchSampler,
    DataLoader,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    SequentialSampler,
)

from ..errors import DataSetError
from .driven import DrivenOptimizer

_LOADERS_SETTINGS = (
    "num_workers collate_fn pin_memory timeout worker_init_fn multiprocessing_context prefetch_factor generator "
    "persistent_workers"
)


class PassSize(NamedTuple):
    """One rank's part of a pass."""

    batch_size: int
    batches: int


class Loader(DataLoader[Any]):
    """Like the user's own, but of rows that no other peer is using. A pass is as long, rounded up to whole steps."""

    def __init__(
        self, optimizer: DrivenOptimizer, like: DataLoader[Any], size: PassSize, accumulation: int, rows: Sized | None
    ) -> None:
        self._optimizer, self.length = optimizer, -(-size.batches // accumulation) * accumulation
        sampler = optimizer.sampler(like.dataset if rows is None else rows, size.batch_size, batches=self.length)
        settings = {name: getattr(like, name) for name in _LOADERS_SETTINGS.split()}
        super().__init__(like.dataset, batch_sampler=sampler, **settings)
        # Programs read it, and a DataLoader does not let it be set beside a `batch_sampler`.
        vars(self)["batch_size"] = size.batch_size

    def __len__(self) -> int:
        return self.length

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        self._optimizer._forget_batches()
        for batch in islice(super().__iter__(), self.length):
            self._optimizer._note_batch()
            yield batch


def plain_pass(loader: object, ranks: int, splits_batches: bool = False, orders: tuple[type, ...] = ()) -> PassSize:
    """Shares a pass out among `ranks`. Raises if the loader does anything that a `Loader` would not.

    `orders` are the framework's own samplers that only put the rows in some order.
    """
    if not isinstance(loader, DataLoader):
        raise DataSetError(f"the training data must be one DataLoader, and is a {type(loader).__name__}")
    if isinstance(loader.dataset, IterableDataset):
        raise DataSetError("a stream's rows cannot be shared out: use a data set with a length, or a plain loop")
    if any(getattr(type(loader), name) is not getattr(DataLoader, name) for name in ("__iter__", "_get_iterator")):
        raise DataSetError(
            f"the swarm's loader takes the place of this {type(loader).__name__}, whose own __iter__ would be lost: "
            "give a plain DataLoader, and prepare the batches in its collate_fn"
        )
    if loader.batch_size is None or not _takes_all_rows(loader, ranks, orders):
        raise DataSetError(
            "the swarm chooses the rows, so give the DataLoader a batch_size and no sampler of its own. To keep rows "
            "out, give it a Subset"
        )
    if isinstance(loader.sampler, DistributedSampler):
        return PassSize(loader.batch_size, len(loader))
    if not splits_batches:
        return PassSize(loader.batch_size, -(-len(loader) // ranks))
    if loader.batch_size % ranks:
        raise DataSetError(f"with split_batches, the batch size must be a multiple of the {ranks} processes")
    return PassSize(loader.batch_size // ranks, len(loader))


def _takes_all_rows(loader: Any, ranks: int, orders: tuple[type, ...]) -> bool:
    """Whether every row is as likely as any other. A sampler may be what keeps the held-out rows out."""
    sampler, rows = loader.sampler, len(loader.dataset)
    if type(loader.batch_sampler) is not BatchSampler:
        return False
    if type(sampler) in (RandomSampler, SequentialSampler):
        return len(sampler.data_source) == rows
    if type(loader.sampler) is DistributedSampler:
        return bool(len(sampler.dataset) == rows and sampler.num_replicas == ranks)
    return type(sampler) in orders and len(sampler) == rows
