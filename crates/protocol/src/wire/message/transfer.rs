//! The messages that move chunks.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Format, Hash, Stage};

use crate::types::bitmap::Bitmap;
use crate::types::ids::{BytesPerSecond, Contact, RoundId, Samples};
use crate::types::weight::Weight;

/// Matches an `Ack` with its `Chunk`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// The two levels of summing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Level {
    /// Contributions are summed within a group.
    Group,
    /// The groups' sums are summed.
    Swarm,
}

impl Level {
    /// What is summed.
    pub fn parts(self) -> Stage {
        match self {
            Self::Group => Stage::Contribution,
            Self::Swarm => Stage::GroupSum,
        }
    }
}

/// What a payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Label {
    /// A part of an input, for the chunk's owner.
    Part(Part),
    /// A chunk that was requested.
    Piece {
        /// The root of the state or update.
        root: Hash,
        /// Which chunk.
        index: u32,
        /// Whether it was asked for to catch up.
        catching_up: bool,
    },
    /// Nothing: it measures the link.
    Filler,
    /// A chunk of a keeper's step, for a decider that has not asked for it.
    Step {
        /// The round.
        round: RoundId,
        /// Which chunk.
        index: u32,
    },
}

/// Names one chunk of one input to a sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The round.
    pub round: RoundId,
    /// The sum that it goes into.
    pub level: Level,
    /// The digest of the contribution, or the id of the set that a group summed.
    pub input: Hash,
    /// How many samples the input has.
    pub samples: Option<Samples>,
    /// Its weight, unless each sample weighs 1. That bounds its values.
    pub weight: Option<Weight>,
    /// The format that a contribution names.
    pub format: Option<Format>,
    /// Which chunk.
    pub index: u32,
}

/// See [`Message::Have`](super::Message::Have).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Have {
    /// The root of the state or update.
    pub root: Hash,
    /// The chunks that the sender has verified.
    pub chunks: Bitmap,
    /// Where it can be dialled.
    pub address: Option<SocketAddr>,
    /// Its uplink.
    pub uplink: BytesPerSecond,
    /// Whether it is catching up, and would like to hear of others who are.
    pub catching_up: bool,
    /// A few such others.
    pub others: Vec<Contact>,
}

/// See [`Message::Request`](super::Message::Request).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The root of the state or update.
    pub root: Hash,
    /// Which chunks.
    pub chunks: Vec<u32>,
    /// Where it goes in the queue.
    pub urgency: Urgency,
    /// The asker's samples a minute, or how far it has come with a large state. Among the equally urgent the highest
    /// is served first, and whole: shared evenly, an uplink would keep them all waiting to the end.
    pub worth: u32,
    /// Whether a running round should go first.
    pub catching_up: bool,
    /// Whether the asker has nobody else who serves it well enough. If it is catching up, it knows that the receiver is
    /// spent. If not, it asks to go ahead of the receiver's own parts.
    pub insists: bool,
}

/// What waits for a chunk of an update, the most urgent first. Uplinks that can be dialled are scarce, so the order in
/// which they serve decides how long the swarm idles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// The seal does: the asker is a decider.
    Deciding,
    /// The asker's group does: it is a strong server, and knows of no other copy.
    Seeding,
    /// The next seal does: it would leave the asker two epochs behind.
    Lagging,
    /// The asker's trainer does.
    #[default]
    Computing,
    /// The same, but the asker could also be served by peers that cannot be dialled, whose uplinks are less in demand.
    Choosy,
    /// The asker's trainer will, but not for a while.
    Patient,
    /// Next to nothing does: the asker adds few samples or none.
    Following,
}
