//! Only one holder has synced some backed epochs. It misses the anchors that name them, and takes a longer branch that lacks
//! them. They are computed again, and its disk does not fill up.

use std::sync::Arc;
use std::time::Duration;

use swarmstep_protocol::{Charter, Seal, Work};

use crate::RECOVERY;
use crate::blackouts::lost_of;
use crate::forger::kind;
use crate::histories::{Paced, descends};
use crate::known_issues::wait;
use crate::sieges::NoVote;
use crate::swarm::{Mishap, Steady, Swarm, charter};

const HOLDER: usize = 2;
/// It has no vote.
const LONER: usize = 3;
const OTHERS: [usize; 3] = [0, 1, 4];

fn pass(swarm: &mut Swarm, seconds: u64) {
    wait(swarm, Duration::from_secs(seconds));
}

fn part(swarm: &mut Swarm, sides: [u8; 5]) {
    swarm.tamper = Box::new(move |it| (sides[it.from] == sides[it.to]).then_some(it));
}

/// The loner is cut off. The other voters back what only the holder has synced, and lose power. The loner's branch becomes
/// the longest, and has the head of the holder's newest anchor. Gives the newest backed seal.
fn backed_behind_the_holders_back(seed: u64) -> (Swarm, Seal) {
    let mut plays = (20 + seed..40 + seed).filter_map(|epochs| back_on_the_holders_word(seed, epochs));
    plays.next().expect("in most rounds the holder is not needed")
}

/// The same after so many epochs. `None` if the others make no anchor while they still hear the holder, as when it leads them.
fn back_on_the_holders_word(seed: u64, epochs: u64) -> Option<(Swarm, Seal)> {
    let passes = Arc::new(NoVote(&[LONER]));
    let mut swarm = Swarm::of(seed, Charter { checkpoint_every: 1000, ..charter() }, 5, |_| Box::new(Steady))
        .with_passes(passes.clone());
    (0..5).for_each(|index| swarm.disk(index).passes = Some(passes.clone()));
    assert!(swarm.closes(epochs, RECOVERY));
    swarm.meddle = Box::new(|at, work| {
        let is_slow = OTHERS.contains(&at) && matches!(work, Work::Store { .. } | Work::StoreUpdate { .. });
        is_slow.then_some(Mishap::Takes(10 * RECOVERY))
    });
    pass(&mut swarm, 30);
    // Anchors are held up, so their head stays where the loner's branch begins.
    swarm.tamper = Box::new(|it| {
        ((it.from == LONER) == (it.to == LONER) && !kind(&it.message).starts_with("Anchoring")).then_some(it)
    });
    pass(&mut swarm, 14);
    swarm.tamper = Box::new(|it| ((it.from == LONER) == (it.to == LONER) && it.to != HOLDER).then_some(it));
    let fork = swarm.peer(HOLDER).anchors().newest().head;
    let backed = |swarm: &Swarm| swarm.peer(0).snapshot().assurance.backed;
    let is_backed = |swarm: &Swarm| backed(swarm).is_some_and(|it| it.closed > fork.closed + 3);
    if !swarm.run(RECOVERY, is_backed, |_, _| {}) {
        return None;
    }
    let told = swarm.history[&backed(&swarm).expect("it has run until then").seal].clone();

    part(&mut swarm, [0, 1, 2, 3, 4]);
    swarm.meddle = Box::new(|_, _| None);
    OTHERS.into_iter().for_each(|index| swarm.cut_power(index));
    swarm.set_trainer(HOLDER, Paced(Duration::from_secs(5)));
    let tip = |swarm: &Swarm, index| swarm.peer(index).snapshot().tip.closed;
    assert!(swarm.run(RECOVERY, |swarm| tip(swarm, LONER) > tip(swarm, HOLDER) + 5, |_, _| {}));
    swarm.set_trainer(HOLDER, Steady);
    Some((swarm, told))
}

fn meet_the_loner(swarm: &mut Swarm, told: &Seal, seconds: u64) {
    part(swarm, [0, 1, 2, 2, 4]);
    pass(swarm, seconds);
    let held = swarm.peer(HOLDER).snapshot().held.expect("it has a state");
    assert!(held.closed > told.closed && !descends(swarm, &held, told), "it has not taken the loner's branch");
}

fn lost_once_all_meet(swarm: &mut Swarm, told: &Seal) -> usize {
    swarm.tamper = Box::new(Some);
    let has_quorum = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    assert!(swarm.run(RECOVERY, has_quorum, |_, _| {}) && swarm.closes(2, RECOVERY));
    lost_of(swarm, told)
}

#[test]
fn a_restarted_holder_that_takes_a_longer_branch_costs_at_most_a_hundred_updates() {
    for (seed, restarts) in [(0, 1), (1, 1), (2, 3)] {
        let (mut swarm, told) = backed_behind_the_holders_back(seed);
        for _ in 0..restarts {
            swarm.reboot(HOLDER);
            meet_the_loner(&mut swarm, &told, 40);
        }
        let lost = lost_once_all_meet(&mut swarm, &told);
        assert!(lost <= 100, "seed {seed}: {lost} backed epochs are lost");
    }
}

#[test]
fn a_holder_that_leaves_branch_after_branch_keeps_only_the_last() {
    let (mut swarm, told) = backed_behind_the_holders_back(0);
    for _ in 0..8 {
        meet_the_loner(&mut swarm, &told, 60);
        part(&mut swarm, [0, 1, 2, 3, 4]);
        swarm.set_trainer(HOLDER, Paced(Duration::from_millis(600)));
        pass(&mut swarm, 60);
        let disk = swarm.disk(HOLDER);
        assert!(disk.states.len() <= 2 && disk.updates.len() <= 18, "{} {}", disk.states.len(), disk.updates.len());
    }
    assert!(lost_once_all_meet(&mut swarm, &told) <= 100);
    pass(&mut swarm, 5);
    assert_eq!(swarm.disk(HOLDER).states.len(), 1);
}

/// The holder has room for so many states, and leaves three branches. Gives how many backed epochs are lost.
fn lost_with_room_for(room: usize) -> (Swarm, usize) {
    let (mut swarm, told) = backed_behind_the_holders_back(0);
    swarm.disk(HOLDER).room = Some(room);
    for _ in 0..3 {
        part(&mut swarm, [0, 1, 2, 2, 4]);
        pass(&mut swarm, 60);
        part(&mut swarm, [0, 1, 2, 3, 4]);
        swarm.set_trainer(HOLDER, Paced(Duration::from_millis(600)));
        pass(&mut swarm, 60);
    }
    let lost = lost_once_all_meet(&mut swarm, &told);
    (swarm, lost)
}

#[test]
fn a_holder_whose_disk_a_left_branch_has_filled_goes_on_once_a_quorum_is_back() {
    for room in [2, 3] {
        assert!(lost_with_room_for(room).0.closes(40, RECOVERY));
    }
}

/// The holder leaves its branch, and then another program takes the rest of its disk.
fn lost_once_the_disk_is_filled() -> usize {
    let (mut swarm, told) = backed_behind_the_holders_back(0);
    meet_the_loner(&mut swarm, &told, 60);
    swarm.disk(HOLDER).room = Some(2);
    pass(&mut swarm, 60);
    lost_once_all_meet(&mut swarm, &told)
}

#[test]
fn a_full_holder_that_gives_up_the_only_journal_of_backed_epochs_costs_at_most_a_hundred_updates() {
    let lost = lost_once_the_disk_is_filled();
    assert!((2..=100).contains(&lost), "{lost} backed epochs are lost");
}

/// The voters who are `small` have room for two states. They train slowly behind a cut, and so will leave their branch.
fn cut_off_with_small_disks(voters: usize, small: &'static [usize], down: Option<usize>) -> Swarm {
    let mut swarm = Swarm::of(0, Charter { checkpoint_every: 1000, ..charter() }, voters, |_| Box::new(Steady));
    let all_vote = |swarm: &Swarm| swarm.peers().all(|peer| peer.anchors().voters().list().len() == voters);
    assert!(swarm.run(RECOVERY, all_vote, |_, _| {}) && swarm.closes(20, RECOVERY));
    down.into_iter().for_each(|index| swarm.cut_power(index));
    for &index in small {
        swarm.disk(index).room = Some(2);
        swarm.set_trainer(index, Paced(Duration::from_secs(2)));
    }
    let is_up = move |index| Some(index) != down;
    swarm.tamper = Box::new(move |it| {
        (small.contains(&it.from) == small.contains(&it.to) && is_up(it.from) && is_up(it.to)).then_some(it)
    });
    pass(&mut swarm, 60);
    swarm.tamper = Box::new(move |it| (is_up(it.from) && is_up(it.to)).then_some(it));
    swarm
}

fn is_backed_again(swarm: &mut Swarm) -> bool {
    swarm.tamper = Box::new(Some);
    let goal = swarm.peers().map(|peer| peer.snapshot().tip.closed).max().unwrap() + 20;
    let is_backed =
        |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.backed.is_some_and(|it| it.closed > goal));
    swarm.run(RECOVERY, is_backed, |_, _| {})
}

#[test]
fn a_swarm_is_backed_again_after_a_cut_though_two_of_five_voters_have_no_room_for_the_branch_that_they_leave() {
    let mut swarm = cut_off_with_small_disks(5, &[1, 3], None);
    // They have stored a state of the longer branch before the first anchor is made.
    swarm.tamper = Box::new(|it| (!kind(&it.message).starts_with("Anchoring")).then_some(it));
    pass(&mut swarm, 30);
    assert!(is_backed_again(&mut swarm));
}

#[test]
fn so_it_is_if_one_of_three_leaves_its_branch_while_another_is_down() {
    let mut swarm = cut_off_with_small_disks(3, &[1], Some(2));
    pass(&mut swarm, 60);
    assert!(is_backed_again(&mut swarm));
}

#[test]
fn so_it_is_if_that_one_starts_again_with_room_for_two_states() {
    let mut swarm = cut_off_with_small_disks(3, &[1], Some(2));
    swarm.disk(1).room = Some(100);
    pass(&mut swarm, 60);
    swarm.disk(1).room = Some(2);
    swarm.reboot(1);
    assert!(is_backed_again(&mut swarm));
}
