//! The organiser's word that a volunteer is expelled.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::Signature;
use swarmstep_tensor::Hash;

use crate::charter::Run;
use crate::key::{Secret, VolunteerKey, signed};
use crate::place::{MAX_PLACES, Place};
use crate::text::{self, TextError};

const KIND: &str = "revocation";
/// Some 700 revocations fit in this. A copy of the organiser's folder signs nine at a time.
const MAX_LETTERS: usize = 98_304;

/// Expels every peer, present or future, whose pass comes from one invitation. It is for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// Whom.
    pub volunteer: VolunteerKey,
    signature: Signature,
}

impl Revocation {
    pub(crate) fn sign(run: &Run, organiser: &Secret, volunteer: VolunteerKey) -> Self {
        Self { volunteer, signature: organiser.sign(&Self::digest(run, &volunteer)) }
    }

    fn digest(run: &Run, volunteer: &VolunteerKey) -> Hash {
        Hash::of_value("revocation", &(run, volunteer))
    }

    /// Whether the organiser of `run` signed it.
    pub fn holds_in(&self, run: &Run) -> bool {
        signed(&run.organiser.0, &Self::digest(run, &self.volunteer), &self.signature)
    }
}

/// A revocation with all that is needed to deliver it, as one string to carry from an offline machine. It is no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    /// The run.
    pub run: Run,
    /// That of a name's newest invitation.
    pub revocation: Revocation,
    /// Those of its earlier ones, which may never have been delivered.
    pub earlier: Vec<Revocation>,
    /// Where to.
    pub peers: Vec<Place>,
}

impl Notice {
    /// All that it delivers, oldest first.
    pub fn revocations(&self) -> impl Iterator<Item = Revocation> {
        self.earlier.iter().copied().chain([self.revocation])
    }
}

impl FromStr for Notice {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        let notice: Self = text::read_up_to(MAX_LETTERS, KIND, text)?;
        let good = notice.peers.len() <= MAX_PLACES && notice.revocations().all(|it| it.holds_in(&notice.run));
        good.then_some(notice).ok_or(TextError::Forged(KIND))
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(KIND, self))
    }
}
