//! Signing, as a service that the driver lends to the protocol.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::ids::{InvitationId, PeerKey};

/// An Ed25519 signature, in two halves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// Checks signatures.
pub trait Verifier: Send + Sync {
    /// Whether `signature` is `key`'s on `digest`.
    fn verify(&self, key: &PeerKey, digest: &Hash, signature: &Signature) -> bool;
}

/// Signs with this peer's own key, and checks the signatures of others.
pub trait Signer: Verifier {
    /// Signs `digest`.
    fn sign(&self, digest: &Hash) -> Signature;
}

/// For tests and the simulator: signs as this key at next to no cost, by writing down the key and the digest. Anybody
/// could forge that, but each signature fits only its own key and digest.
pub struct FakeSigner(pub PeerKey);

impl Signer for FakeSigner {
    fn sign(&self, digest: &Hash) -> Signature {
        Signature([self.0.0, digest.0])
    }
}

impl Verifier for FakeSigner {
    fn verify(&self, key: &PeerKey, digest: &Hash, signature: &Signature) -> bool {
        Self(*key).sign(digest) == *signature
    }
}

/// Says whose machine a peer is, so that each invitation has one vote however many peers it starts.
pub trait Passes: Send + Sync {
    /// This peer's proof of its invitation.
    fn own(&self) -> Vec<u8>;

    /// The invitation that `pass` proves `peer` to have, if that may vote and is not known to be revoked.
    fn invitation(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId>;

    /// The same, whether or not that may vote.
    fn member(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        self.invitation(peer, pass)
    }

    /// The invitation with which a connected peer was let in, whether or not that may vote.
    fn admitted_with(&self, _peer: &PeerKey) -> Option<InvitationId> {
        None
    }

    /// Whether a connected peer was let in with a pass that may vote. Only a run that [takes strangers](crate::Clauses::open)
    /// asks, and there it is what makes a peer trusted.
    fn admitted_with_vote(&self, _peer: &PeerKey) -> bool {
        false
    }

    /// Whether this peer has heard that the organiser has revoked an invitation.
    fn knows_revoked(&self, _invitation: InvitationId) -> bool {
        false
    }
}

/// For tests and the simulator: every peer has an invitation of its own, which may vote.
pub struct FakePasses;

impl Passes for FakePasses {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        self.admitted_with(peer)
    }

    fn admitted_with(&self, peer: &PeerKey) -> Option<InvitationId> {
        Some(InvitationId(Hash(peer.0).prefix()))
    }

    fn admitted_with_vote(&self, _: &PeerKey) -> bool {
        true
    }
}
