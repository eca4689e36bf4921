//! Finds contributions that are far larger than the other peers', as those of a faulty graphics card are.
//!
//! Each trainer reports its contributions' norms, and its *usual* one: the largest of its recent past. A contribution is
//! an outlier if it is ten times the median of those. The median counts the contribution's own peer, so at least half of
//! the trainers are never outliers, and they can always close the epoch. See journal/faulty-gradients.md.
//!
//! A rare hard example is just as far over the median. But every trainer meets those now and then, while a fault stays with
//! its machine. So each also reports its [`Spikes`], and a contribution that is like other trainers' spikes is no outlier.
//!
//! All this is a guess, for want of a proof. A contribution that its trainer has [proved](crate::Event::Proved) is reported
//! with no norm, and so counts whatever its size. See journal/proving-gradients.md.
//!
//! This file has what one peer reports. [`super::census`] puts all peers' reports together.

use serde::{Deserialize, Serialize};

use super::ids::Epoch;

/// How many times the median an outlier is, unless the charter says otherwise.
pub(crate) const DEFAULT_FACTOR: f64 = 10.0;
/// What a doubling adds to the bits of an `f32`, which are about its logarithm.
const DOUBLING: u32 = 1 << 23;
/// So many other trainers must have had a spike like a contribution, or half of all if that is fewer.
pub(crate) const LIKE_SPIKES: u32 = 3;

/// A gradient's size, by two measures. A sum grows with its weight where the samples agree, and with the weight's square
/// root where they are noise, so an honest contribution of any weight is like the others by one of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Norm {
    /// The bits of an `f32` that is not negative, which sort as it does.
    pub(crate) per_weight: u32,
    pub(crate) per_root_weight: u32,
}

impl Norm {
    pub(crate) const ZERO: Self = Self { per_weight: 0, per_root_weight: 0 };

    /// The norm of a sum that has this Euclidean `length` and this `weight`. A sum of zeros has none, since it says
    /// nothing of how large a gradient should be.
    pub(crate) fn of(length: f32, weight: f32) -> Option<Self> {
        let (per_weight, per_root_weight) = ((length / weight).to_bits(), (length / weight.sqrt()).to_bits());
        (length > 0.0 && weight > 0.0).then_some(Self { per_weight, per_root_weight })
    }

    /// Whether this is over `factor` times `other`, by both measures.
    pub(crate) fn is_over(self, factor: f64, other: Self) -> bool {
        let is_over = |own, other| f64::from(f32::from_bits(own)) > factor * f64::from(f32::from_bits(other));
        is_over(self.per_weight, other.per_weight) && is_over(self.per_root_weight, other.per_root_weight)
    }

    /// Whether neither is over `factor` times the other.
    pub(crate) fn is_like(self, factor: f64, other: Self) -> bool {
        !self.is_over(factor, other) && !other.is_over(factor, self)
    }

    /// Its order of magnitude, in powers of four.
    pub(crate) fn magnitude(self) -> u32 {
        self.per_weight / (2 * DOUBLING)
    }

    pub(crate) fn halved(self) -> Self {
        let [per_weight, per_root_weight] =
            [self.per_weight, self.per_root_weight].map(|it| it.saturating_sub(DOUBLING));
        Self { per_weight, per_root_weight }
    }

    /// The median by each measure. Of two in the middle it is the smaller, which does less harm if it is wrong, unless
    /// the larger is clearly nearer to the `tie_breaker`.
    pub(crate) fn median(norms: impl Iterator<Item = Self> + Clone, tie_breaker: Option<Self>) -> Option<Self> {
        let median = |measure: fn(Self) -> u32| {
            let mut all = Vec::from_iter(norms.clone().map(measure));
            all.sort_unstable();
            let (lower, upper) = (all[all.len().checked_sub(1)? / 2], all[all.len() / 2]);
            let prefers_upper = |it: u32| it.abs_diff(upper).saturating_add(2 * DOUBLING) < it.abs_diff(lower);
            Some(if tie_breaker.map(measure).is_some_and(prefers_upper) { upper } else { lower })
        };
        Some(Self { per_weight: median(|it| it.per_weight)?, per_root_weight: median(|it| it.per_root_weight)? })
    }

    /// The larger by each measure.
    pub(crate) fn larger(self, other: Self) -> Self {
        Self {
            per_weight: self.per_weight.max(other.per_weight),
            per_root_weight: self.per_root_weight.max(other.per_root_weight),
        }
    }
}

/// What a member tells its group's leader of its gradients' sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NormReport {
    /// For each of its contributions to this epoch. One that is proved has none.
    pub offered: Vec<Option<Norm>>,
    /// Of its newest contribution to any epoch. While that is an outlier, the forecast does not count on this peer.
    pub last: Option<Norm>,
    /// Of its earlier contributions.
    pub past: PastNorms,
}

/// A trainer's usual norm, and its spikes. A variant's place is its tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PastNorms {
    /// Neither.
    #[default]
    Unknown,
    /// All that version 3000 can say.
    Usual(Norm),
    /// Since version 3001.
    WithSpikes(Option<Norm>, Spikes),
    /// Since version 3002.
    WithRange(Option<Norm>, Spikes, NormRange, Option<Reference>),
}

/// Between what bounds a trainer's usual norm has long been. Sums of zeros count here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NormRange {
    /// `None` unless it is at work.
    pub least: Option<Norm>,
    /// `None` until it has computed so many samples that no hard example is likely to have passed it by.
    pub most: Option<Norm>,
}

/// The norm that a peer takes sound gradients to have. It is the last epoch's median, unless that jumped while half of
/// the trainers were away: those who stayed may be the faulty ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    pub norm: Norm,
    /// Of how many trainers that was the median.
    pub trainers: u32,
    /// The first and the last epoch of the time in which this peer has followed the medians.
    pub since: Epoch,
    pub until: Epoch,
    /// How many trainers that last epoch had.
    pub present: u32,
}

impl PastNorms {
    /// `None` unless it is at work, lest the others be held to a peer that will not make up for them.
    pub(crate) fn usual(self) -> Option<Norm> {
        match self {
            Self::Unknown => None,
            Self::Usual(usual) => Some(usual),
            Self::WithSpikes(usual, _) | Self::WithRange(usual, ..) => usual,
        }
    }

    pub(crate) fn spikes(self) -> Spikes {
        if let Self::WithSpikes(_, spikes) | Self::WithRange(_, spikes, ..) = self { spikes } else { Spikes::default() }
    }

    pub(crate) fn range(self) -> NormRange {
        if let Self::WithRange(_, _, range, _) = self { range } else { NormRange::default() }
    }

    pub(crate) fn reference(self) -> Option<Reference> {
        if let Self::WithRange(.., reference) = self { reference } else { None }
    }
}

/// A spike is a contribution that was far over its epoch's median, from a trainer that was like the others before and after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spikes {
    /// The largest. Old ones count for less.
    pub largest: Option<Norm>,
    /// Whether it was like the others so lately that what it offers now could be one.
    pub is_steady: bool,
}

/// The median of some trainers' usual norms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MedianNorm {
    pub(crate) norm: Norm,
    pub(crate) trainers: u32,
}

impl MedianNorm {
    /// The Euclidean length of a mean gradient.
    pub(crate) fn length(self) -> f32 {
        f32::from_bits(self.norm.per_weight)
    }

    /// Whether `norm` is over `factor` times this, by both measures.
    pub(crate) fn rejects(self, norm: Norm, factor: f64) -> bool {
        norm.is_over(factor, self.norm)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn norm(mean: f32, weight: f32) -> Norm {
        Norm::of(mean * weight, weight).unwrap()
    }

    fn outliers(norms: &[Norm]) -> Vec<usize> {
        let median = MedianNorm::of(norms.iter().copied().map(MedianNorm::single), None).unwrap();
        (0..norms.len()).filter(|&at| median.rejects(norms[at], DEFAULT_FACTOR)).collect()
    }

    #[test]
    fn a_gradient_far_larger_than_the_others_is_an_outlier_even_among_two() {
        assert_eq!(outliers(&[1.0, 2.0, 900.0, 0.5, 8.0, 30.0].map(|mean| norm(mean, 16.0))), [2, 5]);
        assert_eq!(outliers(&[1.0, 900.0].map(|mean| norm(mean, 16.0))), [1]);
    }

    #[test]
    fn one_sample_among_large_sums_of_noise_is_no_outlier_and_nor_is_a_large_sum_among_single_samples() {
        assert_eq!(outliers(&[norm(1.0, 1.0), norm(0.01, 10_000.0), norm(0.01, 10_000.0)]), [0; 0]);
        assert_eq!(outliers(&[norm(1.0, 10_000.0), norm(1.0, 1.0), norm(1.0, 1.0)]), [0; 0]);
    }

    proptest! {
        #[test]
        fn at_most_half_of_the_trainers_are_outliers(sums in vec((-12.0..12.0f32, 1.0..1e6f32), 1..40)) {
            let norms: Vec<Norm> = sums.iter().map(|&(power, weight)| norm(10f32.powf(power), weight)).collect();
            prop_assert!(2 * outliers(&norms).len() <= norms.len());
        }
    }
}
