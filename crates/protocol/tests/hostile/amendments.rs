//! Amendments that are forged, replayed or rivals, and a branch that gets to the run's end alone.

use std::time::Duration;

use swarmstep_protocol::{
    Amendment, AmendmentError, Amendments, Anchor, AnchorLog, Change, Charter, Epoch, FakeSigner, Finish, Halt,
    Message, Order, Peer, PeerKey, Proof, Refusal, Signer, Voters,
};

use crate::RECOVERY;
use crate::forger::kind;
use crate::histories::Paced;
use crate::known_issues::{crowd, wait};
use crate::reads::read;
use crate::swarm::{Letter, ORGANISER, Swarm, charter, id};

const LONER: usize = 4;

/// Delivers the organiser's first amendments, which halt the run at once.
pub fn halt_now(swarm: &mut Swarm, halts: &[Halt]) {
    amend_now(swarm, &Vec::from_iter(halts.iter().map(|&halt| Change::Halt(Some(halt)))));
}

pub fn amend_now(swarm: &mut Swarm, changes: &[Change]) {
    let amendments = signed_for(swarm.peer(0).charter(), ORGANISER, Epoch(1), changes);
    deliver(swarm, 0, &amendments);
}

fn signed(key: PeerKey, from: Epoch, changes: &[Change]) -> Amendments {
    signed_for(&charter(), key, from, changes)
}

pub fn signed_for(charter: &Charter, key: PeerKey, from: Epoch, changes: &[Change]) -> Amendments {
    let list = Vec::from_iter(changes.iter().map(|&change| Amendment { from, change }));
    Amendments::new(&list, FakeSigner(key).sign(&Amendments::digest(charter.id(), &list)))
}

pub fn deliver(swarm: &mut Swarm, to: usize, amendments: &Amendments) {
    swarm.inject(Letter { from: 3, to, message: Message::amendments(amendments.clone()), payload: None });
}

fn with_a_loner(seed: u64) -> Swarm {
    let mut swarm = crowd(seed, charter(), LONER + 1, Duration::from_millis(200));
    swarm.tamper = Box::new(|it| ((it.from == LONER) == (it.to == LONER)).then_some(it));
    swarm.set_trainer(LONER, Paced(Duration::from_millis(10)));
    swarm
}

fn has_sealed(peer: &Peer, amendments: &Amendments) -> bool {
    peer.snapshot().tip.course().amendments() == amendments && peer.anchors().amendments() == amendments
}

#[test]
fn a_member_can_neither_end_the_run_nor_take_an_amendment_back() {
    let mut swarm = crowd(0, charter(), LONER + 1, Duration::from_millis(200));
    deliver(&mut swarm, 0, &signed(id(3).key, Epoch(1), &[Change::Halt(Some(Halt::Ended))]));
    assert!(swarm.closes(3, RECOVERY));
    assert!(swarm.refusals.iter().any(|(_, refusal)| *refusal == AmendmentError::Unsigned.into()));

    let changes = [Change::CheckpointEvery(2), Change::CheckpointEvery(3)];
    let [earlier, later] = [1, 2].map(|count| signed(ORGANISER, Epoch(1), &changes[..count]));
    deliver(&mut swarm, LONER, &later);
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(|peer| has_sealed(peer, &later)), |_, _| {}));
    (0..3).for_each(|to| deliver(&mut swarm, to, &earlier));
    assert!(swarm.closes(3, RECOVERY) && swarm.peers().all(|peer| has_sealed(peer, &later)));
}

#[test]
fn of_two_rival_amendments_the_anchored_one_counts_and_the_others_peer_says_so() {
    for seed in 0..4 {
        let mut swarm = with_a_loner(seed);
        let [ours, rival] = [2, 3].map(|epochs| signed(ORGANISER, Epoch(1), &[Change::CheckpointEvery(epochs)]));
        deliver(&mut swarm, 0, &ours);
        deliver(&mut swarm, LONER, &rival);
        assert!(swarm.run(RECOVERY, |swarm| has_sealed(swarm.peer(LONER), &rival), |_, _| {}));
        swarm.tamper = Box::new(Some);
        assert!(swarm.run(2 * RECOVERY, |swarm| swarm.peers().all(|peer| has_sealed(peer, &ours)), |_, _| {}));
        assert!(swarm.refusals.contains(&(None, Refusal::RivalAmendments)));
    }
}

/// Whether the confirmed amendments outlast an order that goes back to before them, as a peer with a rival list returns. The
/// order may name them.
fn do_amendments_outlast(is_rollback: bool, is_named: bool, seed: u64, loner: usize) -> bool {
    let (mut swarm, other) = (crowd(seed, charter(), LONER + 1, Duration::from_millis(200)), usize::from(loner == 0));
    let has_saved = |swarm: &Swarm| swarm.peers().all(|peer| peer.anchors().saved().is_some());
    assert!(swarm.run(RECOVERY, has_saved, |_, _| {}));
    let floor = swarm.peer(other).anchors().newest().floor;
    swarm.tamper = Box::new(move |it| ((it.from == loner) == (it.to == loner)).then_some(it));
    (0..=LONER).for_each(|it| swarm.set_trainer(it, Paced(Duration::from_millis(if it == loner { 10 } else { 2000 }))));
    let [ours, rival] = [2, 3].map(|epochs| signed(ORGANISER, Epoch(1), &[Change::CheckpointEvery(1000 * epochs)]));
    deliver(&mut swarm, other, &ours);
    swarm.inject(Letter { from: other, to: loner, message: Message::amendments(rival.clone()), payload: None });
    wait(&mut swarm, Duration::from_secs(30));
    assert!(has_sealed(swarm.peer(other), &ours), "seed {seed}, peer {loner}");
    let closed = |swarm: &Swarm, index| swarm.peer(index).snapshot().tip.closed;
    let has_rival =
        |swarm: &Swarm| has_sealed(swarm.peer(loner), &rival) && closed(swarm, loner) > closed(swarm, other) + 5;
    assert!(swarm.run(RECOVERY, has_rival, |_, _| {}), "seed {seed}, peer {loner}");

    // No anchor is made until all have met, since a fresh one would settle it.
    let is_call = |it: &Letter| kind(&it.message).starts_with("Anchoring.Call");
    swarm.tamper = Box::new(move |it| ((it.from == loner) == (it.to == loner) && !is_call(&it)).then_some(it));
    wait(&mut swarm, Duration::from_secs(60));

    let newest = swarm.peer(other).anchors().newest();
    let (floor, head) = if is_rollback { (floor, None) } else { (floor, Some(floor.rank)) };
    let voters = Voters::new(swarm.peers().filter_map(Peer::voter));
    let body = newest.overruled(&charter(), Order { era: 1, floor, head, reached: newest.reached, voters });
    let named = if is_named { ours.clone() } else { Amendments::default() };
    let order = Anchor::order_under(body, &[].into(), &named, |digest| FakeSigner(ORGANISER).sign(digest));
    for to in 0..=LONER {
        swarm.inject(Letter { from: usize::from(to == 0), to, message: Message::order(order.clone()), payload: None });
    }
    // The loner is given time to seal first, and then to find its list on its disk.
    wait(&mut swarm, Duration::from_secs(1));
    if seed % 2 == 1 {
        swarm.reboot(loner);
    }
    swarm.tamper = Box::new(move |it| (!is_call(&it)).then_some(it));
    wait(&mut swarm, Duration::from_secs(90));
    swarm.tamper = Box::new(Some);
    let is_anchored =
        |peer: &Peer| peer.anchors().id().number > 0 && peer.anchors().newest().backed.closed > floor.rank.closed + 3;
    assert!(swarm.run(3 * RECOVERY, |swarm| swarm.peers().all(is_anchored), |_, _| {}), "seed {seed}, peer {loner}");
    swarm.closes(2, RECOVERY) && swarm.peers().all(|peer| has_sealed(peer, &ours))
}

fn check_amendments_outlast(is_rollback: bool) {
    let cases = |seeds| (0..seeds).flat_map(|seed| (0..=LONER).map(move |loner| (seed, loner)));
    // Who seals first follows from the roles, which any change to what is hashed can move.
    let lost = cases(8).find(|&(seed, loner)| !do_amendments_outlast(is_rollback, false, seed, loner));
    let lost = lost.expect("the rival never wins under an order that names no list, so this shows nothing");
    println!("with no list the rival wins in {lost:?}");
    for (seed, loner) in cases(2).filter(|case| *case != lost).chain([lost]) {
        assert!(do_amendments_outlast(is_rollback, true, seed, loner), "seed {seed}, peer {loner}");
    }
}

#[test]
fn the_anchored_one_still_counts_if_the_rivals_peer_returns_at_a_rollback_to_before_both() {
    check_amendments_outlast(true);
}

#[test]
fn and_at_a_recovery_from_before_both_though_the_rivals_branch_is_longer() {
    check_amendments_outlast(false);
}

#[test]
fn an_orders_amendments_cannot_be_changed_or_taken_off() {
    let [ours, rival] = [2, 3].map(|epochs| signed(ORGANISER, Epoch(1), &[Change::CheckpointEvery(epochs)]));
    let mut log = AnchorLog::new(&charter(), ORGANISER);
    let order = Anchor::order_under(log.newest().in_era(1), &[].into(), &ours, |it| FakeSigner(ORGANISER).sign(it));
    let Proof::OrderUnder { supersedes, signature, .. } = order.proof.clone() else { panic!("it names them") };
    let changed = Proof::OrderUnder { supersedes: supersedes.clone(), amendments: rival.into(), signature };
    for proof in [changed, Proof::Order { supersedes, signature }] {
        assert!(log.accept(Anchor { proof, ..order.clone() }, &FakeSigner(ORGANISER)).is_err());
    }
    assert_eq!((log.accept(order, &FakeSigner(ORGANISER)), log.amendments()), (Ok(true), &ours));
}

#[test]
fn a_peer_that_gets_to_the_end_alone_finishes_only_with_the_quorums_state() {
    for seed in 0..4 {
        let mut swarm = with_a_loner(seed);
        let from = Epoch(swarm.peer(0).snapshot().tip.epoch.0 + 12);
        let end = signed(ORGANISER, from, &[Change::Halt(Some(Halt::Ended))]);
        [0, LONER].into_iter().for_each(|to| deliver(&mut swarm, to, &end));
        wait(&mut swarm, Duration::from_secs(200));
        let (last, loner) = (swarm.peer(0).snapshot(), swarm.peer(LONER).snapshot());
        assert!(
            last.finish.is_some() && last.assurance.saved.is_some_and(|saved| saved.state == last.tip.state_root())
        );
        assert_eq!((loner.tip.halt(), loner.finish), (Some(Halt::Ended), None));

        swarm.tamper = Box::new(Some);
        assert!(swarm.run(Duration::from_secs(90), |swarm| swarm.peer(LONER).snapshot().finish.is_some(), |_, _| {}));
        assert!(swarm.peer(LONER).snapshot().held.unwrap().descends_from(last.tip.rank()));
    }
}

/// The quorum and the loner have each ended the run on a branch of their own, after as many updates.
fn ended_apart(seed: u64, halt: Halt) -> Swarm {
    let mut swarm = with_a_loner(seed);
    let end = signed(ORGANISER, Epoch(swarm.peer(0).snapshot().tip.epoch.0 + 12), &[Change::Halt(Some(halt))]);
    [0, LONER].into_iter().for_each(|to| deliver(&mut swarm, to, &end));
    wait(&mut swarm, Duration::from_secs(200));
    assert_eq!(swarm.peer(0).snapshot().tip.closed, swarm.peer(LONER).snapshot().tip.closed);
    swarm
}

#[test]
fn a_peer_that_hears_of_the_quorums_last_checkpoint_and_cannot_fetch_it_does_not_finish_with_its_own() {
    for seed in 0..4 {
        let mut swarm = ended_apart(seed, Halt::Ended);
        let is_news = |it: &Letter| matches!(it.message, Message::Hail(_) | Message::Anchoring(_));
        swarm.tamper = Box::new(move |it| (it.to != LONER || is_news(&it)).then_some(it));
        let has_heard = |swarm: &Swarm| swarm.peer(LONER).anchors().saved() == swarm.peer(0).anchors().saved();
        assert!(swarm.run(RECOVERY, has_heard, |_, _| {}));
        swarm.tamper = Box::new(|it| ((it.from == LONER) == (it.to == LONER)).then_some(it));
        assert!(!swarm.run(RECOVERY, |swarm| swarm.peer(LONER).snapshot().finish.is_some(), |_, _| {}), "seed {seed}");
    }
}

#[test]
fn a_peer_that_closes_the_run_alone_is_not_told_that_it_has_the_last_state() {
    let swarm = ended_apart(0, Halt::Closed);
    let finishes = [0, LONER].map(|index| swarm.peer(index).snapshot().finish);
    assert_eq!(finishes, [Some(Finish::Leave), Some(Finish::LeaveUnconfirmed)]);
}

#[test]
fn a_last_state_that_two_peers_made_is_saved_once_others_come() {
    for end_at in [6, 7] {
        let mut swarm = Swarm::new(0);
        swarm.tamper = Box::new(|it| (it.from < 2 && it.to < 2).then_some(it));
        deliver(&mut swarm, 0, &signed(ORGANISER, Epoch(end_at), &[Change::Halt(Some(Halt::Ended))]));
        wait(&mut swarm, RECOVERY);
        let last = swarm.peer(0).snapshot().tip;
        assert_eq!((last.halt(), swarm.peer(0).anchors().saved()), (Some(Halt::Ended), None));
        swarm.tamper = Box::new(Some);
        let is_saved = |swarm: &Swarm| swarm.peer(0).anchors().saved().is_some_and(|it| it.rank.closed == last.closed);
        assert!(swarm.run(RECOVERY, is_saved, |_, _| {}), "after an end at {end_at}");
    }
}

#[test]
fn a_peer_that_slept_through_a_resume_is_not_told_of_the_old_end() {
    let mut swarm = crowd(0, charter(), LONER + 1, Duration::from_millis(200));
    let changes = [Change::Halt(Some(Halt::Ended)), Change::Halt(None)];
    let [end, resume] = [1, 2].map(|count| signed(ORGANISER, Epoch(1), &changes[..count]));
    deliver(&mut swarm, 0, &end);
    let has_ended = |swarm: &Swarm| {
        let (tip, anchor) = (swarm.peer(LONER).snapshot().tip, swarm.peer(LONER).anchors().newest());
        tip.halt().is_some() && anchor.backed == tip.rank() && anchor.floor.rank.closed == tip.closed
    };
    assert!(swarm.run(RECOVERY, has_ended, |_, _| {}) && swarm.peer(LONER).snapshot().finish.is_none());
    swarm.freeze(LONER, RECOVERY);
    swarm.tamper = Box::new(|it| ((it.from == LONER) == (it.to == LONER)).then_some(it));
    deliver(&mut swarm, 0, &resume);
    wait(&mut swarm, RECOVERY + Duration::from_secs(10));
    assert!(swarm.peer(0).anchors().saved() > swarm.peer(LONER).anchors().saved());
    assert!(swarm.peer(LONER).snapshot().finish.is_none());
    assert!(swarm.peer(LONER).snapshot().is_end_unconfirmed);
}

#[test]
fn a_peer_that_is_cut_off_through_a_resume_cannot_confirm_the_old_end_for_its_loop() {
    let mut swarm = crowd(0, charter(), LONER + 1, Duration::from_millis(200));
    halt_now(&mut swarm, &[Halt::Ended]);
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(LONER).snapshot().finish.is_some(), |_, _| {}));
    let end = swarm.peer(LONER).snapshot().tip;
    // A loop that comes for the end after its peer has reached it is told only if such a read holds.
    let confirms = |swarm: &mut Swarm, number| read(swarm, LONER, number).is_some_and(|floor| floor.is_under(&end));
    assert!(confirms(&mut swarm, 1));
    swarm.tamper = Box::new(|it| ((it.from == LONER) == (it.to == LONER)).then_some(it));
    deliver(&mut swarm, 0, &signed(ORGANISER, Epoch(1), &[Change::Halt(Some(Halt::Ended)), Change::Halt(None)]));
    let has_saved_more = |swarm: &Swarm| swarm.peer(0).anchors().saved() > swarm.peer(LONER).anchors().saved();
    assert!(swarm.run(3 * RECOVERY, has_saved_more, |_, _| {}));
    assert!(!confirms(&mut swarm, 2));
    swarm.tamper = Box::new(Some);
    assert!((3..20).all(|number| !confirms(&mut swarm, number)));
}

/// Whether a peer that has slept through the end is told of it, when only the first peer is left.
fn is_sleeper_told_of_the_end(steward: Option<PeerKey>) -> bool {
    let mut charter = charter();
    charter.clauses.steward = steward;
    let mut swarm = crowd(0, charter, LONER + 1, Duration::from_millis(200));
    halt_now(&mut swarm, &[Halt::Ended]);
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(LONER).snapshot().tip.halt().is_some(), |_, _| {}));
    swarm.freeze(LONER, RECOVERY);
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(1).snapshot().finish.is_some(), |_, _| {}));
    swarm.quit_together(&[1, 2, 3]);
    swarm.run(3 * RECOVERY, |swarm| swarm.peer(LONER).snapshot().finish.is_some(), |_, _| {})
}

#[test]
fn a_peer_that_slept_through_the_end_is_told_of_it_beside_the_steward_though_the_others_have_left() {
    assert!(is_sleeper_told_of_the_end(Some(id(0).key)));
}

#[test]
#[should_panic(expected = "known issue HANG 613")]
fn so_is_one_in_a_run_with_no_steward() {
    assert!(is_sleeper_told_of_the_end(None), "known issue HANG 613");
}

#[test]
fn a_checkpoint_that_two_peers_made_is_saved_if_the_run_is_ended_just_after_it() {
    let mut swarm = Swarm::new(0);
    swarm.tamper = Box::new(|it| (it.from < 2 && it.to < 2).then_some(it));
    (0..2).for_each(|index| swarm.set_trainer(index, Paced(Duration::from_secs(2))));
    assert!(swarm.run(10 * RECOVERY, |swarm| swarm.peer(0).snapshot().tip.closed == 2, |_, _| {}));
    deliver(&mut swarm, 0, &signed(ORGANISER, Epoch(3), &[Change::Halt(Some(Halt::Ended))]));
    wait(&mut swarm, RECOVERY);
    let last = swarm.peer(0).snapshot().tip;
    assert_eq!((last.halt(), last.closed), (Some(Halt::Ended), 2));
    swarm.tamper = Box::new(Some);
    let is_saved = swarm.run(RECOVERY, |swarm| swarm.peer(0).anchors().saved().is_some(), |_, _| {});
    assert!(swarm.peer(0).anchors().voters().list().len() > 2);
    assert!(is_saved, "its own seal does not halt the run");
}
