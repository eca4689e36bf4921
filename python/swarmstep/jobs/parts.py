"""What one machine makes of a text that several share: a folder with its tokens, and a file that describes them."""

import hashlib
import json
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from ..errors import JobError
from .token_file import TOKENS_FILE

PART_FILE = "part.json"
_READ_BYTES = 1 << 20


@dataclass(frozen=True)
class Part:
    number: int
    """From 1."""
    tokens: int
    largest_token: int
    tokenizer: str
    vocabulary: str
    sha256: str
    common: dict[str, Any]
    """What all parts of one text agree on, each under the name that a message gives it."""

    def as_json(self) -> bytes:
        return json.dumps(asdict(self), indent=1).encode() + b"\n"


def digest(tokens: Path) -> str:
    found = hashlib.sha256()
    with tokens.open("rb") as file:
        while data := file.read(_READ_BYTES):
            found.update(data)
    return found.hexdigest()


def read(folders: list[Path]) -> list[tuple[Path, Part]]:
    """Each part in order, with its file of tokens. Raises unless they are all the parts of one text, and intact."""
    found = sorted(((folder, _read(folder)) for folder in folders), key=lambda it: it[1].number)
    first, common = found[0][0], found[0][1].common
    for folder, part in found:
        if other := next((key for key in common if part.common.get(key) != common[key]), None):
            raise JobError(f"{first} and {folder} differ in their {other}: make all parts with the same command")
    numbers, count = [part.number for _, part in found], common["number of parts"]
    for number in range(1, count + 1):
        if (times := numbers.count(number)) != 1:
            raise JobError(f"part {number} of {count} is {'there twice' if times else 'missing'}: name each part once")
    for folder, part in found:
        if digest(folder / TOKENS_FILE) != part.sha256:
            raise JobError(f"{folder / TOKENS_FILE} is damaged or cut short: copy it again")
    return [(folder / TOKENS_FILE, part) for folder, part in found]


def _read(folder: Path) -> Part:
    try:
        return Part(**json.loads((folder / PART_FILE).read_bytes()))
    except (OSError, TypeError, ValueError) as error:
        raise JobError(f"{folder} is no finished part: name the --out folders of `swarmstep shard --part`") from error
