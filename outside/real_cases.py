"""Cases with a real model, which need PyTorch and `transformers`. Some peers only follow, and record every state."""

import importlib
import json
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence

import numpy as np

from .checker import CALM_S
from .client import Workload
from .hard_cases import begin
from .history_cases import save_more
from .real_checks import RECIPE
from .step_cases import black_out_and_return_in_parts, strike, strike_owners
from .swarm import Swarm

RUN_FILE = 'name = "outside"\nweights = "first.safetensors"\ncheckpoint_every = 5\n'
ROWS, FOLLOWERS, TRAINERS = 20_000, [0, 1, 2], [3, 4, 5]
WEB = "http://10.0.0.254:8000"
LEAVING_S = 20
"""For a trainer to notice that its time is up, to leave in 8 s, and for the epoch that has its last batch."""


def organise(swarm: Swarm, recipe: str, target: int, staleness: int, is_exact: bool = True) -> None:
    real_model, swarmstep = map(importlib.import_module, ["outside.real_model", "swarmstep"])
    model = real_model.build()
    model.config.save_pretrained(swarm.folder / "config")
    swarmstep.save_weights(model, swarm.folder / "first.safetensors")
    swarm.optimizer, swarm.tensors = "real", list(dict(model.named_parameters()))
    swarm.workloads |= {it: Workload(is_real=True, batch_s=0.05) for it in FOLLOWERS}
    facts = {"target": target, "staleness": staleness, "is_exact": is_exact, "folder": str(swarm.folder)}
    facts["rows"] = ROWS
    swarm.organise(6, f"{RUN_FILE}target_samples = {target}\nstaleness = {staleness}\n{recipe}", facts)


def begin_loops(swarm: Swarm, recipe: str, target: int, staleness: int, is_exact: bool = True) -> None:
    """Three unequal loops call `minimize`. Rows have from 2 to 32 tokens, so that a batch's weight is not its size."""
    real_model, chance = importlib.import_module("outside.real_model"), np.random.default_rng(swarm.seed)
    rows = chance.zipf(1.5, (ROWS, real_model.LENGTH)) % 256
    rows[np.arange(real_model.LENGTH) > chance.integers(1, real_model.LENGTH, (ROWS, 1))] = real_model.PADDING
    np.save(real_model.rows_file(swarm.folder), rows)
    for peer, batch in zip(TRAINERS, [4, 8, 13], strict=True):
        swarm.workloads[peer] = Workload(batch=batch, batch_s=0.25, uses_torch=True, is_real=True)
    organise(swarm, f"rows = {ROWS}\n{recipe}", target, staleness, is_exact)
    begin(swarm, swarm.peers, saved=5)


def strike_all(swarm: Swarm) -> None:
    strike_owners(swarm, victims=lambda _: swarm.peers)
    black_out_and_return_in_parts(swarm)


def minimize_storm(swarm: Swarm) -> None:
    """Each kind of fault in turn, and then a power cut. Odd seeds have staleness 1."""
    begin_loops(swarm, RECIPE, 96, swarm.seed % 2)
    strike_all(swarm)


def minimize_local_steps(swarm: Swarm) -> None:
    """The same with local steps of Muon and their default codec, which cannot be redone."""
    begin_loops(swarm, 'local_steps = 4\noptimizer = { kind = "muon" }\n', 256, 0, is_exact=False)
    strike_all(swarm)


def minimize_strangers(swarm: Swarm) -> None:
    """The same in an open run under Muon and `trellis`, in which two of the three loops are strangers."""
    swarm.strangers = TRAINERS[1:]
    begin_loops(swarm, 'open = true\ncodec = "trellis"\noptimizer = { kind = "muon" }\n', 96, swarm.seed % 2, False)
    strike_owners(swarm, victims=lambda _: swarm.peers)


def connectors(swarm: Swarm) -> None:
    """As `minimize-storm`, but one loop is `transformers`' `Trainer`, and one is Lightning."""
    swarm.helpers = swarm.connectors = TRAINERS[1:]
    begin_loops(swarm, RECIPE, 96, swarm.seed % 2)
    expect_counting(swarm, TRAINERS)
    strike_all(swarm)
    expect_counting(swarm, TRAINERS)


def shard(swarm: Swarm, data_set: int) -> str:
    """Shards a text of its own letters, puts that on the web, and keeps its rows for the checker."""
    real_model, name = importlib.import_module("outside.real_model"), f"data-{data_set}"
    letters = np.random.default_rng([swarm.seed, data_set]).zipf(1.5, ROWS * real_model.LENGTH) % 26
    (swarm.folder / "text.txt").write_bytes((letters + ord("aA0"[data_set])).astype(np.uint8).tobytes())
    options = ["--tokenizer=bytes", f"--length={real_model.LENGTH}", "--shard-size=16kB"]
    swarm.command("shard", "text.txt", *options, f"--out={name}")
    hashes = json.loads((swarm.folder / name / "index.json").read_text())["hashes"]
    tokens = np.concatenate([np.fromfile(swarm.folder / name / f"{it}.tokens", "<u2") for it in hashes])
    np.save(real_model.rows_file(swarm.folder, data_set), tokens.astype(np.int64).reshape(-1, real_model.LENGTH))
    shutil.copytree(swarm.folder / name, swarm.folder / "web" / name)
    return name


def begin_job(swarm: Swarm) -> None:
    """Three volunteers run `swarmstep train`, and fetch their shards from a web server of the case's own."""
    first = shard(swarm, 0)
    server = [sys.executable, "-m", "http.server", "8000", "--directory", str(swarm.folder / "web")]
    subprocess.Popen(server, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    swarm.helpers = TRAINERS
    swarm.jobs = {it: ["--yes", "--max-monthly=none", f"--batch-size={4 * it - 4}"] for it in TRAINERS}
    job = f'[job]\nconfig = "config"\nshards = "{first}"\nsources = ["{WEB}/{first}"]\n'
    organise(swarm, RECIPE + job, 512, swarm.seed % 2)
    begin(swarm, swarm.peers, saved=5)


def expect_counting(swarm: Swarm, peers: Sequence[int]) -> None:
    """Gives these trainers time to start, and the swarm ten epochs more."""
    with swarm.expecting("counted", peers):
        for peer in peers:
            swarm.until(lambda: swarm.network.listens(peer), f"peer {peer} to listen")  # noqa: B023
            swarm.until(lambda: swarm.hold(1) or bool(swarm.status(peer)["epoch"]), "its first answer")  # noqa: B023
            swarm.record.write("key", peer=peer, key=swarm.status(peer)["peer"])
        swarm.hold(10)
        swarm.train_to(swarm.epoch() + 10)


def mix(swarm: Swarm, weights: Sequence[int], *words: str) -> None:
    swarm.amend(*words, "--mix", *map(str, weights), mix=weights)


def amended_data(swarm: Swarm) -> None:
    """Data is added, mixed anew and moved, each time just before a fault. A mirror serves wrong bytes, and a source is
    gone for a while."""
    begin_job(swarm)
    trainers, web = swarm.chance.sample(TRAINERS, 3), swarm.folder / "web"
    for peer in trainers:
        swarm.copy_disk(peer)
    mix(swarm, [70, 30], "--add-data", added := shard(swarm, 1), "--sources", f"{WEB}/{added}")
    strike(swarm, "cut", [trainers[0], 1])
    strike(swarm, "kill", trainers[1:2])
    swarm.train_to(swarm.epoch() + 10)
    shutil.copytree(web / "data-0", web / "moved")
    shutil.copytree(web / "data-0", web / "mirror")
    swarm.amend("--sources", f"{WEB}/mirror", f"{WEB}/moved")
    shutil.rmtree(web / "data-0")
    for file in (web / "mirror").glob("*.tokens"):
        np.fromfile(file, "<u2")[::-1].tofile(file)
    strike(swarm, "empty", trainers[2:])
    expect_counting(swarm, TRAINERS)
    swarm.pause(trainers[1:2])
    mix(swarm, [1, 0, 1], "--add-data", added := shard(swarm, 2), "--sources", f"{WEB}/{added}")
    swarm.wake(trainers[1:2])
    save_more(swarm, FOLLOWERS)
    strike(swarm, "old", trainers[:1])
    expect_counting(swarm, TRAINERS)
    (web / added).rename(web / "hidden")
    strike(swarm, "empty", trainers[1:2])
    swarm.until(lambda: swarm.hold(3) or "lacks_data" in str(swarm.status(0)["warnings"]), "a warning of that")
    (web / "hidden").rename(web / added)
    expect_counting(swarm, TRAINERS)
    mix(swarm, [0, 3, 1])
    black_out_and_return_in_parts(swarm)
    expect_counting(swarm, TRAINERS)


def hours_and_pauses(swarm: Swarm) -> None:
    """One trainer's hours end and begin again. Another pauses, and the pause must outlast a power cut."""
    begin_job(swarm)
    sleeper, pauser, _ = swarm.chance.sample(TRAINERS, 3)
    expect_counting(swarm, TRAINERS)
    ends = (time.time() // 60 + 2) * 60
    hours = "-".join(time.strftime("%H:%M", time.localtime(it)) for it in (ends + 60, ends))
    swarm.jobs[sleeper] = [*swarm.jobs[sleeper], f"--hours={hours}"]
    swarm.kill([sleeper], signal.SIGTERM)
    swarm.start([sleeper])
    swarm.command("pause", "--leave", "--dir", str(swarm.disk(pauser)), on=pauser)
    swarm.hold(LEAVING_S)
    with swarm.expecting("paused", [pauser]):
        with swarm.expecting("absence", [pauser]):
            swarm.hold(ends + LEAVING_S - time.time())
            with swarm.expecting("absence", [sleeper]):
                swarm.hold(ends + 58 - time.time())
            expect_counting(swarm, [sleeper])
        swarm.power_off()
        # At its start it asks for the run's rules, and must not give up because nobody is there.
        swarm.start([pauser])
        swarm.hold(CALM_S + 20)
        swarm.launch(swarm.others([pauser]))
        swarm.calm()
    swarm.command("resume", "--dir", str(swarm.disk(pauser)), on=pauser)
    expect_counting(swarm, TRAINERS)
    swarm.calm()


REAL_CASES: dict[str, Callable[[Swarm], None]] = {
    "minimize-storm": minimize_storm,
    "minimize-local-steps": minimize_local_steps,
    "minimize-strangers": minimize_strangers,
    "connectors": connectors,
    "amended-data": amended_data,
    "hours-and-pauses": hours_and_pauses,
}
