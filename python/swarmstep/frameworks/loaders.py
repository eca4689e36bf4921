"""Refuses a user's loader that the swarm's could not stand for."""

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


class PassSize(NamedTuple):
    """One rank's part of a pass."""

    batch_size: int
    batches: int


def plain_pass(loader: object, ranks: int, splits_batches: bool = False, orders: tuple[type, ...] = ()) -> PassSize:
    """Shares a pass out among `ranks`. Raises if the loader does anything that a `Feed` would not.

    `orders` are the framework's own samplers that only put the rows in some order.
    """
    if not isinstance(loader, DataLoader):
        raise DataSetError(f"the training data must be one DataLoader, and is a {type(loader).__name__}")
    if isinstance(loader.dataset, IterableDataset):
        raise DataSetError("a stream's rows cannot be shared out: use a data set with a length, or Optimizer.minimize")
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
