"""Each machine keeps its files in a folder of its own. These are the ways to leave that out of a text."""

import functools
import operator
import re
import sys
from collections import Counter
from collections.abc import Callable

from .plain import TEXT_SEPARATOR

Rewrite = Callable[[str], str]

LONGEST_TEXT = 4096
"""A longer one is not taken for paths."""
_ABSOLUTE = re.compile(r"[/\\]|[A-Za-z]:[/\\]|[a-z0-9]+://")
_NO_FOLDER = re.compile(r'[<>"|?*\n\t]|: ')
"""Markup and sentences have these, and folders' names do not."""
_MOST_WORDS_IN_A_FOLDER = 3


def look_like_paths(sample: list[str]) -> bool:
    texts = [it for it in sample if it]
    return bool(texts) and all(len(it) <= LONGEST_TEXT and len(_split(it)) > 1 for it in texts)


def are_absolute(sample: list[str]) -> bool:
    return all(_ABSOLUTE.match(it) for it in sample if it)


def may_share_other_text(sample: list[str]) -> bool:
    """Whether what all these have before a slash may be no folder, but words such as a prompt's "Answer yes/no"."""
    beginnings = {_split(it)[0] for it in sample}
    return any(
        _NO_FOLDER.search(it) or len(it.split()) > (1 if it in beginnings else _MOST_WORDS_IN_A_FOLDER)
        for it in _shared(sample)
    )


def without_shared_folders(sample: list[str], keeps_markup: bool = False) -> list[Rewrite]:
    """Two ways to leave out the folders that all of these texts have.

    The first leaves out every one of such a name, for texts with any number of paths. The second leaves each out only
    as often as all have it, for a data set that has a folder of the same name.
    """
    shared = {name: count for name, count in _shared(sample).items() if not (keeps_markup and _NO_FOLDER.search(name))}
    return [functools.partial(_without, way) for way in (dict.fromkeys(shared, sys.maxsize), shared)]


def depth(sample: list[str]) -> int | None:
    """How many names each path has after the shared folders, if all have as many."""
    depths = {len(_split(without_shared_folders(sample)[1](it))) for it in sample if it}
    return depths.pop() if len(depths) == 1 else None


def last_names(count: int) -> Rewrite:
    return lambda text: "/".join(_split(text)[-count:])


def _shared(sample: list[str]) -> dict[str, int]:
    """The pieces that end in a slash in all of these texts, each with how often all have it."""
    folders = [Counter(_split(it)[:-1]) for it in sample if it]
    return dict(functools.reduce(operator.and_, folders)) if folders else {}


def _split(text: str) -> list[str]:
    return text.replace("\\", "/").replace(TEXT_SEPARATOR, f"/{TEXT_SEPARATOR}/").split("/")


def _without(shared: dict[str, int], text: str) -> str:
    *folders, last = _split(text)
    left, kept = shared.copy(), []
    for folder in folders:
        if left.get(folder):
            left[folder] -= 1
        else:
            kept.append(folder)
    return "/".join([*kept, last])
