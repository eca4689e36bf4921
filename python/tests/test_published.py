"""Files that other programs wrote are first weights, and exports load with those programs' calls."""

from itertools import cycle

import pytest
import swarmstep
import torch
import transformers
from runs import SGD, command
from safetensors.torch import load_file, load_model, save_file
from torch import nn
from transformers import BertConfig, BertForMaskedLM, BertForPreTraining, GPT2Config, GPT2LMHeadModel

TOKENS = torch.randint(32, (4, 8), generator=torch.Generator().manual_seed(0))


def gpt(layers=2):
    sizes = {"n_layer": layers, "n_embd": 8, "n_head": 2, "vocab_size": 32, "n_positions": 8}
    no_dropout = {"embd_pdrop": 0.0, "attn_pdrop": 0.0, "resid_pdrop": 0.0}
    return GPT2LMHeadModel(GPT2Config(**sizes, **no_dropout, bos_token_id=0, eos_token_id=0))


def bert(kind=BertForMaskedLM):
    sizes = {"hidden_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2, "intermediate_size": 8}
    no_dropout = {"hidden_dropout_prob": 0.0, "attention_probs_dropout_prob": 0.0}
    return kind(BertConfig(**sizes, **no_dropout, vocab_size=32, max_position_embeddings=8))


def begin(office, tensors):
    save_file({name: it.clone() for name, it in tensors.items()}, office.folder / "published.safetensors")
    recipe = office.folder / "run.toml"
    recipe.write_text(f'name = "test"\nweights = "published.safetensors"\ntarget_samples = 4\nstaleness = 0\n{SGD}')
    command("init", recipe, "--dir", office.dir)


def export(office, model, *options):
    """A folder for `from_pretrained`."""
    model.config.save_pretrained(folder := office.folder / "exported")
    command("export", folder / "model.safetensors", "--dir", office.first_folder, "--offline", *options)
    return folder


def train_once(optimizer, model):
    """On all of `TOKENS`."""
    next(optimizer.minimize(lambda _, rows: (model(rows, labels=rows).loss, len(rows)), cycle(TOKENS), len(TOKENS)))


def assert_trains_and_exports(office, original, model):
    original(TOKENS, labels=TOKENS).loss.backward()
    torch.optim.SGD(original.parameters(), lr=1.0).step()
    with office.first(model) as optimizer:
        train_once(optimizer, model)
    torch.testing.assert_close(model(TOKENS).logits, original(TOKENS).logits)
    loaded = type(model).from_pretrained(export(office, model))
    torch.testing.assert_close(loaded(TOKENS).logits, original(TOKENS).logits)


def old_gpt_file(model):
    """As GPT-2 is published: without the prefix or the tied head, and with buffers that the code has since dropped."""
    old = {"h.0.attn.bias": torch.ones(1, 1, 8, 8).tril(), "h.0.attn.masked_bias": torch.tensor(-1e4)}
    return model.transformer.state_dict() | old


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
def test_a_file_may_lack_a_prefix_and_a_tied_name_and_have_old_buffers(office, dtype):
    original = gpt().to(dtype)
    begin(office, old_gpt_file(original))
    assert_trains_and_exports(office, original.float(), gpt())


def test_it_may_have_a_copy_of_the_tied_embedding_and_an_old_buffer_of_no_known_kind(office):
    original = gpt()
    begin(office, original.state_dict() | {"transformer.h.0.old": torch.rand(3)})
    with pytest.warns(UserWarning, match=r"h\.0\.old is in the run and not in this model"):
        assert_trains_and_exports(office, original, gpt())


def test_layers_that_only_begin_equal_are_not_tied(office):
    def build():
        return nn.TransformerEncoder(nn.TransformerEncoderLayer(4, 2, 4, batch_first=True), 2)

    begin(office, build().state_dict())
    assert not office.first(build()).run.tied


def test_it_may_have_old_names_and_heads_that_the_model_does_without(office):
    published, original = bert(BertForPreTraining), bert()
    original.load_state_dict(published.state_dict(), strict=False)
    tensors = {name: it for name, it in published.state_dict().items() if "predictions.decoder" not in name}
    old = {
        name.replace("Norm.weight", "Norm.gamma").replace("Norm.bias", "Norm.beta"): it for name, it in tensors.items()
    }
    begin(office, old | {"bert.embeddings.position_ids": torch.arange(8)[None]})
    assert_trains_and_exports(office, original, bert())


@pytest.mark.parametrize(("layers", "words"), [(1, r"h\.1\..* is missing"), (3, r"h\.2\..* is not in the run")])
def test_a_model_with_other_layers_is_refused_all_the_same(office, layers, words):
    begin(office, old_gpt_file(gpt()))
    with pytest.raises(swarmstep.ModelMismatchError, match=words):
        office.first(gpt(layers))


def test_a_run_from_save_weights_takes_no_model_that_lacks_a_module(office):
    office.init(nn.ModuleDict({"body": nn.Linear(1, 1), "head": nn.Linear(1, 1)}))
    with pytest.raises(swarmstep.ModelMismatchError, match=r"head\.bias is missing"):
        office.first(nn.ModuleDict({"body": nn.Linear(1, 1)}))


def test_batchnorm_statistics_in_a_published_file_are_averaged(office):
    model = nn.BatchNorm1d(1, momentum=1.0)
    begin(office, model.state_dict())
    optimizer = office.first(model)
    next(
        optimizer.minimize(
            lambda _, rows: (0 * model(rows).sum() + model.bias.sum(), len(rows)),
            cycle(torch.tensor([[1.0], [3.0]])),
            4,
        )
    )
    assert (model.running_mean.item(), model.num_batches_tracked.item()) == (2, 1)
    assert office.join("ann", optimizer.address).averaged["running_mean"].tolist() == [2]


def test_the_export_of_a_tied_model_loads_with_each_usual_call(office):
    office.init(original := gpt(), target_samples=4)
    assert_trains_and_exports(office, original, gpt())
    loaded = gpt()
    loaded.load_state_dict(load_file(office.folder / "exported" / "model.safetensors"))
    torch.testing.assert_close(loaded.state_dict(), original.state_dict())
    load_model(loaded := gpt(), export(office, original, "--tied-once") / "model.safetensors")
    torch.testing.assert_close(loaded.state_dict(), original.state_dict())


@pytest.mark.filterwarnings("ignore:decoder.*is in the run and not in this model")
def test_a_model_that_fits_two_parts_of_a_file_must_say_which_it_is(office):
    whole = nn.ModuleDict({"encoder": nn.Linear(2, 2), "decoder": nn.Linear(2, 2)})
    begin(office, whole.state_dict())
    with pytest.raises(swarmstep.ModelMismatchError, match=r"several parts.*decoder, encoder.*ModuleDict"):
        office.first(nn.Linear(2, 2))
    office.first(nn.ModuleDict({"encoder": (model := nn.Linear(2, 2))}))
    assert torch.equal(model.weight, whole["encoder"].weight)


def test_a_file_may_have_names_that_transformers_changes_as_it_loads(office):
    sizes = {"hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2, "intermediate_size": 8}
    original = transformers.GPTNeoXForCausalLM(transformers.GPTNeoXConfig(**sizes, vocab_size=32)).eval()
    original.save_pretrained(folder := office.folder / "hub")
    begin(office, load_file(folder / "model.safetensors"))
    assert_trains_and_exports(office, original, type(original).from_pretrained(folder))


def test_a_file_may_have_experts_that_transformers_fuses_as_it_loads(office):
    sizes = {"hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2, "num_key_value_heads": 2}
    config = transformers.MixtralConfig(**sizes, intermediate_size=8, vocab_size=32, num_local_experts=11)
    torch.manual_seed(0)
    original = transformers.MixtralForCausalLM(config).eval()
    original.save_pretrained(folder := office.folder / "hub")
    begin(office, load_file(folder / "model.safetensors"))
    assert_trains_and_exports(office, original, model := type(original).from_pretrained(folder))
    torch.testing.assert_close(model.state_dict(), original.state_dict(), atol=1e-7, rtol=1e-6)


def test_a_module_of_the_loops_own_may_hold_a_model_with_fused_experts(office):
    sizes = {"hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2, "num_key_value_heads": 2}
    original = transformers.MixtralForCausalLM(transformers.MixtralConfig(**sizes, intermediate_size=8, vocab_size=32))
    original.save_pretrained(folder := office.folder / "hub")
    begin(office, load_file(folder / "model.safetensors"))
    optimizer = office.first(nn.ModuleDict({"model": (model := type(original).from_pretrained(folder))}))
    original(TOKENS, labels=TOKENS).loss.backward()
    torch.optim.SGD(original.parameters(), lr=1.0).step()
    train_once(optimizer, model)
    torch.testing.assert_close(model.state_dict(), original.state_dict(), atol=1e-6, rtol=1e-5)
