//! The two votes that make an anchor, apart from any messages, timers or disks. These are Tendermint's rules on locks,
//! with a leader that gathers the votes, as in HotStuff.
//!
//! Two quorums share a voter that neither lies nor has forgotten. Once it has precommitted a value, it prevotes no
//! other unless it sees a later quorum that has, and so there never is one. It does not matter who leads a ballot.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::body::AnchorBody;
use super::voters::{MAX_VOTERS, Voter, Voters};
use crate::types::bounded;
use crate::types::ids::PeerKey;
use crate::types::keys::{Signature, Signer, Verifier};
use crate::types::seal::Ballot;

/// Which of a ballot's two votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// A quorum of these makes a [`Lock`].
    Prevote,
    /// A quorum of these makes an anchor.
    Precommit,
}

/// One voter's signature, which covers its two flags as well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// It has lost the vote file that the list of voters names, and so may have voted otherwise before.
    pub forgot: bool,
    /// Its receipt: it has the anchor's floor on its disk, synced and verified, and will keep it.
    pub holds: bool,
    /// By its peer key.
    pub signature: Signature,
}

/// A vote, and what it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cast {
    /// In which ballot.
    pub ballot: Ballot,
    /// The hash of the anchor's body.
    pub value: Hash,
    /// The vote.
    pub vote: Vote,
}

impl Cast {
    /// Signs a vote.
    pub fn sign(signer: &dyn Signer, phase: Phase, ballot: Ballot, value: Hash, forgot: bool, holds: bool) -> Self {
        let mut cast = Self { ballot, value, vote: Vote { forgot, holds, signature: Signature::default() } };
        cast.vote.signature = signer.sign(&cast.digest(phase));
        cast
    }

    /// Whether `voter` signed it.
    pub fn is_by(&self, voter: &PeerKey, phase: Phase, verifier: &dyn Verifier) -> bool {
        verifier.verify(voter, &self.digest(phase), &self.vote.signature)
    }

    fn digest(&self, phase: Phase) -> Hash {
        Hash::of_value("anchor vote", &(phase, self.ballot, self.value, self.vote.forgot, self.vote.holds))
    }
}

/// The votes of one phase of one ballot, for one value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Certificate {
    /// Which ballot.
    pub ballot: Ballot,
    /// For each voter in turn, its vote if it is known.
    #[serde(deserialize_with = "bounded::list::<MAX_VOTERS, _, _, _>")]
    pub votes: Arc<[Option<Vote>]>,
}

impl Certificate {
    /// Gives for each of `voters` whether it has lost its vote file, if it has voted.
    pub(crate) fn marks(&self, voters: &Voters) -> impl Fn(&Voter) -> Option<bool> {
        move |voter| Some((*self.votes.get(voters.list().binary_search(voter).ok()?)?)?.forgot)
    }

    /// Whether all its votes are genuine, and for `value`. They may be too few.
    pub fn is_signed(&self, phase: Phase, value: Hash, voters: &Voters, verifier: &dyn Verifier) -> bool {
        let mut votes = voters.list().iter().zip(self.votes.iter());
        self.votes.len() == voters.list().len()
            && votes.all(|(voter, vote)| {
                vote.is_none_or(|vote| Cast { ballot: self.ballot, value, vote }.is_by(&voter.peer, phase, verifier))
            })
    }

    /// The places of the voters who hold the floor.
    pub fn holders(&self) -> impl Iterator<Item = usize> {
        self.votes.iter().enumerate().filter(|(_, vote)| vote.is_some_and(|vote| vote.holds)).map(|(place, _)| place)
    }
}

/// A value that a quorum has prevoted, and that may therefore be an anchor already.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lock {
    /// The value.
    pub body: Arc<AnchorBody>,
    /// The prevotes.
    pub certificate: Certificate,
}

/// What one voter has done toward one anchor. No vote leaves it before this is on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Votes {
    /// Its last prevote. Ballots begin at 1.
    prevoted: Option<(Ballot, Hash)>,
    /// The one with the highest ballot that it has seen.
    lock: Option<Lock>,
}

impl Votes {
    /// It prevotes only above this.
    pub fn ballot(&self) -> Ballot {
        let locked = self.lock.as_ref().map(|lock| lock.certificate.ballot);
        self.prevoted.map(|(ballot, _)| ballot).max(locked).unwrap_or_default()
    }

    /// Its last prevote.
    pub fn prevoted(&self) -> Option<(Ballot, Hash)> {
        self.prevoted
    }

    /// Its lock.
    pub fn lock(&self) -> Option<&Lock> {
        self.lock.as_ref()
    }

    /// The lock that it precommits: its own, unless it has prevoted in a later ballot.
    pub fn precommitted(&self) -> Option<&Lock> {
        self.lock().filter(|lock| lock.certificate.ballot == self.ballot())
    }

    /// Takes a lock whose certificate has been checked, if it is later than its own. True if it is.
    pub fn see(&mut self, lock: &Lock) -> bool {
        let later = self.lock().is_none_or(|own| own.certificate.ballot < lock.certificate.ballot);
        if later {
            self.lock = Some(lock.clone());
        }
        later
    }

    /// Prevotes if it may: for its lock's value, or with no lock for one that `is_valid`. True if it does.
    pub fn prevote(&mut self, ballot: Ballot, body: &AnchorBody, is_valid: impl FnOnce() -> bool) -> bool {
        let may = ballot > self.ballot() && self.lock().map_or_else(is_valid, |lock| *lock.body == *body);
        if may {
            self.prevoted = Some((ballot, body.hash()));
        }
        may
    }
}
