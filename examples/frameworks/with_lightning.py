"""A volunteer who uses Lightning. Only the two marked lines differ from training alone."""

import lightning
import torch
from swarmstep.frameworks.lightning import Trainer  # 1
from torch.utils.data import DataLoader

from .llama import begin, collate, report


class Module(lightning.LightningModule):
    def __init__(self, llama: torch.nn.Module) -> None:
        super().__init__()
        self.llama = llama

    def training_step(self, batch: dict[str, torch.Tensor]) -> torch.Tensor:
        return self.llama(**batch).loss

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return torch.optim.AdamW(self.parameters())


args, model, rows = begin(__doc__)
swarm = {"invitation": args.invitation, "peer": {"folder": args.folder}, "until_epoch": args.epochs}
trainer = Trainer(accumulate_grad_batches=2, max_epochs=-1, devices=1, default_root_dir=args.folder, **swarm)  # 2
trainer.fit(Module(model), DataLoader(rows, batch_size=8, shuffle=True, collate_fn=collate))
report(trainer.swarm)
