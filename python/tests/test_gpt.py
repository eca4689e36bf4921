"""PyTorch peers, each a process, train the GPT while one is killed and another joins."""

import json
import sys
from pathlib import Path

import torch
from gpt_volunteer import SHAPE
from runs import PATIENCE_S, ROOT, wait_until
from safetensors.torch import load_file

from examples.gpt import text
from examples.gpt.model import GPT

TARGET = 96
ADAMW = {"lr": 0.003, "betas": [0.9, 0.95], "eps": 1e-6, "weight_decay": 0.1}


class Volunteer:
    def __init__(self, office, name, batch_size, *addresses):
        self.folder = office.folder / name if addresses else office.first_folder
        self.log = office.folder / f"{name}.log"
        invitation = office.invite(name, *addresses) if addresses else ""
        program = Path(__file__).with_name("gpt_volunteer.py")
        with self.log.open("w") as log:
            self.process = office.spawn(
                sys.executable, program, office.folder, self.folder, batch_size, invitation, stdout=log
            )

    def said(self, key):
        assert self.process.poll() in (None, 0, -9), "a volunteer has failed"
        return [line for line in map(json.loads, self.log.read_text().split("\n")[:-1]) if key in line]

    def __getitem__(self, key):
        return wait_until(lambda: self.said(key))[0][key]


def test_peers_end_bit_identical_and_match_adamw_while_one_is_killed_and_another_joins(office):
    (office.folder / "text").write_bytes(b"".join(path.read_bytes() for path in sorted(ROOT.glob("docs/*.md"))))
    data, held_out = text.load(office.folder / "text", SHAPE.context_bytes)
    torch.manual_seed(0)
    model = GPT(SHAPE)
    settings = "".join(f"{key} = {value}\n" for key, value in ADAMW.items())
    # With one of three voters killed there is no quorum, which a newcomer would otherwise wait for.
    keys = {"target_samples": TARGET, "rows": len(data), "staleness": 0, "go_on_alone": True}
    office.init(model, f"[optimizer]\n{settings}", **keys)

    first = Volunteer(office, "first", 4)
    steady, doomed = (Volunteer(office, *who, first["address"]) for who in [("steady", 3), ("doomed", 5)])

    def await_epochs_with(*volunteers):
        keys, earlier = {volunteer["key"] for volunteer in volunteers}, len(first.said("seal"))
        contributors = lambda: [{key for key, _ in seal["rows_by"]} for seal in first.said("seal")[earlier:]]  # noqa: E731
        wait_until(lambda: contributors().count(keys) >= 3)

    await_epochs_with(first, steady, doomed)
    doomed.process.kill()
    late = Volunteer(office, "late", 6, first["address"], steady["address"])
    survivors = [first, steady, late]
    await_epochs_with(*survivors)
    (office.folder / "next").write_text(str(first.said("epoch")[-1]["epoch"] + 3))
    (office.folder / "next").rename(office.folder / "last")
    assert [volunteer.process.wait(PATIENCE_S) for volunteer in survivors] == [0, 0, 0]

    endings = [volunteer.said("epoch")[-1] for volunteer in survivors]
    assert endings[0] == endings[1] == endings[2]
    bits = {}
    for line in (line for volunteer in [*survivors, doomed] for line in volunteer.said("epoch")):
        assert bits.setdefault(line["has"], line["bits"]) == line["bits"]

    # The history that led to that ending, whoever saw each of its seals.
    seals = {seal["seal"]: seal for volunteer in [*survivors, doomed] for seal in volunteer.said("seal")}
    history = [next(seal for seal in seals.values() if seal["state"] == endings[0]["has"])]
    while history[0]["parent"] in seals:
        history.insert(0, seals[history[0]["parent"]])
    epochs = [[row for _, rows in seal["rows_by"] for row in rows] for seal in history if seal["rows_by"]]
    loss_before = model.loss(held_out.spread(64))
    reference = torch.optim.AdamW(model.parameters(), **ADAMW)
    for rows in epochs:
        assert len(set(rows)) == len(rows) >= TARGET
        reference.zero_grad()
        model.loss(data[torch.tensor(rows)]).backward()
        reference.step()
    theirs = load_file(first.folder / f"{endings[0]['has']}.parameters")
    error = max((theirs[name] - parameter).abs().max().item() for name, parameter in model.named_parameters())
    print(f"after {len(epochs)} epochs the largest difference from AdamW is {error:.1e}")
    # One step moves a parameter by about the learning rate, which is a hundred times this.
    assert error < 3e-5
    assert model.loss(held_out.spread(64)) < loss_before - 0.3
