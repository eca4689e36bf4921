"""A frozen base that is kept out of a run. The run has its hash, and each peer gets it for itself, as from a hub."""

import hashlib
import json
from collections.abc import Mapping

import numpy as np
import torch

from ..errors import ModelMismatchError
from ..peer.records import Values
from .inventory import UNSAVED_PREFIX, Inventory, Slot

NAME = f"{UNSAVED_PREFIX}__base__"
"""The run's fixed tensor that describes it, in bytes of JSON. So the charter's first state vouches for it."""


def among(slots: Mapping[str, Slot]) -> list[torch.Tensor]:
    """The frozen parameters, each once, in an order that no wrapper changes."""
    frozen = (it.tensor for _, it in sorted(slots.items()) if it.kind == "parameter" and not it.tensor.requires_grad)
    return list({id(tensor): tensor for tensor in frozen}.values())


def published(inventory: Inventory) -> list[torch.Tensor]:
    """The frozen parameters that volunteers can get for themselves.

    What peft adds may be random, and so stays in the run: an adapter's frozen half, and its copy of a new head.
    """
    added = tuple(
        f"{prefix}{name}."
        for prefix, module in inventory.modules.items()
        if type(module).__module__.startswith("peft.")
        for name in (*getattr(module, "adapter_layer_names", ()), "original_module")
    )
    # A copy that is tied to a published tensor is published too.
    kept = {id(slot.tensor) for name, slot in inventory.slots.items() if not name.startswith(added)}
    return [tensor for tensor in among(inventory.slots) if id(tensor) in kept]


def describe(base: list[torch.Tensor], source: str) -> torch.Tensor:
    text = json.dumps({"source": source, "contents": _contents(base), "sha256": _hash(base)})
    return torch.frombuffer(bytearray(text.encode()), dtype=torch.uint8)


def check(base: list[torch.Tensor], description: Values) -> None:
    due = json.loads(description.astype(np.uint8).tobytes())
    if (ours := _contents(base)) != due["contents"]:
        difference = f"it has {ours}, and the run's has {due['contents']}"
    elif _hash(base) != due["sha256"]:
        difference = "it has other values"
    else:
        return
    raise ModelMismatchError(
        f"the model's frozen base is not the run's, as {difference}: load it from {due['source']!r}, and do not change "
        "or cast it. If it has a frozen layer that begins at random, the organiser must train that or leave it out"
    )


def _contents(base: list[torch.Tensor]) -> str:
    types = " and ".join(sorted({str(it.dtype).removeprefix("torch.") for it in base}))
    return f"{sum(it.numel() for it in base)} values of {types or 'any type'}"


def _hash(base: list[torch.Tensor]) -> str:
    """Runs store this, so it must never change."""
    digest = hashlib.sha256()
    for tensor in base:
        digest.update(f"{tensor.dtype}{list(tensor.shape)}".encode())
        digest.update(tensor.detach().to_dense().cpu().contiguous().view(-1).view(torch.uint8).numpy().data)
    return digest.hexdigest()
