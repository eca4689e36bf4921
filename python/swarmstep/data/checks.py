"""Chooses how a peer's rows are checked, by what its run's charter has."""

import json
import weakref
from collections.abc import Sized
from pathlib import Path
from typing import Any, Protocol

from .. import _core
from . import old_fingerprint
from .drawn import FingerprintCheck
from .own_class import LoaderWatch
from .plain import Indices, is_only_a_length
from .trainers import TrainersCheck


class RowCheck(Protocol):
    def prepare(self, data: Sized) -> None:
        """Says that rows of `data` will be drawn. It refuses nothing yet."""

    def check(self, data: Sized, rows: Indices) -> None:
        """Raises `DataSetError` if these rows of `data`, or any others that it reads, are not the run's."""

    def watch(self) -> LoaderWatch | None:
        """What can check a DataLoader's own batches, once the data has passed."""


_checks: "weakref.WeakKeyDictionary[_core.Node, RowCheck]" = weakref.WeakKeyDictionary()


def of(node: _core.Node, fingerprint: str | None) -> RowCheck:
    """The peer's one check, which all its loops share."""
    if node not in _checks:
        if fingerprint is None:
            _checks[node] = TrainersCheck(weakref.proxy(node))
        elif (noted := json.loads(fingerprint))["format"] == old_fingerprint.FORMAT:
            _checks[node] = _OldFingerprintCheck(noted)
        else:
            _checks[node] = FingerprintCheck(fingerprint, Path(node.folder))
    return _checks[node]


class _OldFingerprintCheck:
    def __init__(self, noted: dict[str, Any]) -> None:
        self._noted = noted
        self._checked: Sized | None = None

    def prepare(self, data: Sized) -> None:
        self._checked = None

    def check(self, data: Sized, rows: Indices) -> None:
        if data is not self._checked and not is_only_a_length(data):
            old_fingerprint.check(self._noted, data)
            self._checked = data

    def watch(self) -> None:
        return None
