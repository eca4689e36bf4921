"""Finds the files that `swarmstep shard` reads, and says what it passes over."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from ..errors import JobError
from .terminal import say
from .texts import SUFFIXES, suffix

_SYSTEM_FOLDERS = ("$recycle.bin", "recycler", "system volume information", "lost+found", "#recycle", "__macosx")
"""These are hidden, although their names do not begin with a dot."""
_ABOUT_THE_DATA = ("readme", "license", "licence")
_MOST_NAMES = 3
_MOST_KINDS = 20


def files(paths: Iterable[Path]) -> list[Path]:
    """These files, and the text files in these folders, each once."""
    search = _Search()
    found = [file for path in paths for file in search.take(path)]
    for reason, passed in search.passed_over.items():
        more = f" and {len(passed) - _MOST_NAMES:,} more" if len(passed) > _MOST_NAMES else ""
        say(f"Skipping {reason}: {', '.join(map(str, passed[:_MOST_NAMES]))}{more}.")
    return found


class _Search:
    def __init__(self) -> None:
        self.passed_over = defaultdict[str, list[Path]](list)
        self._seen = set[Path]()

    def take(self, path: Path) -> list[Path]:
        if not path.exists():
            raise JobError(f"there is no {path}")
        if not path.is_dir():
            if suffix(path) in (".json", ".ndjson"):
                raise JobError(
                    f'rename {path}: to .jsonl if each line has a "text", or to .txt to train on it as it is'
                )
            return [path] if self._is_new(path) else []
        if not self._is_new(path):
            return []
        inside = list(self._walk(path))
        texts = [it for it in inside if it.is_file() and suffix(it) in SUFFIXES]
        others = sorted(set(inside) - set(texts))
        if not texts or (others and all(it.stem.lower() in _ABOUT_THE_DATA and it.parent == path for it in texts)):
            but = f", but for {texts[0].name}" if texts else ""
            raise JobError(
                f"{path} has no file that ends in {' or '.join(SUFFIXES)}{but}: convert its data to .jsonl, or name "
                "the files themselves if they are plain text"
            )
        for other in others:
            reason = f"files of the kind {suffix(other) or 'that has no suffix'}"
            is_listed = reason in self.passed_over or len(self.passed_over) < _MOST_KINDS
            self.passed_over[reason if is_listed else "files of other kinds"].append(other)
        return [it for it in texts if self._is_new(it)]

    def _walk(self, folder: Path) -> Iterator[Path]:
        for path in sorted(folder.iterdir()):
            if path.name.startswith(".") or path.name.lower() in _SYSTEM_FOLDERS:
                self.passed_over["what is hidden"].append(path)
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
