//! Who can make a log take a shortcut, and what can get into the gap.

use super::*;
use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, peer};
use crate::types::anchor::{Cast, Certificate, Phase, Voter};
use crate::types::ids::{FileId, InvitationId};
use crate::types::keys::FakeSigner;
use crate::types::seal::Ballot;

fn empty() -> AnchorLog {
    AnchorLog::new(&CHARTER, ORGANISER)
}

fn certified(body: AnchorBody, voters: &Voters) -> Anchor {
    let cast = |it: &Voter| Cast::sign(&FakeSigner(it.peer), Phase::Precommit, Ballot(1), body.hash(), false, false);
    let votes = voters.list().iter().map(|voter| Some(cast(voter).vote)).collect();
    Anchor { body: body.into(), proof: Proof::Votes(Certificate { ballot: Ballot(1), votes }) }
}

/// The log after a handover to each of these peers in turn.
fn handed(mut log: AnchorLog, to: std::ops::Range<u32>) -> AnchorLog {
    for index in to {
        let voter = Voter { peer: peer(index).key, file: FileId(1), invitation: InvitationId(index.into()) };
        let last = log.newest();
        let body = last.next(log.handover, (last.head, last.round), last.floor, Some(Voters::new([voter])));
        assert_eq!(log.accept(certified(body, log.voters()), VERIFIER), Ok(true));
    }
    log
}

fn signed_by(key: PeerKey, log: &AnchorLog) -> Anchor {
    Anchor { body: log.anchor().body.clone(), proof: Proof::Founder(FakeSigner(key).sign(&digest(log.newest()))) }
}

fn newcomer_to(log: &AnchorLog) -> AnchorLog {
    let mut newcomer = empty();
    assert_eq!(newcomer.accept(signed_by(CHARTER.founder, log), VERIFIER), Ok(true));
    newcomer
}

fn next_answer(from: &AnchorLog, to: &AnchorLog) -> Vec<Anchor> {
    from.handovers_up_to(to.gap_before().unwrap().id)
}

#[test]
fn no_voter_past_or_present_but_the_founder_can_sign_a_shortcut() {
    let mut log = handed(empty(), 100..140);
    for key in (100..140).map(|index| peer(index).key) {
        assert!(!log.sign_shortcut(key, &FakeSigner(key)));
        assert_eq!(empty().accept(signed_by(key, &log), VERIFIER), Err(AnchorError::Unsigned));
    }
}

#[test]
fn a_shortcut_leads_nowhere_that_the_founders_vote_would_not() {
    let forged = handed(empty(), 200..260);
    let by_vote = AnchorBody { handover: empty().handover, ..forged.newest().clone() };
    let by_vote = certified(by_vote, empty().voters());
    for mut log in [0, 1, 40, 80].map(|handovers| handed(empty(), 100..100 + handovers)) {
        let is_led = log.clone().accept(by_vote.clone(), VERIFIER) == Ok(true);
        assert_eq!(log.accept(signed_by(CHARTER.founder, &forged), VERIFIER), Ok(is_led));
        assert_eq!(log.shortcut().is_some(), is_led, "it would pass on a shortcut to another log");
    }
}

#[test]
fn former_voters_cannot_fill_the_gap_with_a_fork_and_nobody_with_false_votes() {
    let (log, fork) = (handed(empty(), 100..140), handed(handed(empty(), 100..130), 200..210));
    let mut newcomer = newcomer_to(&log);
    let (genuine, forked) = (next_answer(&log, &newcomer), next_answer(&fork, &newcomer));
    let spliced = [&forked[..forked.len() - 1], &genuine[genuine.len() - 1..]].concat();
    assert_eq!(newcomer.fill_gap(forked, VERIFIER), Ok(false));
    assert_eq!(newcomer.fill_gap(spliced, VERIFIER), Err(AnchorError::Unlinked));
    for at in 1..genuine.len() {
        let mut unsigned = genuine.clone();
        unsigned[at].proof = genuine[at - 1].proof.clone();
        assert_eq!(newcomer.fill_gap(unsigned, VERIFIER), Err(AnchorError::Unsigned));
    }
    // The first of an answer cannot be checked, until the next answer ends with it.
    while newcomer.gap_before().is_some() {
        let mut answer = next_answer(&log, &newcomer);
        answer[0].proof = Proof::Charter;
        assert_eq!(newcomer.fill_gap(answer, VERIFIER), Ok(true));
        assert!(newcomer.handovers_after(AnchorId::default()).iter().all(|it| log.handovers.contains(it)));
    }
    assert_eq!(newcomer.handovers, log.handovers);
    assert_eq!(newcomer.accept(fork.handovers[31].clone(), VERIFIER), Err(AnchorError::Conflicting));
}

#[test]
fn a_true_anchor_from_the_gap_is_no_conflict_and_a_fork_after_it_still_is() {
    let log = handed(empty(), 100..140);
    let mut newcomer = handed(newcomer_to(&log), 140..142);
    log.handovers.iter().for_each(|it| assert_eq!(newcomer.accept(it.clone(), VERIFIER), Ok(false)));
    assert_eq!(newcomer.accept(handed(log, 200..201).newest, VERIFIER), Err(AnchorError::Conflicting));
}

#[test]
fn a_log_is_restored_from_any_beginning_of_what_was_written() {
    let log = handed(empty(), 100..140);
    let mut newcomer = newcomer_to(&log);
    while newcomer.gap_before().is_some() {
        newcomer.fill_gap(next_answer(&log, &newcomer), VERIFIER).unwrap();
    }
    for end in 1..=newcomer.unwritten.len() {
        let mut restored = empty();
        restored.restore_all(newcomer.unwritten[..end].to_vec());
        assert_eq!((restored.id(), restored.shortcut()), (log.id(), newcomer.shortcut()));
        assert_eq!(restored.gap_before().is_none(), end == newcomer.unwritten.len());
        while restored.gap_before().is_some() {
            assert_eq!(restored.fill_gap(next_answer(&log, &restored), VERIFIER), Ok(true));
        }
        assert_eq!(restored.handovers, log.handovers);
    }
}
