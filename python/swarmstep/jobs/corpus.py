"""Finds the files that `swarmstep shard` reads, and says what it passes over."""

import glob
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

from ..errors import JobError
from . import records, splits, unpacking
from .terminal import say
from .texts import SUFFIXES
from .unpacking import suffix

ALL_SPLITS = "all"
_SYSTEM_FOLDERS = ("$recycle.bin", "recycler", "system volume information", "lost+found", "#recycle", "__macosx")
"""These are hidden, although their names do not begin with a dot."""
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


def files(paths: Iterable[Path | Matches], split: str | None, try_reading: Callable[[Path], object]) -> list[Path]:
    """These files, and those in these folders or of these patterns that have text, each once.

    With no `split`, validation and test files are read only if they are named, or if there is nothing else.
    """
    search = _Search(try_reading)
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
    def __init__(self, try_reading: Callable[[Path], object]) -> None:
        self.passed_over = defaultdict[str, list[Path]](list)
        self._try_reading, self._seen, self._named = try_reading, set[Path](), set[Path]()
        # Each file, with the folder that it was found from.
        self._found: dict[Path, Path] = {}

    def take(self, path: Path | Matches) -> None:
        if isinstance(path, Matches):
            self._take_matches(path)
        elif not path.exists():
            self._take_matches(_matches(path.expanduser()))
        elif path.is_dir():
            self._take_folder(path)
        elif self._is_new(path):
            self._found[path] = path.parent
            self._named.add(path)

    def of_split(self, wanted: str | None) -> list[Path]:
        # A pattern such as *, even one that the shell has expanded, brings these along.
        if any(suffix(it) in _SURELY_DATA for it in self._found):
            for about in self._about_the_data(list(self._found), None):
                del self._found[about]
        shown, taken = splits.of_each(self._found), list[Path]()
        of_file = {file: shown.get(file, splits.TRAIN) for file in self._found}
        takes_all = wanted == ALL_SPLITS or (wanted is None and splits.TRAIN not in of_file.values())
        for file, split in of_file.items():
            if takes_all or split == (wanted or splits.TRAIN) or (wanted is None and file in self._named):
                taken.append(file)
            else:
                self.passed_over[f"the {split} split (which --split {split} reads)"].append(file)
        if not taken:
            there = " and ".join(sorted(set(of_file.values())))
            raise JobError(f"no file is of the {wanted} split, only of {there}: name the files themselves")
        if wanted is None and (
            held := [it for it in taken if of_file[it] != splits.TRAIN or splits.seems_held_out(it)]
        ):
            say(f"Note: the shards have {_some(held)}, which seems to be meant for validation or testing.")
        return taken

    def _take_matches(self, matches: Matches) -> None:
        for path in matches.paths:
            if path.is_dir():
                self._take_folder(path, matches.folder)
            elif self._is_new(path):
                self._found[path] = matches.folder

    def _take_folder(self, folder: Path, root: Path | None = None) -> None:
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
                self._try_reading(file)
            except JobError as problem:
                problems[file] = problem
        if not problems:
            return texts
        sound = [it for it in texts if it not in problems]
        kinds = {_without_numbers(it) for it in sound}
        parts = [it for it in problems if _without_numbers(it) in kinds]
        by_name = splits.of_each({it: it.parent for it in problems})
        parts += [it for it, split in by_name.items() if split == splits.TRAIN]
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
