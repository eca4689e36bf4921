//! A rollback from its draft to its effect, among peers of which only two can be dialled.

use std::time::Duration;

use swarmstep_protocol::{
    Anchor, Delivery, Draft, FakeSigner, Message, Peer, Rank, Seal, SealName, Signer, Visitor, Wish,
};

use crate::RECOVERY;
use crate::histories::Paced;
use crate::known_issues::wait;
use crate::swarm::{Letter, ORGANISER, Swarm};
use crate::visitors::{DIALABLE, arrive, run_charter, until};
use crate::warrants::{STALE, cut_off};

const VOTERS: usize = 5;
/// The peer whose identity the visitor borrows.
const SEAT: usize = VOTERS;

fn saved(peer: &Peer) -> Rank {
    peer.anchors().saved().map(|saved| saved.rank).unwrap_or_default()
}

/// Whether these peers all come to know of a saved checkpoint that is so many updates beyond the first one's tip.
fn saves(swarm: &mut Swarm, peers: &[usize], more: u64) -> bool {
    let goal = swarm.peer(peers[0]).snapshot().tip.closed + more;
    swarm.run(RECOVERY, |swarm| peers.iter().all(|&index| saved(swarm.peer(index)).closed > goal), |_, _| {})
}

fn settled(history_bytes: u64) -> Swarm {
    let swarm = Swarm::of(0, run_charter(), VOTERS + 1, |_| Box::new(Paced(Duration::from_millis(500))));
    let mut swarm = swarm.with_history(history_bytes);
    (DIALABLE..=SEAT).for_each(|index| swarm.hide(index));
    assert!(saves(&mut swarm, &[0], 4));
    swarm.freeze(SEAT, 100 * RECOVERY);
    wait(&mut swarm, STALE);
    assert_eq!(swarm.peer(0).anchors().voters().list().len(), VOTERS);
    swarm
}

/// Drafts a rollback to the saved checkpoint, and signs it.
fn drafted(swarm: &mut Swarm) -> (Visitor, Draft, Anchor) {
    let mut visitor = arrive(swarm, SEAT);
    visitor.verify(Wish::Saved);
    until(swarm, SEAT, &mut visitor, Visitor::outcome).unwrap();
    let draft = visitor.draft().unwrap();
    let order = Anchor::order(draft.order.clone(), &[].into(), |digest| FakeSigner(ORGANISER).sign(digest));
    (visitor, draft, order)
}

/// Lets the run go on while the visitor waits for the organiser.
fn prompt(swarm: &mut Swarm, visitor: &mut Visitor) {
    let mut ticks = 0..300;
    until(swarm, SEAT, visitor, |_| ticks.next().is_none().then_some(()));
}

fn still_holds(swarm: &mut Swarm, visitor: &mut Visitor, draft: &Draft) -> bool {
    visitor.look_again();
    until(swarm, SEAT, visitor, |visitor| visitor.still_holds(draft))
}

fn reserve(swarm: &mut Swarm, visitor: &mut Visitor, order: &Anchor) -> usize {
    visitor.reserve(order);
    until(swarm, SEAT, visitor, |visitor| visitor.copies())
}

fn says(letter: &Letter, variant: &str) -> bool {
    matches!(&letter.message, Message::Visit(visit) if format!("{visit:?}").starts_with(variant))
}

/// Begins the delivery, and lets nobody hear that the others have reserved the state.
fn deliver_unanswered(swarm: &mut Swarm, visitor: &mut Visitor, order: &Anchor) {
    swarm.tamper = Box::new(|letter| Some(letter).filter(|it| !says(it, "Reserved")));
    visitor.deliver(order.clone());
    let mut ticks = 0..30;
    until(swarm, SEAT, visitor, |_| ticks.next().is_none().then_some(()));
    assert!(swarm.peers().all(|peer| peer.anchors().id().era == 0), "prepared copies have counted as reserved");
}

fn holders(swarm: &mut Swarm, state: Rank) -> usize {
    (0..VOTERS).filter(|&index| swarm.disk(index).states.contains_key(&state.seal)).count()
}

fn give(swarm: &mut Swarm, order: &Anchor) {
    swarm.inject(Letter { from: SEAT, to: 0, message: Message::order(order.clone()), payload: None });
}

fn saves_after_rollback(swarm: &mut Swarm) -> bool {
    swarm.run(RECOVERY, |swarm| (0..VOTERS).all(|index| saved(swarm.peer(index)).rollback > 0), |_, _| {})
}

#[test]
fn a_rollback_names_the_voters_who_cannot_be_dialled_and_has_them_copy_its_checkpoint_first() {
    let swarm = &mut settled(0);
    let (mut visitor, draft, order) = drafted(swarm);
    assert_eq!(draft.order.voters.as_ref().unwrap().list().len(), VOTERS);
    assert!(!draft.stakes.are_many_away && !draft.stakes.lacks_peers);
    prompt(swarm, &mut visitor);
    assert_eq!(holders(swarm, draft.state), DIALABLE, "only the loans keep it");

    assert!(reserve(swarm, &mut visitor, &order) >= 3 && holders(swarm, draft.state) >= 3);
    assert!(swarm.peers().all(|peer| peer.anchors().id().era == 0));
    assert!(still_holds(swarm, &mut visitor, &draft));
    visitor.deliver(order);
    until(swarm, SEAT, &mut visitor, |visitor| visitor.delivery().filter(|it| *it == Delivery::InEffect));
    assert!(saves_after_rollback(swarm));
}

#[test]
fn a_reserved_checkpoint_outlasts_the_visit_and_a_blackout_and_is_let_go_after_its_order() {
    let swarm = &mut settled(0);
    let (mut visitor, draft, order) = drafted(swarm);
    reserve(swarm, &mut visitor, &order);
    deliver_unanswered(swarm, &mut visitor, &order);
    (0..VOTERS).for_each(|index| swarm.reboot(index));
    wait(swarm, 4 * STALE);
    assert!(saved(swarm.peer(0)).closed > draft.state.closed + 20);
    assert!(holders(swarm, draft.state) >= 3);

    give(swarm, &order);
    assert!(saves_after_rollback(swarm) && saves(swarm, &[0, 1, 2, 3, 4], 8));
    assert_eq!(holders(swarm, draft.state), 0);
}

#[test]
fn an_order_is_given_to_nobody_once_its_checkpoint_is_gone() {
    let swarm = &mut settled(0);
    let (mut visitor, draft, order) = drafted(swarm);
    visitor.deliver(order);
    wait(swarm, STALE);
    assert_eq!(holders(swarm, draft.state), 0, "the loans have run out");
    prompt(swarm, &mut visitor);
    assert!(swarm.peers().all(|peer| peer.anchors().id().era == 0));
}

#[test]
fn a_file_that_is_lost_while_it_is_on_loan_is_no_copy() {
    let swarm = &mut settled(0);
    let (mut visitor, draft, order) = drafted(swarm);
    prompt(swarm, &mut visitor);
    (0..VOTERS).for_each(|index| _ = swarm.disk(index).states.remove(&draft.state.seal));
    assert_eq!(reserve(swarm, &mut visitor, &order), 0);
}

#[test]
fn a_draft_does_not_hold_on_silence_nor_once_its_voters_have_gone() {
    for gone in [0..VOTERS, DIALABLE..VOTERS] {
        let swarm = &mut settled(0);
        let (mut visitor, draft, _) = drafted(swarm);
        gone.clone().for_each(|index| swarm.freeze(index, RECOVERY));
        wait(swarm, Duration::from_millis(200));
        assert!(!still_holds(swarm, &mut visitor, &draft), "{gone:?}");
    }
}

#[test]
fn a_draft_does_not_hold_once_its_voters_have_been_replaced() {
    let swarm = &mut settled(u64::MAX);
    let (mut visitor, draft, _) = drafted(swarm);
    for index in [3, 4] {
        swarm.freeze(index, 100 * RECOVERY);
        prompt(swarm, &mut visitor);
    }
    assert!(
        swarm.peer(0).snapshot().assurance.has_quorum,
        "three are a quorum of the new list, and not of the draft's"
    );
    assert!(!still_holds(swarm, &mut visitor, &draft));
}

#[test]
fn what_a_quorum_saves_without_word_of_a_rollback_is_set_aside() {
    let swarm = &mut settled(0);
    cut_off(swarm, &[0, SEAT]);
    (1..VOTERS).for_each(|index| swarm.freeze(index, 2 * STALE));
    // The one that is left runs ahead, so the others' epochs are all below those that the organiser is told of.
    swarm.set_trainer(0, Paced(Duration::from_millis(10)));
    wait(swarm, STALE);
    let (_, draft, order) = drafted(swarm);
    assert!(draft.stakes.are_many_away && draft.stakes.lacks_peers);
    give(swarm, &order);
    assert!(saves(swarm, &[1, 2, 3, 4], 4));
    assert!(saved(swarm.peer(1)).epoch < order.body.reached);
    assert_set_aside(swarm);
}

#[test]
fn what_is_saved_while_a_rollback_is_on_its_way_is_set_aside() {
    let swarm = &mut settled(0);
    let (mut visitor, _, order) = drafted(swarm);
    prompt(swarm, &mut visitor);
    give(swarm, &order);
    assert_set_aside(swarm);
}

/// Lets the order spread, and checks that three disks keep the last checkpoint that was saved without it.
fn assert_set_aside(swarm: &mut Swarm) {
    swarm.tamper = Box::new(Some);
    assert!(saves_after_rollback(swarm) && saves(swarm, &[0, 1, 2, 3, 4], 8));
    let undone = crate::warrants::anchors(swarm).filter(|anchor| anchor.saves() && anchor.body.id.era == 0);
    let last = undone.last().unwrap().body.floor.rank;
    assert!(holders(swarm, last) >= 3);
}

#[test]
fn disks_that_are_full_after_a_rollback_make_room() {
    let swarm = &mut settled(u64::MAX);
    let (_, _, order) = drafted(swarm);
    (0..VOTERS).for_each(|index| swarm.set_trainer(index, Paced(STALE)));
    wait(swarm, Duration::from_secs(3));
    give(swarm, &order);
    wait(swarm, Duration::from_secs(10));
    for index in 0..VOTERS {
        swarm.disk(index).room = Some(swarm.disk(index).states.len());
        swarm.set_trainer(index, Paced(Duration::from_millis(500)));
    }
    assert!(saves_after_rollback(swarm));
}

#[test]
fn so_do_disks_that_had_room_until_another_program_took_it() {
    let swarm = &mut settled(u64::MAX);
    (0..VOTERS).for_each(|index| swarm.disk(index).room = Some(100));
    let (_, _, order) = drafted(swarm);
    (0..VOTERS).for_each(|index| swarm.set_trainer(index, Paced(STALE)));
    wait(swarm, Duration::from_secs(3));
    give(swarm, &order);
    wait(swarm, Duration::from_secs(10));
    for index in 0..VOTERS {
        swarm.disk(index).room = Some(swarm.disk(index).states.len());
        swarm.set_trainer(index, Paced(Duration::from_millis(500)));
    }
    let began = swarm.now;
    assert!(saves_after_rollback(swarm) && swarm.now - began < Duration::from_secs(120));
}

#[test]
fn a_rollback_that_is_given_up_leaves_no_state_on_the_holders_disks() {
    let swarm = &mut settled(0);
    let (mut visitor, draft, order) = drafted(swarm);
    reserve(swarm, &mut visitor, &order);
    assert!(saves(swarm, &[0], 8));
    (0..VOTERS).for_each(|index| swarm.disk(index).room = Some(2));
    wait(swarm, 4 * STALE);
    assert_eq!(holders(swarm, draft.state), 0, "the state stays on a full disk");
}

#[test]
fn an_order_that_is_delivered_after_its_copies_have_lapsed_has_no_effect() {
    let swarm = &mut settled(0);
    let (mut visitor, draft, order) = drafted(swarm);
    assert!(reserve(swarm, &mut visitor, &order) >= 3);
    wait(swarm, 3 * STALE);
    assert_eq!(holders(swarm, draft.state), 0);
    visitor.deliver(order);
    prompt(swarm, &mut visitor);
    assert!(swarm.peers().all(|peer| peer.anchors().id().era == 0) && saves(swarm, &[0, 1, 2, 3, 4], 8));
}

#[test]
fn the_holders_finish_a_rollback_whose_visitor_and_lenders_hear_no_more_of_its_delivery() {
    let swarm = &mut settled(0);
    let (mut visitor, _, order) = drafted(swarm);
    reserve(swarm, &mut visitor, &order);
    swarm.tamper = Box::new(|letter| Some(letter).filter(|it| !(it.to < DIALABLE && says(it, "Reserved"))));
    visitor.deliver(order);
    let mut ticks = 0..10;
    until(swarm, SEAT, &mut visitor, |_| ticks.next().is_none().then_some(()));
    let has_it = |swarm: &Swarm| (1..VOTERS).all(|index| saved(swarm.peer(index)).rollback > 0);
    assert!(swarm.run(RECOVERY, has_it, |_, _| {}));
}

#[test]
#[should_panic(expected = "known issue HANG 281")]
fn a_blackout_just_after_the_holders_have_reserved_a_state_leaves_that_on_no_disk() {
    let swarm = &mut settled(0);
    let (mut visitor, draft, order) = drafted(swarm);
    reserve(swarm, &mut visitor, &order);
    deliver_unanswered(swarm, &mut visitor, &order);
    (0..VOTERS).for_each(|index| swarm.reboot(index));
    swarm.tamper = Box::new(Some);
    wait(swarm, 4 * STALE);
    assert_eq!(holders(swarm, draft.state), 0, "known issue HANG 281: a reservation outlasts the memory of its order");
}

/// Whether three disks have every saved checkpoint after so many more updates, with no limit on their room.
fn keeps_all(updates: u64) -> bool {
    let swarm = &mut settled(u64::MAX);
    (0..updates / 20).for_each(|_| assert!(saves(swarm, &[0], 20)));
    let saved = crate::warrants::anchors(swarm).filter(|anchor| anchor.saves());
    Vec::from_iter(saved.map(|anchor| anchor.body.floor.rank)).into_iter().all(|floor| holders(swarm, floor) >= 3)
}

#[test]
fn no_recent_checkpoint_is_deleted_while_there_is_room_for_it() {
    assert!(keeps_all(40));
}

#[test]
fn nor_is_an_old_one() {
    assert!(keeps_all(320));
}

#[test]
fn a_visitor_gets_a_checkpoint_that_is_older_than_a_catalogue_lists() {
    let swarm = &mut settled(u64::MAX);
    while swarm.disk(0).states.len() < 160 {
        assert!(saves(swarm, &[0], 20) && swarm.closed() < 2000);
    }
    let past = swarm.peer(0).anchors().newest().past.clone();
    let is_unnamed =
        |seal: &&Seal| seal.closed > 20 && seal.is_checkpoint() && past.iter().all(|it| it.epoch != seal.epoch);
    let unnamed = swarm.seals.values().find(is_unnamed).unwrap().hash();
    let oldest = past.iter().rfind(|it| swarm.disk(0).states.contains_key(&it.seal)).unwrap();
    for (wish, seal) in [(Wish::Epoch(oldest.epoch), oldest.seal), (Wish::Seal(SealName::of(unnamed)), unnamed)] {
        let mut visitor = arrive(swarm, SEAT);
        visitor.verify(wish);
        assert_eq!(until(swarm, SEAT, &mut visitor, Visitor::outcome).unwrap().seal.hash(), seal);
    }
}

#[test]
fn a_rollback_by_seal_to_a_branch_that_the_newest_anchor_has_forgotten_names_the_floors_before_it() {
    let swarm = &mut settled(u64::MAX);
    (0..VOTERS).for_each(|index| swarm.disk(index).history_bytes = u64::MAX);
    assert!(saves(swarm, &[0], 20));
    let early = crate::warrants::anchors(swarm).filter(|anchor| anchor.saves());
    let early = Vec::from_iter(early.map(|anchor| anchor.body.floor.rank));
    let is_forgotten = |swarm: &Swarm, floor: Rank| swarm.peer(0).anchors().newest().has_passed(floor).is_none();
    while !early.iter().any(|&floor| is_forgotten(swarm, floor)) {
        let goal = swarm.closed() + 2;
        (0..VOTERS).for_each(|index| swarm.reboot(index));
        assert!(goal < 2000 && swarm.run(RECOVERY, |swarm| saved(swarm.peer(0)).closed > goal, |_, _| {}));
    }
    let target = early.iter().copied().filter(|&floor| is_forgotten(swarm, floor)).max().unwrap();
    let oldest = *swarm.peer(0).anchors().newest().past.last().unwrap();
    let mut visitor = arrive(swarm, SEAT);
    visitor.verify(Wish::Seal(SealName::of(target.seal)));
    until(swarm, SEAT, &mut visitor, Visitor::outcome).unwrap();
    let order = visitor.draft().unwrap().order;
    assert_eq!(order.past.last(), Some(&oldest));
    assert!(early.into_iter().filter(|&floor| floor < target).all(|floor| order.has_passed(floor) == Some(true)));
}
