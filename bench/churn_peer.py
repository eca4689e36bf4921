"""One PyTorch peer of bench/churn.py: the example's loop, which also prints what it saw as lines of JSON."""

import argparse
import hashlib
import json
import os
import random
import time
from pathlib import Path

import swarmstep
import torch
from torch.nn.utils import parameters_to_vector

from examples.gpt import text
from examples.gpt.loss import loss
from examples.gpt.model import GPT, PRESETS

BATCH_ROWS = 16
PAUSE_S = (0.1, 0.3)
"""Each peer draws a pause to make before each batch. Without one, a single peer would fill an epoch in a second."""
KEEP_EVERY_EPOCHS = 10


def note(**facts: object) -> None:
    print(json.dumps(facts), flush=True)


def note_seal(seal: swarmstep.Seal) -> None:
    rows_by_state: dict[str, int] = {}
    for contribution in seal.contributions:
        for span in contribution.spans:
            rows_by_state[span.state] = rows_by_state.get(span.state, 0) + len(span.ids)
    hashes = {"seal": seal.hash, "parent": seal.parent, "state": seal.state}
    note(**hashes, epoch=seal.epoch, rows_by_state=rows_by_state, owners=list(seal.owners))


def keep(content: bytes, path: Path, folder: Path) -> None:
    """Any peer may be killed, or be writing the same file."""
    (folder / "keeping").write_bytes(content)
    os.replace(folder / "keeping", path)


def for_replay(seal: swarmstep.Seal, optimizer: swarmstep.Optimizer) -> dict[str, object]:
    """What bench/replay.py needs to repeat the epoch."""

    def owners_of(tensor: swarmstep.Tensor) -> list[str]:
        start, stop = tensor.offset, tensor.offset + tensor.size
        return [key for key, spans in seal.owners.items() if any(it.start < stop and start < it.stop for it in spans)]

    contributions = [
        {"weight": it.weight, "spans": [(span.state, optimizer.rows_of(span.ids)) for span in it.spans]}
        for it in seal.contributions
    ]
    owners = {tensor.name: owners_of(tensor) for tensor in optimizer.run.tensors}
    return {"epoch": seal.epoch, "state": seal.state, "contributions": contributions, "owners": owners}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("name")
    parser.add_argument("text", type=Path)
    parser.add_argument("listen")
    parser.add_argument("peers", nargs="*")
    args = parser.parse_args()

    torch.set_num_threads(1)
    pause_s = random.Random(args.name).uniform(*PAUSE_S)
    data, _ = text.load(args.text, PRESETS["small"].context_bytes)
    model = GPT(PRESETS["small"])
    invitation, folder = (args.out / "invitation").read_text(), args.out / "peers" / args.name
    optimizer = swarmstep.Optimizer(model, invitation, folder=folder, listen=args.listen, peers=args.peers)
    note(epoch=optimizer.epoch, key=optimizer.key)
    noted, batches = None, optimizer.minimize(loss, data, BATCH_ROWS, rows=data.rows)
    while not optimizer.ended:
        if noted != optimizer.state_hash:
            noted = optimizer.state_hash
            values = parameters_to_vector(model.parameters()).detach().numpy().tobytes()
            note(epoch=optimizer.epoch, state=noted, parameters=hashlib.sha256(values).hexdigest())
            kept = args.out / "states" / noted
            if optimizer.epoch % KEEP_EVERY_EPOCHS == 0 and not kept.exists():
                keep(values, kept, folder)
        time.sleep(pause_s)
        next(batches)
        for seal in optimizer.seals():
            if not (kept := args.out / "seals" / seal.hash).exists():
                keep(json.dumps(for_replay(seal, optimizer)).encode(), kept, folder)
            note_seal(seal)


if __name__ == "__main__":
    main()
