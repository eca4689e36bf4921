"""A volunteer who uses transformers' `Trainer`. Only the two marked lines differ from training alone."""

from swarmstep.frameworks.transformers import Trainer  # 1
from transformers import TrainingArguments

from .llama import begin, collate, report

args, model, rows = begin(__doc__)
swarm = {"invitation": args.invitation, "peer": {"folder": args.folder}, "until_epoch": args.epochs}
settings = TrainingArguments(
    args.folder / "trainer", per_device_train_batch_size=8, gradient_accumulation_steps=2, logging_steps=20
)
trainer = Trainer(model, settings, train_dataset=rows, data_collator=collate, **swarm)  # 2
trainer.train()
report(trainer.swarm)
