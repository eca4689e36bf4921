"""A volunteer who trains the real model with `Trainer` or, with an odd name, Lightning. Only the followers record."""

import json
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch

from . import real_model

FOR_EVER, BATCH_S = 10**9, 0.25


def collate(rows: list[torch.Tensor]) -> dict[str, torch.Tensor]:
    return {"input_ids": torch.stack(rows).clamp(min=0), "labels": torch.stack(rows)}


def with_trainer(rows: Any, batch_size: int, scratch: str, **swarm: Any) -> None:
    from swarmstep.frameworks.transformers import Trainer
    from transformers import TrainerCallback, TrainingArguments

    class Slow(TrainerCallback):
        def on_step_end(self, *_: Any, **__: Any) -> None:
            time.sleep(2 * BATCH_S)

    quiet: dict[str, Any] = {"save_strategy": "no", "logging_strategy": "no", "report_to": [], "disable_tqdm": True}
    sizes: dict[str, Any] = {"per_device_train_batch_size": batch_size, "gradient_accumulation_steps": 2}
    arguments = TrainingArguments(scratch, max_steps=FOR_EVER, use_cpu=True, **sizes, **quiet)
    Trainer(
        real_model.build(), arguments, train_dataset=rows, data_collator=collate, callbacks=[Slow()], **swarm
    ).train()


def with_lightning(rows: Any, batch_size: int, scratch: str, **swarm: Any) -> None:
    from lightning import LightningModule
    from swarmstep.frameworks.lightning import Trainer

    class Module(LightningModule):
        def __init__(self) -> None:
            super().__init__()
            self.model = real_model.build()

        def training_step(self, batch: dict[str, torch.Tensor]) -> Any:
            return self.model(**batch).loss

        def on_train_batch_end(self, *_: Any) -> None:
            time.sleep(BATCH_S)

        def configure_optimizers(self) -> Any:
            return torch.optim.AdamW(self.parameters())

    quiet: dict[str, Any] = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = Trainer(max_steps=FOR_EVER, default_root_dir=scratch, **quiet, **swarm)
    trainer.fit(Module(), torch.utils.data.DataLoader(rows, batch_size, collate_fn=collate))


if __name__ == "__main__":
    settings = json.loads(sys.argv[1])
    data = torch.from_numpy(np.load(real_model.rows_file(Path(settings["record"]))))
    peer = {"folder": settings["folder"], "listen": settings["address"], "upnp": False, "patience_s": 3600}
    train = with_lightning if settings["name"] % 2 else with_trainer
    train(data, settings["work"]["batch"], settings["record"], invitation=settings["invitation"], peer=peer)
