"""Causal language models, built only from code that `transformers` itself ships, and from safetensors."""

import json
import warnings
from pathlib import Path
from typing import Any

import torch
from safetensors import SafetensorError
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM, PretrainedConfig, PreTrainedModel
from transformers.utils.hub import cached_file

from ..errors import JobError
from .configs import configure as configure
from .description import Index
from .terminal import first_line


def build(config: PretrainedConfig) -> PreTrainedModel:
    """With random weights."""
    loader: Any = AutoModelForCausalLM
    try:
        model: PreTrainedModel = loader.from_config(config, trust_remote_code=False, dtype=torch.float32)
    except Exception as error:
        raise JobError(f"transformers cannot build this causal language model: {first_line(error)}") from error
    return _without_padding(model)


def _without_padding(model: PreTrainedModel) -> PreTrainedModel:
    """Rows have no padding. So the config's padding token is text wherever it comes, and its embedding must learn."""
    vocabulary = getattr(model.config.get_text_config(), "vocab_size", None)
    for layer in model.modules():
        if isinstance(layer, torch.nn.Embedding) and vocabulary and layer.num_embeddings >= vocabulary:
            layer.padding_idx = None
    return model


def load(name: str, config: PretrainedConfig) -> PreTrainedModel:
    """With the weights of a folder, or of a model on the hub, of which none may be missing or left over."""
    try:
        # Given the name, transformers would also read the pickles, adapters and code that its files point to.
        tensors = _tensors(name)
    except Exception as error:
        raise JobError(f"cannot load {name} from safetensors: {first_line(error)}") from error
    advice = "load it in the way that it needs, and write it anew with save_pretrained()"
    return _filled(config, tensors, name, advice)


def _filled(config: PretrainedConfig, tensors: dict[str, torch.Tensor], name: str, advice: str) -> PreTrainedModel:
    """The tensors may have the model's own names, or those of a published file."""
    with torch.device("meta"):
        empty = build(config)
    try:
        loader: Any = type(empty)
        loaded: tuple[PreTrainedModel, dict[str, Any]] = loader.from_pretrained(
            None, config=empty.config, state_dict=dict(tensors), dtype=torch.float32, output_loading_info=True
        )
    except Exception as error:
        raise JobError(f"cannot load {name} from safetensors: {first_line(error)}") from error
    model, report = loaded
    # Loading unfreezes what the model's code freezes, and so what is frozen for every volunteer.
    frozen = {key for key, it in empty.named_parameters() if not it.requires_grad}
    for key, parameter in model.named_parameters():
        parameter.requires_grad_(key not in frozen)
    # Older versions of transformers saved attention masks too, which a model now makes for itself.
    buffers = dict(model.named_buffers())
    report["unexpected_keys"] = [
        it for it in report["unexpected_keys"] if it not in buffers and not it.endswith(".masked_bias")
    ]
    for kind, flaw in [("missing_keys", "lacks {} of the model's tensors"), ("unexpected_keys", "has {} to spare")]:
        if names := sorted(report[kind]):
            raise JobError(f"{name} {flaw.format(len(names))}, such as the tensor {names[0]}: {advice}")
    return _without_padding(model)


def _tensors(name: str) -> dict[str, torch.Tensor]:
    def find(file: str) -> str | None:
        return cached_file(name, file, _raise_exceptions_for_missing_entries=False)

    if find("adapter_config.json"):
        raise ValueError("it has an adapter, which must be merged into the weights first")
    files = ["model.safetensors"]
    if not find(files[0]) and (index := find("model.safetensors.index.json")):
        files = sorted(set(json.loads(Path(index).read_bytes())["weight_map"].values()))
    tensors: dict[str, torch.Tensor] = {}
    for file in files:
        if not file.endswith(".safetensors") or Path(file).is_absolute() or ".." in Path(file).parts:
            raise ValueError(f"its index names {file}")
        if (path := find(file)) is None:
            raise ValueError(f"it has no {file}")
        tensors |= load_file(path)
    return tensors


def exported(config: PretrainedConfig, file: Path) -> PreTrainedModel:
    """With the weights in a file from `swarmstep export`."""
    try:
        tensors = {key: it for key, it in load_file(file).items() if not key.startswith("__")}
        model = _filled(config, tensors, "the checkpoint", "name the config that it was trained with")
    except (JobError, OSError, SafetensorError) as error:
        raise JobError(f"the weights do not fit the model: {error}") from error
    own, prefix = model.state_dict(), f"{model.base_model_prefix}."
    for key, tensor in tensors.items():
        if (taken := own.get(key, own.get(prefix + key))) is not None and not torch.equal(taken, tensor.to(taken)):
            raise JobError(f"the weights do not fit the model, which ties {key} to a tensor with other values")
    # A run may have trained an output layer of its own, where the config ties it to the embedding.
    head = model.get_output_embeddings()  # type: ignore[no-untyped-call,unused-ignore]
    if head is not None and head.weight is not model.get_input_embeddings().weight:
        for part in model.config, model.config.get_text_config():
            part.tie_word_embeddings = False
    model.train(False)
    return model


def expect_frozen_tensors() -> None:
    """The run says what is frozen, and whoever trains a job has no code in which to freeze it too."""
    warnings.filterwarnings("ignore", ".* is frozen in the run and not here")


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
