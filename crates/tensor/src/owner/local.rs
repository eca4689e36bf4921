//! Local steps: trainers run the optimizer themselves, and owners take an outer step along the mean of how far they moved.
//!
//! python/swarmstep/training/local_steps.py has the trainers' side. See journal/local-steps.md.

use serde::{Deserialize, Serialize};

use super::flushed;
use crate::{Codec, Feedback, Model, Moments, Muon, Optimizer, OwnersAdam, ParameterGroup, Stage};

/// The settings of a run with local steps. The outer optimizer is SGD with Nesterov's momentum, as in DiLoCo (Douillard et
/// al., 2023).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalSteps {
    /// How many steps each trainer aims to take in an epoch.
    pub steps: u32,
    /// The outer optimizer's rate. With 1 and no momentum, the next state is the mean of the trainers' weights.
    pub rate: f64,
    /// The share of the sum of earlier epochs' movements that each outer step keeps.
    pub momentum: f64,
    /// How the outer steps are sent.
    pub feedback: Feedback,
}

/// The optimizer that each trainer runs. Of Muon's settings it uses only the momentum and the transposition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)] // See `Optimizer`.
pub enum Inner {
    Muon(Muon),
    StackedMuon(Muon, [u64; 2]),
    Adam(Moments),
}

impl LocalSteps {
    /// The most steps in an epoch.
    pub const MAX_STEPS: u32 = 10_000;
    /// The highest outer rate.
    pub const MAX_RATE: f64 = 4.0;

    /// The default settings for so many steps.
    pub const fn of(steps: u32) -> Self {
        Self { steps, rate: 0.8, momentum: 0.6, feedback: Feedback { lookahead: 0.0, keep: 0.99, limit: 4.0 } }
    }

    /// Whether a codec's updates are fine enough. There are so few that what one leaves out is made up for too late.
    pub fn bears(codec: Codec) -> bool {
        // Local steps have not been tried with a format for each contribution.
        !matches!(codec, Codec::Fitted { .. })
            && codec.bytes(Stage::Update, Model::MAX_CHUNK_LEN) >= Model::MAX_CHUNK_LEN / 4
    }

    /// The least target with which one trainer can take them all. A batch has two rows or more.
    pub fn fewest_samples(&self) -> u64 {
        2 * u64::from(self.steps)
    }

    pub(crate) fn is_valid(&self) -> bool {
        (1..=Self::MAX_STEPS).contains(&self.steps)
            && (f64::MIN_POSITIVE..=Self::MAX_RATE).contains(&self.rate)
            && (0.0..1.0).contains(&self.momentum)
    }

    /// An outer step in inner steps, if all of those have long had one direction.
    pub(super) fn full_step(&self) -> f64 {
        f64::from(self.steps) * self.rate / (1.0 - self.momentum)
    }

    /// Takes in the mean movement in `values`, and leaves there what is to be subtracted from the weights.
    ///
    /// The momentum shrinks as a full step's `size` does, so that a lower rate holds at once.
    pub(super) fn turn_into_step(&self, values: &mut [f32], velocities: &mut [f32], size: f32, last_size: &mut f32) {
        let (rate, momentum) = (self.rate as f32, self.momentum as f32);
        let kept = if size < *last_size { momentum * size / *last_size } else { momentum };
        *last_size = size;
        for (value, velocity) in values.iter_mut().zip(velocities) {
            *velocity = flushed(kept * *velocity + *value);
            *value = rate * (*value + momentum * *velocity);
        }
    }
}

impl Optimizer {
    /// The rule that takes the gradients: itself, or under local steps the trainers'.
    pub fn inner(&self) -> Self {
        match *self {
            Self::Local(_, Inner::Muon(muon)) => Self::Muon(muon),
            Self::Local(_, Inner::StackedMuon(muon, matrix)) => Self::StackedMuon(muon, matrix),
            Self::Local(_, Inner::Adam(moments)) => {
                Self::OwnersAdam(OwnersAdam { moments, cautious: false, ..OwnersAdam::DEFAULT })
            }
            other => other,
        }
    }

    /// Its settings, if it has local steps.
    pub fn local_steps(&self) -> Option<LocalSteps> {
        if let Self::Local(local, _) = *self { Some(local) } else { None }
    }

    /// The same rule run by the trainers, if they can.
    fn with_local_steps(self, local: LocalSteps) -> Option<Self> {
        let inner = match self.inner() {
            Self::Muon(muon) => Inner::Muon(muon),
            Self::StackedMuon(muon, matrix) => Inner::StackedMuon(muon, matrix),
            Self::OwnersAdam(OwnersAdam { moments, .. }) | Self::AdamW(moments) => Inner::Adam(moments),
            other => return (!other.takes_gradients()).then_some(other),
        };
        Some(Self::Local(local, inner))
    }
}

impl Model {
    /// Its settings, if its trainers take local steps. A contribution is then how far a trainer's weights have moved from
    /// the state's, times its weight.
    pub fn local_steps(&self) -> Option<LocalSteps> {
        self.groups().iter().find_map(|group| group.optimizer.local_steps())
    }

    /// The same model with local steps, if it is trained with Muon or plain AdamW.
    pub fn with_local_steps(&self, local: LocalSteps) -> Option<Self> {
        let group =
            |it: &ParameterGroup| Some(ParameterGroup { optimizer: it.optimizer.with_local_steps(local)?, ..*it });
        Some(self.clone().with_groups(self.groups().iter().map(group).collect::<Option<_>>()?))
    }

    /// The rate from which the local steps that lead to step `number` go to that step's. It is by the present schedule, so
    /// that a new one holds from the first of them.
    pub fn rate_before(&self, number: u64) -> f64 {
        self.schedule().rate(number.saturating_sub(1).saturating_add(self.steps_before().schedule))
    }

    /// The rate of step `number`, or the highest of the local steps that lead to it.
    pub(super) fn highest_rate(&self, number: u64) -> f64 {
        self.local_steps().map_or(self.rate(number), |_| self.rate(number).max(self.rate_before(number)))
    }
}
