//! What a driver tells the protocol.

use std::net::SocketAddr;

use swarmstep_tensor::Hash;

use super::action::JobId;
use super::message::Message;
use super::start::StoredState;
use crate::types::contribution::{Computed, Contribution};
use crate::types::ids::{Contact, Epoch, PeerId};
use crate::types::payload::Payload;
use crate::types::seal::{Reference, UncheckedSeal};

/// Something that happened outside the protocol.
#[derive(Debug)]
pub enum Event {
    /// A message arrived over an authenticated connection.
    Received {
        /// Who sent it.
        from: PeerId,
        /// What it says.
        message: Message,
        /// The chunk that came with it.
        payload: Option<Payload>,
    },
    /// Bytes of an unfinished message arrived, so the sender is alive. A few times a second is enough.
    Heard(PeerId),
    /// A [`Greet`](crate::Action::Greet) was answered by this peer of our run, at this address.
    Met(Contact),
    /// An [`Introduce`](crate::Action::Introduce) has led to a connection with this peer.
    Punched(PeerId),
    /// The last connection to this peer closed, or a message for it could not be sent: the dial failed, another
    /// incarnation answered, or it has no address and no connection. Messages under way may be gone.
    Lost(PeerId),
    /// Other peers can now dial this one at this address, or no longer can. A peer starts as one that they cannot.
    Reachable(Option<SocketAddr>),
    /// A peer has called that has yet to find out whether it can be dialled. If it can, then at this address.
    Untested(PeerId, SocketAddr),
    /// Where the peers closest to a [`Lookup`](crate::Action::Lookup)'s key listen. May come in several parts.
    Found(Vec<SocketAddr>),
    /// What one of the run's records in the public DHT names. Nothing, if it could not be read.
    Listed(Vec<SocketAddr>),
    /// An [`Announce`](crate::Action::Announce) has failed.
    Unannounced,
    /// The trainer has finished the batch of the last [`Compute`](crate::Action::Compute).
    Computed(Computed),
    /// Comes first in a [`Gather`](crate::Work::Gather), if the trainer had reported batches before it had checked them.
    Revised {
        /// Which.
        job: JobId,
        /// Those of the job's samples that the sum has, which may be none, with their true loss and weight.
        contribution: Contribution,
    },
    /// Comes before the end of a [`Gather`](crate::Work::Gather). A contribution without it is never an outlier.
    /// It also comes before the end of a [`Measure`](crate::Work::Measure).
    Measured {
        /// Which.
        job: JobId,
        /// The Euclidean length of the summed gradient, before it is encoded, times the growth of any averaged buffers.
        length: f32,
    },
    /// Comes before the end of a [`Gather`](crate::Work::Gather), if the trainer has proved that its machine computed the
    /// sum rightly. Such a contribution is never an outlier.
    Proved {
        /// Which.
        job: JobId,
    },
    /// A job has ended.
    Finished {
        /// Which.
        job: JobId,
        /// What [`Work`](crate::Work) says that it gives, or `None` if it failed. The driver tells the user why.
        output: Option<Vec<Payload>>,
    },
    /// Files that were [unreadable](crate::Start::unreadable) at the start have been read, or are gone.
    Reread {
        /// The states among them.
        stored: Vec<StoredState>,
        /// The seals of the updates among them.
        updates: Vec<UncheckedSeal>,
        /// The highest epoch among those that still cannot be read.
        unreadable: Option<Epoch>,
    },
    /// The seals that the [log](crate::Action::Log) should have and lacks, though it has their children, newest first.
    LogGaps(Vec<Hash>),
    /// A [`SearchLog`](crate::Action::SearchLog) has ended.
    LogSearched {
        /// For whom.
        peer: PeerId,
        /// The seal, if the log has it.
        seal: Option<UncheckedSeal>,
    },
    /// How much room the disk has, if it says. A driver raises this just before each [`List`](crate::Work::List) ends.
    Space(Option<Space>),
    /// The payload of a [`Send`](crate::Action::Send) could not be read from the disk, so the driver has hung up instead.
    Unsent {
        /// What it would have said.
        message: Message,
        /// The payload.
        chunk: Payload,
    },
    /// The user asks what has been saved. Each question has a higher number. See [`Peer::last_read`](crate::Peer::last_read).
    Read(u64),
    /// The trainer offers a reference for the run. See [`Peer::chosen_reference`](crate::Peer::chosen_reference).
    Offer(TrainersOffer),
    /// The user has given the running peer the word of [`is_claimed`](crate::Start::is_claimed).
    Claimed,
    /// The user wants to leave. The protocol votes on for a few seconds if it is needed, stores its state, and
    /// answers with [`Stop`](crate::Action::Stop).
    Leave,
}

/// See [`Event::Offer`].
#[derive(Clone, Debug, Default)]
pub struct TrainersOffer {
    /// Each has a higher one, and replaces the last.
    pub number: u64,
    /// The [edition](crate::Proposal::edition) that it is for.
    pub edition: usize,
    /// It may lack any part.
    pub reference: Reference,
}

/// See [`Event::Space`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// How much more the peer's states and updates may take.
    pub free_bytes: u64,
    /// How much the file of one state takes.
    pub state_bytes: u64,
    /// How much the peer's updates and logs take. What those have grown by is no shortage that will pass.
    pub log_bytes: u64,
    /// Whether nothing is free because of a quota, which could not be seen coming.
    pub is_over_quota: bool,
}
