//! How to learn from the voters' memories, with no new anchor, how far the run has been saved.

use serde::{Deserialize, Serialize};

use super::{AnchorId, AnchorLog, Lock, Voter};
use crate::types::branch::Checkpoint;
use crate::types::ids::FileId;
use crate::types::seal::Seal;

/// An anchor's floor, with what it takes to tell whether a seal goes on from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    checkpoint: Checkpoint,
    rollback: u64,
}

impl Floor {
    /// Whether `seal` is this floor, or descends from it and has not been undone.
    pub fn is_under(&self, seal: &Seal) -> bool {
        let descends = seal.has_behind_it(self.checkpoint.rank) || seal.proves_descent_from(&self.checkpoint);
        seal.hash() == self.checkpoint.rank.seal || descends && seal.eras.rollback == self.rollback
    }
}

/// What a voter remembers of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recollection {
    file: FileId,
    /// It has precommitted no later anchor that moves the floor or changes the voters.
    up_to: AnchorId,
    /// Whether its disk is known not to be an old one. The kind of message says that.
    #[serde(skip)]
    is_current: bool,
}

impl Recollection {
    pub(crate) fn of_current_voter(self) -> Self {
        Self { is_current: true, ..self }
    }
}

impl AnchorLog {
    /// Whether the anchor that a lock is on would move the floor or change the voters.
    pub(crate) fn is_changed_by(&self, lock: &Lock) -> bool {
        lock.body.floor != self.newest().floor || lock.body.voters.is_some()
    }

    /// A lock counts, since a leader that is cut off may have made its anchor, and told its user that the floor is saved.
    pub(crate) fn recollection(&self, file: FileId, lock: Option<&Lock>) -> Recollection {
        let up_to = lock.filter(|it| self.is_changed_by(it)).map_or(self.id(), |lock| lock.body.id);
        Recollection { file, up_to, is_current: false }
    }

    /// This log's floor, if what the voters have `said` shows that there was no later one when they were asked.
    pub(crate) fn floor_by(&self, said: impl Fn(&Voter) -> Option<Recollection>) -> Option<Floor> {
        let knows_no_more =
            |voter: &Voter| said(voter).is_some_and(|it| it.file == voter.file && it.up_to <= self.id());
        let speaks_for_all = |pinned: &Voter| knows_no_more(pinned) && said(pinned).is_some_and(|it| it.is_current);
        let are_enough = self.suffice(|voter| knows_no_more(voter).then_some(false));
        (are_enough || self.voters().pinned().is_some_and(speaks_for_all)).then(|| self.floor())
    }

    pub(crate) fn floor(&self) -> Floor {
        Floor { checkpoint: self.newest().floor, rollback: self.newest().rollback }
    }
}
