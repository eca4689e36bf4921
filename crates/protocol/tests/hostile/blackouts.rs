//! Everybody restarts but one peer, which has slept, and which then trains by itself until its branch is the longest.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use swarmstep_protocol::{Charter, Peer, Rank, Seal, Wait, Work};

use crate::forger::kind;
use crate::histories::{Paced, descends};
use crate::sieges::NoVote;
use crate::swarm::{Letter, Mishap, PEERS, Steady, Swarm, charter};
use crate::{RECOVERY, letter};

const SLEEPER: usize = 3;
const HOLDER: usize = 2;
/// Voters wait 20 s for a holder, which needs half of that to be heard.
const LATE: Duration = Duration::from_secs(10);
/// A quorum in which two snapshots could hide a save waits this long for absent voters.
pub const ABSENT_VOTERS_WAIT: Duration = Duration::from_secs(300);
const NAP: Duration = Duration::from_secs(30);

/// Everybody votes, and the run's start is the floor.
fn settled(seed: u64) -> Swarm {
    settled_with(seed, PEERS)
}

pub fn settled_with(seed: u64, peers: usize) -> Swarm {
    let mut swarm = Swarm::of(seed, Charter { checkpoint_every: 1000, ..charter() }, peers, |_| Box::new(Steady));
    let is_settled =
        |peer: &Peer| peer.anchors().voters().list().len() == peers && peer.snapshot().assurance.has_quorum;
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled) && swarm.closed() > 2, |_, _| {}));
    swarm
}

/// Restarts the others. They meet the sleeper late in their wait. Gives how many of the updates that
/// lead to `told` are lost.
fn lost_in_a_blackout(mut swarm: Swarm, told: &Seal) -> usize {
    (0..SLEEPER).for_each(|index| swarm.reboot(index));
    swarm.set_trainer(SLEEPER, Paced(Duration::from_millis(10)));
    swarm.tamper = Box::new(|letter: Letter| Some(letter).filter(|it| (it.from == SLEEPER) == (it.to == SLEEPER)));
    let is_longer = |swarm: &Swarm| swarm.peer(SLEEPER).snapshot().tip.closed > told.closed + 5;
    assert!(swarm.run(RECOVERY, is_longer, |_, _| {}));

    swarm.tamper = Box::new(Some);
    let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    assert!(swarm.run(RECOVERY, is_backed, |_, _| {}) && swarm.closes(2, RECOVERY));
    lost_of(&swarm, told)
}

/// How many of the updates that lead to `told` the swarm has gone on without.
pub fn lost_of(swarm: &Swarm, told: &Seal) -> usize {
    let tip = swarm.peer(0).snapshot().tip;
    let before = std::iter::successors(Some(told), |seal| swarm.history.get(&seal.parent));
    before.take_while(|seal| !descends(swarm, &tip, seal)).filter(|seal| seal.update.is_some()).count()
}

#[test]
fn a_sleepers_branch_yields_to_holders_that_lack_only_the_anchored_heads_update() {
    for seed in 0..3 {
        let mut swarm = settled(seed);
        swarm.freeze(SLEEPER, NAP);
        swarm.run(NAP - Duration::from_secs(8), |_| false, |_, _| {});
        let is_anchored =
            |peer: &Peer| peer.snapshot().held.is_some_and(|it| it.rank() == peer.anchors().newest().head);
        assert!(swarm.run(RECOVERY, |swarm| swarm.peers().take(SLEEPER).all(is_anchored), |_, _| {}));
        swarm.run(Duration::from_millis(50), |_| false, |_, _| {});
        let head = swarm.history[&swarm.peer(0).anchors().newest().head.seal].clone();
        assert!(head.closed > swarm.peer(SLEEPER).snapshot().tip.closed + 2);
        for index in 0..SLEEPER {
            swarm.disk(index).updates.retain(|_, (seal, _)| seal.closed < head.closed);
            swarm.disk(index).states.remove(&head.hash());
        }
        assert_eq!(lost_in_a_blackout(swarm, &head), 1, "seed {seed}");
    }
}

#[test]
fn no_backed_epochs_are_lost_to_a_sleepers_branch_though_anchors_were_held_up() {
    let mut swarm = settled(0);
    swarm.run(Duration::from_millis(100), |_| false, |_, _| {});
    swarm.freeze(SLEEPER, Duration::from_secs(15));
    // The leader is slow, so the anchored head stays where the sleeper is.
    swarm.tamper = Box::new(|letter| Some(letter).filter(|it| !kind(&it.message).starts_with("Anchoring")));
    swarm.run(Duration::from_secs(14), |_| false, |_, _| {});
    let snapshot = swarm.peer(0).snapshot();
    let head = &swarm.history[&swarm.peer(0).anchors().newest().head.seal];
    let told = snapshot.held.clone().filter(|_| snapshot.is_backed()).unwrap_or(head.clone());
    let lost = lost_in_a_blackout(swarm, &told);
    assert!(lost <= 1, "{lost} backed epochs are lost");
}

/// The most updates that `count` and are on no disk at one time, once every state and update takes 15 s to sync, while marks
/// and votes are quick. A blackout would lose them. Undisturbed, an epoch takes a second and a half.
fn most_on_no_disk(counts: impl Fn(&Peer) -> bool) -> u64 {
    const SYNC: Duration = Duration::from_secs(15);
    let mut swarm = Swarm::of(0, charter(), 5, |_| Box::new(Steady));
    assert!(swarm.closes(8, RECOVERY));
    let clock = Rc::new(Cell::new(swarm.now));
    let writes = Rc::new(RefCell::new(vec![(swarm.now, swarm.closed() + 1)]));
    let (now, begun) = (clock.clone(), writes.clone());
    swarm.meddle = Box::new(move |_, work| {
        let (Work::Store { seal, .. } | Work::StoreUpdate { seal, .. }) = work else { return None };
        begun.borrow_mut().push((now.get() + SYNC, seal.closed));
        Some(Mishap::Takes(SYNC))
    });
    let second = |_| {
        swarm.run(Duration::from_secs(1), |_| false, |swarm, _| clock.set(swarm.now));
        let backed = swarm.peers().filter(|peer| counts(peer)).filter_map(|peer| peer.snapshot().held);
        let synced = writes.borrow().iter().filter(|(at, _)| *at <= swarm.now).map(|(_, closed)| *closed).max();
        backed.map(|held| held.closed).max().unwrap_or(0).saturating_sub(synced.unwrap_or(0))
    };
    // Until its first slow sync has ended, a holder cannot tell its disk from one that hangs.
    (0..260).map(second).skip(60).max().unwrap_or(0)
}

#[test]
fn holders_whose_syncs_are_slow_hold_every_seal_back() {
    let is_anchored_twice = |peer: &Peer| {
        let (snapshot, anchor) = (peer.snapshot(), peer.anchors().newest());
        let reached = anchor.backed.epoch.max(anchor.floor.rank.epoch);
        snapshot.assurance.has_quorum && snapshot.held.is_some_and(|held| held.epoch <= reached)
    };
    let unsynced = most_on_no_disk(is_anchored_twice);
    assert!(unsynced <= 5, "{unsynced} anchored updates are on no disk");
}

/// From now on the states and updates of these peers take so long to sync. Their marks and votes stay quick.
fn slow_down(swarm: &mut Swarm, disks: std::ops::Range<usize>, sync_s: u64) {
    swarm.meddle = Box::new(move |at, work| {
        let is_slow = disks.contains(&at) && matches!(work, Work::Store { .. } | Work::StoreUpdate { .. });
        is_slow.then_some(Mishap::Takes(Duration::from_secs(sync_s)))
    });
}

/// Runs for so long, and gives the newest seal that any peer has called backed meanwhile.
fn newest_backed(swarm: &mut Swarm, seconds: u64) -> Seal {
    newest(swarm, seconds, |peer| peer.snapshot().assurance.backed)
}

/// The same of what the anchors say that a disk has, but for its last update.
fn newest_lasting(swarm: &mut Swarm, seconds: u64) -> Seal {
    newest(swarm, seconds, |peer| Some(peer.anchors().newest().lasting.max(peer.anchors().newest().floor.rank)))
}

fn newest(swarm: &mut Swarm, seconds: u64, of: impl Fn(&Peer) -> Option<Rank>) -> Seal {
    let (end, mut newest) = (swarm.now + Duration::from_secs(seconds), None);
    while swarm.now < end {
        swarm.run(Duration::from_millis(100), |_| false, |_, _| {});
        newest = newest.max(swarm.peers().filter_map(&of).max());
    }
    swarm.history[&newest.expect("an epoch is backed").seal].clone()
}

#[test]
fn a_blackout_loses_one_lasting_epoch_at_most_though_every_sync_is_slow() {
    let cases = [(2, 5, 8, 31), (2, 5, 15, 44), (2, 2, 40, 97), (1000, 5, 15, 83), (1000, 2, 15, 58), (6, 5, 40, 130)];
    let lost = cases.map(|(checkpoint_every, dialable, sync_s, seconds)| {
        let mut swarm = Swarm::of(seconds, Charter { checkpoint_every, ..charter() }, 5, |_| Box::new(Steady));
        (dialable..5).for_each(|index| swarm.hide(index));
        assert!(swarm.closes(8, RECOVERY));
        let before = swarm.closed();
        slow_down(&mut swarm, 0..5, sync_s);
        let told = newest_lasting(&mut swarm, seconds);
        assert!(told.closed > before, "slow disks back nothing");

        slow_down(&mut swarm, 0..0, 0);
        (0..5).for_each(|index| swarm.cut_power(index));
        let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().is_backed());
        assert!(swarm.run(RECOVERY, is_backed, |_, _| {}) && swarm.closes(2, RECOVERY));
        lost_of(&swarm, &told)
    });
    assert!(lost.iter().all(|&lost| lost <= 1), "{lost:?} backed epochs are lost");
}

#[test]
fn the_last_epoch_is_backed_once_the_disks_work_again_though_nobody_trains_on() {
    for seed in 0..3 {
        let mut swarm = settled(seed);
        let is_write = |work: &Work| matches!(work, Work::Store { .. } | Work::StoreUpdate { .. });
        swarm.meddle = Box::new(move |_, work| is_write(work).then_some(Mishap::Gives(None)));
        assert!(swarm.closes(3, RECOVERY));
        (0..PEERS).for_each(|index| swarm.set_trainer(index, Paced(5000 * LATE)));
        swarm.run(Duration::from_secs(3), |_| false, |_, _| {});
        swarm.meddle = Box::new(|_, _| None);
        swarm.run(NAP, |_| false, |_, _| {});
        assert!(swarm.peers().all(|peer| peer.snapshot().is_backed()), "seed {seed}");
    }
}

#[test]
fn a_sleepers_branch_yields_to_slow_holders_that_are_far_behind_the_anchored_head() {
    for seed in 0..3 {
        let mut swarm = settled(seed);
        let asleep_at = swarm.closed();
        swarm.freeze(SLEEPER, 2 * NAP);
        swarm.run(NAP - Duration::from_secs(8), |_| false, |_, _| {});
        slow_down(&mut swarm, 0..PEERS, 40);
        let told = newest_lasting(&mut swarm, NAP.as_secs());
        assert!(told.closed > asleep_at + 3 && swarm.is_frozen(SLEEPER));
        slow_down(&mut swarm, 0..0, 0);
        (0..SLEEPER).for_each(|index| swarm.cut_power(index));
        let lost = lost_in_a_blackout(swarm, &told);
        assert!(lost <= 1, "seed {seed}: {lost} backed epochs are lost");
    }
}

#[test]
fn backing_goes_on_after_one_failed_sync_on_each_voter_among_peers_that_have_no_vote() {
    for others in [&[1, 2, 3, 4, 5, 6, 7][..], &[3, 4, 5, 6, 7]] {
        let (passes, voters) = (Arc::new(NoVote(others)), 8 - others.len());
        let mut swarm = Swarm::of(0, charter(), 8, |_| Box::new(Steady)).with_passes(passes);
        assert!(swarm.closes(20, RECOVERY) && swarm.peer(0).anchors().voters().list().len() == voters);
        let mut failures = Vec::from_iter((0..voters).map(|_| Some(Mishap::Gives(None))));
        swarm.meddle =
            Box::new(move |at, work| failures.get_mut(at)?.take_if(|_| matches!(work, Work::StoreUpdate { .. })));
        assert!(swarm.closes(15, RECOVERY));
        let closed = swarm.closed();
        let backed = newest_backed(&mut swarm, 2).closed;
        assert!(backed >= closed, "{voters} voters: {backed} of {closed} updates are backed");
        let saved = swarm.peer(0).anchors().saved().map_or(0, |saved| saved.rank.closed);
        assert!(voters < 3 || saved + 4 >= closed, "{saved} of {closed} updates are saved");
    }
}

#[test]
fn epochs_close_and_are_backed_however_many_holders_disks_hang() {
    for hung in [0..1, 0..4, 1..5, 0..5] {
        let mut swarm = settled_with(0, 5);
        slow_down(&mut swarm, hung.clone(), 10_000);
        assert!(swarm.closes(20, RECOVERY), "{hung:?}");
        let closed = swarm.closed();
        assert!(newest_backed(&mut swarm, 2).closed >= closed, "{hung:?}");
    }
}

/// How long all wait for a quorum after a blackout that has cost the head's update. `then` acts just before they are back.
fn wait_beside_a_sleeper(seed: u64, then: impl FnOnce(&mut Swarm)) -> Duration {
    let mut swarm = settled(seed);
    swarm.freeze(SLEEPER, NAP);
    swarm.run(NAP - Duration::from_secs(8), |_| false, |_, _| {});
    let head = lose_the_heads_update(&mut swarm, &[0, 1, 2]);
    (0..SLEEPER).for_each(|index| swarm.reboot(index));
    swarm.tamper = Box::new(|letter: Letter| Some(letter).filter(|it| it.from == it.to));
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(SLEEPER).snapshot().tip.epoch > head.epoch, |_, _| {}));

    then(&mut swarm);
    (0..SLEEPER).for_each(|index| swarm.reboot(index));
    swarm.tamper = Box::new(Some);
    let back_at = swarm.now;
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum), |_, _| {}));
    swarm.now - back_at
}

#[test]
fn all_are_backed_within_a_minute_once_every_voter_is_back_beside_a_sleeper_though_the_heads_update_is_lost() {
    let waited = wait_beside_a_sleeper(0, |_| {});
    assert!(waited < Duration::from_secs(60), "nobody is away, and all waited {waited:?}");
}

#[test]
fn so_they_are_if_an_epoch_takes_twenty_seconds() {
    let slow_down = |swarm: &mut Swarm| (0..PEERS).for_each(|it| swarm.set_trainer(it, Paced(Duration::from_secs(5))));
    for seed in 0..4 {
        let waited = wait_beside_a_sleeper(seed, slow_down);
        assert!(waited < Duration::from_secs(60), "nobody is away, and all waited {waited:?}");
    }
}

fn pace_all(swarm: &mut Swarm, batch_s: u64) {
    (0..swarm.peers().count()).for_each(|it| swarm.set_trainer(it, Paced(Duration::from_secs(batch_s))));
}

#[test]
fn so_they_are_however_long_an_epoch_takes() {
    for (seed, batch_s) in (4..).zip([1, 2, 3, 4, 6, 8, 20, 200]) {
        let waited = wait_beside_a_sleeper(seed, |swarm| pace_all(swarm, batch_s));
        assert!(waited < Duration::from_secs(60), "with batches of {batch_s} s all waited {waited:?}");
    }
}

/// One of the others has lost its disk, and with it its vote.
#[test]
fn so_they_are_if_the_quorum_needs_the_sleepers_vote() {
    let waited = wait_beside_a_sleeper(0, |swarm| swarm.restart(1, None));
    assert!(waited < Duration::from_secs(60), "nobody is away, and all waited {waited:?}");
}

#[test]
fn so_they_are_if_the_last_two_anchored_updates_are_lost() {
    let waited = wait_beside_a_sleeper(200, |swarm| {
        let head = swarm.peer(0).anchors().newest().head;
        let lost: Vec<_> =
            swarm.history.values().filter(|it| it.closed + 1 >= head.closed).map(|it| it.hash()).collect();
        for index in 0..SLEEPER {
            swarm.disk(index).updates.retain(|seal, _| !lost.contains(seal));
            swarm.disk(index).states.retain(|seal, _| !lost.contains(seal));
        }
    });
    assert!(waited < Duration::from_secs(60), "nobody is away, and all waited {waited:?}");
}

#[test]
fn a_voter_beside_a_sleeper_says_that_it_waits_for_a_newer_state_until_later_voters_have_waited_too() {
    let mut swarm = settled_with(0, 5);
    swarm.freeze(SLEEPER, NAP);
    swarm.run(NAP - Duration::from_secs(8), |_| false, |_, _| {});
    let head = lose_the_heads_update(&mut swarm, &[0, 1, HOLDER, 4]);
    [0, 1, HOLDER, 4].into_iter().for_each(|index| swarm.reboot(index));
    swarm.tamper = Box::new(|letter: Letter| Some(letter).filter(|it| it.from == it.to));
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(SLEEPER).snapshot().tip.epoch > head.epoch, |_, _| {}));

    swarm.freeze(HOLDER, 10 * RECOVERY);
    [1, 4].into_iter().for_each(|index| swarm.freeze(index, Duration::from_secs(100)));
    [0, 1, HOLDER, 4].into_iter().for_each(|index| swarm.reboot(index));
    swarm.tamper = Box::new(Some);
    swarm.run(Duration::from_secs(100) + LATE, |_| false, |_, _| {});
    let waits = [0, 1, 4].map(|index| swarm.peer(index).snapshot().assurance.waits);
    assert!(waits.iter().all(|wait| matches!(wait, Some(Wait::NewerState { .. }))), "{waits:?}");
    // The sleeper has lost its place, so they are three voters of four.
    assert_eq!(swarm.peer(0).anchors().voters().list().len(), 4);
    swarm.run(ABSENT_VOTERS_WAIT - LATE, |_| false, |_, _| {});
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(0).snapshot().assurance.has_quorum, |_, _| {}));
}

/// Restarts all but the sleeper, which has trained on. Only `HOLDER` has the head's update, and `delay` holds it up.
fn keeps_the_head_of_a_late_holder(seed: u64, delay: impl FnOnce(&mut Swarm)) -> bool {
    // Of five, those who lack the update are a quorum without the sleeper.
    let mut swarm = settled_with(seed, 5);
    swarm.freeze(SLEEPER, NAP);
    swarm.run(NAP - Duration::from_secs(8), |_| false, |_, _| {});
    let head = lose_the_heads_update(&mut swarm, &[0, 1, 4]);
    [0, 1, HOLDER, 4].into_iter().for_each(|index| swarm.reboot(index));
    swarm.tamper = Box::new(|letter: Letter| Some(letter).filter(|it| it.from == it.to));
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(SLEEPER).snapshot().tip.epoch > head.epoch, |_, _| {}));

    delay(&mut swarm);
    [0, 1, HOLDER, 4].into_iter().for_each(|index| swarm.reboot(index));
    swarm.tamper = Box::new(Some);
    let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    assert!(swarm.run(RECOVERY, is_backed, |_, _| {}) && swarm.closes(2, RECOVERY));
    descends(&swarm, &swarm.peer(0).snapshot().tip, &head)
}

#[test]
fn the_only_holder_of_the_head_is_waited_for_beside_a_sleeper_if_it_is_away() {
    for seed in 0..3 {
        assert!(keeps_the_head_of_a_late_holder(seed, |swarm| swarm.freeze(HOLDER, LATE)), "seed {seed}");
    }
}

#[test]
fn the_only_holder_of_the_head_is_waited_for_beside_a_sleeper_if_its_disk_is_slow_to_read() {
    let slow_down = |swarm: &mut Swarm| {
        let mut delay = Some(Mishap::Takes(LATE));
        swarm.meddle = Box::new(move |at, work| delay.take_if(|_| at == HOLDER && matches!(work, Work::Load(_))));
    };
    for seed in 0..3 {
        assert!(keeps_the_head_of_a_late_holder(seed, slow_down), "seed {seed}");
    }
}

#[test]
fn the_only_holder_of_the_head_is_waited_for_beside_a_sleeper_though_epochs_are_long() {
    let delay = |swarm: &mut Swarm| {
        pace_all(swarm, 20);
        swarm.freeze(HOLDER, LATE);
    };
    for seed in 0..3 {
        assert!(keeps_the_head_of_a_late_holder(seed, delay), "seed {seed}");
    }
}

/// It first comes back without the head's update and gets a seat. Then it is away, and comes back with it.
#[test]
fn the_only_holder_of_the_head_is_waited_for_though_a_long_rounds_roster_lists_it_while_it_is_away() {
    for (seed, stays_s) in [(0, 5), (1, 7), (2, 9)] {
        let mut swarm = settled_with(seed, 5);
        swarm.freeze(SLEEPER, NAP);
        swarm.run(NAP - Duration::from_secs(8), |_| false, |_, _| {});
        let head = lose_the_heads_update(&mut swarm, &[0, 1, 4]);
        let whole = swarm.disk(HOLDER).updates.clone();
        swarm.disk(HOLDER).updates.retain(|_, (seal, _)| seal.closed < head.closed);
        [0, 1, HOLDER, 4].into_iter().for_each(|index| swarm.reboot(index));
        swarm.tamper = Box::new(|letter: Letter| Some(letter).filter(|it| it.from == it.to));
        assert!(swarm.run(RECOVERY, |swarm| swarm.peer(SLEEPER).snapshot().tip.epoch > head.epoch, |_, _| {}));

        // With a close that is further off, the round would soon begin again without the holder.
        pace_all(&mut swarm, 2);
        [0, 1, HOLDER, 4].into_iter().for_each(|index| swarm.reboot(index));
        swarm.tamper = Box::new(Some);
        let stays = Duration::from_secs(stays_s);
        swarm.run(stays, |_| false, |_, _| {});
        assert!(swarm.is_seated(HOLDER), "seed {seed}");
        swarm.disk(HOLDER).updates = whole;
        swarm.freeze(HOLDER, LATE - stays);
        swarm.reboot(HOLDER);
        let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
        assert!(swarm.run(RECOVERY, is_backed, |_, _| {}));
        assert!(descends(&swarm, &swarm.peer(0).snapshot().tip, &head), "seed {seed}");
    }
}

/// Only `HOLDER` has what came after the start. It has no vote, joined late, and is back late after the blackout.
fn keeps_the_head_of_a_holder_that_the_voters_have_forgotten(has_sleeper: bool) -> bool {
    let passes = Arc::new(NoVote(&[HOLDER, SLEEPER]));
    let mut swarm = Swarm::of(0, Charter { checkpoint_every: 1000, ..charter() }, 5, |_| Box::new(Steady))
        .with_passes(passes.clone());
    (0..5).for_each(|index| swarm.disk(index).passes = Some(passes.clone()));
    swarm.freeze(HOLDER, NAP);
    swarm.run(NAP - Duration::from_secs(1), |_| false, |_, _| {});
    let first_states = swarm.disk(0).states.clone();
    swarm.freeze(SLEEPER, if has_sleeper { NAP } else { Duration::ZERO });
    swarm.run(NAP - Duration::from_secs(8), |_| false, |_, _| {});
    let head = lose_the_heads_update(&mut swarm, &[]);
    let damaged: &[usize] = if has_sleeper { &[0, 1, 4] } else { &[0, 1, SLEEPER, 4] };
    let restart = |swarm: &mut Swarm| {
        for &index in damaged {
            swarm.disk(index).updates.clear();
            swarm.disk(index).states = first_states.clone();
            swarm.reboot(index);
        }
    };
    restart(&mut swarm);
    swarm.reboot(HOLDER);
    swarm.tamper = Box::new(|letter: Letter| Some(letter).filter(|it| it.from == it.to));
    swarm.run(NAP, |_| false, |_, _| {});

    swarm.freeze(HOLDER, LATE);
    swarm.reboot(HOLDER);
    restart(&mut swarm);
    swarm.tamper = Box::new(Some);
    let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    assert!(swarm.run(RECOVERY, is_backed, |_, _| {}) && swarm.closes(2, RECOVERY));
    descends(&swarm, &swarm.peer(0).snapshot().tip, &head)
}

#[test]
fn a_holder_without_a_vote_is_waited_for_though_the_voters_know_no_roster_that_lists_it() {
    assert!(keeps_the_head_of_a_holder_that_the_voters_have_forgotten(false));
}

#[test]
fn a_holder_without_a_vote_is_waited_for_beside_a_sleeper() {
    assert!(keeps_the_head_of_a_holder_that_the_voters_have_forgotten(true));
}

/// Eight peers back so many `epochs`. Three holders are cut off and run on. The others are a quorum, and restart with only
/// their first states, at once or after they have dropped the three as voters. Gives the backed seal, and who is cut off.
fn restarted_without_the_holders(seed: u64, hands_over: bool, epochs: u64) -> (Swarm, Seal, Vec<usize>) {
    const PEERS: usize = 8;
    let mut swarm = settled_with(seed, PEERS);
    let first_states = swarm.disk(0).states.clone();
    assert!(swarm.closes(epochs, RECOVERY));
    let told = swarm.history[&swarm.peer(0).snapshot().assurance.backed.expect("it has a quorum").seal].clone();
    let is_holder = |index: &usize| swarm.disk(*index).updates.values().any(|(seal, _)| seal.closed == told.closed);
    let cut = Vec::from_iter((0..PEERS).rev().filter(is_holder).take(3));
    assert_eq!(cut.len(), 3);
    let side = cut.clone();
    swarm.tamper = Box::new(move |it| (side.contains(&it.from) == side.contains(&it.to)).then_some(it));
    let rest = Vec::from_iter((0..PEERS).filter(|index| !cut.contains(index)));
    if hands_over {
        let voters = |swarm: &Swarm, index| swarm.peer(index).anchors().voters().list().len();
        assert!(swarm.run(RECOVERY, |swarm| rest.iter().all(|&index| voters(swarm, index) == rest.len()), |_, _| {}));
        swarm.run(Duration::from_secs(2), |_| false, |_, _| {});
    }
    for index in rest {
        swarm.disk(index).updates.clear();
        swarm.disk(index).states = first_states.clone();
        swarm.reboot(index);
    }
    (swarm, told, cut)
}

/// Heals the cut after so many seconds, and fails unless the backed epochs are kept. Gives what the restarted waited for.
fn waits_until_the_holders_are_back(seed: u64, hands_over: bool, epochs: u64, cut_s: u64) -> Vec<Option<Wait>> {
    let (mut swarm, told, cut) = restarted_without_the_holders(seed, hands_over, epochs);
    swarm.run(Duration::from_secs(cut_s), |_| false, |_, _| {});
    let restarted = swarm.peers().enumerate().filter(|(index, _)| !cut.contains(index));
    let waits = Vec::from_iter(restarted.map(|(_, peer)| peer.snapshot().assurance.waits));

    swarm.tamper = Box::new(Some);
    let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    // Letters were lost, so every connection has closed.
    (0..8).flat_map(|one| (0..one).map(move |other| [one, other])).for_each(|ends| swarm.reset(ends));
    assert!(swarm.run(Duration::from_secs(60), is_backed, |_, _| {}) && swarm.closes(2, RECOVERY));
    assert!(descends(&swarm, &swarm.peer(0).snapshot().tip, &told), "seed {seed}: backed epochs are lost");
    waits
}

#[test]
fn restarted_voters_keep_a_few_backed_epochs_if_a_holder_is_soon_back() {
    for (seed, hands_over) in [(0, false), (1, false), (2, true), (3, true)] {
        let waits = waits_until_the_holders_are_back(seed, hands_over, 10, LATE.as_secs());
        assert!(waits.iter().all(|it| matches!(it, Some(Wait::NewerState { .. }))), "seed {seed}: {waits:?}");
    }
}

#[test]
fn restarted_voters_go_on_without_a_few_backed_epochs_well_within_a_minute() {
    for (seed, hands_over) in [(0, false), (1, false), (2, true), (3, true)] {
        let (mut swarm, _, cut) = restarted_without_the_holders(seed, hands_over, 10);
        let rest = Vec::from_iter((0..8).filter(|index| !cut.contains(index)));
        let is_backed = |swarm: &Swarm| rest.iter().all(|&index| swarm.peer(index).snapshot().is_backed());
        // Five voters of eight first wait for the other three.
        let least = if hands_over { LATE } else { ABSENT_VOTERS_WAIT };
        assert!(!swarm.run(least, is_backed, |_, _| {}), "seed {seed}: they have not waited");
        assert!(swarm.run(Duration::from_secs(50) - LATE, is_backed, |_, _| {}), "seed {seed}: they still wait");
    }
}

#[test]
fn restarted_voters_keep_over_a_hundred_backed_epochs_for_as_long_as_their_holders_are_cut_off() {
    for (seed, hands_over) in [(0, false), (1, false), (2, true), (3, true)] {
        let waits = waits_until_the_holders_are_back(seed, hands_over, 110, 200);
        assert!(waits.iter().all(|it| matches!(it, Some(Wait::Backed { .. }))), "seed {seed}: {waits:?}");
    }
}

#[test]
fn voters_give_up_no_more_than_a_hundred_backed_epochs_though_everybody_is_back_without_them() {
    let (mut swarm, _, cut) = restarted_without_the_holders(0, false, 110);
    for index in cut {
        swarm.disk(index).updates.clear();
        swarm.disk(index).states.clear();
        swarm.reboot(index);
    }
    swarm.tamper = Box::new(Some);
    swarm.run(Duration::from_secs(200), |_| false, |_, _| {});
    assert!(swarm.peers().all(|peer| matches!(peer.snapshot().assurance.waits, Some(Wait::Backed { .. }))));
}

#[test]
fn peers_that_lack_over_a_hundred_backed_epochs_show_that_the_voters_wait_for_those() {
    let (mut swarm, told, cut) = restarted_without_the_holders(0, false, 110);
    swarm.run(NAP, |_| false, |_, _| {});
    for (index, peer) in swarm.peers().enumerate() {
        let awaited = peer.snapshot().round.expect("each side has a round").awaits_backed;
        assert_eq!(awaited >= Some(told.epoch), !cut.contains(&index), "peer {index}: {awaited:?}");
    }
}

#[test]
fn the_run_goes_on_without_backed_epochs_once_every_voter_and_holder_is_back_without_them() {
    let (mut swarm, _, cut) = restarted_without_the_holders(0, false, 10);
    swarm.run(Duration::from_secs(100), |_| false, |_, _| {});
    for index in cut {
        swarm.disk(index).updates.clear();
        swarm.disk(index).states.clear();
        swarm.reboot(index);
    }
    swarm.tamper = Box::new(Some);
    let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    assert!(swarm.run(Duration::from_secs(60), is_backed, |_, _| {}) && swarm.closes(2, RECOVERY));
}

/// Every holder's disk loses so many epochs, which only a peer behind a cut has in memory. Gives how many are given up.
fn lost_to_damaged_disks(epochs: u64) -> usize {
    const CUT_OFF: usize = 5;
    let passes = Arc::new(NoVote(&[CUT_OFF]));
    let mut swarm = Swarm::of(0, Charter { checkpoint_every: 1000, ..charter() }, 6, |_| Box::new(Steady))
        .with_passes(passes.clone());
    assert!(swarm.closes(2, RECOVERY));
    let first_states = swarm.disk(0).states.clone();
    assert!(swarm.closes(epochs, RECOVERY));
    let told = swarm.history[&swarm.peer(0).snapshot().assurance.backed.expect("it has a quorum").seal].clone();
    swarm.tamper = Box::new(|it| ((it.from == CUT_OFF) == (it.to == CUT_OFF)).then_some(it));
    for index in 0..CUT_OFF {
        let disk = swarm.disk(index);
        disk.states = first_states.clone();
        disk.passes = Some(passes.clone());
        disk.updates.clear();
        swarm.reboot(index);
    }
    swarm.run(Duration::from_secs(100), |_| false, |_, _| {});
    swarm.tamper = Box::new(Some);
    let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    assert!(swarm.run(RECOVERY, is_backed, |_, _| {}));
    lost_of(&swarm, &told)
}

#[test]
fn damage_to_every_holders_disk_costs_at_most_a_hundred_backed_epochs_and_more_are_waited_for() {
    assert!((2..=100).contains(&lost_to_damaged_disks(20)));
    let lost = Vec::from_iter((98..=104).map(lost_to_damaged_disks));
    assert!(lost[0] > 90 && lost.iter().all(|&lost| lost <= 100), "{lost:?}");
    assert_eq!(lost_to_damaged_disks(120), 0);
}

/// Lets the others reach an anchored head, and takes its update off these disks.
pub fn lose_the_heads_update(swarm: &mut Swarm, disks: &[usize]) -> Seal {
    let is_anchored = |peer: &Peer| peer.snapshot().held.is_some_and(|it| it.rank() == peer.anchors().newest().head);
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().take(SLEEPER).all(is_anchored), |_, _| {}));
    swarm.run(Duration::from_millis(50), |_| false, |_, _| {});
    let head = swarm.history[&swarm.peer(0).anchors().newest().head.seal].clone();
    for &index in disks {
        swarm.disk(index).updates.retain(|_, (seal, _)| seal.closed < head.closed);
        swarm.disk(index).states.remove(&head.hash());
    }
    head
}

/// The others are a quorum, and meet because that peer leads them meanwhile.
#[test]
fn no_backed_epoch_is_given_up_while_the_only_dialable_peer_has_it_on_a_disk_that_hangs() {
    const HANG: Duration = Duration::from_secs(150);
    for lacking in [1, 4] {
        let mut swarm =
            Swarm::of(lacking, Charter { checkpoint_every: 1000, ..charter() }, PEERS, |_| Box::new(Steady));
        (1..PEERS).for_each(|index| swarm.hide(index));
        assert!(swarm.closes(8, RECOVERY));
        assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(|peer| peer.snapshot().is_backed()), |_, _| {}));
        let told = swarm.peer(0).snapshot().held.expect("it is backed");
        for index in 1..PEERS {
            swarm.disk(index).updates.retain(|_, (seal, _)| seal.closed + lacking <= told.closed);
        }
        let has_hung = Cell::new(false);
        swarm.meddle = Box::new(move |at, work| {
            (at == 0 && matches!(work, Work::Load(_)) && !has_hung.replace(true)).then_some(Mishap::Takes(HANG))
        });
        (0..PEERS).for_each(|index| swarm.reboot(index));
        (1..PEERS).for_each(|index| swarm.hide(index));

        swarm.run(HANG - Duration::from_secs(1), |_| false, |_, _| {});
        assert_eq!(swarm.peer(1).snapshot().assurance.waits, Some(Wait::Backed { epoch: told.epoch }));
        assert!(swarm.closes(2, RECOVERY));
        assert_eq!(lost_of(&swarm, &told), 0);
    }
}

/// Only the first peer has the last backed updates, and its disk hangs for good. It leads the others until the second comes.
fn led_until_a_sound_peer_comes(seed: u64, lacking: u64) -> (Swarm, Seal) {
    const PEERS: usize = 6;
    let mut swarm = Swarm::of(seed, Charter { checkpoint_every: 1000, ..charter() }, PEERS, |_| Box::new(Steady));
    (2..PEERS).for_each(|index| swarm.hide(index));
    let is_settled = |peer: &Peer| peer.anchors().voters().list().len() == PEERS && peer.snapshot().is_backed();
    assert!(swarm.closes(8, RECOVERY) && swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled), |_, _| {}));
    let told = swarm.peer(0).snapshot().held.expect("it is backed");
    for index in 1..PEERS {
        swarm.disk(index).updates.retain(|_, (seal, _)| seal.closed + lacking <= told.closed);
    }
    swarm.meddle =
        Box::new(|at, work| (at == 0 && matches!(work, Work::Load(_))).then_some(Mishap::Takes(10 * RECOVERY)));
    (0..PEERS).for_each(|index| swarm.reboot(index));
    (2..PEERS).for_each(|index| swarm.hide(index));
    swarm.freeze(1, NAP);
    swarm.run(NAP, |_| false, |_, _| {});
    assert_eq!(swarm.peer(2).snapshot().assurance.waits, Some(Wait::Backed { epoch: told.epoch }));
    swarm.reboot(1);
    (swarm, told)
}

/// By the draw, it is in some of these plays the round leader, and so keeps its seat.
#[test]
fn a_leader_whose_disk_hangs_holds_nobody_up_for_the_last_update_once_a_sound_dialable_peer_has_come() {
    for seed in 0..16 {
        let (mut swarm, told) = led_until_a_sound_peer_comes(seed, 1);
        let go_on = |swarm: &Swarm| {
            swarm.peers().skip(1).map(Peer::snapshot).all(|it| it.is_backed() && it.tip.closed > told.closed + 1)
        };
        assert!(swarm.run(Duration::from_secs(60), go_on, |_, _| {}), "seed {seed}: they still wait");
        let before = &swarm.history[&told.parent];
        assert!(descends(&swarm, &swarm.peer(1).snapshot().tip, before), "seed {seed}: two updates are lost");
    }
}

#[test]
fn two_backed_updates_on_a_disk_that_hangs_hold_nobody_up_for_a_minute_if_a_sound_dialable_peer_comes() {
    let (mut swarm, told) = led_until_a_sound_peer_comes(0, 2);
    let go_on = |swarm: &Swarm| swarm.peers().skip(1).map(Peer::snapshot).all(|it| it.is_backed());
    assert!(swarm.run(Duration::from_secs(40), go_on, |_, _| {}), "they still wait");
    let before = &swarm.history[&swarm.history[&told.parent].parent];
    assert!(descends(&swarm, &swarm.peer(1).snapshot().tip, before), "three updates are lost");
}

#[test]
fn a_peer_whose_disk_hangs_as_it_starts_does_not_offer_to_be_an_orders_voter() {
    const ASKER: usize = 2;
    let (mut swarm, _) = led_until_a_sound_peer_comes(0, 2);
    let offers = [0, 1].map(|to| {
        let inquiry = json!({ "Visit": { "Inquire": { "anchor": swarm.peer(to).anchors().id(), "widely": false, "orders": true } } });
        swarm.post_later(letter(ASKER, to, inquiry));
        let mut offers = None;
        swarm.run(
            Duration::from_secs(1),
            |_| false,
            |_, sent| {
                if kind(&sent.message) == "Visit.Catalogue" {
                    offers = Some(!json!(sent.message)["Visit"]["Catalogue"]["holdings"]["voter"].is_null());
                }
            },
        );
        offers
    });
    assert_eq!(offers, [Some(false), Some(true)]);
}

#[test]
fn a_peer_whose_disk_hangs_as_it_starts_says_so() {
    let (mut swarm, _) = led_until_a_sound_peer_comes(0, 2);
    swarm.run(NAP, |_| false, |_, _| {});
    let waits = swarm.peer(0).snapshot().assurance.waits;
    assert!(matches!(waits, Some(Wait::Disk { .. })), "it gives its wait as {waits:?}");
}
