"""Any text file as a data set of rows of bytes, with a part held out."""

import gzip
from pathlib import Path

import torch
from torch import Tensor
from torch.utils.data import Dataset

GCIDE = Path("/usr/share/dictd/gcide.dict.dz")
"""Where Debian's dict-gcide puts its 40 MB dictionary."""

HOLD_OUT_EVERY = 100


class Rows(Dataset[Tensor]):
    """Pieces of a text, of equal length, which do not overlap."""

    def __init__(self, rows: Tensor) -> None:
        self.rows = rows

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, index: int | Tensor) -> Tensor:
        return self.rows[index].long()

    def spread(self, count: int) -> Tensor:
        """A batch of at most `count` rows, taken evenly from first to last."""
        return self[torch.linspace(0, len(self) - 1, min(count, len(self))).long()]


def load(path: Path, context_bytes: int) -> tuple[Rows, Rows]:
    """The rows to train on and the rows held out. A row is one byte longer than the context: the last target."""
    text = path.read_bytes()
    if path.suffix in (".gz", ".dz"):
        text = gzip.decompress(text)
    row_bytes = context_bytes + 1
    count = len(text) // row_bytes
    if count < HOLD_OUT_EVERY:
        raise ValueError(f"{path} has {len(text)} bytes, and at least {HOLD_OUT_EVERY * row_bytes} are needed")
    rows = torch.frombuffer(bytearray(text), dtype=torch.uint8, count=count * row_bytes).view(count, row_bytes)
    # From all through the text, since its end may be unlike the rest: a dictionary's is all Z.
    is_held_out = torch.arange(count) % HOLD_OUT_EVERY == 0
    return Rows(rows[~is_held_out]), Rows(rows[is_held_out])
