//! A charter with its organiser's signature.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Charter, Signature};
use swarmstep_tensor::Hash;

use crate::key::{OrganiserKey, Secret, signed};

/// Which run, and whose. Every signature in this crate covers both, so none counts in another run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The charter's hash.
    pub id: Hash,
    /// Who signed it.
    pub organiser: OrganiserKey,
}

impl Run {
    fn digest(&self) -> Hash {
        Hash::of_value("signed charter", self)
    }
}

/// A charter whose signature has been checked. Whether the signer is the right one is for [`Run`]s to compare.
#[derive(Clone, Debug, PartialEq)]
pub struct SignedCharter {
    charter: Arc<Charter>,
    run: Run,
    signature: Signature,
}

/// Bytes that are not a charter with a good signature.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not a charter that its organiser signed")]
pub struct CharterError;

impl SignedCharter {
    pub(crate) fn sign(charter: Arc<Charter>, secret: &Secret) -> Self {
        let run = Run { id: charter.id(), organiser: OrganiserKey(secret.public()) };
        Self { charter, run, signature: secret.sign(&run.digest()) }
    }

    /// The rules.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// Which run, and whose.
    pub fn run(&self) -> Run {
        self.run
    }

    /// For a file or the wire.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self.run.organiser, self.signature, &self.charter)).expect("plain data always encodes")
    }

    /// Reads what [`Self::encode`] wrote, and checks the signature.
    pub fn decode(bytes: &[u8]) -> Result<Self, CharterError> {
        let (organiser, signature, charter): (OrganiserKey, Signature, Arc<Charter>) =
            postcard::from_bytes(bytes).map_err(|_| CharterError)?;
        let run = Run { id: charter.id(), organiser };
        signed(&organiser.0, &run.digest(), &signature).then_some(Self { charter, run, signature }).ok_or(CharterError)
    }
}
