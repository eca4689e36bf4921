//! Which checkpoints a seal proves to be its ancestors.

use crate::fixtures::{CHARTER, chunks, closing, sealed, skipping};
use crate::*;

/// A history of so many updates, with every tenth a checkpoint. `floor` gives each seal's floor from those before it.
fn history(updates: usize, floor: impl Fn(&[Seal]) -> &Seal) -> Vec<Seal> {
    let mut seals = vec![Seal::genesis(&CHARTER)];
    for at in 0..updates {
        let body = closing(&seals[at], u32::from(at == 0), &chunks(at as f32));
        seals.push(sealed(Body { floor: floor(&seals).rank(), ..body }));
    }
    seals
}

/// How many updates lead to each of those that the last may name as a floor.
fn savable(seals: &[Seal]) -> Vec<u64> {
    let tip = seals.last().unwrap();
    seals.iter().filter(|seal| tip.may_be_saved(&seal.checkpoint())).map(|seal| seal.closed).collect()
}

#[test]
fn a_seal_names_the_newest_checkpoints_while_the_floor_keeps_up() {
    let seals = history(305, |seals| &seals[(seals.len() - 1) / 10 * 10]);
    assert_eq!(savable(&seals), Vec::from_iter((150..=300).step_by(10)));
}

#[test]
fn a_seal_names_a_floor_that_stands_still_and_the_checkpoints_just_after_it() {
    let seals = history(3000, |seals| seals.get(50).unwrap_or(&seals[0]));
    assert_eq!(savable(&seals[..=1000]), Vec::from_iter((50..=1000).step_by(10)));
    let full = savable(&seals);
    assert_eq!(full.len(), 129, "a full list, and the seal's own");
    assert!((50..=360).chain(2690..=3000).filter(|it| it % 10 == 0).all(|closed| full.contains(&closed)), "{full:?}");
}

#[test]
fn a_seal_names_the_last_few_checkpoints_that_a_slow_disk_stores() {
    let named = savable(&history(12_700, |seals| &seals[0]));
    for stride in [40, 160, 640, 2560] {
        assert!((0..3).all(|back| named.contains(&((12_700 / stride - back) * stride))), "{stride}: {named:?}");
    }
}

#[test]
fn a_checkpoint_with_an_ancestors_numbers_and_another_hash_is_not_an_ancestor() {
    let seals = history(15, |seals| &seals[0]);
    let (tip, twin) = (&seals[15], sealed(closing(&seals[9], 0, &chunks(666.0))));
    assert!(tip.descends_from(twin.rank()) && !tip.proves_descent_from(&twin.checkpoint()));
    assert!(!tip.proves_descent_from(&Checkpoint { state: twin.state_root(), ..seals[10].checkpoint() }));
    assert!(tip.proves_descent_from(&seals[10].checkpoint()));
}

#[test]
fn a_seal_that_names_other_checkpoints_than_its_parents_does_not_follow_from_it() {
    let seals = history(10, |seals| &seals[0]);
    let twin = sealed(closing(&seals[9], 0, &chunks(666.0)));
    let follows = |ancestry| {
        let seal = sealed(Body { ancestry, ..skipping(&seals[10], 0, Epoch(11)) });
        seal.check_follows(&seals[10], Staleness::Zero).is_ok()
    };
    assert_eq!(
        [seals[10].next_ancestry(), twin.next_ancestry(), Ancestry::default()].map(follows),
        [true, false, false]
    );
}
