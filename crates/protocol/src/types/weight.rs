//! Weights: how much a batch, a contribution or a sum counts in an epoch's mean.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Format, Hash};

use super::ids::Samples;

/// What a mean gradient is multiplied by before it is summed. It is finite and not negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "f64")]
pub struct Weight(f64);

impl Eq for Weight {}

/// A number that cannot be a weight.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("a batch's weight must be a number from 0 to {most:e}, such as its count of tokens, and not {0:?}", most = Weight::MAX_IN_BATCH.0)]
pub struct BadWeight(f64);

impl Weight {
    /// The most for one batch. A gradient that is multiplied by it is still far from overflowing.
    pub const MAX_IN_BATCH: Self = Self(1e12);
    /// The most for one contribution.
    pub(crate) const MAX_IN_CONTRIBUTION: Self = Self(1e20);
    /// A gradient that is multiplied by less would lose its digits in `f32`.
    pub const LEAST: f64 = 1e-25;

    /// The weight that a trainer gives one batch. One that is too small for `f32` counts as zero.
    pub fn of_batch(weight: f64) -> Result<Self, BadWeight> {
        let valid =
            Self::try_from(weight).ok().filter(|&valid| valid <= Self::MAX_IN_BATCH).ok_or(BadWeight(weight))?;
        Ok(if weight < Self::LEAST { Self(0.0) } else { valid })
    }

    /// As a number.
    pub const fn get(self) -> f64 {
        self.0
    }

    /// What turns a sum of this weight into a mean. A sum of no weight is all zeros, and stays so.
    pub fn divisor(self) -> f32 {
        Some(self.0 as f32).filter(|&divisor| divisor > 0.0).unwrap_or(1.0)
    }
}

impl TryFrom<f64> for Weight {
    type Error = BadWeight;

    fn try_from(weight: f64) -> Result<Self, BadWeight> {
        // `abs` leaves zero with one encoding.
        (weight.is_finite() && weight >= 0.0).then_some(Self(weight.abs())).ok_or(BadWeight(weight))
    }
}

impl From<Samples> for Weight {
    fn from(samples: Samples) -> Self {
        Self(samples.0 as f64)
    }
}

/// How much went into a sum. The target counts its samples, and the mean divides by its weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amount {
    /// How many samples it has.
    pub samples: Samples,
    /// Its weight, unless each of its samples weighs 1.
    pub weight: Option<Weight>,
}

impl Amount {
    /// Its weight, given or not.
    pub fn weight(self) -> Weight {
        self.weight.unwrap_or(self.samples.into())
    }

    /// What it counts for in the mean, if it travels in a format that was named.
    pub fn discounted(self, format: Option<Format>) -> Self {
        let lowered = format.map(|format| Weight(self.weight().0 / f64::from(format.discount())));
        Self { weight: lowered.or(self.weight), ..self }
    }

    /// Makes an id that covers the samples cover the weight too. Without one it stays as stored seals have it.
    pub(crate) fn bind(self, id: Hash) -> Hash {
        self.weight.map_or(id, |weight| Hash::of_value("weighted id", &(id, weight)))
    }
}

impl From<Samples> for Amount {
    fn from(samples: Samples) -> Self {
        Self { samples, weight: None }
    }
}

/// Weights round, so peers must add them in the same order. Sums saturate, since amounts arrive from other peers.
impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let total = Weight((self.weight().0 + other.weight().0).min(f64::MAX));
        Self { samples: self.samples + other.samples, weight: self.weight.or(other.weight).map(|_| total) }
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::default(), Add::add)
    }
}
