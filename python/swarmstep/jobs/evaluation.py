"""The loss of exported weights on held-out shards. crates/cli/src/eval.rs calls this."""

import functools
import glob
import json
import os
from pathlib import Path

from ..errors import JobError
from . import description, extras
from .description import LanguageModel

_TOKENS_AT_ONCE = 2048


def evaluate(request: str) -> None:
    """Prints a line for each file. With none it only checks the rest."""
    asked = json.loads(request)
    if not isinstance(job := asked["job"] and description.read(asked["job"]), LanguageModel):
        raise JobError("this run has no language model under [job], so export it, and evaluate it with your own code")
    extras.require(*extras.FOR_MODELS)
    files = [Path(it) for word in asked["files"] for it in sorted(glob.glob(word)) or [word]]
    epochs = [_epoch_of(file, asked["run"]) for file in files]
    os.environ["USE_HUB_KERNELS"] = "0"
    import torch

    from . import held_out, machine, models

    rows = held_out.read_rows(Path(asked["held_out"]), job, asked["rows"])
    find_device, length = functools.cache(machine.find_device), job.index.tokens_per_row
    for epoch, file in zip(epochs, files, strict=True):
        model: torch.nn.Module = models.exported(models.configure(job.config), file)
        model.to(device := find_device(asked["device"]))
        with torch.no_grad():
            batches = torch.split(rows, max(1, _TOKENS_AT_ONCE // length))
            loss = sum(len(it) * float(machine.next_token_loss(model, it.to(device))) for it in batches) / len(rows)
        del model
        perplexity, amount = torch.tensor(loss).exp(), f"{len(rows):,} rows of {length:,} tokens"
        print(f"epoch {epoch}: held-out loss {loss:.4f}, perplexity {perplexity:.2f}, on {amount}", flush=True)


def _epoch_of(file: Path, run: str) -> str:
    from safetensors import SafetensorError, safe_open

    try:
        with safe_open(file, "np") as opened:
            facts: dict[str, str] = opened.metadata() or {}
    except (OSError, SafetensorError) as error:
        raise JobError(f"cannot read {file} ({error}): name files that `swarmstep export` has written") from error
    if facts.get("swarmstep.run") != run:
        raise JobError(f"{file} is not a file that `swarmstep export` has written for this run")
    return facts["swarmstep.epoch"]
