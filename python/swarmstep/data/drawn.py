"""In a run with a fingerprint, checks every row that is drawn against its hash.

The hashes are worked out in one pass, which is compared with the fingerprint, and are then kept in the peer's folder: 8
bytes a row. A row that does not match brings a new pass, which decides. So a damaged or stale file only costs time.
"""

import hashlib
import io
import os
from collections.abc import Iterable, Sized
from contextlib import suppress
from pathlib import Path

import numpy as np

from . import fingerprint, own_class, summary
from .fingerprint import Verdict
from .plain import TEXT, Columns, Indices, NotPlainError, Reader, columns_of, is_only_a_length
from .summary import Hashes


class FingerprintCheck:
    def __init__(self, text: str, folder: Path | None) -> None:
        """With no folder, the hashes are kept in memory."""
        self._noted = fingerprint.parse(text)
        self._path = (
            None if folder is None else folder / f"rows-{hashlib.sha256(text.encode()).hexdigest()[:16]}.hashes"
        )
        self._hashes: Hashes | None = None
        with suppress(OSError, ValueError):
            self._hashes = None if self._path is None else self._map(self._path)
        self._data: Sized | None = None
        self._source: Sized | None = None
        """The plain data that stands for `_data`, if any does."""

    def prepare(self, data: Sized) -> None:
        """The next check begins anew, even with the same object."""
        self._data = None

    def check(self, data: Sized, rows: Indices) -> None:
        if data is not self._data:
            self._data, self._source = None, None
            self._source, self._data = self._find_source(data), data
        if self._source is None or not len(rows) or self._matches(self._source, rows):
            return
        verdict = self._compare(self._source)
        if self._source is not data and verdict.refusal and not verdict.is_reordered:
            # A data set may do as it likes with what it holds, such as keep each file's contents in its name's place.
            verdict = Verdict.not_plain("it changes the data that it holds")
        elif verdict.is_compared and not verdict.refusal and not self._matches(self._source, rows):
            verdict = Verdict.not_plain("its rows differ from one reading to the next")
        # After a refusal the next check begins anew.
        self._data, self._source = None, self._source if verdict.is_compared else None
        verdict.tell()
        self._data = data

    def watch(self) -> own_class.LoaderWatch | None:
        return None if self._source is None or self._hashes is None else own_class.LoaderWatch(self._hashes, self._hash)

    def _find_source(self, data: Sized) -> Sized | None:
        if is_only_a_length(data):
            return None
        try:
            verdict = Verdict() if self._seems_to_match(data) else self._compare(data)
        except NotPlainError as error:
            return self._find_among(own_class.sources(data), Verdict.not_plain(error))
        if not verdict.is_compared:
            # One side may have given a table, and the other a column of it.
            names = {name.removesuffix(TEXT) for name in self._noted["parts"]}
            return self._find_among((Columns({name: it}) for name in names for it in columns_of(data)), verdict)
        verdict.tell()
        return data

    def _find_among(self, sources: Iterable[Sized], failure: Verdict) -> Sized | None:
        """These may be anything that the data set holds. So only the run's own rows in another order are refused."""
        candidates = [it for it in sources if self._has_the_runs_parts(it)]
        for source in candidates:
            if self._seems_to_match(source):
                return source
        for source in candidates:
            with suppress(NotPlainError):
                verdict = self._compare(source)
                if not verdict.refusal:
                    verdict.tell()
                    return source
                failure = verdict if verdict.is_reordered else failure
        failure.tell()
        return None

    def _has_the_runs_parts(self, data: Sized) -> bool:
        with suppress(NotPlainError):
            reader = Reader(self._noted["parts"], self._noted["splits_rows"])
            return bool(summary.Sample(data, reader).parts)
        return False

    def _hash(self, data: Sized, rows: Indices) -> Hashes:
        return summary.hash_rows(data, rows, self._noted["parts"], self._noted["splits_rows"])

    def _matches(self, data: Sized, rows: Indices) -> bool:
        return self._hashes is not None and np.array_equal(self._hash(data, rows), self._hashes[rows])

    def _seems_to_match(self, data: Sized) -> bool:
        return self._matches(data, summary.sample_rows(len(data), summary.SPOT_ROWS))

    def _compare(self, data: Sized) -> Verdict:
        """Reads all of `data`. If it passes, its hashes are those to check rows against."""
        if self._path is None:
            return self._compare_in_memory(data)
        draft = self._path.with_suffix(".draft")
        try:
            with open(draft, "wb") as file:
                verdict = fingerprint.compare(self._noted, data, lambda hashes: file.write(hashes.data))
            if verdict.is_compared and not verdict.refusal:
                self._hashes = None
                # Doubts are to be told again at the next start, so those hashes are not kept for it.
                if verdict.doubts:
                    self._hashes = np.fromfile(draft, np.uint64)
                else:
                    os.replace(draft, self._path)
                    self._hashes = self._map(self._path)
        except OSError:
            # The disk is full or cannot be written. Memory will do.
            verdict = self._compare_in_memory(data)
        finally:
            with suppress(OSError):
                draft.unlink()
        return verdict

    def _compare_in_memory(self, data: Sized) -> Verdict:
        memory = io.BytesIO()
        verdict = fingerprint.compare(self._noted, data, lambda hashes: memory.write(hashes.data))
        if verdict.is_compared and not verdict.refusal:
            self._hashes = np.frombuffer(memory.getbuffer(), np.uint64)
        return verdict

    def _map(self, path: Path) -> Hashes:
        return np.asarray(np.memmap(path, np.uint64, "r", shape=(self._noted["rows"],)))
