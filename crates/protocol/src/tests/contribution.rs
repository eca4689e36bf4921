//! Contributions, and the set that counts each sample once.

use std::collections::BTreeSet;
use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;
use swarmstep_tensor::Hash;

use crate::fixtures::peer;
use crate::types::contribution::{MAX_CONTRIBUTIONS, MAX_GAPS, MAX_SPANS, SampleSet};
use crate::wire::message::MAX_MESSAGE_BYTES;
use crate::*;

const STATE: Hash = Hash([1; 32]);

fn of(spans: impl IntoIterator<Item = Range<u64>>) -> Contribution {
    let spans = spans.into_iter().map(|samples| Span { samples, state: STATE }).collect();
    Contribution { contributor: peer(0).key, epoch: Epoch(5), spans, loss: None, weight: None, format: None }
}

#[test]
fn a_contribution_counts_only_under_its_tag_and_on_an_allowed_state() {
    let (contribution, other) = (of([0..3, 3..4, 10..12]), Hash([2; 32]));
    assert_eq!(contribution.samples(), Samples(6));
    assert_eq!(contribution.check(Epoch(5), &[other, STATE]), Ok(()));
    assert_eq!(contribution.check(Epoch(6), &[STATE]), Err(ContributionError::WrongTag(Epoch(5))));
    assert_eq!(contribution.check(Epoch(5), &[other]), Err(ContributionError::WrongState(STATE)));
}

#[test]
fn spans_that_are_missing_empty_overlapping_or_too_many_are_malformed() {
    let too_many = of((0..=MAX_SPANS as u64).map(|at| at..at + 1));
    let backward = of([0..1, Range { start: 9, end: 5 }]);
    for bad in
        [of([]), of([0..1, 4..4]), of([0..5, 4..9]), of([5..9, 0..2]), of([0..1, 1..u64::MAX]), backward, too_many]
    {
        assert_eq!(bad.check(Epoch(5), &[STATE]), Err(ContributionError::Malformed), "{bad:?}");
    }
}

#[test]
fn a_receipt_that_overlaps_adds_none_of_its_samples() {
    let mut set = SampleSet::default();
    assert!(set.insert_all(&[of([0..2, 2..4])]));
    assert!(!set.insert_all(&[of([10..11, 12..14]), of([3..5, 7..8])]));
    assert_eq!(set.count(), Samples(4));
    assert!(set.insert_all(&[of([10..11, 12..14])]));
}

proptest! {
    #[test]
    fn a_contribution_is_admitted_exactly_if_all_its_samples_are_new(
        offers in vec((0..200u64, 1..8u64, 0..8u64, 1..8u64), 1..40),
    ) {
        let (mut set, mut plain) = (SampleSet::default(), BTreeSet::new());
        for (start, len, gap, more) in offers {
            let spans = [start..start + len, start + len + gap..start + len + gap + more];
            let ids: BTreeSet<u64> = spans.clone().into_iter().flatten().collect();
            match set.insert(&of(spans)) {
                Ok(()) => prop_assert!(ids.into_iter().all(|id| plain.insert(id))),
                Err(ContributionError::CountedTwice(id)) => prop_assert!(ids.contains(&id) && plain.contains(&id)),
                Err(other) => prop_assert!(false, "{other}"),
            }
            prop_assert_eq!(set.count(), Samples(plain.len() as u64));
        }
    }
}

#[test]
fn batches_in_any_order_make_one_contribution_unless_a_sample_repeats() {
    let first = of([10..14, 30..32]);
    let state = first.spans[0].state;
    let batch = |ids: [Range<u64>; 2], loss| crate::Computed {
        ids: ids.to_vec(),
        loss: Some(crate::Loss::new(loss)),
        ..Default::default()
    };
    let grown = first.with(&batch([14..18, 2..4], 1.0), state).unwrap();
    assert_eq!(grown.spans, of([2..4, 10..18, 30..32]).spans);
    assert_eq!(grown.with(&batch([40..44, 17..19], 1.0), state), None);
    assert_eq!(grown.with(&batch([40..44, 43..45], 1.0), state), None);
    assert_eq!(grown.with(&batch([40..43, 50..51], 5.0), state).unwrap().loss, Some(crate::Loss::new(2.0)));
}

#[test]
fn batches_that_are_each_at_the_limit_are_within_it_when_piled_up() {
    for (gradient_limit, target) in [(0.1, 64), (0.1, 32_768), (0.3, 32_768), (0.7, 1 << 22)] {
        let charter = Charter { gradient_limit, target: Samples(target), ..Charter::clone(&crate::fixtures::CHARTER) };
        let mut accumulator = 0.0;
        for samples in 1..=target {
            accumulator += gradient_limit;
            assert!(
                accumulator <= charter.limit_for(Samples(samples).into()),
                "{samples} samples of {gradient_limit} are {accumulator}"
            );
        }
    }
}

#[test]
fn the_largest_batch_that_a_loop_may_give_can_be_at_the_limit() {
    for (target, batch) in [(16, 1024), (1000, 4000)] {
        let charter = Charter { target: Samples(target), ..Charter::clone(&crate::fixtures::CHARTER) };
        let samples = target - 1 + batch;
        let limit = charter.limit_for(Samples(samples).into());
        assert!(charter.gradient_limit * samples as f32 <= limit);
        assert!(charter.limit_for(Samples(100 * samples).into()) < 1.01 * limit);
    }
}

#[test]
fn one_peers_contributions_hold_all_the_gaps_that_it_may_leave_and_fit_a_message() {
    let widest = of((0..MAX_SPANS as u64).map(|at| u64::MAX - 2 * at - 1..u64::MAX - 2 * at));
    assert!(postcard::to_stdvec(&vec![widest; MAX_CONTRIBUTIONS]).unwrap().len() + (2 << 20) < MAX_MESSAGE_BYTES);
    assert!((MAX_CONTRIBUTIONS * MAX_SPANS) as u64 > MAX_GAPS);
}
