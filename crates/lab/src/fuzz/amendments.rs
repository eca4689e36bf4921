//! Draws the amendments that the organiser signs during a storm.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use swarmstep_protocol::{Change, Halt, Samples, VERSION};
use swarmstep_tensor::{Codec, Decay, LocalSteps, Stage};

use super::{rounded, spread, swarm, weighted};
use crate::scenario::{PaddingOptimizer, Run};
use crate::sim::{Calm, Intervention};

/// Each halt is taken back before the calm, in which the swarm must go on.
pub fn draw(run: &Run, calm: Calm, rng: &mut ChaCha8Rng) -> Vec<(f64, Intervention)> {
    let mut drawn = Vec::new();
    for _ in 0..rng.random_range(2..=8) {
        let at_s = rounded(rng.random_range(0.0..calm.last_strike_s.max(1.0)));
        let (change, ahead) = (change(run, rng), weighted(rng, &[(2, 1), (2, 2), (1, 4)]));
        if let Change::Halt(_) = change {
            let until_s = (at_s + spread(rng, 1.0..40.0)).min(calm.from_s);
            drawn.push((at_s, Intervention::Amend { change, ahead: 1 }));
            drawn.push((until_s, Intervention::Amend { change: Change::Halt(None), ahead: 1 }));
        } else {
            drawn.push((at_s, Intervention::Amend { change, ahead }));
        }
    }
    drawn
}

/// Most runs of an older `version` are upgraded at some moment.
pub fn upgrade(version: u32, calm: Calm, rng: &mut ChaCha8Rng) -> Option<(f64, Intervention)> {
    let at_s = rounded(rng.random_range(0.0..calm.last_strike_s));
    let upgrade = Intervention::Amend { change: Change::Version(VERSION), ahead: 1 };
    (version < VERSION && rng.random_ratio(2, 3)).then_some((at_s, upgrade))
}

/// The swarm's links and its calm were drawn for the run's first codec and target, so neither grows.
fn change(run: &Run, rng: &mut ChaCha8Rng) -> Change {
    match rng.random_range(0..9) {
        0 | 1 => Change::PeakRate(spread(rng, 0.01..0.1)),
        2 => Change::Curve { warmup_steps: 1, decay: Decay::linear(rng.random_range(0..20), 50, 0.2) },
        3 => {
            let least = run.target_samples.div_ceil(2).max(swarm::fewest_samples(run));
            Change::Target(Samples(rng.random_range(least..=run.target_samples)))
        }
        4 | 5 => {
            let may_be_fitted = run.padding_optimizer == PaddingOptimizer::Muon;
            let codec = match may_be_fitted && rng.random() {
                _ if swarm::is_trellis(run.codec) => swarm::trellis_codec(rng),
                true => Codec::FITTED,
                false => swarm::lossy_codec(rng),
            };
            let bytes = |codec: Codec, stage| codec.bytes(stage, 1 << 16);
            let fits = [Stage::Contribution, Stage::Update].iter().all(|&it| bytes(codec, it) <= bytes(run.codec, it));
            let fits = fits && (run.local_steps.is_none() || LocalSteps::bears(codec));
            Change::Codec(if fits && rng.random_ratio(3, 4) { codec } else { run.codec })
        }
        6 => Change::ClipNorm(rng.random_ratio(2, 3).then(|| spread(rng, 0.1..3.0))),
        7 => Change::CheckpointEvery(rng.random_range(1..=6)),
        _ => Change::Halt(Some(weighted(rng, &[(2, Halt::Paused), (1, Halt::Ended)]))),
    }
}
