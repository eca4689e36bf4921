"""Cases for warrants, the steward and confirmations. Settings are the defaults, and no order is signed.

Peer 0 is the first peer, and so the steward.
"""

import shutil
import signal
import threading
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, nullcontext

from .cases import twelve
from .hard_cases import begin
from .swarm import Stuck, Swarm

HISTORY_CASES: dict[str, Callable[[Swarm], None]] = {}
STEWARD_S = 40
"""The steward acts after about 30 s without a quorum."""


def case(play: Callable[[Swarm], None]) -> None:
    HISTORY_CASES[play.__name__.replace("_", "-")] = play


def small(swarm: Swarm, voters: int, newcomers: int) -> tuple[list[int], list[int]]:
    """Starts so many voters, and gives them and the newcomers, who are invited but have never run."""
    peers = swarm.create(voters + newcomers, target=48, every=5)
    begin(swarm, peers[:voters])
    swarm.calm()
    return peers[:voters], peers[voters:]


def recover(swarm: Swarm, folder: str = "run") -> bool:
    return swarm.command("recover", "--dir", folder, "--yes", must_succeed=False) is not None


def recover_by_hand(swarm: Swarm) -> bool:
    """Gives `--force` if `recover` asks for it only because the voters have no signer to spare."""
    if recover(swarm):
        return True
    if "if no disk of those who are online has gone back" not in last_words(swarm):
        return False
    return swarm.command("recover", "--dir", "run", "--yes", "--force") is not None


def last_words(swarm: Swarm) -> str:
    return str([it for it in swarm.record.read() if it["kind"] == "command"][-1]["said"])


def expect_words(swarm: Swarm, words: str) -> None:
    """The last command must have said this, or the case has not tested what it is for."""
    said = last_words(swarm)
    if words not in said:
        raise Stuck(f"a command did not say {words!r}, but: {said}")


@contextmanager
def timer(swarm: Swarm, folder: str = "run") -> Iterator[None]:
    """Runs `recover --yes` again and again."""
    stop = threading.Event()

    def repeat() -> None:
        while not stop.wait(3):
            recover(swarm, folder)

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def save_more(swarm: Swarm, peers: Collection[int]) -> None:
    """Waits until each of these has told a checkpoint as saved that is later than every epoch so far."""
    epoch = max(it["epoch"] for it in swarm.record.read() if it["kind"] == "answer")
    swarm.until(
        lambda: sum((it["saved"] or 0) > epoch for it in swarm.answers(peers)) == len(peers),
        f"peers {list(peers)} to save beyond epoch {epoch}",
    )


def reunite(swarm: Swarm, gone: Collection[int] = ()) -> None:
    swarm.cut()
    swarm.start(swarm.others([*swarm.running, *gone]))
    swarm.calm()
    swarm.export()


@case
def steward_cut_off(swarm: Swarm) -> None:
    """The steward is cut off with the fewest voters, and newcomers join it. The others restart, and have the timer."""
    voters, newcomers = small(swarm, 3 + swarm.seed % 2, 2)
    few = voters[:-1] + newcomers
    most = swarm.others(few)
    swarm.cut(few)
    with timer(swarm):
        swarm.start(newcomers)
        save_more(swarm, few)
        swarm.kill(most)
        swarm.start(most)
        swarm.hold(75)
        swarm.export(must_succeed=False)
        reunite(swarm)


@case
def bedtime(swarm: Swarm) -> None:
    """All but the steward quit, and newcomers train beside it. They save once all but one of the voters are back.
    Then all go off, and the evening's voters are back first."""
    voters, newcomers = small(swarm, 4 + swarm.seed % 2, 2)
    for peer in voters[1:]:
        swarm.kill([peer], signal.SIGTERM)
        swarm.hold(swarm.chance.uniform(0, 4))
    swarm.start(newcomers)
    swarm.until(lambda: len(swarm.answers(newcomers)) == len(newcomers), "the newcomers to answer")
    swarm.start(voters[1:-1])
    save_more(swarm, [0, *newcomers])
    swarm.blackout()
    with timer(swarm):
        swarm.start(voters[1:])
        swarm.hold(75)
        swarm.export(must_succeed=False)
        reunite(swarm)


def steward_from_backup(swarm: Swarm, voters: list[int], newcomers: list[int]) -> None:
    """The steward has saved with newcomers. It is restored from the evening's backup, and meets only the old voters."""
    save_more(swarm, [0, *newcomers])
    swarm.blackout()
    swarm.replace_disk(0, old=True)
    swarm.start(voters)
    swarm.hold(80)
    reunite(swarm)


@case
def steward_restored_after_bedtime(swarm: Swarm) -> None:
    """Its backup is from before the others quit. The last of them has missed what was saved since."""
    voters, newcomers = small(swarm, 3 + swarm.seed % 2, 2)
    swarm.copy_disk(0)
    swarm.kill(voters[1:], signal.SIGTERM)
    swarm.start([*voters[1:-1], *newcomers])
    with timer(swarm):
        steward_from_backup(swarm, [0, voters[-1]], newcomers)


@case
def steward_restored_after_a_warrant(swarm: Swarm) -> None:
    """The two other voters are killed, and a warrant lets the steward go on, which takes `--force` for one of three.
    Its backup is from before that."""
    voters, newcomers = small(swarm, 3, 2)
    swarm.copy_disk(0)
    swarm.kill(voters[1:])
    swarm.start(newcomers)
    swarm.hold(15)
    swarm.command("recover", "--dir", "run", "--yes", "--force")
    expect_words(swarm, "Delivering the warrant")
    with timer(swarm):
        steward_from_backup(swarm, voters, newcomers)


@case
def shifts_with_a_warrant(swarm: Swarm) -> None:
    """After a blackout `recover` must refuse five of twelve, and six. Seven are recovered, save, and go off. Then the
    other five are back, by themselves at first, and then with two of the seven on an old and an empty disk."""
    twelve(swarm, 22)
    for peer in swarm.peers:
        swarm.copy_disk(peer)
    stored = swarm.blackout()
    holders = [peer for peer, epoch in stored.items() if epoch == max(stored.values())]
    seven = [*holders[:2], *swarm.others(holders), *holders[2:]][:7]
    for back in [seven[:5], seven[5:6]]:
        swarm.start(back)
        swarm.hold(8)
        if recover(swarm):
            raise Stuck(f"`recover` signed for {len(swarm.running)} of twelve without --force")
    swarm.start(seven[6:])
    with timer(swarm):
        save_more(swarm, seven)
        swarm.blackout()
        swarm.start(swarm.others(seven))
        swarm.hold(80)
        swarm.replace_disk(seven[5], old=True)
        swarm.replace_disk(seven[6], old=False)
        swarm.start(seven[5:])
        swarm.hold(40)
        swarm.export(must_succeed=False)
        reunite(swarm)


@case
def two_organiser_folders(swarm: Swarm) -> None:
    """Four of eight are recovered behind a cut. The other four are enough for a warrant too, which would conflict. They
    are offered the folder itself, and its backup."""
    begin(swarm, swarm.create(8, every=5))
    swarm.calm()
    shutil.copytree(swarm.folder / "run", swarm.folder / "run-backup")
    four = swarm.chance.sample(swarm.peers, 4)
    swarm.cut(swarm.others(four))
    swarm.until(lambda: recover_by_hand(swarm), "a warrant for four of eight")
    expect_words(swarm, "Delivering the warrant")
    save_more(swarm, four)
    swarm.cut(four)
    for folder, refusal in [("run", "an earlier recovery named only"), ("run-backup", "has been copied or restored")]:
        if recover(swarm, folder):
            raise Stuck(f"`recover` in {folder} signed a second warrant, which shares no signer with the first")
        expect_words(swarm, refusal)
    swarm.hold(15)
    swarm.export(must_succeed=False)
    reunite(swarm)


@case
def revoked_down_to_two(swarm: Swarm) -> None:
    """Running voters are revoked in turn, the last while it is cut off. Then newcomers must bring the saving back."""
    voters, newcomers = small(swarm, 4, 3)
    for peer in voters[:1:-1]:
        if peer == 2:
            swarm.cut([peer])
        process = swarm.running.pop(peer)
        swarm.command("revoke", f"peer-{peer}", "--dir", "run")
        swarm.running[peer] = process
        swarm.kill([peer])
    swarm.cut()
    swarm.start(newcomers)
    save_more(swarm, swarm.trainers())
    reunite(swarm, gone=voters[2:])


@case
def nights_storm(swarm: Swarm) -> None:
    """Five to eight peers, of whom few are on at once. Faults last long enough for the steward and the timer to act.
    On odd seeds there is no timer until the end. One folder at a time is emptied or restored, never the steward's."""
    voters, _ = small(swarm, 3 + swarm.seed // 2 % 4, 2)
    chance, paused, safe_from = swarm.chance, set[int](), 0
    weights = {"bedtime": 3, "kill": 2, "pause": 1, "mend": 6, "cut": 3, "disk": 2, "blackout": 0.7, "export": 1}
    for peer in voters:
        swarm.copy_disk(peer)
    with nullcontext() if swarm.seed % 2 else timer(swarm):
        end = time.monotonic() + swarm.duration_s
        while time.monotonic() < end:
            [fault] = chance.choices(list(weights), list(weights.values()))
            some = chance.sample(swarm.peers, len(swarm.peers))
            awake = [it for it in some if it in swarm.running and it not in paused]
            guests = [it for it in awake if it]
            if fault == "bedtime":
                for peer in guests[chance.choice([0, 0, 1]) :]:
                    swarm.kill([peer], signal.SIGTERM)
            elif fault == "kill":
                swarm.kill(guests[: chance.randint(1, 3)])
            elif fault == "pause":
                swarm.pause(awake[:2])
                paused.update(awake[:2])
            elif fault == "mend":
                swarm.cut()
                swarm.wake(paused)
                paused.clear()
                swarm.start([it for it in {0, *some[:4]} if it not in swarm.running])
            elif fault == "cut":
                few = [0, *guests[: chance.choice([0, 1, 1, 2])]]
                swarm.cut(few if chance.random() < 0.5 else swarm.others(few))
            elif fault == "disk" and guests and swarm.saved() > safe_from:
                safe_from = max(it["epoch"] for it in swarm.record.read() if it["kind"] == "answer") + 5
                swarm.kill(guests[:1])
                swarm.replace_disk(guests[0], old=guests[0] in voters and chance.random() < 0.7)
                swarm.start(guests[:1])
            elif fault == "blackout":
                swarm.blackout(spared=paused)
            elif fault == "export" and awake:
                swarm.export(must_succeed=False)
            swarm.hold(chance.choice([1, 4, 10, STEWARD_S if fault in ("cut", "kill", "mend") else 2]))
        swarm.cut()
        swarm.wake(paused)
        swarm.start(swarm.others(swarm.running))
    # The documents ask for `recover` after some of these faults, such as an emptied folder among three voters.
    recover_by_hand(swarm)
    swarm.calm()
    swarm.export()
    for peer in swarm.peers:
        swarm.command("audit", str(swarm.disk(peer)))
