"""Sees that a job trains what its config says: each term of the loss, and each tensor, or else names it."""

import copy
import math
import re
from collections.abc import Iterator
from typing import Any

import torch
from torch import nn

from . import configs, models
from .description import Index
from .terminal import say

_ROW_TOKENS = 16
_RANDOM_PASSES = 4
_WEIGHT_OF_A_TERM = re.compile(r"loss_(coef|coefficient|weight|alpha|scale|scaling_factor|factor)$")
_FURTHER_TOKENS = ("num_nextn_predict_layers", "num_mtp_layers", "num_mtp_modules")
_ASKS_FOR_ROUTERS = "output_router_logits"
_TRIED_WEIGHTS = 0.0, 1000.0
_ROUNDING = 1e-3

_Config = dict[str, Any]
_Place = tuple[str, ...]


def _asking_for_routers(config: _Config) -> _Config:
    """transformers adds a mixture's balancing loss only if it is asked for the routers' logits, so this asks."""
    config = copy.deepcopy(config)
    if any(_terms(config)):
        for table in config, config.get("text_config"):
            if isinstance(table, dict) and _ASKS_FOR_ROUTERS in table:
                table[_ASKS_FOR_ROUTERS] = True
    return config


def with_all_terms(model: nn.Module, given: _Config, index: Index) -> _Config:
    """The config to sign. Says which of its terms are trained, by trying each."""
    asking, row = _asking_for_routers(given), _row(index)
    works = {place: _moves_gradient(model, asking, place, row) for place, _ in _terms(given)}
    for place, weight in _terms(given):
        if works[place]:
            say(f"The loss includes the term that the config's `{place[-1]}` weighs by {weight}.")
        else:
            say(
                f"Note: the config's `{place[-1]}` is left out, since transformers' model has no such term in its loss."
            )
    text = given.get("text_config") or given
    if further := next((key for key in _FURTHER_TOKENS if text.get(key)), None):
        say(f"Note: the config's `{further}` is left out, since a job predicts only the next token.")
    if not any(works.values()) and any(".experts." in name for name, _ in model.named_parameters()):
        say("Note: no balancing loss keeps this mixture's experts in use, so a few of them may get all the tokens.")
    return asking if any(works.values()) else given


def unreached(model: nn.Module, config: _Config, index: Index) -> list[str]:
    """The trainable parameters that the loss of text does not depend on, such as a vision tower's. Names them."""
    model, reached = _twin(model, config), set[str]()
    trainable = {name: it for name, it in model.named_parameters() if it.requires_grad}
    # Training may skip layers at random, and may have parts of its own. Some parts see only long rows.
    passes = [(False, _ROW_TOKENS), *[(True, _ROW_TOKENS)] * _RANDOM_PASSES, (False, index.tokens_per_row)]
    for seed, (is_training, tokens) in enumerate(passes):
        reached |= _gradient_norms(model.train(is_training), _row(index, tokens), seed).keys()
        # Another row would choose other experts.
        kinds = set(map(_of_any_expert, reached))
        if not (names := [name for name in trainable if _of_any_expert(name) not in kinds]):
            return []
    values, modules = sum(trainable[name].numel() for name in names), _outermost(names, reached)
    say(f"Note: text gives no gradient to {', '.join(modules)}. These {values:,} parameters stay as they are.")
    return names


def _terms(config: _Config, outer: _Place = ()) -> Iterator[tuple[_Place, float]]:
    for key, value in config.items():
        if isinstance(value, dict):
            yield from _terms(value, (*outer, key))
        elif _WEIGHT_OF_A_TERM.search(key) and isinstance(value, int | float) and value:
            yield (*outer, key), value


def _moves_gradient(model: nn.Module, config: _Config, place: _Place, row: torch.Tensor) -> bool:
    norms = []
    for weight in _TRIED_WEIGHTS:
        table = tried = copy.deepcopy(config)
        for key in place[:-1]:
            table = table[key]
        table[place[-1]] = weight
        try:
            norms.append(_gradient_norms(_twin(model, tried).train(), row))
        except Exception:  # Such as a mixture that is asked for routers, and whose layers are all dense.
            return False
    return any(not math.isclose(norms[0].get(name, 0), it, rel_tol=_ROUNDING) for name, it in norms[1].items())


def _twin(model: nn.Module, config: _Config) -> nn.Module:
    """The model of another config, with the very same tensors. Models copy a term's weight as they are built."""
    with torch.device("meta"):
        twin: nn.Module = models.build(configs.configure(config))
    modules = dict(model.named_modules())
    for name, module in twin.named_modules():
        own = vars(modules[name])
        vars(module).update({key: it for key, it in own.items() if isinstance(it, torch.Tensor)})
        module._parameters, module._buffers = dict(own["_parameters"]), copy.deepcopy(own["_buffers"])
    return twin


def _gradient_norms(model: nn.Module, row: torch.Tensor, seed: int = 0) -> dict[str, float]:
    with torch.random.fork_rng([]):
        torch.manual_seed(seed)
        model.zero_grad()
        model(input_ids=row, labels=row, use_cache=False).loss.backward()
    norms = {name: float(it.grad.norm()) for name, it in model.named_parameters() if it.grad is not None}
    model.zero_grad()
    return norms


def _row(index: Index, most_tokens: int = _ROW_TOKENS) -> torch.Tensor:
    tokens = min(index.tokens_per_row, most_tokens)
    return torch.randint(index.largest_token + 1, (1, tokens), generator=torch.Generator().manual_seed(0))


def _of_any_expert(name: str) -> str:
    return re.sub(r"(experts?[._](expert_)?)\d+", r"\1*", name)


def _outermost(names: list[str], reached: set[str]) -> list[str]:
    """The fewest patterns for these names: the largest modules that hold nothing else, in any layer."""

    def paths(name: str) -> list[str]:
        parts = name.split(".")
        return [".".join(parts[:end]) for end in range(1, len(parts) + 1)]

    used = {path for name in reached for path in paths(name)}
    modules = (next(path for path in paths(name) if path not in used) for name in names)
    return list(dict.fromkeys(re.sub(r"\.\d+\.", ".*.", it) for it in modules))
