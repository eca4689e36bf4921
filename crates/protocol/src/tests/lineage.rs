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

#[test]
fn a_full_lineage_says_that_it_has_forgotten_its_middle() {
    let seals = Vec::from_iter(std::iter::successors(Some(trunk()), |tip| Some(grow(tip, 9, 1))).take(300));
    let tip = &seals[299];
    let remembered = Vec::from_iter(seals.iter().map(|seal| tip.descends_from(seal.rank())));
    assert!(remembered[..64].iter().chain(&remembered[237..]).all(|&it| it) && !remembered[150]);
    assert_eq!(Vec::from_iter(seals.iter().map(|seal| tip.lineage.reaches_back_to(seal.epoch))), remembered);
}
