//! Finds contributions that are far larger than the other peers', as those of a faulty graphics card are.
//!
//! Each trainer reports its contributions' norms, and its *usual* one: the largest of its recent past. A contribution is
//! an outlier if it is ten times the median of those. The median counts the contribution's own peer, so at least half of
//! the trainers are never outliers, and they can always close the epoch. See journal/faulty-gradients.md.
//!
//! A rare hard example is just as far over the median. But every trainer meets those now and then, while a fault stays with
//! its machine. So each also reports its [`Spikes`], and a contribution that is like other trainers' spikes is no outlier.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::ids::Samples;

/// How many times the median an outlier is, unless the charter says otherwise.
pub(crate) const DEFAULT_FACTOR: f64 = 10.0;
/// A peer's usual norm is the largest of its last contributions that have so many samples between them, and of two at
/// least. Tiny batches differ greatly, and a hard example among easy ones must not be taken for a fault.
const USUAL_SAMPLES: Samples = Samples(256);
/// A peer that has been far over the median in so many epochs in a row is taken to be faulty, and not unlucky.
const FAULTY_STREAK: u32 = 3;
/// A streak that ends within so many epochs was a spike. Rows that are left out are tried four times.
const LONGEST_SPIKE_EPOCHS: u32 = 4;
/// So many other trainers must have had a spike like a contribution, or half of all if that is fewer.
pub(crate) const LIKE_SPIKES: u32 = 3;

/// A gradient's size, by two measures. A sum grows with its weight where the samples agree, and with the weight's square
/// root where they are noise, so an honest contribution of any weight is like the others by one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Norm {
    /// The bits of an `f32` that is not negative, which sort as it does.
    per_weight: u32,
    per_root_weight: u32,
}

impl Norm {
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

    fn max(self, other: Self) -> Self {
        Self {
            per_weight: self.per_weight.max(other.per_weight),
            per_root_weight: self.per_root_weight.max(other.per_root_weight),
        }
    }
}

/// What a member tells its group's leader of its gradients' sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NormReport {
    /// For each of its contributions to this epoch.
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
}

impl PastNorms {
    /// `None` unless it is at work, lest the others be held to a peer that will not make up for them.
    pub(crate) fn usual(self) -> Option<Norm> {
        match self {
            Self::Unknown => None,
            Self::Usual(usual) => Some(usual),
            Self::WithSpikes(usual, _) => usual,
        }
    }

    pub(crate) fn spikes(self) -> Spikes {
        if let Self::WithSpikes(_, spikes) = self { spikes } else { Spikes::default() }
    }
}

/// A spike is a contribution that was far over its epoch's median, from a trainer that was like the others before and after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spikes {
    /// The largest of this life.
    pub largest: Option<Norm>,
    /// Whether it was like the others so lately that what it offers now could be one.
    pub is_steady: bool,
}

/// Finds a trainer's own spikes.
#[derive(Default)]
pub(crate) struct SpikeFinder {
    largest: Option<Norm>,
    /// For how many epochs in a row it has been far over the median. `None` until it has once been like the others.
    streak: Option<u32>,
    largest_of_streak: Option<Norm>,
}

impl SpikeFinder {
    /// Takes an epoch in which it offered something, and those of its norms that were `far` over the median.
    pub fn on_epoch(&mut self, far: impl Iterator<Item = Norm>) {
        let larger = |one: Option<Norm>, other: Option<Norm>| one.into_iter().chain(other).reduce(Norm::max);
        let far = far.reduce(Norm::max);
        if far.is_some() {
            self.streak = self.streak.map(|epochs| epochs.saturating_add(1));
            self.largest_of_streak = larger(self.largest_of_streak, far);
            return;
        }
        if self.streak.is_some_and(|epochs| epochs <= LONGEST_SPIKE_EPOCHS) {
            self.largest = larger(self.largest, self.largest_of_streak);
        }
        (self.streak, self.largest_of_streak) = (Some(0), None);
    }

    pub fn spikes(&self) -> Spikes {
        Spikes { largest: self.largest, is_steady: self.streak.is_some_and(|epochs| epochs < FAULTY_STREAK) }
    }
}

/// The median of some trainers' usual norms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MedianNorm {
    norm: Norm,
    trainers: u32,
}

impl MedianNorm {
    /// The Euclidean length of a mean gradient.
    pub(crate) fn length(self) -> f32 {
        f32::from_bits(self.norm.per_weight)
    }

    pub(crate) fn trainers(self) -> u32 {
        self.trainers
    }

    /// One trainer's.
    pub(crate) fn single(usual: Norm) -> Self {
        Self { norm: usual, trainers: 1 }
    }

    /// The median of medians, each counted once for each of its trainers. The `last` epoch's breaks a tie, so that of
    /// two trainers the one that has changed is doubted. Without it the smaller wins, which does less harm.
    pub(crate) fn of(parts: impl Iterator<Item = Self>, last: Option<Self>) -> Option<Self> {
        let mut parts: Vec<Self> = parts.collect();
        let trainers: u64 = parts.iter().map(|part| u64::from(part.trainers)).sum();
        let tie_breaker = last.filter(|_| trainers > 0 && trainers.is_multiple_of(2));
        parts.extend(tie_breaker.map(|last| Self::single(last.norm)));
        let votes = trainers + u64::from(tie_breaker.is_some());
        let mut median = |measure: fn(Norm) -> u32| {
            parts.sort_unstable_by_key(|part| measure(part.norm));
            let mut below = 0;
            let middle = parts.iter().find(|part| {
                below += u64::from(part.trainers);
                2 * below >= votes
            });
            middle.map(|part| measure(part.norm))
        };
        let norm = Norm { per_weight: median(|it| it.per_weight)?, per_root_weight: median(|it| it.per_root_weight)? };
        Some(Self { norm, trainers: u32::try_from(trainers).unwrap_or(u32::MAX) })
    }

    /// What a group goes by: its own median, which is newer, unless most of the swarm's trainers are in other groups.
    pub(crate) fn for_group(own: Option<Self>, swarms: Option<Self>) -> Option<Self> {
        swarms.filter(|swarms| swarms.trainers / 2 >= own.map_or(0, |own| own.trainers)).or(own)
    }

    /// Whether `norm` is over `factor` times this, by both measures.
    pub(crate) fn rejects(self, norm: Norm, factor: f64) -> bool {
        norm.is_over(factor, self.norm)
    }
}

/// The norms of one peer's recent contributions, the newest first.
#[derive(Default)]
pub(crate) struct RecentNorms(VecDeque<(Norm, Samples)>);

impl RecentNorms {
    pub fn push(&mut self, norm: Norm, samples: Samples) {
        self.0.push_front((norm, samples));
        let mut newer = Samples(0);
        let needed = self.0.iter().take_while(|(_, samples)| {
            let is_needed = newer < USUAL_SAMPLES;
            newer += *samples;
            is_needed
        });
        self.0.truncate(needed.count().max(2));
    }

    pub fn last(&self) -> Option<Norm> {
        self.0.front().map(|&(norm, _)| norm)
    }

    pub fn usual(&self) -> Option<Norm> {
        self.0.iter().map(|&(norm, _)| norm).reduce(Norm::max)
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

    #[test]
    fn a_group_with_few_trainers_goes_by_the_swarms_median() {
        let median =
            |means: &[f32]| MedianNorm::of(means.iter().map(|&mean| MedianNorm::single(norm(mean, 1.0))), None);
        let (lonely, crowded) = (median(&[900.0]), median(&[1.0, 1.0, 2.0]));
        let swarms = MedianNorm::of(lonely.into_iter().chain(crowded), None);
        assert!(MedianNorm::for_group(lonely, swarms).unwrap().rejects(norm(900.0, 1.0), DEFAULT_FACTOR));
        assert_eq!(MedianNorm::for_group(crowded, swarms), crowded);
    }

    #[test]
    fn a_hard_example_stays_usual_for_256_samples_or_one_more_contribution() {
        let usual_after = |count, samples| {
            let mut recent = RecentNorms::default();
            recent.push(norm(50.0, 1.0), Samples(samples));
            (0..count).for_each(|_| recent.push(norm(1.0, 1.0), Samples(samples)));
            f32::from_bits(recent.usual().unwrap().per_weight)
        };
        assert_eq!([usual_after(63, 4), usual_after(64, 4)], [50.0, 1.0]);
        assert_eq!([usual_after(1, 1000), usual_after(2, 1000)], [50.0, 1.0]);
    }

    #[test]
    fn a_usual_norm_without_spikes_is_encoded_as_version_3000_has_it() {
        for (past, old) in [(PastNorms::Unknown, None), (PastNorms::Usual(norm(1.0, 4.0)), Some(norm(1.0, 4.0)))] {
            assert_eq!(postcard::to_stdvec(&past), postcard::to_stdvec(&old));
        }
    }

    proptest! {
        #[test]
        fn at_most_half_of_the_trainers_are_outliers(sums in vec((-12.0..12.0f32, 1.0..1e6f32), 1..40)) {
            let norms: Vec<Norm> = sums.iter().map(|&(power, weight)| norm(10f32.powf(power), weight)).collect();
            prop_assert!(2 * outliers(&norms).len() <= norms.len());
        }
    }
}
