"""A plan: one search on each line, as in `epochs=1000 | rate*1.5 | beta1=.95 | ! seed=1`.

The first part is the first trial. Each later part is tried on top of the best so far, and kept if the loss falls.
A part with factors is repeated while that helps, and if it does not help at all, it is tried as divisors. A part after
`!` is kept whatever its loss, and a part after `?` never is. A line that begins with a space continues the one before.
"""

import re
from collections.abc import Generator

from .trial import Trial

LEAST_GAIN = 0.001

Search = Generator[Trial, float, None]
"""Yields trials, and is sent their losses."""


def searches(plan: str) -> list[Search]:
    lines = re.sub(r"#.*", "", plan).replace("\n ", " ").splitlines()
    return [search(line) for line in lines if line.strip()]


def search(line: str) -> Search:
    first, *parts = (part.strip() for part in line.split("|"))
    best = Trial().changed(first)
    least = yield best
    for part in parts:
        if part.startswith("?"):
            yield best.changed(part[1:])
            continue
        if part.startswith("!"):
            best = best.changed(part[1:])
            least = yield best
            continue
        start = best
        for change in part, re.sub(r"\*(\S+)", lambda factor: f"*{1 / float(factor[1])}", part):
            while (loss := (yield best.changed(change))) < least - LEAST_GAIN:
                best, least = best.changed(change), loss
            if best != start:
                break
