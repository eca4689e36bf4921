"""A volunteer who uses accelerate. Only the two marked lines differ from training alone, and when it stops."""

import torch
from swarmstep.frameworks.accelerate import Accelerator  # 1
from torch.utils.data import DataLoader

from .llama import begin, collate, report

args, model, rows = begin(__doc__)
accelerator = Accelerator(gradient_accumulation_steps=2, invitation=args.invitation, peer={"folder": args.folder})  # 2
loader = DataLoader(rows, batch_size=8, shuffle=True, collate_fn=collate)
model, optimizer, loader = accelerator.prepare(model, torch.optim.AdamW(model.parameters()), loader)

while accelerator.swarm.epoch < args.epochs:
    for batch in loader:
        with accelerator.accumulate(model):
            accelerator.backward(model(**batch).loss)
            optimizer.step()
            optimizer.zero_grad()
        if accelerator.swarm.epoch >= args.epochs:
            break
report(accelerator.swarm)
