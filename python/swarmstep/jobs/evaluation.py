"""The loss of exported weights on held-out shards. crates/cli/src/eval.rs calls this."""

import functools
import glob
import json
import os
from itertools import chain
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
    facts, shards = [_facts_of(file, asked["run"]) for file in files], Path(asked["held_out"])
    os.environ["USE_HUB_KERNELS"] = "0"
    import torch

    from . import held_out, machine, models, other_text, prepare

    rows, known = held_out.read_rows(shards, job, asked["rows"]), other_text.added_in(asked["folder"])
    # A state from before a data set was added has not been trained on that.
    in_files = (json.loads(it.get("swarmstep.settings", "{}")).get("added", known) for it in facts)
    added = {it["index"]: it for it in chain(*in_files)}
    added |= {it["index"]: it for it in known if it["index"] in added}
    other_text.check_not_added(prepare.read_index(shards), shards, list(added.values()))
    find_device, length = functools.cache(machine.find_device), job.index.tokens_per_row
    for epoch, file in zip((it["swarmstep.epoch"] for it in facts), files, strict=True):
        model: torch.nn.Module = models.exported(models.configure(job.config), file)
        model.to(device := find_device(asked["device"]))
        with torch.no_grad():
            batches = torch.split(rows, max(1, _TOKENS_AT_ONCE // length))
            loss = sum(len(it) * float(machine.next_token_loss(model, it.to(device))) for it in batches) / len(rows)
        del model
        perplexity, amount = torch.tensor(loss).exp(), f"{len(rows):,} rows of {length:,} tokens"
        print(f"epoch {epoch}: held-out loss {loss:.4f}, perplexity {perplexity:.2f}, on {amount}", flush=True)


def _facts_of(file: Path, run: str) -> dict[str, str]:
    from safetensors import SafetensorError, safe_open

    try:
        with safe_open(file, "np") as opened:
            facts: dict[str, str] = opened.metadata() or {}
    except (OSError, SafetensorError) as error:
        raise JobError(f"cannot read {file} ({error}): name files that `swarmstep export` has written") from error
    if facts.get("swarmstep.run") != run:
        raise JobError(f"{file} is not a file that `swarmstep export` has written for this run")
    return facts
