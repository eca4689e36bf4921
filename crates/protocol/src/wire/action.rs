//! What the protocol asks of its driver.

use std::net::SocketAddr;
use std::sync::Arc;

use swarmstep_tensor::{Clip, Hash, Stage};

use super::message::Message;
use super::note::Note;
use crate::format::vote_file::VoteFile;
use crate::types::anchor::Anchor;
use crate::types::charter::Charter;
use crate::types::contribution::Contribution;
use crate::types::ids::{Contact, Epoch, PeerId};
use crate::types::norm_memory::NormMemory;
use crate::types::payload::Payload;
use crate::types::rendezvous::Announcement;
use crate::types::seal::Seal;
use crate::types::weight::Weight;
use crate::wire::assurance::Assurance;

/// Names a job, so that its result finds the way back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// Names an accumulator: the running sum of batch gradients that will become one contribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccumulatorId(pub u64);

/// One thing for the driver to do. Actions are begun in the order given.
#[derive(Debug)]
pub enum Action {
    /// Send a message, dialling first if need be. Messages to one peer arrive in order, but for what their
    /// [lanes](Message::lane) allow, or [`Lost`](crate::Event::Lost) is raised. Never addressed to this peer itself.
    Send {
        /// To whom.
        to: Contact,
        /// What.
        message: Message,
        /// A chunk that goes with it.
        payload: Option<Payload>,
    },
    /// Connect to whoever listens here, and raise [`Met`](crate::Event::Met) if it belongs to our run, even if a
    /// connection is open already. A failure raises nothing.
    Greet(SocketAddr),
    /// The same for one of many addresses that are searched. If more than a few of those answer at once, the driver gives
    /// the rest up before they have cost a handshake.
    Try(SocketAddr),
    /// Close every connection to this peer, which has gone silent, so that the next message dials afresh.
    Hangup(PeerId),
    /// If connections to both are open, tell each where the other's packets come from. Both then dial, and raise
    /// [`Punched`](crate::Event::Punched) if they get through. A failure raises nothing.
    Introduce(PeerId, PeerId),
    /// Ask Kademlia for the peers closest to this key, and raise [`Found`](crate::Event::Found).
    Lookup(Hash),
    /// Read the run's [records](crate::rendezvous) in the public DHT, and raise [`Listed`](crate::Event::Listed) for each.
    AskRendezvous,
    /// Add this to the record that the peer's invitation may write, or raise [`Unannounced`](crate::Event::Unannounced).
    Announce(Announcement),
    /// Have the trainer compute one batch, and raise [`Computed`](crate::Event::Computed). One at a time. The last
    /// batch's gradient is dropped if it has not been accumulated.
    Compute {
        /// The batch's tag.
        epoch: Epoch,
        /// The consecutive sample ids from this one on are free for the batch.
        first_sample: u64,
        /// The state to compute on.
        state: Arc<[Payload]>,
    },
    /// Add the gradient of the batch just computed to an accumulator, which is made if it is new.
    Accumulate(AccumulatorId),
    /// Forget an accumulator.
    Discard(AccumulatorId),
    /// Do some work in the background, and raise [`Finished`](crate::Event::Finished).
    Run(JobId, Work),
    /// This verified state is now the peer's, for its user to see.
    Adopt {
        /// The seal that names it.
        seal: Seal,
        /// Its chunks.
        state: Arc<[Payload]>,
        /// How far the user can rely on it.
        assurance: Assurance,
    },
    /// Append a seal to the chain on disk. After a change of branch, epochs may repeat.
    Log(Seal),
    /// The same for one that it was said to [lack](crate::Event::LogGaps).
    LogEarlier(Seal),
    /// Look for a seal in that chain, and raise [`LogSearched`](crate::Event::LogSearched).
    SearchLog {
        /// Who has asked for it.
        peer: PeerId,
        /// Its hash.
        seal: Hash,
    },
    /// Delete the stored state of the seal with this hash, after any earlier `Store` has ended.
    Delete(Hash),
    /// The same for a stored update.
    DeleteUpdate(Hash),
    /// These chunks will not be needed soon, so move their values to the disk if there is room. All handles stay good.
    Shelve(Vec<Payload>),
    /// Keep these addresses for the next start, in place of the last ones.
    Remember(Vec<SocketAddr>),
    /// Keep this likewise, for [`Peer::with_norms`](crate::Peer::with_norms).
    RememberNorms(Box<NormMemory>),
    /// Tell the user, before doing anything that follows.
    Note(Note),
    /// The peer has left: end the process.
    Stop,
}

/// The groups' sums of one shard.
#[derive(Clone, Debug)]
pub struct ShardParts {
    /// Its place among the model's [shards](swarmstep_tensor::Model::shards).
    pub shard: u32,
    /// The parts of each of its chunks, in the order of summing.
    pub columns: Vec<Vec<Payload>>,
    /// The weight of all the parts.
    pub divisor: Weight,
}

/// Work that takes time. The disk has four queues, each worked off in the order given, and none waiting for another:
/// marks, votes, states and updates. The rest may overlap.
#[derive(Debug)]
pub enum Work {
    /// Gives an accumulator's chunks in the run's codec, and forgets the accumulator. A chunk that is over the charter's limit is
    /// given as it is, since encoding would blur by how much.
    Gather {
        /// The accumulator.
        accumulator: AccumulatorId,
        /// What is in it.
        contribution: Contribution,
        /// With the settings of its epoch.
        charter: Arc<Charter>,
    },
    /// Gives one chunk for each column: its parts summed from left to right.
    Sum {
        /// Which chunks of a gradient they are.
        indices: Vec<u32>,
        /// The parts of each chunk.
        columns: Vec<Vec<Payload>>,
        /// If any of them is a stranger's, who sent each. They are then [shrunk](swarmstep_tensor::shrunk) first.
        senders: Vec<swarmstep_tensor::Sender>,
        /// For a mean, the weight of all the parts.
        divisor: Option<Weight>,
        /// What the sums are to be encoded as.
        stage: Stage,
        /// With the settings of its epoch.
        charter: Arc<Charter>,
    },
    /// Raises [`Measured`](crate::Event::Measured) for a shard's mean gradient. Gives nothing.
    Measure {
        /// What the mean is of.
        parts: ShardParts,
        /// Whether the parts [note their noise](Charter::notes_noise), which is then no part of the length.
        less_noise: bool,
    },
    /// Runs the optimizer on a shard's mean gradient. Gives its chunks of the update, and then its next state.
    Optimize {
        /// What the mean is of.
        parts: ShardParts,
        /// The optimizer's state before, which must stay as it is. Without one the shard starts from zero.
        state: Option<Payload>,
        /// The seal that the step follows.
        parent: Seal,
        /// What the mean is multiplied by.
        clip: Clip,
    },
    /// Gives the state after one optimizer step, for which the update is clipped if the charter says so.
    Step {
        /// The state before.
        state: Arc<[Payload]>,
        /// The mean gradient, in the run's codec.
        update: Arc<[Payload]>,
        /// How many epochs are closed once this step is taken.
        number: u64,
        /// With the settings of its epoch.
        charter: Arc<Charter>,
    },
    /// Gives only the hashes of what [`Step`](Self::Step) would, as [`Payload::hollow`] chunks.
    Rehearse {
        /// The state before.
        state: Arc<[Payload]>,
        /// The mean gradient.
        update: Arc<[Payload]>,
        /// How many epochs are closed once this step is taken.
        number: u64,
        /// With the settings of its epoch.
        charter: Arc<Charter>,
    },
    /// The same for the bands whose chunks of a keepers' step are there. The others' chunks have the default hash.
    RehearseBands {
        /// The state before.
        state: Arc<[Payload]>,
        /// It has not been checked, and the job may fail for that.
        update: Vec<Option<Payload>>,
        /// How many epochs are closed once this step is taken.
        number: u64,
        /// With the settings of its epoch.
        charter: Arc<Charter>,
    },
    /// The same as `Step`, but in the memory of the state before, of which any chunks may be missing. Gives a hollow
    /// chunk of the default hash in place of each that is in a band with a missing one. Whatever still has a handle
    /// on the state before finds it [shelved](Action::Shelve).
    Carry {
        /// The state before.
        state: Vec<Option<Payload>>,
        /// The mean gradient. A band that lacks a chunk of this is lost too.
        update: Vec<Option<Payload>>,
        /// How many epochs are closed once this step is taken.
        number: u64,
        /// With the settings of its epoch.
        charter: Arc<Charter>,
    },
    /// Several of the owners' steps on a whole state, each as in `Carry`. Only the last state is hashed.
    Replay {
        /// The state before.
        state: Vec<Payload>,
        /// Each step in order, with its seal.
        steps: Vec<(Seal, Vec<Payload>)>,
    },
    /// Writes the high-water mark atomically and syncs it. Gives nothing.
    Mark(Epoch),
    /// Writes a state and its seal atomically, and syncs them. Gives nothing.
    Store {
        /// The seal that names the state.
        seal: Seal,
        /// Its chunks.
        state: Arc<[Payload]>,
        /// Whether it is a checkpoint, and not just where this peer left off.
        checkpoint: bool,
    },
    /// Gives a stored state as it is on the disk, and the protocol verifies it. It gives no chunks if the file is gone,
    /// and any wrong ones if it is damaged. It fails only if the file cannot be read, which says nothing against it.
    Load(Seal),
    /// Writes a keeper's optimizer states atomically, in place of any earlier ones. It waits in the states' queue. Gives nothing.
    StoreShards {
        /// The seal that they follow.
        seal: Seal,
        /// Each with its shard.
        states: Vec<(u32, Payload)>,
    },
    /// Gives one chunk for each of the model's shards: its [stored](Self::StoreShards) state, if that follows a seal with this
    /// one's weights and count of updates, or else a [`Payload::hollow`] chunk of this seal's hash. It deletes what follows fewer
    /// updates, and gives no chunks if nothing is left. It waits in the states' queue.
    LoadShards(Seal),
    /// Writes what has come of a seal's state atomically, in place of any earlier download, or with `None` deletes that. It
    /// waits in the states' queue. Gives nothing.
    StoreDownload(Option<(Seal, Vec<Option<Payload>>)>),
    /// Gives those chunks, unchecked, and a [`Payload::hollow`] one for each that is missing. It waits in the same queue.
    LoadDownload,
    /// Gives the hash of each stored state's seal, as a [`Payload::hollow`] chunk. It waits in the states' queue.
    List,
    /// Writes a seal with its update atomically, and syncs them. A skip has no chunks. Gives nothing.
    StoreUpdate {
        /// The seal that names the update.
        seal: Seal,
        /// Its chunks, in the run's codec.
        update: Arc<[Payload]>,
    },
    /// Gives a stored update, in the same way as [`Load`](Self::Load) gives a state.
    LoadUpdate(Seal),
    /// Appends the handovers and syncs them, and only then replaces the vote file atomically and syncs that. A handover
    /// may come twice. Gives nothing.
    Votes {
        /// The whole file.
        file: Box<VoteFile>,
        /// Those since the last file that was written, after any new shortcuts and handovers from a gap.
        handovers: Vec<Anchor>,
        /// Whether a start that finds this very file, with no reboot between, [is claimed](crate::Start::is_claimed). No
        /// earlier file may count so once this work has ended.
        is_vouched: bool,
    },
    /// Brings chunks back into memory, after any earlier [`Shelve`](Action::Shelve) has ended. Gives nothing.
    Recall(Arc<[Payload]>),
}
