//! Holders whose disks have room for only a few states, and which lose their seats when those are full.

use std::time::Duration;

use swarmstep_protocol::{Charter, Message, Peer, Seal, Work};
use swarmstep_tensor::Hash;

use crate::RECOVERY;
use crate::blackouts::ABSENT_VOTERS_WAIT;
use crate::swarm::{Letter, Mishap, Steady, Swarm, charter};

const MINUTE: Duration = Duration::from_secs(60);
/// A holder takes a shortage for a lasting one after this long.
const LASTING: Duration = Duration::from_secs(600);

/// Everybody votes, and a checkpoint has been saved.
fn settled(seed: u64, peers: usize) -> Swarm {
    let mut swarm = Swarm::of(seed, charter(), peers, |_| Box::new(Steady));
    let is_settled = |peer: &Peer| peer.anchors().voters().list().len() == peers && saved(peer) > 6;
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled), |_, _| {}));
    swarm
}

fn saved(peer: &Peer) -> u64 {
    peer.anchors().saved().map_or(0, |saved| saved.rank.closed)
}

fn pass(swarm: &mut Swarm, time: Duration) {
    swarm.run(time, |_| false, |_, _| {});
}

/// Whether everybody tells an epoch, and knows of a saved one, that is well beyond where any peer is now.
fn goes_on(swarm: &mut Swarm) -> bool {
    let goal = swarm.peers().map(|peer| peer.snapshot().tip.closed).max().unwrap() + 20;
    swarm.run(RECOVERY, |swarm| swarm.closed() > goal && swarm.peers().all(|peer| saved(peer) > goal), |_, _| {})
}

#[test]
fn holders_that_filled_their_disks_while_the_quorum_slept_go_on_once_it_is_back() {
    for seed in 0..3 {
        let mut swarm = settled(seed, 5);
        (0..5).for_each(|index| swarm.disk(index).room = Some(7));
        (3..5).for_each(|index| swarm.freeze(index, MINUTE));
        pass(&mut swarm, MINUTE);
        assert_eq!(swarm.disk(0).states.len(), 7);
        assert!(goes_on(&mut swarm), "seed {seed}");
    }
}

#[test]
fn holders_that_filled_their_disks_behind_a_cut_go_on_once_it_has_healed() {
    let mut swarm = settled(0, 8);
    let newest = swarm.peer(0).anchors().saved().unwrap().rank.seal;
    let holders = (0..8).filter(|&index| swarm.disk(index).states.contains_key(&newest));
    let cut_off: Vec<usize> = holders.take(3).collect();
    cut_off.iter().for_each(|&index| swarm.disk(index).room = Some(7));
    let first = cut_off[0];
    swarm.tamper =
        Box::new(move |letter| Some(letter).filter(|it| cut_off.contains(&it.from) == cut_off.contains(&it.to)));
    pass(&mut swarm, MINUTE);
    assert_eq!(swarm.disk(first).states.len(), 7);
    swarm.tamper = Box::new(Some);
    assert!(goes_on(&mut swarm));
}

#[test]
fn sound_holders_delete_what_is_superseded_though_two_of_five_voters_vote_only_as_guests() {
    let mut swarm = settled(0, 5);
    (3..5).for_each(|index| swarm.disk(index).room = Some(0));
    let goal = saved(swarm.peer(0)) + 40;
    assert!(swarm.run(RECOVERY, |swarm| saved(swarm.peer(0)) > goal, |_, _| {}));
    assert!(!swarm.peer(0).snapshot().assurance.has_quorum);
    assert!(swarm.disk(0).states.len() < 6, "{} states", swarm.disk(0).states.len());
}

/// The first to come back is no quorum with the full three, and has soon taken the last of their seats.
#[test]
fn holders_that_filled_their_disks_while_the_quorum_was_down_go_on_once_it_has_restarted_by_degrees() {
    for seed in 0..3 {
        let mut swarm = settled(seed, 7);
        (0..3).for_each(|index| swarm.disk(index).room = Some(7));
        (3..7).for_each(|index| swarm.freeze(index, 60 * MINUTE));
        pass(&mut swarm, MINUTE);
        for back in [3..4, 4..7] {
            assert!((0..3).all(|index| swarm.disk(index).states.len() == 7));
            for index in back.clone() {
                swarm.freeze(index, Duration::ZERO);
                swarm.reboot(index);
            }
            if back.end < 7 {
                pass(&mut swarm, MINUTE);
            }
        }
        assert!(goes_on(&mut swarm), "seed {seed}");
    }
}

#[test]
fn a_holder_keeps_only_as_many_older_checkpoints_as_leave_its_disk_room_to_go_on() {
    let mut swarm = Swarm::of(0, charter(), 4, |_| Box::new(Steady)).with_history(u64::MAX);
    [5, 6, 6, 100].into_iter().enumerate().for_each(|(index, room)| swarm.disk(index).room = Some(room));
    assert!(swarm.run(10 * MINUTE, |swarm| swarm.peers().all(|peer| saved(peer) > 260), |_, _| {}));
    let kept = [0, 1, 2, 3].map(|index| swarm.disk(index).states.len());
    assert!(kept[0] >= 2 && kept[1] >= 3 && kept[3] >= 8, "{kept:?}");

    // Another program takes the room that was left.
    swarm.disk(1).room = Some(kept[1]);
    pass(&mut swarm, LASTING);
    assert!(goes_on(&mut swarm));
}

#[test]
fn a_shortage_of_minutes_costs_no_checkpoint_even_if_the_holder_restarts_meanwhile() {
    let mut swarm = Swarm::of(0, charter(), 4, |_| Box::new(Steady)).with_history(u64::MAX);
    (swarm.disk(1).room, swarm.disk(1).history_bytes) = (Some(100), u64::MAX);
    assert!(swarm.run(RECOVERY, |swarm| saved(swarm.peer(1)) > 40, |_, _| {}));
    let saved = saved(swarm.peer(1));
    let is_saved = |seal: &&Seal| seal.is_checkpoint() && (10..=saved).contains(&seal.closed);
    let checkpoints = Vec::from_iter(swarm.seals.values().filter(is_saved).map(|seal| seal.hash()));
    swarm.disk(1).room = Some(swarm.disk(1).states.len());
    pass(&mut swarm, 2 * MINUTE);
    swarm.reboot(1);
    pass(&mut swarm, 2 * MINUTE);
    swarm.disk(1).room = Some(100);
    assert!(goes_on(&mut swarm));
    assert!(checkpoints.len() > 10 && checkpoints.iter().all(|seal| swarm.disk(1).states.contains_key(seal)));
}

/// One of three voters has a long history, and then another program takes the rest of its disk.
#[test]
fn a_shortage_that_stops_the_saving_is_not_waited_out_and_costs_few_checkpoints() {
    for has_room_to_vote in [true, false] {
        let mut swarm = Swarm::of(0, charter(), 3, |_| Box::new(Steady)).with_history(u64::MAX);
        swarm.disk(1).room = Some(100);
        assert!(swarm.run(RECOVERY, |swarm| saved(swarm.peer(1)) > 40, |_, _| {}));
        let (kept, goal) = (swarm.disk(1).states.len(), swarm.closed() + 20);
        swarm.disk(1).room = Some(kept);
        let fill = |swarm: &mut Swarm, _: &Letter| {
            swarm.disk(1).is_full = !has_room_to_vote && swarm.disk(1).states.len() >= kept;
        };
        assert!(
            swarm.run(2 * MINUTE, |swarm| swarm.peers().all(|peer| saved(peer) > goal), fill),
            "saving has stopped"
        );
        assert!(swarm.disk(1).states.len() + 4 >= kept, "{} of {kept} are left", swarm.disk(1).states.len());
    }
}

#[test]
fn holders_that_share_a_disk_do_not_wait_for_each_other_to_free_it() {
    for room in 20..24_usize {
        let charter = Charter { checkpoint_every: 4, ..charter() };
        let mut swarm = Swarm::of(0, charter, 3, |_| Box::new(Steady)).with_history(u64::MAX);
        let share = |swarm: &mut Swarm, _: &Letter| {
            let free = room.saturating_sub((0..3).map(|index| swarm.disk(index).states.len()).sum());
            (0..3).for_each(|index| swarm.disk(index).room = Some(swarm.disk(index).states.len() + free));
        };
        let goes_on = swarm.run(5 * MINUTE, |swarm| saved(swarm.peer(0)) > 100, share);
        assert!(goes_on, "with room for {room}, each waits for the others");
    }
}

#[test]
fn a_holder_makes_room_for_a_program_that_copies_each_saved_checkpoint_to_its_disk() {
    for room in [40, 41] {
        let charter = Charter { checkpoint_every: 4, ..charter() };
        let mut swarm = Swarm::of(0, charter, 3, |_| Box::new(Steady)).with_history(u64::MAX);
        let copy = |swarm: &mut Swarm, _: &Letter| swarm.disk(1).room = Some(room - saved(swarm.peer(1)) as usize / 4);
        let goes_on = swarm.run(LASTING - MINUTE, |swarm| saved(swarm.peer(1)) >= 4 * 30, copy);
        assert!(goes_on, "with room for {room}, saving stopped at {}", saved(swarm.peer(1)));
    }
}

#[test]
fn no_update_is_written_beside_a_checkpoint_that_needs_the_last_room() {
    let mut swarm = settled(0, 3);
    (swarm.disk(1).room, swarm.disk(1).counts_updates) = (Some(3), true);
    pass(&mut swarm, MINUTE / 2);
    swarm.meddle = Box::new(move |peer, work| {
        if let (1, Work::StoreUpdate { seal, .. }) = (peer, work) {
            // The floor, the state before and the checkpoint fill the disk.
            assert!(!seal.is_checkpoint(), "update {}", seal.closed);
        }
        None
    });
    assert!(goes_on(&mut swarm));
}

#[test]
fn states_that_are_not_the_holders_own_do_not_count_as_its_room() {
    let mut swarm = Swarm::of(0, charter(), 3, |_| Box::new(Steady)).with_history(u64::MAX);
    assert!(swarm.run(RECOVERY, |swarm| saved(swarm.peer(1)) > 0, |_, _| {}));
    let disk = swarm.disk(1);
    let copy = disk.states.values().next().unwrap().clone();
    disk.states.extend([b"1", b"2", b"3"].map(|name| (Hash::of(name), copy.clone())));
    disk.room = Some(10);
    assert!(swarm.run(RECOVERY, |swarm| saved(swarm.peer(1)) > 80, |_, _| {}));
}

#[test]
fn a_holders_journal_never_takes_the_room_for_its_next_state() {
    for (room, checkpoint_every) in [(4, 10), (5, 10), (8, 10), (6, 40), (17, 40)] {
        let mut swarm = Swarm::of(0, Charter { checkpoint_every, ..charter() }, 3, |_| Box::new(Steady));
        swarm.disk(1).room = Some(room);
        swarm.disk(1).counts_updates = true;
        let has_saved = |swarm: &Swarm| swarm.peers().all(|peer| saved(peer) >= 80);
        assert!(swarm.run(5 * MINUTE, has_saved, |_, _| {}), "room for {room}, every {checkpoint_every}");
    }
}

#[test]
fn a_holder_whose_mark_fails_on_a_disk_that_has_room_keeps_its_older_checkpoints() {
    let mut swarm = Swarm::of(0, charter(), 4, |_| Box::new(Steady)).with_history(u64::MAX);
    swarm.disk(1).room = Some(100);
    assert!(swarm.run(10 * MINUTE, |swarm| saved(swarm.peer(1)) > 130, |_, _| {}));
    swarm.meddle = Box::new(|peer, work| (peer == 1 && matches!(work, Work::Mark(_))).then_some(Mishap::Gives(None)));
    pass(&mut swarm, MINUTE / 2);
    let kept = swarm.disk(1).states.values().filter(|(stored, _)| stored.checkpoint).count();
    assert!(kept >= 3 && !swarm.is_seated(1), "{kept} checkpoints");
}

/// No anchor is made for a minute, while training goes on.
fn pass_unanchored(swarm: &mut Swarm) {
    swarm.tamper = Box::new(|letter: Letter| Some(letter).filter(|it| !matches!(it.message, Message::Anchoring(_))));
    pass(swarm, MINUTE);
    swarm.tamper = Box::new(Some);
}

#[test]
fn a_swarm_whose_disks_have_all_filled_up_with_no_anchors_saves_a_checkpoint_and_goes_on() {
    for rooms in [[7, 7, 7, 7, 7], [4, 5, 6, 7, 8]] {
        let mut swarm = settled(0, 5);
        (0..5).for_each(|index| swarm.disk(index).room = Some(rooms[index]));
        pass_unanchored(&mut swarm);
        // The last to have a seat is alone, and does not fill its disk with what cannot be saved.
        let free: usize = (0..5).map(|index| rooms[index] - swarm.disk(index).states.len()).sum();
        assert!(free <= 1, "{rooms:?}: room for {free} more");
        assert!(goes_on(&mut swarm), "{rooms:?}");
    }
}

#[test]
fn saving_goes_on_though_one_of_three_voters_has_filled_up_with_a_checkpoint_that_the_others_lack() {
    let mut swarm = settled(0, 3);
    swarm.disk(1).room = Some(2);
    pass_unanchored(&mut swarm);
    assert!(goes_on(&mut swarm), "nothing is saved, so nothing is deleted");
}

#[test]
fn saving_goes_on_though_three_of_five_voters_have_filled_up_on_the_branch_that_loses() {
    let mut swarm = settled(0, 5);
    (0..5).for_each(|index| swarm.disk(index).room = Some(7));
    swarm.tamper = Box::new(|letter| Some(letter).filter(|it| (it.from < 2) == (it.to < 2)));
    pass(&mut swarm, MINUTE);
    swarm.tamper = Box::new(Some);
    assert!(goes_on(&mut swarm), "only two voters have room for the winning branch");
}

/// Whether so many of four voters give up an older checkpoint, once another program has left them no room even for a vote.
fn make_room_for_votes(full: usize) -> bool {
    let mut swarm = Swarm::of(0, charter(), 4, |_| Box::new(Steady)).with_history(u64::MAX);
    (0..4).for_each(|index| swarm.disk(index).room = Some(100));
    assert!(swarm.run(10 * MINUTE, |swarm| swarm.peers().all(|peer| saved(peer) > 130), |_, _| {}));
    swarm.meddle =
        Box::new(move |peer, work| (peer < full && matches!(work, Work::Votes { .. })).then_some(Mishap::Gives(None)));
    // An anchor that is still fresh would let them delete.
    (0..full).for_each(|index| swarm.disk(index).is_full = true);
    pass(&mut swarm, MINUTE / 2);
    let kept = Vec::from_iter((0..full).map(|index| swarm.disk(index).states.len()));
    assert!(kept.iter().all(|&kept| kept >= 3), "{kept:?}");
    (0..full).for_each(|index| swarm.disk(index).room = Some(kept[index]));
    pass(&mut swarm, LASTING + 2 * MINUTE);
    (0..full).all(|index| swarm.disk(index).states.len() < kept[index])
}

#[test]
fn a_voter_that_has_no_room_for_its_vote_gives_up_older_checkpoints() {
    assert!(make_room_for_votes(1));
}

#[test]
fn so_do_two_of_four() {
    assert!(make_room_for_votes(2), "no votes, so no fresh anchor, so nothing is deleted");
}

#[test]
fn a_holder_that_was_away_for_more_branches_than_an_anchor_names_deletes_its_old_checkpoints() {
    // Four voters stay as they are, so no handover comes of the absence itself.
    let mut swarm = settled(0, 4);
    swarm.tamper = Box::new(|letter| Some(letter).filter(|it| it.from != 3 && it.to != 3));
    swarm.freeze(3, 1000 * MINUTE);
    let old = swarm.peer(3).anchors().saved().unwrap().rank;
    while swarm.peer(0).anchors().newest().has_passed(old).is_some() {
        let goal = swarm.peer(0).snapshot().tip.closed + 2;
        (0..3).for_each(|index| swarm.reboot(index));
        assert!(
            goal < 2000 && swarm.run(ABSENT_VOTERS_WAIT + RECOVERY, |swarm| saved(swarm.peer(0)) > goal, |_, _| {})
        );
    }
    swarm.tamper = Box::new(Some);
    swarm.freeze(3, Duration::ZERO);
    swarm.reboot(3);
    assert!(goes_on(&mut swarm) && !swarm.disk(3).states.contains_key(&old.seal));
}
