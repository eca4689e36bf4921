"""Cases of a club's life: reboots with a pinned steward or a sole voter, and caps. Nobody runs `recover`."""

import signal
import threading
import time
from collections.abc import Callable, Sequence

from .checker import CALM_S
from .client import Workload
from .hard_cases import begin
from .history_cases import reunite, save_more, small
from .step_cases import black_out_and_return_in_parts, strike
from .swarm import Stuck, Swarm

WAIT_S = 45
"""Longer than voters wait for each other after a power cut, unless two snapshots among them could hide a save."""
ABSENT_VOTERS_S = 300
"""How long they wait then."""


def come_and_train(swarm: Swarm, peers: Sequence[int]) -> None:
    """These start, and then all who are online must train."""
    with swarm.expecting("training", [*swarm.trainers(), *peers]):
        swarm.start(peers)
        swarm.hold(CALM_S, lambda: len(swarm.answers()) == len(swarm.trainers()))
        epoch = swarm.epoch()
        swarm.hold(CALM_S, lambda: all(it["epoch"] > epoch + 3 for it in swarm.answers()))


def go_to_bed(swarm: Swarm) -> list[int]:
    """All but the steward stop their peers, one by one. Returns the last three."""
    members = swarm.chance.sample([it for it in swarm.running if it], len(swarm.running) - 1)
    for peer in members:
        swarm.kill([peer], signal.SIGTERM)
        swarm.hold(swarm.chance.uniform(4, 10))
    return swarm.chance.sample(members[-3:], 3)


def pinned_reboots(swarm: Swarm) -> None:
    """A newcomer trains beside the steward. That reboots, and they wait for two of the last three, and then five
    minutes for the third. On the next night the steward is off, and the last three save nothing without it."""
    _, newcomers = small(swarm, 4 + swarm.seed % 2, 1)
    last = go_to_bed(swarm)
    with swarm.expecting("no saves"):
        come_and_train(swarm, newcomers)
        swarm.power_off()
        with swarm.expecting("silence", [0, *newcomers]):
            swarm.start([0, *newcomers])
            swarm.hold(WAIT_S)
    swarm.expect_notice(newcomers, "who is away", f"peer-{last[0]}")
    with swarm.expecting("silence", [0, *newcomers, *last[:2]]):
        swarm.start(last[:2])
        swarm.hold(ABSENT_VOTERS_S)
    come_and_train(swarm, [])
    swarm.calm()
    last = go_to_bed(swarm)
    swarm.power_off()
    with swarm.expecting("no saves"):
        swarm.start(last)
        swarm.hold(WAIT_S)
    come_and_train(swarm, [0])
    reunite(swarm)


def put_the_steward_back(swarm: Swarm, is_snapshot: bool) -> list[int]:
    """The pinned steward saves with two of the last three, who are returned. Its disk then goes back to before that,
    and it meets only the third, and a newcomer."""
    _, newcomers = small(swarm, 4 + swarm.seed % 2, 1)
    *two, third = go_to_bed(swarm)
    swarm.copy_disk(0, is_snapshot)
    come_and_train(swarm, two)
    save_more(swarm, [0, *two])
    swarm.power_off()
    swarm.replace_disk(0, old=True)
    swarm.start([0, third, *newcomers])
    swarm.hold(CALM_S + 10 if is_snapshot else 0)
    return two


def pinned_snapshot(swarm: Swarm) -> None:
    """The steward cannot tell that its disk is old. Later another comes back with an empty one."""
    two = put_the_steward_back(swarm, is_snapshot=True)
    if "copied or restored" in (swarm.folder / "log-0").read_text():
        raise Stuck("the steward has noticed its snapshot, so the case has not tested that")
    swarm.export(must_succeed=False)
    reunite(swarm)
    strike(swarm, "empty", two[:1])
    swarm.calm()
    black_out_and_return_in_parts(swarm)


def pinned_backup(swarm: Swarm) -> None:
    """The steward's folder is a copy, and all come back. If they wait, the organiser forces a recovery."""
    put_the_steward_back(swarm, is_snapshot=False)
    reunite(swarm)
    if not swarm.answers():
        swarm.command("recover", "--dir", "run", "--yes", "--force")
        reunite(swarm)


def sole_voter_reboots(swarm: Swarm) -> None:
    """Two peers. A restart of the first needs nobody, and after a reboot both wait until its user claims its folder."""
    peers = swarm.create(4, target=32, every=5)
    swarm.start(peers[:2])
    swarm.train_to(12)
    swarm.kill([0])
    come_and_train(swarm, [0])
    swarm.power_off()
    with swarm.expecting("silence", peers[:2]):
        swarm.start(peers[:2])
        swarm.hold(CALM_S + 10)
    swarm.expect_wait([0], "claim")
    swarm.command("claim", "--dir", str(swarm.disk(0)), on=0)
    come_and_train(swarm, [])
    reunite(swarm)


def read_meters(swarm: Swarm, peers: Sequence[int]) -> None:
    while True:
        for peer in peers:
            swarm.record.write("traffic", peer=peer, **swarm.network.traffic(peer))
        time.sleep(1)


def caps(swarm: Swarm) -> None:
    """One peer has a cap on its uploads, and one on its month. Only their first starts name those. They are killed
    again and again until the month's data is spent, and then that peer is started three times more."""
    slow, spender = 4, 5
    limits = {slow: {"max_upload_bytes_per_s": 150_000}, spender: {"max_monthly_bytes": 40_000_000}}
    swarm.workloads = {it: Workload(batch_s=0.4, caps=limits.get(it, {})) for it in range(6)}
    peers = swarm.create(6, target=256, staleness=swarm.seed % 2, every=5)
    threading.Thread(target=read_meters, args=(swarm, list(limits)), daemon=True).start()
    for peer, limit in limits.items():
        swarm.record.write("cap", peer=peer, **limit)
    begin(swarm, peers, saved=5)
    swarm.workloads = {it: Workload(batch_s=0.4) for it in peers}
    for _ in range(30):
        if swarm.hold(swarm.chance.uniform(8, 20), lambda: spender in swarm.ended()):
            break
        strike(swarm, "kill", [spender, swarm.chance.choice([slow, swarm.chance.choice(peers[:slow])])])
    for _ in range(3):
        swarm.until(lambda: spender not in swarm.running, "the peer that has spent its cap to leave")
        swarm.start([spender])
    swarm.until(lambda: spender not in swarm.running, "the peer that has spent its cap to leave")
    with swarm.expecting("counted", [slow]):
        black_out_and_return_in_parts(swarm)


VOLUNTEER_CASES: dict[str, Callable[[Swarm], None]] = {
    "pinned-reboots": pinned_reboots,
    "pinned-snapshot": pinned_snapshot,
    "pinned-backup": pinned_backup,
    "sole-voter-reboots": sole_voter_reboots,
    "caps": caps,
}
