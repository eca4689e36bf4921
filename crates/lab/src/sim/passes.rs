//! How simulated peers show whose machines they are, at next to no cost.

use swarmstep_protocol::{FakePasses, InvitationId, Passes, PeerKey};

/// An invitation follows from the first key of its first machine. Any other key shows that one as its pass.
#[derive(Clone, Copy, Default)]
pub struct Pass {
    pub first_key: Option<PeerKey>,
    pub is_voteless: bool,
}

/// The pass of an invitation that may not vote.
const VOTELESS: &[u8] = b"no vote";

impl Passes for Pass {
    fn own(&self) -> Vec<u8> {
        if self.is_voteless {
            return VOTELESS.to_vec();
        }
        self.first_key.map_or_else(Vec::new, |key| key.0.to_vec())
    }

    fn invitation(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        FakePasses.invitation(&pass.try_into().map_or(*peer, PeerKey), &[]).filter(|_| pass != VOTELESS)
    }
}

/// A pass that is written into the end of its peer's key, so that everybody knows it, as a real node does from a
/// connection's handshake. Runs with strangers or attackers need that.
#[derive(Clone, Copy)]
pub struct Badge {
    pub invitation: InvitationId,
    pub may_vote: bool,
}

impl Badge {
    /// The key with this badge in it.
    pub fn on(self, PeerKey(mut key): PeerKey) -> PeerKey {
        key[23] = self.may_vote.into();
        key[24..].copy_from_slice(&self.invitation.0.to_le_bytes());
        PeerKey(key)
    }

    pub fn of(PeerKey(key): &PeerKey) -> Self {
        let invitation = InvitationId(u64::from_le_bytes(*key.last_chunk().expect("a key is longer")));
        Self { invitation, may_vote: key[23] == 1 }
    }
}

/// Reads [badges](Badge).
pub struct Badges;

impl Passes for Badges {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        self.admitted_with(peer).filter(|_| self.admitted_with_vote(peer))
    }

    fn member(&self, peer: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        self.admitted_with(peer)
    }

    fn admitted_with(&self, peer: &PeerKey) -> Option<InvitationId> {
        Some(Badge::of(peer).invitation)
    }

    fn admitted_with_vote(&self, peer: &PeerKey) -> bool {
        Badge::of(peer).may_vote
    }
}
