"""A run follows a module's real parameters and buffers, however they are stored, hidden, wrapped or cast."""

import copy
import mmap
import struct
import warnings

import pytest
import swarmstep
import torch
from by_hand import hand_in
from runs import SGD, command
from safetensors.torch import load_file
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.nn.utils import parametrizations, prune

IMAGES = torch.randn(16, 2, 3, 3, generator=torch.Generator().manual_seed(0))


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("features", torch.randn(2, 1, 1), persistent=False)
        self.register_buffer("phases", torch.randn(3, dtype=torch.complex64), persistent=False)
        self.register_buffer("offsets", torch.randint(9, (3,)).expand(3, 3), persistent=False)
        self.first, self.norm, self.last = nn.Conv2d(2, 2, 3, padding=1), nn.BatchNorm2d(2), nn.Conv2d(2, 2, 1)

    def forward(self, images):
        hidden = self.norm(self.first(images * self.features + self.offsets.to(images) / 9)).tanh()
        return (self.last(hidden) * self.phases.abs().to(hidden)).square().mean()


def export(office, *options):
    command("export", path := office.folder / "out.safetensors", "--dir", office.first_folder, "--offline", *options)
    return load_file(path)


def assert_steps_as_alone(office, original, model, optimizer, images=IMAGES, atol=1e-5):
    """After one step of SGD `model` computes what `original` does after the same, and so does the export."""
    original(IMAGES).backward()
    torch.optim.SGD(original.parameters(), lr=1.0).step()
    while not optimizer.epoch:
        next(optimizer.minimize(lambda model, batch: (model(batch), len(batch)), iter(images), 16))
    expected = original.eval()(IMAGES)
    torch.testing.assert_close(model.eval()(images).float(), expected, atol=atol, rtol=0)
    optimizer.close()
    for parameter in original.parameters():
        nn.init.zeros_(parameter)
    original.load_state_dict(export(office))
    torch.testing.assert_close(original(IMAGES), expected, atol=atol, rtol=0)


def hook(change):
    def apply(model):
        model.first._register_state_dict_hook(lambda module, state, prefix, _: change(state, prefix + "weight"))

    return apply


def renamed(model):
    def rename(state, old, new):
        state[new] = state.pop(old)

    model._register_state_dict_hook(lambda module, state, *_: rename(state, "last.weight", "old_name"))
    model._register_load_state_dict_pre_hook(lambda state, *_: rename(state, "old_name", "last.weight"))


def shared_module(model):
    model.again = model.last
    model.last = nn.Sequential(model.again, model.norm, model.again)


BUILDS = {
    "plain": lambda model: None,
    "hook copies": hook(lambda state, name: state.update({name: state[name].detach().half()})),
    "hook hides": hook(lambda state, name: state.__delitem__(name)),
    "hook renames": renamed,
    "weight_norm": lambda model: parametrizations.weight_norm(model.first),
    "spectral_norm": lambda model: parametrizations.spectral_norm(model.first),
    "old spectral_norm": lambda model: nn.utils.spectral_norm(model.first),
    "pruned": lambda model: prune.random_unstructured(model.first, "weight", 0.5),
    "shared module": shared_module,
}


@pytest.mark.parametrize("build", BUILDS.values(), ids=BUILDS)
def test_a_model_is_the_organisers_and_steps_as_it_does_however_it_is_built(office, build):
    original, model = Net(), Net()
    build(original), build(model)
    office.init(original, averaged=[name for name, _ in original.named_buffers() if name.endswith(("_u", "_v"))])
    assert_steps_as_alone(office, original, model, office.first(model))


class Holder(nn.Module):
    def __init__(self, model):
        super().__init__()
        self.net = model

    def forward(self, images):
        return self.net(images)


def wrapped_inside(model):
    model.first, model.last = nn.DataParallel(model.first), checkpoint_wrapper(model.last)
    return model


def distributed(model):
    # DistributedDataParallel itself cannot write to an expanded buffer.
    model.offsets = model.offsets.contiguous()
    return torch.compile(nn.parallel.DistributedDataParallel(model), backend="eager")


@pytest.fixture
def one_rank(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", (tmp_path / "meeting").as_uri(), world_size=1, rank=0)
    yield
    torch.distributed.destroy_process_group()


WRAPS = {
    "DataParallel": nn.DataParallel,
    "DDP and compile": distributed,
    "inside": wrapped_inside,
    "held": Holder,
    "channels_last": lambda model: model.to(memory_format=torch.channels_last),
}


@pytest.mark.usefixtures("one_rank")
@pytest.mark.parametrize("wrap", WRAPS.values(), ids=WRAPS)
def test_a_volunteer_may_wrap_the_model(office, wrap):
    office.init(original := Net())
    model = wrap(Net())
    assert_steps_as_alone(office, original, model, office.first(model))


def test_so_may_the_organiser(office):
    original, model = Net(), Net()
    office.init(nn.DataParallel(wrapped_inside(copy.deepcopy(original))))
    assert_steps_as_alone(office, original, model, office.first(model))


@pytest.mark.parametrize(("dtype", "atol"), [(torch.float64, 1e-5), (torch.bfloat16, 0.2)])
@pytest.mark.parametrize("is_late", [False, True])
def test_a_model_may_be_cast_before_or_after_it_joins(office, dtype, atol, is_late):
    office.init(original := Net())
    model, cast = Net(), nn.Module.double if dtype == torch.float64 else nn.Module.bfloat16
    optimizer = office.first(model if is_late else cast(model))
    assert_steps_as_alone(office, original, cast(model), optimizer, IMAGES.to(dtype), atol)


@pytest.mark.parametrize("access", [mmap.ACCESS_READ, mmap.ACCESS_WRITE])
@pytest.mark.parametrize("is_late", [False, True])
def test_parameters_in_a_mapped_file_are_trained_and_the_file_is_left_alone(office, tmp_path, access, is_late):
    office.init(original := Net())
    model, path = Net(), tmp_path / "checkpoint"
    # The first byte leaves the values unaligned.
    path.write_bytes(before := b"x" + struct.pack("4f", *original.last.weight.flatten().tolist()))
    with path.open("r+b") as file, warnings.catch_warnings():
        warnings.simplefilter("ignore")
        mapped = torch.frombuffer(mmap.mmap(file.fileno(), 0, access=access), dtype=torch.float32, offset=1)
    optimizer = office.first(model) if is_late else None
    model.last.weight.data = mapped.view(2, 2, 1, 1)
    assert_steps_as_alone(office, original, model, optimizer or office.first(model))
    assert path.read_bytes() == before


def test_a_write_that_changes_no_value_costs_no_batch(office):
    office.init(model := nn.Linear(1, 1))
    optimizer = office.first(model)
    with torch.no_grad():
        model.bias.clamp_(-100, 100)
    model.load_state_dict(model.state_dict())
    hand_in(optimizer, model(torch.ones(1)))
    assert optimizer.epoch == 1


def test_an_export_with_the_optimizer_carries_unsaved_buffers_into_the_next_run_and_another_says_what_it_lacks(office):
    office.init(Net())
    with office.first(trained := Net()) as optimizer:
        hand_in(optimizer, trained(IMAGES))
    for name, options in [("whole", ["--optimizer"]), ("plain", [])]:
        export(office, *options)
        after = type(office)(office.folder / name, office.cleanup)
        (recipe := office.folder / "next.toml").write_text(
            f'name = "next"\nweights = "out.safetensors"\ntarget_samples = 16\n{SGD}'
        )
        command("init", recipe, "--dir", after.dir)
        with warnings.catch_warnings(record=True) as warned:
            warnings.simplefilter("always")
            after.first(model := Net())
        is_told = any("features, like 2 more, is not in the run" in str(it.message) for it in warned)
        assert (torch.equal(model(IMAGES), trained(IMAGES)), is_told) == (bool(options), not options)


def sharded():
    from torch.distributed.fsdp import fully_shard

    return fully_shard(nn.Linear(1, 1))


@pytest.mark.usefixtures("one_rank")
@pytest.mark.parametrize(
    ("build", "reason"),
    [(lambda: nn.Linear(1, 1, device="meta"), "meta device"), (lambda: nn.LazyLinear(1), "lazy"), (sharded, "shard")],
)
def test_a_model_that_has_no_whole_tensors_is_refused_with_the_reason(office, tmp_path, build, reason):
    with pytest.raises(swarmstep.SwarmstepError, match=reason):
        swarmstep.save_weights(build(), tmp_path / "refused.safetensors")
    office.init(nn.Linear(1, 1))
    with pytest.raises(swarmstep.SwarmstepError, match=reason):
        office.first(build())
