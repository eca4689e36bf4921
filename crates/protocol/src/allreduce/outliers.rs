//! A group leader's verdict on the contributions that it is offered. [`crate::types::norms`] has the rule.
//!
//! No verdict is final. When everybody's gradients jump at once, the first to be offered are outliers only until half of
//! the trainers have reported theirs.

use std::collections::BTreeMap;

use swarmstep_tensor::Hash;

use super::group_leader::Word;
use crate::runtime::context::Context;
use crate::types::census::{Census, Standard};
use crate::types::charter::Charter;
use crate::types::ids::PeerKey;
use crate::types::norms::{DEFAULT_FACTOR, MedianNorm, Norm, PastNorms};
use crate::types::time::Time;
use crate::wire::message::Entry;

#[derive(Default)]
pub(crate) struct Outliers {
    factor: f64,
    /// Each contribution's peer and norm, by its id.
    norms: BTreeMap<Hash, (PeerKey, Norm)>,
    /// Of those members that have any.
    past: BTreeMap<PeerKey, PastNorms>,
    first_norm_at: Option<Time>,
    /// Of this group's members.
    pub census: Census,
    /// The same before version 3002.
    pub own_median: Option<MedianNorm>,
    standard: Option<Standard>,
}

impl Outliers {
    pub fn new(charter: &Charter) -> Self {
        Self { factor: charter.clauses.outlier_factor.unwrap_or(DEFAULT_FACTOR), ..Self::default() }
    }

    pub fn enter(&mut self, contribution: Hash, peer: PeerKey, norm: Norm) {
        self.norms.entry(contribution).or_insert((peer, norm));
    }

    /// Takes the members' `past` norms, and what the swarm's leader says of everybody's.
    pub fn judge(&mut self, cx: &Context, past: impl Iterator<Item = (PeerKey, PastNorms)>, word: &Word) {
        self.past = past.filter(|(_, past)| *past != PastNorms::Unknown).collect();
        self.census = Census::of(self.past.values().copied());
        self.standard = if cx.charter.speaks_3002() {
            word.standard.cloned().or_else(|| self.census.standard(cx.now, &mut self.first_norm_at))
        } else {
            let usual = self.past.values().filter_map(|past| past.usual());
            self.own_median = MedianNorm::of(usual.map(MedianNorm::single), word.last_median_norm);
            MedianNorm::for_group(self.own_median, word.median_norm).map(|median| self.census.standard_by(median))
        };
    }

    /// What the contributions are held to.
    pub fn median(&self) -> Option<MedianNorm> {
        self.standard.as_ref().map(|standard| standard.median)
    }

    /// The ids of the outliers.
    pub fn contributions(&self) -> impl Iterator<Item = Hash> {
        self.norms.iter().filter(|&(_, &(peer, norm))| self.rejects(peer, norm)).map(|(&id, _)| id)
    }

    /// Whether a member's next contribution is likely to be an outlier.
    pub fn expects(&self, member: &Entry) -> bool {
        self.rejects(member.info.contact.id.key, member.norms.last.unwrap_or(Norm::ZERO))
    }

    fn rejects(&self, peer: PeerKey, norm: Norm) -> bool {
        let past = || self.past.get(&peer).copied().unwrap_or_default();
        self.standard.as_ref().is_some_and(|standard| standard.rejects(norm, past(), self.factor))
    }
}
