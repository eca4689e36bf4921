//! Branches: how seals of different histories are ranked, and where two histories parted.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::bounded;
use super::ids::{Epoch, RoundId};

/// A seal remembers so many branches up to the anchored head's, and those since.
const UP_TO_HEAD: usize = 16;
/// With no quorum the head stands still. A lineage that reaches this length forgets its middle, and so keeps the head.
const MAX_LINEAGE: usize = 128;

/// Where a seal stands among all the seals of a run. Of two branches in one [`Tier`](crate::Tier), the higher wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rank {
    /// The era of the last rollback before it, or 0.
    pub rollback: u64,
    /// How many updates lead to it. Skips count for nothing here, so they never outrank real progress.
    pub closed: u64,
    /// Its epoch.
    pub epoch: Epoch,
    /// Its branch, which settles a tie the same way however long the two branches grow.
    pub branch: RoundId,
    /// Its hash.
    pub seal: Hash,
}

/// A checkpoint is saved when this many distinct peers hold it (promise 5).
pub const HOLDERS_TO_SAVE: usize = 3;

/// Names a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The rank of its seal.
    pub rank: Rank,
    /// The root of its state.
    pub state: Hash,
}

/// A stretch of history that began with a view change's round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Branch {
    /// `None` for several branches that have been forgotten.
    pub round: Option<RoundId>,
    /// The seal that the round went on from.
    pub from_closed: u64,
    pub from_epoch: Epoch,
}

/// Rounds from view changes in a seal's history, oldest first.
///
/// A round with an inherited roster chooses one seal at most, so histories can part only at a view change's round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage(#[serde(deserialize_with = "bounded::list::<MAX_LINEAGE, _, _, _>")] Vec<Branch>);

impl Lineage {
    /// The lineage of what is sealed after a view change on the seal of rank `from`, whose lineage this is.
    pub fn fork(&self, round: RoundId, from: Rank) -> Self {
        let mut branches = self.0.clone();
        branches.push(Branch { round: Some(round), from_closed: from.closed, from_epoch: from.epoch });
        if branches.len() > MAX_LINEAGE {
            branches[MAX_LINEAGE / 2].round = None;
            branches.remove(MAX_LINEAGE / 2 + 1);
        }
        Self(branches)
    }

    /// The same without the branches that lie well before the anchored `head`'s.
    pub(crate) fn trimmed_to(mut self, head: Rank) -> Self {
        self.0.drain(..self.position(head.branch).unwrap_or(0).saturating_sub(UP_TO_HEAD - 1));
        self
    }

    /// Whether it is `whole`, trimmed to some head.
    pub(crate) fn is_trimmed_from(&self, whole: &Self) -> bool {
        whole.0.ends_with(&self.0) && self.0.len() >= whole.0.len().min(UP_TO_HEAD)
    }

    pub(crate) fn branches(&self) -> &[Branch] {
        &self.0
    }

    /// The newest branch.
    pub fn branch(&self) -> RoundId {
        self.0.last().and_then(|branch| branch.round).unwrap_or_default()
    }

    /// The branch on which the update of this number was sealed, if it remembers that.
    pub(crate) fn branch_of(&self, update: u64) -> Option<RoundId> {
        self.0.iter().rfind(|branch| branch.from_closed < update)?.round
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.0.len() <= MAX_LINEAGE && self.0.last().is_some_and(|branch| branch.round.is_some())
    }

    fn position(&self, branch: RoundId) -> Option<usize> {
        self.0.iter().position(|ours| ours.round == Some(branch))
    }

    /// The closed count and epoch at which the history of `tip`, whose lineage this is, leaves `branch`.
    fn end_of(&self, branch: RoundId, tip: Rank) -> Option<(u64, Epoch)> {
        let at = self.position(branch)?;
        Some(self.0.get(at + 1).map_or((tip.closed, tip.epoch), |next| (next.from_closed, next.from_epoch)))
    }

    /// The branches that it remembers, newest first, each with the epoch at which the history of `tip` leaves it.
    pub(crate) fn ends(&self, tip: Rank) -> impl Iterator<Item = (RoundId, Epoch)> {
        self.0.iter().rev().filter_map(move |branch| Some((branch.round?, self.end_of(branch.round?, tip)?.1)))
    }

    /// Whether `seal` is in the history of `tip`, whose lineage this is.
    pub fn includes(&self, tip: Rank, seal: Rank) -> bool {
        self.end_of(seal.branch, tip).is_some_and(|(_, epoch)| seal.epoch <= epoch)
    }

    /// Whether the history of `tip`, whose lineage this is, has the update of this number that was sealed on `branch`.
    pub(crate) fn includes_update(&self, tip: Rank, branch: RoundId, update: u64) -> bool {
        self.end_of(branch, tip).is_some_and(|(closed, _)| update <= closed)
    }

    /// Whether it remembers which branch its history was on at `epoch`.
    pub fn reaches_back_to(&self, epoch: Epoch) -> bool {
        let branch = self.0.iter().rfind(|branch| branch.from_epoch < epoch);
        branch.map_or(self.0.len() < UP_TO_HEAD, |branch| branch.round.is_some())
    }

    /// The last epoch that the histories of `tip`, whose lineage this is, and of `other` share, if both remember it.
    pub fn last_shared(&self, tip: Rank, other: Rank, theirs: &Self) -> Option<Epoch> {
        let parting = |round| Some(self.end_of(round, tip)?.1.min(theirs.end_of(round, other)?.1));
        self.0.iter().rev().find_map(|branch| parting(branch.round?))
    }

    /// How many closed epochs a peer gives up in going from `tip`, whose lineage this is, to `winner`.
    pub fn discarded_for(&self, tip: Rank, winner: Rank, theirs: &Self) -> u64 {
        let parting =
            |branch: &Branch| Some(self.end_of(branch.round?, tip)?.0.min(theirs.end_of(branch.round?, winner)?.0));
        // With no branch in common, count only what is surely ours alone.
        let oldest = |lineage: &Self| lineage.0.first().map_or(0, |branch| branch.from_closed);
        let shared = self.0.iter().rev().find_map(parting).unwrap_or_else(|| oldest(self).max(oldest(theirs)));
        tip.closed.saturating_sub(shared)
    }
}
