//! The public proof that a peer key belongs to an invited volunteer.

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Epoch, PeerKey, Signature};
use swarmstep_tensor::Hash;

use crate::charter::Run;
use crate::key::{VolunteerKey, signed};
use crate::name::Name;

/// Somebody who was invited.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volunteer {
    /// What a revocation names.
    pub key: VolunteerKey,
    /// What people are shown.
    pub name: Name,
    /// What their machines may do.
    pub rights: Rights,
}

/// What an invitation allows. The first two variants are how earlier releases encode whether it may vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rights {
    /// Its machines never become voters, but train, serve and hold checkpoints all the same.
    NoVote,
    /// They may become voters. In an open run, this is what being trusted means.
    Vote,
    /// In an open run, they only train and pass chunks on. Nobody lets them in before the run has reached this epoch.
    Stranger(Epoch),
}

impl Volunteer {
    /// Whether their machines may become voters.
    pub fn may_vote(&self) -> bool {
        self.rights == Rights::Vote
    }

    /// If so, their word counts for nothing.
    pub fn is_stranger(&self) -> bool {
        matches!(self.rights, Rights::Stranger(_))
    }

    /// The epoch from which their invitation counts.
    pub fn first_epoch(&self) -> Epoch {
        if let Rights::Stranger(epoch) = self.rights { epoch } else { Epoch(0) }
    }

    pub(crate) fn digest(&self, run: &Run) -> Hash {
        Hash::of_value("invitation", &(run, self))
    }
}

/// A chain of signatures from the organiser through a volunteer to a peer key, as yet unchecked. It does not say which
/// run it is for, so only those who know the run can check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The one key that it admits.
    pub peer: PeerKey,
    /// Whose machine that is.
    pub volunteer: Volunteer,
    pub(crate) by_organiser: Signature,
    pub(crate) by_volunteer: Signature,
    /// Without this a volunteer could put their name to somebody else's peer, and to its contributions.
    pub(crate) by_peer: Signature,
}

impl Pass {
    pub(crate) fn digest(run: &Run, volunteer: &VolunteerKey, peer: &PeerKey) -> Hash {
        Hash::of_value("pass", &(run, volunteer, peer))
    }

    /// Whether it admits `peer`, who has shown it over a connection that proves its key.
    pub fn admits(&self, run: &Run, peer: &PeerKey) -> bool {
        self.peer == *peer
            && signed(&run.organiser.0, &self.volunteer.digest(run), &self.by_organiser)
            && signed(&self.volunteer.key.0, &Self::digest(run, &self.volunteer.key, peer), &self.by_volunteer)
    }

    /// Whether it is true no matter who has handed it on.
    pub fn is_genuine(&self, run: &Run) -> bool {
        self.admits(run, &self.peer)
            && signed(&self.peer.0, &Self::digest(run, &self.volunteer.key, &self.peer), &self.by_peer)
    }
}
