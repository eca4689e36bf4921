//! The rules of a run, which every peer must share.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Hash, Model};

use crate::ids::Samples;
use crate::payload::Manifest;

/// How old a state a gradient may be computed on.
///
/// The default here is the only one: an organiser's file and the lab's scenarios both fall back on it.
/// journal/staleness.md says how it was chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Staleness {
    /// Only the newest: exactly large-batch training, and machines idle while they average.
    Zero,
    /// The newest or the one before it, so that computing overlaps averaging.
    #[default]
    One,
}

impl Staleness {
    /// How many epochs old that is.
    pub fn epochs(self) -> u8 {
        u8::from(self == Self::One)
    }
}

/// Everything that defines a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    /// The run's name, for people.
    pub name: String,
    /// The parameters, their optimizers and the schedule.
    pub model: Model,
    /// The chunks of the state at epoch 0.
    pub initial_state: Manifest,
    /// No epoch closes with fewer distinct samples than this.
    pub target: Samples,
    /// How many rows the data set has, if it has an end. At least [`fewest_rows`](Self::fewest_rows).
    pub rows: Option<u64>,
    /// How old a state a gradient may be computed on.
    pub staleness: Staleness,
    /// Every so many closed epochs, the state becomes a checkpoint.
    pub checkpoint_every: u64,
    /// A contribution is refused if any coordinate's mean over its samples is larger than this, or not finite.
    pub gradient_limit: f32,
}

impl Charter {
    /// The run's id.
    pub fn id(&self) -> Hash {
        Hash::of_value("charter", self)
    }

    /// The size of the smallest data set in which an epoch of `target` samples can be given distinct rows. Peers
    /// differ in speed and aim a little over, so each needs room to spare.
    pub fn fewest_rows(target: Samples) -> u64 {
        target.0.saturating_mul(4)
    }

    /// The largest magnitude that a sum of so many samples' gradients may have.
    pub fn limit_for(&self, samples: Samples) -> f32 {
        (self.gradient_limit * samples.0.min(self.target.0.saturating_mul(4)) as f32).min(f32::MAX)
    }

    /// The size of one gradient or update.
    pub fn gradient_bytes(&self) -> u64 {
        self.model.parameters() * size_of::<f32>() as u64
    }

    /// About the size of one state.
    pub fn state_bytes(&self) -> u64 {
        u64::from(self.model.state_chunks()) * self.chunk_bytes()
    }

    /// The size of a full chunk.
    pub fn chunk_bytes(&self) -> u64 {
        (self.model.gradient_chunk_len(0) * size_of::<f32>()) as u64
    }
}
