"""Under Muon, each tensor's rule comes from the module that owns it, and the rates suit the weights."""

import pytest
import swarmstep
import torch
import transformers
from runs import Office, command
from safetensors.torch import load_file, save_file
from swarmstep.model import roles
from swarmstep.model.inventory import Inventory
from torch import nn

SIZES = {"vocab_size": 72, "hidden_size": 32, "intermediate_size": 72, "num_hidden_layers": 1, "head_dim": 16}
SIZES |= {"num_attention_heads": 2, "num_key_value_heads": 2, "num_experts_per_tok": 2, "pad_token_id": 0}
MUON = '[optimizer]\nkind = "muon"\nweight_decay = 0\n[schedule]\nwarmup_epochs = 0\n'


def matrices(transposed=False, each=None):
    return {"matrices": {"transposed": transposed, "each": each}}


def causal(kind, **keys):
    torch.manual_seed(0)
    return transformers.AutoModelForCausalLM.from_config(transformers.AutoConfig.for_model(kind, **SIZES | keys))


def assert_roles(model, expected):
    found = roles.of_each(Inventory(model))
    for ending, role in expected.items():
        assert [it for name, it in found.items() if name.endswith(ending)][-1] == role, ending


DBRX = {"ffn_config": {"ffn_hidden_size": 24, "moe_num_experts": 20}, "d_model": 32, "n_heads": 2, "n_layers": 1}
DBRX["attn_config"] = {"kv_n_heads": 2, "rope_theta": 1e4, "clip_qkv": 8}
FAMILIES = {
    "mixtral": ({"num_local_experts": 20}, {"down_proj": matrices(each=[32, 72]), ".gate.weight": matrices()}),
    "gpt_oss": (
        {"num_local_experts": 20},
        {"down_proj": matrices(True, [72, 32]), "gate_up_proj_bias": "vector", "router.weight": matrices()},
    ),
    "llama4_text": ({}, {"gate_up_proj": matrices(True, [32, 144]), "experts.down_proj": matrices(True, [72, 32])}),
    # Its experts lie end to end in two dimensions.
    "dbrx": (DBRX, {"w1": matrices(each=[24, 32]), "w2": matrices(True, [24, 32]), "router.layer.weight": matrices()}),
    "jetmoe": ({"kv_channels": 16}, {"mlp.output_linear.weight": matrices(each=[32, 72])}),
    # Its vocabulary is as large as its layers are wide.
    "llama": ({}, {"up_proj.weight": matrices(), "embed_tokens.weight": "embedding", "lm_head.weight": "table"}),
    # By its shape alone, this fused projection would pass for an embedding.
    "phi3": ({"intermediate_size": 256}, {"gate_up_proj.weight": matrices(), "qkv_proj.weight": matrices()}),
    "gpt2": ({}, {"c_attn.weight": matrices(True), "wte.weight": "table", "wpe.weight": "table"}),
    "gpt_neox_japanese": ({}, {"embed_out.weight": "table", "query_key_value.weight": matrices()}),
    "cohere": ({"use_qk_norm": True}, {"q_norm.weight": "vector"}),
    # A forward pass for inference rescales its weights.
    "rwkv": ({"num_hidden_layers": 2, "rescale_every": 1}, {"time_mix_key": "vector", "head.weight": "table"}),
    "mamba": ({}, {"A_log": "vector", "conv1d.weight": matrices(each=[1, 4]), "in_proj.weight": matrices()}),
}


@pytest.mark.parametrize("kind", FAMILIES)
def test_the_tensors_of_transformers_models_have_their_modules_roles(kind):
    keys, expected = FAMILIES[kind]
    model = causal(kind, **keys)
    state, random = {name: it.clone() for name, it in model.state_dict().items()}, torch.get_rng_state()
    assert_roles(model, expected)
    assert all(it.training for it in model.modules()) and random.equal(torch.get_rng_state())
    assert all(it.equal(state[name]) for name, it in model.state_dict().items())


class Bank(nn.Module):
    def __init__(self):
        super().__init__()
        shapes = {"a": [20, 32, 48], "b": [20, 32, 48], "plain": [32, 40], "offsets": [20, 48]}
        for name, shape in shapes.items():
            self.register_parameter(name, nn.Parameter(torch.ones(shape)))

    def forward(self, rows):
        hidden = torch.stack([rows @ expert for expert in self.a], -2) + self.offsets
        return torch.einsum("...ei,eoi->...eo", hidden, self.b) @ self.plain


class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.chooser, self.attention = nn.Linear(32, 20), nn.MultiheadAttention(32, 2)
        self.embed_mixer, self.score = nn.Linear(32, 32), nn.Linear(32, 640)
        self.bank = Bank()


def test_a_users_own_modules_have_their_roles_under_any_names():
    layers = {
        "speak": nn.Linear(32, 100),
        "words": nn.Embedding(100, 32),
        "places": nn.Embedding(64, 32),
        "grouped": nn.Conv2d(64, 64, 3, groups=2),
        "depthwise": nn.Conv2d(64, 64, 7, groups=64),
        "long": nn.utils.parametrizations.weight_norm(nn.Conv1d(32, 64, 16)),
        "upward": nn.ConvTranspose2d(64, 32, 3),
        "turned": transformers.Conv1D(48, 32),
        "even": nn.LayerNorm([32, 32]),
        "blocks": nn.ModuleList([Block()]),
    }
    expected = {"speak.weight": "table", "words.weight": "embedding", "places.weight": "table"}
    expected |= {"grouped.weight": matrices(each=[32, 288]), "depthwise.weight": matrices(each=[1, 49])}
    expected |= {"original1": matrices(), "upward.weight": matrices(True), "turned.weight": matrices(True)}
    expected |= {"even.weight": "vector", "chooser.weight": matrices(), "in_proj_weight": matrices()}
    expected |= {"embed_mixer.weight": matrices(), "score.weight": matrices()}
    expected |= {"bank.a": matrices(True, [32, 48]), "bank.b": matrices(each=[32, 48])}
    expected |= {"bank.plain": matrices(True), "bank.offsets": "vector"}
    assert_roles(nn.ModuleDict(layers), expected)
    classifier = nn.Sequential(nn.Linear(32, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 20))
    assert_roles(classifier, {"2.weight": matrices(), "4.weight": "table"})
    square = nn.Sequential(nn.Embedding(64, 64), nn.Linear(64, 64), nn.Linear(64, 64))
    assert_roles(square, {"0.weight": "embedding", "1.weight": matrices(), "2.weight": "table"})


def steps(office):
    """Each tensor's first step, for a gradient of uneven noise."""
    peer, generator = office.first(), torch.Generator().manual_seed(0)
    before, gradient = torch.tensor(peer.parameters), torch.randn(peer.run.size, generator=generator)
    gradient *= torch.rand(peer.run.size, generator=generator).pow(4)
    while peer.epoch == 0:
        peer.step(gradient.numpy(), peer.run.target)
    moved = before - torch.tensor(peer.parameters)
    return {it.name: moved[it.offset : it.offset + it.size].view(it.shape) for it in peer.run.tensors}


@pytest.mark.parametrize(("kind", "inputs"), [("mixtral", -1), ("gpt_oss", -2)])
def test_each_expert_steps_as_a_dense_matrix_does(office, kind, inputs):
    office.init(causal(kind, num_local_experts=16), MUON, codec="f32")
    for expert in steps(office)["model.layers.0.mlp.experts.down_proj"]:
        values = torch.linalg.svdvals(expert)
        assert values.median() > 0.6 * values[0]
        # The weights of each output move by about the rate.
        assert expert.norm(dim=inputs).mean() == pytest.approx(0.02, rel=0.2)


def init(folder, tables=MUON, name="run"):
    recipe = folder / "run.toml"
    recipe.write_text(f'name = "test"\nweights = "weights.safetensors"\ntarget_samples = 16\n{tables}')
    return command("init", recipe, "--dir", folder / name)


def rules(said):
    return sorted(line for line in said.splitlines() if line.startswith(("  muon ", "  adam ")))


def test_an_export_keeps_the_rules_and_only_a_published_file_has_them_guessed(office, tmp_path):
    swarmstep.save_weights(
        nn.ModuleDict({"words": nn.Embedding(99, 32), "all": nn.ModuleList([Block()])}),
        weights := tmp_path / "weights.safetensors",
    )
    said = init(tmp_path)
    assert "stacks of 32 x 48 transposed matrices" in said and "guessed" not in said
    group = '[[group]]\nnames = ["*.bank.a"]\nrule = "{}"'
    assert "2 stacks of 32 x 48 matrices" in init(tmp_path, MUON + group.format("muon"), "turned")
    assert len(rules(init(tmp_path, MUON + group.format("adam"), "by-adam"))) == len(rules(said)) - 1
    office.first()
    command("export", weights, "--dir", office.first_folder, "--newest", "--force")
    again = init(tmp_path, name="again")
    assert rules(again) == rules(said) and "guessed" not in again
    save_file({name: it.clone() for name, it in load_file(weights).items()}, weights)
    assert "guessed from names and shapes" in init(tmp_path, name="published")


def test_a_job_takes_the_roles_from_its_model_and_a_named_model_is_fine_tuned(tmp_path):
    (tmp_path / "text.txt").write_text("0123456789" * 200)
    command("shard", tmp_path / "text.txt", "--tokenizer=bytes", "--length=8", f"--out={tmp_path}/shards")
    causal("phi3", intermediate_size=256).save_pretrained(tmp_path)
    (tmp_path / "model.safetensors").rename(tmp_path / "weights.safetensors")
    said = init(tmp_path, f'{MUON}[job]\nconfig = "config.json"\nshards = "shards"')
    assert "4 matrices at lr 0.02" in said and "guessed" not in said
    (tmp_path / "weights.safetensors").rename(tmp_path / "model.safetensors")
    (tmp_path / "run.toml").write_text(f'name = "a"\ntarget_samples = 16\n{MUON}[job]\nmodel = "."\nshards = "shards"')
    assert "4 matrices at lr 0.002" in command("init", tmp_path / "run.toml", "--dir", tmp_path / "named")
    (tmp_path / "run.toml").write_text('name = "a"\ntarget_samples = 16\n[job]\nmodel = "."\nshards = "shards"')
    assert "go on at lr 0.0001" in command("init", tmp_path / "run.toml", "--dir", tmp_path / "adamw")


def with_trained_gains(model):
    with torch.no_grad():
        for gain in (it for it in model.parameters() if it.ndim == 1):
            gain += torch.rand_like(gain) / 10
    return model


@pytest.mark.parametrize("kind", ["gpt2", "llama"])
def test_muons_default_rate_suits_the_weights_and_a_recipe_that_is_used_again_keeps_it(office, tmp_path, kind):
    for model, rate in (causal(kind), 0.02), (with_trained_gains(causal(kind)), 0.002):
        (own := Office(tmp_path / str(rate), office.cleanup)).folder.mkdir()
        swarmstep.save_weights(model, weights := own.folder / "weights.safetensors")
        assert f"matrices at lr {rate};" in init(own.folder, "staleness = 0\n" + MUON)
        steps(own)
        command("export", weights, "--dir", own.first_folder, "--newest", "--force")
        assert f"matrices at lr {rate};" in init(own.folder, name="again")


def test_adamws_rate_for_training_from_scratch_is_advised_against_for_trained_weights(tmp_path):
    swarmstep.save_weights(model := causal("llama"), tmp_path / "weights.safetensors")
    assert "trained already" not in init(tmp_path, "", "random")
    swarmstep.save_weights(with_trained_gains(model), tmp_path / "weights.safetensors")
    assert "try 0.0001" in init(tmp_path, "", "trained")
    assert "try 0.0001" not in init(tmp_path, "optimizer = { lr = 2e-4 }", "gentle")
