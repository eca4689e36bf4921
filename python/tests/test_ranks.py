"""Ranks of `torch.distributed` that mix their gradients are refused, and those that are right train."""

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
    ("scenario", "steps", "cause"),
    [
        ("wrapped_before", None, "DistributedDataParallel"),
        ("wrapper_given", None, "DistributedDataParallel"),
        ("wrapped_after", 0, "DistributedDataParallel"),
        ("sharded_before", None, "fully_shard"),
        ("sharded_after", 0, "fully_shard"),
        # The first step's batch is dropped.
        ("own_all_reduce", 1, "all_reduce"),
    ],
)
def test_each_rank_that_mixes_its_gradients_is_refused_before_one_counts(office, monkeypatch, scenario, steps, cause):
    for report in play(office, monkeypatch, scenario):
        assert report["steps"] == steps
        assert cause in report["error"]


def test_ranks_that_share_only_their_losses_train(office, monkeypatch):
    assert play(office, monkeypatch, "only_logs_together") == [{"steps": 3, "error": None}] * 2


def test_so_does_a_job_whose_first_rank_is_the_peer_of_all(office, monkeypatch):
    first, _ = play(office, monkeypatch, "one_peer_for_both")
    assert (first["error"], first["weight"]) == (None, -4 * 1.5)
