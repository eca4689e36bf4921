"""The cases: what is done to a swarm, and when. They judge nothing, which is left to the checker."""

import signal
import struct
import time
from collections.abc import Callable

from .client import Workload
from .swarm import Stuck, Swarm

CASES: dict[str, Callable[[Swarm], None]] = {}
FOUR_BILLION = (4_000_000_000).to_bytes(8, "little")
BLAKE3_OF_FOUR_BILLION = bytes.fromhex("e1b788db0c066a9291f4f21443f5d0a5ee49fff6803a1ce4dc4e1f275348f80e")


def case(play: Callable[[Swarm], None]) -> None:
    CASES[play.__name__.replace("_", "-")] = play


def twelve(swarm: Swarm, epoch: int) -> None:
    swarm.start(swarm.create(12))
    swarm.train_to(epoch)
    swarm.until(lambda: swarm.saved() >= epoch - epoch % 10, "a saved checkpoint")


def newest_holders(stored: dict[int, int]) -> list[int]:
    return [peer for peer, epoch in stored.items() if epoch == max(stored.values())]


@case
def holders_last(swarm: Swarm) -> None:
    """All are killed. Those with no checkpoint come back and have time to outrun the rest, who come last."""
    twelve(swarm, 35)
    early = swarm.others(swarm.blackout(loses_one_epoch_at_most=True))
    if not early:
        raise Stuck("every disk holds a checkpoint, so this case needs a larger swarm")
    swarm.start(early)
    swarm.leave_alone(early, updates=50)
    swarm.start(swarm.others(early))
    swarm.calm()


@case
def two_shifts(swarm: Swarm) -> None:
    """Five sleep for 35 epochs. Then the seven sleep, and the five have longer."""
    twelve(swarm, 12)
    five = swarm.chance.sample(swarm.peers, 5)
    seven = swarm.others(five)
    swarm.pause(five)
    swarm.train_to(swarm.epoch() + 35)
    swarm.pause(seven)
    swarm.wake(five)
    swarm.leave_alone(five, updates=swarm.updates(seven) + 10)
    swarm.wake(seven)
    swarm.calm()


@case
def partition(swarm: Swarm) -> None:
    """Four are cut off, and close more epochs than the eight, who go on saving checkpoints."""
    twelve(swarm, 12)
    four = swarm.chance.sample(swarm.peers, 4)
    swarm.cut(four)
    outrun(swarm, four)


@case
def loners(swarm: Swarm) -> None:
    """Two members each train alone for longer than the swarm: one was cut off, and one was also restarted."""
    twelve(swarm, 12)
    cut_off, restarted = swarm.chance.sample(swarm.peers, 2)
    swarm.cut([cut_off], [restarted])
    swarm.kill([restarted])
    swarm.workloads[restarted] = Workload(batch=64)
    swarm.start([restarted])
    outrun(swarm, [cut_off, restarted])


def outrun(swarm: Swarm, few: list[int]) -> None:
    most, saved = swarm.others(few), swarm.saved()
    swarm.until(lambda: all((it["saved"] or 0) >= saved + 20 for it in swarm.answers(most)), "the larger side to save")
    swarm.pause(most)
    swarm.leave_alone(few, updates=swarm.updates(most) + 25)
    swarm.wake(most)
    swarm.cut()
    swarm.calm()


@case
def old_disks_first(swarm: Swarm) -> None:
    """After a blackout at epoch 45, three come back first, with their disks as they were at epoch 12."""
    twelve(swarm, 12)
    three = sorted(swarm.peers, key=lambda it: not swarm.state_files(it))[:3]
    for peer in three:
        swarm.copy_disk(peer)
    swarm.train_to(45)
    swarm.blackout()
    for peer in three:
        swarm.replace_disk(peer, old=True)
    swarm.start(three)
    swarm.leave_alone(three, updates=20)
    swarm.start(swarm.others(three))
    swarm.calm()


@case
def blackouts(swarm: Swarm) -> None:
    """Three times all are killed between checkpoints, and come back in any order within a few seconds."""
    twelve(swarm, 12)
    for _ in range(3):
        swarm.train_to(swarm.epoch() + swarm.chance.randint(2, 6))
        swarm.hold(swarm.chance.random())
        swarm.blackout(loses_one_epoch_at_most=True)
        for peer in swarm.chance.sample(swarm.peers, 12):
            swarm.start([peer])
            swarm.hold(swarm.chance.random() / 2)
        swarm.calm()


@case
def edited_mark(swarm: Swarm) -> None:
    """A member writes 4 billion into its mark, which is an epoch after its hash, and comes back."""
    twelve(swarm, 15)
    cheat = swarm.chance.choice(swarm.peers)
    swarm.kill([cheat])
    marks = list(swarm.disk(cheat).glob("mark.*"))
    if not marks or any(it.stat().st_size != 40 for it in marks):
        raise Stuck("the mark has another format than this case knows")
    for mark in marks:
        mark.write_bytes(BLAKE3_OF_FOUR_BILLION + FOUR_BILLION)
    swarm.record.write("cheat", peer=cheat)
    honest = swarm.others([cheat])
    # It may be refused and leave, which is no fault of the swarm's.
    swarm.start([cheat])
    process = swarm.running.pop(cheat)
    swarm.calm(honest, whole_minute=True)
    process.kill()


@case
def one_peer(swarm: Swarm) -> None:
    """A swarm of one is killed, and later leaves in good order."""
    swarm.start(swarm.create(1, target=32))
    swarm.train_to(15)
    swarm.blackout(loses_one_epoch_at_most=True)
    swarm.start([0])
    swarm.calm()
    swarm.kill([0], signal.SIGTERM)
    swarm.start([0])
    swarm.calm()


@case
def two_peers(swarm: Swarm) -> None:
    """Each of two is killed in turn, and then both."""
    swarm.start(swarm.create(2, target=32))
    swarm.train_to(15)
    for peer in swarm.peers:
        swarm.kill([peer])
        swarm.hold(10)
        swarm.start([peer])
        swarm.calm()
    swarm.hold(swarm.chance.uniform(1, 4))
    swarm.blackout(loses_one_epoch_at_most=True)
    swarm.start(swarm.peers)
    swarm.calm()


@case
def walk_through(swarm: Swarm) -> None:
    """As in the README: a first peer that does not train, a trainer, a helper. Then more join, and the first goes."""
    swarm.helpers = [0, 2]
    swarm.create(6, target=32)
    swarm.start([0, 1])
    swarm.train_to(15)
    swarm.command("export", "newest.safetensors", "--dir", "disk-0", "--newest")
    swarm.start([2])
    swarm.calm()
    swarm.export()
    swarm.start([3, 4, 5])
    swarm.calm()
    swarm.kill([0], signal.SIGTERM)
    swarm.calm()
    swarm.export()


@case
def turnover(swarm: Swarm) -> None:
    """At staleness 0, each peer in turn is killed and comes back with an empty disk, so that no first disk is left."""
    swarm.start(swarm.create(8, staleness=0))
    swarm.calm()
    for peer in swarm.chance.sample(swarm.peers, 8):
        swarm.kill([peer])
        swarm.replace_disk(peer, old=False)
        swarm.start([peer])
        swarm.calm()
    swarm.export()


@case
def dwindling(swarm: Swarm) -> None:
    """One holder after another goes for good, until four peers are left. They must still save, and last a blackout."""
    twelve(swarm, 12)
    while len(swarm.running) > 4:
        swarm.kill([swarm.chance.choice(newest_holders(swarm.newest_stored(swarm.running)))])
        swarm.calm()
    four = list(swarm.running)
    swarm.blackout(loses_one_epoch_at_most=True)
    swarm.start(four)
    swarm.calm()


@case
def damaged_disks(swarm: Swarm) -> None:
    """In a blackout a weight changes in every copy of every stored state, but for one holder's. It comes back last."""
    twelve(swarm, 25)
    sound = swarm.chance.choice(newest_holders(swarm.blackout()))
    for peer in swarm.others([sound]):
        for file in swarm.state_files(peer):
            file.write_bytes(file.read_bytes()[:-4] + struct.pack("<f", 1))
    swarm.start(swarm.others([sound]))
    swarm.leave_alone(swarm.others([sound]), updates=40)
    swarm.start([sound])
    swarm.calm()


@case
def storm(swarm: Swarm) -> None:
    """A random fault every two seconds or so. At most two disks are lost before a later checkpoint is saved, since
    three hold one, and twelve seats bear three old disks."""
    twelve(swarm, 12)
    chance, paused, disks_lost, safe_from = swarm.chance, set[int](), 0, 0
    for peer in swarm.peers:
        swarm.copy_disk(peer)
    weights = {"kill": 4, "leave": 1, "pause": 3, "mend": 9, "cut": 1, "heal": 2, "disk": 3, "copy": 1, "blackout": 0.4}
    end = time.monotonic() + swarm.duration_s
    while time.monotonic() < end:
        swarm.hold(chance.uniform(0.2, 4))
        [fault], some = chance.choices(list(weights), list(weights.values())), chance.sample(swarm.peers, 12)
        awake = [it for it in some if it in swarm.running and it not in paused][: chance.choice([1, 1, 2, 4])]
        disks_lost *= swarm.saved() <= safe_from
        if fault in ("kill", "leave"):
            swarm.kill(awake, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
        elif fault == "pause":
            swarm.pause(awake)
            paused.update(awake)
        elif fault == "mend":
            swarm.wake(paused.intersection(some[:8]))
            paused.difference_update(some[:8])
            swarm.start([it for it in some[:8] if it not in swarm.running])
        elif fault == "cut":
            swarm.cut(some[: chance.randint(1, 6)], some[6 : chance.choice([6, 6, 8])])
        elif fault == "heal":
            swarm.cut()
        elif fault == "disk" and awake and disks_lost < 2:
            disks_lost += 1
            safe_from = max(it["epoch"] for it in swarm.record.read() if it["kind"] == "answer") + 10
            swarm.kill(awake[:1])
            swarm.replace_disk(awake[0], old=chance.random() < 0.5)
            swarm.start(awake[:1])
        elif fault == "copy" and swarm.answers(awake[:1]):
            swarm.copy_disk(awake[0])
        elif fault == "blackout":
            swarm.blackout()
            paused.clear()
    swarm.cut()
    swarm.wake(paused)
    swarm.start(swarm.others(swarm.running))
    swarm.calm(whole_minute=True)
    swarm.export()
    for peer in swarm.peers:
        swarm.command("audit", str(swarm.disk(peer)))


@case
def recover(swarm: Swarm) -> None:
    """Nine disks are gone for good. Three peers, one a holder, wait for the organiser, and then newcomers join them."""
    twelve(swarm, 35)
    stored = swarm.blackout()
    three = [swarm.chance.choice(newest_holders(stored)), *swarm.others(stored)[:2]]
    for peer in swarm.others(three):
        swarm.replace_disk(peer, old=False)
    swarm.start(three)
    swarm.leave_alone(three, updates=45)
    swarm.command("recover", "--dir", "run", "--yes", "--force")
    swarm.calm()
    swarm.start(swarm.others(three)[:3])
    swarm.calm()
    swarm.export()


@case
def rollback(swarm: Swarm) -> None:
    """The organiser goes back one saved checkpoint, while two peers sleep and two are off. It must last a blackout."""
    twelve(swarm, 32)
    away = swarm.chance.sample(swarm.peers, 4)
    swarm.pause(away[:2])
    swarm.kill(away[2:])
    epoch = swarm.saved() - 10
    target, undone = swarm.export(epoch), max(swarm.answers(), key=lambda it: it["epoch"])["state"]
    if target is None or swarm.command("rollback", "--to", str(epoch), "--dir", "run", "--yes") is None:
        return
    swarm.record.write("rollback", target=target, undone=undone)
    swarm.calm(swarm.others(away))
    swarm.wake(away[:2])
    swarm.start(away[2:])
    swarm.calm()
    swarm.blackout(loses_one_epoch_at_most=True)
    swarm.start(swarm.peers)
    swarm.calm()
    swarm.export()


@case
def lone_holder(swarm: Swarm) -> None:
    """The saved checkpoint is exported with one holder online: one that has outlived all others, then one just back."""
    twelve(swarm, 25)
    survivor, returning = swarm.chance.sample(newest_holders(swarm.newest_stored(swarm.peers)), 2)
    swarm.kill(swarm.others([survivor]))
    swarm.hold(25)
    swarm.export()
    swarm.blackout()
    swarm.start([returning])
    swarm.hold(5)
    swarm.export()


@case
def lora(swarm: Swarm) -> None:
    """8,192 trained parameters beside a million frozen ones, as LoRA has at rank 8."""
    swarm.start(swarm.create(4, target=64, height=2, frozen=1 << 20))
    swarm.calm()
    swarm.export()


@case
def nan_batches(swarm: Swarm) -> None:
    """One batch in twenty is NaN on one peer, whose contributions are of about thirty batches."""
    swarm.workloads = {it: Workload(batch_s=0.03, nan_every=20 if it == 1 else 0) for it in range(4)}
    swarm.start(swarm.create(4, target=960))
    swarm.train_to(30)
    swarm.calm()
    swarm.expect_notice([1], "its batches that are not finite", r"finite|\bnan\b")


@case
def weights_and_clipping(swarm: Swarm) -> None:
    """Batches have weights, about half of the updates are clipped, and two peers catch up after a kill."""
    swarm.workloads = {it: Workload(batch=2, batch_s=0.04, has_weights=True) for it in range(6)}
    swarm.start(swarm.create(6, target=160, clip_norm=0.7))
    swarm.train_to(12)
    swarm.kill([4, 5])
    swarm.train_to(16)
    swarm.start([4, 5])
    swarm.calm()


@case
def fixed_seed(swarm: Swarm) -> None:
    """Four peers go through the same batches, as a script with a fixed seed and `step(samples=N)` does."""
    swarm.workloads = {it: Workload(batch=32, batch_s=0.4, fixed_seed=True) for it in range(4)}
    swarm.start(swarm.create(4, target=64))
    swarm.record.write("fixed_seed", batch=32)
    swarm.train_to(15)
    swarm.calm()
    swarm.expect_notice(swarm.peers, "identical contributions", "identical|same (rows|data|samples|gradient|batch)")
