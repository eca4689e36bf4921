"""Writes a run's model as a folder for `from_pretrained`. crates/cli/src/export/published.rs calls this."""

import copy
import functools
import json
import os
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Any

from .. import _core
from ..errors import JobError
from . import description, extras, model_card, prepare, tokenizing
from .description import Index, LanguageModel
from .terminal import say


def check(request: str) -> None:
    """Raises if the folder could not be written."""
    _parts(**json.loads(request))


def write(request: str) -> None:
    from . import drafts, generation, models

    asked = json.loads(request)
    (config, tokenizer, settings), out = _parts(**asked["model"]), Path(asked["out"])
    model = models.exported(copy.deepcopy(config), Path(asked["weights"]))
    model.generation_config = generation.for_publishing(model.config, tokenizer, settings)
    with tempfile.TemporaryDirectory(".unfinished", dir=out) as draft:
        drafts.save_tokenizer(tokenizer, model.config, Path(draft))
        drafts.save_model(model, tokenizer.pad_token_id, Path(draft))
        card = model_card.text(asked["facts"], config.model_type, model.num_parameters(), out.resolve().name)
        Path(draft, "README.md").write_text(card, "utf-8")
        mode = Path(draft, "README.md").stat().st_mode
        # The config comes last, since nothing loads without it.
        for file in sorted(Path(draft).iterdir(), key=lambda it: it.name == "config.json"):
            if file.is_file():
                # safetensors makes a file that only its owner can read.
                file.chmod(mode)
                with file.open("ab") as opened:
                    os.fsync(opened.fileno())
            file.replace(out / file.name)
    _core.sync_name(out / "config.json")


@functools.cache
def _parts(job: str | None, config: str | None, tokenizer: str | None) -> tuple[Any, Any, dict[str, Any] | None]:
    """The config for those who use the model, its tokenizer, and the settings with which its base writes."""
    extras.require(*extras.FOR_MODELS)
    os.environ["USE_HUB_KERNELS"] = "0"
    from . import configs

    if isinstance(signed := job and description.read(job), LanguageModel):
        if config:
            raise JobError("this run's job has the model's config, so leave out --config")
        settings, loaded = signed.config, _runs_tokenizer(signed.index, tokenizer)
        writes = signed.generation or _generation_beside(tokenizer or signed.index.tokenizer, settings, loaded)
    elif config:
        settings, base = prepare.read_config(config), str(Path(config).parent) if Path(config).is_file() else config
        loaded = tokenizing.named(tokenizer or base).saved()
        writes = _generation_beside(base, settings, loaded)
    else:
        raise JobError("this run has no language model under [job], so name the model's config with --config")
    parsed = configs.configure(settings)
    for part in parsed, parsed.get_text_config():
        # Only the balancing loss needs them.
        if getattr(part, "output_router_logits", False):
            part.output_router_logits = False
    return parsed, loaded, writes


def _generation_beside(name: str, config: dict[str, Any], tokenizer: Any) -> dict[str, Any] | None:
    """For a job that does not say. The run's base is taken to be a model of its kind that has its tokenizer."""
    from . import generation

    with suppress(JobError, OSError):
        theirs = {} if name == "bytes" else prepare.read_config(name)
        is_of_its_kind = theirs.get("model_type") == config.get("model_type", "")
        if is_of_its_kind and tokenizing.are_alike(tokenizer, tokenizing.named(name).saved()):
            return generation.read(name, theirs)
    return None


def _runs_tokenizer(index: Index, name: str | None) -> Any:
    advice = "give --tokenizer the folder or the name of the one that the shards were made with"
    try:
        found = tokenizing.named(name or index.tokenizer)
    except JobError as error:
        raise JobError(f"{error}. To mend that, {advice}") from error
    if index.vocabulary is None:
        say(f"Note: the run's shards are too old to show that {name or index.tokenizer} is their tokenizer.")
    elif found.vocabulary(index.largest_token) != index.vocabulary or index.tokenizer_hash not in (None, found.hash()):
        raise JobError(f"{name or index.tokenizer} is not the run's tokenizer: {advice}")
    return found.saved()
