//! What one peer knows of who belongs: the revocations, and the passes that it has seen.

use std::collections::{BTreeMap, VecDeque};

use swarmstep_protocol::PeerKey;
use swarmstep_tensor::Hash;

use crate::charter::Run;
use crate::key::VolunteerKey;
use crate::pass::Pass;
use crate::revocation::Revocation;

/// How many passes are kept. The oldest go first.
pub const MAX_ACQUAINTANCES: usize = 16_384;

/// Judges passes for one run.
pub struct Gate {
    run: Run,
    /// Only the organiser can add to these, which is their bound.
    revocations: BTreeMap<VolunteerKey, Revocation>,
    summary: Hash,
    /// Each admits its key, unless revoked.
    passes: BTreeMap<PeerKey, Pass>,
    oldest_first: VecDeque<PeerKey>,
}

/// Why a peer is not let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum Denial {
    #[error("it has no invitation to this run")]
    NotInvited,
    #[error("its invitation has been revoked")]
    Revoked(Revocation),
}

/// A revocation that the run's organiser did not sign.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it sent a forged revocation")]
pub struct Forged;

impl Gate {
    /// One that has seen nothing yet.
    pub fn new(run: Run) -> Self {
        let (revocations, passes, oldest_first) = Default::default();
        Self { run, revocations, summary: Hash::default(), passes, oldest_first }
    }

    /// The run.
    pub fn run(&self) -> &Run {
        &self.run
    }

    /// Judges the pass shown by `peer`, whose key the connection has proved.
    pub fn judge(&self, peer: &PeerKey, pass: &Pass) -> Result<(), Denial> {
        if self.passes.get(peer) != Some(pass) && !pass.admits(&self.run, peer) {
            return Err(Denial::NotInvited);
        }
        self.revocation_of(&pass.volunteer.key).map_or(Ok(()), |proof| Err(Denial::Revoked(proof)))
    }

    /// Remembers a pass that a third party handed on, if it is genuine and its peer is unknown. Says whether it did.
    pub fn hear_of(&mut self, pass: Pass) -> bool {
        let news = !self.passes.contains_key(&pass.peer) && pass.is_genuine(&self.run);
        if news {
            self.remember(pass);
        }
        news
    }

    /// Remembers a pass that has been judged, in this life of the peer or an earlier one.
    pub fn remember(&mut self, pass: Pass) {
        let peer = pass.peer;
        if self.passes.insert(peer, pass).is_none() {
            self.oldest_first.push_back(peer);
        }
        if self.oldest_first.len() > MAX_ACQUAINTANCES {
            self.oldest_first.pop_front().map(|oldest| self.passes.remove(&oldest));
        }
    }

    /// The pass of a peer, if it has been seen. Those of revoked volunteers stay, as their contributions do.
    pub fn pass_of(&self, peer: &PeerKey) -> Option<&Pass> {
        self.passes.get(peer)
    }

    /// All the passes that it knows, oldest first.
    pub fn passes(&self) -> impl Iterator<Item = &Pass> {
        self.oldest_first.iter().filter_map(|peer| self.passes.get(peer))
    }

    /// Takes note of a revocation, and says whether it is news.
    pub fn revoke(&mut self, revocation: Revocation) -> Result<bool, Forged> {
        if self.revocation_of(&revocation.volunteer) == Some(revocation) {
            return Ok(false);
        }
        if !revocation.holds_in(&self.run) {
            return Err(Forged);
        }
        let news = self.revocations.insert(revocation.volunteer, revocation).is_none();
        if news {
            // Only the organiser picks these keys, so nobody else can make two different sets agree.
            self.summary.0.iter_mut().zip(revocation.volunteer.0).for_each(|(sum, byte)| *sum ^= byte);
        }
        Ok(news)
    }

    /// The proof that a volunteer is expelled, if there is one.
    pub fn revocation_of(&self, volunteer: &VolunteerKey) -> Option<Revocation> {
        self.revocations.get(volunteer).copied()
    }

    /// All that it knows.
    pub fn revocations(&self) -> impl ExactSizeIterator<Item = Revocation> {
        self.revocations.values().copied()
    }

    /// Equal at two gates if they know the same revocations.
    pub fn summary(&self) -> Hash {
        self.summary
    }
}
