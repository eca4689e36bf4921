"""Finds the files that `swarmstep shard` reads, and says what it passes over."""

import functools
import glob
import hashlib
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, takewhile
from pathlib import Path

from ..errors import JobError
from . import records, splits, unpacking
from .terminal import say
from .texts import SUFFIXES
from .unpacking import suffix

ALL_SPLITS = "all"
_SYSTEM_FOLDERS = (
    *("$recycle.bin", "recycler", "system volume information", "lost+found", "#recycle", "__macosx"),
    *("_temporary", "_delta_log", "_spark_metadata"),
)
"""These are hidden, although their names do not begin with a dot. The last three are Spark's."""
_ABOUT_THE_DATA = re.compile(
    r"(readme|licen[cs]e)([-_.].*)?|(copying|notice|changelog|citation|requirements|dataset_card)\.(md|txt)", re.I
)
_MAY_BE_NO_DATA = (*records.JSON, *records.CSV)
"""Settings and catalogues have these suffixes too."""
_SURELY_DATA = (*records.JSON_LINES, *records.BINARY)
_CACHED = re.compile(r"cache-[0-9a-f]{16}.*\.arrow")
"""What `Dataset.map` leaves beside a data set's own files."""
_WILDCARD = re.compile(r"[*?[]")
_MOST_NAMES = 3
_MOST_KINDS = 20


@dataclass(frozen=True)
class Matches:
    """The files and folders that a pattern stands for, below a data set's own folder."""

    folder: Path
    paths: list[Path]
    subset: splits.Subset | None = None


Reader = Callable[[Path], Iterator[tuple[str, bool]]]
"""A file's text in pieces, each with whether it ends a document. It may give none of a file that is dear to get."""


def files(
    paths: Iterable[Path | Matches], subset: str | None, split: str | None, column: str, read: Reader
) -> list[Path]:
    """These files, and those in these folders or of these patterns that have text, each once.

    With no `split`, validation and test files are read only if they are named, or if there is nothing else.
    """
    search = _Search(subset, column, read)
    for path in paths:
        search.take(path)
    found = search.of_split(split)
    for reason, passed in search.passed_over.items():
        say(f"Skipping {reason}: {_some(passed)}.")
    for file in found:
        unpacking.refuse_pointer(file)
    return found


def _matches(pattern: Path) -> Matches:
    """Windows' shells leave these to the program."""
    if not (paths := sorted(map(Path, glob.glob(str(pattern), recursive=True)))):
        is_a_name = re.fullmatch(r"[\w-]+/[\w.-]+", pattern.as_posix()) and not pattern.parent.exists()
        hint = f". For a data set on the hub, write hf://datasets/{pattern.as_posix()}" if is_a_name else ""
        raise JobError(f"there is no {pattern}{hint}")
    folder = Path(*takewhile(lambda part: not _WILDCARD.search(part), pattern.parts[:-1]))
    return Matches(folder, [it for it in paths if "**" not in pattern.parts or not it.is_dir()])


def _some(paths: list[Path]) -> str:
    more = f" and {len(paths) - _MOST_NAMES:,} more" if len(paths) > _MOST_NAMES else ""
    return ", ".join(map(str, paths[:_MOST_NAMES])) + more


class _Search:
    def __init__(self, subset: str | None, column: str, read: Reader) -> None:
        self.passed_over = defaultdict[str, list[Path]](list)
        self._column, self._read = column, read
        # Both have paths with their links resolved.
        self._seen, self._named = set[Path](), set[Path]()
        # Each file, with the folder that it was found from.
        self._found: dict[Path, Path] = {}
        self._subset, self._subset_of = subset, dict[Path, splits.Subset | None]()

    def take(self, path: Path | Matches) -> None:
        if isinstance(path, Matches):
            self._take_matches(path)
        elif not path.exists():
            self._take_matches(_matches(path.expanduser()))
        elif path.is_dir():
            # A clone may have only some of its card's subsets.
            subsets = [it for it in splits.subsets(path) if it.files(path)]
            if (self._subset and subsets) or any(it.has_training_files(path) for it in subsets):
                self._take_clone(path, splits.choose(subsets, self._subset, str(path)))
            else:
                self._take_folder(path)
        else:
            self._named.add(path.resolve())
            if self._is_new(path):
                self._found[path] = path.parent

    def of_split(self, wanted: str | None) -> list[Path]:
        # A pattern such as *, even one that the shell has expanded, brings these along.
        if any(suffix(it) in _SURELY_DATA for it in self._found):
            for about in self._about_the_data(list(self._found), None):
                del self._found[about]
        of_file, usual, taken = dict[Path, str](), set[Path](), set[Path]()
        for folder, inside in self._by_data_set().items():
            of_file |= (own := splits.of_each(inside, folder, self._subset_of.get(folder)))
            # A card's splits may all have names of their own.
            names = {splits.TRAIN} & set(own.values()) or set(own.values()).difference(splits.NAMES)
            usual.update(it for it in own if own[it] in names)
        named = {it for it in self._found if it.resolve() in self._named}
        if wanted is None:
            taken = named | (usual or set(of_file))
        elif wanted == ALL_SPLITS:
            taken = set(self._found)
        else:
            taken = {it for it in self._found if of_file.get(it, splits.TRAIN * (it in named)) == wanted}
        for file in (it for it in self._found if it not in taken):
            if (split := of_file.get(file)) in splits.NAMES:
                self.passed_over[f"the {split} split (which --split {split} reads)"].append(file)
            else:
                self.passed_over["what is in none of the usual splits (which is read if you name it)"].append(file)
        if not taken:
            there = " and ".join(sorted(set(of_file.values())))
            raise JobError(f"no file is of the {wanted} split, only of {there}: name the files themselves")
        taken -= self._in_second_formats([it for it in self._found if it in taken and it not in named])
        chosen = [it for it in self._found if it in taken]
        if wanted is None and (
            held := [it for it in chosen if of_file.get(it) in splits.HELD_OUT or splits.seems_held_out(it)]
        ):
            say(f"Note: the shards have {_some(held)}, which seems to be meant for validation or testing.")
        if wanted != ALL_SPLITS and (loose := [it for it in chosen if it not in of_file]):
            say(f"Note: the shards have {_some(loose)}, which is in no split, and so may have the text of any.")
        return chosen

    def _by_data_set(self) -> dict[Path, list[Path]]:
        """A folder with a card is a data set of its own, however far down it lies."""
        inside, has_card = defaultdict[Path, list[Path]](list), functools.cache(splits.subsets)
        for file, folder in self._found.items():
            between = [] if self._subset_of.get(folder) else takewhile(folder.__ne__, file.parents)
            inside[next(filter(has_card, between), folder)].append(file)
        return inside

    def _in_second_formats(self, files: list[Path]) -> set[Path]:
        """Where a data set has all of its training text in each of several formats, all but the first's files."""
        formats = defaultdict[tuple[Path, str], list[Path]](list)
        for file in filter(splits.is_named_for_training, files):
            formats[self._found[file], suffix(file)].append(file)
        kinds, again = Counter(folder for folder, _ in formats), list[Path]()
        alike = defaultdict[object, list[list[Path]]](list)
        for (folder, _), parts in formats.items():
            if kinds[folder] > 1 and all(starts := [next(self._read(it), None) for it in parts]):
                alike[folder, starts[0]].append(parts)
        for suspects in (it for it in alike.values() if len(it) > 1):
            digests = list(map(self._digest, suspects))
            again += (it for at, parts in enumerate(suspects) if digests[at] in digests[:at] for it in parts)
        if again:
            self.passed_over["the same text in another format"] += again
        return set(again)

    def _digest(self, files: list[Path]) -> bytes:
        digest = hashlib.sha256()
        for text, ends in chain.from_iterable(map(self._read, files)):
            digest.update(text.encode() + b"\xff" * ends)
        return digest.digest()

    def _take_clone(self, folder: Path, subset: splits.Subset) -> None:
        """As the hub does, it takes what the card lists."""
        listed, seen = subset.files(folder), self._seen.copy()
        others = set(self._walk(folder)).difference(listed)
        self._seen = seen
        if unlisted := sorted(it for it in others if suffix(it) in SUFFIXES and not _ABOUT_THE_DATA.fullmatch(it.name)):
            self.passed_over[f"what the card does not list for the subset {subset.name}"] += unlisted
        texts = [it for it in listed if suffix(it) in SUFFIXES] or listed
        about = self._about_the_data(texts, folder)
        self._take_matches(Matches(folder, self._readable([it for it in texts if it not in about]), subset))

    def _take_matches(self, matches: Matches) -> None:
        self._subset_of[matches.folder] = matches.subset
        for path in matches.paths:
            if any(part.lower() in _SYSTEM_FOLDERS for part in path.relative_to(matches.folder).parts):
                self.passed_over["what is hidden"].append(path)
            elif path.is_dir():
                self._take_folder(path, matches.folder)
            elif self._is_new(path):
                self._found[path] = matches.folder

    def _take_folder(self, folder: Path, root: Path | None = None) -> None:
        if root is None and not splits.is_a_splits(folder):
            # If it has been found inside another, it is now a data set of its own.
            self._forget(folder.resolve())
        if not self._is_new(folder):
            return
        inside = list(self._walk(folder))
        texts = [it for it in inside if it.is_file() and suffix(it) in SUFFIXES]
        for other in sorted(set(inside) - set(texts)):
            reason = f"files of the kind {suffix(other) or 'that has no suffix'}"
            is_listed = reason in self.passed_over or len(self.passed_over) < _MOST_KINDS
            self.passed_over[reason if is_listed else "files of other kinds"].append(other)
        about = self._about_the_data(texts, folder) if len(inside) > 1 else []
        if not (data := self._readable([it for it in texts if it not in about])):
            but = f", but for {about[0].name}" if about else ""
            raise JobError(
                f"{folder} has no file that ends in {', '.join(SUFFIXES)}{but}: convert its data to .jsonl, or name "
                "the files themselves if they are plain text"
            )
        self._found |= {it: root or folder for it in data if self._is_new(it)}

    def _forget(self, folder: Path) -> None:
        if folder in self._seen:
            self._seen = {it for it in self._seen if it in self._named or not it.is_relative_to(folder)}
            self._found = {it: top for it, top in self._found.items() if it.resolve() in self._seen}

    def _about_the_data(self, texts: list[Path], folder: Path | None) -> list[Path]:
        """Among manuals, a README further down is one of the texts. Among records it is not."""
        has_records = any(suffix(it) in _SURELY_DATA for it in texts)
        plain = (it for it in texts if suffix(it) not in records.SUFFIXES and (has_records or it.parent == folder))
        if about := [it for it in plain if _ABOUT_THE_DATA.fullmatch(it.name)]:
            self.passed_over["what only describes the data"] += about
        return about

    def _readable(self, texts: list[Path]) -> list[Path]:
        """Leaves out the JSON and CSV files that have no text, unless they are plainly parts of the data set."""
        problems: dict[Path, JobError] = {}
        for file in (it for it in texts if it.suffix.lower() in _MAY_BE_NO_DATA):
            unpacking.refuse_pointer(file)
            try:
                next(self._read(file), None)
            except JobError as problem:
                if not isinstance(problem, records.NoText) and records.may_have(file, self._column):
                    raise
                problems[file] = problem
        if not problems:
            return texts
        sound = [it for it in texts if it not in problems]
        kinds = {_without_numbers(it) for it in sound}
        parts = [it for it in problems if _without_numbers(it) in kinds]
        parts += filter(splits.is_named_for_training, problems)
        if parts or not sound:
            raise problems[max(parts or problems, key=lambda it: it.stat().st_size)]
        self.passed_over["JSON and CSV files that have no such --column"] += problems
        return sound

    def _walk(self, folder: Path) -> Iterator[Path]:
        for path in sorted(folder.iterdir()):
            if path.name.startswith(".") or path.name.lower() in _SYSTEM_FOLDERS:
                self.passed_over["what is hidden"].append(path)
            elif _CACHED.fullmatch(path.name):
                self.passed_over["what the datasets library has cached"].append(path)
            elif not path.exists():
                raise JobError(f"{path} is a link to nothing: mend it, or remove it")
            elif not path.is_dir():
                yield path
            elif folder.resolve().is_relative_to(path.resolve()):
                self.passed_over["links to a folder above"].append(path)
            elif self._is_new(path):
                if path.is_symlink():
                    say(f"Following the link {path} to {path.resolve()}.")
                yield from self._walk(path)

    def _is_new(self, path: Path) -> bool:
        if (place := path.resolve()) in self._seen:
            self.passed_over["what is read under another name"].append(path)
            return False
        self._seen.add(place)
        return True


def _without_numbers(path: Path) -> str:
    return re.sub(r"\d+", "", str(path))
