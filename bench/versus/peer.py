"""One peer: the training loop that both systems run, which prints what it sees as lines of JSON."""

import importlib
import json
import sys
import time

import torch

from .model import Model
from .work import Place


def note(**facts: object) -> None:
    print(json.dumps({"at_s": time.monotonic()} | facts), flush=True)


def main() -> None:
    place = Place(**json.loads(sys.argv[1]))
    torch.set_num_threads(1)
    model = Model(place.peers, place.padding_mb)
    torch.manual_seed(1 + place.index)
    step, address = importlib.import_module(f"{__package__}.with_{place.system}").join(model, place)
    note(ready=address)
    sys.stdin.readline()

    epoch, tally = model.epoch(), model.tally.detach().clone()
    for batch_number in range(sys.maxsize):
        due_s = time.monotonic() + place.batch / place.samples_per_s
        if not torch.equal(tally, model.tally):
            seen_s, batches = time.monotonic(), model.batches_since(tally)
            note(at_s=seen_s, epoch=model.epoch(), after=epoch, batches=batches, digest=model.digest())
            epoch, tally = model.epoch(), model.tally.detach().clone()
        model.backward(place.index, batch_number, place.batch)
        time.sleep(max(0.0, due_s - time.monotonic()))
        step()


if __name__ == "__main__":
    main()
