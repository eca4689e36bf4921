"""Chooses how a peer's rows are checked, by what its run's charter and its seals have."""

import json
import warnings
import weakref
from collections.abc import Sized
from contextlib import suppress
from pathlib import Path
from typing import Any, Protocol

from .. import _core
from ..errors import DataSetError
from ..peer.reference import WAY_OUT, Part, RunsReference
from . import fingerprint, old_fingerprint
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


_checks: "weakref.WeakKeyDictionary[RunsReference, RowCheck]" = weakref.WeakKeyDictionary()


def of(node: _core.Node | None, text: str | None, reference: RunsReference) -> RowCheck:
    """The one check that all of a process's loops share. `text` is the fingerprint. Only rank 0 has a `node`."""
    if reference not in _checks:
        folder = None if node is None else Path(node.folder)
        if text is None:
            trainers = None if node is None else TrainersCheck(weakref.proxy(node))
            _checks[reference] = _ReferenceCheck(weakref.proxy(reference), folder, trainers)
        elif (noted := json.loads(text))["format"] == old_fingerprint.FORMAT:
            _checks[reference] = _OldFingerprintCheck(noted)
        else:
            _checks[reference] = FingerprintCheck(text, folder)
    return _checks[reference]


class _ReferenceCheck:
    """Goes by the first trainer's fingerprint. With no reference, or in a later phase, trainers compare digests."""

    def __init__(self, reference: RunsReference, folder: Path | None, trainers: TrainersCheck | None) -> None:
        self._reference, self._folder, self._trainers = reference, folder, trainers
        self._settled: tuple[Sized, object] | None = None
        self._text: str | None = None
        self._check: FingerprintCheck | None = None
        self._data: Sized | None = None
        self._has_trained_on_others = self._is_later_phase = False
        """Of `_data`."""

    def _in_use(self) -> list[RowCheck]:
        if self._is_later_phase:
            return [self._trainers] if self._trainers else []
        return [it for it in (self._trainers if self._reference.edition is None else None, self._check) if it]

    def prepare(self, data: Sized) -> None:
        self._settled = None
        for it in self._in_use():
            it.prepare(data)

    def check(self, data: Sized, rows: Indices) -> None:
        if self._settled is None or self._settled[0] is not data or self._settled[1] != self._standing():
            if (text := self._reference.settle(Part.ROWS, lambda: _fingerprint_of(data))) != self._text:
                self._text, self._check = text, None if text is None else FingerprintCheck(text, self._folder)
            self._settled, self._is_later_phase = (data, self._standing()), False
            has_others = data is not self._data or self._has_trained_on_others
            self._data, self._has_trained_on_others = data, has_others and self._reference.has_trained_with(Part.ROWS)
        for it in self._in_use():
            try:
                it.check(data, rows)
            except DataSetError as error:
                if it is not self._check:
                    raise
                self._is_later_phase = self._reference.allows_phase(Part.ROWS, self._has_trained_on_others, error)
                if self._is_later_phase:
                    return
                whose = "rank 0's" if self._reference.edition is None else f"those of its first trainer. {WAY_OUT}"
                raise DataSetError(f"{error}. The run has no fingerprint, so its rows are {whose}") from None

    def _standing(self) -> object:
        return self._reference.edition, self._reference.parts()[Part.ROWS]

    def watch(self) -> LoaderWatch | None:
        return None if self._check is None or self._is_later_phase else self._check.watch()


def _fingerprint_of(data: Sized) -> str | None:
    """`None` for rows that cannot be compared."""
    with warnings.catch_warnings(), suppress(DataSetError):
        warnings.simplefilter("ignore")
        return fingerprint.serialise(fingerprint.describe(data))
    return None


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
