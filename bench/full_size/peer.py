"""One PyTorch peer, which prints what it has and what it has spent, as lines of JSON. Or the same loop by itself."""

import argparse
import hashlib
import json
import os
import resource
import time
from collections.abc import Iterable
from pathlib import Path

import swarmstep
import torch

from examples.gpt import text
from examples.gpt.loss import loss
from examples.gpt.model import GPT, PRESETS

BATCH_ROWS = 2
ROW_BYTES = 17
BATCHES_ALONE = 24
# Its calls come from 127.0.0.1, where a call back finds nobody.
UNREACHABLE = "[::1]:0"


def bits(tensors: Iterable[torch.Tensor]) -> str:
    digest = hashlib.sha256()
    for tensor in tensors:
        digest.update(tensor.detach().numpy())
    return digest.hexdigest()


def note(**facts: object) -> None:
    peak_gb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9
    print(json.dumps(facts | {"life": os.getpid(), "peak_gb": peak_gb, "at_s": time.time()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("text", type=Path)
    parser.add_argument("layers", type=int)
    parser.add_argument("--folder", type=Path, help="without one it trains alone, and takes no steps")
    parser.add_argument("--invitation")
    parser.add_argument("--listen")
    args = parser.parse_args()

    shape = PRESETS["400M"]._replace(layers=args.layers)
    data, _ = text.load(args.text, shape.context_bytes)
    model = GPT(shape)
    if args.folder is None:
        for _ in range(BATCHES_ALONE):
            model.loss(data.spread(BATCH_ROWS)[:, :ROW_BYTES]).backward()
            model.zero_grad()
        return note()

    addresses = {"listen": args.listen or UNREACHABLE, "public_address": args.listen}
    optimizer = swarmstep.Optimizer(model, args.invitation, folder=args.folder, **addresses)
    noted = None
    batches = optimizer.minimize(lambda _, rows: loss(model, rows[:, :ROW_BYTES]), data, BATCH_ROWS, rows=data.rows)
    while not optimizer.ended:
        for seal in optimizer.seals():
            counted = any(contribution.peer == optimizer.key for contribution in seal.contributions)
            note(sealed=seal.epoch, counted=counted, saved=seal.saved, loss=seal.loss)
        if noted != optimizer.state_hash:
            noted, status = optimizer.state_hash, optimizer.status()
            note(epoch=optimizer.epoch, bits=bits(model.parameters()), cpu=status["cpu"])
        next(batches)


if __name__ == "__main__":
    main()
