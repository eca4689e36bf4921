"""Ranks that are each a peer: those that mix their gradients are refused, and the others train."""

import json
import os
import sys
from pathlib import Path

import pytest
from runs import PATIENCE_S
from torch import nn


def play(office, monkeypatch, scenario):
    """What each rank of rank.py reports."""
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if os.uname().sysname == "Linux" else "lo0")
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    office.init(model, target_samples=1000, codec="f32")
    invitation = office.invite("ann", office.first().address, vote=False)
    program = Path(__file__).with_name("rank.py")
    ranks = [office.spawn(sys.executable, program, scenario, rank, office.folder, invitation) for rank in (0, 1)]
    return [json.loads(rank.communicate(timeout=PATIENCE_S)[0].splitlines()[-1]) for rank in ranks]


@pytest.mark.parametrize(
    ("scenario", "cause"),
    [
        ("wrapped_before", "DistributedDataParallel"),
        ("wrapped_after", "DistributedDataParallel"),
        ("sharded_before", "fully_shard"),
        ("sharded_after", "fully_shard"),
        ("own_all_reduce", "all_reduce"),
    ],
)
def test_each_rank_that_mixes_its_gradients_is_refused_before_one_counts(office, monkeypatch, scenario, cause):
    for report in play(office, monkeypatch, scenario):
        assert report["steps"] == 0 and cause in report["error"]


@pytest.mark.parametrize("scenario", ["only_logs_together", "wrapper_given"])
def test_ranks_that_share_only_their_losses_train(office, monkeypatch, scenario):
    """The loss function is given the model without its wrapper."""
    assert play(office, monkeypatch, scenario) == [{"steps": 4, "error": None}] * 2
