"""A volunteer's loop: trains the GPT with the swarm. The two marked lines are all that it takes."""

import argparse
from pathlib import Path

import swarmstep
import torch
from torch.utils.tensorboard import SummaryWriter

from . import text
from .loss import loss
from .model import GPT, PRESETS

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("invitation", help="the organiser's invitation, or a file that holds it")
parser.add_argument("--preset", choices=PRESETS, default="small")
parser.add_argument("--text", type=Path, default=text.GCIDE)
parser.add_argument("--batch-size", type=int, default=16)
parser.add_argument("--epochs", type=int, default=600, help="leave once the swarm has closed this many")
parser.add_argument("--device", default="cpu")
parser.add_argument("--folder", type=Path, default=Path("out/gpt"), help="each peer on a machine needs its own")
args = parser.parse_args()

shape = PRESETS[args.preset]
data, held_out = text.load(args.text, shape.context_bytes)
model = GPT(shape).to(args.device)
optimizer = swarmstep.Optimizer(model, args.invitation, folder=args.folder)  # 1

with SummaryWriter(args.folder / "tensorboard") as board:
    for _ in optimizer.minimize(loss, data, args.batch_size, rows=data.rows):  # 2
        if seals := [seal for seal in optimizer.seals() if seal.loss is not None]:
            for seal in seals:
                board.add_scalar("loss/swarm", seal.loss, seal.epoch)
            with torch.no_grad():
                batch = held_out.spread(args.batch_size).to(args.device)
                board.add_scalar("loss/held-out", model.loss(batch), optimizer.epoch)
        if optimizer.epoch >= args.epochs:
            break

print(f"Epoch {optimizer.epoch} has state {optimizer.state_hash}.")
