//! Files that are removed, rot or cannot be read, in a swarm whose training has ended.

use std::time::Duration;

use swarmstep_protocol::{Checkpoint, Computed, Epoch, Manifest, Message, Peer, Work};
use swarmstep_tensor::Hash;

use crate::swarm::{Mishap, PEERS, Steady, Swarm, Trainer, charter, uniform};
use crate::{RECOVERY, settled};

const MINUTE: Duration = Duration::from_secs(60);

struct Ended;

impl Trainer for Ended {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        (1000 * MINUTE, Computed::consecutive(first_sample, 4))
    }
}

fn pass(swarm: &mut Swarm, time: Duration) {
    swarm.run(time, |_| false, |_, _| {});
}

/// A swarm that has stopped training so many updates after a checkpoint, which is saved and on every disk.
fn ended(updates_since: u64) -> (Swarm, Checkpoint) {
    let mut swarm = settled(1);
    let goal = swarm.closed().next_multiple_of(2) + 2 + updates_since;
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() == goal, |_, _| {}));
    (0..PEERS).for_each(|index| swarm.set_trainer(index, Ended));
    pass(&mut swarm, 2 * MINUTE);
    let saved = swarm.peer(0).anchors().saved().unwrap();
    assert_eq!(
        (swarm.closed(), saved.rank.closed, sound_copies(&mut swarm, saved)),
        (goal, goal - updates_since, PEERS)
    );
    (swarm, saved)
}

fn sound_copies(swarm: &mut Swarm, saved: Checkpoint) -> usize {
    let is_sound = |index: &usize| {
        let file = swarm.disk(*index).states.get(&saved.rank.seal);
        file.is_some_and(|(_, state)| Manifest::of(state).root() == saved.state)
    };
    (0..PEERS).filter(is_sound).count()
}

fn rot(swarm: &mut Swarm, index: usize, saved: Checkpoint) {
    swarm.disk(index).states.get_mut(&saved.rank.seal).unwrap().1 = uniform(7.0).into();
}

#[test]
fn copies_that_are_removed_get_no_receipts_ten_seconds_later() {
    let (mut swarm, saved) = ended(1);
    for index in 0..PEERS {
        swarm.disk(index).states.remove(&saved.rank.seal);
        swarm.disk(index).is_full = true;
    }
    pass(&mut swarm, Duration::from_secs(10));
    let before = swarm.peer(0).anchors().id();
    assert!(swarm.run(MINUTE, |swarm| swarm.peer(0).anchors().id() > before, |_, _| {}));
    assert!(!swarm.peer(0).anchors().anchor().saves());
}

#[test]
fn a_checkpoint_that_is_removed_or_rots_on_every_disk_is_stored_again_from_memory() {
    let (mut swarm, saved) = ended(0);
    (0..PEERS).for_each(|index| _ = swarm.disk(index).states.remove(&saved.rank.seal));
    pass(&mut swarm, Duration::from_secs(5));
    assert_eq!(sound_copies(&mut swarm, saved), PEERS);
    (0..PEERS).for_each(|index| rot(&mut swarm, index, saved));
    pass(&mut swarm, Duration::from_secs(25));
    assert_eq!(sound_copies(&mut swarm, saved), PEERS);
}

#[test]
fn copies_that_are_removed_or_rot_are_fetched_again_from_the_last_sound_one() {
    let (mut swarm, saved) = ended(1);
    // A restart leaves only the newest state in memory.
    let closed = swarm.closed();
    (0..PEERS).for_each(|index| swarm.reboot(index));
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() == closed, |_, _| {}));
    swarm.disk(0).states.remove(&saved.rank.seal);
    (1..PEERS - 1).for_each(|index| rot(&mut swarm, index, saved));
    pass(&mut swarm, Duration::from_secs(40));
    assert_eq!(sound_copies(&mut swarm, saved), PEERS);
}

#[test]
fn every_peer_is_told_how_many_copies_are_left() {
    let (mut swarm, saved) = ended(1);
    let counts = |swarm: &Swarm| swarm.peers().map(|peer| peer.snapshot().round?.saved_copies).collect::<Vec<_>>();
    assert_eq!(counts(&swarm), [Some(4); PEERS]);
    for index in [1, 2] {
        swarm.disk(index).states.remove(&saved.rank.seal);
        swarm.disk(index).is_full = true;
    }
    assert!(swarm.run(Duration::from_secs(10), |swarm| counts(swarm) == [Some(2); PEERS], |_, _| {}));
}

#[test]
fn a_copy_on_a_disk_that_hangs_stops_counting() {
    let (mut swarm, _) = ended(1);
    let hangs = |index, work: &Work| index == 1 && matches!(work, Work::List | Work::Load(_) | Work::Store { .. });
    swarm.meddle = Box::new(move |index, work| hangs(index, work).then_some(Mishap::Takes(1000 * MINUTE)));
    let count = |swarm: &Swarm| swarm.peer(0).snapshot().round?.saved_copies;
    assert!(swarm.run(2 * MINUTE, |swarm| count(swarm) == Some(3), |_, _| {}));
}

#[test]
fn a_peer_that_leaves_writes_its_state_anew_over_a_copy_that_has_just_rotted() {
    let (mut swarm, saved) = ended(0);
    rot(&mut swarm, 1, saved);
    swarm.leave(1);
    assert_eq!(sound_copies(&mut swarm, saved), PEERS);
    assert!(swarm.disk(1).states[&saved.rank.seal].0.checkpoint);
}

#[test]
fn a_state_that_was_missing_for_a_moment_is_not_deleted_as_damaged() {
    let (mut swarm, saved) = ended(1);
    let file = swarm.disk(1).states.remove(&saved.rank.seal).unwrap();
    let refusals = swarm.refusals.len();
    swarm.disk(1).deleted.clear();
    assert!(swarm.run(MINUTE, |swarm| swarm.refusals.len() > refusals, |_, _| {}));
    assert!(!swarm.disk(1).deleted.contains(&file.0.seal.proposal.hash()));
}

#[test]
fn a_checkpoint_that_was_missing_from_every_disk_counts_again_once_it_is_back() {
    let (mut swarm, saved) = ended(1);
    // A restart leaves only the newest state in memory.
    let closed = swarm.closed();
    (0..PEERS).for_each(|index| swarm.reboot(index));
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() == closed, |_, _| {}));
    pass(&mut swarm, MINUTE);
    let count = |swarm: &Swarm| swarm.peer(0).snapshot().round?.saved_copies;
    let files: Vec<_> = (0..PEERS).map(|index| swarm.disk(index).states.remove(&saved.rank.seal).unwrap()).collect();
    pass(&mut swarm, MINUTE);
    assert_eq!(count(&swarm), Some(0));
    (0..).zip(files).for_each(|(index, file)| _ = swarm.disk(index).states.insert(saved.rank.seal, file));
    assert!(swarm.run(MINUTE, |swarm| count(swarm) == Some(4), |_, _| {}), "it stays hidden");
}

#[test]
fn a_checkpoint_that_could_not_be_stored_again_while_its_disk_was_away_counts_once_that_is_back() {
    let mut swarm = settled(1);
    (0..PEERS).for_each(|index| swarm.disk(index).is_full = true);
    let files: Vec<_> = (0..PEERS).map(|index| std::mem::take(&mut swarm.disk(index).states)).collect();
    // Each holder tries to write it from memory, and then trains on until it is no longer there.
    let goal = swarm.closed().next_multiple_of(2) + 41;
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() == goal, |_, _| {}));
    (0..PEERS).for_each(|index| swarm.set_trainer(index, Ended));
    pass(&mut swarm, MINUTE);
    let count = |swarm: &Swarm| swarm.peer(0).snapshot().round?.saved_copies;
    assert_eq!(count(&swarm), Some(0));
    for (index, files) in files.into_iter().enumerate() {
        (swarm.disk(index).states, swarm.disk(index).is_full) = (files, false);
    }
    assert!(swarm.run(RECOVERY, |swarm| count(swarm) == Some(4), |_, _| {}), "it stays hidden");
}

#[test]
fn holders_that_filled_up_at_different_times_save_a_newer_checkpoint_once_the_quorum_is_back() {
    let mut swarm = settled(0);
    swarm.tamper = Box::new(|letter| Some(letter).filter(|it| !matches!(it.message, Message::Anchoring(_))));
    (0..2).for_each(|index| swarm.disk(index).is_full = true);
    assert!(swarm.closes(30, RECOVERY));
    (0..2).for_each(|index| swarm.disk(index).is_full = false);
    let filled = swarm.closed();
    assert!(swarm.closes(40, RECOVERY));
    (0..PEERS).for_each(|index| swarm.set_trainer(index, Ended));
    pass(&mut swarm, MINUTE);
    swarm.tamper = Box::new(Some);
    let has_saved = |swarm: &Swarm| swarm.peer(0).anchors().saved().is_some_and(|saved| saved.rank.closed > filled);
    assert!(swarm.run(RECOVERY, has_saved, |_, _| {}));
}

/// After a blackout the files of this seal cannot be read for five minutes, on any disk.
fn assert_nothing_is_lost_to_failed_reads(mut swarm: Swarm, seal: Hash, saved: Checkpoint) {
    let closed = swarm.closed();
    for index in 0..PEERS {
        swarm.disk(index).unreadable.push(seal);
        swarm.reboot(index);
    }
    pass(&mut swarm, 5 * MINUTE);
    assert_eq!(sound_copies(&mut swarm, saved), PEERS);
    assert_eq!(swarm.closed(), 0, "they went on from an older state");
    (0..PEERS).for_each(|index| swarm.disk(index).unreadable.clear());
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() == closed, |_, _| {}));
}

#[test]
fn a_checkpoint_that_cannot_be_read_is_kept_and_tried_again() {
    let (swarm, saved) = ended(0);
    assert_nothing_is_lost_to_failed_reads(swarm, saved.rank.seal, saved);
}

/// After a blackout the last update cannot be read on any disk. Gives how many updates there were.
fn blackout_with_an_unreadable_update() -> (Swarm, Checkpoint, u64) {
    let (mut swarm, saved) = ended(1);
    let (closed, last) = (swarm.closed(), swarm.seals.values().rfind(|seal| seal.update.is_some()).unwrap().hash());
    for index in 0..PEERS {
        swarm.disk(index).unreadable.push(last);
        swarm.reboot(index);
    }
    (swarm, saved, closed)
}

#[test]
fn an_update_that_cannot_be_read_for_half_a_minute_is_replayed() {
    for seconds in [15, 30] {
        let (mut swarm, saved, closed) = blackout_with_an_unreadable_update();
        pass(&mut swarm, Duration::from_secs(seconds));
        assert_eq!(sound_copies(&mut swarm, saved), PEERS);
        assert!(swarm.peers().all(|peer| !peer.snapshot().assurance.has_quorum), "they went on from an older state");
        (0..PEERS).for_each(|index| swarm.disk(index).unreadable.clear());
        assert!(swarm.run(RECOVERY, |swarm| swarm.closed() == closed, |_, _| {}), "after {seconds} s");
    }
}

#[test]
fn the_run_goes_on_without_an_update_that_never_reads_again() {
    let (mut swarm, saved, closed) = blackout_with_an_unreadable_update();
    let last = swarm.disk(0).unreadable[0];
    let keepers =
        |swarm: &mut Swarm| Vec::from_iter((0..PEERS).filter(|&it| swarm.disk(it).updates.contains_key(&last)));
    let before = keepers(&mut swarm);
    let is_backed = |swarm: &Swarm| swarm.closed() > 0 && swarm.peers().all(|peer| peer.snapshot().is_backed());
    assert!(swarm.run(Duration::from_secs(100), is_backed, |_, _| {}), "they still wait");
    assert_eq!((swarm.closed(), sound_copies(&mut swarm, saved)), (closed - 1, PEERS));
    assert!(!before.is_empty() && keepers(&mut swarm) == before, "an unreadable file is deleted");
}

#[test]
fn a_peer_whose_file_never_reads_again_goes_on_from_the_state_of_the_others() {
    let (mut swarm, saved) = ended(1);
    let closed = swarm.closed();
    swarm.disk(1).unreadable.push(saved.rank.seal);
    (0..PEERS).for_each(|index| swarm.reboot(index));
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() == closed, |_, _| {}));
    assert_eq!(sound_copies(&mut swarm, saved), PEERS);
}

/// A stored state is left in its file, so the step reads that again.
#[test]
fn a_step_that_fails_or_goes_wrong_during_the_replay_is_taken_again() {
    for (outcome, times) in [(None, 1), (None, 6), (Some(uniform(7.0)), 1)] {
        let (mut swarm, _) = ended(1);
        let (closed, mut failures) = (swarm.closed(), [times; PEERS]);
        swarm.meddle = Box::new(move |peer, work| {
            let fails = matches!(work, Work::Step { .. }) && failures[peer] > 0;
            failures[peer] -= usize::from(fails);
            fails.then(|| Mishap::Gives(outcome.clone()))
        });
        (0..PEERS).for_each(|index| swarm.reboot(index));
        assert!(swarm.run(5 * MINUTE, |swarm| swarm.closed() == closed, |_, _| {}), "after {times} failures");
    }
}

/// A vote leaves only once it is on the disk, and may wait there behind an earlier write.
#[test]
fn checkpoints_are_saved_though_every_quorum_has_a_voter_whose_votes_take_seconds_to_write() {
    for (peers, slow, seconds) in [(3, 1, 4), (3, 1, 7), (3, 3, 7), (5, 2, 7), (5, 2, 14)] {
        let mut swarm = Swarm::of(seconds, charter(), peers, |_| Box::new(Steady));
        let saved = |swarm: &Swarm| swarm.peer(0).anchors().saved().map(|saved| saved.rank.closed);
        let is_settled =
            |swarm: &Swarm| swarm.peer(0).anchors().voters().list().len() == peers && saved(swarm).is_some();
        assert!(swarm.run(RECOVERY, is_settled, |_, _| {}));
        swarm.meddle = Box::new(move |peer, work| {
            let is_slow = peer >= peers - slow && matches!(work, Work::Votes { .. });
            is_slow.then_some(Mishap::Takes(Duration::from_secs(seconds)))
        });
        for _ in 0..3 {
            let closed = Some(swarm.closed());
            let has_saved = swarm.run(RECOVERY, |swarm| saved(swarm) > closed, |_, _| {});
            assert!(has_saved, "{slow} of {peers} voters take {seconds} s");
        }
    }
}

/// An anchor then takes three writes, and names a round that has long been left.
#[test]
fn peers_are_backed_and_answer_and_delete_though_every_anchor_takes_over_half_a_minute() {
    for (peers, slow, seconds) in [(3, 1, 11), (3, 1, 14), (5, 2, 14)] {
        let mut swarm = Swarm::of(seconds, charter(), peers, |_| Box::new(Steady));
        let is_settled = |swarm: &Swarm| swarm.peer(0).anchors().voters().list().len() == peers;
        assert!(swarm.run(RECOVERY, is_settled, |_, _| {}));
        swarm.meddle = Box::new(move |peer, work| {
            let is_slow = peer >= peers - slow && matches!(work, Work::Votes { .. });
            is_slow.then_some(Mishap::Takes(Duration::from_secs(seconds)))
        });
        swarm.run(2 * MINUTE, |_| false, |_, _| {});
        let (then, case) = (swarm.peer(0).snapshot().tip.rank(), format!("{slow} of {peers} voters take {seconds} s"));
        let is_backed = |swarm: &Swarm| swarm.peer(0).snapshot().assurance.backed.is_some_and(|it| it > then);
        assert!(swarm.run(3 * MINUTE, is_backed, |_, _| {}), "nothing is backed: {case}");
        swarm.reboot(1);
        assert!(swarm.run(3 * MINUTE, |swarm| swarm.closed() > 0, |_, _| {}), "no answer: {case}");
        assert!(swarm.disk(0).states.len() <= 12, "{} states: {case}", swarm.disk(0).states.len());
    }
}
