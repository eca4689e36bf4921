"""Causal language models, built only from code that `transformers` itself ships, and from safetensors."""

import re
from typing import Any

import torch
from transformers import CONFIG_MAPPING, AutoModelForCausalLM, PretrainedConfig, PreTrainedModel

from ..errors import JobError
from .description import Index
from .terminal import first_line

# With these a config can have code fetched and run: a repository's own classes, a quantizer, a kernel, or a pickle.
_UNSAFE_KEY = re.compile(
    r"^_|auto_map|custom_|remote_code|implementation|quantization|kernel_config|transformers_weights"
)


def plain(value: Any) -> Any:
    """A config without any key that can name code, at any depth."""
    if isinstance(value, dict):
        return {key: plain(inner) for key, inner in value.items() if not _UNSAFE_KEY.search(key)}
    return [plain(inner) for inner in value] if isinstance(value, list) else value


def configure(config: dict[str, Any]) -> PretrainedConfig:
    kind = config.get("model_type")
    if not isinstance(kind, str) or kind not in CONFIG_MAPPING:
        raise JobError(
            f"this version of transformers has no model_type {kind!r}, and a model's own code is never run: try "
            "`pip install --upgrade transformers`"
        )
    try:
        made: PretrainedConfig = CONFIG_MAPPING[kind].from_dict(plain(config))
    except Exception as error:  # Each model checks its config in its own way.
        raise JobError(f"transformers refuses the model's config: {first_line(error)}") from error
    return made


def build(config: PretrainedConfig) -> PreTrainedModel:
    """With random weights."""
    loader: Any = AutoModelForCausalLM
    try:
        model: PreTrainedModel = loader.from_config(config, trust_remote_code=False, dtype=torch.float32)
    except Exception as error:
        raise JobError(f"transformers cannot build this causal language model: {first_line(error)}") from error
    return model


def load(name: str, config: PretrainedConfig) -> PreTrainedModel:
    """With the weights of a folder, or of a model on the hub."""
    safely = {"trust_remote_code": False, "use_safetensors": True}
    try:
        model: PreTrainedModel = AutoModelForCausalLM.from_pretrained(
            name, config=config, dtype=torch.float32, **safely
        )
    except Exception as error:
        raise JobError(f"cannot load {name} from safetensors: {first_line(error)}") from error
    return model


def check_rows(config: PretrainedConfig, index: Index) -> None:
    text = config.get_text_config()
    vocabulary, longest = getattr(text, "vocab_size", None), getattr(text, "max_position_embeddings", None)
    if vocabulary and index.largest_token >= vocabulary:
        raise JobError(
            f"the shards have tokens up to {index.largest_token}, from {index.tokenizer}, and the model knows only "
            f"{vocabulary}: make them with the model's own --tokenizer"
        )
    if longest and index.tokens_per_row > longest:
        raise JobError(
            f"the shards' rows have {index.tokens_per_row} tokens: make them with --length {longest} or less"
        )
