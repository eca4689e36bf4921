//! On whose word a visitor takes a state that is newer than the anchored head.

use super::*;

/// A peer at epoch `tip`, whose fresh anchor has four voters and the head at epoch 2.
fn among_four(tip: usize) -> Script {
    let mut anchors = anchors(&[1, 2]);
    let (last, voters) = (AnchorBody::clone(&anchors[2].body), Voters::new((0..4).map(voter)));
    let handover = AnchorBody { id: AnchorId { era: 0, number: 4 }, voters: Some(voters), ..last };
    anchors.push(certified(handover, &Voters::new((0..3).map(voter))));
    Script { anchors, is_fresh: true, ..honest(tip, &[]) }
}

/// The epoch that is taken from peers at these. The first four are the voters.
fn newest_among(tips: &[usize]) -> Result<u64, VisitError> {
    visit(Wish::Newest, tips.iter().copied().map(among_four).collect()).0.map(|(epoch, _)| epoch)
}

#[test]
fn a_state_beyond_the_head_needs_two_voters() {
    assert_eq!(newest_among(&[4, 2, 2, 2]), Ok(2));
    assert_eq!(newest_among(&[4, 2, 2, 2, 4, 4]), Ok(2));
    assert_eq!(newest_among(&[4, 3, 3, 2]), Ok(3));
    assert_eq!(newest_among(&[4, 4, 2, 2]), Ok(4));
}

#[test]
fn the_only_voter_in_reach_is_believed_beyond_the_head() {
    assert_eq!(newest_among(&[2]), Ok(2));
    assert_eq!(newest_among(&[3]), Ok(3));
}
