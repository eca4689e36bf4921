"""How a published model writes, and at which tokens it stops: as the model that the run began with did."""

import json
from contextlib import suppress
from pathlib import Path
from typing import Any

from transformers import GenerationConfig, PretrainedConfig
from transformers.utils.hub import cached_file

from ..errors import JobError
from . import configs
from .terminal import first_line

_FILE = "generation_config.json"
_MAY_BE_MISSING: dict[str, Any] = {"_raise_exceptions_for_missing_entries": False}
_SWITCHES = ("do_sample", "num_beams", "return_dict_in_generate")
"""Other settings depend on these."""


def read(name: str, config: dict[str, Any]) -> dict[str, Any]:
    """The settings of a trained model, which has this config. `name` is its folder, its name or its config's file."""
    try:
        file = cached_file(str(Path(name).parent) if Path(name).is_file() else name, _FILE, **_MAY_BE_MISSING)
        settings = dict(json.loads(Path(file).read_bytes())) if file else {}
    except (OSError, TypeError, ValueError) as error:
        raise JobError(f"cannot read the {_FILE} of {name}: {first_line(error)}") from error
    stops = [*_listed(settings.get("eos_token_id")), *_listed(config.get("eos_token_id"))]
    return _plain(settings) | {"eos_token_id": list(dict.fromkeys(stops))}


def for_publishing(config: PretrainedConfig, tokenizer: Any, settings: dict[str, Any] | None) -> GenerationConfig:
    """Sets the config's start and end tokens too. Those that it has may be its class's defaults, and so plain text."""
    text = config.get_text_config()
    given = _listed((settings or {}).get("eos_token_id"))
    # A base that does not know this tokenizer's end may have been saved with those defaults too.
    known = range(len(tokenizer)) if tokenizer.eos_token_id in given else tokenizer.added_tokens_decoder
    stops = list(dict.fromkeys([*(it for it in given if it in known), *_listed(tokenizer.eos_token_id)]))
    end = stops if len(stops) > 1 else next(iter(stops), None)
    # Not every kind of config takes a list.
    if not set(_listed(getattr(text, "eos_token_id", None)) or [-1]).issubset(stops):
        text.eos_token_id = tokenizer.eos_token_id
    # Nor does every kind take None, and each refuses it in its own way.
    with suppress(Exception):
        text.bos_token_id = tokenizer.bos_token_id
    kept = {"bos_token_id": tokenizer.bos_token_id, "eos_token_id": end, "pad_token_id": tokenizer.pad_token_id}
    # transformers ignores a setting such as `temperature` without `do_sample`, and refuses to save it.
    for key, value in sorted(_plain(settings or {}).items(), key=lambda it: it[0] not in _SWITCHES):
        with suppress(TypeError, ValueError):
            _valid({key: value} | kept)
            kept.setdefault(key, value)
    return _valid(kept)


def _valid(settings: dict[str, Any]) -> GenerationConfig:
    made: Any = GenerationConfig()  # type: ignore[no-untyped-call,unused-ignore]
    vars(made).update(settings)
    made.validate(strict=True)
    return GenerationConfig(**settings)  # type: ignore[no-untyped-call,unused-ignore]


def _plain(settings: dict[str, Any]) -> dict[str, Any]:
    """Text could name code, so it keeps none but that at which to stop."""
    kept = {key: it for key, it in settings.items() if configs.is_numbers(it) or key == "stop_strings"}
    return {key: it for key, it in kept.items() if not key.startswith("_")}


def _listed(tokens: Any) -> list[int]:
    return [it for it in (tokens if isinstance(tokens, list) else [tokens]) if isinstance(it, int)]
