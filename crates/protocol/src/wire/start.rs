//! What a peer is started with.

use std::net::SocketAddr;
use std::sync::Arc;

use crate::format::vote_file::VoteFile;
use crate::types::anchor::Anchor;
use crate::types::charter::Charter;
use crate::types::ids::{Epoch, PeerId, PeerKey};
use crate::types::keys::{Passes, Signer};
use crate::types::payload::Payload;
use crate::types::seal::UncheckedSeal;

/// Everything that one life of a peer begins with.
pub struct Start {
    /// The run.
    pub charter: Arc<Charter>,
    /// The key that signs the organiser's orders.
    pub organiser: PeerKey,
    /// This peer, with a fresh incarnation.
    pub id: PeerId,
    /// Its key.
    pub signer: Arc<dyn Signer>,
    /// Its invitation, and a way to check those of others.
    pub passes: Arc<dyn Passes>,
    /// Seeds its draws and picks its range of sample ids. Must be fresh at each start.
    pub seed: u64,
    /// Whether it has a trainer. One without still reduces, serves and holds checkpoints.
    pub trains: bool,
    /// Whether its volunteer has capped its monthly data. It then sends the coarsest format, and sums and serves only where
    /// nobody else can. See journal/caps-and-hours.md.
    pub is_capped: bool,
    /// Whether it keeps only one state in memory. All peers of a run must say the same: see [`Charter::is_large`].
    pub one_state: bool,
    /// Where to look for the swarm: the invitation's addresses, then the remembered ones.
    pub addresses: Vec<SocketAddr>,
    /// The state at epoch 0, if this peer has it.
    pub initial_state: Option<Arc<[Payload]>>,
    /// The last [`Mark`](crate::Work::Mark) on its disk, or 0.
    pub mark: Epoch,
    /// The states on its disk.
    pub stored: Vec<StoredState>,
    /// The seals of the [updates](crate::Work::StoreUpdate) on its disk.
    pub updates: Vec<UncheckedSeal>,
    /// The highest epoch among the files of states and updates whose seals could not be read. They may be sound, so the
    /// driver tries them again at each [`List`](crate::Work::List), and raises [`Reread`](crate::Event::Reread).
    pub unreadable: Option<Epoch>,
    /// The last [vote file](crate::Work::Votes) on its disk, if that is intact.
    pub votes: Option<VoteFile>,
    /// The handovers on its disk, in the order in which they were written.
    pub handovers: Vec<Anchor>,
    /// Whether no later copy of its disk has run. Its user has said so since its last start, or its machine remembers that
    /// the vote file is the last that was written, and that it was [vouched for](crate::Work::Votes::is_vouched).
    pub is_claimed: bool,
    /// How much of the disk the checkpoints before the saved one may take.
    pub history_bytes: u64,
}

/// A state on the disk, as yet unread.
#[derive(Clone, Debug)]
pub struct StoredState {
    /// The seal that was stored with it.
    pub seal: UncheckedSeal,
    /// Whether it was stored as a checkpoint.
    pub checkpoint: bool,
}
