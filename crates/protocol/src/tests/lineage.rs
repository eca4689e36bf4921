//! Ranks, and where histories part, beyond the few seals that the branch model reaches.

use crate::fixtures::{CHARTER, chunks, closing, sealed, skipping};
use crate::*;

/// `count` more epochs: the first in a round of this term, and the rest in inherited ones.
fn grow(from: &Seal, term: u32, count: u64) -> Seal {
    (0..count).fold(from.clone(), |tip, at| sealed(closing(&tip, if at == 0 { term } else { 0 }, &chunks(1.0))))
}

/// Each view change is anchored before the next, so the first are forgotten.
fn change_view_often(from: &Seal) -> Seal {
    (0..20).fold(from.clone(), |tip, _| {
        let body = closing(&tip, 9, &chunks(1.0));
        sealed(Body { lineage: body.lineage.clone().trimmed_to(tip.rank()), ..body })
    })
}

fn discarded(ours: &Seal, theirs: &Seal) -> u64 {
    ours.lineage.discarded_for(ours.rank(), theirs.rank(), &theirs.lineage)
}

fn trunk() -> Seal {
    grow(&Seal::genesis(&CHARTER), 1, 5)
}

#[test]
fn a_skip_never_outranks_a_closed_epoch() {
    let skipped = sealed(skipping(&trunk(), 1, Epoch(1000)));
    assert!(trunk().rank() < skipped.rank() && skipped.rank() < grow(&trunk(), 0, 1).rank());
}

#[test]
fn a_tie_goes_the_same_way_however_long_both_branches_grow() {
    let winners = (1..12).map(|count| grow(&trunk(), 1, count).rank() > grow(&trunk(), 2, count).rank());
    assert_eq!(winners.collect::<std::collections::BTreeSet<_>>().len(), 1);
}

#[test]
fn only_the_epochs_since_the_parting_are_discarded() {
    let (stayed, left) = (grow(&trunk(), 0, 3), grow(&trunk(), 1, 4));
    assert_eq!([discarded(&stayed, &left), discarded(&left, &stayed), discarded(&trunk(), &left)], [3, 4, 0]);
    assert!(left.descends_from(trunk().rank()) && !left.descends_from(stayed.rank()));
}

#[test]
fn a_parting_that_has_been_forgotten_is_never_overcounted() {
    let (ours, theirs) = (grow(&trunk(), 0, 8), change_view_often(&trunk()));
    assert!((1..=8).contains(&discarded(&ours, &theirs)), "{}", discarded(&ours, &theirs));
    assert_eq!(discarded(&trunk(), &theirs), 0);
    assert!((1..=20).contains(&discarded(&theirs, &grow(&trunk(), 0, 30))));
}

/// How many updates of `ours` are known to be kept, once the winner has had these floors and then changed view often.
fn kept_after(floors: &[&Seal], ours: &Seal) -> Option<u64> {
    let (winner, genesis) = (change_view_often(floors[floors.len() - 1]), AnchorBody::genesis(&CHARTER));
    let trail = floors.iter().fold(genesis.trail.clone(), |trail, floor| trail.and(floor.rank()));
    let anchor = AnchorBody { floor: winner.checkpoint(), head: winner.rank(), trail, ..genesis };
    anchor.kept_after_long_parting(ours.rank(), &ours.lineage, &winner)
}

#[test]
fn the_floors_show_a_parting_that_the_lineage_has_forgotten() {
    let alone = grow(&trunk(), 1, 4);
    assert_eq!(kept_after(&[&grow(&trunk(), 0, 30)], &alone), Some(5));
    assert_eq!(kept_after(&[&trunk(), &grow(&trunk(), 2, 3)], &alone), Some(5));
    assert_eq!(kept_after(&[&trunk(), &grow(&trunk(), 2, 1)], &grow(&trunk(), 0, 4)), Some(5));
}

#[test]
fn a_peer_that_was_only_away_loses_nothing_though_no_floor_was_on_its_branch() {
    let away = grow(&trunk(), 1, 4);
    assert_eq!(kept_after(&[&trunk(), &grow(&away, 0, 3)], &away), None);
    assert_eq!(kept_after(&[&trunk(), &grow(&away, 2, 1)], &away), None);
}

/// The anchor's trail is the same as for a peer that was only away.
#[test]
#[should_panic(expected = "known issue WRONG 591")]
fn a_parting_shows_though_the_winners_next_branch_outlasted_the_lost_one() {
    let kept = kept_after(&[&trunk(), &grow(&trunk(), 2, 5)], &grow(&trunk(), 1, 4));
    assert!(kept == Some(5), "known issue WRONG 591: {kept:?}");
}

#[test]
fn a_full_lineage_says_that_it_has_forgotten_its_middle() {
    let seals = Vec::from_iter(std::iter::successors(Some(trunk()), |tip| Some(grow(tip, 9, 1))).take(300));
    let tip = &seals[299];
    let remembered = Vec::from_iter(seals.iter().map(|seal| tip.descends_from(seal.rank())));
    assert!(remembered[..64].iter().chain(&remembered[237..]).all(|&it| it) && !remembered[150]);
    assert_eq!(Vec::from_iter(seals.iter().map(|seal| tip.lineage.reaches_back_to(seal.epoch))), remembered);
}
