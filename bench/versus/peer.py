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
    member = importlib.import_module(f"{__package__}.with_{place.system}").join(model, place)
    note(ready=member.address)
    sys.stdin.readline()

    for batch_number in range(sys.maxsize):
        due_s = time.monotonic() + place.batch / place.samples_per_s
        if news := member.news():
            note(at_s=time.monotonic(), **news, digest=model.digest())
        model.backward(place.index, batch_number, place.batch)
        time.sleep(max(0.0, due_s - time.monotonic()))
        member.step()


if __name__ == "__main__":
    main()
