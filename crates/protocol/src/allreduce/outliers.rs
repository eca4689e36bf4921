//! A group leader's verdict on the contributions that it is offered. [`crate::types::norms`] has the rule.
//!
//! No verdict is final. When everybody's gradients jump at once, the first to be offered are outliers only until half of
//! the trainers have reported theirs.

use std::collections::BTreeMap;

use swarmstep_tensor::Hash;

use crate::types::charter::Charter;
use crate::types::ids::PeerKey;
use crate::types::norms::{DEFAULT_FACTOR, LIKE_SPIKES, MedianNorm, Norm, PastNorms, Spikes};
use crate::wire::message::Entry;

pub(crate) struct Outliers {
    factor: f64,
    /// Each contribution's peer and norm, by its id.
    norms: BTreeMap<Hash, (PeerKey, Norm)>,
    spikes: Vec<(PeerKey, Spikes)>,
    /// Of this group's members.
    pub own_median: Option<MedianNorm>,
    /// What the contributions are held to.
    pub median: Option<MedianNorm>,
}

impl Outliers {
    pub fn new(charter: &Charter) -> Self {
        let factor = charter.clauses.outlier_factor.unwrap_or(DEFAULT_FACTOR);
        Self { factor, norms: BTreeMap::new(), spikes: Vec::new(), own_median: None, median: None }
    }

    pub fn enter(&mut self, contribution: Hash, peer: PeerKey, norm: Norm) {
        self.norms.entry(contribution).or_insert((peer, norm));
    }

    /// Takes the members' `past` norms, the swarm's median, and the `last` epoch's.
    pub fn judge(
        &mut self,
        past: impl Iterator<Item = (PeerKey, PastNorms)> + Clone,
        swarms: Option<MedianNorm>,
        last: Option<MedianNorm>,
    ) {
        self.spikes = past.clone().map(|(peer, past)| (peer, past.spikes())).collect();
        let usual = past.filter_map(|(_, past)| past.usual());
        self.own_median = MedianNorm::of(usual.map(MedianNorm::single), last);
        self.median = MedianNorm::for_group(self.own_median, swarms);
    }

    /// The ids of the outliers.
    pub fn contributions(&self) -> impl Iterator<Item = Hash> {
        self.norms.iter().filter(|&(_, &(peer, norm))| self.rejects(peer, norm)).map(|(&id, _)| id)
    }

    /// Whether a member's next contribution is likely to be an outlier.
    pub fn expects(&self, member: &Entry) -> bool {
        member.norms.last.is_some_and(|norm| self.rejects(member.info.contact.id.key, norm))
    }

    fn rejects(&self, peer: PeerKey, norm: Norm) -> bool {
        self.median.is_some_and(|median| median.rejects(norm, self.factor) && !self.is_hard_example(peer, norm, median))
    }

    /// Whether its peer has lately been sound, and enough of the others have had spikes of about this size or more.
    fn is_hard_example(&self, peer: PeerKey, norm: Norm, median: MedianNorm) -> bool {
        let others = self.spikes.iter().filter(|(other, _)| *other != peer).filter_map(|(_, spikes)| spikes.largest);
        let alike = others.filter(|&spike| !norm.is_over(self.factor, spike)).count();
        alike >= (median.trainers() / 2).clamp(1, LIKE_SPIKES) as usize
            && self.spikes.iter().any(|(own, spikes)| *own == peer && spikes.is_steady)
    }
}
