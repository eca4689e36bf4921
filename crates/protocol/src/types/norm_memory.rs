//! What a peer remembers of its own gradients' sizes and of the swarm's. [`super::norms`] says what for.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::ids::{Epoch, Samples};
use super::norms::{MedianNorm, Norm, NormRange, Reference, Spikes};

/// A peer's usual norm is the largest of its last contributions that have so many samples between them, and of two at
/// least. Tiny batches differ greatly, and a hard example among easy ones must not be taken for a fault.
const USUAL_SAMPLES: Samples = Samples(256);
/// A trainer's [`NormRange`] covers so many stretches of samples, each as long as most trainers' usual norms cover.
const STRETCHES: usize = 8;
/// A peer that has been far over the median in so many epochs in a row is taken to be faulty, and not unlucky.
const FAULTY_STREAK: u32 = 3;
/// A streak that ends within so many epochs was a spike. Rows that are left out are tried four times.
const LONGEST_SPIKE_EPOCHS: u32 = 4;
/// A spike counts for half after so many epochs, or it would excuse faults of its size for the rest of the run.
const SPIKE_HALF_LIFE: u32 = 500;
/// A peer that has missed so many epochs no longer knows better than the trainers that it finds.
const LONG_ABSENCE: u64 = 100;
/// The stored copy is renewed after so many epochs, and when a norm in it is off by this factor.
const STORED_EPOCHS: u64 = LONG_ABSENCE / 2;
const STORED_FACTOR: f64 = 3.0;

/// The part that outlasts a restart. A peer can do without it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NormMemory {
    pub(crate) reference: Option<Reference>,
    pub(crate) spike_finder: SpikeFinder,
    /// The largest norm in each of its last stretches, the newest first.
    stretches: VecDeque<Norm>,
    /// The same for the one that it has begun, and the samples that this has.
    open_stretch: (Norm, Samples),
}

impl NormMemory {
    /// Takes the norm of a sum of its own, in a run with this `target`.
    pub(crate) fn on_measured(&mut self, norm: Norm, samples: Samples, target: Samples) {
        let (largest, count) = self.open_stretch;
        self.open_stretch = (largest.larger(norm), count + samples);
        let trainers = self.reference.map_or(1, |reference| reference.present.max(1));
        if count + samples >= USUAL_SAMPLES.max(Samples(2 * target.0 / u64::from(trainers))) {
            self.stretches.truncate(STRETCHES - 1);
            self.stretches.push_front(std::mem::take(&mut self.open_stretch).0);
        }
    }

    /// `newest` is the norm of its newest sum, if it is at work.
    pub(crate) fn range(&self, newest: Option<Norm>) -> NormRange {
        let stretches = || self.stretches.iter().copied();
        NormRange {
            least: newest.map(|newest| stretches().fold(newest, Norm::min)),
            most: (self.stretches.len() >= STRETCHES).then(|| stretches().fold(self.open_stretch.0, Norm::larger)),
        }
    }

    /// Takes the `median` with which an epoch has closed.
    pub(crate) fn on_median(&mut self, epoch: Epoch, MedianNorm { norm, trainers }: MedianNorm, factor: f64) {
        let new = Reference { norm, trainers, since: epoch, until: epoch, present: trainers };
        let is_outdated = |old: &Reference| trainers > 1 && epoch.0.abs_diff(old.until.0) > LONG_ABSENCE;
        self.reference = Some(match self.reference.filter(|old| !is_outdated(old)) {
            Some(old) if trainers > (old.trainers / 2).max(1) || norm.is_like(factor, old.norm) => {
                Reference { since: old.since, ..new }
            }
            Some(old) => Reference { until: epoch, present: trainers, ..old },
            None => new,
        });
    }

    /// Whether the copy that was `stored` would do as well after a restart.
    pub(crate) fn is_near(&self, stored: &Self) -> bool {
        let norms = |it: &Self| [it.reference.map(|it| it.norm), it.spike_finder.largest, it.range(None).most];
        let is_near = |(own, stored): (Option<Norm>, Option<Norm>)| {
            own.zip(stored).map_or(own == stored, |(own, stored)| own.is_like(STORED_FACTOR, stored))
        };
        let gist = |it: &Self| it.reference.map(|it| (it.present.checked_ilog2(), it.until.0 / STORED_EPOCHS));
        norms(self).into_iter().zip(norms(stored)).all(is_near)
            && gist(self) == gist(stored)
            && self.spike_finder.spikes().is_steady == stored.spike_finder.spikes().is_steady
    }
}

/// Finds a trainer's own spikes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SpikeFinder {
    largest: Option<Norm>,
    /// The epochs since that was set or halved.
    age: u32,
    /// For how many epochs in a row it has been far over the median. `None` until it has once been like the others.
    streak: Option<u32>,
    largest_of_streak: Option<Norm>,
}

impl SpikeFinder {
    /// Takes an epoch in which it offered something, and those of its norms that were `far` over the median.
    pub fn on_epoch(&mut self, far: impl Iterator<Item = Norm>) {
        self.age = (self.age + 1) % SPIKE_HALF_LIFE;
        if self.age == 0 {
            self.largest = self.largest.map(Norm::halved);
        }
        let larger = |one: Option<Norm>, other: Option<Norm>| one.into_iter().chain(other).reduce(Norm::larger);
        let far = far.reduce(Norm::larger);
        if far.is_some() {
            self.streak = self.streak.map(|epochs| epochs.saturating_add(1));
            self.largest_of_streak = larger(self.largest_of_streak, far);
            return;
        }
        let largest = larger(self.largest, self.largest_of_streak);
        if self.streak.is_some_and(|epochs| epochs <= LONGEST_SPIKE_EPOCHS) && largest != self.largest {
            (self.largest, self.age) = (largest, 0);
        }
        (self.streak, self.largest_of_streak) = (Some(0), None);
    }

    pub fn spikes(&self) -> Spikes {
        Spikes { largest: self.largest, is_steady: self.streak.is_some_and(|epochs| epochs < FAULTY_STREAK) }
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

    pub fn has_few_samples(&self) -> bool {
        self.0.iter().map(|&(_, samples)| samples).sum::<Samples>() < USUAL_SAMPLES
    }

    pub fn last(&self) -> Option<Norm> {
        self.0.front().map(|&(norm, _)| norm)
    }

    pub fn usual(&self) -> Option<Norm> {
        self.0.iter().map(|&(norm, _)| norm).reduce(Norm::larger)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn norm(mean: f32, weight: f32) -> Norm {
        Norm::of(mean * weight, weight).unwrap()
    }

    #[test]
    fn a_hard_example_stays_usual_for_256_samples_or_one_more_contribution() {
        let usual_after = |count, samples| {
            let mut recent = RecentNorms::default();
            recent.push(norm(50.0, 1.0), Samples(samples));
            (0..count).for_each(|_| recent.push(norm(1.0, 1.0), Samples(samples)));
            MedianNorm::single(recent.usual().unwrap()).length()
        };
        assert_eq!([usual_after(63, 4), usual_after(64, 4)], [50.0, 1.0]);
        assert_eq!([usual_after(1, 1000), usual_after(2, 1000)], [50.0, 1.0]);
    }

    #[test]
    fn a_spike_that_never_comes_again_fades() {
        let largest_after = |epochs| {
            let mut finder = SpikeFinder::default();
            (0..epochs).for_each(|epoch| finder.on_epoch((epoch == 1).then(|| norm(800.0, 1.0)).into_iter()));
            finder.spikes().largest
        };
        assert_eq!([largest_after(400), largest_after(1600)], [Some(norm(800.0, 1.0)), Some(norm(100.0, 1.0))]);
    }
}
