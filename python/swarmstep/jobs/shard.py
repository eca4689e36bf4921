"""`swarmstep shard`: turns text into shuffled rows of tokens, in files that volunteers fetch one at a time."""

import argparse
import codecs
import functools
import hashlib
import json
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import asdict
from itertools import islice
from pathlib import Path
from typing import IO

import numpy as np
from numpy.typing import NDArray

from ..errors import JobError
from . import corpus, options, splits, synced, texts, tokenizing
from .description import INDEX_FILE, Index, shard_path, token_bytes
from .terminal import say, size
from .tokenizing import Tokenizer

_PIECES_AT_ONCE = 64
_MOST_SHARDS_IN_A_FOLDER = 9_900
"""The model hub takes 10,000 files in one, and a data set has a few of its own."""

_Pieces = Iterator[tuple[str, bool]]


def main(words: list[str]) -> None:
    parser = argparse.ArgumentParser("swarmstep shard", description="Turn text into the token shards of a run's job.")
    add = parser.add_argument
    add("text", nargs="+", type=Path, help="files of text, JSON, CSV or Parquet; folders of them; or patterns")
    add("--tokenizer", required=True, help="a transformers model's name or folder, or the word bytes")
    add("--out", required=True, type=Path, metavar="DIR", help="a new folder for the shards")
    add("--column", default="text", metavar="NAME", help="which field of each record has the text [default: text]")
    add("--split", choices=[*splits.NAMES, corpus.ALL_SPLITS], help="which files of a data set [default: train]")
    add("--length", type=options.count, default=512, metavar="TOKENS", help="of each row [default: 512]")
    add("--shard-size", type=options.room, default="2MB", metavar="SIZE", help="[default: 2MB]")
    add("--encoding", type=_encoding, help="of files that are not UTF-8 and have no byte order mark, such as cp1252")
    given = parser.parse_args(words)
    if given.length < 2:
        parser.error("a row needs at least two tokens")
    if given.out.exists() and any(given.out.iterdir()):
        raise JobError(f"{given.out} is not empty, and a run may need what is in it: give --out a new folder")

    pieces_of = functools.partial(texts.pieces, encoding=given.encoding, column=given.column)
    files = corpus.files(given.text, given.split, lambda file: next(pieces_of(file), None))
    tokenizer = tokenizing.named(given.tokenizer)
    synced.make_folder(given.out)
    with tempfile.TemporaryFile(dir=given.out) as scratch:
        tokens, largest = _tokenize(_read(files, pieces_of), tokenizer, scratch)
        tokenizer.finish()
        if tokens < given.length:
            raise JobError(f"the text has {tokens} tokens, which is less than one row of {given.length}")
        rows = np.memmap(scratch, np.uint32, "r", shape=(tokens // given.length, given.length))
        per_shard = max(1, given.shard_size // (given.length * token_bytes(largest)))
        is_nested = len(rows) > per_shard * _MOST_SHARDS_IN_A_FOLDER
        hashes = list(_write_shards(rows, per_shard, token_bytes(largest), given.out, is_nested))
        index = Index(
            *(given.tokenizer, largest, given.length, len(rows), per_shard, hashes),
            vocabulary=tokenizer.vocabulary(largest),
            tokenizer_hash=tokenizer.hash(),
            start=list(tokenizer.start),
            is_nested=is_nested,
        )
    # Last, so that a folder with an index is whole.
    synced.write(given.out / INDEX_FILE, json.dumps(asdict(index), indent=1).encode() + b"\n")
    total = size(index.rows * index.row_bytes)
    say(f"Wrote {index.rows:,} rows of {given.length} tokens to {given.out}: {len(hashes):,} shards, {total} in all.")
    say("Name the folder as `shards` under [job], copy it to a web server, and give its URL there in `sources`.")


def _encoding(name: str) -> str:
    try:
        # This refuses the codecs that are not for text, such as hex.
        "a".encode(name)
        return codecs.lookup(name).name
    except LookupError as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def _read(files: list[Path], pieces_of: Callable[[Path], _Pieces]) -> _Pieces:
    """The pieces of all files. Says how much that was, and which files are copies."""
    letters, documents, first_with = 0, 0, dict[bytes, Path]()
    for file in files:
        digest, letters_before = hashlib.sha256(), letters
        for text, ends in pieces_of(file):
            digest.update(text.encode())
            letters, documents = letters + len(text), documents + ends
            yield text, ends
        if letters == letters_before:
            say(f"Note: {file} has no text.")
        elif (first := first_with.setdefault(digest.digest(), file)) != file:
            say(f"Note: {file} has the same text as {first}, so the shards have it twice.")
    say(f"Read {letters:,} letters in {documents:,} documents, from {len(files):,} files.")


def _tokenize(pieces: _Pieces, tokenizer: Tokenizer, out: IO[bytes]) -> tuple[int, int]:
    """Writes the tokens, and gives their number and the largest."""
    count = largest = 0
    while some := list(islice(pieces, _PIECES_AT_ONCE)):
        for ids, (_, ends) in zip(tokenizer.encode([text for text, _ in some]), some, strict=True):
            tokens = np.array(tokenizer.framed(ids, ends), np.uint32)
            out.write(tokens.tobytes())
            count, largest = count + len(tokens), int(tokens.max(initial=largest))
    out.flush()
    return count, largest


def _write_shards(rows: NDArray[np.uint32], per_shard: int, width: int, folder: Path, is_nested: bool) -> Iterator[str]:
    """Peers read neighbouring rows, so the shuffle is made here, once and over all of them."""
    order = np.random.default_rng(0).permutation(len(rows))
    for start in range(0, len(rows), per_shard):
        data = rows[order[start : start + per_shard]].astype(f"<u{width}").tobytes()
        digest = hashlib.sha256(data).hexdigest()
        path = folder / shard_path(digest, is_nested)
        synced.make_folder(path.parent)
        synced.write(path, data)
        yield digest
