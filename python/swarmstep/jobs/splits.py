"""Tells a data set's training files from those that are kept for validation and testing, by the hub's conventions."""

import re
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from . import extras, records, unpacking

TRAIN = "train"
_WORDS = {
    TRAIN: ("train", "training"),
    "validation": ("validation", "valid", "val", "dev"),
    "test": ("test", "testing", "eval", "evaluation", "heldout", "holdout"),
}
NAMES = tuple(_WORDS)
_SPLIT_OF = {word: split for split, words in _WORDS.items() for word in words}
_FILLERS = ("of", "data", "set", "split", "part", "txt", "md", "json", "jsonl", "csv", "parquet", "gz", "zst")


def of_each(files: dict[Path, Path]) -> dict[Path, str]:
    """The split of each file that shows one. Each comes with the folder below which its path is looked at."""
    words = {file: [_words(part) for part in file.relative_to(folder).parts] for file, folder in files.items()}
    found = {file: marked for file in files if (marked := _mark(words[file]))}
    trained = {pattern for split, pattern in found.values() if split == TRAIN}
    # Books and manuals have such words in their names too. So plain text needs a twin that is for training.
    splits = {
        file: split
        for file, (split, pattern) in found.items()
        if unpacking.suffix(file) in records.SUFFIXES or pattern in trained
    }
    for folder in set(files.values()):
        splits |= {file: split for file, split in _on_card(folder).items() if file in files}
    return splits


def seems_held_out(file: Path) -> bool:
    """Whether its name begins or ends as that of test_final.txt does, even with no twin."""
    words = _words(file.name)
    return any(_SPLIT_OF.get(word, TRAIN) != TRAIN for word in words[:1] + words[-1:])


def _words(name: str) -> list[str]:
    spaced = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).lower()
    return [word for word in re.findall(r"[^\W\d_]+", spaced) if word not in _FILLERS]


def _mark(parts: list[list[str]]) -> tuple[str, str] | None:
    """The split that a path names, and that part of the path without it.

    A folder that is named by nothing else comes first, and then the last such word, as in `dev-docs/train-00.parquet`.
    """
    plain = [words for words in parts[:-1] if len(words) == 1]
    for words in [*plain, *reversed(parts)]:
        for word in reversed(words):
            if word in _SPLIT_OF:
                return _SPLIT_OF[word], " ".join(it for it in words if it != word)
    return None


def _on_card(folder: Path) -> dict[Path, str]:
    marks = ((_mark([_words(split)]), it) for subset in subsets(folder) for split, it in subset.patterns)
    return {file: marked[0] for marked, pattern in marks if marked for file in matching(folder, pattern)}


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
