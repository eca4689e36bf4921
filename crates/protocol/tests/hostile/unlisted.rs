//! After a blackout a holder cannot open one of its updates, and so does not know where its journal leads.

use std::sync::Arc;
use std::time::Duration;

use swarmstep_protocol::{Charter, Seal, Wait, Work};

use crate::RECOVERY;
use crate::blackouts::{lose_the_heads_update, lost_of, settled_with};
use crate::sieges::NoVote;
use crate::swarm::{Mishap, PEERS, Steady, Swarm, charter};

const HOLDER: usize = 2;
const SLEEPER: usize = 3;
const OTHERS: [usize; 3] = [0, 1, 4];
const NAP: Duration = Duration::from_secs(20);

fn pass(swarm: &mut Swarm, seconds: u64) {
    swarm.run(Duration::from_secs(seconds), |_| false, |_, _| {});
}

fn go_on(swarm: &mut Swarm) -> bool {
    let has_quorum = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    swarm.run(RECOVERY, has_quorum, |_, _| {}) && swarm.closes(2, RECOVERY)
}

/// All but the sleeper restart, and only the holder has what came after it fell asleep. The holder cannot open the update
/// so many before the head's. Nobody meets until the sleeper's branch has got beyond the head. Gives the head.
fn blackout_beside_a_sleeper(swarm: &mut Swarm, before_head: u64) -> Seal {
    let (states, updates) = (swarm.disk(0).states.clone(), swarm.disk(0).updates.clone());
    swarm.freeze(SLEEPER, NAP);
    pass(swarm, 14);
    let head = lose_the_heads_update(swarm, &[]);
    assert!(head.closed > swarm.peer(SLEEPER).snapshot().tip.closed + 3);
    for index in OTHERS {
        (swarm.disk(index).states, swarm.disk(index).updates) = (states.clone(), updates.clone());
        swarm.reboot(index);
    }
    swarm.unlist(HOLDER, head.closed - before_head);
    swarm.reboot(HOLDER);
    swarm.tamper = Box::new(|it| (it.from == it.to).then_some(it));
    let blames_its_disk =
        |swarm: &Swarm| matches!(swarm.peer(HOLDER).snapshot().assurance.waits, Some(Wait::Disk { .. }));
    assert!(swarm.run(NAP, blames_its_disk, |_, _| {}), "the holder does not say that it waits for its disk");
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(SLEEPER).snapshot().tip.closed >= head.closed, |_, _| {}));
    head
}

#[test]
fn a_holder_waits_for_an_update_that_it_cannot_open_though_a_sleepers_branch_has_got_as_far() {
    for (seed, before_head, unreadable_s) in [(0, 2, 5), (1, 3, 10), (2, 0, 5)] {
        let mut swarm = settled_with(seed, 5);
        let head = blackout_beside_a_sleeper(&mut swarm, before_head);
        swarm.tamper = Box::new(Some);
        pass(&mut swarm, unreadable_s);
        let waits = swarm.peer(HOLDER).snapshot().assurance.waits;
        swarm.relist(HOLDER);
        assert!(go_on(&mut swarm), "seed {seed}");
        assert_eq!(lost_of(&swarm, &head), 0, "seed {seed}: backed epochs are lost");
        assert!(matches!(waits, Some(Wait::NewerState { .. })), "seed {seed}: {waits:?}");
    }
}

/// It has no vote, and the anchors on its disk are so old that the sleeper's branch has their head.
#[test]
fn such_a_holder_keeps_its_journal_though_it_meets_the_sleeper_before_any_voter() {
    for (seed, unreadable_s) in [(0, 5), (1, 10), (2, 10)] {
        let passes = Arc::new(NoVote(&[HOLDER, SLEEPER]));
        let mut swarm = Swarm::of(seed, Charter { checkpoint_every: 1000, ..charter() }, 5, |_| Box::new(Steady))
            .with_passes(passes.clone());
        (0..5).for_each(|index| swarm.disk(index).passes = Some(passes.clone()));
        assert!(swarm.closes(3 + seed, RECOVERY));
        let old = (swarm.disk(HOLDER).votes.clone(), swarm.disk(HOLDER).handovers.clone());
        let head = blackout_beside_a_sleeper(&mut swarm, 3);
        (swarm.disk(HOLDER).votes, swarm.disk(HOLDER).handovers) = old;
        swarm.reboot(HOLDER);
        swarm.tamper =
            Box::new(|it| (it.from == it.to || !OTHERS.contains(&it.from) && !OTHERS.contains(&it.to)).then_some(it));
        pass(&mut swarm, 30);
        swarm.tamper = Box::new(Some);
        pass(&mut swarm, unreadable_s);
        swarm.relist(HOLDER);
        assert!(go_on(&mut swarm), "seed {seed}");
        assert_eq!(lost_of(&swarm, &head), 0, "seed {seed}");
    }
}

#[test]
fn a_sleepers_branch_is_anchored_within_a_minute_if_the_holders_update_never_opens() {
    let mut swarm = settled_with(1, 5);
    blackout_beside_a_sleeper(&mut swarm, 3);
    swarm.tamper = Box::new(Some);
    let has_quorum = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    assert!(swarm.run(Duration::from_secs(60), has_quorum, |_, _| {}), "they still wait");
}

#[test]
fn an_update_that_never_opens_keeps_nobody_out_if_another_peer_has_the_head() {
    for (seed, damaged) in [(0, 0..1), (1, 0..3), (2, 1..4)] {
        let mut swarm = settled_with(seed, PEERS);
        assert!(swarm.closes(5, RECOVERY));
        let head = lose_the_heads_update(&mut swarm, &[]);
        damaged.for_each(|index| swarm.unlist(index, head.closed - 2));
        (0..PEERS).for_each(|index| swarm.reboot(index));
        assert!(go_on(&mut swarm), "seed {seed}");
        assert_eq!(lost_of(&swarm, &head), 0, "seed {seed}");
        assert!(swarm.closes(60, RECOVERY));
        assert!((0..PEERS).all(|index| swarm.disk(index).updates.len() < 20), "seed {seed}: the journals grow");
    }
}

#[test]
fn nor_does_it_if_the_blackout_has_cost_every_disk_the_heads_update() {
    let mut swarm = settled_with(0, PEERS);
    assert!(swarm.closes(5, RECOVERY));
    let head = lose_the_heads_update(&mut swarm, &[0, 1, 2, 3]);
    (1..PEERS).for_each(|index| swarm.unlist(index, head.closed - 2));
    (0..PEERS).for_each(|index| swarm.reboot(index));
    assert!(go_on(&mut swarm));
    assert_eq!(lost_of(&swarm, &head), 1);
}

/// A peer that waits for its disk lends no state to `recover`.
#[test]
fn nobody_waits_for_a_file_from_before_the_floor_though_backed_updates_are_gone() {
    let mut swarm = Swarm::of(0, Charter { checkpoint_every: 20, ..charter() }, PEERS, |_| Box::new(Steady));
    assert!(swarm.closes(12, RECOVERY));
    let old = swarm.disk(0).updates.values().next().cloned().expect("it is a holder");
    let is_past_floor =
        |swarm: &Swarm| swarm.peer(0).anchors().newest().floor.rank.closed >= 20 && swarm.closed() >= 28;
    assert!(swarm.run(RECOVERY, is_past_floor, |_, _| {}));
    let head = lose_the_heads_update(&mut swarm, &[]);
    for index in 0..PEERS {
        swarm.disk(index).updates.retain(|_, (seal, _)| seal.closed + 4 < head.closed);
        swarm.disk(index).updates.insert(old.0.hash(), old.clone());
        swarm.unlist(index, old.0.closed);
        swarm.reboot(index);
    }
    pass(&mut swarm, 40);
    for peer in swarm.peers() {
        assert!(!matches!(peer.snapshot().assurance.waits, Some(Wait::Disk { .. })), "it waits");
    }
}

/// Its write of the floor hung, so its journal begins at the checkpoint before. It downloads a later state from the others.
#[test]
fn a_holder_that_lacks_the_floor_waits_for_a_file_from_before_it() {
    for (seed, store_s) in [(0, 8), (1, 100), (2, 0)] {
        let mut swarm = Swarm::of(seed, Charter { checkpoint_every: 10, ..charter() }, 5, |_| Box::new(Steady));
        let stores_take = |swarm: &mut Swarm, seconds| {
            let is_slow = |peer, work: &Work| peer == HOLDER && matches!(work, Work::Store { .. });
            let mishap = move || Mishap::Takes(Duration::from_secs(seconds));
            swarm.meddle = Box::new(move |peer, work| is_slow(peer, work).then(mishap));
        };
        assert!(swarm.closes(15, RECOVERY));
        let base = swarm.disk(HOLDER).states.clone();
        stores_take(&mut swarm, 1000);
        let is_past_floor =
            |swarm: &Swarm| swarm.peer(HOLDER).anchors().newest().floor.rank.closed == 20 && swarm.closed() >= 27;
        assert!(swarm.run(RECOVERY, is_past_floor, |_, _| {}));
        let head = lose_the_heads_update(&mut swarm, &[0, 1, 2, 3, 4]);
        for index in OTHERS.into_iter().chain([SLEEPER]) {
            swarm.disk(index).updates.retain(|_, (seal, _)| seal.closed <= 22);
            swarm.reboot(index);
        }
        assert!(swarm.disk(HOLDER).updates.values().any(|(seal, _)| seal.closed + 1 == head.closed), "seed {seed}");
        swarm.unlist(HOLDER, 15);
        swarm.disk(HOLDER).states = base;
        swarm.reboot(HOLDER);
        stores_take(&mut swarm, store_s);
        pass(&mut swarm, 10);
        swarm.meddle = Box::new(|_, _| None);
        swarm.relist(HOLDER);
        assert!(go_on(&mut swarm), "seed {seed}");
        assert_eq!(lost_of(&swarm, &head), 1, "seed {seed}: backed epochs are lost");
    }
}

/// The updates after that file are gone as well, so it would not help.
#[test]
fn nobody_waits_for_a_file_that_cannot_lead_to_the_backed_updates_that_are_gone() {
    let mut swarm = settled_with(0, PEERS);
    assert!(swarm.closes(8, RECOVERY));
    let head = lose_the_heads_update(&mut swarm, &[]);
    for index in 0..PEERS {
        swarm.disk(index).updates.retain(|_, (seal, _)| seal.closed + 4 <= head.closed);
        swarm.unlist(index, head.closed - 4);
        swarm.reboot(index);
    }
    pass(&mut swarm, 40);
    for peer in swarm.peers() {
        assert!(!matches!(peer.snapshot().assurance.waits, Some(Wait::Disk { .. })), "it waits");
    }
    assert!(go_on(&mut swarm));
}
