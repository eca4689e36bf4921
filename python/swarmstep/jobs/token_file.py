"""Tokenizes files into one file of tokens, on all cores, and goes on from where an earlier try has stopped.

A log says how far the file of tokens is on the disk. Each entry has a hash of the settings and of the files that had
been begun. So mending a file costs only the work from that file on, and a changed one is never taken for the old.
"""

import hashlib
import json
import os
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import asdict, dataclass, field, replace
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import IO

from ..errors import JobError
from . import inputs, workers
from .inputs import Input
from .records import BadLines
from .terminal import say
from .tokenizing import Encoder, Piece, Tally, Tokenizer

TOKENS_FILE = "tokens"
_BLOCK_LETTERS = 1 << 18
_LETTERS_PER_PIECE = 32
"""A piece costs about as much as so many more letters, even if it is empty."""
_SAVE_EVERY_S = 2
_SAY_EVERY_S = 30

Reader = Callable[[Path, BadLines], Iterator[Piece]]


@dataclass(frozen=True)
class Place:
    """A place between two pieces of text, with what the whole files before it have had."""

    files: int = 0
    pieces: int = 0
    """Of the next file."""
    letters: int = 0
    documents: int = 0
    bad_lines: int = 0


@dataclass
class _Block:
    continues_a_document: bool
    pieces: list[Piece] = field(default_factory=list)
    digests: list[tuple[str, int]] = field(default_factory=list)
    """Of the text of each file that ends in it, with that file's number."""
    end: Place = Place()


class Log:
    """It keeps other processes out of its folder."""

    def __init__(self, folder: Path) -> None:
        try:
            self._base = sqlite3.connect(folder / "log.sqlite", timeout=0)
            self._base.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE;"
                "CREATE TABLE IF NOT EXISTS entries (basis, place, tally);"
                "CREATE TABLE IF NOT EXISTS texts (digest PRIMARY KEY, file); COMMIT"
            )
        except sqlite3.Error as error:
            advice = "see whether another `swarmstep shard` is at work there, or else delete it"
            raise JobError(f"cannot use {folder} ({error}): {advice}") from error

    def close(self) -> None:
        self._base.close()

    def has_work(self) -> bool:
        return self._base.execute("SELECT 1 FROM entries").fetchone() is not None

    def resume(self, bases: list[str], most_tokens: int) -> tuple[Place, Tally]:
        """The last entry that still holds. Forgets the later ones."""
        kept, found = 0, (Place(), Tally())
        with closing(self._base.execute("SELECT rowid, * FROM entries ORDER BY rowid DESC")) as entries:
            for number, basis, *both in entries:
                place, tally = Place(**json.loads(both[0])), Tally(**json.loads(both[1]))
                if bases[_begun(place) :][:1] == [basis] and tally.tokens <= most_tokens:
                    kept, found = number, (place, tally)
                    break
        with self._base:
            self._base.execute("DELETE FROM entries WHERE rowid > ?", [kept])
            self._base.execute("DELETE FROM texts WHERE file >= ?", [found[0].files])
        return found

    def first_with(self, digest: str, file: int) -> int:
        """The first file that has had this text."""
        self._base.execute("INSERT OR IGNORE INTO texts VALUES (?, ?)", [digest, file])
        return int(self._base.execute("SELECT file FROM texts WHERE digest = ?", [digest]).fetchone()[0])

    def add(self, bases: list[str], place: Place, tally: Tally) -> None:
        entry = [bases[_begun(place)], json.dumps(asdict(place)), json.dumps(asdict(tally))]
        with self._base:
            self._base.execute("INSERT INTO entries VALUES (?, ?, ?)", entry)


def _begun(place: Place) -> int:
    return place.files + (place.pieces > 0)


def write(
    files: list[Input], read: Reader, tokenizer: Tokenizer, settings: object, jobs: int, folder: Path, log: Log
) -> tuple[Tally, int]:
    """Gives what the tokens are, and the bytes of each. `settings` has all else that they depend on."""
    encoder, stamps = tokenizer.encoder(), [settings, *((it.size, it.version) for it in files)]
    bases = list(accumulate(stamps, _hash, initial=""))[1:]
    with (folder / TOKENS_FILE).open("ab") as out:
        had_work = log.has_work()
        place, tally = log.resume(bases, out.tell() // encoder.width)
        if tally.tokens:
            say(f"Going on from an earlier try, which made {tally.tokens:,} tokens.")
        elif had_work:
            say("Beginning anew, since the earlier try had other files or options.")
        out.truncate(tally.tokens * encoder.width)
        tokenizer.check_letters(tally.letters)
        saved_at = said_at = time.monotonic()
        results = workers.in_order(partial(_encode, encoder), _blocks(files, read, place), jobs, folder)
        with closing(results):
            for block, (tokens, more) in results:
                # The worker could not know that the last block ended in a spelled-out end token, or had only blanks.
                if block.continues_a_document != tally.is_inside_a_document:
                    tokens, more = encoder.encode(block.pieces, tally.is_inside_a_document)
                tokenizer.check_letters(more.letters)
                out.write(tokens)
                for digest, file in block.digests:
                    if (first := log.first_with(digest, file)) != file:
                        say(f"Note: {files[file].path} has the same text as {files[first].path}, so it counts twice.")
                place, tally, now = block.end, tally.then(more), time.monotonic()
                if now >= saved_at + _SAVE_EVERY_S or not place.pieces:
                    saved_at = _save(out, partial(log.add, bases, place, tally))
                if now >= said_at + _SAY_EVERY_S:
                    said_at = now
                    say(f"{tally.tokens:,} tokens so far, and {place.files:,} of {len(files):,} files are done.")
    bad = f" {place.bad_lines:,} bad lines were left out." if place.bad_lines else ""
    say(f"Read {place.letters:,} letters in {place.documents:,} documents, from {len(files):,} files.{bad}")
    tokenizer.finish(tally)
    return tally, encoder.width


def _hash(before: str, more: object) -> str:
    return hashlib.sha256(json.dumps([before, more]).encode()).hexdigest()


def _save(out: IO[bytes], note: Callable[[], None]) -> float:
    out.flush()
    os.fsync(out.fileno())
    note()
    return time.monotonic()


def _encode(encoder: Encoder, block: _Block) -> tuple[bytes, Tally]:
    return encoder.encode(block.pieces, block.continues_a_document)


def _blocks(files: list[Input], read: Reader, start: Place) -> Iterator[_Block]:
    """The text from this place on. Reading is quick, so it reads the place's file again from its beginning."""
    block, cost, before = _Block(False), 0, start
    for path in inputs.in_turn(files[start.files :]):
        digest, letters, documents, bad, number = hashlib.sha256(), 0, 0, BadLines(), 0
        for number, (text, ends) in enumerate(read(path, bad), 1):
            digest.update(text.encode())
            letters, documents = letters + len(text), documents + ends
            if number <= before.pieces:
                block.continues_a_document = not ends
                continue
            block.pieces.append((text, ends))
            if (cost := cost + len(text) + _LETTERS_PER_PIECE) >= _BLOCK_LETTERS:
                block.end = replace(before, pieces=number)
                yield block
                block, cost = _Block(not ends), 0
        if letters:
            block.digests.append((digest.hexdigest(), before.files))
        else:
            say(f"Note: {path} has no text.")
        sums = before.letters + letters, before.documents + documents, before.bad_lines + bad.count
        before = Place(before.files + 1, 0, *sums)
        # A block ends with a long file, so that trouble in the next costs none of it.
        if letters >= _BLOCK_LETTERS or before.files == len(files):
            block.end = before
            yield block
            block, cost = _Block(False), 0
