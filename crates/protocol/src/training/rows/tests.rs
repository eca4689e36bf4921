//! Shuffles are permutations, and lanes share out every id once.

use std::collections::BTreeSet;

use proptest::prelude::*;
use swarmstep_tensor::Hash;

use super::*;
use crate::fixtures::{CHARTER, TARGET, chunks, closing, contribution, roster, sealed, skipping, update};
use crate::types::seal::Seal;

fn seating(peers: u32, seat: usize) -> Seating {
    let (roster, parent) = (roster(peers), Seal::genesis(&CHARTER));
    Seating {
        parent,
        own: roster.0[seat].info.contact.id.key,
        roster,
        seat: Some(seat),
        target: CHARTER.target,
        version: 3002,
    }
}

proptest! {
    #[test]
    fn a_shuffle_has_every_row_once(count in 1..3000_u64, run: u8) {
        let shuffle = Shuffle::new(Hash::of(&[run]), count);
        let rows: BTreeSet<u64> = (0..count).map(|position| shuffle.at(position)).collect();
        prop_assert!(rows.into_iter().eq(0..count));
    }

    #[test]
    fn every_id_is_in_one_lane(ring in 1..500_u64, peers in 1..40_u32) {
        let lanes: Vec<Lane> = (0..peers as usize).map(|seat| Lane::of(&seating(peers, seat), ring)).collect();
        prop_assert!((0..ring).all(|id| lanes.iter().filter(|lane| lane.offset_of(id) < lane.len).count() == 1));
    }
}

#[test]
fn neighbouring_ids_are_rows_from_all_over() {
    let shuffle = Shuffle::new(Hash::of(b"run"), 1_000_000);
    let mut tenths = [0; 10];
    (0..10_000).for_each(|position| tenths[shuffle.at(position) as usize / 100_000] += 1);
    assert!(tenths.iter().all(|count| (850..1150).contains(count)), "{tenths:?}");
}

#[test]
fn preshuffled_rows_are_read_in_order_and_a_lane_with_none_to_read_is_left() {
    let mut charter = Charter::clone(&CHARTER);
    (charter.clauses.preshuffled, charter.target) = (true, Samples(11));
    let mut rows = Rows::new(&charter, 1000, 0).unwrap();
    assert!((0..1000).all(|id| rows.row(id) == Some(id)));
    rows.begin(Epoch(1), &Seating { target: charter.target, ..seating(2, 0) });
    let drawn: Vec<u64> = (0..2000).map(|_| rows.draw(1).unwrap()[0].start).collect();
    assert!(drawn[..500].iter().all(|&id| id < 500));
    assert_eq!(BTreeSet::from_iter(drawn).len(), 1000);
}

#[test]
fn a_target_that_is_raised_ends_each_pass_sooner_or_puts_an_end_to_passes() {
    let mut rows = Rows::new(&CHARTER, 10_000, 0).unwrap();
    rows.begin(Epoch(1), &Seating { target: Samples(100), ..seating(2, 0) });
    assert_eq!(rows.pass.as_ref().map(|pass| pass.spare()), Some(200));
    rows.begin(Epoch(1), &Seating { target: Samples(2000), ..seating(2, 0) });
    assert!(rows.pass.is_none());
}

#[test]
fn one_that_is_lowered_lets_passes_begin() {
    let mut rows = Rows::new(&Charter { target: Samples(2000), ..(**CHARTER).clone() }, 10_000, 0).unwrap();
    rows.begin(Epoch(1), &Seating { target: Samples(100), ..seating(2, 0) });
    assert!(rows.pass.is_some());
}

#[test]
fn rows_whose_step_is_undone_return_to_the_pass() {
    let genesis = Seal::genesis(&CHARTER);
    let unused = |seals: &[Seal]| {
        let mut rows = Rows::new(&CHARTER, 10_000, 0).unwrap();
        seals.iter().for_each(|seal| rows.sealed(seal));
        (0..TARGET).filter_map(|id| rows.pass.as_ref()?.unused_end(id)).count() as u64
    };
    let seals = [closing(&genesis, 1, &chunks(1.0)), skipping(&genesis, 1, Epoch(5))].map(sealed);
    assert_eq!((unused(&seals[..1]), unused(&seals)), (0, TARGET));
}

#[test]
fn but_a_streams_samples_do_not() {
    let (genesis, first) = (Seal::genesis(&CHARTER), 1 << 40);
    let streamed = update(vec![vec![contribution(first..first + TARGET, Epoch(1), genesis.state_root())]]);
    let mut step = closing(&genesis, 1, &chunks(1.0));
    step.update = Some(streamed);
    let mut rows = Rows::new(&CHARTER, 10_000, 0).unwrap();
    [step, skipping(&genesis, 1, Epoch(5))].map(sealed).iter().for_each(|seal| rows.sealed(seal));
    assert_eq!(rows.pass.unwrap().unused_end(first), None);
}

#[test]
fn a_pass_draws_no_row_twice_though_none_is_used_and_then_begins_again() {
    let mut rows = Rows::new(&CHARTER, 10_000, 0).unwrap();
    rows.begin(Epoch(1), &seating(2, 0));
    let drawn = Vec::from_iter((0..5000).flat_map(|_| rows.draw(7).unwrap()).flatten());
    assert_eq!(drawn.len(), 35_000);
    assert_eq!(BTreeSet::from_iter(&drawn[..9950]).len(), 9950);
    assert_eq!(BTreeSet::from_iter(rows.draw(10_000).unwrap().into_iter().flatten()).len(), 10_000);
}

#[test]
fn a_batch_that_is_never_counted_is_drawn_again_a_few_times_and_then_left() {
    let mut rows = Rows::new(&CHARTER, 10_000, 0).unwrap();
    rows.begin(Epoch(1), &seating(2, 0));
    let drawn = Vec::from_iter((0..8).map(|_| {
        let batch = rows.draw(3).unwrap();
        // That epoch is sealed already.
        rows.pass.as_mut().unwrap().on_computed(Epoch(0), &batch);
        batch
    }));
    assert_eq!(Vec::from_iter(drawn.chunk_by(|one, next| one == next).map(<[_]>::len)), [4, 4]);
}

#[test]
fn a_row_counts_once_under_a_tag_and_again_under_the_next() {
    let mut rows = Rows::new(&CHARTER, 1000, 0).unwrap();
    rows.begin(Epoch(1), &seating(2, 0));
    let batch = rows.draw(3).unwrap();
    assert!(rows.admit(&batch) && !rows.admit(&batch));
    rows.begin(Epoch(2), &seating(2, 0));
    assert!(rows.admit(&batch));
}

#[test]
fn a_data_set_that_is_too_small_or_not_the_runs_is_refused() {
    assert!(matches!(Rows::new(&CHARTER, 15, 0), Err(RowsError::TooFew { rows: 15, fewest: 16, .. })));
    let charter = Charter { rows: Some(100), ..(**CHARTER).clone() };
    assert!(matches!(Rows::new(&charter, 99, 0), Err(RowsError::NotTheRuns { rows: 99, expected: 100 })));
}

/// How many batches a loop that leaves out every other one draws before it is refused, if it is within 5,000.
fn refusal(target: u64, batch: u64) -> Option<(usize, RowsError)> {
    let mut rows = Rows::new(&Charter { target: Samples(target), ..(**CHARTER).clone() }, 1 << 30, 0).unwrap();
    (0..5000).find_map(|number| {
        let drawn = rows.draw(batch).map(|ids| assert!(number % 2 == 0 || rows.admit(&ids)));
        drawn.err().map(|error| (number, error))
    })
}

#[test]
fn gaps_are_refused_early_if_a_seal_could_not_hold_them_and_not_with_the_batches_that_are_advised() {
    let refused = RowsError::TooManyGaps { kept: 3, fewest: 4, target: Samples(1_000_000) };
    assert_eq!(refusal(1_000_000, 3), Some((2050, refused)));
    assert_eq!((refusal(1_000_000, 4), refusal(MAX_GAPS, 1)), (None, None));
}
