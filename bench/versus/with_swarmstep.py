"""Joins a swarmstep run, with every setting at its default but the codec. `lean` needs Muon."""

import subprocess
import sys
from functools import partial
from pathlib import Path

import swarmstep

from .figures import Note
from .model import LEARNING_RATE, Gauges, Model
from .work import PORT, Member, Place


def join(model: Model, place: Place) -> Member:
    out, address = Path(place.folder), f"{place.public_ip}:{PORT}"
    if place.founder is None:
        found(model, place, address)
        invitation, settings = None, {"folder": out / "peers/organiser/first-peer", "public_address": address}
    else:
        invitation, settings = out / "peers/invitation", {"folder": out / "peers" / place.name}
    optimizer = swarmstep.Optimizer(model, invitation, listen=f"0.0.0.0:{PORT}", upnp=False, **settings)
    news = Gauges(model).news if place.codec == "f32" else Seals(optimizer).news
    return Member(address, partial(optimizer.step, samples=place.batch), news)


class Seals:
    """Stands in for the gauges, which Muon's momentum and a coded step would move whatever the batches were."""

    def __init__(self, optimizer: swarmstep.Optimizer) -> None:
        self.optimizer, self.epoch = optimizer, optimizer.epoch
        self.samples: dict[int, list[int]] = {}

    def news(self) -> Note | None:
        """Goes by the epoch that the model has, since a seal can be told before its state is loaded."""
        self.samples |= {seal.epoch: [it.samples for it in seal.contributions] for seal in self.optimizer.seals()}
        after, self.epoch = self.epoch, self.optimizer.epoch
        if self.epoch == after:
            return None
        return {"epoch": self.epoch, "after": after, "samples": self.samples.get(self.epoch, [])}


def found(model: Model, place: Place, address: str) -> None:
    folder = Path(place.folder) / "peers"
    swarmstep.save_weights(model, folder / "first.safetensors")
    rule = f'kind = "sgd"\nlr = {LEARNING_RATE}' if place.codec == "f32" else 'kind = "muon"'
    (folder / "run.toml").write_text(
        f'name = "versus"\nweights = "first.safetensors"\ntarget_samples = {place.target_samples}\n'
        f'codec = "{place.codec}"\nstaleness = {int(place.overlap)}\n[optimizer]\n{rule}\n'
    )
    for words in [
        ["init", folder / "run.toml", "--peer", address],
        ["invite", "volunteer", "--out", folder / "invitation"],
    ]:
        command = [sys.executable, "-m", "swarmstep", *words, "--dir", folder / "organiser"]
        subprocess.run(command, check=True, stdout=sys.stderr)
