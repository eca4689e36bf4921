//! What is called saved after a recovery whose floor is epoch 1, if epoch 3 was saved before it came.

use super::in_time::{Scene, knowing_late_floor, overruled, recovery};
use super::*;

/// A peer that saw the receipts for epoch 3.
fn witness(peer: Script) -> Script {
    Script { late_saved: Some(history()[3].checkpoint()), ..knowing_late_floor(peer) }
}

/// A peer that has taken the recovery, and knows of nothing later.
fn unaware(peer: Script) -> Script {
    Script { late_floor: None, ..knowing_late_floor(peer) }
}

/// The recovery's first anchor, with three receipts for this floor.
fn first_anchor(floor: &Seal) -> Anchor {
    let order = recovery(&history()[2]).body;
    let (id, handover) = (AnchorId { number: 1, ..order.id }, order.hash());
    let body =
        AnchorBody { id, handover, head: floor.rank(), floor: floor.checkpoint(), voters: None, ..(*order).clone() };
    certified(body, order.voters.as_ref().unwrap())
}

/// An order of era 2 with the recovery's floor, by which the last rollback was in this era. 0 is none.
fn second_order(era: u64) -> Anchor {
    let body = AnchorBody { rollback: era, ..recovery(&history()[1]).body.in_era(2) };
    Anchor { proof: Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash())), body: body.into() }
}

#[test]
fn what_was_saved_while_a_recovery_was_on_its_way_is_exported_before_the_next_anchor() {
    let peers = vec![witness(honest(4, &[1, 3])); 3];
    let copy = Scene::new(peers.clone()).export();
    assert_eq!((copy.seal.epoch, copy.is_saved, copy.is_late), (Epoch(3), true, true));
    assert_eq!(visit(Wish::Epoch(Epoch(3)), peers).0, Ok((3, true)));
}

#[test]
fn one_voters_word_for_it_is_only_warned_of_and_that_of_others_adds_nothing() {
    let own = loner().seals[9].clone();
    let liar = Script { late_floor: Some(own.rank()), ..knowing_late_floor(loner()) };
    let voter = Script { is_fresh: true, ..unaware(honest(4, &[1])) };
    // The recovery's voters are the first three.
    let peers = vec![liar.clone(), voter.clone(), voter, liar.clone(), liar];
    let copy = Scene::new(peers.clone()).export();
    assert_eq!((copy.seal.epoch, copy.late_floor, copy.is_current), (Epoch(1), Some(own.rank()), false));
    let (epoch, seal) = (own.epoch, SealName::of(own.hash()));
    assert_eq!(visit(Wish::Epoch(epoch), peers.clone()).0, Err(VisitError::LateFloor { epoch, seal }));
    assert_eq!(visit(Wish::Seal(seal), peers).0, Ok((9, false)));
}

#[test]
fn nor_do_two_voters_with_one_invitation_or_with_other_vote_files_than_the_recovery_names() {
    let changes: [fn(Voter) -> Voter; 2] =
        [|it| Voter { invitation: InvitationId(1), ..it }, |it| Voter { file: FileId(1), ..it }];
    for change in changes {
        let voters = Some(Voters::new((0..3).map(voter).map(change)));
        let body = AnchorBody { voters, ..AnchorBody::clone(&recovery(&history()[2]).body) };
        let order = Anchor { proof: Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash())), body: body.into() };
        let peer = Script { anchors: vec![order], ..witness(honest(4, &[1, 3])) };
        assert_eq!(Scene::new(vec![peer; 3]).export().seal.epoch, Epoch(1));
    }
}

#[test]
fn nor_is_a_late_floor_called_saved_whose_receipts_nobody_has_seen() {
    let peers = vec![knowing_late_floor(honest(4, &[1, 2, 3])); 3];
    assert_eq!(Scene::new(peers.clone()).export().seal.epoch, Epoch(1));
    assert_eq!(visit(Wish::Epoch(Epoch(2)), peers).0, Err(VisitError::BeforeLateFloor { epoch: Epoch(2) }));
}

#[test]
fn the_recoverys_floor_is_exported_if_nobody_in_reach_has_the_later_checkpoint() {
    let peers = vec![witness(honest(2, &[1])); 3];
    let copy = Scene::new(peers.clone()).export();
    assert_eq!((copy.seal.epoch, copy.late_floor), (Epoch(1), Some(history()[3].rank())));
    assert_eq!(visit(Wish::Epoch(Epoch(3)), peers).0, Err(no_lender(3, &[1])));
}

#[test]
fn its_download_ends_only_if_the_first_anchor_goes_on_without_it() {
    for floor in [history()[3].clone(), loner().seals[4].clone()] {
        let conducts = [Conduct::Stalls, Conduct::Stalls, Conduct::Dead];
        let mut scene = Scene::new(conducts.map(|conduct| witness(script(4, &[3], conduct))).into());
        scene.visitor.fetch(Wish::Saved, (0..CHUNKS).collect());
        assert_eq!(scene.until(|visitor| visitor.progress()).0, Epoch(3));
        for peer in &mut scene.peers {
            peer.anchors.push(first_anchor(&floor));
            peer.stored.push(floor.clone());
        }
        scene.pass(2);
        scene.peers.iter_mut().for_each(|peer| peer.conduct = Conduct::Honest);
        let copy = scene.until(Visitor::outcome).unwrap();
        assert_eq!((copy.seal.rank(), copy.is_saved, copy.is_late), (floor.rank(), true, false));
    }
}

#[test]
fn no_word_brings_back_what_a_rollback_has_undone() {
    let peers = vec![Script { anchors: vec![second_order(2)], ..witness(honest(4, &[1, 3])) }; 3];
    let copy = Scene::new(peers).export();
    assert_eq!((copy.seal.epoch, copy.late_floor), (Epoch(1), None));
}

#[test]
fn a_peer_calls_it_saved_until_a_rollback_or_an_anchor_without_it() {
    let (seals, rival) = (history(), loner().seals[4].clone());
    let saved_after = |anchor: Option<Anchor>| {
        let mut log = overruled(3, &seals[2]);
        anchor.into_iter().for_each(|anchor| assert_eq!(log.accept(anchor, VERIFIER), Ok(true)));
        log.last_saved().map(|saved| saved.rank)
    };
    for next in [None, Some(second_order(0)), Some(first_anchor(&seals[3]))] {
        assert_eq!(saved_after(next), Some(seals[3].rank()));
    }
    assert_eq!(saved_after(Some(first_anchor(&rival))), Some(rival.rank()));
    assert_eq!([1, 2].map(|era| saved_after(Some(second_order(era)))), [None; 2]);
}

/// The recovery's first anchor, made before three voters hold anything beyond its floor.
fn unmoved(head: &Seal) -> Anchor {
    let body = AnchorBody { head: head.rank(), ..AnchorBody::clone(&first_anchor(&history()[1]).body) };
    certified(body, &Voters::new((0..3).map(voter)))
}

#[test]
fn a_first_anchor_that_leaves_the_floor_ends_it_only_if_its_head_is_on_another_branch() {
    let (seals, rival) = (history(), loner().seals[9].clone());
    let late_after = |head: &Seal, tip: &Seal| {
        let mut log = overruled(3, &seals[2]);
        assert_eq!(log.accept_at(tip, unmoved(head), VERIFIER), Ok(true));
        log.late_saved().map(|late| late.rank.epoch)
    };
    assert_eq!([3, 4].map(|tip| late_after(&seals[4], &seals[tip])), [Some(Epoch(3)); 2]);
    assert_eq!([&seals[4], &rival].map(|tip| late_after(&rival, tip)), [None; 2]);
}

#[test]
fn it_outlasts_more_musters_than_a_lineage_remembers() {
    let mut seals = history();
    let mut log = overruled(3, &seals[2]);
    for epoch in 5..=200 {
        let mut next = closing(&seals[epoch - 1], 1, &chunks(epoch as f32));
        next.lineage = next.lineage.trimmed_to(seals[epoch - 1].rank());
        seals.push(sealed(next));
        let mut body = AnchorBody::clone(&unmoved(&seals[epoch]).body);
        body.id.number = epoch as u64 - 4;
        let anchor = certified(body, &Voters::new((0..3).map(voter)));
        assert_eq!(log.accept_at(&seals[epoch], anchor, VERIFIER), Ok(true));
    }
    assert!(!seals[200].has_behind_it(seals[3].rank()));
    assert_eq!(log.late_saved(), Some(seals[3].checkpoint()));
    assert_eq!([&seals[200], &loner().seals[9]].map(|tip| log.has_late_saved(tip)), [true, false]);
}

#[test]
#[should_panic(expected = "known issue LOST 18")]
fn it_outlasts_an_anchor_that_comes_while_the_peer_has_no_state() {
    let seals = history();
    let mut log = overruled(3, &seals[2]);
    assert_eq!(log.accept_at(&seals[0], unmoved(&seals[4]), VERIFIER), Ok(true));
    assert!(log.late_saved().is_some(), "known issue LOST 18: it cannot tell whether the head has it, and forgets");
}

#[test]
fn after_that_anchor_it_takes_the_word_of_voters_who_have_seen_the_anchor() {
    let knowing = |mut peer: Script| {
        peer.anchors.push(unmoved(&history()[4]));
        Script { late_floor: None, ..peer }
    };
    let (peer, behind) = (honest(4, &[1, 3]), witness(honest(4, &[1, 3])));
    assert_eq!(visit(Wish::Saved, vec![knowing(behind.clone()); 2]).0, Ok((3, true)));
    assert_eq!(visit(Wish::Saved, vec![behind.clone(), behind, knowing(unaware(peer))]).0, Ok((1, true)));
}
