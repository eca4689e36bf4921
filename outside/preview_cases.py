"""Cases that strike while a step is being made and spread, between an epoch's last batch and its seal."""

import itertools
import time
from collections import Counter
from collections.abc import Callable

from .client import Workload
from .hard_cases import at_home, begin
from .history_cases import reunite
from .step_cases import FAULTS, black_out_and_return_in_parts, owners, strike
from .swarm import Stuck, Swarm

LOCAL_HEIGHT = 192
"""More than the batches of an epoch, so that each can be found again in its column."""


def await_the_ending(swarm: Swarm, target: int) -> None:
    """Returns at a random moment between an epoch's last needed batch and the time at which its seal is expected."""
    samples, full_at, lags, seen = Counter[int](), dict[int, float](), dict[int, float](), 0
    since = time.monotonic()

    def is_full() -> bool:
        nonlocal seen
        events = swarm.record.read()
        for it in events[seen:]:
            if it["kind"] == "batch":
                samples[it["tag"]] += len(it["ids"])
                if samples[it["tag"]] >= target:
                    full_at.setdefault(it["tag"], it["t"])
            elif it["kind"] == "seal" and it["epoch"] in full_at:
                lags.setdefault(it["epoch"], it["t"] - full_at[it["epoch"]])
        seen = len(events)
        return any(t > since and tag not in lags for tag, t in full_at.items())

    swarm.until(is_full, "an epoch's last batch")
    recent = sorted(list(lags.values())[-9:]) or [0]
    time.sleep(swarm.chance.uniform(0.2, 1) * recent[len(recent) // 2])


def strike_endings(swarm: Swarm, target: int) -> None:
    """Each kind of fault in turn strikes a keeper, with short freezes between, after which the keeper goes on."""
    for peer in swarm.peers:
        swarm.copy_disk(peer)
    end, safe_from = time.monotonic() + swarm.duration_s, 0
    for number, fault in enumerate(itertools.cycle(FAULTS)):
        if time.monotonic() > end and number >= len(FAULTS):
            break
        await_the_ending(swarm, target)
        swarm.pause(frozen := [swarm.chance.choice(owners(swarm))])
        swarm.hold(swarm.chance.uniform(0.5, 4))
        swarm.wake(frozen)
        if fault in ("old", "empty"):
            swarm.until(lambda: swarm.saved() > safe_from, "a new checkpoint")  # noqa: B023
        await_the_ending(swarm, target)
        strike(swarm, fault, [swarm.chance.choice(owners(swarm))])
        safe_from = swarm.epoch() if fault in ("old", "empty") else safe_from
    reunite(swarm)
    for peer in swarm.peers:
        swarm.command("audit", str(swarm.disk(peer)))


def expect_undialable_keepers(swarm: Swarm) -> None:
    events = swarm.record.read()
    keys = {it["key"] for it in events if it["kind"] == "batch" and it["peer"] in swarm.undialable}
    kept = {it["epoch"] for it in events if keys.intersection(it.get("owners", ()))}
    swarm.record.write("undialable_keepers", epochs=len(kept))
    if not kept:
        raise Stuck("no undialable peer kept a shard, so the case has not tested that")


def previews_storm(swarm: Swarm) -> None:
    """Keepers take exact steps, on links so thin that a step spreads for a while. Four peers cannot be dialled."""
    swarm.optimizer = "keepers"
    swarm.workloads = {it: Workload(batch=(4, 8, 13)[it % 3], batch_s=0.4) for it in range(8)}
    peers = swarm.create(8, target=256, height=128, staleness=swarm.seed % 2, named=4, every=3)
    at_home(swarm, peers[4:])
    for peer in peers:
        swarm.network.limit(peer, 30 if peer >= 4 else 80, 300)
    begin(swarm, peers, saved=6)
    strike_endings(swarm, 256)


def hidden_keepers(swarm: Swarm) -> None:
    """The same where Muon has so much work that peers who cannot be dialled keep the ledger."""
    swarm.optimizer = "keepers"
    swarm.workloads = {it: Workload(batch_s=1.5, height=64) for it in range(6)}
    peers = swarm.create(6, target=96, height=64, staleness=swarm.seed % 2, named=2, every=2, ballast=2)
    at_home(swarm, peers[2:])
    begin(swarm, peers, saved=4)
    strike_endings(swarm, 96)
    expect_undialable_keepers(swarm)


def previews_in_groups(swarm: Swarm) -> None:
    """The same among so many that there are several groups, whose sums reach the keepers one by one."""
    swarm.optimizer = "keepers"
    swarm.workloads = {it: Workload(batch_s=1) for it in range(52)}
    begin(swarm, swarm.create(52, target=640, height=48, staleness=swarm.seed % 2, named=4, every=3), saved=6)
    strike_endings(swarm, 640)


def trellis_storm(swarm: Swarm) -> None:
    """Dense gradients under `trellis`, on uplinks that call for different formats. Two peers cannot be dialled."""
    swarm.optimizer = "muon"
    swarm.workloads = {it: Workload(batch=(8, 13, 4)[it % 3], batch_s=2, is_dense=True) for it in range(6)}
    peers = swarm.create(6, target=56, staleness=swarm.seed % 2, named=4, every=2, is_dense=True, codec="trellis")
    at_home(swarm, peers[4:])
    for peer, mbit in zip(peers, [100, 100, 40, 2, 100, 1], strict=True):
        swarm.network.limit(peer, mbit, 300)
    begin(swarm, peers, saved=4)
    strike_endings(swarm, 56)


def mixed_formats(swarm: Swarm) -> None:
    """Short rounds on uneven links, one with a cap. Odd seeds have `factored`. A keeper is frozen, then all go off."""
    swarm.optimizer, codec = "muon", ("trellis", "factored")[swarm.seed % 2]
    swarm.workloads = {it: Workload(batch=(8, 13, 4)[it % 3], batch_s=0.5, is_dense=True) for it in range(6)}
    swarm.workloads[3].caps = {"max_monthly_bytes": 10**12}
    peers = swarm.create(6, target=56, staleness=swarm.seed // 2 % 2, every=3, is_dense=True, codec=codec)
    swarm.record.write("mixed_formats")
    for peer, mbit in zip(peers, [100, 100, 40, 20, 4, 2], strict=True):
        swarm.network.limit(peer, mbit, 300)
    begin(swarm, peers, saved=6)
    for fault in FAULTS[:2]:
        await_the_ending(swarm, 56)
        strike(swarm, fault, [swarm.chance.choice(owners(swarm))])
    swarm.calm()
    black_out_and_return_in_parts(swarm)


def begin_local_steps(swarm: Swarm) -> None:
    """Five unequal PyTorch loops take local steps, and two cannot be dialled. With odd seeds they have momentum."""
    swarm.optimizer = "local"
    for peer, batch_s in enumerate([0.15, 0.3, 0.3, 0.2, 0.9]):
        swarm.workloads[peer] = Workload(batch_s=batch_s, uses_torch=True, height=LOCAL_HEIGHT)
    local = {"steps": 4, "beta1": swarm.seed % 2 / 2, "outer_lr": 0.8}
    peers = swarm.create(5, target=400, height=LOCAL_HEIGHT, staleness=0, named=3, every=2, local=local)
    at_home(swarm, peers[3:])
    begin(swarm, peers, saved=4)


def local_storm(swarm: Swarm) -> None:
    begin_local_steps(swarm)
    strike_endings(swarm, 400)


def local_power_offs(swarm: Swarm) -> None:
    begin_local_steps(swarm)
    for _ in range(2):
        black_out_and_return_in_parts(swarm)


PREVIEW_CASES: dict[str, Callable[[Swarm], None]] = {
    "previews-storm": previews_storm,
    "previews-in-groups": previews_in_groups,
    "hidden-keepers": hidden_keepers,
    "trellis-storm": trellis_storm,
    "mixed-formats": mixed_formats,
    "local-storm": local_storm,
    "local-power-offs": local_power_offs,
}
