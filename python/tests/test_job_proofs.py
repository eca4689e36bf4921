"""`init` signs only a job that is plain data, and that a volunteer can train rightly."""

import json
import math
import os
import warnings
from unittest import mock

import pytest
import swarmstep
import torch
from safetensors.torch import load_file, save_file
from swarmstep import _core
from swarmstep.jobs import description, machine, models, prepare, shard, train
from test_train import CONFIG, MODEL_JOB, ON_LOOPBACK, RUN, TEXT, prepared
from transformers import GPT2Tokenizer

SIZES = {"vocab_size": 128, "hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1}
SIZES |= {"num_attention_heads": 2, "num_key_value_heads": 2}
LLAMA = SIZES | {"model_type": "llama"}
BART = {"model_type": "bart", "vocab_size": 128, "d_model": 32, "decoder_layers": 1, "decoder_ffn_dim": 32}


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "text.txt").write_text(TEXT * 200)
    shard.main([str(tmp_path / "text.txt"), "--tokenizer=bytes", "--length=16", f"--out={tmp_path}/shards"])
    return tmp_path


def answer(folder, config, **table):
    (folder / "config.json").write_text(json.dumps(config))
    torch.manual_seed(0)
    return prepared(folder, config="config.json", **table)


def signed(folder, config):
    """The config as a volunteer makes it from the charter."""
    return models.configure(description.read(answer(folder, config)["description"]).config)


@pytest.mark.parametrize(
    ("config", "words"),
    [
        (BART, "not that of the next token"),
        (SIZES | {"model_type": "bert"}, "sees the tokens"),
        # RoBERTa's positions begin at 2.
        (SIZES | {"model_type": "roberta", "is_decoder": True, "max_position_embeddings": 16}, "a row of 16"),
    ],
)
def test_a_model_that_would_not_learn_the_next_token_is_refused(folder, config, words):
    assert words in answer(folder, config)["problem"]


@pytest.mark.parametrize(
    "kind",
    [
        {"model_type": "bert", "is_decoder": True},
        {"model_type": "mixtral", "output_router_logits": True, "router_aux_loss_coef": 1.0},
    ],
)
def test_a_decoder_and_a_routers_loss_are_taken(folder, kind):
    assert signed(folder, SIZES | kind).model_type == kind["model_type"]


def test_the_charter_keeps_infinity_private_fields_older_spellings_and_undeclared_numbers(folder):
    mamba = SIZES | {"model_type": "mamba2", "num_heads": 4, "head_dim": 16, "n_groups": 1, "chunk_size": 16}
    assert list(signed(folder, mamba).time_step_limit) == [0, math.inf]
    assert signed(folder, SIZES | {"model_type": "opt", "_remove_final_layer_norm": True})._remove_final_layer_norm
    older = {"rope_theta": 500.0, "rope_scaling": {"type": "linear", "factor": 2.0}, "head_dim": 8}
    qwen = signed(folder, SIZES | {"model_type": "qwen2"} | older)
    assert (qwen.rope_parameters["rope_theta"], qwen.rope_parameters["factor"], qwen.head_dim) == (500, 2, 8)


@pytest.mark.parametrize(
    "keys",
    [
        {"attribute_map": {"note": "_attn_implementation"}, "note": "./mine"},
        {"a_key_of_next_year": "./mine"},
        {"per_layer_config": {"0": {"intermediate_size": 64, "note": "./mine"}}, "note": "other"},
    ],
)
def test_no_undeclared_text_reaches_a_model_at_any_depth(keys):
    alone = models.configure(LLAMA | keys)
    inner = models.configure({"model_type": "fuyu", "text_config": LLAMA | keys}).text_config
    assert "./mine" not in repr([vars(alone), vars(inner)])


@pytest.fixture
def base(folder):
    """The tensors of a model that is saved in `base`."""
    models.build(models.configure(LLAMA)).save_pretrained(folder / "base")
    return {name: tensor.clone() for name, tensor in load_file(folder / "base/model.safetensors").items()}


def test_a_checkpoint_is_refused_if_it_is_quantized_or_has_other_tensors(folder, base):
    def refusal(tensors):
        save_file(tensors, folder / "base/model.safetensors", {"format": "pt"})
        return prepared(folder, model="base")["problem"]

    assert "lacks" in refusal({f"_orig_mod.{name}": tensor for name, tensor in base.items()})
    assert "lm_head.weight_scale" in refusal(base | {"lm_head.weight_scale": torch.ones(1)})
    (folder / "base/config.json").write_text(json.dumps(LLAMA | {"quantization_config": {"quant_method": "fp8"}}))
    assert "is quantized" in refusal(base)


def test_an_index_may_name_only_safetensors(folder, base):
    (folder / "base/model.safetensors").rename(folder / "base/part.safetensors")
    torch.save(base, folder / "base/part.bin")

    def with_index_of(name):
        index = {"metadata": {}, "weight_map": dict.fromkeys(base, name)}
        (folder / "base/model.safetensors.index.json").write_text(json.dumps(index))
        return prepared(folder, model="base")

    assert "its index names part.bin" in with_index_of("part.bin")["problem"]
    assert with_index_of("part.safetensors")["rows"]
    first = load_file(folder / "first")
    assert all(first[name].equal(tensor) for name, tensor in base.items())


def test_weights_that_do_not_fit_the_jobs_model_are_refused(folder, capfd):
    (folder / "config.json").write_text(json.dumps(CONFIG))
    (folder / "run.toml").write_text('weights = "own.safetensors"\n' + RUN + MODEL_JOB)
    for layers in (2, 1):
        swarmstep.save_weights(models.build(models.configure(CONFIG | {"n_layer": layers})), folder / "own.safetensors")
        code = _core.command(["swarmstep", "init", f"{folder}/run.toml", f"--dir={folder}/run"])
        assert (code == 0) == (folder / "run").exists() == (layers == 1)
    assert "transformer.h.1" in capfd.readouterr().err


@pytest.mark.parametrize(
    "source", ["example.org/shards", "https:/example.org", "http://", "http://a:b/", "http://me:pw@a/", "http://a/#b"]
)
def test_a_source_from_which_nothing_could_be_fetched_is_refused(folder, source):
    assert answer(folder, CONFIG, sources=[source])["key"] == "sources"


def test_the_attention_masks_in_an_older_checkpoint_are_not_to_spare(folder):
    neo = SIZES | {"model_type": "gpt_neo", "num_layers": 1, "attention_types": [[["global"], 1]]}
    models.build(models.configure(neo)).save_pretrained(folder / "neo")
    tensors = {name: tensor.clone() for name, tensor in load_file(folder / "neo/model.safetensors").items()}
    masks = {f"transformer.h.0.attn.attention.{name}": torch.ones(1) for name in ("bias", "masked_bias")}
    save_file(tensors | masks, folder / "neo/model.safetensors", {"format": "pt"})
    assert "problem" not in prepared(folder, model="neo")


@pytest.mark.parametrize("has_hash", [True, False], ids=["new index", "old index"])
def test_shards_are_signed_only_if_their_tokens_mean_the_same_to_the_model(folder, base, has_hash):
    def problem(name, tokens):
        GPT2Tokenizer({text: token for token, text in enumerate(tokens)}, []).save_pretrained(folder / name)
        out = folder / f"{name}-shards"
        shard.main([str(folder / "ab.txt"), f"--tokenizer={folder / name}", "--length=16", f"--out={out}"])
        if not has_hash:
            index = json.loads((out / "index.json").read_text()) | {"tokenizer": name}
            (out / "index.json").write_text(json.dumps({key: it for key, it in index.items() if key != "vocabulary"}))
        return prepared(folder, model="base", shards=out.name).get("problem")

    (folder / "ab.txt").write_text("abbab" * 100)
    assert problem("base", ["<|endoftext|>", "a", "b"]) is None
    assert problem("extended", ["<|endoftext|>", "a", "b", "c"]) is None
    assert "mean other things" in problem("other", ["<|endoftext|>", "b", "a"])
    assert "from bytes" in prepared(folder, model="base")["problem"]
    with_own_weights = {"table": {"model": "base", "shards": "shards"}, "folder": str(folder), "weights": None}
    assert "from bytes" in prepare.answer(json.dumps(with_own_weights))


def test_what_a_models_code_freezes_stays_frozen_in_its_loaded_weights(folder):
    config = models.configure(SIZES | {"model_type": "afmoe", "num_hidden_layers": 2, "head_dim": 16, "num_experts": 8})
    (built := models.build(config)).save_pretrained(folder / "moe")
    frozen = [
        [key for key, it in model.named_parameters() if not it.requires_grad]
        for model in (built, models.load(str(folder / "moe"), config))
    ]
    assert frozen[0] and frozen[0] == frozen[1]


def init_from(office, folder, weights, config):
    (folder / "config.json").write_text(json.dumps(config))
    (folder / "run.toml").write_text(f'weights = "{weights}"\n' + RUN + MODEL_JOB)
    return _core.command(["swarmstep", "init", f"{folder}/run.toml", f"--dir={office.dir}"])


def with_theta(theta):
    return LLAMA | {"rope_parameters": {"rope_type": "default", "rope_theta": theta}}


def test_a_job_that_begins_from_another_configs_weights_has_its_own_rotary_table(office, folder):
    swarmstep.save_weights(models.build(models.configure(with_theta(10.0))), folder / "old")
    assert init_from(office, folder, "old", with_theta(1e6)) == 0
    model = models.build(models.configure(with_theta(1e6)))
    built = model.model.rotary_emb.inv_freq.clone()
    office.first(model)
    assert torch.equal(model.model.rotary_emb.inv_freq, built)


def test_a_loop_whose_rotary_table_the_run_replaces_is_told_so(office):
    office.init(models.build(models.configure(with_theta(10.0))))
    with pytest.warns(UserWarning, match="inv_freq has replaced"):
        office.first(models.build(models.configure(with_theta(1e6))))


@pytest.mark.parametrize(("name", "words"), [("q_proj", "is quantized"), ("q_norm", "has no use for")])
def test_weights_that_are_quantized_or_have_a_tensor_to_spare_are_refused(office, folder, capfd, name, words):
    odd = torch.ones(32, 32, dtype=torch.int8 if name == "q_proj" else torch.float32)
    tensors = models.build(models.configure(LLAMA)).state_dict() | {f"model.layers.0.self_attn.{name}.weight": odd}
    save_file(tensors, folder / "odd", {"format": "pt"})
    assert init_from(office, folder, "odd", LLAMA) != 0
    assert words in capfd.readouterr().err


MIXTURES = {
    "mixtral": {"num_local_experts": 4, "router_aux_loss_coef": 1000.0, "output_router_logits": False},
    "qwen3_moe": {"num_experts": 4, "moe_intermediate_size": 16, "router_aux_loss_coef": 1000.0},
    "jetmoe": {"kv_channels": 8, "num_attention_heads": 4, "aux_loss_coef": 1000.0},
}


@pytest.mark.parametrize("kind", MIXTURES)
def test_a_mixtures_balancing_loss_reaches_its_routers_but_not_its_held_out_loss(folder, kind):
    model = models.build(signed(folder, SIZES | {"model_type": kind, "num_experts_per_tok": 2} | MIXTURES[kind]))
    machine.loss_of(model, rows := torch.randint(128, (2, 16))).backward()
    routers = [it for name, it in model.named_parameters() if ".gate." in name or ".router." in name]
    assert routers and all(it.grad.norm() > 1 for it in routers)
    assert machine.next_token_loss(model, rows).item() == pytest.approx(math.log(128), rel=0.05)


@pytest.mark.parametrize(
    ("config", "words"),
    [
        (LLAMA | {"z_loss_coef": 0.1}, "`z_loss_coef` is left out"),
        (SIZES | {"model_type": "qwen3_moe", "mlp_only_layers": [0]}, "`router_aux_loss_coef` is left out"),
        (SIZES | {"model_type": "mixtral", "router_aux_loss_coef": 0.0}, "no balancing loss"),
        (LLAMA | {"num_nextn_predict_layers": 1}, "`num_nextn_predict_layers` is left out"),
    ],
)
def test_a_term_that_the_model_does_not_compute_is_named_and_left_out(folder, capsys, config, words):
    model = models.build(signed(folder, config))
    assert words in capsys.readouterr().err and not getattr(model.config, "output_router_logits", False)


def test_tensors_that_text_does_not_reach_are_named_and_stay_as_they_are(office, folder, capfd):
    (folder / "config.json").write_text(json.dumps(CONFIG | {"add_cross_attention": True}))
    (folder / "run.toml").write_text(RUN + MODEL_JOB)
    assert _core.command(["swarmstep", "init", f"{folder}/run.toml", f"--dir={office.dir}"]) == 0
    assert "no gradient to transformer.h.*.crossattention, transformer.h.*.ln_cross_attn." in capfd.readouterr().err
    with mock.patch.dict(os.environ), warnings.catch_warnings():
        warnings.filterwarnings("error", ".* is frozen in the run")
        train.main([f"--dir={office.first_folder}", "--yes", "--max-monthly=none", "--until-epoch=2", *ON_LOOPBACK])
    run = office.first().run
    assert all("cross" in it.name for it in run.fixed) and not any("cross" in it.name for it in run.tensors)


def test_layers_that_are_dropped_at_random_are_trained(folder):
    config = SIZES | {"model_type": "opt", "ffn_dim": 32, "num_hidden_layers": 8, "layerdrop": 0.5}
    assert answer(folder, config)["tensors"]["unreached"] == []
