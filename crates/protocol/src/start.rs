//! What a peer is started with.

use std::net::SocketAddr;
use std::sync::Arc;

use crate::charter::Charter;
use crate::ids::{Epoch, PeerId};
use crate::keys::Signer;
use crate::payload::Payload;
use crate::seal::UncheckedSeal;

/// Everything that one life of a peer begins with.
pub struct Start {
    /// The run.
    pub charter: Arc<Charter>,
    /// This peer, with a fresh incarnation.
    pub id: PeerId,
    /// Its key.
    pub signer: Arc<dyn Signer>,
    /// Seeds its draws and picks its range of sample ids. Must be fresh at each start.
    pub seed: u64,
    /// Whether it has a trainer. One without still reduces, serves and holds checkpoints.
    pub trains: bool,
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
}

/// A state on the disk, as yet unread.
#[derive(Clone, Debug)]
pub struct StoredState {
    /// The seal that was stored with it.
    pub seal: UncheckedSeal,
    /// Whether it was stored as a checkpoint.
    pub checkpoint: bool,
}
