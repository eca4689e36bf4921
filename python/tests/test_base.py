"""A frozen base stays out of the run, which has its hash, so that states and exports hold the adapter alone."""

import copy

import peft
import pytest
import swarmstep
import torch
from by_hand import hand_in
from runs import SGD, command
from safetensors.torch import load_file
from torch import nn

TOKENS = torch.arange(16)


class Adapted(nn.Module):
    def __init__(self):
        super().__init__()
        published = (torch.arange(64_000).view(1000, 64) % 251 / 256).bfloat16()
        self.embedding = nn.Embedding.from_pretrained(published)
        self.head = nn.Linear(64, 1000, bias=False)
        self.head.weight = self.embedding.weight
        self.adapter = nn.Parameter(torch.rand(64))

    def forward(self, tokens):
        return self.head((self.embedding(tokens) * self.adapter).bfloat16()).float().mean()


def begin(office, weights="first.safetensors"):
    swarmstep.save_weights(original := Adapted(), office.folder / "first.safetensors", base="someone/some-model")
    recipe = office.folder / "run.toml"
    recipe.write_text(f'name = "test"\nweights = "{weights}"\ntarget_samples = 16\nstaleness = 0\ncodec = "f32"\n{SGD}')
    command("init", recipe, "--dir", office.dir)
    return original


def test_the_run_and_its_export_have_only_the_adapter(office):
    original = begin(office)
    with office.first(nn.ModuleDict({"wrapped": (model := Adapted())})) as optimizer:
        assert sum(tensor.size for tensor in optimizer.run.fixed) < 200
        hand_in(optimizer, model(TOKENS))
    original(TOKENS).backward()
    torch.optim.SGD([original.adapter], lr=1.0).step()
    command("export", exported := office.folder / "adapter.safetensors", "--dir", office.first_folder, "--offline")
    torch.testing.assert_close(load_file(exported), {"adapter": original.adapter})
    torch.testing.assert_close(model.state_dict(), original.state_dict())


def test_what_a_run_stores_of_its_base_never_changes(office):
    begin(office)
    assert bytes(load_file(office.folder / "first.safetensors")["__unsaved__.__base__"].tolist()) == (
        b'{"source": "someone/some-model", "contents": "64000 values of bfloat16", '
        b'"sha256": "460d4385b2be81bd8193ae0cfe4949dd965197fca24ea296a531b524d991cb2f"}'
    )


def test_another_base_is_refused(office):
    begin(office)
    (other := Adapted()).embedding.weight[999, 63] += 1
    for model, difference in [(other, "other values"), (Adapted().float(), "float32, and the run's has .* bfloat16")]:
        with pytest.raises(swarmstep.ModelMismatchError, match=f"{difference}: load it from 'someone/some-model'"):
            office.first(model)


@pytest.mark.filterwarnings("ignore:the loop changed")
def test_no_batch_counts_while_the_loop_has_changed_the_base(office):
    begin(office)
    optimizer = office.first(model := Adapted())
    before = copy.deepcopy(model.state_dict())
    model.embedding.weight.data.neg_()
    for _ in range(2):
        with pytest.raises(swarmstep.ModelMismatchError, match="other values"):
            hand_in(optimizer, model(TOKENS))
    model.load_state_dict(before)
    optimizer.restore()
    assert optimizer.epoch == 0
    hand_in(optimizer, model(TOKENS))
    assert optimizer.epoch == 1


@pytest.mark.parametrize("source", ["--newest", "--offline"])
def test_an_export_can_leave_out_a_base_that_is_in_the_run(office, source):
    office.init(Adapted(), checkpoint_every=1)
    optimizer = office.first(model := Adapted())
    hand_in(optimizer, model(TOKENS))
    where = ["--invitation", office.invite("ann", optimizer.address)]
    if source == "--offline":
        optimizer.close()
        where = ["--dir", office.first_folder]
    command("export", exported := office.folder / "adapter.safetensors", "--adapter", source, *where)
    torch.testing.assert_close(load_file(exported), {"adapter": model.adapter}, atol=0, rtol=0)


def half_frozen_lora(has_new_head):
    """Its first layer is published. All else begins at random."""
    model = nn.Sequential(nn.Linear(4, 4, bias=False), *[nn.Linear(4, 2)] * has_new_head)
    nn.init.eye_(model[0].weight)
    config = peft.LoraConfig(r=2, target_modules=["0"], modules_to_save=["1"] * has_new_head, init_lora_weights=False)
    adapted = peft.get_peft_model(model, config)
    model[0].lora_A.requires_grad_(False)
    return adapted


@pytest.mark.parametrize("base", [None, "someone/some-model"])
def test_what_peft_adds_and_freezes_is_no_part_of_the_base(office, base):
    original, volunteers, loaded = (half_frozen_lora(has_new_head=bool(base)) for _ in range(3))
    swarmstep.save_weights(original, office.folder / "first.safetensors", base=base)
    office.init(original, weights="first.safetensors")
    with office.first(volunteers) as optimizer:
        hand_in(optimizer, volunteers(torch.ones(4)).sum())
    exported = office.folder / "adapter.safetensors"
    command("export", exported, "--adapter", "--dir", office.first_folder, "--offline")
    assert not any("base_layer" in name for name in load_file(exported))
    loaded.load_state_dict(load_file(exported), strict=False)
    assert torch.equal(loaded(torch.ones(4)), volunteers(torch.ones(4)))
