//! What is called saved after a recovery whose floor is epoch 1, if epoch 3 was saved before it came.

use super::in_time::{Scene, draft_after, knowing_late_floor, overruled, recovery};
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
fn it_outlasts_an_anchor_that_comes_while_the_peer_has_no_state() {
    let seals = history();
    let mut log = overruled(3, &seals[2]);
    assert_eq!(log.accept_at(&seals[0], unmoved(&seals[4]), VERIFIER), Ok(true));
    assert!(log.late_saved().is_some());
}

/// The history as far as this epoch, if each after the fourth takes a muster and is anchored.
fn mustered(last: usize) -> Vec<Seal> {
    let mut seals = history();
    for epoch in 5..=last {
        let mut next = closing(&seals[epoch - 1], 1, &chunks(epoch as f32));
        next.lineage = next.lineage.trimmed_to(seals[epoch - 1].rank());
        seals.push(sealed(next));
    }
    seals
}

/// The anchor of that history that has this head.
fn anchoring(head: &Seal) -> Anchor {
    let mut body = AnchorBody::clone(&unmoved(head).body);
    body.id.number = head.epoch.0 - 4;
    certified(body, &Voters::new((0..3).map(voter)))
}

/// The log of a peer that has been at each of those heads as it was anchored.
fn following(seals: &[Seal]) -> AnchorLog {
    let mut log = overruled(3, &seals[2]);
    seals[5..].iter().for_each(|head| assert_eq!(log.accept_at(head, anchoring(head), VERIFIER), Ok(true)));
    log
}

/// The log of the same peer after a restart.
fn restarted(log: AnchorLog) -> AnchorLog {
    let (mut cx, mut next) = (context(peer(0)), context(peer(0)));
    cx.anchors = log;
    let mut anchoring = crate::anchor::Anchoring::new(&mut cx, None, Vec::new());
    anchoring.advance(&mut cx, None);
    let written = cx.actions.into_iter().find_map(|action| match action {
        Action::Run(_, Work::Votes { file, handovers }) => Some((*file, handovers)),
        _ => None,
    });
    let (file, handovers) = written.expect("it writes its vote file");
    crate::anchor::Anchoring::new(&mut next, Some(file), handovers);
    assert_eq!(next.anchors.id(), cx.anchors.id());
    next.anchors
}

#[test]
fn after_an_anchor_on_a_new_branch_it_is_called_saved_again_once_the_peer_has_a_state_that_shows_it() {
    let seals = mustered(41);
    let mut log = restarted(following(&seals[..=40]));
    assert_eq!(log.accept_at(&seals[0], anchoring(&seals[41]), VERIFIER), Ok(true));
    for tip in [&seals[0], &seals[40], &loner().seals[9]] {
        log.confirm_late_saved(tip);
        assert_eq!(log.late_saved(), None);
    }
    log.confirm_late_saved(&seals[41]);
    assert_eq!(restarted(log).late_saved(), Some(seals[3].checkpoint()));
}

#[test]
fn no_state_brings_it_back_if_the_head_lacks_it_or_after_a_rollback() {
    let (seals, rival) = (mustered(5), loner().seals[9].clone());
    for anchors in [vec![unmoved(&rival)], vec![anchoring(&seals[5]), second_order(2)]] {
        let mut log = overruled(3, &seals[2]);
        anchors.into_iter().for_each(|anchor| assert_eq!(log.accept_at(&seals[0], anchor, VERIFIER), Ok(true)));
        [&seals[5], &rival].into_iter().for_each(|tip| log.confirm_late_saved(tip));
        assert_eq!(log.late_saved(), None);
    }
}

#[test]
#[should_panic(expected = "known issue LOST 18")]
fn it_outlasts_a_restart_that_comes_before_the_peer_has_that_state() {
    let seals = mustered(5);
    let mut log = overruled(3, &seals[2]);
    assert_eq!(log.accept_at(&seals[0], anchoring(&seals[5]), VERIFIER), Ok(true));
    let mut log = restarted(log);
    log.confirm_late_saved(&seals[5]);
    assert!(log.late_saved().is_some(), "known issue LOST 18: the vote file has no place for one that is in doubt");
}

#[test]
#[should_panic(expected = "known issue LOST 18")]
fn it_outlasts_more_musters_than_a_lineage_remembers_that_the_peer_has_missed() {
    let seals = mustered(40);
    let mut log = following(&seals[..=5]);
    assert_eq!(log.accept_at(&seals[40], anchoring(&seals[40]), VERIFIER), Ok(true));
    assert!(log.late_saved().is_some(), "known issue LOST 18: nothing links the head to the last that it knew");
}

/// A peer that is at the last of these seals, has seen its anchor, and says that epoch 3 is saved.
fn witness_at(seals: &[Seal]) -> Script {
    let anchors = vec![recovery(&seals[2]), anchoring(&seals[seals.len() - 1])];
    Script { seals: seals.into(), anchors, late_floor: None, ..witness(honest(4, &[1, 3])) }
}

/// The recovery that is drafted among such peers, and signed.
fn further_recovery(seals: &[Seal]) -> Anchor {
    let order = Scene::new(vec![witness_at(seals); 3]).draft(Wish::Best).order;
    Anchor { proof: Proof::Organiser(FakeSigner(ORGANISER).sign(&order.hash())), body: order.into() }
}

#[test]
fn a_further_recovery_after_many_musters_gives_it_up_only_if_its_state_lacks_a_head_that_has_it() {
    let seals = mustered(40);
    assert!(!seals[40].has_behind_it(seals[3].rank()));
    let given_up = |peers| Scene::new(peers).draft(Wish::Best).stakes.given_up;
    let peer = witness_at(&seals);
    assert_eq!(given_up(vec![peer.clone(); 3]), None);
    assert_eq!(given_up(vec![Script { is_fresh: true, ..peer.clone() }; 3]), None);
    assert_eq!(given_up(vec![Script { seals: loner().seals, stored: Vec::new(), ..peer.clone() }; 3]), Some(Epoch(3)));
    // One that has not seen the anchor cannot say that its head has the checkpoint, and no other's word counts for it.
    assert_eq!(given_up(vec![peer.clone(), peer, witness(honest(4, &[1, 3]))]), Some(Epoch(3)));
}

/// A peer that has just heard the anchor for the last of these seals, and is at epoch 2.
fn left_behind(seals: &[Seal]) -> Script {
    Script { is_fresh: true, seals: seals[..=2].into(), stored: Vec::new(), ..witness_at(seals) }
}

#[test]
fn a_fresh_anchor_whose_head_nobody_in_reach_has_does_not_keep_it() {
    let draft = draft_after(unaware(honest(2, &[])), vec![left_behind(&mustered(5)); 3]);
    assert_eq!((draft.stakes.given_up, draft.is_head_away), (Some(Epoch(3)), true));
}

/// Whether the peer still has it after that recovery and its first anchor, with `between` done to it between the two.
fn outlasts_further_recovery(between: fn(AnchorLog) -> AnchorLog) -> bool {
    let seals = mustered(41);
    let (mut log, order) = (following(&seals[..=40]), further_recovery(&seals[..=40]));
    let (id, handover) = (AnchorId { number: 1, ..order.body.id }, order.body.hash());
    let first = AnchorBody { id, handover, head: seals[41].rank(), voters: None, ..(*order.body).clone() };
    assert_eq!(log.accept_at(&seals[40], order.clone(), VERIFIER), Ok(true));
    let mut log = between(log);
    let had_it = log.has_late_saved(&seals[40]) && !log.has_late_saved(&loner().seals[9]);
    assert_eq!(log.accept_at(&seals[41], certified(first, order.body.voters.as_ref().unwrap()), VERIFIER), Ok(true));
    had_it && log.has_late_saved(&seals[41])
}

#[test]
fn the_peers_keep_it_through_that_recovery() {
    assert!(outlasts_further_recovery(|log| log));
}

#[test]
#[should_panic(expected = "known issue LOST 18")]
fn they_keep_it_though_they_restart_before_that_recoverys_first_anchor() {
    assert!(outlasts_further_recovery(restarted), "known issue LOST 18: the head that has it is not written");
}

#[test]
#[should_panic(expected = "known issue LOST 18")]
fn nor_does_a_third_recovery_before_that_anchor_say_that_it_gives_it_up() {
    let seals = mustered(40);
    let peer = Script { anchors: vec![further_recovery(&seals)], ..witness_at(&seals) };
    let given_up = Scene::new(vec![peer; 3]).draft(Wish::Best).stakes.given_up;
    assert!(given_up.is_none(), "known issue LOST 18: the peers cannot say which head has it");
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
