"""Joins a swarmstep run, with every setting at its default but the codec: like hivemind, it sends f32."""

import subprocess
import sys
from collections.abc import Callable, Iterator
from itertools import count
from pathlib import Path

import swarmstep
import torch

from .model import FEATURES, LEARNING_RATE, Model
from .work import PORT, Place


def join(model: Model, place: Place, loss: Callable[[torch.Tensor], torch.Tensor]) -> tuple[Iterator[object], str]:
    """Gives an iterator that trains on one batch at a time, and this peer's address."""
    out, address = Path(place.folder), f"{place.public_ip}:{PORT}"
    if place.founder is None:
        found(model, place, address)
        invitation, settings = None, {"folder": out / "peers/organiser/first-peer", "public_address": address}
    else:
        invitation, settings = out / "peers/invitation", {"folder": out / "peers" / place.name}
    optimizer = swarmstep.Optimizer(model, invitation, listen=f"0.0.0.0:{PORT}", upnp=False, **settings)
    rows = (torch.randn(FEATURES) for _ in count())
    return optimizer.minimize(lambda _, inputs: (loss(inputs), len(inputs)), rows, place.batch), address


def found(model: Model, place: Place, address: str) -> None:
    folder = Path(place.folder) / "peers"
    swarmstep.save_weights(model, folder / "first.safetensors")
    (folder / "run.toml").write_text(
        f'name = "versus"\nweights = "first.safetensors"\ntarget_samples = {place.target_samples}\n'
        f'codec = "f32"\nstaleness = {int(place.overlap)}\n[optimizer]\nkind = "sgd"\nlr = {LEARNING_RATE}\n'
    )
    for words in [
        ["init", folder / "run.toml", "--peer", address],
        ["invite", "volunteer", "--out", folder / "invitation"],
    ]:
        command = [sys.executable, "-m", "swarmstep", *words, "--dir", folder / "organiser"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
