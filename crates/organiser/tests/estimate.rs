//! The codec that a run gets if it names none, and what its organiser is told to expect.

use swarmstep_organiser::{
    Estimate, MAX_DAILY_WRITES, Volunteers, Way, checkpoint_interval, choose, codec_for, recommends_owners, with_owners,
};
use swarmstep_protocol::{Samples, Staleness};
use swarmstep_tensor::{Codec, Model, Moments, Optimizer, ParameterGroup, Schedule, Tensor};

fn model(parameters: u64) -> Model {
    let group = ParameterGroup::new(Optimizer::AdamW(Moments::default()));
    Model::new(vec![Tensor::new("weight", &[parameters], 0)], vec![group], Schedule::constant(1e-3))
}

#[test]
fn small_models_stay_exact_and_larger_ones_get_coarser_codecs() {
    let chosen = [1_000, 5_000_000, 10_000_000, 30_000_000, 400_000_000, 10_000_000_000]
        .map(|parameters| codec_for(&model(parameters)).to_string());
    assert_eq!(chosen, ["f32", "f32", "int8", "rot4-4", "rot2-4", "rot2-4"]);
}

#[test]
fn the_estimate_is_within_an_eighth_of_the_simulated_pace_at_400m() {
    // Epochs an hour, from docs/capacity.md.
    for (codec, simulated) in
        [("rot2-4", 81.7), ("rot2-3", 94.5), ("rot1-4", 91.4), ("rot2-2", 103.2), ("rot1-2", 135.8)]
    {
        let epoch = Estimate::of(&model(400_000_000), codec.parse().unwrap()).epoch;
        let ratio = 3600.0 / epoch.as_secs_f64() / simulated;
        assert!((ratio - 1.0).abs() < 0.125, "{codec}: {ratio}");
    }
}

#[test]
fn a_run_that_steps_at_its_owners_spares_its_holders_disks_at_any_size() {
    for parameters in [1_000, 1_000_000, 5_000_000, 30_000_000, 100_000_000, 400_000_000, 10_000_000_000] {
        let stepped = with_owners(&model(parameters));
        let estimate = Estimate::of(&stepped, codec_for(&stepped));
        assert!(estimate.daily_writes(checkpoint_interval(&estimate)) <= MAX_DAILY_WRITES, "{parameters}");
        assert_eq!(recommends_owners(&model(parameters)), parameters > 80_000_000, "{parameters}");
    }
}

/// The codec and staleness for an epoch of 1,000 samples that takes so long to compute.
fn chosen(
    model: &Model,
    computing_s: f64,
    monthly_gb: Option<u64>,
    named: (Option<Codec>, Option<Staleness>),
) -> String {
    let (samples_per_s, monthly_bytes) = (Some(1000.0 / computing_s), monthly_gb.map(|gb| gb * 1_000_000_000));
    let volunteers = Volunteers { samples_per_s, monthly_bytes, ..Volunteers::default() };
    let (codec, staleness) = choose(model, Samples(1000), &volunteers, named);
    format!("{codec} {}", staleness.epochs())
}

#[test]
fn the_more_room_the_links_have_the_nearer_a_run_of_muon_is_to_one_process() {
    let large = with_owners(&model(400_000_000));
    let all = [15.0, 50.0, 100.0, 300.0, 3000.0, 30_000.0].map(|seconds| chosen(&large, seconds, None, (None, None)));
    assert_eq!(all, ["trellis 1", "trellis-2.2 1", "trellis-3.2 1", "int8 1", "int8 0", "f32 0"]);
    assert_eq!(chosen(&with_owners(&model(1_000_000)), 60.0, None, (None, None)), "f32 0");
    assert_eq!(choose(&large, Samples(1000), &Volunteers::default(), (None, None)), (Codec::TRELLIS, Staleness::One));
}

#[test]
fn an_epoch_that_the_links_or_the_processors_hold_up_counts_the_codecs_arithmetic() {
    let (large, volunteers) = (with_owners(&model(400_000_000)), Volunteers::default());
    let ways = Way::all(&large, Samples(1000), &volunteers);
    let own = ways.iter().find(|way| way.codec == Codec::TRELLIS).unwrap();
    let added = own.time_a_step().mul_f64(own.worth).saturating_sub(own.estimate.epoch);
    assert!((2.0..5.0).contains(&added.as_secs_f64()), "{added:?}");
    // By the links alone the finer codec would be quicker.
    assert_eq!(chosen(&large, 24.0, None, (None, None)), "trellis 1");
}

#[test]
fn that_choice_keeps_to_caps_and_to_what_is_named_and_leaves_other_optimizers_alone() {
    let large = with_owners(&model(400_000_000));
    assert_eq!(chosen(&large, 3000.0, Some(600), (None, None)), "trellis-3.2 0");
    assert_eq!(chosen(&large, 3000.0, Some(1), (None, None)), "trellis 1");
    assert_eq!(chosen(&large, 3000.0, None, (None, Some(Staleness::One))), "f32 1");
    assert_eq!(chosen(&large, 3000.0, None, (Some(Codec::TRELLIS), None)), "trellis 0");
    assert_eq!(chosen(&large, 3000.0, None, (Some(Codec::FACTORED), None)), "factored 1");
    let sgd = ParameterGroup::new(Optimizer::Sgd { momentum: 0.0 });
    let sgd = Model::new(vec![Tensor::new("weight", &[400_000_000], 0)], vec![sgd], Schedule::constant(1e-3));
    assert_eq!(chosen(&sgd, 3000.0, None, (None, None)), "rot2-4 1");
}

#[test]
fn a_run_of_adamw_is_exact_too_where_the_links_have_room() {
    let of = |parameters, seconds| chosen(&model(parameters), seconds, None, (None, None));
    assert_eq!([3.0, 60.0].map(|seconds| of(1_000_000, seconds)), ["int8 1", "f32 0"]);
    let large = [15.0, 50.0, 100.0, 300.0, 3000.0, 30_000.0].map(|seconds| of(400_000_000, seconds));
    assert_eq!(large, ["rot2-4 1", "rot2-4 1", "rot2-4 0", "rot4-4 0", "int8 0", "f32 0"]);
}
