//! What `init` chooses or recommends for a run of some size: its codec, its optimizer and its checkpoints' interval.

use std::time::Duration;

pub use swarmstep_protocol::MAX_DAILY_WRITES;
use swarmstep_tensor::{Bits, Codec, Model};

use crate::Estimate;
use crate::recipe::DEFAULT_CHECKPOINT_EVERY;

/// From the exact to the coarsest that kept every run's loss within 2% of it (journal/codec-quality.md).
const LADDER: [Codec; 4] = [
    Codec::F32,
    Codec::Int8,
    Codec::Rot { up: Bits::Four, down: Bits::Four },
    Codec::Rot { up: Bits::Two, down: Bits::Four },
];
/// See journal/local-steps.md.
const FOR_LOCAL_STEPS: Codec = Codec::Rot { up: Bits::One, down: Bits::Two };
/// An epoch that is this short already would gain too little from the ladder's next rung.
const SHORT_EPOCH: Duration = Duration::from_secs(10);

/// See journal/rates-for-trained-weights.md.
pub const ADAMW_FINE_TUNING_RATE: f64 = 1e-4;

/// A swarm may be this many times as fast as its estimate.
const PACE_SLACK: f64 = 1.25;
/// With fewer checkpoints a run would be saved too seldom, and its updates would be most of what is written anyway.
const MAX_CHECKPOINT_EVERY: u64 = 100;

/// The codecs that are known to train this model well, from the exact to the coarsest.
pub fn codecs_to_consider(model: &Model) -> Vec<Codec> {
    let coarsest = if model.local_steps().is_some() { FOR_LOCAL_STEPS } else { Codec::FACTORED };
    LADDER.into_iter().chain(model.steps_at_owners().then_some(coarsest)).collect()
}

/// The most exact codec that gives short epochs, or else the coarsest that is known to train well. Where owners step,
/// its updates must also spare the holders' disks.
pub fn codec_for(model: &Model) -> Codec {
    // Whoever takes local steps wants little traffic, however small the model.
    if model.local_steps().is_some() {
        return FOR_LOCAL_STEPS;
    }
    let codecs = codecs_to_consider(model);
    let will_do = |codec: &&Codec| {
        let estimate = Estimate::of(model, **codec);
        estimate.epoch <= SHORT_EPOCH && (!model.steps_at_owners() || spares_disks(&estimate, MAX_CHECKPOINT_EVERY))
    };
    *codecs.iter().find(will_do).or(codecs.last()).expect("there are codecs")
}

/// A model with the same trained and fixed tensors that steps at its owners, for estimates.
pub fn with_owners(model: &Model) -> Model {
    let tensors = model.trained().iter().map(|tensor| (tensor.name.clone(), tensor.shape.clone()));
    Model::for_owners(tensors, *model.schedule()).with_fixed(model.fixed().to_vec())
}

/// Whether the model is too large for short epochs if every peer runs the optimizer.
pub fn recommends_owners(model: &Model) -> bool {
    LADDER.into_iter().all(|codec| Estimate::of(model, codec).epoch > SHORT_EPOCH)
}

/// The fewest epochs between checkpoints, in tens, at which a holder writes no more than [`MAX_DAILY_WRITES`].
pub fn checkpoint_interval(estimate: &Estimate) -> u64 {
    let mut intervals = (DEFAULT_CHECKPOINT_EVERY..MAX_CHECKPOINT_EVERY).step_by(10);
    intervals.find(|&every| spares_disks(estimate, every)).unwrap_or(MAX_CHECKPOINT_EVERY)
}

fn spares_disks(estimate: &Estimate, checkpoint_every: u64) -> bool {
    estimate.daily_writes(checkpoint_every) as f64 * PACE_SLACK <= MAX_DAILY_WRITES as f64
}
