//! A group leader's verdict on the contributions that it is offered. [`crate::types::norms`] has the rule.
//!
//! No verdict is final. When everybody's gradients jump at once, the first to be offered are outliers only until half of
//! the trainers have reported theirs.

use std::collections::BTreeMap;

use swarmstep_tensor::Hash;

use crate::types::charter::Charter;
use crate::types::norms::{DEFAULT_FACTOR, MedianNorm, Norm, NormReport};

pub(crate) struct Outliers {
    factor: f64,
    /// By the contribution's id.
    norms: BTreeMap<Hash, Norm>,
    /// Of this group's members.
    pub own_median: Option<MedianNorm>,
    /// What the contributions are held to.
    pub median: Option<MedianNorm>,
}

impl Outliers {
    pub fn new(charter: &Charter) -> Self {
        let factor = charter.clauses.outlier_factor.unwrap_or(DEFAULT_FACTOR);
        Self { factor, norms: BTreeMap::new(), own_median: None, median: None }
    }

    pub fn enter(&mut self, contribution: Hash, norm: Norm) {
        self.norms.entry(contribution).or_insert(norm);
    }

    /// Takes the members' `usual` norms, the swarm's median, and the `last` epoch's.
    pub fn judge(&mut self, usual: impl Iterator<Item = Norm>, swarms: Option<MedianNorm>, last: Option<MedianNorm>) {
        self.own_median = MedianNorm::of(usual.map(MedianNorm::single), last);
        self.median = MedianNorm::for_group(self.own_median, swarms);
    }

    /// The ids of the outliers.
    pub fn contributions(&self) -> impl Iterator<Item = Hash> {
        self.norms.iter().filter(|&(_, &norm)| self.rejects(norm)).map(|(&id, _)| id)
    }

    /// Whether a member's next contribution is likely to be an outlier.
    pub fn expects(&self, report: &NormReport) -> bool {
        report.last.is_some_and(|norm| self.rejects(norm))
    }

    fn rejects(&self, norm: Norm) -> bool {
        self.median.is_some_and(|median| median.rejects(norm, self.factor))
    }
}
