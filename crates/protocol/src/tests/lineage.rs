//! Ranks, and where histories part, beyond the few seals that the branch model reaches.

use crate::fixtures::{CHARTER, chunks, closing, sealed, skipping, views_after};
use crate::*;

/// `count` more epochs: the first in a round of this term, and the rest in inherited ones.
fn grow(from: &Seal, term: u32, count: u64) -> Seal {
    (0..count).fold(from.clone(), |tip, at| sealed(closing(&tip, if at == 0 { term } else { 0 }, &chunks(1.0))))
}

fn change_view_often(from: &Seal) -> Seal {
    views_after(from).pop().unwrap()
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

/// What a peer at `ours` makes of a winner that has had these floors, and then changed view often: how many of its updates
/// are kept, at most by the floors, and exactly once it has fetched the seals between.
fn kept_after(floors: &[&Seal], ours: &Seal) -> (Option<u64>, u64) {
    let views = views_after(floors[floors.len() - 1]);
    let (winner, genesis) = (&views[views.len() - 1], AnchorBody::genesis(&CHARTER));
    let trail = floors.iter().fold(genesis.trail.clone(), |trail, floor| trail.and(floor.rank()));
    let anchor = AnchorBody { floor: winner.checkpoint(), head: winner.rank(), trail, ..genesis };
    let at_most = anchor.kept_after_long_parting(ours.rank(), &ours.lineage, winner);
    let own = (1..=at_most.unwrap_or(ours.closed)).map(|closed| {
        let branch = ours.lineage.branch_of(closed).unwrap();
        (Rank { closed, epoch: Epoch(closed), branch, ..ours.rank() }, closed)
    });
    let mut unproved = Unproved::default();
    unproved.insert(own.collect(), winner);
    // A seal of another history proves nothing.
    assert!(unproved.judge(&grow(ours, 7, 1)).iter().all(Vec::is_empty));
    let kept = views.iter().rev().flat_map(|seal| unproved.judge(seal).into_iter().next().unwrap()).max().unwrap();
    assert_eq!(unproved.ranks().count(), 0);
    (at_most, kept)
}

#[test]
fn the_floors_show_a_parting_that_the_lineage_has_forgotten_and_the_seals_between_show_where() {
    let alone = grow(&trunk(), 1, 4);
    assert_eq!(kept_after(&[&grow(&trunk(), 0, 30)], &alone), (Some(5), 5));
    assert_eq!(kept_after(&[&trunk(), &grow(&trunk(), 2, 3)], &alone), (Some(7), 5));
    assert_eq!(kept_after(&[&trunk(), &grow(&trunk(), 2, 1)], &grow(&trunk(), 0, 4)), (Some(5), 5));
}

#[test]
fn a_peer_that_was_only_away_loses_nothing_though_no_floor_was_on_its_branch() {
    let away = grow(&trunk(), 1, 4);
    assert_eq!(kept_after(&[&trunk(), &grow(&away, 0, 3)], &away), (None, 9));
    assert_eq!(kept_after(&[&trunk(), &grow(&away, 2, 1)], &away), (None, 9));
}

#[test]
fn nor_does_it_lose_the_start_of_its_branch_if_the_winners_had_that_too() {
    let shared = grow(&trunk(), 1, 2);
    assert_eq!(kept_after(&[&trunk(), &grow(&shared, 2, 1)], &grow(&shared, 0, 4)), (Some(7), 7));
}

/// The anchor's trail is the same as for a peer that was only away.
#[test]
fn a_parting_shows_though_the_winners_next_branch_outlasted_the_lost_one() {
    assert_eq!(kept_after(&[&trunk(), &grow(&trunk(), 2, 5)], &grow(&trunk(), 1, 4)), (None, 5));
}

#[test]
fn a_full_lineage_says_that_it_has_forgotten_its_middle() {
    let seals = Vec::from_iter(std::iter::successors(Some(trunk()), |tip| Some(grow(tip, 9, 1))).take(300));
    let tip = &seals[299];
    let remembered = Vec::from_iter(seals.iter().map(|seal| tip.descends_from(seal.rank())));
    assert!(remembered[..64].iter().chain(&remembered[237..]).all(|&it| it) && !remembered[150]);
    assert_eq!(Vec::from_iter(seals.iter().map(|seal| tip.lineage.reaches_back_to(seal.epoch))), remembered);
}
