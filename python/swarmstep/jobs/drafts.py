"""Saves a model and its tokenizer in a folder, and loads them again as a user would, to see that they are the same."""

import json
from pathlib import Path
from typing import Any

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, PretrainedConfig, PreTrainedModel

from ..errors import JobError
from . import tokenizing
from .terminal import first_line

_MODULE = "tokenization_as_trained"
_ROW_TOKENS = 8


def save_tokenizer(tokenizer: Any, config: PretrainedConfig, folder: Path) -> None:
    """With the config, since `AutoTokenizer` goes by that too."""
    config.save_pretrained(folder)
    tokenizer.save_pretrained(folder)
    settings = json.loads((file := folder / "tokenizer_config.json").read_bytes())
    # That of a published model may name code that is not saved with it.
    if settings.pop("auto_map", None):
        file.write_text(json.dumps(settings, indent=2))
    if _is_there(tokenizer, folder):
        return
    # Beside some kinds of model, transformers puts that kind's own rules for splitting text in place of the saved
    # ones, unless the tokenizer names a class of its own. That is run only for those who ask for the folder's code.
    file.write_text(json.dumps(settings | {"auto_map": {"AutoTokenizer": [None, f"{_MODULE}.Tokenizer"]}}, indent=2))
    code = f"import transformers\n\n\nclass Tokenizer(transformers.{type(tokenizer).__name__}):\n    pass\n"
    (folder / f"{_MODULE}.py").write_text(code)
    if not _is_there(tokenizer, folder):
        raise JobError(
            f"beside a {config.model_type} model, transformers loads this tokenizer as another, which would give the "
            "published model other tokens: use that kind of model's own tokenizer, or another kind of model"
        )


def _is_there(tokenizer: Any, folder: Path) -> bool:
    try:
        return tokenizing.are_alike(tokenizer, AutoTokenizer.from_pretrained(folder, trust_remote_code=False))
    except Exception:  # The tokenizers have no common kind of error.
        return False


def save_model(model: PreTrainedModel, padding_token: int | None, folder: Path) -> None:
    """The config gets this padding token, unless the model's answers depend on the one that it has."""
    text = model.config.get_text_config()
    own, tokens = getattr(text, "pad_token_id", None), text.vocab_size
    row = torch.tensor([[(own or 0) % tokens, *(it % tokens for it in range(_ROW_TOKENS - 1))]])
    with torch.no_grad():
        logits = model(input_ids=row, use_cache=False).logits
    model.save_pretrained(folder)
    for token in dict.fromkeys([padding_token, own]):
        try:
            text.pad_token_id = token
            model.config.save_pretrained(folder)
            problem = _difference(model, row, logits, folder)
        except Exception as error:  # Each model fails in its own way.
            problem = first_line(error)
        if problem is None:
            return
    raise JobError(f"transformers would not load this model again as it was trained: {problem}")


def _difference(model: PreTrainedModel, row: torch.Tensor, logits: torch.Tensor, folder: Path) -> str | None:
    loader: Any = AutoModelForCausalLM
    again = loader.from_pretrained(folder, trust_remote_code=False)
    theirs = again.state_dict()
    for name, tensor in model.state_dict().items():
        if name not in theirs or not torch.equal(tensor, theirs[name].to(tensor)):
            return f"its {name} has other values"
    with torch.no_grad():
        is_same = torch.allclose(again(input_ids=row, use_cache=False).logits, logits, rtol=1e-4, atol=1e-4)
    return None if is_same else "it gives other answers"
