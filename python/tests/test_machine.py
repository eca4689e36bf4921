"""`train` finds the card and the memory that it can really use. Stand-ins play the cards."""

import sys
from types import SimpleNamespace

import pytest
import torch
from swarmstep.jobs import machine, models, unseen_cards


def with_cards(monkeypatch, **memory):
    for kind in "cuda", "xpu":
        sizes = memory.get(kind, [])
        monkeypatch.setattr(f"torch.{kind}.is_available", lambda sizes=sizes: bool(sizes))
        monkeypatch.setattr(f"torch.{kind}.device_count", sizes.__len__)
        cards = [SimpleNamespace(total_memory=it) for it in sizes]
        monkeypatch.setattr(f"torch.{kind}.get_device_properties", cards.__getitem__)
    monkeypatch.setattr("torch.backends.mps.is_available", lambda: False)


@pytest.mark.parametrize(
    ("usable", "chosen"),
    [(["cuda:0", "cuda:1"], "cuda:1"), (["cuda:0", "xpu:0"], "cuda:0"), (["xpu:0"], "xpu:0"), ([], "cpu")],
)
def test_the_largest_card_that_pytorch_can_use_is_taken(monkeypatch, capsys, usable, chosen):
    with_cards(monkeypatch, cuda=[8, 24], xpu=[16])
    monkeypatch.setattr(machine, "_problem_with", lambda card: None if card in usable else "no kernel image")
    assert str(machine.find_device(None)) == chosen
    assert ("cuda:1 (no kernel image)" in capsys.readouterr().err) == (chosen != "cuda:1")


@pytest.mark.parametrize(
    ("build", "program", "pci", "words"),
    [
        (None, None, "0x030000 0x8086", None),
        (None, None, "0x020000 0x10de", None),
        (None, "nvidia-smi", "", "is built for the processor only"),
        ("13.0", "nvidia-smi", "0x030000 0x10de", "Update NVIDIA's driver"),
        ("13.0", None, "0x030200 0x10de", "Install NVIDIA's driver"),
        ("13.0", None, "0x030000 0x1002", "is built for NVIDIA's cards"),
    ],
)
def test_a_card_that_pytorch_does_not_see_is_explained(tmp_path, monkeypatch, capsys, build, program, pci, words):
    with_cards(monkeypatch)
    (tmp_path / "slot").mkdir()
    for name, text in zip(["class", "vendor"], pci.split(), strict=False):
        (tmp_path / "slot" / name).write_text(f"{text}\n")
    monkeypatch.setattr(unseen_cards, "_PCI_DEVICES", tmp_path)
    monkeypatch.setattr("os.environ", {})
    monkeypatch.setattr("shutil.which", lambda name: name == program)
    monkeypatch.setattr(torch.version, "cuda", build)
    assert machine.find_device(None).type == "cpu"
    said = capsys.readouterr().err
    assert words in said if words else not said


@pytest.mark.parametrize(
    ("own", "file"),
    [
        ("0::/", "memory.max"),
        ("0::/user.slice/swarmstep.service", "user.slice/swarmstep.service/memory.max"),
        ("0::/user.slice/swarmstep.service", "user.slice/memory.high"),
        ("5:cpu:/other\n4:memory:/docker/a", "memory/docker/a/memory.limit_in_bytes"),
    ],
)
def test_the_limit_of_any_cgroup_above_the_process_counts(tmp_path, monkeypatch, own, file):
    for name, text in {"own": own, "user.slice/memory.max": "max", file: "3000000\n"}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(machine, "_OWN_CGROUPS", tmp_path / "own")
    monkeypatch.setattr(machine, "_CGROUPS", tmp_path)
    monkeypatch.setattr(machine.psutil.Process, "memory_info", lambda _: SimpleNamespace(rss=1_000_000))
    assert machine.free_bytes(torch.device("cpu")) == 2_000_000


@pytest.mark.skipif(sys.platform != "linux", reason="other systems do not enforce them")
@pytest.mark.parametrize(("limit", "used"), [("RLIMIT_DATA", "data"), ("RLIMIT_AS", "vms")])
def test_so_does_a_limit_that_ulimit_has_set(monkeypatch, limit, used):
    def rlimit(_, kind):
        return (3_000_000 if kind == getattr(machine.psutil, limit) else machine.psutil.RLIM_INFINITY,) * 2

    memory = SimpleNamespace(**{"rss": 1, "data": 1, "vms": 1, used: 1_000_000})
    monkeypatch.setattr(machine.psutil.Process, "rlimit", rlimit)
    monkeypatch.setattr(machine.psutil.Process, "memory_info", lambda _: memory)
    assert machine.free_bytes(torch.device("cpu")) == 2_000_000


def test_autocasts_copy_of_the_weights_is_counted_once_for_a_batch(monkeypatch):
    sizes = {"vocab_size": 64, "hidden_size": 256, "intermediate_size": 1024, "num_attention_heads": 4}
    model = models.build(models.configure(sizes | {"model_type": "llama", "num_hidden_layers": 1}))
    monkeypatch.setattr(machine, "_seconds", lambda *_: 0.0)
    with torch.autocast("cpu", torch.bfloat16, cache_enabled=False):
        needed = machine.pass_bytes(model, torch.ones(16, 8, dtype=torch.int64), 1e9)
        assert machine.find_batch_size(model, 8, 2 * needed, 4096) == 16


def test_every_device_has_its_own_way_to_run_out_of_memory():
    errors = [
        torch.OutOfMemoryError(),
        MemoryError(),
        RuntimeError("MPS backend out of memory"),
        RuntimeError("shapes"),
    ]
    assert list(map(machine.is_out_of_memory, errors)) == [True, True, True, False]
