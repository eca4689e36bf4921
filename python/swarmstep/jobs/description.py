"""A job as the charter carries it, and the index of its shards. Both are stored as JSON, so only add to them."""

import hashlib
import json
import re
from dataclasses import asdict, dataclass
from typing import Any

from ..errors import JobError

JOB_FORMAT = "swarmstep job 1"
INDEX_FORMAT = "swarmstep shards 1"
INDEX_FILE = "index.json"
MAX_JOB_BYTES = 8_000_000
"""Every newcomer downloads the charter first of all. This has room for 100,000 shards."""


@dataclass(frozen=True)
class Index:
    """Rows of tokens, in shuffled order. A shard is a file of little-endian integers, named by its SHA-256."""

    tokenizer: str
    largest_token: int
    tokens_per_row: int
    rows: int
    rows_per_shard: int
    """The last shard may have fewer."""
    hashes: list[str]
    format: str = INDEX_FORMAT
    vocabulary: str | None = None
    """A hash of what the tokens up to the largest stand for. Older indexes lack it."""
    tokenizer_hash: str | None = None
    """A hash of all its tokens and of how it spells text with them. Older indexes lack it."""
    start: list[int] | None = None
    """The tokens before each document. Older indexes lack it, and their documents have none."""
    is_nested: bool = False
    """Whether each shard is in a folder that is named by the first two digits of its hash."""

    def __post_init__(self) -> None:
        counts = self.largest_token + 1, self.tokens_per_row - 1, self.rows, self.rows_per_shard
        if (
            self.format != INDEX_FORMAT
            or not all(isinstance(count, int) and count > 0 for count in counts)
            or len(self.hashes) != -(-self.rows // self.rows_per_shard)
            or not all(re.fullmatch("[0-9a-f]{64}", digest) for digest in self.hashes)
        ):
            raise ValueError("not an index of shards")

    def digest(self) -> str:
        """Of what it says of the rows, so that neither line ends nor a later release's fields change it."""
        facts = [self.largest_token, self.tokens_per_row, self.rows, self.rows_per_shard, self.is_nested, self.hashes]
        return hashlib.sha256(json.dumps(facts).encode()).hexdigest()

    def file_name(self, shard: int) -> str:
        return shard_name(self.hashes[shard])

    def path(self, shard: int) -> str:
        """Below a source."""
        return shard_path(self.hashes[shard], self.is_nested)

    @property
    def row_bytes(self) -> int:
        return self.tokens_per_row * token_bytes(self.largest_token)

    def shard_bytes(self, shard: int) -> int:
        return min(self.rows_per_shard, self.rows - shard * self.rows_per_shard) * self.row_bytes


def shard_name(digest: str) -> str:
    return f"{digest}.tokens"


def shard_path(digest: str, is_nested: bool) -> str:
    return f"{digest[:2]}/{shard_name(digest)}" if is_nested else shard_name(digest)


def token_bytes(largest_token: int) -> int:
    return 2 if largest_token < 1 << 16 else 4


@dataclass(frozen=True)
class LanguageModel:
    """A causal language model that `transformers` itself implements. This is data, and none of it is executed."""

    config: dict[str, Any]
    index: Index
    sources: list[str]
    """URLs or folders, each of which has the shards."""
    generation: dict[str, Any] | None = None
    """How the trained model that it began with writes, and where that stops. Only `export --hf` reads it."""


@dataclass(frozen=True)
class Script:
    """The organiser's own program, which defines `train(invitation, **settings)`."""

    name: str
    text: str

    @property
    def digest(self) -> str:
        return hashlib.sha256(self.text.encode()).hexdigest()


Job = LanguageModel | Script


def write(job: Job) -> str:
    return json.dumps({"format": JOB_FORMAT, "script" if isinstance(job, Script) else "language_model": asdict(job)})


def read(text: str) -> Job:
    try:
        match json.loads(text):
            case {"format": format, "script": {"name": str(name), "text": str(code)}} if format == JOB_FORMAT:
                return Script(name, code)
            case {"format": format, "language_model": dict(parts)} if format == JOB_FORMAT:
                config, index = dict(parts["config"]), Index(**parts["index"])
                return LanguageModel(config, index, list(parts["sources"]), parts.get("generation"))
    except (KeyError, TypeError, ValueError):
        pass
    raise JobError("this version of swarmstep does not know the run's job: install the version that the organiser uses")
