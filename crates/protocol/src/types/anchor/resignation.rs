//! A voter's signed word that it gives up its place, and the set of those that a peer knows of.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::Voters;
use crate::types::ids::{PeerId, PeerKey};
use crate::types::keys::Signature;
use crate::types::plan::Plan;
use crate::types::time::Time;

/// A voter's signed word that it may be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resignation {
    /// It holds for this one life of the voter, and not once that has been started again.
    pub id: PeerId,
    /// On that and the last handover, so that it cannot cost a place that the voter has been given since.
    pub signature: Signature,
}

/// Those that a peer knows of since the last handover, each with when it learned of it. Voters and their leader repeat
/// them to each other, so they outlast those who signed them, and the leader too.
#[derive(Default)]
pub(crate) struct Resignations {
    handover: Option<Hash>,
    known: BTreeMap<PeerKey, (Resignation, Time)>,
}

impl Resignations {
    /// Whether this voter has resigned.
    pub fn has(&self, peer: &PeerKey) -> bool {
        self.known.contains_key(peer)
    }

    /// For how long this voter has been known to have resigned.
    pub fn age(&self, now: Time, peer: &PeerKey) -> Option<Duration> {
        self.known.get(peer).map(|(_, at)| now - *at)
    }

    /// When it learned of the resignation since which the other `voters` in a roster have been no quorum, if they are none.
    pub fn short_since(&self, voters: &Voters, plan: &Plan) -> Option<Time> {
        let staying = voters.list().iter().filter(|voter| voter.is_in(plan) && !self.has(&voter.peer)).count();
        let mut times = Vec::from_iter(self.known.values().map(|(_, at)| *at));
        times.sort_unstable();
        times.into_iter().rev().take(voters.quorum().saturating_sub(staying)).min()
    }

    /// Adds one whose signature has been checked.
    pub fn insert(&mut self, resignation: Resignation, now: Time) {
        self.known.insert(resignation.id.key, (resignation, now));
    }

    pub fn list(&self) -> Vec<Resignation> {
        self.known.values().map(|(resignation, _)| *resignation).collect()
    }

    /// Forgets those from before this handover.
    pub(crate) fn keep_since(&mut self, handover: Hash) {
        if self.handover.replace(handover) != Some(handover) {
            self.known.clear();
        }
    }

    /// Forgets those of voters who are in the roster in another life.
    pub(crate) fn keep_current(&mut self, me: PeerId, plan: &Plan) {
        let is_current = |id: PeerId| id == me || plan.info_of(&id.key).is_none_or(|info| info.contact.id == id);
        self.known.retain(|_, (resignation, _)| is_current(resignation.id));
    }
}
