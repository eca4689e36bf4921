"""Tells a data set's training files from those that are kept for validation and testing, by the hub's conventions."""

import re
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from ..errors import JobError
from . import extras, records, unpacking
from .terminal import say

TRAIN = "train"
_WORDS = {
    TRAIN: ("train", "training"),
    "validation": ("validation", "valid", "val", "dev"),
    "test": ("test", "testing", "eval", "evaluation", "heldout", "holdout"),
}
NAMES = tuple(_WORDS)
HELD_OUT = NAMES[1:]
_SPLIT_OF = {word: split for split, words in _WORDS.items() for word in words}
_FILLERS = ("of", "data", "set", "split", "part", "txt", "md", "json", "jsonl", "csv", "parquet", "gz", "zst")
_MOST_SUBSETS_NAMED = 12


def of_each(files: list[Path], folder: Path, subset: "Subset | None" = None) -> dict[Path, str]:
    """The split of each file of the data set in `folder`, by its card or else by its name.

    Where those say which files are for training, a file that shows no split is of none, and is left out here.
    """
    names = {file: it for file in files if (it := _mark([_words(part) for part in file.relative_to(folder).parts]))}
    plain = {file for file in files if unpacking.suffix(file) not in records.SUFFIXES}
    trained = {it.pattern for it in names.values() if it.split == TRAIN}
    twins = trained & {it.pattern for it in names.values() if it.split != TRAIN}
    # Books and manuals have such words in their names too. So plain text needs a twin of another split.
    shown = {file: it.split for file, it in names.items() if file not in plain or it.pattern in twins}
    on_card = _on_card(folder, [subset] if subset else subsets(folder))
    shown |= {file: on_card[file] for file in files if file in on_card}
    # dog_training.jsonl says nothing of the files beside it, nor does a name on a shelf of manuals.
    telling = {file: it for file, it in names.items() if it.split == TRAIN and it.pattern in {"", *twins}}
    is_shelf = len(plain - shown.keys() - telling.keys()) > len(shown.keys() | telling.keys())
    telling = {file: it for file, it in telling.items() if file not in plain or (not is_shelf and _is_no_chapter(file))}
    shown = {file: TRAIN for file, it in names.items() if it.split == TRAIN} | shown
    told = {_top(file, folder, it.depth) for file, it in telling.items()}
    if any(on_card.get(file) == TRAIN for file in files):
        told.add(folder)
    return {file: TRAIN for file in files if told.isdisjoint(file.parents)} | shown


def _is_no_chapter(file: Path) -> bool:
    return unpacking.suffix(file) != ".md" and "training" not in map(str.lower, file.parts[-2:-1])


def _top(file: Path, folder: Path, depth: int) -> Path:
    """The folder of the data set whose split is named at this depth. One such as `data` is only a part of it."""
    above = list(file.relative_to(folder).parts[:depth])
    while above and above[-1].lower() in _FILLERS:
        above.pop()
    return folder.joinpath(*above)


def is_a_splits(folder: Path) -> bool:
    return _mark([_words(folder.name)]) is not None


def is_named_for_training(file: Path) -> bool:
    marked = _mark([_words(file.name)])
    return marked is not None and marked.split == TRAIN


def seems_held_out(file: Path) -> bool:
    """Whether its name begins or ends as that of test_final.txt does, even with no twin."""
    words = _words(file.name)
    return any(_SPLIT_OF.get(word, TRAIN) != TRAIN for word in words[:1] + words[-1:])


def _words(name: str) -> list[str]:
    spaced = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).lower()
    return [word for word in re.findall(r"[^\W\d_]+", spaced) if word not in _FILLERS]


class _Mark(NamedTuple):
    split: str
    pattern: str
    """The part of the path that names the split, without that word."""
    depth: int
    """How many parts come before that one."""


def _mark(parts: list[list[str]]) -> _Mark | None:
    """The split that a path names.

    A folder that is named by nothing else comes first, and then the last such word, as in `dev-docs/train-00.parquet`.
    """
    plain = [depth for depth, words in enumerate(parts[:-1]) if len(words) == 1]
    for depth in [*plain, *reversed(range(len(parts)))]:
        for word in reversed(parts[depth]):
            if word in _SPLIT_OF:
                return _Mark(_SPLIT_OF[word], " ".join(it for it in parts[depth] if it != word), depth)
    return None


def _on_card(folder: Path, among: "list[Subset]") -> dict[Path, str]:
    """A split that is none of the usual three keeps its name. A file of several is held out if any of them is."""
    listed = [(split, pattern) for subset in among for split, pattern in subset.patterns if split]
    known = [((_mark([_words(split)]) or (split,))[0], pattern) for split, pattern in listed]
    known.sort(key=lambda it: (it[0] in NAMES, it[0] != TRAIN))
    return {file: split for split, pattern in known for file in matching(folder, pattern)}


def matching(folder: Path, pattern: str) -> list[Path]:
    """The files that a pattern of the hub's stands for."""
    # There `**` may be a part of a name, and at the end it stands for files.
    pattern = re.sub(r"(^|/)\*\*(?!/)", r"\1**/*", re.sub(r"(?<=[^/*])\*\*", "*", pattern))
    with suppress(NotImplementedError, ValueError):
        return sorted(it for it in folder.glob(pattern) if it.is_file() and ".." not in it.relative_to(folder).parts)
    return []


@dataclass(frozen=True)
class Subset:
    """What the hub also calls a config."""

    name: str
    is_default: bool
    patterns: list[tuple[str, str]]
    """Each after the name of its split, which may be empty."""

    def has_training_files(self, folder: Path) -> bool:
        marks = _on_card(folder, [self])
        return any(marks.get(file) not in HELD_OUT for file in self.files(folder))

    def files(self, folder: Path) -> list[Path]:
        found = {file for _, pattern in self.patterns for file in matching(folder, pattern)}
        return sorted(it for it in found if not any(part.startswith(".") for part in it.relative_to(folder).parts))


def choose(among: list[Subset], name: str | None, data_set: str) -> Subset:
    """The subset of this name, or else the default."""
    named = {it.name: it for it in among}
    usual = [it.name for it in among if it.is_default or len(among) == 1]
    if (chosen := named.get(name or next(iter(usual), ""))) is None:
        names = ", ".join(list(named)[:_MOST_SUBSETS_NAMED]) + ", ..." * (len(named) > _MOST_SUBSETS_NAMED)
        raise JobError(f"choose a --subset of {data_set}, which has {names or 'none'}")
    if len(among) > 1:
        say(f"Reading the subset {chosen.name} of {data_set}, which has {len(among):,}.")
    return chosen


def subsets(folder: Path) -> list[Subset]:
    """What the header of the data set's README.md says under `configs`. A card that is not understood says nothing."""
    text = card.read_text("utf-8-sig", "replace") if (card := folder / "README.md").is_file() else ""
    if not text.startswith("---") or "configs" not in text:
        return []
    extras.require("yaml")
    import yaml  # type: ignore[import-untyped,unused-ignore]

    found = []
    with suppress(yaml.YAMLError, AttributeError, KeyError, TypeError, ValueError):
        for config in next(yaml.safe_load_all(text))["configs"]:
            name, within = str(config.get("config_name", "default")), f"{config.get('data_dir') or '.'}/"
            entries = [it if isinstance(it, dict) else {"path": it} for it in _listed(config.get("data_files") or "**")]
            patterns = [(str(it.get("split", "")), within + path) for it in entries for path in _listed(it["path"])]
            found.append(Subset(name, name == "default" or bool(config.get("default")), patterns))
    return found


def _listed(value: Any) -> list[Any]:
    return value if isinstance(value, list) else [value]
