//! What a peer has noted about each checkpoint on its disk. The notes are kept in its vote file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

/// By the hash of the checkpoint's seal.
pub(crate) type Records = BTreeMap<Hash, Record>;

/// The entry which says that the log of this era has forked. No seal has its key, so a release that does not know it drops it.
pub(crate) fn fork_record(era: u64) -> (Hash, Record) {
    (Hash::default(), Record::Unnamed { era, had_quorum: true })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Record {
    /// No anchor or lock is known to have named it, and there has been no order since it was sealed or stored.
    Unnamed {
        era: u64,
        /// Whether this peer has been in a round with a quorum, on a seal that descends from it, or has met a forked log.
        had_quorum: bool,
    },
    /// An anchor or a lock has named it, or voters whom an order has overruled may have, or those of another log.
    MaybeSaved,
    /// The same, and a quorum has gone on from a state that is not known to descend from it. Only its user deletes it.
    SetAside,
    /// A newer saved checkpoint is proved to descend from it.
    Superseded,
    /// A rollback has undone it.
    Undone,
    /// It is the floor of a signed order of this era, and stays until the log has that order or a later one.
    Reserved { era: u64 },
    /// This peer has not signed for it and has no use for it, but others may have saved it. It is kept while there is room.
    Spare,
}
