//! Counts the batches that were computed and went into no epoch, by their reasons.

use std::ops::{Add, Index};

use serde::{Deserialize, Serialize};

use crate::types::contribution::{Contribution, Unsound};
use crate::types::ids::{Epoch, PeerKey};
use crate::types::seal::{Seal, Update};

/// Why a batch went into no epoch. A trainer finds most of these itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DropReason {
    /// Its gradient or its loss was NaN or infinite.
    NotFinite,
    /// Its gradient was over the charter's limit.
    TooLarge,
    /// The loop had computed no gradient.
    NoGradient,
    /// A loss scaler overflowed, or may have left the gradient scaled.
    Scaler,
    /// The loop had changed the parameters.
    ParametersChanged,
    /// The sampler could not tell which rows it had.
    RowsUnknown,
    /// Its losses were weighed as parts of one batch and were not, or the other way round.
    MixedLosses,
    /// An error or an interrupt cut its step short, or the wait before it.
    Interrupted,
    /// The epoch had its rows or its very gradient already.
    Repeated,
    /// Its epoch closed without it.
    MissedEpoch,
}

impl DropReason {
    /// Every reason.
    pub const ALL: [Self; 10] = [
        Self::NotFinite,
        Self::TooLarge,
        Self::NoGradient,
        Self::Scaler,
        Self::ParametersChanged,
        Self::RowsUnknown,
        Self::MixedLosses,
        Self::Interrupted,
        Self::Repeated,
        Self::MissedEpoch,
    ];
}

impl From<Unsound> for DropReason {
    fn from(unsound: Unsound) -> Self {
        match unsound {
            Unsound::NotFinite => Self::NotFinite,
            Unsound::TooLarge => Self::TooLarge,
        }
    }
}

/// How many batches were dropped for each reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Drops([u64; DropReason::ALL.len()]);

impl Drops {
    /// Counts one more.
    pub fn count(&mut self, reason: DropReason) {
        self.0[reason as usize] += 1;
    }

    /// How many there are in all.
    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }
}

impl Index<DropReason> for Drops {
    type Output = u64;

    fn index(&self, reason: DropReason) -> &u64 {
        &self.0[reason as usize]
    }
}

impl Add for Drops {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }
}

/// The batches that wait for their epochs' seals, each as its tag and one of its sample ids.
#[derive(Default)]
pub(crate) struct Unsealed(Vec<(Epoch, u64)>);

impl Unsealed {
    pub fn push(&mut self, tag: Epoch, sample: u64) {
        self.0.push((tag, sample));
    }

    /// Forgets the batches that the trainer has taken out of a contribution, and so has counted itself.
    pub fn forget_left_out(&mut self, cut: &Contribution, revised: &Contribution) {
        self.0.retain(|&(tag, sample)| tag != cut.epoch || !has_sample(cut, sample) || has_sample(revised, sample));
    }

    /// Forgets the batches that can no longer count once peer `me` is at `tip`, and counts those that did not.
    ///
    /// Of an epoch that it has jumped over it cannot know that, so it takes its `offers` to have counted.
    pub fn settle<'a>(
        &mut self,
        tip: &'a Seal,
        me: PeerKey,
        offers: impl Iterator<Item = &'a Contribution>,
        drops: &mut Drops,
    ) {
        let sealed = tip.update.iter().flat_map(Update::contributions).filter(|one| one.contributor == me);
        let counted: Vec<_> = sealed.chain(offers.filter(|offer| offer.epoch < tip.epoch)).collect();
        let open = tip.epoch.next()..=tip.epoch.next().next();
        for (tag, sample) in self.0.extract_if(.., |(tag, _)| !open.contains(tag)) {
            if !counted.iter().any(|one| one.epoch == tag && has_sample(one, sample)) {
                drops.count(DropReason::MissedEpoch);
            }
        }
    }
}

fn has_sample(contribution: &Contribution, sample: u64) -> bool {
    let at = contribution.spans.partition_point(|span| span.samples.end <= sample);
    contribution.spans.get(at).is_some_and(|span| span.samples.contains(&sample))
}
