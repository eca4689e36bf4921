"""Joins a swarmstep run. Like hivemind it sends f32, and does not check the loss function. All else is the default.

The first checks would hold up the slowest peer's start by minutes, and no later one would be due in a trial's time.
"""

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
        f'codec = "f32"\nloss_tolerance = 1\nstaleness = {int(place.overlap)}\n'
        f'[optimizer]\nkind = "sgd"\nlr = {LEARNING_RATE}\n'
    )
    for words in [
        ["init", folder / "run.toml", "--peer", address],
        ["invite", "volunteer", "--out", folder / "invitation"],
    ]:
        command = [sys.executable, "-m", "swarmstep", *words, "--dir", folder / "organiser"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
