"""What these commands say and ask."""

import sys
from contextlib import suppress

from ..errors import JobError


def say(text: str) -> None:
    """Prints on standard error. Part of a line may be the organiser's, which must not move the cursor or hide text."""
    with suppress(OSError):
        print("".join(letter if letter.isprintable() else "?" for letter in text), file=sys.stderr, flush=True)


def can_ask() -> bool:
    return sys.stdin is not None and sys.stdin.isatty()


def ask(question: str) -> str:
    print(question, end=" ", file=sys.stderr, flush=True)
    if not (line := sys.stdin.readline()):
        raise JobError("there was no answer, so nothing was run")
    return line.strip()


def size(count: float) -> str:
    """So many bytes, as people write them."""
    for power, unit in [(12, "TB"), (9, "GB"), (6, "MB"), (3, "kB")]:
        if count >= 10**power:
            return f"{count / 10**power:.1f} {unit}"
    return f"{count:.0f} B"


def first_line(error: BaseException) -> str:
    return (str(error).strip() or type(error).__name__).splitlines()[0]
