//! A member says that it has another log of anchors, or that it is further on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use swarmstep_protocol::{
    Anchor, AnchorBody, AnchorId, Charter, Checkpoint, Epoch, FakeSigner, Message, Note, Order, Peer, Proof, Signer,
    Voters,
};
use swarmstep_tensor::Hash;

use crate::histories::descends;
use crate::known_issues::{crowd, wait};
use crate::swarm::{Letter, ORGANISER, PEERS, Swarm, id};
use crate::{RECOVERY, STRANGER, others, settled};

#[test]
fn anchors_that_no_quorum_has_signed_raise_no_warning_of_a_conflict() {
    let mut swarm = settled(0);
    let real = swarm.peer(0).anchors().anchor().clone();
    let later = AnchorBody { id: AnchorId { era: 0, number: 1000 }, ..AnchorBody::clone(&real.body) };
    let unlinked = AnchorBody { handover: Hash::of(b"unknown"), ..later.clone() };
    let fallen = AnchorBody { floor: AnchorBody::genesis(&crate::charter()).floor, ..later };
    for body in [unlinked, fallen] {
        let message = Message::order(Anchor { body: Arc::new(body), ..real.clone() });
        swarm.inject(Letter { from: 1, to: 0, message, payload: None });
    }
    assert!(!swarm.notes.iter().any(|(_, note)| matches!(note, Note::Conflict(_))));
}

/// Peer 0 is cut off while the others save newer checkpoints. It then hears of an order, to go on from their floor or to go
/// back to a checkpoint from before the cut. Gives what it told as saved before that, and each thing that it has told since.
fn saved_across_an_order(goes_back: bool) -> (Option<Checkpoint>, BTreeSet<Option<Checkpoint>>) {
    let told = |swarm: &Swarm| swarm.peer(0).snapshot().assurance.saved;
    let mut swarm = settled(0);
    let early = swarm.peer(0).anchors().saved().expect("it is settled");
    assert!(swarm.run(RECOVERY, |swarm| told(swarm) > Some(early), |_, _| {}));
    swarm.tamper = Box::new(|letter| ((letter.from == 0) == (letter.to == 0)).then_some(letter));
    swarm.run(Duration::from_secs(60), |_| false, |_, _| {});
    let (before, newest) = (told(&swarm), swarm.peer(1).anchors().newest().clone());
    assert!(Some(newest.floor) > before);

    let (floor, head) = if goes_back { (early, None) } else { (newest.floor, Some(newest.head)) };
    let voters = Voters::new(others(0).filter_map(|index| swarm.peer(index).voter()));
    let body = newest.overruled(&crate::charter(), Order { era: 1, floor, head, reached: Epoch(0), voters });
    let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash()));
    let message = Message::order(Anchor { body: Arc::new(body), proof });
    swarm.inject(Letter { from: 1, to: 0, message, payload: None });
    assert_eq!(swarm.peer(0).anchors().id().era, 1);
    let mut since = BTreeSet::new();
    for step in 0..100 {
        if step == 50 {
            swarm.reboot(0);
        }
        swarm.run(Duration::from_millis(100), |_| false, |_, _| {});
        since.insert(told(&swarm));
    }
    (before, since)
}

#[test]
fn a_checkpoint_is_still_told_as_saved_after_an_order_that_goes_on_from_a_later_one() {
    let (before, since) = saved_across_an_order(false);
    assert_eq!(since, [before].into());
}

#[test]
fn a_checkpoint_is_no_longer_told_as_saved_after_an_order_that_goes_back_to_an_earlier_one() {
    assert_eq!(saved_across_an_order(true).1, [None].into());
}

#[test]
fn peers_warn_of_two_logs_that_begin_with_two_orders_of_one_era() {
    let mut swarm = settled(0);
    let newest = swarm.peer(0).anchors().newest().clone();
    swarm.tamper = Box::new(|letter| (letter.from / 2 == letter.to / 2).then_some(letter));
    // Each side of a cut is recovered from its own copy of the organiser's folder. The first has longer to make anchors.
    for side in [[2, 3], [0, 1]] {
        let voters = Voters::new(side.iter().filter_map(|&index| swarm.peer(index).voter()));
        let order = Order { era: 1, floor: newest.floor, head: Some(newest.head), reached: Epoch(0), voters };
        let body = newest.overruled(&crate::charter(), order);
        let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash()));
        let message = Message::order(Anchor { body: Arc::new(body), proof });
        side.iter()
            .for_each(|&to| swarm.inject(Letter { from: STRANGER, to, message: message.clone(), payload: None }));
        assert!(swarm.run(RECOVERY, |swarm| swarm.peer(side[0]).anchors().id().number > 2, |_, _| {}));
    }
    swarm.tamper = Box::new(Some);
    (0..PEERS).for_each(|index| swarm.reboot(index));
    let has_warned =
        |swarm: &Swarm, side| swarm.notes.iter().any(|(by, note)| by / 2 == side && matches!(note, Note::Conflict(_)));
    assert!(swarm.run(RECOVERY, |swarm| has_warned(swarm, 0) && has_warned(swarm, 1), |_, _| {}));
}

fn saving_often() -> Charter {
    Charter { checkpoint_every: 4, ..crate::charter() }
}

/// Gives `to` an order of this era that goes on from what the first of them has, with these voters.
fn give_order(swarm: &mut Swarm, era: u64, supersedes: &[u64], to: &[usize], voters: &[usize]) {
    let newest = swarm.peer(to[0]).anchors().newest().clone();
    let voters = Voters::new(voters.iter().filter_map(|&index| swarm.peer(index).voter()));
    let order = Order { era, floor: newest.floor, head: Some(newest.head), reached: newest.reached, voters };
    let (body, supersedes) = (newest.overruled(&saving_often(), order), supersedes.iter().copied().collect());
    let message = Message::order(Anchor::order(body, &supersedes, |digest| FakeSigner(ORGANISER).sign(digest)));
    to.iter().for_each(|&to| swarm.inject(Letter { from: 99, to, message: message.clone(), payload: None }));
}

#[test]
fn two_orders_that_know_nothing_of_each_other_cost_no_saved_checkpoint_and_a_third_that_lists_both_ends_the_split() {
    let (sides, all) = ([[0, 1, 2], [3, 4, 5]], Vec::from_iter(0..6));
    for (seed, eras) in [(0, [5, 9]), (1, [9, 5])] {
        let mut swarm = crowd(seed, saving_often(), all.len(), Duration::from_millis(200));
        swarm.tamper = Box::new(|letter| (letter.from / 3 == letter.to / 3).then_some(letter));
        (0..2).for_each(|side| give_order(&mut swarm, eras[side], &[], &sides[side], &sides[side]));
        wait(&mut swarm, Duration::from_secs(40));
        let saved = sides.map(|side| swarm.history[&swarm.peer(side[0]).anchors().saved().unwrap().rank.seal].clone());
        assert!(!descends(&swarm, &saved[0], &saved[1]) && !descends(&swarm, &saved[1], &saved[0]));

        swarm.tamper = Box::new(Some);
        all.iter().for_each(|&index| swarm.reboot(index));
        wait(&mut swarm, Duration::from_secs(120));
        for (index, side) in all.iter().map(|&index| (index, index / 3)) {
            assert!(swarm.notes.iter().any(|(by, note)| *by == index && matches!(note, Note::Conflict(_))));
            assert_eq!(swarm.peer(index).anchors().id().era, eras[side]);
            assert!(descends(&swarm, &swarm.peer(index).snapshot().tip, &saved[side]), "peer {index}");
        }

        let ended = swarm.peer(3).anchors().saved().unwrap();
        give_order(&mut swarm, 12, &eras, &[0, 3], &all);
        let is_backed = |peer: &Peer| peer.anchors().id().era == 12 && peer.snapshot().assurance.has_quorum;
        assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_backed), |_, _| {}) && swarm.closes(20, RECOVERY));
        assert!(swarm.peers().all(|peer| descends(&swarm, &peer.snapshot().tip, &saved[0])));
        assert!(sides[1].iter().all(|&index| swarm.disk(index).states.contains_key(&ended.rank.seal)));
    }
}

/// How many seconds a restarted swarm takes to close two epochs while a stranger says that it is ahead, if under a minute.
fn seconds_to_begin(sends_anchors: bool) -> Option<u32> {
    let mut swarm = settled(1);
    let real = swarm.peer(0).anchors().anchor().clone();
    let later = AnchorBody { id: AnchorId { era: 0, number: 1000 }, ..AnchorBody::clone(&real.body) };
    let news = Message::order(Anchor { body: Arc::new(later), ..real });
    let goal = swarm.closed() + 2;
    (0..PEERS).for_each(|index| swarm.reboot(index));
    let mut hail = None;
    swarm.run(
        Duration::from_millis(200),
        |_| false,
        |_, letter| {
            if let Message::Hail(sent) = &letter.message {
                hail = Some(sent.clone());
            }
        },
    );
    let mut hail = json!(hail.expect("peers that start hail each other"));
    hail["standing"]["info"]["contact"] = json!({ "id": id(STRANGER), "address": null });
    hail["standing"]["tier"] = json!("Vouched");
    hail["standing"]["anchor"]["number"] = json!(1000);
    hail["standing"]["tip"]["closed"] = json!(1000);
    hail["standing"]["tip"]["epoch"] = json!(Epoch(1000));
    let has_begun = |swarm: &Swarm| swarm.closed() >= goal;
    for to in (0..PEERS).filter(|_| sends_anchors) {
        swarm.inject(Letter { from: STRANGER, to, message: news.clone(), payload: None });
    }
    (0..60).find(|_| {
        others(STRANGER).for_each(|to| swarm.inject(crate::letter(STRANGER, to, json!({ "Hail": hail }))));
        swarm.run(Duration::from_secs(1), has_begun, |_, _| {})
    })
}

#[test]
fn hails_that_always_seem_ahead_put_off_a_view_change_only_for_a_while() {
    assert!(seconds_to_begin(false).is_some(), "no epoch has closed in a minute");
}

#[test]
fn hails_of_a_peer_whose_anchors_were_refused_put_off_no_view_change() {
    let seconds = seconds_to_begin(true);
    assert!(seconds.is_some_and(|seconds| seconds < 15), "{seconds:?}");
}
