"""What `save_weights` replaces."""

from pathlib import Path

import pytest
import swarmstep
import torch
from safetensors.torch import load_file, save_file


def test_save_weights_replaces_its_own_file_and_no_other(tmp_path: Path) -> None:
    own, export, key = tmp_path / "first.safetensors", tmp_path / "model.safetensors", tmp_path / "organiser.key"
    for size in (2, 3):
        swarmstep.save_weights(torch.nn.Linear(size, 1), own)
    assert load_file(own)["weight"].shape == (1, 3)

    save_file({"weight": torch.ones(1)}, export, {"format": "pt", "swarmstep.tied": "{}", "swarmstep.fixed": "[]"})
    key.write_bytes(bytes(32))
    for path in (export, key):
        before = path.read_bytes()
        with pytest.raises(FileExistsError):
            swarmstep.save_weights(torch.nn.Linear(2, 1), path)
        assert path.read_bytes() == before
