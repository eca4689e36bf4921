//! Weights: how they add up, how they are stored, and what they allow.

use swarmstep_tensor::{Hash, Stage};

use crate::fixtures::{CHARTER, chunks, closing, contribution, sealed, update};
use crate::types::receipt::Receipt;
use crate::*;

const STATE: Hash = Hash([1; 32]);

fn weight(value: f64) -> Weight {
    Weight::of_batch(value).unwrap()
}

/// An accumulator of batches of two samples, each with a weight and a loss.
fn accumulator(batches: &[(Option<f64>, f32)]) -> Contribution {
    let empty = Contribution { spans: Vec::new(), ..contribution(0..1, Epoch(1), STATE) };
    (0..).step_by(2).zip(batches).fold(empty, |accumulator, (first, &(given, loss))| {
        let (loss, weight) = (Some(Loss::new(loss)), given.map(weight));
        accumulator.with(&Computed { loss, weight, ..Computed::consecutive(first, 2) }, STATE).unwrap()
    })
}

#[test]
fn an_accumulator_adds_weights_apart_from_samples_and_weighs_its_loss_by_them() {
    let mixed = accumulator(&[(None, 1.0), (Some(0.5), 5.0), (Some(0.0), 100.0), (Some(5.5), 1.0)]);
    assert_eq!((mixed.samples(), mixed.weight(), mixed.loss), (Samples(8), weight(8.0), Some(Loss::new(1.25))));
    let weightless = accumulator(&[(Some(0.0), 3.0)]);
    assert_eq!((weightless.samples(), weightless.loss, weightless.weight().divisor()), (Samples(2), None, 1.0));
}

#[test]
fn a_contribution_without_weights_keeps_the_bytes_and_the_ids_of_stored_seals() {
    for loss in [None, Some(Loss::new(2.5))] {
        let plain = Contribution { loss, ..accumulator(&[(None, 1.0), (Some(2.0), 1.0)]) };
        let stored = (plain.contributor, plain.epoch, &plain.spans, loss);
        let bytes = postcard::to_stdvec(&stored).unwrap();
        assert_eq!(postcard::to_stdvec(&plain).unwrap(), bytes);
        assert_eq!(postcard::from_bytes(&bytes), Ok(plain.clone()));
        let digest = Hash::of_value("contribution", &stored);
        assert_eq!(plain.id(), Hash::of_value("contribution id", &(plain.contributor, 4u64, digest)));
        assert_eq!(Receipt::id_from(plain.amount(), digest), Hash::of_value("receipt id", &(4u64, digest)));
    }
}

#[test]
fn a_part_with_another_weight_than_its_inputs_has_another_id() {
    let made = accumulator(&[(Some(7.0), 1.0)]);
    for claimed in [None, Some(weight(8.0))] {
        let claimed = Amount { weight: claimed, ..made.amount() };
        assert_ne!(Contribution::id_from(made.contributor, claimed, None, made.digest()), made.id());
        assert_ne!(Receipt::id_from(claimed, STATE), Receipt::id_from(made.amount(), STATE));
    }
}

#[test]
fn a_seal_carries_its_weights_in_both_forms_and_weighs_its_loss_by_them() {
    let genesis = Seal::genesis(&CHARTER);
    let made = |first: u64, loss, weight| Contribution {
        loss: Some(Loss::new(loss)),
        weight,
        ..contribution(first..first + 100, Epoch(1), genesis.state_root())
    };
    let groups = vec![vec![made(0, 1.0, None)], vec![made(100, 5.0, Some(weight(300.0)))]];
    let seal = sealed(Body { update: Some(update(groups)), ..closing(&genesis, 1, &chunks(1.0)) });
    let whole: UncheckedSeal = postcard::from_bytes(&postcard::to_stdvec(&seal.unchecked()).unwrap()).unwrap();
    let packed: PackedSeal = postcard::from_bytes(&postcard::to_stdvec(&seal.packed(None)).unwrap()).unwrap();
    assert_eq!([whole.proposal.hash(), packed.unpack(None).unwrap().proposal.hash()], [seal.hash(); 2]);
    assert_eq!(seal.mean_loss(false), Some(4.0));
    assert_eq!([whole.proposal.folder_format(), genesis.unchecked().proposal.folder_format()], [5, 3]);
}

#[test]
fn limits_bound_the_mean_whatever_the_weight() {
    for given in [0.0, 1e-20, 0.25, 2.0, 8192.0, 1e12] {
        let amount = accumulator(&[(Some(given), 1.0)]).amount();
        let at_limit = CHARTER.gradient_limit * given as f32;
        for stage in [Stage::Contribution, Stage::GroupSum] {
            let limit = CHARTER.peak_limit(stage, amount);
            assert!((at_limit..=1.1 * at_limit).contains(&limit), "{given}: {limit}");
        }
    }
}

#[test]
fn only_finite_numbers_from_zero_up_are_weights() {
    for bad in [-1.0, f64::NAN, f64::INFINITY] {
        assert!(Weight::of_batch(bad).is_err());
        assert!(postcard::from_bytes::<Weight>(&postcard::to_stdvec(&bad).unwrap()).is_err());
    }
    assert!(Weight::of_batch(1e13).is_err());
    assert_eq!([-0.0, 1e-40].map(|it| weight(it).get().to_bits()), [0, 0]);
    let enormous = Contribution { weight: Weight::try_from(1e30).ok(), ..accumulator(&[(None, 1.0)]) };
    assert_eq!(enormous.check(Epoch(1), &[STATE]), Err(ContributionError::Malformed));
}
