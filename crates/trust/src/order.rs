//! The organiser's recoveries and rollbacks, as two strings: one to carry to the key, and one to carry back.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Anchor, AnchorBody, Proof, Signature};

use crate::charter::Run;
use crate::key::signed;
use crate::text::{self, TextError};

const REQUEST: &str = "request";
const APPROVAL: &str = "approval";

/// An order that is yet to be signed. Its era is the lowest that will do, and the organiser may choose a higher one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request(pub AnchorBody);

/// The organiser's answer to a [`Request`]. It is short enough to type or paste into a terminal, and it is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Approval {
    pub(crate) era: u64,
    pub(crate) signature: Signature,
}

impl Request {
    /// The signed order, if the organiser of `run` gave `approval` for this very request.
    pub fn approved(&self, run: &Run, approval: Approval) -> Option<Anchor> {
        let body = self.0.in_era(approval.era);
        let holds = approval.era >= self.0.id.era && signed(&run.organiser.0, &body.hash(), &approval.signature);
        holds.then(|| Anchor { body: body.into(), proof: Proof::Organiser(approval.signature) })
    }
}

impl FromStr for Request {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        Some(text::read::<Self>(REQUEST, text)?)
            .filter(|request| request.0.is_order())
            .ok_or(TextError::NotOne(REQUEST))
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(REQUEST, self))
    }
}

impl FromStr for Approval {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        text::read(APPROVAL, text)
    }
}

impl fmt::Display for Approval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(APPROVAL, self))
    }
}
