"""Repeats a Muon run of bench/churn.py in one process: its rows, their states' ages, its codes and its lost shards.

Only the codes' rotations differ. `--without` leaves effects out, which shows what each has cost.
"""

import argparse
import functools
import json
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

import torch
from torch import Tensor
from torch.nn.utils import parameters_to_vector

from examples.gpt import text
from examples.gpt.model import GPT, PRESETS

from . import muon
from .churn_peer import KEEP_EVERY_EPOCHS
from .gate import codes
from .one_process import Trial, exact_mean, held_out_loss

UPLOADS = ["2", "1", "1/4", "1/8", "1/16", "1/32", "1/64"]
"""Those of the codec `fitted`."""
EFFECTS = {
    "resets": "a shard's optimizer starts from zero when it has a new owner",
    "coarse-uploads": "some contributions have under 1 bit a value",
    "swings": "the share of stale rows varies from epoch to epoch",
}


def coded(values: Tensor, code: str, is_unbiased: bool = True) -> Tensor:
    """What arrives of a tensor that is sent under a fresh rotation."""
    seed = int(torch.randint(1 << 62, ()))
    return codes.arrived(torch.atleast_2d(values.detach()), codes.named(code), seed, is_unbiased).view_as(values)


def code_of(contribution: dict[str, Any]) -> str:
    """Its weight is its rows, over 1 plus the variance that its code adds."""
    variance = sum(len(rows) for _, rows in contribution["spans"]) / contribution["weight"] - 1
    return min(UPLOADS, key=lambda name: abs(codes.named(name).variance - variance))


def replay(out: Path, path: Path, without: Collection[str] = ()) -> Iterator[tuple[int, float]]:
    """Yields epochs and their held-out losses."""
    run = json.loads((out / "swarm.json").read_text())
    trial = Trial(**run["trial"])
    torch.manual_seed(trial.seed)
    model, trainer = GPT(PRESETS[trial.preset]), GPT(PRESETS[trial.preset])
    data, held_out = text.load(path, PRESETS[trial.preset].context_bytes)
    owners = dict(zip(dict(model.named_parameters()), muon.owners(model), strict=True))
    newest = before = parameters_to_vector(model.parameters()).detach()
    step_code, last = functools.partial(coded, code="1/16", is_unbiased=False), None

    for step, name in enumerate(run["seals"], 1):
        seal = json.loads((out / "seals" / name).read_text())
        sums, total = [torch.zeros_like(it) for it in model.parameters()], 0.0
        for contribution in seal["contributions"]:
            spans = contribution["spans"]
            rows = data[torch.tensor([row for _, own in spans for row in own])]
            is_stale = torch.tensor([last is not None and state != last["state"] for state, own in spans for _ in own])
            if "swings" in without:
                is_stale = torch.rand(len(rows)) < run["stale_share"]
            code = "1" if "coarse-uploads" in without else code_of(contribution)
            weight = len(rows) / (1 + codes.named(code).variance)
            exact_mean(trainer, [(before, rows[is_stale]), (newest, rows[~is_stale])])
            sums = [it + weight * coded(own.grad, code) for it, own in zip(sums, trainer.parameters(), strict=True)]
            total += weight
        for (tensor, owner), own in zip(owners.items(), sums, strict=True):
            if last and seal["owners"][tensor] != last["owners"][tensor] and "resets" not in without:
                owner.reset()
            owner.step(coded(own, "3") / total, trial.rate(step), trial.lookahead, step_code)
        before, newest, last = newest, parameters_to_vector(model.parameters()).detach(), seal
        if seal["epoch"] % KEEP_EVERY_EPOCHS == 0:
            yield seal["epoch"], held_out_loss(model, held_out)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="the run's folder")
    effects = "; ".join(f"{name}: {meaning}" for name, meaning in EFFECTS.items())
    parser.add_argument("--without", nargs="+", choices=EFFECTS, default=[], help=effects)
    parser.add_argument("--text", type=Path, default=text.GCIDE)
    args = parser.parse_args()
    torch.set_num_threads(1)
    swarms = json.loads((args.out / "swarm.json").read_text())["losses"]
    for epoch, loss in replay(args.out, args.text, args.without):
        print(f"epoch {epoch}: {loss:.4f}, and the swarm {swarms.get(str(epoch), torch.nan):.4f}", flush=True)


if __name__ == "__main__":
    main()
