"""Open runs. Strangers are stock clients, and a liar only hands false gradients and weights to `Peer.step`."""

import csv
import shutil
from collections.abc import Callable

from safetensors import safe_open

from .client import Workload
from .hard_cases import STORM, begin, rage
from .history_cases import expect_words, reunite, save_more
from .step_cases import black_out_and_return_in_parts, strike_owners
from .swarm import Stuck, Swarm

HEIGHT, TRUSTED = 32, 5
LIES = [(5, 0), (-1000, 0), (1, 1e6), (-4, 1.4), (1, 0)]
"""Factors of the gradient and of its weight: some too small to be taken for a fault, and some huge."""


def begin_open_run(swarm: Swarm, strangers: int, has_liar: bool = False, late: int = 0) -> list[int]:
    """The last stranger may lie, and then also claims to compute ten times as fast as anybody."""
    count = TRUSTED + strangers
    swarm.strangers = range(TRUSTED, count)
    swarm.workloads = {it: Workload(batch=(8, 4, 6)[it % 3], batch_s=0.25, height=HEIGHT) for it in range(count)}
    if has_liar:
        swarm.workloads[count - 1] = Workload(batch_s=0.025, height=HEIGHT, lies=LIES)
    peers = swarm.create(
        count, target=192, height=HEIGHT, staleness=swarm.seed % 2, named=TRUSTED, every=5, ballast=1, ballast_rows=32
    )
    begin(swarm, peers[: count - late])
    with safe_open(max(swarm.folder.glob("disk-*/states/*.safetensors"), key=lambda it: it.name), "np") as state:
        swarm.record.write("chunks", values=int(state.metadata()["swarmstep.chunk_len"]))
    return peers


def honest_strangers(swarm: Swarm) -> None:
    """A storm strikes the trusted and the strangers alike."""
    begin_open_run(swarm, 4)
    rage(swarm, STORM | {"wipe": 1})


def lying_stranger(swarm: Swarm) -> None:
    """Each kind of fault strikes the owners, and then all go off, while one stranger lies. The target is lowered,
    which must lower its ration too, and last it is revoked."""
    *_, liar = peers = begin_open_run(swarm, 3, has_liar=True)
    with swarm.expecting("counted", [liar]):
        strike_owners(swarm)
    black_out_and_return_in_parts(swarm)
    swarm.amend("--target-samples=64", settings={"target": 64})
    swarm.train_to(swarm.epoch() + 25)
    process = swarm.running.pop(liar)
    swarm.command("revoke", f"peer-{liar}", "--dir", "run")
    swarm.hold(2)
    epoch = swarm.epoch()
    swarm.until(lambda: swarm.epoch() > epoch + 2, "the epoch that may still have its last batch")
    with swarm.expecting("shut out", [liar]):
        swarm.hold(10)
        swarm.running[liar] = process
        swarm.kill([liar])
        swarm.power_off()
        swarm.start(peers)
        process = swarm.running.pop(liar)
        swarm.calm()
    process.kill()


def strangers_alone(swarm: Swarm) -> None:
    """Two machines share an invitation. The strangers are cut off, and later are the first back after a power cut.
    Then all of them vanish at once, and the trusted must go on saving."""
    *peers, twin = begin_open_run(swarm, 5, late=1)
    shutil.copy(swarm.folder / f"invitation-{twin - 1}", swarm.folder / f"invitation-{twin}")
    swarm.record.write("one_invitation", peers=[twin - 1, twin])
    strangers = peers[TRUSTED:]
    swarm.start([twin])
    swarm.hold(20)
    swarm.kill([twin])
    swarm.cut(strangers)
    swarm.hold(45)
    swarm.expect_notice(strangers, "that no trusted peer is in reach", "trusted")
    reunite(swarm, gone=[twin])
    swarm.power_off()
    with swarm.expecting("silence", strangers):
        swarm.start(strangers)
        swarm.hold(45)
    reunite(swarm, gone=[twin])
    swarm.power_off(strangers)
    save_more(swarm, peers[:TRUSTED])
    reunite(swarm, gone=[twin])


def stock_invitations(swarm: Swarm) -> None:
    """Whoever comes before its epoch is told when, after a power cut too. One whose epoch has come counts."""
    *_, due, early = peers = begin_open_run(swarm, 3, late=2)
    start = swarm.epoch() + 10
    swarm.command("invite", "--dir=run", "--stock=2", f"--from-epoch={start}", "--every=3000", "--out=stock.csv")
    with (swarm.folder / "stock.csv").open(encoding="utf-8-sig") as file:
        for peer, row in zip([due, early], csv.DictReader(file), strict=True):
            (swarm.folder / f"invitation-{peer}").write_text(row["invitation"])
    swarm.train_to(start + 1)
    swarm.start([due])
    for _ in range(2):
        with swarm.expecting("counted", [due]):
            swarm.calm()
            swarm.train_to(swarm.epoch() + 10)
        swarm.command("join", f"invitation-{early}", f"--dir={swarm.disk(early)}", must_succeed=False, on=early)
        expect_words(swarm, f"counts from epoch {start + 3000}")
        if swarm.state_files(early):
            raise Stuck("a stranger who came early was given a state")
        swarm.power_off()
        swarm.start(peers[:-1])
    reunite(swarm, gone=[early])


OPEN_CASES: dict[str, Callable[[Swarm], None]] = {
    "honest-strangers": honest_strangers,
    "lying-stranger": lying_stranger,
    "strangers-alone": strangers_alone,
    "stock-invitations": stock_invitations,
}
