//! What peers say to each other.

mod anchor;
mod detour;
mod lobby;
mod round;
mod transfer;
mod visit;

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

pub use self::anchor::*;
pub use self::detour::*;
pub use self::lobby::*;
pub use self::round::*;
pub use self::transfer::*;
pub use self::visit::*;
use crate::types::anchor::{Anchor, AnchorId, Warrant};
use crate::types::bounded;
use crate::types::branch::{Checkpoint, Rank};
use crate::types::ids::{PeerId, RoundId};
use crate::types::seal::{Offers, Reference, UncheckedSeal};

/// The most bytes in an encoded message, without its payload.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// The padding of a [`Message::Ping`]. It fills the largest packet in common use, a jumbo frame.
pub(crate) const PING_BYTES: usize = 9000;

/// One message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Where the sender stands.
    Hail(Box<Hail>),
    /// Asks for the anchors and the seals after these, and the round that is going on.
    AskPapers(AnchorId, Rank),
    /// Seals, and the round that goes on from the last.
    Papers(Papers),
    /// Asks the receiver to become a holder of this seal's state, which the sender will serve.
    CopyCheckpoint(UncheckedSeal),
    /// Something that means nothing outside one round.
    Round(RoundId, Box<RoundMessage>),
    /// Says what the payload is. Always answered with an `Ack`.
    Chunk(Ticket, Label),
    /// The chunk has arrived, and was kept or not.
    Ack(Ticket, bool),
    /// Which chunks of a state or an update the sender has. It makes the two peers neighbours for that one.
    Have(Box<Have>),
    /// Asks for chunks.
    Request(Request),
    /// The sender will not send these chunks now, or no longer has them.
    Decline(Request),
    /// The same, because its uplink is full with what it sends to others.
    Busy(Request),
    /// The sender has used up its quota for peers that are catching up, and serves these chunks only if they insist.
    Spent(Request),
    /// To or from one who is no peer, and only wants a copy of a state.
    Visit(Box<Visit>),
    /// Says nothing. It opens a connection that will soon be needed, or is a sign of life.
    Knock,
    /// Where peers listen, or have listened, who are not in the sender's roster.
    Addresses(#[serde(deserialize_with = "bounded::list::<MAX_TOLD, _, _, _>")] Vec<SocketAddr>),
    /// Where peers may be listening who had yet to find out whether they can be dialled.
    Untested(#[serde(deserialize_with = "bounded::list::<MAX_UNTESTED, _, _, _>")] Vec<(PeerId, SocketAddr)>),
    /// About anchors, which outlast rounds.
    Anchoring(Box<AnchorMessage>),
    /// The sender has this checkpoint on its disk, and will serve it if the receiver asks.
    OfferCheckpoint(Checkpoint),
    /// The sender should hold a checkpoint, and lacks it. It repeats this until it has it.
    AskCheckpoint {
        /// Which.
        checkpoint: Checkpoint,
        /// If so the answer is an `OfferCheckpoint`, and otherwise a `CopyCheckpoint`.
        has_seal: bool,
    },
    /// Between two peers that cannot connect: on its way to their carrier, or from it.
    Envelope(Box<Envelope>),
    /// The sender has read the receiver's envelopes up to this [count](Envelope::running_bytes).
    Taken(u64),
    /// Tries the direct way beside a detour, with enough padding to fill a packet.
    Ping(#[serde(deserialize_with = "bounded::list::<PING_BYTES, _, _, _>")] Vec<u8>),
    /// Returns the padding of a `Ping`.
    Pong(#[serde(deserialize_with = "bounded::list::<PING_BYTES, _, _, _>")] Vec<u8>),
    /// Asks for a seal from before those that papers bring. One who lacks it does not answer.
    AskSeal(Hash),
    /// That seal.
    MissedSeal(UncheckedSeal),
    /// Asks the receiver to [introduce](crate::Action::Introduce) the sender to this peer, which it cannot dial.
    Introduce(PeerId),
    /// To a leader, from version 3004: what the sender and its followers offer as the run's reference in this round.
    Offers(RoundId, Box<Offers>),
    /// What the proposer has chosen, now that it has heard of the offers with this hash.
    Choice(Hash, Box<Reference>),
}

/// Which of a connection's two queues a message waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// It may overtake bulk that was sent before it, and nothing else.
    Prompt,
    /// It overtakes nothing.
    Bulk,
}

/// What a message's bytes are spent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Traffic {
    /// A request to the leader of a key.
    Dht,
    /// Any other message without a payload.
    Control,
    /// A part of a contribution or of a group's sum, or filler that measures the link.
    Gradient,
    /// A chunk of an update.
    Update,
    /// A chunk of a state.
    State,
}

/// Bytes that are not a message.
#[derive(Debug, thiserror::Error)]
#[error("a message cannot be decoded: {0}")]
pub struct DecodeError(#[from] postcard::Error);

impl Message {
    /// Delivers the organiser's order. Anybody may send it, and each peer passes it on.
    pub fn order(order: Anchor) -> Self {
        let news = News { anchors: vec![order], after: AnchorId::default(), age: None };
        Self::Anchoring(Box::new(AnchorMessage::News(news)))
    }

    /// Delivers a warrant to a peer that has its handover. Anybody may send it, and each peer passes it on.
    pub fn warrant(warrant: Warrant) -> Self {
        Self::Anchoring(Box::new(AnchorMessage::Warrant(warrant)))
    }

    /// Delivers the organiser's amendments. Anybody may send them, and each peer passes them on.
    pub fn amendments(amendments: crate::types::charter::Amendments) -> Self {
        Self::Anchoring(Box::new(AnchorMessage::Amendments(amendments)))
    }

    /// What it may overtake. All envelopes go together, since a detour counts on their order.
    pub fn lane(&self) -> Lane {
        if matches!(self, Self::Chunk(..) | Self::Envelope(_)) { Lane::Bulk } else { Lane::Prompt }
    }

    /// What its bytes, and its payload's, are spent on.
    pub fn traffic(&self) -> Traffic {
        match self {
            Self::Round(_, inner) if matches!(**inner, RoundMessage::CheckIn(_) | RoundMessage::Tally(_)) => {
                Traffic::Dht
            }
            Self::Hail(hail) if hail.enlist => Traffic::Dht,
            Self::Chunk(_, Label::Part(_) | Label::Filler) => Traffic::Gradient,
            Self::Chunk(_, Label::Piece { catching_up: false, .. } | Label::Step { .. }) => Traffic::Update,
            Self::Chunk(_, Label::Piece { catching_up: true, .. }) => Traffic::State,
            Self::Envelope(envelope) => match envelope.body.contents {
                Enclosure::Message { traffic, .. } => traffic,
                _ => Traffic::Control,
            },
            _ => Traffic::Control,
        }
    }

    /// Whether it belongs to one connection, and so never goes inside an envelope.
    pub(crate) fn is_of_one_hop(&self) -> bool {
        matches!(self, Self::Envelope(_) | Self::Taken(_) | Self::Ping(_) | Self::Pong(_))
    }

    /// Adds the time that it may have spent on its way to any age that it tells.
    pub(crate) fn make_older(&mut self, by: Duration) {
        let age = match self {
            Self::Papers(papers) => papers.round.as_mut().map(|(_, age)| age),
            Self::Round(_, inner) => match &mut **inner {
                RoundMessage::Notice(notice) => notice.working.as_mut().map(|(age, _)| age),
                _ => None,
            },
            Self::Anchoring(inner) => match &mut **inner {
                AnchorMessage::News(news) => news.age.as_mut(),
                _ => None,
            },
            _ => None,
        };
        age.into_iter().for_each(|age| *age = (age.get() + by).into());
    }

    /// Whether a live receiver always says something in return, so that silence means a dead connection.
    pub(crate) fn expects_answer(&self) -> bool {
        match self {
            Self::Hail(hail) => hail.answer,
            Self::Anchoring(inner) => matches!(**inner, AnchorMessage::Report(_)),
            Self::AskPapers(..) | Self::Chunk(..) | Self::Request(_) => true,
            _ => self.traffic() == Traffic::Dht,
        }
    }

    /// Its bytes on the wire.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always encodes")
    }

    /// How many bytes [`encode`](Self::encode) would give.
    pub fn encoded_len(&self) -> usize {
        encoded_len(self)
    }

    /// Reads a message. What it says is checked later, by the protocol.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(postcard::from_bytes(bytes)?)
    }
}

/// How many bytes a message, or a piece of one, takes on the wire.
pub(crate) fn encoded_len(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("plain data always encodes")
}
