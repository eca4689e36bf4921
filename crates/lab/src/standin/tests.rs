//! The stand-in as a node sees it.

use std::collections::HashSet;

use swarmstep_node::{Batch, Gradient, Trainer};
use swarmstep_tensor::sum;

use super::*;

/// A speed at which a trainer does not sleep.
pub(crate) const FLAT_OUT: f64 = 1e9;

pub(crate) fn batch(state: &[Chunk], first_sample: u64) -> Batch {
    Batch { epoch: Default::default(), first_sample, seating: None, due_in: None, state: state.to_vec() }
}

/// The contribution of one batch from each of `first_samples` on.
fn contribution(trainer: &mut StandInTrainer, state: &[Chunk], first_samples: &[u64]) -> Vec<Chunk> {
    let mut batches = first_samples.iter().map(|&first| trainer.compute(batch(state, first)).1);
    let mut total = batches.next().unwrap();
    batches.for_each(|gradient| total.absorb(gradient));
    total.into_chunks().map(Into::into).collect()
}

fn train(stand_in: &StandIn, steps: u64, samples: u32) -> Vec<Chunk> {
    let mut trainer = stand_in.trainer(FLAT_OUT, samples);
    (1..=steps).fold(stand_in.initial_state(), |state, number| {
        let total = contribution(&mut trainer, &state, &[number << 32]);
        let update: Vec<Chunk> = total.into_iter().map(|chunk| sum(&[chunk], Some(samples as f32))).collect();
        stand_in.model().step(&state, &update, number).unwrap()
    })
}

fn padding(chunks: &[Chunk]) -> Vec<f32> {
    chunks.iter().flat_map(Chunk::values).skip(Network::PARAMETERS).copied().collect()
}

#[test]
fn the_held_out_loss_falls_by_half_in_twenty_steps() {
    for seed in 0..3 {
        let stand_in = StandIn::new(seed, 0.0, PaddingOptimizer::Sgd);
        let (first, last) = (stand_in.initial_state(), train(&stand_in, 20, 256));
        let (first, last) = (stand_in.held_out_loss(&first), stand_in.held_out_loss(&last));
        assert!(first > 3.1 && last < first / 2.0, "seed {seed}: from {first} to {last}");
    }
}

#[test]
fn every_machine_trains_to_the_same_pinned_state() {
    let state = train(&StandIn::new(7, 0.1, PaddingOptimizer::AdamW), 5, 32);
    assert_eq!(Chunk::root(&state).to_string(), "55ac1144c66c06762c926d61c74c1f44b505c3e9bf729c715c6e5b88ae02e1fd");
}

#[test]
fn the_padding_weighs_what_the_scenario_says_and_adamw_triples_it() {
    let network = Network::PARAMETERS as u64;
    let values = |padding_mb, optimizer| {
        let stand_in = StandIn::new(1, padding_mb, optimizer);
        assert_eq!(stand_in.model().validate(), Ok(()));
        (stand_in.model().parameters() - network, stand_in.model().state_values() - 3 * network)
    };
    assert_eq!(values(0.0, PaddingOptimizer::AdamW), (0, 0));
    assert_eq!(values(50.0, PaddingOptimizer::Sgd), (12_500_000, 12_500_000));
    assert_eq!(values(50.0, PaddingOptimizer::AdamW), (12_500_000, 37_500_000));
}

#[test]
fn a_contribution_does_not_depend_on_how_its_samples_were_batched() {
    let stand_in = StandIn::new(1, 0.1, PaddingOptimizer::Sgd);
    let state = stand_in.initial_state();
    let in_batches = |size, firsts| contribution(&mut stand_in.trainer(FLAT_OUT, size), &state, firsts);
    assert_eq!(in_batches(6, &[10, 50]), in_batches(2, &[10, 12, 14, 50, 52, 54]));
    assert_eq!(in_batches(6, &[10, 50]), in_batches(3, &[53, 10, 50, 13]));
}

#[test]
fn the_paddings_gradient_is_dense_never_repeats_and_differs_with_any_sample() {
    let stand_in = StandIn::new(1, 0.4, PaddingOptimizer::Sgd);
    let (mut trainer, state) = (stand_in.trainer(FLAT_OUT, 1), stand_in.initial_state());
    let one = padding(&contribution(&mut trainer, &state, &[0, 2, 9]));
    let other = padding(&contribution(&mut trainer, &state, &[0, 3, 9]));
    assert!(one.iter().zip(&other).all(|(one, other)| *one != 0.0 && one != other));
    let distinct: HashSet<u32> = one.iter().map(|value| value.to_bits()).collect();
    assert!(distinct.len() > one.len() * 99 / 100, "{} of {} values are distinct", distinct.len(), one.len());
}

#[test]
fn a_poisoned_trainer_turns_in_nan_infinite_and_enormous_gradients_until_it_is_cured() {
    let stand_in = StandIn::new(1, 0.1, PaddingOptimizer::Sgd);
    let (mut trainer, state) = (stand_in.trainer(FLAT_OUT, 1), stand_in.initial_state());
    let controls = trainer.controls();
    let mut unsound_values = || {
        let chunks = contribution(&mut trainer, &state, &[0, 1, 2]);
        let values = chunks.iter().flat_map(Chunk::values);
        format!("{:?}", values.filter(|value| !(-1e3..1e3).contains(*value)).collect::<Vec<_>>())
    };
    controls.poison(true);
    assert_eq!([(); 4].map(|()| unsound_values()), ["[NaN]", "[inf]", "[1e30]", "[NaN]"]);
    controls.poison(false);
    assert_eq!(unsound_values(), "[]");
}

/// The held-out loss after each of `steps`, with `late` of each step's five batches computed on the state before.
fn losses_with_late_batches(stand_in: &StandIn, steps: u64, late: u64) -> Vec<f64> {
    const BATCH: u32 = 100;
    let mut trainer = stand_in.trainer(FLAT_OUT, BATCH);
    let mut states = [stand_in.initial_state(), stand_in.initial_state()];
    let step = |number: u64| {
        let mut part =
            |index| contribution(&mut trainer, &states[usize::from(index >= late)], &[(5 * number + index) << 32]);
        let parts: Vec<Chunk> = (0..5).flat_map(&mut part).collect();
        let next = stand_in.model().step(&states[1], &[sum(&parts, Some((5 * BATCH) as f32))], number).unwrap();
        states = [std::mem::take(&mut states[1]), next];
        stand_in.held_out_loss(&states[1])
    };
    (1..=steps).map(step).collect()
}

#[test]
fn at_staleness_1_the_held_out_loss_falls_by_half_though_most_gradients_are_late() {
    for seed in 0..3 {
        let stand_in = StandIn::with_model(
            seed,
            model::model(Staleness::One, Padding { mb: 0.0, width: None, optimizer: PaddingOptimizer::Sgd }),
        );
        let first = stand_in.held_out_loss(&stand_in.initial_state());
        let losses = losses_with_late_batches(&stand_in, 20, 4);
        assert!(losses.iter().all(|&loss| loss < first) && losses[19] < first / 2.0, "{first}, {losses:?}");
    }
}
