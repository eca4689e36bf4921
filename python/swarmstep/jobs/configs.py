"""A model's config as data. Some keys of a `config.json` have code fetched and run, so only known kinds are kept."""

import dataclasses
import json
from typing import Any

from transformers import CONFIG_MAPPING, PretrainedConfig

from ..errors import JobError
from .terminal import first_line

_READ_UNDECLARED = {"model_type", "hidden_act", "kv_sharing_modes", "layer_types", "rope_parameters", "skip"}
"""Keys that hold text, and that models read although their configs may not declare them."""


def configure(config: dict[str, Any]) -> PretrainedConfig:
    """What a model is built from."""
    return _parse(plain(config))


def plain(config: dict[str, Any]) -> dict[str, Any]:
    """The fields that this kind of config declares, with their defaults written out, and any other plain numbers.

    Only the config's class knows its older spellings, such as `rope_scaling`, so that reads it first.
    """
    parsed = _parse(config)
    return _declared(parsed, json.loads(parsed.to_json_string(use_diff=False), object_hook=_settings))


def _parse(config: dict[str, Any]) -> PretrainedConfig:
    kind = config.get("model_type")
    if not isinstance(kind, str):
        raise JobError('the config names no model_type: add that, as in "model_type": "llama"')
    if kind not in CONFIG_MAPPING:
        raise JobError(
            f"this version of transformers has no model_type {kind!r}, and a model's own code is never run: try "
            "`pip install --upgrade transformers`"
        )
    try:
        made: PretrainedConfig = CONFIG_MAPPING[kind].from_dict(json.loads(json.dumps(config), object_hook=_settings))
    except Exception as error:  # Each model checks its config in its own way.
        raise JobError(f"transformers refuses the model's config: {first_line(error)}") from error
    return made


def _settings(table: dict[str, Any]) -> Any:
    """A JSON object without the keys that would replace a part of the config's class, such as `attribute_map`."""
    # This is how transformers writes infinity.
    if list(table) == ["__float__"]:
        return float(table["__float__"])
    return {key: value for key, value in table.items() if key in _COMMON_FIELDS or not _is_machinery(key)}


def _is_machinery(key: str) -> bool:
    return hasattr(PretrainedConfig, key) and not isinstance(getattr(PretrainedConfig, key), property)


def _declared(config: PretrainedConfig, values: dict[str, Any]) -> dict[str, Any]:
    fields, kept = _fields(type(config)), dict[str, Any]()
    if "model_args" in fields or config.model_type.startswith("timm"):
        raise JobError("a part of this model is built by timm, and not by transformers: give only its `text_config`")
    for key, value in values.items():
        if isinstance(inner := vars(config).get(key), PretrainedConfig):
            kept[key] = _declared(inner, value)
        elif key == "per_layer_config" and isinstance(value, dict):
            kept[key] = {layer: _declared(config, changes) for layer, changes in value.items()}
        elif key in fields or key in _READ_UNDECLARED or (is_numbers(value) and not key.startswith("_")):
            kept[key] = value
    return kept


def is_numbers(value: Any) -> bool:
    """Numbers name nothing, and many models read some that they do not declare, such as `head_dim`."""
    return all(map(is_numbers, value)) if isinstance(value, list) else isinstance(value, int | float)


def _fields(kind: Any) -> set[str]:
    return {field.name for field in dataclasses.fields(kind)}


_COMMON_FIELDS = _fields(PretrainedConfig) | {"model_type"}
