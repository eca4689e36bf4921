//! The codec that a run gets if it names none, and what its organiser is told to expect.

use swarmstep_organiser::{
    Estimate, MAX_DAILY_WRITES, checkpoint_interval, codec_for, codec_for_pretrained, recommends_owners, with_owners,
};
use swarmstep_tensor::{Model, Moments, Optimizer, ParameterGroup, Schedule, Tensor};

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
fn a_pretrained_model_gets_four_bits_at_least() {
    let chosen = [1_000, 10_000_000, 82_000_000].map(|size| codec_for_pretrained(&model(size)).to_string());
    assert_eq!(chosen, ["f32", "int8", "rot4-4"]);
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
