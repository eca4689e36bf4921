"""`export --hf` writes a model that others can load, and `eval` gives the loss of any checkpoint."""

import json
import re
import shutil
import subprocess

import pytest
import torch
from markdown_it import MarkdownIt
from runs import COMMAND, command, wait_until
from safetensors.torch import load_file, save_file
from swarmstep.errors import JobError
from swarmstep.jobs import configs, description, model_card, models, prepare, publishing
from swarmstep.jobs.prepare import read_index
from test_data_sets import save_tokenizer, shards_of, tokens_of
from test_train import CONFIG, MODEL_JOB, ON_LOOPBACK, RUN, TEXT, attempt, materials  # noqa: F401
from transformers import AutoModelForCausalLM, AutoTokenizer, GenerationConfig, pipeline

FACTS = {"name": "foxes", "run": "1", "epoch": 2, "seal": "3", "is_saved": True, "credits": None}


def test_a_finished_run_is_evaluated_at_any_checkpoint_and_published_with_its_credits(office, materials):  # noqa: F811
    keys = 'checkpoint_every = 10\nschedule = { decay = "linear", decay_epochs = 43 }\n'
    (materials / "run.toml").write_text(keys + RUN + MODEL_JOB)
    (materials / "other.txt").write_text("the lazy fox jumps over the quick dog\n" * 200)
    command("shard", materials / "other.txt", "--tokenizer=bytes", "--length=16", f"--out={materials}/held")
    command("init", materials / "run.toml", "--dir", office.dir)
    first = office.first()
    office.join("helper", first.address)
    wait_until(lambda: first.status()["peers_online"] == 2)
    words = ["train", office.invite("_ada_", first.address), "--yes", "--max-monthly=none", "--batch-size=4"]
    ada = office.spawn(COMMAND, *words, f"--dir={materials}/ada", *ON_LOOPBACK, stderr=subprocess.STDOUT)
    assert any("stays until the run is closed" in line for line in ada.stdout)
    last = wait_until(lambda: (status := first.status())["saved"] == status["swarm_epoch"] and status["saved"])
    earlier = first.status()["checkpoints"][-2]["epoch"]

    folder, rows = f"--dir={office.first_folder}", torch.tensor(tokens_of(materials / "held")).view(-1, 16)
    evaluate, losses = ["eval", folder, f"--held-out={materials}/held"], []
    for epoch, which in (last, []), (earlier, [f"--epoch={earlier}"]):
        command("export", "--hf", out := materials / f"model-{epoch}", folder, *which)
        losses.append(AutoModelForCausalLM.from_pretrained(out)(input_ids=rows, labels=rows).loss.item())
        said = re.search(rf"epoch {epoch}: held-out loss ([\d.]+), .* on 475 rows", command(*evaluate, *which))
        assert float(said[1]) == pytest.approx(losses[-1], abs=1e-4)
        card, audit = (out / "README.md").read_text(), json.loads(command("audit", "--json", office.first_folder))
        samples = sum(sum(it["samples"].values()) for it in audit["seals"] if it["epoch"] <= epoch)
        assert f"| `_ada_` | {16 * samples:,} | 100.000% |" in card and "do not reach" not in card
        assert not any(str(materials).encode() in it.read_bytes() for it in out.iterdir())
    assert losses[0] != losses[1] and max(losses) < 3
    tokenizer = AutoTokenizer.from_pretrained(out)
    assert tokenizer(f"{TEXT}é")["input_ids"] == list(f"{TEXT}é".encode()) and len(tokenizer) == 256
    written = pipeline("text-generation", model=str(out))("the quick", max_new_tokens=5, do_sample=False)
    assert len(written[0]["generated_text"]) == 14

    assert "is not empty" in attempt("export", "--hf", out, folder).stderr
    assert "`swarmstep shard` makes" in attempt("eval", folder, f"--held-out={materials}/other.txt").stderr
    assert "the run trains on the shards" in attempt("eval", folder, f"--held-out={materials}/shards").stderr
    assert "has written for this run" in attempt(*evaluate, out / "model.safetensors").stderr
    command("export", materials / "last.safetensors", folder)
    command("amend", "--dir", office.dir, "--peer", first.address, "--yes", "--close")
    assert ada.wait() == 0
    first.close()
    for which in ["--offline"], [materials / "last.safetensors"]:
        said = re.search(r"held-out loss ([\d.]+)", command(*evaluate, *which))
        assert float(said[1]) == pytest.approx(losses[0], abs=1e-4)


def publish(folder, config, index, /, **given):
    """Gives the model whose weights it has published."""
    job = index and description.write(description.LanguageModel(configs.plain(config), index, []))
    model = models.build(configs.configure(config)).eval()
    save_file({name: it.clone() for name, it in model.state_dict().items()}, folder / "weights")
    (folder / "model").mkdir(exist_ok=True)
    parts = {"job": job, "config": None, "tokenizer": None} | given
    request = {"model": parts, "facts": FACTS, "weights": f"{folder}/weights", "out": f"{folder}/model"}
    publishing.write(json.dumps(request))
    return model


SMALL = {"vocab_size": 8, "hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "eos_token_id": 7}
SMALL |= {"num_attention_heads": 2, "num_key_value_heads": 2}


@pytest.mark.parametrize(
    "config",
    [
        SMALL | {"model_type": "llama", "tie_word_embeddings": True},
        SMALL | {"model_type": "mixtral", "num_local_experts": 2, "output_router_logits": True},
        SMALL | {"model_type": "qwen2"},
        CONFIG,
    ],
    ids=lambda it: it["model_type"],
)
def test_a_published_model_and_its_tokenizer_give_what_the_runs_did(tmp_path, config):
    save_tokenizer(tmp_path / "words", "<s> $A")
    model = publish(tmp_path, config, shards_of(tmp_path, "shards", "a b c d"))
    loaded, tokenizer = (it.from_pretrained(tmp_path / "model") for it in (AutoModelForCausalLM, AutoTokenizer))
    row = tokenizer("a d c", return_tensors="pt")["input_ids"]
    assert row.tolist() == [[1, 4, 7, 6]] and torch.equal(loaded(row).logits, model(row).logits)
    assert loaded.generation_config.eos_token_id == tokenizer.eos_token_id == 2
    assert loaded.generate(row, max_new_tokens=2).shape[1] > 4
    assert not any(str(tmp_path).encode() in it.read_bytes() for it in (tmp_path / "model").iterdir())


def test_a_tokenizer_that_has_moved_must_be_named_and_another_is_refused(tmp_path):
    save_tokenizer(tmp_path / "words")
    index = shards_of(tmp_path, "shards", "a b c d")
    shutil.move(tmp_path / "words", tmp_path / "moved")
    with pytest.raises(JobError, match="give --tokenizer"):
        publish(tmp_path, CONFIG, index)
    save_tokenizer(tmp_path / "words", tokens=["?", "<s>", "</s>", "[SEP]", *"bacd"])
    with pytest.raises(JobError, match="is not the run's tokenizer"):
        publish(tmp_path, CONFIG, index)
    publish(tmp_path, CONFIG, index, tokenizer=f"{tmp_path}/moved")


def test_a_run_with_a_loop_of_its_own_is_published_with_a_config_that_fits(tmp_path):
    save_tokenizer(tmp_path / "base")
    with pytest.raises(JobError, match="with --config"):
        publish(tmp_path, CONFIG, None)
    (tmp_path / "base/config.json").write_text(json.dumps(CONFIG))
    with pytest.raises(JobError, match="do not fit"):
        publish(tmp_path, CONFIG | {"n_layer": 2}, None, config=f"{tmp_path}/base")
    publish(tmp_path, CONFIG, None, config=f"{tmp_path}/base/config.json")
    name = "transformer.wte.weight"
    assert torch.equal(load_file(tmp_path / "model/model.safetensors")[name], load_file(tmp_path / "weights")[name])


def test_names_stay_text_in_the_card():
    name, volunteers = "<img src=x> [a](http://b) *c* `d` &amp; $e$ #\n---\n- f-g", ["_a_", "www.b.org", "c@d.org"]
    credits = {"summary": "", "tokens_per_row": 2}
    credits["volunteers"] = [{"name": it, "samples": 1, "share": "1%"} for it in volunteers]
    card = model_card.text(FACTS | {"name": name, "credits": credits}, "gpt2", 1, "model").split("---\n", 2)[2]
    spans = [it.children for it in MarkdownIt().enable("table").parse(card) if it.type == "inline"]
    assert [(it.type, it.content) for it in spans[0]] == [("text", " ".join(name.split()))]
    assert [(it.type, it.content) for [it] in spans[-9::3]] == [("code_inline", it) for it in volunteers]


@pytest.mark.parametrize("tokenizer", ["words", "bytes"])
def test_transformers_puts_no_other_tokenizer_in_the_place_of_the_runs(tmp_path, tokenizer, monkeypatch):
    monkeypatch.chdir(tmp_path)
    save_tokenizer(tmp_path / "words")
    (tmp_path / "a.txt").write_text(text := "a b c d a")
    command("shard", "a.txt", f"--tokenizer={tokenizer}", "--length=5", "--out=shards")
    publish(tmp_path, SMALL | {"model_type": "qwen2", "vocab_size": 256}, read_index(tmp_path / "shards"))
    monkeypatch.setattr("transformers.dynamic_module_utils.HF_MODULES_CACHE", str(tmp_path / "modules"))
    for trusts in None, True:
        loaded = AutoTokenizer.from_pretrained(tmp_path / "model", trust_remote_code=trusts)
        tokens = loaded(text)["input_ids"]
        assert tokens == ([4, 5, 6, 7, 4] if tokenizer == "words" else list(text.encode()))
        assert loaded.decode(tokens) == text and len(loaded) == (8 if tokenizer == "words" else 256)


def test_an_output_layer_that_the_run_has_trained_apart_is_published_apart(tmp_path):
    save_tokenizer(tmp_path / "base")
    (tmp_path / "base/config.json").write_text(json.dumps(CONFIG | {"tie_word_embeddings": True}))
    model = publish(tmp_path, CONFIG | {"tie_word_embeddings": False}, None, config=f"{tmp_path}/base")
    loaded, row = AutoModelForCausalLM.from_pretrained(tmp_path / "model"), torch.tensor([[4, 5, 6]])
    assert torch.equal(loaded(row).logits, model(row).logits) and not loaded.config.tie_word_embeddings


@pytest.mark.parametrize("config", [CONFIG, SMALL | {"model_type": "mixtral", "num_local_experts": 2}])
def test_weights_with_the_names_of_a_published_file_are_loaded_too(tmp_path, config):
    (model := models.build(configs.configure(config)).eval()).save_pretrained(tmp_path)
    tensors = {key.removeprefix("transformer."): it for key, it in load_file(tmp_path / "model.safetensors").items()}
    save_file(tensors, tmp_path / "export")
    loaded, row = models.exported(configs.configure(config), tmp_path / "export"), torch.tensor([[4, 5, 6]])
    assert tensors.keys() != model.state_dict().keys() and torch.equal(loaded(row).logits, model(row).logits)


@pytest.mark.parametrize("is_in_config", [False, True])
@pytest.mark.parametrize("is_signed", [False, True])
def test_a_published_model_stops_where_its_base_did(tmp_path, is_in_config, is_signed):
    config = SMALL | {"model_type": "llama", "eos_token_id": 3 if is_in_config else 2}
    base = models.build(configs.configure(config))
    base.generation_config = GenerationConfig(eos_token_id=[3] if is_in_config else [2, 3], do_sample=True, top_k=3)
    base.save_pretrained(tmp_path / "words"), save_tokenizer(tmp_path / "words", sep_token="[SEP]")
    index, given = shards_of(tmp_path, "shards", "a b c d"), {}
    if is_signed:
        request = {"table": {"model": "words", "shards": "shards"}, "folder": str(tmp_path), "weights": None}
        given = {"job": json.loads(prepare.answer(json.dumps(request)))["description"]}
        (tmp_path / "words/generation_config.json").unlink()
    publish(tmp_path, config, index, **given)
    settings = AutoModelForCausalLM.from_pretrained(tmp_path / "model").generation_config
    assert sorted(settings.eos_token_id) == [2, 3] and settings.top_k == 3


def test_settings_that_transformers_reads_but_would_not_write_are_left_out(tmp_path):
    save_tokenizer(tmp_path / "base")
    (tmp_path / "base/config.json").write_text(json.dumps(CONFIG))
    idle = {"length_penalty": 2.0, "early_stopping": True, "output_scores": True, "temperature": 0.5}
    (tmp_path / "base/generation_config.json").write_text(json.dumps(idle | {"repetition_penalty": 1.5}))
    publish(tmp_path, CONFIG, None, config=f"{tmp_path}/base")
    written = json.loads((tmp_path / "model/generation_config.json").read_text())
    assert written["repetition_penalty"] == 1.5 and not idle.keys() & written.keys()


def test_a_kind_of_config_that_must_have_a_start_token_is_published_without_one(tmp_path):
    (tmp_path / "a.txt").write_text("a b c d a")
    command("shard", tmp_path / "a.txt", "--tokenizer=bytes", "--length=5", "--out", tmp_path / "s")
    config = SMALL | {"model_type": "cwm", "vocab_size": 256, "head_dim": 8, "bos_token_id": 1}
    publish(tmp_path, config, read_index(tmp_path / "s"))
    assert AutoModelForCausalLM.from_pretrained(tmp_path / "model").generation_config.bos_token_id is None


def test_a_published_model_whose_tokenizer_has_code_is_the_base_of_another(tmp_path, monkeypatch):
    monkeypatch.setattr("transformers.dynamic_module_utils.HF_MODULES_CACHE", str(tmp_path / "modules"))
    save_tokenizer(tmp_path / "words")
    config = SMALL | {"model_type": "qwen2"}
    publish(tmp_path, config, shards_of(tmp_path, "shards", "a b c d"))
    first = (tmp_path / "model").rename(tmp_path / "first")
    publish(tmp_path, config, None, config=str(first))
    assert AutoTokenizer.from_pretrained(tmp_path / "model", trust_remote_code=True)("a d")["input_ids"] == [4, 7]


@pytest.mark.parametrize("padding", [{}, {"pad_token_id": -1}, {"pad_token_id": 4}])
def test_a_configs_padding_token_is_trained_like_any_other_and_is_not_published_as_padding(tmp_path, padding):
    save_tokenizer(tmp_path / "words")
    config = SMALL | {"model_type": "olmo2"} | padding
    model, row = publish(tmp_path, config, shards_of(tmp_path, "shards", "a b c d")), torch.tensor([[1, 4, 7, 5]])
    model(input_ids=row, labels=row).loss.backward()
    assert model.get_input_embeddings().weight.grad[[1, 4, 7]].any(dim=1).all()
    loaded = AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    assert loaded.config.pad_token_id is None and loaded.generation_config.pad_token_id is None


def test_a_model_that_counts_its_positions_from_the_padding_token_keeps_that(tmp_path):
    save_tokenizer(tmp_path / "words")
    config = SMALL | {"model_type": "roberta", "is_decoder": True}
    model, row = publish(tmp_path, config, shards_of(tmp_path, "shards", "a b c d")), torch.tensor([[1, 4, 7, 5]])
    assert torch.equal(AutoModelForCausalLM.from_pretrained(tmp_path / "model")(row).logits, model(row).logits)
