//! A charter with its organiser's signature.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Charter, PeerKey, Seal, SealError, Signature, UncheckedSeal, Verifier};
use swarmstep_tensor::Hash;

use crate::key::{OrganiserKey, Secret, signed};

/// An encoded charter begins with a line that gives the format of all its run's files. Raise the number when seals,
/// anchors or votes change, or a peer would take the old ones on its disk for damaged. Format 1 had no such line.
const ANY_FORMAT: &str = "swarmstep format ";
/// The formats that this release reads. 4 added overruled anchors, 5 warrants and lists of clauses, and 6 to 9 what versions 3001 to 3004 store.
const FORMATS: RangeInclusive<u32> = 3..=9;

fn format_line(format: u32) -> Vec<u8> {
    format!("{ANY_FORMAT}{format}\n").into_bytes()
}

/// The format that the first line gives, if this release reads it, and the rest.
fn split_format(bytes: &[u8]) -> Option<(u32, &[u8])> {
    FORMATS.into_iter().find_map(|format| Some((format, bytes.strip_prefix(format_line(format).as_slice())?)))
}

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

/// Why some bytes are not taken for a charter.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum CharterError {
    #[error("this is not a charter that its organiser signed")]
    Unsigned,
    #[error("the charter was made by another version of swarmstep")]
    Format,
}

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

    /// Checks a seal of this run. See [`UncheckedSeal::check`].
    pub fn check(&self, seal: UncheckedSeal, verifier: &dyn Verifier) -> Result<Seal, SealError> {
        seal.check(&self.charter, &PeerKey(self.run.organiser.0), verifier)
    }

    /// For a file or the wire.
    pub fn encode(&self) -> Vec<u8> {
        let signed = postcard::to_stdvec(&(self.run.organiser, self.signature, &self.charter));
        [format_line(self.charter.folder_format()), signed.expect("plain data always encodes")].concat()
    }

    /// Reads what [`Self::encode`] wrote, and checks the signature.
    pub fn decode(bytes: &[u8]) -> Result<Self, CharterError> {
        match split_format(bytes) {
            Some((_, signed)) => Self::checked(signed).ok_or(CharterError::Unsigned),
            None if bytes.starts_with(ANY_FORMAT.as_bytes()) || Self::checked(bytes).is_some() => {
                Err(CharterError::Format)
            }
            None => Err(CharterError::Unsigned),
        }
    }

    /// What [`Self::encode`] wrote, in this format, which older programs refuse. `None` unless it was in an older one.
    pub fn raise_format(bytes: &[u8], format: u32) -> Option<Vec<u8>> {
        let (_, signed) = split_format(bytes).filter(|(old, _)| *old < format)?;
        Some([&format_line(format), signed].concat())
    }

    fn checked(bytes: &[u8]) -> Option<Self> {
        let (organiser, signature, charter): (OrganiserKey, Signature, Arc<Charter>) =
            postcard::from_bytes(bytes).ok()?;
        let run = Run { id: charter.id(), organiser };
        signed(&organiser.0, &run.digest(), &signature).then_some(Self { charter, run, signature })
    }
}
