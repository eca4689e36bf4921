"""A volunteer's loop for a `transformers` model. The two marked lines are all that it takes."""

import argparse
from pathlib import Path

import swarmstep
from torch.utils.tensorboard import SummaryWriter
from transformers import AutoConfig, AutoModelForCausalLM

from ..gpt import text
from .loss import loss

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("invitation", help="the organiser's invitation, or a file that holds it")
parser.add_argument("--text", type=Path, default=text.GCIDE)
parser.add_argument("--batch-size", type=int, default=16)
parser.add_argument("--epochs", type=int, default=400, help="leave once the swarm has closed this many")
parser.add_argument("--device", default="cpu")
parser.add_argument("--folder", type=Path, default=Path("out/huggingface"), help="each peer on a machine needs its own")
args = parser.parse_args()

config = AutoConfig.from_pretrained(Path(__file__).parent)
data, _ = text.load(args.text, config.max_position_embeddings - 1)
model = AutoModelForCausalLM.from_config(config).to(args.device)
optimizer = swarmstep.Optimizer(model, args.invitation, folder=args.folder)  # 1

with SummaryWriter(args.folder / "tensorboard") as board:
    for _ in optimizer.minimize(loss, data, args.batch_size, rows=data.rows):  # 2
        for seal in optimizer.seals():
            if seal.loss is not None:
                board.add_scalar("loss/swarm", seal.loss, seal.epoch)
        if optimizer.epoch >= args.epochs:
            break

model.save_pretrained(args.folder / "model")
print(f"Epoch {optimizer.epoch} has state {optimizer.state_hash}.")
