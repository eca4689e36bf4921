//! A group host's verdict on the contributions that it is offered. [`crate::norms`] has the rule.
//!
//! No verdict is final. When everybody's gradients jump at once, the first to be offered are outliers only until half of
//! the trainers have reported theirs.

use std::collections::BTreeMap;

use swarmstep_tensor::Hash;

use crate::norms::{MedianNorm, Norm, NormReport};

#[derive(Default)]
pub(super) struct Outliers {
    /// By the contribution's id.
    norms: BTreeMap<Hash, Norm>,
    /// Of this group's members.
    pub own_median: Option<MedianNorm>,
    /// What the contributions are held to.
    median: Option<MedianNorm>,
}

impl Outliers {
    pub fn enter(&mut self, contribution: Hash, norm: Norm) {
        self.norms.entry(contribution).or_insert(norm);
    }

    /// Takes the members' `usual` norms, and the swarm's median.
    pub fn judge(&mut self, usual: impl Iterator<Item = Norm>, swarms: Option<MedianNorm>) {
        self.own_median = MedianNorm::of(usual.map(MedianNorm::single));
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
        self.median.is_some_and(|median| median.rejects(norm))
    }
}
