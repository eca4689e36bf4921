"""The kinds of value that these commands' options take. Amounts are read as `swarmstep join` reads them."""

from argparse import ArgumentTypeError

from .. import _core


def count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise ArgumentTypeError("give a whole number above zero")
    return int(text)


def day(text: str) -> int:
    if not text.isdecimal() or not 1 <= int(text) <= 31:
        raise ArgumentTypeError("give a day of the month, from 1 to 31")
    return int(text)


def cap(text: str, is_speed: bool = False) -> int:
    """0 stands for none."""
    try:
        return _core.parse_cap(text, is_speed)
    except ValueError as error:
        raise ArgumentTypeError(str(error)) from None


def speed(text: str) -> int:
    return cap(text, is_speed=True)


def room(text: str) -> int:
    try:
        if amount := cap(text):
            return amount
    except ArgumentTypeError:
        pass
    raise ArgumentTypeError("give a size above zero with its unit, such as 2MB or 5GB")
