//! Puts the [norms](super::norms) of all the swarm's trainers together, into one standard for every group.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::norms::{LIKE_SPIKES, MedianNorm, Norm, PastNorms, Reference};
use super::time::{Time, ms};

/// One of them may be that of the trainer who is judged.
const KEPT_SPIKES: usize = LIKE_SPIKES as usize + 1;
/// For so long after a round's first norm, the last epoch's trainers who have yet to report are taken to be sound. Else a
/// faulty one that is quick could close the epoch as its only trainer.
const ABSENCE_PATIENCE: Duration = ms(10_000);

/// What some peers have reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// For each trainer that is at work.
    usual: Vec<Norm>,
    /// Likewise. See [`NormRange`](super::norms::NormRange).
    least: Vec<Norm>,
    /// The largest spikes, each of another trainer.
    spikes: Vec<Norm>,
    /// The norm of whoever has followed the run for longest, and the newest count of its trainers.
    reference: Option<Reference>,
}

/// What contributions are held to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standard {
    /// Of the trainers' usual norms.
    pub median: MedianNorm,
    /// Half of the trainers have long had at least this.
    least: Option<Norm>,
    /// See [`Census::spikes`].
    spikes: Vec<Norm>,
}

impl Census {
    pub(crate) fn of(peers: impl Iterator<Item = PastNorms>) -> Self {
        let mut census = Self::default();
        for past in peers {
            let (usual, least, spike) = (past.usual(), past.range().least, past.spikes().largest);
            census.add(usual.as_slice(), least.as_slice(), spike.as_slice(), past.reference());
        }
        census
    }

    pub(crate) fn of_groups<'a>(groups: impl Iterator<Item = &'a Self>) -> Self {
        let mut census = Self::default();
        groups.for_each(|group| census.add(&group.usual, &group.least, &group.spikes, group.reference));
        census
    }

    fn add(&mut self, usual: &[Norm], least: &[Norm], spikes: &[Norm], reference: Option<Reference>) {
        self.usual.extend(usual);
        self.least.extend(least);
        self.spikes.extend(spikes);
        self.spikes.sort_unstable_by_key(|&spike| Reverse(spike));
        self.spikes.truncate(KEPT_SPIKES);
        self.reference = self.reference.into_iter().chain(reference).reduce(|one, other| {
            let eldest = std::cmp::min_by_key(one, other, |it| (it.since, Reverse(it.until)));
            let (until, present) = (one.until, one.present).max((other.until, other.present));
            Reference { until, present, ..eldest }
        });
    }

    pub(crate) fn is_well_formed(&self, most_peers: usize) -> bool {
        self.usual.len().max(self.least.len()) <= most_peers && self.spikes.len() <= KEPT_SPIKES
    }

    /// There is none until a trainer has reported. `first_norm_at` is when that was, and is set here.
    pub(crate) fn standard(&self, now: Time, first_norm_at: &mut Option<Time>) -> Option<Standard> {
        let trainers = Some(self.usual.len()).filter(|&count| count > 0)?;
        let awaited = self.reference.filter(|_| now - *first_norm_at.get_or_insert(now) < ABSENCE_PATIENCE);
        let absent = awaited.map_or(0, |it| (it.present as usize).saturating_sub(trainers).min(trainers + 1));
        let sound = self.reference.map(|reference| reference.norm);
        let norm = Norm::median(self.usual.iter().copied().chain(sound.into_iter().cycle().take(absent)), sound)?;
        let least = Norm::median(self.least.iter().copied(), sound);
        Some(Standard { least, ..self.standard_by(MedianNorm { norm, trainers: trainers as u32 }) })
    }

    /// The standard with this `median`, which leaves out no gradient for being too small.
    pub(crate) fn standard_by(&self, median: MedianNorm) -> Standard {
        Standard { median, least: None, spikes: self.spikes.clone() }
    }
}

impl Standard {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.spikes.len() <= KEPT_SPIKES
    }

    /// Whether a contribution is left out that has this `norm`, and comes from a trainer with this `past`.
    pub(crate) fn rejects(&self, norm: Norm, past: PastNorms, factor: f64) -> bool {
        self.median.rejects(norm, factor) && !self.is_hard_example(norm, past, factor)
            || self.is_too_small(past, factor)
    }

    /// Whether its trainer has lately been sound, and enough of the others have had spikes of about this size or more.
    fn is_hard_example(&self, norm: Norm, past: PastNorms, factor: f64) -> bool {
        let alike = |spikes: &[Norm]| spikes.iter().filter(|&&spike| !norm.is_over(factor, spike)).count();
        let needed = (self.median.trainers / 2).clamp(1, LIKE_SPIKES) as usize;
        past.spikes().is_steady && alike(&self.spikes) >= needed + alike(past.spikes().largest.as_slice())
    }

    /// Whether all of a trainer's gradients have long been far smaller than most others' ever were. Such gradients only
    /// dilute the mean, and easy data gives them too, so the factor is squared. The median trainer's are never too small.
    fn is_too_small(&self, past: PastNorms, factor: f64) -> bool {
        let factor = factor * factor;
        self.least.zip(past.range().most).is_some_and(|(least, most)| least.is_over(factor, most))
            && past.usual().is_none_or(|usual| self.median.norm.is_over(factor, usual))
    }
}
