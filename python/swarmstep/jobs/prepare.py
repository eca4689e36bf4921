"""What `swarmstep init` does with the [job] table. crates/organiser/src/recipe/job.rs calls this."""

import ast
import json
import os
import re
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from ..errors import JobError, SwarmstepError
from . import description, extras, other_text, texts, tokenizing
from .description import INDEX_FILE, MAX_JOB_BYTES, Index, Job, LanguageModel, Script
from .sources import NotThere, Unavailable, is_url, read, url_of
from .sources import read_index as fetch_index
from .terminal import first_line, say

_KEYS = ("model", "config", "shards", "sources", "script")


class _Refusal(Exception):
    """The key that is to blame, and what is wrong with it."""


@dataclass
class _Tensors:
    """What the job's model says of its tensors."""

    roles: dict[str, Any]
    unreached: list[str]


@contextmanager
def _blaming(key: str) -> Iterator[None]:
    try:
        yield
    except (SwarmstepError, OSError) as error:
        raise _Refusal(key, first_line(error)) from error


def answer(request: str) -> str:
    """Describes the job, and writes the first weights if the request says where."""
    asked = json.loads(request)
    try:
        job, tensors = _prepare(asked["table"], folder := Path(asked["folder"]), asked["weights"], asked.get("seed", 0))
        if isinstance(job, LanguageModel) and (given := asked.get("given_weights")):
            _refuse_quantized(given)
        if isinstance(job, LanguageModel):
            with _blaming("shards"):
                _try_publishing(job, folder)
        if len(text := description.write(job)) > MAX_JOB_BYTES:
            raise _Refusal("shards", "the job is over 8 MB: use a larger --shard-size, or a shorter script")
    except _Refusal as refusal:
        return json.dumps({"key": refusal.args[0], "problem": refusal.args[1]})
    rows = job.index.rows if isinstance(job, LanguageModel) else None
    return json.dumps({"description": text, "rows": rows, "tensors": asdict(tensors)})


def check_part(request: str) -> str:
    """The script, the sources or the added data of an amendment, as the job would have them. Both are JSON."""
    asked = json.loads(request)
    if "script" in asked:
        return json.dumps(_script(Path(asked["script"])).text)
    sources = [_source(source, Path()) for source in asked["sources"] or [asked["added"]]]
    if any("\n" in source or "\r" in source for source in sources):
        raise JobError("a source cannot have a line break")
    extras.require(*extras.FOR_MODELS)
    job = description.read(asked["job"])
    assert isinstance(job, LanguageModel)
    if "added" not in asked:
        for source in sources:
            check_source(source, job.index)
        return json.dumps(sources)
    index = read_index(folder := Path(asked["added"]))
    if (folder / INDEX_FILE).stat().st_size > MAX_JOB_BYTES:
        raise JobError(f"the index in {folder} is over 8 MB: use a larger --shard-size")
    other_text.check(index, folder, job)
    for source in sources:
        check_source(source, index, is_added=True)
    if not any(map(is_url, sources)):
        say(f"Note: --sources has no URL, so volunteers who cannot read {sources[0]} need a copy, and --shards.")
    return json.dumps([index.rows, list(bytes.fromhex(index.digest())), sources])


def _prepare(table: dict[str, Any], folder: Path, weights: str | None, seed: int) -> tuple[Job, _Tensors]:
    for key, value in table.items():
        if key not in _KEYS:
            raise _Refusal(key, f"[job] has no `{key}`, only {', '.join(_KEYS)}: the run's own keys go above it")
        if key == "sources" and not (value and isinstance(value, list) and all(isinstance(it, str) for it in value)):
            raise _Refusal(key, "`sources` must be a list of URLs or folders")
        if key != "sources" and not isinstance(value, str):
            raise _Refusal(key, f"`{key}` must be text, in quotes")
    if "script" in table:
        if len(table) > 1:
            raise _Refusal("script", "a job with a `script` has no other key")
        with _blaming("script"):
            return _script(folder / table["script"]), _Tensors({}, [])
    if "shards" not in table or ("model" in table) == ("config" in table):
        raise _Refusal("config", "[job] needs `shards` and one of `model` and `config`, or else a `script`")
    return _language_model(table, folder, weights, seed)


def _script(path: Path) -> Script:
    with texts.opened(path) as file:
        text = file.read()
    try:
        statements = ast.parse(text, path.name).body
    except (SyntaxError, ValueError) as error:
        raise JobError(f"the script is no Python: {error}") from error
    if not any(isinstance(it, ast.FunctionDef) and it.name == "train" for it in statements):
        raise JobError(f"{path} must define train(invitation, **settings)")
    return Script(path.name, text)


def _language_model(table: dict[str, Any], folder: Path, weights: str | None, seed: int) -> tuple[Job, _Tensors]:
    with _blaming("shards"):
        index = read_index(folder / table["shards"])
        if not index.largest_token:
            raise JobError("every token in the shards is 0: make them again, with a tokenizer that has its files")
    with _blaming("sources"):
        sources = [_source(source, folder) for source in table.get("sources", [table["shards"]])]
        extras.require(*extras.FOR_MODELS)
        for source in sources:
            check_source(source, index)

    key = "model" if "model" in table else "config"
    with _blaming(key):
        os.environ["USE_HUB_KERNELS"] = "0"
        import torch

        from ..model import roles
        from ..model.inventory import Inventory
        from ..model.weights import save_weights
        from . import configs, generation, models, objective, proof

        name = _path_or_name(table[key], folder)
        given, loads = read_config(name), key == "model" and weights is not None
        if loads and given.get("quantization_config"):
            raise JobError(f"{name} is quantized, and a run trains whole weights: name the model that it was made from")
        # With its defaults written out, since a volunteer's version of transformers may have others.
        config = configs.configure(plain := configs.plain(given))
        with _blaming("shards"):
            models.check_rows(config, index)
            if key == "model":
                _check_tokenizer(name, index, folder)
        torch.manual_seed(seed)
        model = models.load(name, config) if loads else models.build(config)
        if weights is not None:
            save_weights(model, weights)
        proof.check_training(model, index)
        writes = generation.read(name, given) if key == "model" else None
        job = LanguageModel(objective.with_all_terms(model, plain, index), index, sources, writes)
        roles_by_name, unreached = roles.of_each(Inventory(model)), objective.unreached(model, job.config, index)
        # A published file may be of the model without its head.
        prefix = f"{model.base_model_prefix}."
        tensors = _Tensors(
            {name.removeprefix(prefix): role for name, role in roles_by_name.items()} | roles_by_name,
            [*unreached, *(name.removeprefix(prefix) for name in unreached)],
        )
    if not any(map(is_url, sources)):
        say(f"Note: `sources` has no URL, so volunteers who cannot read {sources[0]} need a copy, and --shards.")
    return job, tensors


def _try_publishing(job: LanguageModel, folder: Path) -> None:
    """So that the organiser learns before anybody trains of a tokenizer that `export --hf` would refuse."""
    from . import configs, drafts

    try:
        tokenizer = tokenizing.named(_path_or_name(job.index.tokenizer, folder)).saved()
    except JobError:
        return say(f"Note: the shards' tokenizer, {job.index.tokenizer}, is not here. `export --hf` will need it.")
    with tempfile.TemporaryDirectory() as draft:
        drafts.save_tokenizer(tokenizer, configs.configure(job.config), Path(draft))


def _path_or_name(name: str, folder: Path) -> str:
    return str(local) if (local := folder / name).exists() else name


def _check_tokenizer(model: str, index: Index, folder: Path) -> None:
    """Raises unless the tokens mean to these trained weights what they stand for in the text."""
    try:
        own = tokenizing.named(model)
    except JobError:
        say(f"Note: {model} has no tokenizer to compare with, so see that {index.tokenizer} is the one it learned.")
        return
    advice = f"make them again, with --tokenizer {model}"
    theirs = _path_or_name(index.tokenizer, folder)
    try:
        used = index.vocabulary or tokenizing.named(theirs).vocabulary(index.largest_token)
    except JobError as error:
        raise JobError(f"the shards' tokenizer, {index.tokenizer}, is not there to compare: {advice}") from error
    if used != own.vocabulary(index.largest_token):
        raise JobError(f"the shards' tokens are from {index.tokenizer}, and mean other things to the model: {advice}")
    if index.start is None and own.start:
        say(f"Note: these shards are older, and lack the start token that the model expects: better {advice}.")
    elif index.start is not None and index.start != list(own.start):
        raise JobError(f"the shards' documents do not begin as the model's own tokenizer begins them: {advice}")


def _refuse_quantized(path: str) -> None:
    from safetensors import SafetensorError, safe_open

    # `init` itself says what is wrong with a file that cannot be read.
    with suppress(OSError, SafetensorError), safe_open(path, "pt") as file:
        for name in file.keys():  # noqa: SIM118
            if name.endswith("weight") and file.get_slice(name).get_dtype() not in ("F64", "F32", "F16", "BF16"):
                advice = "name the weights that it was made from"
                raise _Refusal("", f"{name} in {path} is quantized, and a run trains whole weights: {advice}")


def _source(source: str, folder: Path) -> str:
    if is_url(source):
        try:
            url_of(source, INDEX_FILE)
        except ValueError as error:
            raise JobError(f"nothing can be fetched from {source!r}: {error}") from error
        return source
    # A full path may be that of a folder which only the volunteers have.
    if "://" in source or not (Path(source).is_absolute() or (folder / source).is_dir()):
        raise JobError(f"there is no folder {source}, and a URL must begin with https:// or http://")
    return str((folder / source).resolve())


def check_source(source: str, index: Index, is_added: bool = False) -> None:
    """Fetches the last shard by name, which an unfinished upload lacks. Raises if the source answers without it."""
    if not is_url(source) and not Path(source).is_dir():
        say(f"Note: this machine has no folder {source}, so see that the volunteers' machines do.")
        return
    try:
        read(index, index.hashes.index(max(index.hashes)), source)
        if is_added:
            fetch_index(index.digest(), source)
    except NotThere as problem:
        advice = "copy the whole folder of shards there first, and name the place of the plain files"
        if (mended := re.sub(r"/(blob|tree|raw)/", "/resolve/", source, count=1)) != source and is_url(source):
            advice += f". On the model hub that is {mended}"
        raise JobError(f"volunteers could get no shard from {source}, as {problem}: {advice}") from problem
    except Unavailable as problem:
        say(f"Note: no shard could be fetched from {source} just now ({problem}). Check it before you invite anybody.")


def check_tensors(job_text: str, run_text: str) -> None:
    """Raises unless the model that a volunteer builds from the charter has just the charter's tensors."""
    if isinstance(job := description.read(job_text), LanguageModel):
        from ..model import matching
        from ..model.inventory import Inventory
        from ..model.local_model import LocalModel
        from ..peer.member import _run
        from . import models

        model, run = models.build(models.configure(job.config)), _run(run_text)
        if unused := matching.match(Inventory(model), run).unused:
            raise JobError(f"the model has no use for {unused[0]}: name the config that the weights were trained with")
        models.expect_frozen_tensors()
        LocalModel(model, run)


def read_index(folder: Path) -> Index:
    if folder.is_file():
        raise JobError(f"{folder} is a file: name the folder that `swarmstep shard` makes of it")
    try:
        return Index(**_json(folder / INDEX_FILE))
    except (TypeError, ValueError) as error:
        raise JobError(f"{folder / INDEX_FILE} is not as `swarmstep shard` wrote it") from error


def read_config(name: str) -> dict[str, Any]:
    from transformers.utils.hub import cached_file

    if name.endswith(".json") or Path(name).is_file():
        return _json(Path(name))
    return _json(Path(name, "config.json") if Path(name).is_dir() else Path(cached_file(name, "config.json") or name))


def _json(path: Path) -> dict[str, Any]:
    with texts.opened(path) as file:
        text = file.read()
    try:
        return dict(json.loads(text))
    except (TypeError, ValueError) as error:
        raise JobError(f"{path} is no JSON object: {error}") from error
