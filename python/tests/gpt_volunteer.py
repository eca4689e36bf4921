"""A volunteer who trains the tiny GPT of examples/ until told to stop, and prints what it has after every epoch."""

import hashlib
import json
import sys
import time
from pathlib import Path

import swarmstep
from runs import ON_LOOPBACK
from safetensors.torch import save_file

from examples.gpt import text
from examples.gpt.loss import loss
from examples.gpt.model import GPT, PRESETS

SHAPE = PRESETS["tiny"]


def train(shared: Path, folder: Path, batch_size: int, invitation: str | None) -> None:
    data, _ = text.load(shared / "text", SHAPE.context_bytes)
    model = GPT(SHAPE)
    optimizer = swarmstep.Optimizer(model, invitation, folder=folder, **ON_LOOPBACK)
    print(json.dumps({"address": optimizer.address, "key": optimizer.key}), flush=True)
    before = optimizer.epoch
    for _ in optimizer.minimize(loss, data, batch_size, rows=data.rows, num_workers=1):
        for seal in optimizer.seals():
            rows_by = [(one.peer, optimizer.rows_of(one.ids)) for one in seal.contributions]
            hashes = {"seal": seal.hash, "parent": seal.parent, "state": seal.state}
            print(json.dumps(hashes | {"rows_by": rows_by, "owners": list(seal.owners)}))
        if optimizer.epoch != before:
            tensors = {name: parameter.detach() for name, parameter in model.named_parameters()}
            bits = hashlib.sha256(b"".join(tensor.numpy().tobytes() for tensor in tensors.values())).hexdigest()
            save_file(tensors, folder / f"{optimizer.state_hash}.parameters")
            print(json.dumps({"epoch": optimizer.epoch, "has": optimizer.state_hash, "bits": bits}), flush=True)
        if (shared / "last").exists() and optimizer.epoch >= int((shared / "last").read_text()):
            return
        before = optimizer.epoch
        # Slow enough for every peer to have a part in an epoch.
        time.sleep(0.1)


if __name__ == "__main__":
    train(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), sys.argv[4] or None)
