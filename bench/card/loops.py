"""A small model, and the ways in which a volunteer may train it on a card."""

from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import swarmstep
import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader, TensorDataset, default_collate

BATCH = 8
PLAIN = "plain busy stale fp16 bf16 nan channels_last side_stream compiled batchnorm held_out moved workers"
LOOPS = [*PLAIN.split(), "trainer", "trainer_fp16", "lightning", "lightning_fp16"]
_BUSY_CYCLES = 20_000_000

_random = torch.Generator().manual_seed(0)
X, Y = torch.randn(8192, 3, 8, 8, generator=_random), torch.randint(10, (8192,), generator=_random)
DATA = TensorDataset(X, Y)


class Net(nn.Module):
    def __init__(self, loop: str) -> None:
        super().__init__()
        self.conv = nn.Conv2d(3, 16, 3, padding=1)
        self.norm = nn.InstanceNorm2d(16, track_running_stats=True) if loop == "batchnorm" else nn.Identity()
        self.wide, self.head = nn.Linear(1024, 4500), nn.Linear(4500, 10)

    def forward(self, x: Tensor, labels: Tensor) -> tuple[Tensor]:
        """The mean loss, in a tuple as `Trainer` takes it."""
        scores = self.head(self.wide(self.norm(self.conv(x)).tanh().flatten(1)).tanh())
        return (nn.functional.cross_entropy(scores.float(), labels),)


@dataclass
class Volunteer:
    loop: str
    model: Net
    device: str
    invitation: Path
    settings: Any
    is_done: Callable[[swarmstep.Optimizer], bool]
    """To be called after each batch."""

    def train(self) -> swarmstep.Optimizer:
        framework = self.loop.removesuffix("_fp16")
        return {"trainer": _with_trainer, "lightning": _with_lightning}.get(framework, _plainly)(self)


def _plainly(volunteer: Volunteer) -> swarmstep.Optimizer:
    loop, model, device, is_card = volunteer.loop, volunteer.model, volunteer.device, volunteer.device != "cpu"
    if loop == "channels_last":
        model.to(memory_format=torch.channels_last)
    optimizer = swarmstep.Optimizer(model, volunteer.invitation, **volunteer.settings)
    forward = torch.compile(model, mode="reduce-overhead") if loop == "compiled" and is_card else model
    dtype, number = model.head.weight.dtype, 0

    def loss(_: Net, batch: list[Tensor]) -> tuple[Tensor, int]:
        x, y = batch[0].to(device, dtype, non_blocking=True), batch[1].to(device, non_blocking=True)
        if is_card and loop in ("busy", "stale", "side_stream", "nan"):
            torch.cuda._sleep(_BUSY_CYCLES)  # type: ignore[no-untyped-call]
        with torch.autocast(device, torch.float16, enabled=loop == "fp16"):
            mean = forward(x, y)[0]
        if loop == "nan" and number % 23 == 22:
            # The loss is finite, and one value of the gradient is not.
            mean = mean + (model.wide.weight[7, 7] * 0).sqrt()
        return mean, len(y)

    loading: dict[str, Any] = {"pin_memory": is_card, "num_workers": 2 if loop == "workers" else 0}
    side = torch.cuda.Stream() if loop == "side_stream" and is_card else None  # type: ignore[no-untyped-call]
    if side:
        torch.cuda.synchronize()
    with torch.cuda.stream(side) if side else nullcontext():
        for _ in optimizer.minimize(loss, DATA, BATCH, loss_scale=2.0**20 if loop == "fp16" else 1.0, **loading):
            number += 1
            if loop == "moved" and number % 7 == 0:
                model.cpu().to(device)
            if loop == "held_out" and number % 5 == 0:
                with torch.inference_mode():
                    optimizer.report_held_out_loss(model(X[:BATCH].to(device), Y[:BATCH].to(device))[0])
            if volunteer.is_done(optimizer):
                break
    return optimizer


def _with_trainer(volunteer: Volunteer) -> swarmstep.Optimizer:
    import transformers
    from swarmstep.frameworks.transformers import Trainer

    class Watch(transformers.TrainerCallback):
        def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
            control.should_training_stop |= volunteer.is_done(trainer.swarm)

    def collate(rows: list[tuple[Tensor, Tensor]]) -> dict[str, Tensor]:
        return dict(zip(["x", "labels"], default_collate(rows), strict=True))

    arguments = transformers.TrainingArguments(
        str(volunteer.settings["folder"] / "trainer"),
        max_steps=10**6,
        per_device_train_batch_size=BATCH,
        fp16=volunteer.loop.endswith("fp16"),
        max_grad_norm=0,
        save_strategy="no",
        use_cpu=volunteer.device == "cpu",
        disable_tqdm=True,
    )
    joining: dict[str, Any] = {"invitation": volunteer.invitation, "peer": volunteer.settings}
    trainer = Trainer(volunteer.model, arguments, collate, DATA, callbacks=[Watch()], **joining)
    trainer.train()
    return trainer.swarm


def _with_lightning(volunteer: Volunteer) -> swarmstep.Optimizer:
    import lightning
    from swarmstep.frameworks.lightning import Trainer

    class Module(lightning.LightningModule):
        def __init__(self) -> None:
            super().__init__()
            self.net = volunteer.model

        def training_step(self, batch: list[Tensor]) -> Any:
            self.log("loss", loss := self.net(*batch)[0])
            return loss

        def on_train_batch_end(self, *_: Any) -> None:
            trainer.should_stop |= volunteer.is_done(trainer.swarm)

        def configure_optimizers(self) -> torch.optim.Optimizer:
            return torch.optim.AdamW(self.parameters())

    quiet: dict[str, Any] = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = Trainer(
        accelerator=volunteer.device,
        devices=1,
        max_epochs=-1,
        precision="16-mixed" if volunteer.loop.endswith("fp16") else None,
        invitation=volunteer.invitation,
        peer=volunteer.settings,
        **quiet,
    )
    trainer.fit(Module(), DataLoader(DATA, BATCH, shuffle=True))
    return trainer.swarm
