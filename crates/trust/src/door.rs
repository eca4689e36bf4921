//! The first thing said in each direction on an encrypted connection: a [`Knock`], and its [`Answer`].
//!
//! Each is a word of [`versions`] and a length (32 bits each, little endian) and then a body. **This format never changes with the
//! protocol's version**, so that peers of different versions can prove to each other that this is what divides them.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Epoch, PeerKey};

use crate::gate::{Denial, Gate};
use crate::key::VolunteerKey;
use crate::pass::Pass;
use crate::revocation::Revocation;

const HEADER_BYTES: usize = 8;
const MAX_BODY_BYTES: usize = 512;

/// The word with which a peer says which versions it speaks: the newest, and in the upper half how many before that.
pub const fn versions(oldest: u32, newest: u32) -> u32 {
    newest.saturating_sub(oldest) << 16 | newest
}

/// The versions that such a word stands for.
pub fn range_of(word: u32) -> RangeInclusive<u32> {
    (word & 0xffff).saturating_sub(word >> 16)..=word & 0xffff
}

/// Checks that two such words have a version in common.
pub fn agree(ours: u32, theirs: u32) -> Result<(), Rebuff> {
    let (ours, theirs) = (range_of(ours), range_of(theirs));
    let overlap = ours.start() <= theirs.end() && theirs.start() <= ours.end();
    overlap.then_some(()).ok_or(Rebuff::Version(*theirs.end()))
}

/// What the dialler wants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Knock {
    /// To use the connection as a peer.
    Enter(Pass),
    /// The signed charter, which follows the answer and ends the connection.
    Charter(Pass),
    /// That the listener keep and spread a revocation. Its signature is all the right that the dialler needs.
    Deliver(Revocation),
    /// To know whether this invitation is revoked. The answer is the proof, or else a welcome, and ends the connection.
    Ask(VolunteerKey),
    /// To know where other members can be dialled. That follows the answer, and ends the connection.
    Directory(Pass),
}

/// What the listener says to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The listener's own pass. To a delivery, this means that the revocation is on its disk.
    Welcome(Pass),
    /// The dialler's pass, or its revocation, is not of the listener's run.
    NotInvited,
    /// The dialler has been expelled, or the one whom it asks about.
    Revoked(Revocation),
    /// The listener's own pass. It has no charter yet, and asks a peer of its own version to end the connection with that.
    NeedsCharter(Pass),
    /// The listener's own pass. The dialler's invitation does not count yet. Only a stranger is ever told this.
    Early(Pass, Pace),
}

/// How far a run has got, as one peer knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// That of its newest anchor.
    pub epoch: Epoch,
    /// How long epochs have lately taken, if it has seen some.
    pub epoch_time: Option<Duration>,
}

impl From<Denial> for Answer {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::NotInvited => Self::NotInvited,
            Denial::Revoked(proof) => Self::Revoked(proof),
        }
    }
}

/// Why a dialler got no further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum Rebuff {
    #[error("it is no member of this run")]
    Stranger,
    #[error("it is a member, and speaks version {0} of the protocol")]
    Version(u32),
    #[error("it has proved that this peer's invitation is revoked")]
    Expelled(Revocation),
    #[error("it is trusted, and says that the run is only at epoch {}", .0.epoch)]
    Early(Pace),
}

impl Answer {
    /// The pass of the `listener`, if that is a member in good standing. What is not signed is not believed.
    pub fn accept(self, gate: &Gate, listener: &PeerKey, own: &VolunteerKey) -> Result<Pass, Rebuff> {
        match self {
            Self::Welcome(pass) if gate.judge(listener, &pass).is_ok() => Ok(pass),
            Self::Revoked(proof) if proof.volunteer == *own && proof.holds_in(gate.run()) => {
                Err(Rebuff::Expelled(proof))
            }
            Self::Early(pass, pace) if pass.volunteer.may_vote() && gate.judge(listener, &pass).is_ok() => {
                Err(Rebuff::Early(pace))
            }
            _ => Err(Rebuff::Stranger),
        }
    }
}

/// Bytes that are no knock, or no answer.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it does not speak swarmstep")]
pub struct Gibberish;

/// What the bytes so far amount to.
#[derive(Debug, PartialEq)]
pub enum Progress<T> {
    /// Exactly this many more are needed before more can be said.
    Needs(usize),
    /// The sender's version, and what it said.
    Whole(u32, T),
}

/// A knock or an answer, as a peer of this version sends it.
pub fn encode(version: u32, value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("plain data always encodes");
    [&version.to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &body].concat()
}

/// Reads the beginning of a stream. It never asks for a byte that belongs to what follows.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Progress<T>, Gibberish> {
    let Some((header, body)) = bytes.split_first_chunk::<HEADER_BYTES>() else {
        return Ok(Progress::Needs(HEADER_BYTES - bytes.len()));
    };
    let [version, body_bytes] = [0, 1].map(|field| u32::from_le_bytes(header.as_chunks().0[field]));
    match body_bytes as usize {
        wanted if wanted > MAX_BODY_BYTES => Err(Gibberish),
        wanted if wanted > body.len() => Ok(Progress::Needs(wanted - body.len())),
        wanted => Ok(Progress::Whole(version, postcard::from_bytes(&body[..wanted]).map_err(|_| Gibberish)?)),
    }
}
