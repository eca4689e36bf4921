"""What each parameter is to the module that owns it, from which `init` takes its rule under Muon.

crates/tensor/src/owner/role.rs reads these, and guesses at the parameters that get none here.
"""

import copy
import math
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode

from .inventory import Inventory

Role = str | dict[str, Any]
_EMBEDDING, _TABLE, _VECTOR = "embedding", "table", "vector"
_LOOKUPS = (nn.Embedding, nn.EmbeddingBag)
_CONVOLUTIONS = (nn.Conv1d, nn.Conv2d, nn.Conv3d, nn.ConvTranspose1d, nn.ConvTranspose2d, nn.ConvTranspose3d)
_LEAST_SIDE = 16
"""A thinner matrix is Adam's, whatever it does."""
_HEADS_NAMES = ("head", "lm_head", "classifier", "score")


class _Parameter(NamedTuple):
    name: str
    tensor: torch.Tensor
    owner: nn.Module


def of_each(inventory: Inventory) -> dict[str, Role]:
    """Under each name of each parameter of two dimensions or more, as far as can be told."""
    parameters = list(_parameters(inventory))
    own = {it.name: _by_type(it) for it in parameters}
    if unknown := [it for it in parameters if own[it.name] is None and it.tensor.requires_grad]:
        seen = _by_use(inventory, unknown)
        own |= {it.name: seen.get(id(it.tensor)) for it in unknown}
    # By identity, since a tied tensor has one role.
    roles = {id(it.tensor): role for it in parameters if (role := own[it.name]) is not None}
    lookups = [it.tensor for it in parameters if own[it.name] == _TABLE]
    heads = _heads(inventory, parameters, lookups)
    roles |= {id(it): _EMBEDDING if any(it.shape == head.shape for head in heads) else _TABLE for it in lookups}
    roles |= dict.fromkeys(map(id, heads), _TABLE)
    return {it.name: roles[id(it.tensor)] for it in parameters if id(it.tensor) in roles}


def _parameters(inventory: Inventory) -> Iterator[_Parameter]:
    for name, slot in inventory.slots.items():
        if slot.kind == "parameter" and slot.tensor.ndim > 1 and slot.tensor.numel():
            # A parametrization, such as weight normalisation, holds the tensor for the module around it.
            outer, is_held, _ = name.partition("parametrizations.")
            yield _Parameter(name, slot.tensor, inventory.modules.get(outer, slot.owner) if is_held else slot.owner)


def _matrices(tensor: torch.Tensor, rows: int, width: int, transposed: bool) -> Role:
    is_stack = (rows, width) != (len(tensor), math.prod(tensor.shape[1:]))
    return {"matrices": {"transposed": transposed, "each": [rows, width] if is_stack else None}}


def _by_type(parameter: _Parameter) -> Role | None:
    """The role of a tensor in one of PyTorch's or transformers' own layers."""
    name, tensor, owner = parameter
    shape, kind = tensor.shape, type(owner)
    if name.endswith("bias") or kind.__name__.endswith("Norm"):
        return _VECTOR
    if isinstance(owner, _LOOKUPS):
        return _TABLE
    if isinstance(owner, _CONVOLUTIONS) and len(shape) > 2 and shape[0] % owner.groups == 0:
        return _matrices(tensor, shape[0] // owner.groups, math.prod(shape[1:]), owner.transposed)
    if len(shape) == 2 and isinstance(owner, nn.Linear | nn.MultiheadAttention | nn.RNNBase | nn.RNNCellBase):
        # A grouped layer is a `Linear` that takes its weight apart.
        is_own_layer = kind.__module__.startswith("transformers.") and kind.forward is not nn.Linear.forward
        return None if is_own_layer else _matrices(tensor, shape[0], shape[1], False)
    if len(shape) == 2 and kind.__name__ == "Conv1D" and getattr(owner, "nf", None) == shape[1]:
        return _matrices(tensor, shape[0], shape[1], True)
    if len(shape) == 3 and isinstance(transposed := getattr(owner, "is_transposed", None), bool):
        return _matrices(tensor, shape[1], shape[2], transposed)
    return _VECTOR if sorted(shape)[-2] < _LEAST_SIDE and len(shape) < 4 else None


def _by_use(inventory: Inventory, parameters: list[_Parameter]) -> dict[int, Role]:
    """By the tensors' identities, from short forward passes. Those are made on a copy: RWKV's rescales its weights."""
    # With several ranks, a pass might wait for the others.
    if torch.distributed.is_available() and torch.distributed.is_initialized():
        return {}
    kept = (it for module in inventory.modules.values() for it in vars(module).values() if isinstance(it, torch.Tensor))
    held = (*(slot.tensor for slot in inventory.slots.values()), *kept)
    copies: dict[int, Any] = {id(it): it.detach().to("cpu", copy=True) for it in held}
    watcher = _Watcher({copies[id(it.tensor)].untyped_storage().data_ptr(): it.tensor for it in parameters})
    tried = set[int]()
    for parameter in parameters:
        for module, inputs in _calls(inventory, parameter):
            if id(parameter.tensor) in watcher.roles or id(module) in tried:
                continue
            tried.add(id(module))
            for given in inputs:
                # Most of these inputs do not suit the module.
                with suppress(Exception), torch.no_grad(), torch.random.fork_rng([]):
                    twin = copy.deepcopy(module, copies).eval()
                    with watcher:
                        twin(**given) if isinstance(given, dict) else twin(given)
                    break
    return watcher.roles


def _calls(inventory: Inventory, parameter: _Parameter) -> Iterator[tuple[nn.Module, list[Any]]]:
    """The modules around a parameter, each with inputs that it may take. A model of transformers' names its own."""
    if (model := _of_transformers(inventory)) is not None:
        yield model, [{**model.dummy_inputs, "use_cache": False}]
    tensor, tokens = parameter.tensor, torch.zeros(2, 2, dtype=torch.int64)
    rows = [torch.ones(*lead, width, dtype=tensor.dtype) for lead in [(2, 2), (2,)] for width in tensor.shape[-2:]]
    for path, module in reversed(inventory.modules.items()):
        if parameter.name.startswith(path) and not type(module).__module__.startswith("transformers."):
            yield module, [*rows, tokens]


def _of_transformers(inventory: Inventory) -> Any:
    kind = getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", ())
    return next((module for module in inventory.modules.values() if isinstance(module, kind)), None)


class _Watcher(TorchDispatchMode):
    """Sees which view of a tensor is a factor of a matrix product, and along which dimension it is summed."""

    _FIRST_FACTOR = dict.fromkeys(["mm", "bmm", "mv", "_grouped_mm"], 0) | dict.fromkeys(["addmm", "baddbmm"], 1)
    _COPIES = ("_to_copy", "clone", "index", "index_select", "cat", "stack")

    def __init__(self, by_address: dict[int, torch.Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call, unused-ignore]
        self.roles: dict[int, Role] = {}
        self._watched = {address: it for address, it in by_address.items() if it.is_contiguous()}

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = func.overloadpacket.__name__
        for place, view in enumerate(args):
            if not isinstance(view, torch.Tensor) or func.is_view or name in self._COPIES:
                continue
            if (whole := self._watched.get(view.untyped_storage().data_ptr())) is None:
                continue
            factor = place - self._FIRST_FACTOR.get(name, len(args))
            if factor in (0, 1) and view.ndim > 1:
                self.roles[id(whole)] = _of_factor(whole, view, summed=-1 - factor)
            elif name == "convolution" and place == 1:
                self.roles[id(whole)] = _matrices(whole, len(whole), math.prod(whole.shape[1:]), False)
            else:
                self.roles.setdefault(id(whole), _TABLE if name == "embedding" else _VECTOR)
        return func(*args, **(kwargs or {}))


def _of_factor(whole: torch.Tensor, view: torch.Tensor, summed: int) -> Role:
    columns = -1 if view.stride(-1) == 1 else -2
    rows, width = view.shape[-3 - columns], view.shape[columns]
    if whole.ndim > 2 or view.stride(-3 - columns) != width or whole.numel() % (rows * width):
        rows, width = whole.shape[-2:]
    return _matrices(whole, rows, width, summed != columns)


def _heads(inventory: Inventory, parameters: list[_Parameter], lookups: list[torch.Tensor]) -> list[torch.Tensor]:
    """The output layers. They are in none of the repeated blocks, and come last or have a row for each token."""
    model, blocks = _of_transformers(inventory), _repeated_blocks(inventory)
    linear = [it for it in parameters if isinstance(it.owner, nn.Linear) and it.tensor.ndim == 2]
    outside = [it for it in linear if not it.name.startswith(blocks)]
    tokens, width = max((it.shape[:2] for it in lookups), default=(0, 0))
    heads = [it.tensor for it in outside if it.name.removesuffix(".weight").split(".")[-1] in _HEADS_NAMES]
    if isinstance(declared := getattr(model and model.get_output_embeddings(), "weight", None), torch.Tensor):
        heads.append(declared)
    for_tokens = [it.tensor for it in outside if len(it.tensor) == tokens]
    if all(it.tensor.shape[1] != tokens for it in linear):
        heads += for_tokens
    # A hidden layer may be as wide as the vocabulary is large. And the last may feed an embedding that is used as head.
    last = [it.tensor for it in outside[-1:] if it is linear[-1] and len(it.tensor) != width]
    return heads or for_tokens[-1:] or last


def _repeated_blocks(inventory: Inventory) -> tuple[str, ...]:
    """The prefixes of the layers in a list that have several of their own."""
    lists = {path: it for path, it in inventory.modules.items() if isinstance(it, nn.ModuleList | nn.Sequential)}
    blocks = []
    for path, layers in lists.items():
        counts = Counter(map(type, layers))
        for key, layer in layers.named_children():
            is_repeated = counts[type(layer)] > 1 or isinstance(layers, nn.ModuleList)
            if is_repeated and next(layer.children(), None) is not None:
                blocks.append(f"{path}{key}.")
    return tuple(blocks)
