//! What two peers that cannot connect send each other by way of a third.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::Traffic;
use crate::types::ids::PeerId;
use crate::types::keys::Signature;
use crate::types::payload::Payload;

/// See [`Message::Envelope`](super::Message::Envelope).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// All that its sender has signed.
    pub body: EnvelopeBody,
    /// On [`EnvelopeBody::digest`].
    pub signature: Signature,
    /// How many bytes of envelopes this hop has had, with this one. The carrier writes its own count here.
    pub running_bytes: u64,
}

/// The part of an [`Envelope`] that the carrier cannot change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnvelopeBody {
    /// Who wrote it.
    pub from: PeerId,
    /// Whom it is for.
    pub to: PeerId,
    /// Which detour between the two. The peer that probes numbers them upward.
    pub detour: u64,
    /// The sender's clock.
    pub sent: Stamp,
    /// What the receiver's clock had passed by then. The receiver so knows how old the envelope can be.
    pub after: Stamp,
    /// What it says.
    pub contents: Enclosure,
}

/// A peer's clock, in microseconds. It means something only to that life of that peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

/// What an [`Envelope`] says. The first three open a detour, in this order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Enclosure {
    /// The receiver owes the sender an answer. Is it there?
    Probe,
    /// It is, and it has not heard the prober either. With its pass.
    Offer(Vec<u8>),
    /// The prober uses this detour from now on. With its pass.
    Accept(Vec<u8>),
    /// A message.
    Message {
        /// How many went before it, in this direction of this detour.
        number: u64,
        /// What its bytes are spent on.
        traffic: Traffic,
        /// It is left encoded, so that envelopes cannot be nested without end.
        bytes: Vec<u8>,
    },
    /// The sender has given this detour up, or does not know of it.
    Close,
}

impl EnvelopeBody {
    /// What the sender signs. It covers the chunk that goes with the envelope, and the one peer that may deliver it.
    pub fn digest(&self, carrier: PeerId, payload: Option<&Payload>) -> Hash {
        Hash::of_value("envelope", &(self, carrier, payload.map(|chunk| chunk.hash())))
    }
}
