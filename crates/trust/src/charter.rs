//! A charter with its organiser's signature.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Charter, PeerKey, Seal, SealError, Signature, UncheckedSeal, Verifier};
use swarmstep_tensor::Hash;

use crate::key::{OrganiserKey, Secret, signed};

/// An encoded charter begins with a line that gives the format of all its run's files. Raise the number when seals,
/// anchors or votes change, or a peer would take the old ones on its disk for damaged. Format 1 had no such line.
const FORMAT_LINE: &[u8] = b"swarmstep format 3\n";
/// Earlier releases put this in its place in a folder that holds an overruled anchor.
const FORMAT_4_LINE: &[u8] = b"swarmstep format 4\n";
/// Begins a charter with a list of clauses, or in a folder with a warrant, which programs that know only formats 3 and 4 cannot read.
const NEWEST_LINE: &[u8] = b"swarmstep format 5\n";
const ANY_FORMAT: &[u8] = b"swarmstep format ";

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
        let line = if self.charter.needs_format_5() { NEWEST_LINE } else { FORMAT_LINE };
        [line, &signed.expect("plain data always encodes")].concat()
    }

    /// Reads what [`Self::encode`] wrote, and checks the signature.
    pub fn decode(bytes: &[u8]) -> Result<Self, CharterError> {
        match [FORMAT_LINE, FORMAT_4_LINE, NEWEST_LINE].into_iter().find_map(|line| bytes.strip_prefix(line)) {
            Some(signed) => Self::checked(signed).ok_or(CharterError::Unsigned),
            None if bytes.starts_with(ANY_FORMAT) || Self::checked(bytes).is_some() => Err(CharterError::Format),
            None => Err(CharterError::Unsigned),
        }
    }

    /// What [`Self::encode`] wrote, in format 5, which older programs refuse. `None` unless it was in format 3 or 4.
    pub fn raise_format(bytes: &[u8]) -> Option<Vec<u8>> {
        Some([NEWEST_LINE, bytes.strip_prefix(FORMAT_LINE).or(bytes.strip_prefix(FORMAT_4_LINE))?].concat())
    }

    fn checked(bytes: &[u8]) -> Option<Self> {
        let (organiser, signature, charter): (OrganiserKey, Signature, Arc<Charter>) =
            postcard::from_bytes(bytes).ok()?;
        let run = Run { id: charter.id(), organiser };
        signed(&organiser.0, &run.digest(), &signature).then_some(Self { charter, run, signature })
    }
}
