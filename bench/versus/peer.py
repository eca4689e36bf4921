"""One peer: the training loop that both systems run, which prints what it sees as lines of JSON."""

import importlib
import json
import sys
import time

import torch

from .model import FEATURES, Model
from .work import Place


def note(**facts: object) -> None:
    print(json.dumps({"at_s": time.monotonic()} | facts), flush=True)


def batch_seconds(model: Model, samples: int) -> float:
    """What a batch really takes here, at best."""
    times = []
    for _ in range(3):
        began = time.monotonic()
        model.loss(0, 0, torch.randn(samples, FEATURES)).backward()
        times.append(time.monotonic() - began)
    model.zero_grad()
    return min(times)


def main() -> None:
    place = Place(**json.loads(sys.argv[1]))
    torch.set_num_threads(1)
    model = Model(place.peers, place.padding_mb)
    torch.manual_seed(1 + place.index)
    batch_number, spare_s = 0, place.batch / place.samples_per_s - batch_seconds(model, place.batch)

    def loss(inputs: torch.Tensor) -> torch.Tensor:
        """It is as slow as the scenario's machine."""
        time.sleep(max(0.0, spare_s) * len(inputs) / place.batch)
        return model.loss(place.index, batch_number, inputs)

    batches, address = importlib.import_module(f"{__package__}.with_{place.system}").join(model, place, loss)
    note(ready=address)
    sys.stdin.readline()

    epoch, tally = model.epoch(), model.tally.detach().clone()
    for _ in batches:
        batch_number += 1
        if not torch.equal(tally, model.tally):
            seen_s, batches = time.monotonic(), model.batches_since(tally)
            note(at_s=seen_s, epoch=model.epoch(), after=epoch, batches=batches, digest=model.digest())
            epoch, tally = model.epoch(), model.tally.detach().clone()


if __name__ == "__main__":
    main()
