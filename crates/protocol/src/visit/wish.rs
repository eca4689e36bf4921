//! What a visitor is sent for, and what it comes back with.

use std::collections::BTreeMap;

use crate::ids::Epoch;
use crate::payload::Payload;
use crate::seal::Seal;

/// Which state a visitor wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// The newest checkpoint that a seal calls saved, or that three peers say that they hold.
    Saved,
    /// The newest state that any peer has verified. A better branch may yet replace it.
    Newest,
}

/// What a visitor came for.
#[derive(Debug)]
pub struct StateCopy {
    /// The seal that names the state.
    pub seal: Seal,
    /// The chunks that were wanted, by index. Each matches the seal.
    pub chunks: BTreeMap<u32, Payload>,
    /// The newest epoch that the visitor has heard of.
    pub run_epoch: Epoch,
}

/// Why a visitor leaves with nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum VisitError {
    #[error("no peer that has caught up with the run has answered")]
    NoAnswer,
    #[error("no checkpoint is saved: that takes three peers, and the run has {peers} (it is at epoch {epoch})")]
    TooFewPeers { epoch: Epoch, peers: u32 },
    #[error("no checkpoint is saved yet: the run is at epoch {epoch}, and makes one every {every} epochs")]
    NoneSavedYet { epoch: Epoch, every: u64 },
    #[error("no peer that can be reached has sent a sound copy of the state of epoch {0}")]
    NoLender(Epoch),
}
