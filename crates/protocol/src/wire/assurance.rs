//! How far a user can rely on a peer's epoch.

use super::note::Wait;
use crate::types::branch::{Checkpoint, Rank};
use crate::types::ids::Epoch;
use crate::types::seal::Seal;

/// How far a user can rely on a peer's epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Assurance {
    /// The newest checkpoint that its disk knows to be saved. Only this is confirmed: later epochs can be lost.
    pub saved: Option<Checkpoint>,
    /// Whether a quorum is on its branch, by a fresh anchor whose roster was made since it last started or woke.
    /// Checkpoints go by this. The newest epochs on that branch may be known to a minority only.
    pub has_quorum: bool,
    /// The newest seal that is *backed*: the peer has a quorum, has got that far itself, and so have two anchors in a row.
    /// That says nothing of disks.
    pub backed: Option<Rank>,
    /// Why it tells no epoch, if it is not just catching up.
    pub waits: Option<Wait>,
}

impl Assurance {
    /// The newest epoch of `seal`'s history that is backed.
    pub fn backed_in(&self, seal: &Seal) -> Option<Epoch> {
        self.backed.filter(|&backed| seal.has_behind_it(backed)).map(|backed| backed.epoch)
    }
}
