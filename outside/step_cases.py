"""Cases for those who compute a step: the owners, who under Muon keep the optimizer's state, and PyTorch's loops."""

import time
from collections.abc import Callable

from .client import Workload
from .hard_cases import begin
from .history_cases import reunite
from .swarm import Stuck, Swarm

FAULTS = ["kill", "pause", "cut", "old", "empty"]


def owners(swarm: Swarm) -> list[int]:
    """Those that made the newest update."""
    events = swarm.record.read()
    peers = {it["key"]: it["peer"] for it in events if it["kind"] == "batch"}
    newest = max((it for it in events if it.get("owners")), key=lambda it: it["epoch"])
    return sorted({peers[it] for it in newest["owners"] if it in peers})


def strike_owners(swarm: Swarm) -> None:
    """Each kind of fault in turn. A disk is replaced only once a checkpoint has been saved since the last."""
    for peer in swarm.peers:
        swarm.copy_disk(peer)
    chance, end, strikes, safe_from = swarm.chance, time.monotonic() + swarm.duration_s, 0, 0
    while time.monotonic() < end:
        swarm.hold(chance.uniform(2, 6))
        fault, found = FAULTS[strikes % len(FAULTS)], owners(swarm)
        loses_disk = fault in ("old", "empty")
        if not found or (loses_disk and swarm.saved() <= safe_from):
            continue
        struck = chance.sample(found, 1 if loses_disk else chance.randint(1, min(3, len(found))))
        swarm.record.write("strike", fault=fault, peers=struck)
        strikes += 1
        if fault == "pause":
            swarm.pause(struck)
            swarm.hold(chance.uniform(2, 12))
            swarm.wake(struck)
        elif fault == "cut":
            swarm.cut(struck)
            swarm.hold(chance.uniform(5, 30))
            swarm.cut()
        else:
            swarm.kill(struck)
            if loses_disk:
                safe_from = swarm.epoch()
                swarm.replace_disk(struck[0], old=fault == "old")
            swarm.start(struck)
    if strikes < len(FAULTS):
        raise Stuck(f"only {strikes} faults struck an owner, so the case has not tested each kind")
    reunite(swarm)
    for peer in swarm.peers:
        swarm.command("audit", str(swarm.disk(peer)))


def owners_storm(swarm: Swarm) -> None:
    """Every fault strikes owners of the newest update. Odd seeds have staleness 1."""
    begin(swarm, swarm.create(12, height=96, staleness=swarm.seed % 2, every=5))
    strike_owners(swarm)


def torch_storm(swarm: Swarm) -> None:
    """The same among eight, of whom four are PyTorch loops. Batches have weights, and one in twenty is not finite."""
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


STEP_CASES: dict[str, Callable[[Swarm], None]] = {
    "owners-storm": owners_storm,
    "torch-storm": torch_storm,
    "torch-nan-batches": torch_nan_batches,
}
