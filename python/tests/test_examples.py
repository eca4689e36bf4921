"""The programs and TOML files of examples/, run as their README says."""

import gzip
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from runs import COMMAND, PATIENCE_S, ROOT, command
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from bench.swarm import free_address
from examples.gpt import text
from examples.gpt.model import GPT, PRESETS

EPOCHS = 8
AT_STALENESS_0 = {
    "gpt": {"lr": "0.01", "warmup_epochs": "50", "decay_epochs": "350", "final_lr": "0.001"},
    "huggingface": {"warmup_epochs": "20", "decay_epochs": "380"},
}


def recipe_of(example, staleness) -> str:
    """The file as it is shipped, or changed as an organiser who chooses staleness 0 would change it."""
    recipe = (ROOT / "examples" / example / "run.toml").read_text()
    if staleness == 1:
        return recipe
    for key, value in (AT_STALENESS_0[example] | {"staleness": "0"}).items():
        recipe = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", recipe)
    return recipe.replace("[optimizer]", "[optimizer]\nbetas = [0.9, 0.95]")


def run_example(office, module, *words) -> str:
    process = office.spawn(sys.executable, "-m", f"examples.{module}", *words, cwd=ROOT)
    said, _ = process.communicate(timeout=PATIENCE_S)
    assert process.returncode == 0
    return said


def organise(office, example, options, staleness):
    advice = run_example(office, f"{example}.prepare", *options, "--out", office.folder / "weights.safetensors")
    [rows] = re.findall(r"rows = \d+", advice)
    recipe = office.folder / "run.toml"
    recipe.write_text(re.sub(r"rows = \d+", rows, recipe_of(example, staleness)))
    command("init", recipe, "--dir", office.dir)
    address, invitation = free_address(), office.folder / "invitation"
    office.spawn(COMMAND, "join", "--dir", office.first_folder, "--listen", address, stdout=subprocess.DEVNULL)
    invitation.write_text(office.invite("volunteer", address))
    return invitation


@pytest.fixture
def corpus(tmp_path):
    path = tmp_path / "text.gz"
    path.write_bytes(gzip.compress(b"".join(b"%d times 7 is %d.\n" % (n, 7 * n) for n in range(10_000))))
    return path


@pytest.mark.parametrize("staleness", [0, 1])
@pytest.mark.parametrize(("example", "options"), [("gpt", ["--preset=tiny"]), ("huggingface", [])])
def test_an_example_trains_with_a_swarm_and_shows_its_loss_falling_in_tensorboard(
    office, corpus, example, options, staleness
):
    options, folder = [*options, "--text", corpus], office.folder / "volunteer"
    invitation = organise(office, example, options, staleness)

    given = invitation.read_text() if example == "gpt" else invitation
    run_example(office, f"{example}.train", given, *options, "--epochs", EPOCHS, "--folder", folder)

    points = EventAccumulator(str(folder / "tensorboard")).Reload().Scalars("loss/swarm")
    assert points[-1].step >= EPOCHS
    assert points[-1].value < points[0].value - 0.1


@pytest.mark.parametrize("framework", ["trainer", "lightning"])
def test_three_volunteers_who_use_a_framework_all_count_and_agree(office, corpus, framework):
    """They start together once all have joined and checked their loss, or one might finish alone."""
    invitation = organise(office, "huggingface", ["--text", corpus], 1)
    code = f"""
        import runpy
        from swarmstep.frameworks.feed import Feed
        find_count = Feed._find_count
        def wait(*given):
            learner = find_count(*given)
            print("\\nready"), input()
            return learner
        Feed._find_count = wait
        sys.argv[1:] = ["{invitation}", "--text={corpus}", "--epochs={4 * EPOCHS}", "--folder=" + input()]
        runpy.run_module("examples.frameworks.with_{framework}")
    """
    volunteers = [office.script(code, stdin=subprocess.PIPE) for _ in range(3)]
    for index, volunteer in enumerate(volunteers):
        print(office.folder / f"volunteer-{index}", file=volunteer.stdin, flush=True)
    assert all("ready\n" in volunteer.stdout for volunteer in volunteers)
    for volunteer in volunteers:
        print(file=volunteer.stdin, flush=True)
    with ThreadPoolExecutor() as pool:
        said = list(pool.map(lambda it: it.communicate(timeout=PATIENCE_S)[0], volunteers))
    assert [volunteer.returncode for volunteer in volunteers] == [0, 0, 0]

    reports = [re.findall(r"Epoch (\d+): loss (\S+), (\d+) rows from here, state (\w+)", it) for it in said]
    assert all(any(int(rows) for _, _, rows, _ in report) for report in reports)
    epochs = sorted({(int(epoch), float(loss), state) for report in reports for epoch, loss, _, state in report})
    assert len(epochs) == len({epoch for epoch, _, _ in epochs})
    assert epochs[-1][0] >= 4 * EPOCHS and epochs[-1][1] < epochs[0][1] - 1


def test_the_400m_preset_has_400_million_parameters_and_a_run_that_init_accepts(office, corpus):
    with torch.device("meta"):
        assert round(sum(parameter.numel() for parameter in GPT(PRESETS["400M"]).parameters()), -7) == 400_000_000
    # The tiny model's tensors have the same names, which is all that the file says about them.
    run_example(
        office, "gpt.prepare", "--preset=tiny", "--text", corpus, "--out", office.folder / "weights.safetensors"
    )
    (office.folder / "run.toml").write_text((ROOT / "examples/gpt/run-400M.toml").read_text())
    command("init", office.folder / "run.toml", "--dir", office.dir)


def test_every_whole_row_of_a_text_is_either_trained_on_or_held_out(tmp_path):
    rows = [f"{number:04}".encode() for number in range(250)]
    (tmp_path / "text").write_bytes(b"".join(rows) + b"xy")
    data, held_out = ([bytes(row.tolist()) for row in part] for part in text.load(tmp_path / "text", context_bytes=3))
    assert held_out == [b"0000", b"0100", b"0200"]
    assert sorted(data + held_out) == rows
