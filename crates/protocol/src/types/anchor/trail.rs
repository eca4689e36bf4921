//! The branches on which a log's floors have been. By these a peer tells whether a floor of long ago is one of this log's.

use serde::{Deserialize, Serialize};

use crate::types::bounded;
use crate::types::branch::{Branch, Lineage, Rank};
use crate::types::ids::{Epoch, RoundId};

/// How many branches an anchor remembers. Only those count on which a checkpoint became the floor.
const MAX_STRETCHES: usize = 48;

/// The floors on one branch. A branch has one seal for each epoch, so the last floor descends from all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Stretch {
    /// The beginning of the branch's id, which is a hash.
    branch: [u8; 8],
    last: Epoch,
}

impl Stretch {
    fn new(branch: RoundId, last: Epoch) -> Self {
        Self { branch: *branch.0.0.first_chunk().expect("a hash is longer"), last }
    }

    fn up_to(floor: Rank) -> Self {
        Self::new(floor.branch, floor.epoch)
    }

    fn is_on(&self, branch: &Branch) -> bool {
        branch.round.is_some_and(|round| round.0.0.starts_with(&self.branch))
    }

    fn covers(&self, seal: Rank) -> bool {
        self.branch == Self::up_to(seal).branch && seal.epoch <= self.last
    }
}

/// Where the floors before the newest were, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trail(#[serde(deserialize_with = "bounded::list::<MAX_STRETCHES, _, _, _>")] Vec<Stretch>);

impl Trail {
    /// The trail once `floor` has been succeeded.
    pub(crate) fn and(&self, floor: Rank) -> Self {
        let newest = Stretch::up_to(floor);
        let older = self.0.iter().filter(|it| it.branch != newest.branch);
        let excess = older.clone().count().saturating_sub(MAX_STRETCHES - 1);
        Self(older.skip(excess).copied().chain([newest]).collect())
    }

    /// Whether two thirds of its room have been taken since `epoch`.
    pub(crate) fn is_long_since(&self, epoch: Epoch) -> bool {
        self.0.iter().filter(|it| it.last > epoch).count() >= MAX_STRETCHES * 2 / 3
    }

    /// The last epoch that it covers.
    pub(crate) fn end(&self) -> Epoch {
        self.0.last().map_or(Epoch(0), |it| it.last)
    }

    /// The part that leads to this epoch of a branch. `None` if no floor is known to have been on that branch.
    pub(crate) fn leading_to(&self, branch: RoundId, epoch: Epoch) -> Option<Self> {
        let end = Stretch::new(branch, epoch);
        let at = self.0.iter().position(|it| it.branch == end.branch)?;
        let last = self.0[at].last.min(end.last);
        Some(Self([&self.0[..at], &[Stretch { last, ..end }]].concat()))
    }

    /// If the floors up to `floor`, whose trail this is, show that `tip` has left them: how many of its updates are kept, at most.
    pub(crate) fn kept_of(&self, floor: Rank, tip: Rank, lineage: &Lineage) -> Option<u64> {
        let (branches, stretches) = (lineage.branches(), self.0.iter().copied().chain([Stretch::up_to(floor)]));
        let kept = |stretch: Stretch| {
            if let Some(at) = branches.iter().position(|branch| stretch.is_on(branch)) {
                return branches.get(at + 1).filter(|next| next.from_epoch < stretch.last).map(|next| next.from_closed);
            }
            let then = branches.iter().rfind(|branch| branch.from_epoch < stretch.last)?;
            let since = stretch.last.0 - then.from_epoch.0 - 1;
            (then.round.is_some() && stretch.last <= tip.epoch).then(|| then.from_closed.saturating_add(since))
        };
        stretches.filter_map(kept).min()
    }

    /// True if `floor`, whose trail this is, descends from `seal`. False if that was never a floor before it. `None` if
    /// the trail does not tell.
    pub(crate) fn passes(&self, floor: Rank, seal: Rank) -> Option<bool> {
        let is_covered = self.0.iter().chain([&Stretch::up_to(floor)]).any(|it| it.covers(seal));
        (is_covered || self.0.first().is_some_and(|oldest| oldest.last < seal.epoch)).then_some(is_covered)
    }
}
