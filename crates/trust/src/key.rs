//! The Ed25519 keys of organisers and volunteers.

use std::fmt;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use swarmstep_protocol::Signature;
use swarmstep_tensor::Hash;

/// The public half of the organiser's key.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrganiserKey(pub [u8; 32]);

/// The public half of the key in an invitation. All of a volunteer's machines share it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolunteerKey(pub [u8; 32]);

impl fmt::Debug for OrganiserKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.8}", Hash(self.0))
    }
}

impl fmt::Debug for VolunteerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.8}", Hash(self.0))
    }
}

/// A secret key. It has no `Debug`, so nothing that holds one can derive that.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Secret(pub [u8; 32]);

impl Secret {
    pub(crate) fn public(&self) -> [u8; 32] {
        SigningKey::from_bytes(&self.0).verifying_key().to_bytes()
    }

    pub(crate) fn sign(&self, digest: &Hash) -> Signature {
        let signature = SigningKey::from_bytes(&self.0).sign(&digest.0);
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }
}

/// Whether `signature` is `key`'s on `digest`.
pub(crate) fn signed(key: &[u8; 32], digest: &Hash, signature: &Signature) -> bool {
    let signature = ed25519_dalek::Signature::from_components(signature.0[0], signature.0[1]);
    VerifyingKey::from_bytes(key).is_ok_and(|key| key.verify_strict(&digest.0, &signature).is_ok())
}
