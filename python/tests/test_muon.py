"""Runs whose owners step with Muon: against PyTorch on transformers' models, and on three peers of which one dies."""

import copy
import shutil

import pytest
import torch
import transformers
from gpt_volunteer import SHAPE
from runs import PATIENCE_S, ROOT, Office, command, wait_until
from safetensors.torch import load_file
from test_gpt import Volunteer

from bench import muon
from examples.gpt import text
from examples.gpt.model import GPT

RATE = 0.02
MUON = f'[optimizer]\nkind = "muon"\nlr = {RATE}\n[schedule]\nwarmup_epochs = 0\n'
SIZES = {"vocab_size": 50, "hidden_size": 32, "num_hidden_layers": 2, "num_attention_heads": 2, "use_cache": False}
SIZES |= {"max_position_embeddings": 16, "bos_token_id": 0, "eos_token_id": 0}
CONFIGS = {
    "gpt2": transformers.GPT2Config(**SIZES, embd_pdrop=0.0, attn_pdrop=0.0, resid_pdrop=0.0),
    "llama": transformers.LlamaConfig(**SIZES, num_key_value_heads=1, intermediate_size=88),
}


@pytest.mark.parametrize("name", CONFIGS)
def test_a_transformer_takes_pytorchs_steps_under_clipping_and_is_exported_and_resumed(office, tmp_path, name):
    torch.manual_seed(0)
    model, data = transformers.AutoModelForCausalLM.from_config(CONFIGS[name]), torch.randint(50, (200, 16))
    reference, keys = copy.deepcopy(model), {"rows": len(data), "codec": "f32", "clip_norm": 0.5}
    office.init(model, MUON, **keys)

    def loss(model, epoch):
        """The same for all of an epoch's batches. Its size varies, so that clipping matters."""
        rows = data[16 * epoch :][:16]
        return model(rows, labels=rows).loss * [1, 4, 0.1][epoch % 3]

    with office.first(model) as optimizer:
        for _ in optimizer.minimize(lambda model, batch, epoch: (loss(model, epoch), len(batch)), data, 16):
            if optimizer.epoch >= 5:
                break
        epochs = optimizer.epoch

    owners, first = muon.owners(reference), copy.deepcopy(reference.state_dict())
    for epoch in range(epochs):
        reference.zero_grad()
        loss(reference, epoch).backward()
        torch.nn.utils.clip_grad_norm_(reference.parameters(), keys["clip_norm"])
        for owner in owners:
            owner.step(owner.parameter.grad, RATE, 0, lambda step: step)
    for key, theirs in reference.state_dict().items():
        # A key's bias has no gradient but rounding errors, which Adam scales up.
        if not key.endswith("c_attn.bias"):
            assert (model.state_dict()[key] - theirs).norm() < 0.02 * (first[key] - theirs).norm(), key

    export = tmp_path / "export.safetensors"
    assert "only the weights" in command("export", export, "--dir", office.first_folder, "--offline", "--optimizer")
    assert "seals verified" in command("audit", office.first_folder)
    resumed = Office(tmp_path / "resumed", office.cleanup)
    resumed.folder.mkdir()
    shutil.copy(export, resumed.folder)
    resumed.init(reference, MUON, weights=export.name, resume=True, **keys)
    assert resumed.first(reference).epoch >= epochs
    exported = load_file(export)
    assert all(torch.equal(values, exported[key]) for key, values in reference.state_dict().items())


@pytest.mark.parametrize("codec", ["fitted", "trellis"])
def test_three_peers_learn_through_coded_steps_and_stay_bit_identical_when_the_owner_is_killed(office, codec):
    (office.folder / "text").write_bytes((ROOT / "LICENSE").read_bytes() * 20)
    data, held_out = text.load(office.folder / "text", SHAPE.context_bytes)
    torch.manual_seed(0)
    model = GPT(SHAPE)
    office.init(model, MUON, target_samples=96, rows=len(data), staleness=1, codec=codec, clip_norm=1.0)
    first = Volunteer(office, "first", 8)
    living = [first, *(Volunteer(office, name, 8, first["address"]) for name in ("ada", "ben"))]

    def await_epochs_with(volunteers):
        keys, earlier = {volunteer["key"] for volunteer in volunteers}, len(living[0].said("seal"))
        seals = lambda: living[0].said("seal")[earlier:]  # noqa: E731
        wait_until(lambda: sum({key for key, _ in seal["rows_by"]} == keys for seal in seals()) >= 8)

    await_epochs_with(living)
    keys = [seal["owners"] for seal in first.said("seal") if seal["owners"]][-1]
    # The first peer keeps all the shards, unless it has stalled for a moment and they have been dealt out again.
    owner = next(volunteer for volunteer in living if volunteer["key"] in keys)
    owner.process.kill()
    living.remove(owner)
    at_the_kill = living[0].said("epoch")[-1]
    await_epochs_with(living)
    (office.folder / "next").write_text(str(living[0].said("epoch")[-1]["epoch"] + 3))
    (office.folder / "next").rename(office.folder / "last")
    assert [volunteer.process.wait(PATIENCE_S) for volunteer in living] == [0, 0]

    bits = {}
    for line in (line for volunteer in [owner, *living] for line in volunteer.said("epoch")):
        assert bits.setdefault(line["has"], line["bits"]) == line["bits"]
    ending = [line for line in living[0].said("epoch") if line in living[1].said("epoch")][-1]
    losses = [model.loss(held_out.spread(64)).item()]
    for line in at_the_kill, ending:
        model.load_state_dict(load_file(living[0].folder / f"{line['has']}.parameters"), strict=False)
        losses.append(model.loss(held_out.spread(64)).item())
    print(f"losses at the start, at epoch {at_the_kill['epoch']} and at epoch {ending['epoch']}: {losses}")
    assert losses[0] - 0.2 > losses[1] > losses[2]
