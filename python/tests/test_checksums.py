"""A change of any one value of a parameter is noticed, however the parameter lies in memory."""

import pytest
import torch
from standin_card import StandInCard
from swarmstep.model import devices
from swarmstep.model.checksums import COLUMNS, Checksums

TENSORS = {
    "one value": lambda: torch.rand(()),
    "small": lambda: torch.rand(3, 4),
    "large, with a rest": lambda: torch.rand(101, 102),
    "of several blocks": lambda: torch.rand(601, 502),
    "an odd number of halves": lambda: torch.rand(9001).bfloat16(),
    "unaligned": lambda: torch.rand(9001)[1:],
    "bytes": lambda: torch.zeros(9001, dtype=torch.uint8),
    "channels last": lambda: torch.rand(8, 9, 10, 11).contiguous(memory_format=torch.channels_last),
    "with gaps": lambda: torch.rand(50, 200)[:, :100],
}


@pytest.mark.parametrize("is_on_card", [False, True])
@pytest.mark.parametrize("make", TENSORS.values(), ids=TENSORS)
def test_a_change_of_its_first_middle_or_last_value_is_noticed_until_it_is_undone(monkeypatch, make, is_on_card):
    if is_on_card:
        monkeypatch.setattr(devices, "at", lambda _, card=StandInCard(): card)  # noqa: B008
    tensor, card = make(), torch.device("cpu") if is_on_card else None
    sums = Checksums([torch.rand(5), tensor, torch.zeros(0)])
    for share in (0, 0.5, 1):
        place = tuple(int(share * (size - 1)) for size in tensor.shape)
        before = tensor[place].clone()
        tensor[place] += 1e-4 if tensor.dtype == torch.float32 else 1
        assert sums.differ(card)
        tensor[place] = before
        assert not sums.differ(card)


def test_a_processor_notices_that_two_large_tensors_or_two_stretches_of_one_have_changed_places():
    tensors = [torch.rand(2, 2 * COLUMNS * 64) for _ in range(2)]
    sums, first = Checksums(tensors), tensors[0].clone()
    tensors[0].copy_(first.flip(0))
    assert sums.differ()
    tensors[0].copy_(tensors[1])
    tensors[1].copy_(first)
    assert sums.differ()
