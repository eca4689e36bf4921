//! What taking part costs a peer: its bytes, the share of them that is not tensors, and its connections.

use serde::{Deserialize, Serialize};

use super::{PeerLoad, Spread};

/// Spreads over the peers that were online for half of the run or more. Bytes are those sent and received.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// All of a peer's bytes, for each epoch's time online.
    pub mb_per_epoch: Spread,
    /// The same without the tensors: messages, framing, handshakes and lookups.
    pub control_mb_per_epoch: Spread,
    /// The second over the first.
    pub control_share: Spread,
    /// The most that a peer had open at once.
    pub connections: Spread,
    /// The same in the second half of the run, when those of the launch have had time to close.
    pub late_connections: Spread,
    /// What it wrote to its disk, for each epoch's time online.
    #[serde(default)]
    pub written_mb_per_epoch: Spread,
}

impl Load {
    /// From each peer's load, with how many epochs' time it was online. `None` if there are none.
    pub(super) fn of(peers: &[(PeerLoad, f64)]) -> Option<Self> {
        let spread = |of: fn(&PeerLoad, f64) -> f64| peers.iter().map(|(load, epochs)| of(load, *epochs)).collect();
        (!peers.is_empty()).then(|| Self {
            mb_per_epoch: spread(|load, epochs| load.bytes as f64 / 1e6 / epochs),
            control_mb_per_epoch: spread(|load, epochs| load.control_bytes() as f64 / 1e6 / epochs),
            control_share: spread(|load, _| load.control_bytes() as f64 / load.bytes.max(1) as f64),
            connections: spread(|load, _| load.connections as f64),
            late_connections: spread(|load, _| load.late_connections as f64),
            written_mb_per_epoch: spread(|load, epochs| load.written_bytes as f64 / 1e6 / epochs),
        })
    }
}
