"""Tests the checker of outside/ on made-up records: an honest one, and one with each violation planted in it."""

import threading
from types import SimpleNamespace

import numpy as np
import pytest
import swarmstep

from outside import client, ledger
from outside.checker import CHECKS, History, violations
from outside.record import Record

PEERS = [0, 1, 2]


class Story:
    """Three peers that close an epoch a second, each with a batch of two, and save every fifth."""

    def __init__(self):
        self.t, self.events, self.states = 0.0, [], {"s0": ledger.State(frozenset())}
        self.seal = self.write("seal", peer=0, epoch=0, hash="h0", parent="", contributions=[], **self.names("s0"))
        self.chain, self.saved = [self.seal], None
        self.write("run", target=6, staleness=1)
        self.start(PEERS)
        self.train(12)

    def write(self, kind, **facts):
        self.t += 0.001
        self.events.append({"kind": kind, "t": self.t, **facts})
        return self.events[-1]

    def last(self, kind):
        return next(it for it in reversed(self.events) if it["kind"] == kind)

    def names(self, state):
        return {"state": state, "state_hash": f"hash of {state}"}

    def answer(self, peer, seal=None, **changes):
        seal = seal or self.seal
        facts = {"epoch": seal["epoch"], "backed": True, "saved": self.saved, "first": False, "asked": self.t}
        self.write("answer", peer=peer, **facts | self.names(seal["state"]) | changes)

    def start(self, peers, seal=None, **changes):
        for peer in peers:
            self.write("start", peer=peer)
            self.answer(peer, seal, first=True, **changes)

    def train(self, epochs, peers=PEERS, backed=True, saves=True):
        for _ in range(epochs):
            self.t += 1
            epoch, on = self.seal["epoch"] + 1, self.seal["state_hash"]
            batches = [self.batch(peer, epoch, on) for peer in PEERS]
            name = f"s{len(self.states)}"
            step = -np.mean([ledger.column(it["seed"], 2) for it in batches], axis=0)
            self.states[name] = ledger.State(self.states[self.seal["state"]].updates | {(epoch, step.tobytes())})
            spans = [{"key": it["key"], "spans": [[it["ids"][0], it["ids"][1] + 1, on]]} for it in batches]
            links = {"hash": f"h{name}", "parent": self.seal["hash"], "contributions": spans}
            self.seal = self.write("seal", peer=0, epoch=epoch, **links, **self.names(name))
            self.chain.append(self.seal)
            self.saved = epoch if saves and backed and epoch % 5 == 0 else self.saved
            for peer in peers:
                self.answer(peer, backed=backed)

    def batch(self, peer, tag, state_hash, nan=False):
        ids = [2 * len(self.events), 2 * len(self.events) + 1]
        facts = {"key": f"k{peer}", "ids": ids, "rows": list(ids), "seed": ids[0], "nan": nan}
        return self.write("batch", peer=peer, tag=tag, state_hash=state_hash, **facts)

    def go_back(self, to, epoch=None):
        """Goes on from an earlier state, with a skip to a higher number."""
        links = {"hash": f"skip{self.t}", "parent": self.chain[to]["hash"], "contributions": []}
        names = self.names(self.chain[to]["state"])
        self.seal = self.write("seal", peer=0, epoch=epoch or self.seal["epoch"] + 1, **links, **names)

    def blackout(self, holders=3):
        disks = [[self.chain[10]["state"]]] * holders
        self.write("blackout", peers=PEERS, disks=disks, loses_one_epoch_at_most=True)

    def calm(self, epochs=6, **how):
        since = self.t + 0.0005
        self.train(epochs, **how)
        self.t += 1
        self.write("calm", since=since, peers=PEERS, saves=True)

    def export(self, epoch, **changes):
        self.t += 2
        facts = {"wanted": None, "epoch": epoch, "state": self.chain[epoch]["state"], "frozen_intact": True}
        self.write("export", asked=self.t, **facts | changes)

    def roll_back(self, to):
        self.write("rollback", target=self.chain[to]["state"], undone=self.seal["state"])

    def edit_state(self, edit):
        updates = self.states[self.seal["state"]].updates
        self.states[self.seal["state"]] = ledger.State(frozenset(edit(set(updates), max(updates))))

    def found(self):
        return violations(History(self.events, self.states.__getitem__))


def test_an_honest_record_passes_with_all_that_the_promises_allow():
    story = Story()
    compute_on(10)(story)
    story.blackout()
    story.write("disk", peer=2, old=True)
    story.start([2], story.chain[3], backed=False, saved=None)
    story.go_back(11)
    story.start(PEERS)
    story.calm()
    story.export(5, wanted=5)
    story.roll_back(5)
    story.go_back(5)
    story.calm(70)
    assert story.found() == {}


def scale_update(factor):
    def edit(updates, last):
        return updates - {last} | {(last[0], (np.frombuffer(last[1], np.float32) * np.float32(factor)).tobytes())}

    return lambda it: it.edit_state(edit)


def count_half_a_batch(story):
    story.last("run")["target"] = 5
    story.seal["contributions"][0]["spans"][0][1] -= 1


def compute_on(epoch):
    def plant(story):
        state = story.chain[epoch]["state_hash"]
        story.last("batch")["state_hash"] = story.seal["contributions"][2]["spans"][0][2] = state

    return plant


def drop_good_batches(story):
    for nan in [True, *[False] * 6]:
        story.batch(1, 12, "any", nan)


def drop_good_batches_of_all_peers(story):
    for peer in PEERS:
        for nan in [True, False]:
            story.batch(peer, 13, "any", nan)


def lag_after_a_minute(story):
    since = story.t
    story.train(58)
    story.train(6, peers=[0, 1])
    story.calm()
    story.last("calm")["since"] = since


def end_unbacked(epochs, on_a_rival_branch=False):
    def plant(story):
        since = story.t
        story.train(7)
        if on_a_rival_branch:
            story.go_back(-3)
        story.calm(epochs, backed=False)
        story.last("calm")["since"] = since

    return plant


def test_the_newest_epoch_of_a_calm_may_still_await_its_anchor():
    story = Story()
    end_unbacked(1)(story)
    assert story.found() == {}


@pytest.mark.parametrize(
    ("peers", "backed", "ago_s", "on_a_rival_branch", "is_blamed"),
    [
        (PEERS, True, 0, False, False),
        (PEERS, False, 0, False, True),
        (PEERS, True, 1.1, False, True),
        (PEERS, True, 0, True, True),
        ([0, 1], True, 0, False, True),
    ],
)
def test_a_client_that_waited_in_a_step_is_backed_only_if_its_status_said_so_in_the_last_three_seconds(
    peers, backed, ago_s, on_a_rival_branch, is_blamed
):
    """A step of 6 s brings an epoch that awaits its anchor. The status was read 2 s and `ago_s` before the end."""
    story = Story()
    since = story.t
    story.train(7)
    story.t += 5 - ago_s
    for peer in peers:
        story.write("long_step", peer=peer, state=story.seal["state"], backed=backed)
    story.t += ago_s
    if on_a_rival_branch:
        story.go_back(-3)
    story.calm(1, backed=False)
    story.last("calm")["since"] = since
    assert ("calm_brings_all_into_step" in story.found()) == is_blamed


@pytest.mark.parametrize("step_ends", [True, False])
def test_a_status_excuses_no_step_that_outlasts_the_calm(step_ends):
    """A swarm saves a checkpoint, and then stands still for 40 s at an epoch that only its statuses call backed."""
    story = Story()
    since = story.t
    story.train(45)
    story.train(1, backed=False)
    for _ in range(40):
        story.t += 1
        for peer in PEERS:
            story.write("long_step", peer=peer, state=story.seal["state"], backed=True)
    story.calm(int(step_ends))
    story.last("calm")["since"] = since
    story.train(1)
    assert ("calm_brings_all_into_step" in story.found()) != step_ends


class SlowPeer:
    """Its first epoch is backed from the second read on. Its step lasts until its status has been read twice."""

    epoch, tag, saved, key, state_hash = 1, 2, None, "k", "h"
    parameters, run = np.zeros(ledger.COLUMNS, np.float32), SimpleNamespace(size=ledger.COLUMNS)

    def __init__(self, *_, **__):
        self.reads, self.has_left = 0, threading.Event()
        self.statuses = [{"epoch": 1, "backed": False}, {"epoch": 1, "backed": True}, {"epoch": 2, "backed": True}]

    @property
    def backed(self):
        self.reads += 1
        return self.reads > 1

    def seals(self):
        return []

    def status(self):
        if self.statuses:
            return self.statuses.pop(0)
        self.has_left.set()
        raise swarmstep.StoppedError

    def step(self, *_, **__):
        self.has_left.wait(20)
        raise swarmstep.StoppedError


def test_a_client_goes_on_looking_whether_it_is_backed_during_a_long_batch_and_a_long_step(tmp_path, monkeypatch):
    monkeypatch.setattr(swarmstep, "Peer", SlowPeer)
    record = Record(tmp_path)
    with pytest.raises(swarmstep.StoppedError):
        client.train(record, 0, "", "", "", "1", client.Workload(batch_s=4, fixed_seed=True))
    told = [(it["kind"], it["backed"]) for it in record.read()]
    assert told[:3] == [("answer", False), ("answer", True), ("answer", True)]
    assert told[-2:] == [("long_step", True), ("long_step", False)]


def stay_on_a_rival_branch(story):
    story.go_back(11)
    story.train(1, peers=[2], saves=False)
    rival, story.seal = story.seal, story.chain[12]
    story.train(16, peers=[0, 1])
    story.answer(2, rival, saved=10)


def end_on_two_histories(story):
    story.go_back(11, epoch=17)
    story.train(1, peers=[2], saves=False)
    story.seal = story.chain[12]
    story.calm(peers=[0, 1])


def steps(*actions):
    return lambda story: [action(story) for action in actions]


def restart_from(epoch):
    return steps(Story.blackout, lambda it: it.go_back(epoch), lambda it: it.start(PEERS), Story.calm)


def old_disk(story):
    story.write("disk", peer=1, old=True)


PLANTED = {
    "epochs_never_decrease": [
        lambda it: it.answer(1, it.chain[11]),
        lambda it: it.start([1], it.chain[11], backed=False),
        steps(old_disk, lambda it: it.start([1], it.chain[11])),
    ],
    "skips_are_bounded": [lambda it: it.answer(0, epoch=4_000_000_000)],
    "samples_are_distinct_and_enough": [
        lambda it: it.seal["contributions"].pop(),
        lambda it: it.seal["contributions"].append(it.seal["contributions"][0]),
        lambda it: it.last("batch").update(rows=[7, 7]),
        lambda it: it.write("fixed_seed", batch=2),
    ],
    "updates_are_the_mean_of_whole_batches_with_their_tag": [
        lambda it: it.last("batch").update(tag=11),
        lambda it: it.last("batch").update(state_hash="another"),
        lambda it: it.last("batch").update(seed=1),
        lambda it: it.last("batch").update(weight=1000),
        lambda it: it.last("run").update(clip_norm=0.01),
        lambda it: it.last("batch").update(nan=True),
        lambda it: it.edit_state(lambda updates, last: updates - {min(updates)}),
        lambda it: it.edit_state(lambda updates, last: updates | {(99, last[1])}),
        scale_update(1.001),
        count_half_a_batch,
    ],
    "gradients_are_as_fresh_as_the_run_demands": [
        compute_on(9),
        steps(compute_on(10), lambda it: it.last("run").update(staleness=0)),
    ],
    "replicas_have_the_same_bits": [lambda it: it.answer(1, state="s11"), scale_update("nan")],
    "good_batches_count_beside_bad_ones": [drop_good_batches, drop_good_batches_of_all_peers],
    "calm_brings_all_into_step": [
        lambda it: it.calm(peers=[0, 1]),
        lambda it: it.calm(backed=False),
        end_unbacked(3),
        end_unbacked(1, on_a_rival_branch=True),
        steps(lambda it: it.write("start", peer=2), lambda it: it.calm(peers=[0, 1])),
        lag_after_a_minute,
        end_on_two_histories,
    ],
    "calm_brings_epochs_and_checkpoints": [lambda it: it.calm(0), lambda it: it.calm(saves=False)],
    "saved_is_on_three_disks": [lambda it: it.blackout(holders=2)],
    "final_history_descends_from_all_that_was_saved": [
        restart_from(9),
        steps(lambda it: it.roll_back(5), lambda it: it.go_back(4), Story.calm),
    ],
    "backed_answers_agree_with_what_is_saved": [stay_on_a_rival_branch],
    "no_peer_goes_back_on_what_it_called_saved": [lambda it: it.start([1], it.chain[0], epoch=12, backed=False)],
    "first_answers_are_fresh_or_unconfirmed": [
        steps(old_disk, lambda it: it.start([1], it.chain[8], epoch=12)),
        steps(lambda it: it.start([1], it.chain[10], epoch=12), Story.calm),
        steps(old_disk, lambda it: it.start([1], it.chain[8], backed=False), lambda it: it.answer(1, it.chain[8])),
    ],
    "a_blackout_loses_one_epoch_at_most": [restart_from(10)],
    "a_rollback_undoes_what_it_names": [
        steps(lambda it: it.roll_back(5), Story.calm),
        steps(lambda it: it.roll_back(5), lambda it: it.go_back(4), Story.calm),
    ],
    "exports_are_saved_checkpoints": [
        lambda it: it.export(5),
        lambda it: it.export(10, state="s11"),
        lambda it: it.export(10, wanted=5),
        lambda it: it.export(10, frozen_intact=False),
        steps(lambda it: it.export(12), lambda it: it.go_back(11), Story.calm),
    ],
    "users_are_told": [lambda it: it.write("notice", about="a wait", said=[])],
    "commands_and_peers_work": [
        lambda it: it.write("stuck", why="a peer ended"),
        lambda it: it.write("command", words=["export"], code=1, said="no", must_succeed=True),
    ],
}


@pytest.mark.parametrize("check", [it.__name__ for it in CHECKS])
def test_each_check_catches_the_violations_planted_for_it(check):
    for number, plant in enumerate(PLANTED[check]):
        story = Story()
        plant(story)
        assert check in story.found(), number


def fault(kind, *peers):
    return lambda story: [story.write(kind, peer=peer) for peer in peers]


def cut_off(*peers):
    return lambda story: story.write("cut", sides=[list(peers)])


def save_without_peer_0(story):
    """It has a copy of checkpoint 15, and its client is not told."""
    story.train(3, peers=[1, 2])
    story.write("copies", epoch=15, copies=[[peer, story.seal["state"]] for peer in PEERS])


def restart_peer_0(story):
    story.write("kill", peer=0)
    story.write("start", peer=0)


@pytest.mark.parametrize(
    ("faults", "epoch", "is_in_reach"),
    [
        (steps(), 5, True),
        (fault("kill", 1, 2), 5, True),
        (steps(fault("kill", 1, 2), restart_peer_0), 5, True),
        (steps(cut_off(0, 1, 2), cut_off()), 5, True),
        (steps(fault("pause", 0, 1, 2), fault("wake", 0)), 5, True),
        (steps(save_without_peer_0, fault("kill", 1, 2)), 10, True),
        (steps(cut_off(1, 2), save_without_peer_0), 5, True),
        (steps(cut_off(1, 2), save_without_peer_0), 10, False),
        (steps(fault("kill", 1), fault("pause", 2), fault("disk", 0), restart_peer_0), 5, False),
    ],
)
def test_an_export_that_warns_may_lack_only_a_checkpoint_that_was_out_of_its_reach(faults, epoch, is_in_reach):
    for said, is_blamed in [("a newer checkpoint may exist", is_in_reach), ("", True)]:
        story = Story()
        faults(story)
        story.export(epoch, said=said)
        assert ("exports_are_saved_checkpoints" in story.found()) == is_blamed


@pytest.mark.parametrize(("longest_batch_s", "is_blamed"), [(0.6, True), (1.0, True), (2.25, False)])
def test_only_a_batch_that_takes_so_long_lets_its_client_lag_by_over_a_second(longest_batch_s, is_blamed):
    """At the calm's end peer 2 has been two epochs behind for 1.5 s."""
    story = Story()
    since = story.t
    story.train(6)
    story.train(2, peers=[0, 1])
    story.t += 1.5
    story.write("calm", since=since, peers=PEERS, saves=True, longest_batch_s=[9, 9, longest_batch_s])
    assert ("calm_brings_all_into_step" in story.found()) == is_blamed


def test_stored_parameters_show_which_state_descends_from_which(tmp_path):
    first, second, rival = (ledger.gradient(tag, ledger.column(seed, 4)) for tag, seed in [(1, 1), (2, 2), (2, 3)])
    parent, child, other = (
        ledger.State.load(tmp_path / ledger.keep(it, tmp_path)) for it in [first, first + second, first + rival]
    )
    assert (child.lacks(parent), parent.lacks(child)) == (0, 1)
    assert child.conflicts(other) and not child.conflicts(parent)
