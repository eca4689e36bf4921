"""`swarmstep shard`: turns text into shuffled rows of tokens, in files that volunteers fetch one at a time."""

import argparse
import codecs
import glob
import json
import re
import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict, replace
from pathlib import Path

from .. import _core
from ..errors import JobError
from . import corpus, inputs, options, parts, splits, synced, texts, token_file, tokenizing, workers
from .description import INDEX_FILE, Index
from .parts import PART_FILE, Part
from .records import BadLines
from .shuffling import Shuffle
from .terminal import say, size
from .token_file import TOKENS_FILE, Log

_UNFINISHED = ".unfinished"
_USUAL_LENGTH, _USUAL_SHARD_BYTES = 512, 2_000_000
_OF_THE_TEXT = "tokenizer", "part", "subset", "split", "encoding", "skip_bad_lines", "column"


def _parser() -> argparse.ArgumentParser:
    about = "Turn text into the token shards of a run's job. After an interruption, the same command goes on."
    parser = argparse.ArgumentParser("swarmstep shard", description=about)
    add = parser.add_argument
    add("text", nargs="+", help="files of text, JSON, CSV or Parquet; folders; patterns; or hf://datasets/OWNER/NAME")
    add("--tokenizer", help="a transformers model's name or folder, or the word bytes")
    add("--out", required=True, type=Path, metavar="DIR", help="a new folder for the shards")
    add("--column", metavar="NAME", help="which field of each record has the text [default: text]")
    add("--subset", metavar="NAME", help="which subset (config) of a data set with a card [default: its own default]")
    add("--split", choices=[*splits.NAMES, corpus.ALL_SPLITS], help="which files of a data set [default: train]")
    add("--length", type=options.count, metavar="TOKENS", help=f"of each row [default: {_USUAL_LENGTH}]")
    add("--shard-size", type=options.room, metavar="SIZE", help="[default: 2MB]")
    add("--encoding", type=_encoding, help="of files that are not UTF-8 and have no byte order mark, such as cp1252")
    # Gets through a damaged file. Off because so many bad lines usually mean a wrong column or a download that broke
    # off. Turn it on once you have looked at the lines that it names. See journal/sharding.md.
    add("--skip-bad-lines", action="store_true", help="even over a tenth of a file, or a last that breaks off")
    add("--jobs", type=options.count, default=workers.cores(), metavar="COUNT", help="[default: one for each core]")
    add = parser.add_argument_group("on several machines").add_argument
    add("--part", type=_part, metavar="I/N", help="tokenize only the I-th of N parts of the files, such as 2/4")
    add("--merge", action="store_true", help="make the shards from all parts' folders, named in place of the text")
    return parser


def main(words: list[str]) -> None:
    parser = _parser()
    given = parser.parse_args(words)
    if given.length == 1:
        parser.error("a row needs at least two tokens")
    if given.merge and (extra := next((it for it in _OF_THE_TEXT if vars(given)[it]), None)):
        parser.error(f"--{extra.replace('_', '-')} is for the parts, and not for --merge")
    if not given.merge and not given.tokenizer:
        parser.error("the following arguments are required: --tokenizer")

    with _unfinished(given.out) as (scratch, log):
        if given.merge:
            folders = [Path(it) for word in given.text for it in _expanded(word)]
            _write_shards(parts.read(folders), given, scratch)
        elif given.part:
            _write_part(_tokenize(given, scratch, log), given.out, scratch)
        else:
            _write_shards([(scratch / TOKENS_FILE, _tokenize(given, scratch, log))], given, scratch)


def _encoding(name: str) -> str:
    try:
        # This refuses the codecs that are not for text, such as hex.
        "a".encode(name)
        return codecs.lookup(name).name
    except LookupError as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def _part(text: str) -> tuple[int, int]:
    if not (numbers := re.fullmatch(r"(\d+)/(\d+)", text)) or not 1 <= int(numbers[1]) <= int(numbers[2]):
        raise argparse.ArgumentTypeError("write it like 2/4, and count from 1")
    return int(numbers[1]), int(numbers[2])


def _expanded(word: str) -> list[str]:
    return [word] if Path(word).exists() else sorted(glob.glob(word)) or [word]


@contextmanager
def _unfinished(out: Path) -> Iterator[tuple[Path, Log]]:
    """A folder for the work, which stays until that has succeeded."""
    scratch = out / _UNFINISHED
    if (out / INDEX_FILE).exists() or (out / PART_FILE).exists():
        # A try that was killed just as it had finished has left this.
        shutil.rmtree(scratch, ignore_errors=True)
    if out.exists() and any(out.iterdir()) and not scratch.is_dir():
        raise JobError(f"{out} is not empty, and a run may need what is in it: give --out a new folder")
    synced.make_folder(scratch)
    log, is_kept = Log(scratch), False
    try:
        yield scratch, log
    except sqlite3.Error as error:
        is_kept = True
        raise JobError(f"cannot write to {scratch} ({error}): mend that, and run this again to go on") from error
    except BaseException:
        # That may also be shards, or downloads.
        is_kept = log.has_work() or any(it != scratch for it in out.iterdir()) or any(scratch.glob("*/*"))
        if log.has_work():
            say(f"The work so far is kept in {scratch}, and the same command goes on from there.")
        raise
    finally:
        log.close()
        if not is_kept:
            shutil.rmtree(scratch)


def _tokenize(given: argparse.Namespace, scratch: Path, log: Log) -> Part:
    column, (number, count) = given.column or "text", given.part or (1, 1)

    def read(file: Path, bad: BadLines) -> Iterator[tokenizing.Piece]:
        bad.are_unlimited = given.skip_bad_lines
        return texts.pieces(file, given.encoding, column, bad)

    files = inputs.find(given.text, given.subset, given.split, column, lambda it: read(it, BadLines()), scratch)
    if count > len(files):
        raise JobError(f"a part is made of whole files, and there are only {len(files)}: make fewer parts")
    tokenizer = tokenizing.named(given.tokenizer)
    settings = {"tokenizer": tokenizer.hash(), "framing": tokenizer.framing(), "--column": column}
    settings |= {"--encoding": given.encoding}
    own = inputs.part(files, number, count)
    tally, width = token_file.write(own, read, tokenizer, settings, given.jobs, scratch, log)
    common = {"number of parts": count, "files": inputs.listing(files), **settings, "width of a token": width}
    common |= {"--length": given.length, "--shard-size": given.shard_size}
    return Part(number, tally.tokens, tally.largest, given.tokenizer, tokenizer.vocabulary(tally.largest), "", common)


def _write_part(part: Part, out: Path, scratch: Path) -> None:
    part = replace(part, sha256=parts.digest(scratch / TOKENS_FILE))
    (scratch / TOKENS_FILE).replace(out / TOKENS_FILE)
    _finish(out / PART_FILE, part.as_json(), scratch)
    say(f"Wrote part {part.number} of {part.common['number of parts']} to {out}: {part.tokens:,} tokens.")
    say("Copy all parts' folders to one machine, and give them to `swarmstep shard --merge`.")


def _write_shards(found: list[tuple[Path, Part]], given: argparse.Namespace, scratch: Path) -> None:
    # Only this one's vocabulary covers all the tokens.
    top = max((part for _, part in found), key=lambda it: it.largest_token)
    length = given.length or top.common["--length"] or _USUAL_LENGTH
    shard_bytes = given.shard_size or top.common["--shard-size"] or _USUAL_SHARD_BYTES
    files = [(file, part.tokens) for file, part in found]
    width, written = top.common["width of a token"], scratch / "written"
    shuffle = Shuffle(files, width, top.largest_token, length, shard_bytes, given.out, written)
    if not shuffle.rows:
        raise JobError(f"the text has {sum(it for _, it in files)} tokens, which is less than one row of {length}")
    hashes = list(shuffle.write(given.jobs, scratch))
    index = Index(
        *(found[0][1].tokenizer, top.largest_token, length, shuffle.rows, shuffle.rows_per_shard, hashes),
        vocabulary=top.vocabulary,
        tokenizer_hash=top.common["tokenizer"],
        start=top.common["framing"][0],
        is_nested=shuffle.is_nested,
    )
    # An earlier try may have had other options.
    for stray in set(written.read_text().split()) - {index.path(it) for it in range(len(hashes))}:
        if stray.endswith(".tokens"):
            (given.out / stray).unlink(missing_ok=True)
    _finish(given.out / INDEX_FILE, json.dumps(asdict(index), indent=1).encode() + b"\n", scratch)
    total = size(index.rows * index.row_bytes)
    say(f"Wrote {index.rows:,} rows of {length} tokens to {given.out}: {len(hashes):,} shards, {total} in all.")
    say("Name the folder as `shards` under [job], copy it to a web server, and give its URL there in `sources`.")


def _finish(path: Path, data: bytes, scratch: Path) -> None:
    """This file comes last, and all at once, so that a folder which has it is whole."""
    synced.write(scratch / path.name, data)
    (scratch / path.name).replace(path)
    _core.sync_name(path)
