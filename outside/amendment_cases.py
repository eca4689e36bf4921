"""Cases in which the organiser amends, pauses and ends a run while its peers fail."""

import random
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from subprocess import TimeoutExpired

from .cases import newest_holders
from .hard_cases import STORM, begin, rage
from .history_cases import expect_words, reunite
from .step_cases import strike, strike_owners
from .swarm import Stuck, Swarm

AMENDMENT_CASES: dict[str, Callable[[Swarm], None]] = {}


def case(play: Callable[[Swarm], None]) -> None:
    AMENDMENT_CASES[play.__name__.replace("_", "-")] = play


def change(swarm: Swarm, ahead: int = 0, must_succeed: bool = True) -> None:
    """Amends the rate, the target and the clipping together. No two have the same rate, so an update shows its own."""
    number = 1 + sum(it["kind"] == "amend" for it in swarm.record.read())
    chance = random.Random(f"{swarm.seed} {number}")
    rate = round((0.02 if swarm.optimizer == "muon" else 1) * 0.97**number, 6)
    # Without --from, `amend` leaves out a value that is in force already, so no two are the same.
    target, clip_norm = chance.choice([64, 128, 192]) + number, chance.choice([0.5, 100]) + number / 128
    words = [f"--lr={rate}", f"--target-samples={target}", f"--clip-norm={clip_norm}"]
    words += [f"--checkpoint-every={chance.choice([3, 5, 7])}", *[f"--from={swarm.epoch() + ahead}"] * bool(ahead)]
    words += [f"--codec={chance.choice(['factored', 'fitted', 'int8'])}"] * (swarm.optimizer == "muon")
    swarm.amend(*words, settings={"lr": rate, "target": target, "clip_norm": clip_norm}, must_succeed=must_succeed)


@contextmanager
def amending(swarm: Swarm) -> Iterator[None]:
    """One amendment after another for the run's duration, whatever state the swarm is in."""
    is_over, end, chance = threading.Event(), time.monotonic() + swarm.duration_s, random.Random(swarm.seed)

    def work() -> None:
        while not is_over.wait(chance.uniform(0.5, 4)) and time.monotonic() < end:
            change(swarm, ahead=chance.choice([0, 0, 4, 12]), must_succeed=False)

    with ThreadPoolExecutor(1) as pool:
        organiser = pool.submit(work)
        try:
            yield
        finally:
            is_over.set()
        organiser.result()
    if sum(it["kind"] == "amend" and it["onset"] is not None for it in swarm.record.read()) < 2:
        raise Stuck("fewer than two amendments were confirmed, so the case has tested nothing")


def eight(swarm: Swarm, saved: int = 10) -> None:
    begin(swarm, swarm.create(8, target=96, height=32, staleness=swarm.seed % 2, every=5), saved)


def look_at_halt(swarm: Swarm, halt: str) -> None:
    """Records what `amend` says of the run, and its saved checkpoint, once that has had time to be saved."""
    swarm.hold(10)
    swarm.until(lambda: swarm.command("amend", "--dir", "run", must_succeed=False) is not None, "a quorum")
    said = re.search(r"is at epoch (\d+)(?:, and is (\w+))?", swarm.command("amend", "--dir", "run") or "")
    if said:
        swarm.record.write("halt", wanted=halt, said=said[2], epoch=int(said[1]), state=swarm.exported_state())


@case
def amended_storm(swarm: Swarm) -> None:
    """Amendments all through a storm with blackouts and emptied disks."""
    eight(swarm)
    with amending(swarm):
        rage(swarm, STORM | {"wipe": 2, "mend": 12})


@case
def amended_owners(swarm: Swarm) -> None:
    """Amendments while each kind of fault strikes the owners."""
    eight(swarm)
    with amending(swarm):
        strike_owners(swarm)


@case
def amended_blackouts(swarm: Swarm) -> None:
    """All are killed as soon as an amendment is confirmed. The second time one disk is old, and the third empty."""
    eight(swarm)
    for old in (None, True, False):
        peer = swarm.chance.choice(swarm.peers)
        swarm.copy_disk(peer)
        change(swarm, ahead=25 if old else 0)
        swarm.blackout(loses_one_epoch_at_most=old is None)
        if old is not None:
            swarm.replace_disk(peer, old=old)
        reunite(swarm)


@case
def amended_rollback(swarm: Swarm) -> None:
    """A rollback to before two amendments, while one peer sleeps and one is cut off and trains on. Then a blackout."""
    eight(swarm, saved=15)
    sleeper, loner = swarm.chance.sample(swarm.peers, 2)
    swarm.pause([sleeper])
    swarm.cut([loner])
    rest, epoch = swarm.others([sleeper, loner]), swarm.saved()
    change(swarm)
    change(swarm)
    kept = {int(file.name[:12]) for it in rest for file in swarm.state_files(it) if file.name[:12].isdigit()}
    epoch = max((it for it in kept if it <= epoch), default=0)
    target, undone = swarm.export(epoch), max(swarm.answers(rest), key=lambda it: it["epoch"])["state"]
    if target is None or swarm.command("rollback", "--to", str(epoch), "--dir", "run", "--yes") is None:
        return
    swarm.record.write("rollback", target=target, undone=undone)
    if swarm.seed % 2:
        swarm.calm(rest)
    swarm.blackout(spared=[sleeper, loner])
    swarm.wake([sleeper])
    reunite(swarm)


@case
def amended_recovery(swarm: Swarm) -> None:
    """Three peers, one a holder, miss an amendment. The other disks are lost before the next checkpoint, and the
    organiser recovers the three."""
    begin(swarm, swarm.create(10, target=160, staleness=swarm.seed % 2, every=5))
    swarm.amend("--checkpoint-every=1000")
    swarm.hold(10)
    holder = swarm.chance.choice(newest_holders(swarm.newest_stored(swarm.peers)))
    three = [holder, *swarm.chance.sample(swarm.others([holder]), 2)]
    swarm.kill(three)
    settings = {"lr": 0.01, "target": 200, "clip_norm": None}
    swarm.amend("--lr=0.01", "--target-samples=200", settings=settings)
    swarm.blackout()
    for peer in swarm.others(three):
        swarm.replace_disk(peer, old=False)
    swarm.start(three)
    swarm.leave_alone(three, updates=1000)
    swarm.command("recover", "--dir", "run", "--yes", "--force")
    swarm.train_to(0)
    swarm.train_to(swarm.epoch() + 4)
    swarm.amend("--checkpoint-every=5")
    reunite(swarm, gone=swarm.others(three)[2:])


@case
def paused_and_ended(swarm: Swarm) -> None:
    """A pause must last a blackout with an old and an empty disk. The end comes while one peer is cut off, one sleeps
    and one is killed. All must finish with the exported state, and leave when the run is closed."""
    eight(swarm)
    old, empty = swarm.chance.sample(swarm.peers, 2)
    swarm.copy_disk(old)
    swarm.amend("--checkpoint-every=50")
    swarm.amend("--pause")
    if swarm.seed % 2:
        look_at_halt(swarm, "paused")
    swarm.blackout()
    swarm.replace_disk(old, old=True)
    swarm.replace_disk(empty, old=False)
    swarm.start(swarm.peers)
    swarm.hold(20)
    look_at_halt(swarm, "paused")
    swarm.amend("--resume", "--checkpoint-every=7")
    swarm.calm()

    loner, sleeper, dead = swarm.chance.sample(swarm.peers, 3)
    swarm.cut([loner])
    swarm.pause([sleeper])
    swarm.amend("--end")
    swarm.kill([dead])
    look_at_halt(swarm, "ended")
    swarm.cut()
    swarm.wake([sleeper])
    swarm.start([dead])
    swarm.until(lambda: swarm.ended() == set(swarm.peers), "every trainer to finish")
    look_at_halt(swarm, "ended")
    swarm.amend("--close")
    swarm.until(lambda: not swarm.running, "every peer to leave")
    swarm.blackout()


@case
def rolling_upgrade(swarm: Swarm) -> None:
    """Seven of eight are upgraded in turn, amid faults and a blackout. The last must leave at `amend --upgrade`."""
    if not (release := Path("out/next-release").resolve()).exists():
        raise Stuck("this case needs what outside/next-release builds")
    eight(swarm)
    last, *others = swarm.chance.sample(swarm.peers, 8)
    for turn, peer in enumerate(others):
        swarm.kill([peer], signal.SIGKILL if turn % 2 else signal.SIGTERM)
        swarm.releases[peer] = release
        swarm.start([peer])
        strike(swarm, ["kill", "pause", "cut"][turn % 3], [swarm.chance.choice(swarm.others([peer]))])
        swarm.calm()
        if turn == 3:
            change(swarm)
            swarm.blackout(loses_one_epoch_at_most=True)
            reunite(swarm)
    swarm.releases[None] = release
    swarm.amend("--upgrade", must_succeed=False)
    expect_words(swarm, f"would have to leave: peer-{last}.")
    older = swarm.running.pop(last)
    swarm.amend("--upgrade", "--force")
    with suppress(TimeoutExpired):
        older.wait(60)
    if older.returncode is None:
        raise Stuck(f"peer {last} is older, and did not leave")
    swarm.record.write("kill", peer=last, signal=None)
    swarm.expect_notice([last], "a newer release", "newer swarmstep")
    swarm.releases[last] = release
    swarm.blackout(loses_one_epoch_at_most=True)
    reunite(swarm)
