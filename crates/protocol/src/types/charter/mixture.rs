//! The data sets that amendments have added to a job's own, and the share of the samples that each gets.
//!
//! Each has its own sample ids and its own passes, so a change to the mixture repeats no row. See journal/mixtures.md.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::Charter;
use crate::types::ids::Samples;

/// With the charter's own, which is number 0.
pub const MAX_DATA_SETS: usize = 8;
/// A sample's id is its data set's number times this, plus its row. python/swarmstep/jobs/mixture.py has it too.
pub(crate) const MAX_ROWS: u64 = 1 << 48;

/// How much of each data set is drawn, relative to the others.
pub type Weights = [u16; MAX_DATA_SETS];

/// One more data set. Only the organiser's tools and the Python package know what the hashes stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedData {
    /// From 1. No other data ever gets the same.
    pub set: u8,
    /// How many it has.
    pub rows: u64,
    /// The hash of its shards' index.
    pub index: Hash,
    /// The [digest](super::JobText::digest) of the text that says where those are.
    pub sources: Hash,
}

/// The data sets that are in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mixture {
    /// 0 where there is no such data set.
    pub(crate) rows: [u64; MAX_DATA_SETS],
    pub(crate) weights: Weights,
}

impl Mixture {
    /// Shares are counted in so many parts.
    pub(crate) const WHOLE: u64 = 1 << 24;
    /// Those of a run that has added nothing.
    pub const FIRST_WEIGHTS: Weights = [1, 0, 0, 0, 0, 0, 0, 0];

    pub(crate) fn of_one(rows: u64) -> Self {
        Self { rows: std::array::from_fn(|set| if set == 0 { rows } else { 0 }), weights: Self::FIRST_WEIGHTS }
    }

    /// The sample ids of a data set.
    pub(crate) fn ids(&self, set: usize) -> Range<u64> {
        let first = set as u64 * MAX_ROWS;
        first..first + self.rows[set]
    }

    /// The data set that has all of these ids. A stream's are of none.
    pub(crate) fn set_of(&self, ids: &Range<u64>) -> Option<usize> {
        (0..MAX_DATA_SETS).find(|&set| self.ids(set).contains(&ids.start) && ids.end <= self.ids(set).end)
    }

    /// Each one's share of the samples. The charter's own takes what another is too small for, as it suits any target.
    pub(crate) fn shares(&self, target: Samples) -> [u64; MAX_DATA_SETS] {
        let mut shares = std::array::from_fn(|set| self.wanted(set).min(self.most(set, target)));
        shares[0] = Self::WHOLE - shares[1..].iter().sum::<u64>();
        shares
    }

    /// An added data set that cannot have its share of such epochs, and the rows that it would need.
    pub fn too_small(&self, target: Samples) -> Option<(usize, u64)> {
        let set = (1..MAX_DATA_SETS).find(|&set| self.wanted(set) > self.most(set, target))?;
        let parts = u128::from(self.wanted(set)) * u128::from(Charter::fewest_dealt_rows(target));
        Some((set, parts.div_ceil(Self::WHOLE.into()) as u64))
    }

    fn wanted(&self, set: usize) -> u64 {
        let weight = |set: usize| if self.rows[set] > 0 { u64::from(self.weights[set]) } else { 0 };
        (weight(set) * Self::WHOLE).checked_div((0..MAX_DATA_SETS).map(weight).sum()).unwrap_or(0)
    }

    fn most(&self, set: usize, target: Samples) -> u64 {
        let parts = u128::from(self.rows[set]) * u128::from(Self::WHOLE);
        (parts / u128::from(Charter::fewest_dealt_rows(target).max(1))).min(Self::WHOLE.into()) as u64
    }
}
