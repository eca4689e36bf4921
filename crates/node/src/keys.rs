//! Ed25519 for the protocol, with the same key that authenticates connections.

use libp2p::identity::{PublicKey, ed25519};
use swarmstep_protocol::{PeerKey, Signature, Signer, Verifier};
use swarmstep_tensor::Hash;

/// Checks real signatures.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ed25519Verifier;

impl Verifier for Ed25519Verifier {
    fn verify(&self, key: &PeerKey, digest: &Hash, signature: &Signature) -> bool {
        ed25519::PublicKey::try_from_bytes(&key.0).is_ok_and(|key| key.verify(&digest.0, signature.0.as_flattened()))
    }
}

/// A peer's secret key.
#[derive(Clone)]
pub struct Identity(ed25519::Keypair);

impl Identity {
    /// A new, random one.
    pub fn generate() -> Self {
        Self(ed25519::Keypair::generate())
    }

    pub(crate) fn from_secret(secret: [u8; 32]) -> Self {
        Self(ed25519::SecretKey::try_from_bytes(secret).expect("any 32 bytes are a secret key").into())
    }

    /// `None` unless the bytes are a secret key followed by its own public key.
    pub(crate) fn from_bytes(bytes: &mut [u8]) -> Option<Self> {
        ed25519::Keypair::try_from_bytes(bytes).ok().map(Self)
    }

    pub(crate) fn to_bytes(&self) -> [u8; 64] {
        self.0.to_bytes()
    }

    /// Its public key.
    pub fn key(&self) -> PeerKey {
        PeerKey(self.0.public().to_bytes())
    }

    /// The same key, as libp2p takes it.
    pub fn keypair(&self) -> libp2p::identity::Keypair {
        self.0.clone().into()
    }
}

impl Verifier for Identity {
    fn verify(&self, key: &PeerKey, digest: &Hash, signature: &Signature) -> bool {
        Ed25519Verifier.verify(key, digest, signature)
    }
}

impl Signer for Identity {
    fn sign(&self, digest: &Hash) -> Signature {
        let mut signature = Signature::default();
        signature.0.as_flattened_mut().copy_from_slice(&self.0.sign(&digest.0));
        signature
    }
}

/// The key that libp2p's name for a peer spells out, if it is an Ed25519 key.
pub(crate) fn key_of(peer: &libp2p::PeerId) -> Option<PeerKey> {
    let key = PublicKey::try_decode_protobuf(peer.as_ref().digest()).ok()?;
    Some(PeerKey(key.try_into_ed25519().ok()?.to_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_only_for_its_key_and_its_digest() {
        let (signer, other) = (Identity::generate(), Identity::generate());
        let digest = Hash::of(b"yes");
        let signature = signer.sign(&digest);
        assert!(other.verify(&signer.key(), &digest, &signature));
        assert!(!other.verify(&other.key(), &digest, &signature));
        assert!(!other.verify(&signer.key(), &Hash::of(b"no"), &signature));
    }
}
