"""What `swarmstep init` does with the [job] table. crates/organiser/src/recipe/job.rs calls this."""

import ast
import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from ..errors import JobError, SwarmstepError
from . import description, extras, texts
from .cache import is_url
from .description import INDEX_FILE, Index, Job, LanguageModel, Script
from .terminal import first_line, say

_KEYS = ("model", "config", "shards", "sources", "script")
_MAX_BYTES = 8_000_000
"""Every newcomer downloads the charter first of all. This has room for 100,000 shards."""


class _Refusal(Exception):
    """The key that is to blame, and what is wrong with it."""


@contextmanager
def _blaming(key: str) -> Iterator[None]:
    try:
        yield
    except (SwarmstepError, OSError) as error:
        raise _Refusal(key, first_line(error)) from error


def answer(request: str) -> str:
    """Describes the job, and writes the first weights if the request says where."""
    asked = json.loads(request)
    try:
        job = _prepare(asked["table"], Path(asked["folder"]), asked["weights"])
        if len(text := description.write(job)) > _MAX_BYTES:
            raise _Refusal("shards", "the job is over 8 MB: use a larger --shard-size, or a shorter script")
    except _Refusal as refusal:
        return json.dumps({"key": refusal.args[0], "problem": refusal.args[1]})
    return json.dumps({"description": text, "rows": job.index.rows if isinstance(job, LanguageModel) else None})


def _prepare(table: dict[str, Any], folder: Path, weights: str | None) -> Job:
    for key, value in table.items():
        if key not in _KEYS:
            raise _Refusal(key, f"[job] has no `{key}`, only {', '.join(_KEYS)}: the run's own keys go above it")
        if key == "sources" and not (value and isinstance(value, list) and all(isinstance(it, str) for it in value)):
            raise _Refusal(key, "`sources` must be a list of URLs or folders")
        if key != "sources" and not isinstance(value, str):
            raise _Refusal(key, f"`{key}` must be text, in quotes")
    if "script" in table:
        if len(table) > 1:
            raise _Refusal("script", "a job with a `script` has no other key")
        with _blaming("script"):
            return _script(folder / table["script"])
    if "shards" not in table or ("model" in table) == ("config" in table):
        raise _Refusal("config", "[job] needs `shards` and one of `model` and `config`, or else a `script`")
    return _language_model(table, folder, weights)


def _script(path: Path) -> Script:
    with texts.opened(path) as file:
        text = file.read()
    try:
        statements = ast.parse(text, path.name).body
    except (SyntaxError, ValueError) as error:
        raise JobError(f"the script is no Python: {error}") from error
    if not any(isinstance(it, ast.FunctionDef) and it.name == "train" for it in statements):
        raise JobError(f"{path} must define train(invitation, **settings)")
    return Script(path.name, text)


def _language_model(table: dict[str, Any], folder: Path, weights: str | None) -> LanguageModel:
    with _blaming("shards"):
        index = read_index(folder / table["shards"])
    named = table.get("sources", [table["shards"]])
    if any("://" in source and not is_url(source) for source in named):
        raise _Refusal("sources", "a URL must begin with https:// or http://")
    sources = [source if is_url(source) else str((folder / source).resolve()) for source in named]

    key = "model" if "model" in table else "config"
    with _blaming(key):
        extras.require(*extras.FOR_MODELS)
        from ..weights import save_weights
        from . import models

        name = str(local) if (local := folder / table[key]).exists() else table[key]
        config = models.configure(_config(name))
        with _blaming("shards"):
            models.check_rows(config, index)
        if weights is not None:
            save_weights(models.load(name, config) if key == "model" else models.build(config), weights)
    if not any(map(is_url, sources)):
        say(f"Note: `sources` has no URL, so volunteers who cannot read {sources[0]} need a copy, and --shards.")
    # With its defaults written out, since a volunteer's version of transformers may have others.
    return LanguageModel(models.plain(json.loads(config.to_json_string(use_diff=False))), index, sources)


def read_index(folder: Path) -> Index:
    try:
        return Index(**_json(folder / INDEX_FILE))
    except (TypeError, ValueError) as error:
        raise JobError(f"{folder / INDEX_FILE} is not as `swarmstep shard` wrote it") from error


def _config(name: str) -> dict[str, Any]:
    from transformers.utils.hub import cached_file

    if name.endswith(".json") or Path(name).is_file():
        return _json(Path(name))
    return _json(Path(name, "config.json") if Path(name).is_dir() else Path(cached_file(name, "config.json") or name))


def _json(path: Path) -> dict[str, Any]:
    with texts.opened(path) as file:
        text = file.read()
    try:
        return dict(json.loads(text))
    except (TypeError, ValueError) as error:
        raise JobError(f"{path} is no JSON object: {error}") from error
