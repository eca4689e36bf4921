"""Cases for those who compute a step: the owners, who under Muon keep the optimizer's state, and PyTorch's loops."""

import itertools
import time
from collections.abc import Callable

from .checker import CALM_S
from .client import Workload
from .hard_cases import at_home, begin
from .history_cases import reunite
from .ledger import COLUMNS
from .swarm import Stuck, Swarm

STATE_BYTES = 66 << 20
FAULTS = ["kill", "pause", "cut", "old", "empty"]


def owners(swarm: Swarm) -> list[int]:
    """Those that made the newest update."""
    events = swarm.record.read()
    peers = {it["key"]: it["peer"] for it in events if it["kind"] == "batch"}
    newest = max((it for it in events if it.get("owners")), key=lambda it: it["epoch"])
    return sorted({peers[it] for it in newest["owners"] if it in peers})


def strike(swarm: Swarm, fault: str, struck: list[int]) -> None:
    swarm.record.write("strike", fault=fault, peers=struck)
    if fault == "pause":
        swarm.pause(struck)
        swarm.hold(swarm.chance.uniform(2, 12))
        swarm.wake(struck)
    elif fault == "cut":
        swarm.cut(struck)
        swarm.hold(swarm.chance.uniform(5, 30))
        swarm.cut()
    else:
        swarm.kill(struck)
        if fault in ("old", "empty"):
            swarm.replace_disk(struck[0], old=fault == "old")
        swarm.start(struck)


def strike_owners(swarm: Swarm, victims: Callable[[Swarm], list[int]] = owners) -> None:
    """Each kind of fault in turn. A disk is replaced only once a checkpoint has been saved since the last."""
    for peer in swarm.peers:
        swarm.copy_disk(peer)
    chance, end, strikes, safe_from = swarm.chance, time.monotonic() + swarm.duration_s, 0, 0
    while time.monotonic() < end:
        swarm.hold(chance.uniform(2, 6))
        fault, found = FAULTS[strikes % len(FAULTS)], victims(swarm)
        loses_disk = fault in ("old", "empty")
        if not found or (loses_disk and swarm.saved() <= safe_from):
            continue
        struck = chance.sample(found, 1 if loses_disk else chance.randint(1, min(3, len(found))))
        strike(swarm, fault, struck)
        strikes, safe_from = strikes + 1, swarm.epoch() if loses_disk else safe_from
    if strikes < len(FAULTS):
        raise Stuck(f"only {strikes} faults struck an owner, so the case has not tested each kind")
    reunite(swarm)
    for peer in swarm.peers:
        swarm.command("audit", str(swarm.disk(peer)))


def black_out_and_return_in_parts(swarm: Swarm) -> None:
    """All machines lose their power. Two come back, later all but one, who must train and save, and then that one."""
    peers = swarm.chance.sample(list(swarm.running), len(swarm.running))
    swarm.hold(swarm.chance.uniform(0, 3))
    swarm.power_off()
    swarm.launch(peers[:2])
    swarm.hold(25)
    swarm.launch(peers[2:-1])
    swarm.calm()
    swarm.launch(peers[-1:])
    swarm.calm()
    swarm.export()


def owners_storm(swarm: Swarm) -> None:
    """Every fault strikes owners of the newest update. Odd seeds have staleness 1."""
    begin(swarm, swarm.create(12, height=96, staleness=swarm.seed % 2, every=5))
    strike_owners(swarm)


def short_passes(swarm: Swarm) -> None:
    """The same on the smallest data set on which peers avoid counted rows, so that passes end amid the faults."""
    swarm.workloads = {it: Workload(batch=(4, 8, 13)[it % 3], batch_s=0.1) for it in range(8)}
    begin(swarm, swarm.create(8, target=64, rows=6400, staleness=swarm.seed % 2, every=5))
    strike_owners(swarm)


def torch_storm(swarm: Swarm) -> None:
    """As `owners-storm` among eight, four of them PyTorch loops. Batches have weights, and one in twenty is NaN."""
    for peer in swarm.create(8, staleness=swarm.seed % 2, every=5):
        swarm.workloads[peer] = Workload(uses_torch=peer % 2 == 1, has_weights=True, nan_every=20)
    begin(swarm, swarm.peers)
    strike_owners(swarm)


def torch_nan_batches(swarm: Swarm) -> None:
    """As `nan-batches`, among PyTorch loops. In `torch-storm` no peer is sound, so none shows what bad batches cost."""
    swarm.workloads = {it: Workload(batch_s=0.03, nan_every=20 if it == 1 else 0, uses_torch=True) for it in range(4)}
    swarm.start(swarm.create(4, target=960))
    swarm.train_to(30)
    swarm.calm()
    swarm.expect_notice([1], "its batches that are not finite", r"finite|\bnan\b")


def punched_storm(swarm: Swarm) -> None:
    """The two dialable peers have thin uplinks, so the six others punch holes. Faults strike those in turn."""
    swarm.workloads = {it: Workload(batch_s=0.3) for it in range(8)}
    is_muon = swarm.optimizer == "muon"
    peers = swarm.create(8, target=200, height=512 if is_muon else 96, staleness=swarm.seed % 2, named=2, every=3)
    homes, chance = peers[2:], swarm.chance
    at_home(swarm, homes)
    for peer in peers:
        swarm.network.limit(peer, 300 if peer in homes else 1 if is_muon else 12, 500)
    swarm.network.count_between(homes)
    begin(swarm, peers, saved=9)
    for peer in homes:
        swarm.copy_disk(peer)
    end = time.monotonic() + swarm.duration_s
    for fault in itertools.takewhile(lambda _: time.monotonic() < end, itertools.cycle([*FAULTS, "holes"])):
        if fault == "holes":
            swarm.block([(one, other) for one in homes for other in homes if chance.random() < 0.3])
            swarm.hold(15)
            swarm.block()
        else:
            strike(swarm, fault, [chance.choice(homes)])
        saved = swarm.epoch()
        swarm.until(lambda: swarm.saved() > saved, "a new checkpoint")  # noqa: B023
        swarm.hold(chance.uniform(0, 4))
    reunite(swarm)
    swarm.record.write("punched", bytes=(punched := swarm.network.bytes_between(homes)))
    if punched < 5_000_000:
        raise Stuck(f"only {punched} bytes went through holes, so the case has tested nothing")


def long_uploads(swarm: Swarm) -> None:
    """Uploads take seconds and sums over one, so that sums begin before uploads end. Faults strike anybody, in turn."""
    swarm.workloads = {it: Workload(batch_s=0.5) for it in range(9)}
    is_muon = swarm.optimizer == "muon"
    peers = swarm.create(9, target=400, height=1024 if is_muon else 128, staleness=swarm.seed % 2, named=4, every=2)
    at_home(swarm, peers[4:])
    for peer in peers:
        swarm.network.limit(peer, (1.2 if is_muon else 5) if peer >= 4 else 8 if is_muon else 16, 500)
    begin(swarm, peers, saved=4)
    end = time.monotonic() + swarm.duration_s
    for fault in itertools.takewhile(lambda _: time.monotonic() < end, itertools.cycle(["kill", *FAULTS[:3]])):
        swarm.train_to(swarm.epoch() + 1)
        swarm.hold(swarm.chance.uniform(0, 5))
        strike(swarm, fault, [swarm.chance.choice(peers)])
    reunite(swarm)


def note_downloads(swarm: Swarm, peers: list[int]) -> None:
    """Records what these, who have just started on their own disks, had to download for their first answers."""
    swarm.train_to(0)
    for peer in peers:
        status = swarm.status(peer)
        swarm.record.write("restarted", peer=peer, received=status["traffic"]["received_bytes"], state=STATE_BYTES)


def power_cuts(swarm: Swarm) -> None:
    """Muon and a state of 69 MB, so that every peer keeps a journal. Two peers miss some steps, and then all are killed
    twice. The second time one comes back on an old disk, and one on an empty one."""
    swarm.optimizer = "muon"
    swarm.workloads = {it: Workload(batch_s=2.5) for it in range(7)}
    begin(
        swarm,
        swarm.create(
            7, target=80, height=STATE_BYTES // 4 // COLUMNS, matrix_rows=32, staleness=swarm.seed % 2, every=6
        ),
        saved=6,
    )
    old, empty, *late = swarm.chance.sample(swarm.peers, 4)
    swarm.copy_disk(old)
    swarm.kill(late)
    swarm.train_to(swarm.epoch() + 5)
    swarm.start(late)
    note_downloads(swarm, late)
    swarm.train_to(swarm.epoch() + 2)
    for loses_disks in (False, True):
        swarm.train_to(swarm.saved() + swarm.chance.randint(3, 5))
        swarm.hold(swarm.chance.uniform(0, 3))
        swarm.blackout(loses_one_epoch_at_most=not loses_disks)
        if loses_disks:
            swarm.replace_disk(old, old=True)
            swarm.replace_disk(empty, old=False)
        else:
            since = time.monotonic()
            swarm.start(swarm.peers)
            note_downloads(swarm, swarm.peers)
            if time.monotonic() > since + CALM_S:
                raise Stuck("peers with their own disks took over a minute to answer")
        reunite(swarm)


def dense_storm(swarm: Swarm) -> None:
    """Dense gradients under `factored`, while faults strike the owners. Then coarser formats, and last `fitted`."""
    swarm.optimizer = "muon"
    swarm.workloads = {it: Workload(batch=(8, 13, 2)[it % 3], batch_s=2, is_dense=True) for it in range(6)}
    begin(swarm, swarm.create(6, target=56, staleness=swarm.seed % 2, every=3, is_dense=True), saved=9)
    for peer in swarm.peers:
        swarm.copy_disk(peer)
    for fault in FAULTS:
        swarm.hold(swarm.chance.uniform(0, 3))
        strike(swarm, fault, [swarm.chance.choice(owners(swarm))])
        swarm.calm()
    for codec in ("factored-1of4", "factored-1of64", "fitted"):
        swarm.amend(f"--codec={codec}")
        swarm.train_to(swarm.epoch() + 5)
    reunite(swarm)


STEP_CASES: dict[str, Callable[[Swarm], None]] = {
    "owners-storm": owners_storm,
    "punched-storm": punched_storm,
    "long-uploads": long_uploads,
    "short-passes": short_passes,
    "power-cuts": power_cuts,
    "dense-storm": dense_storm,
    "torch-storm": torch_storm,
    "torch-nan-batches": torch_nan_batches,
}
