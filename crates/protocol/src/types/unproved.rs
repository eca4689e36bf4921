//! Seals from before a gap in what a peer has seen, of which it cannot yet tell whether its history has them.
//!
//! A lineage remembers only its newest branches. So after a long absence, a branch that has lost looks like one that has not,
//! until the seals in the gap have been fetched.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::anchor::AnchorBody;
use super::branch::Rank;
use super::seal::Seal;

/// Those before older gaps than so many stay unproved for good.
const MAX_GAPS: usize = 8;

/// What a peer has counted for each such seal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unproved<T>(Vec<BeforeGap<T>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct BeforeGap<T> {
    /// The newest seal in the gap that has yet to come.
    lacked: Hash,
    seals: Vec<(Rank, T)>,
}

impl<T> Default for Unproved<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Unproved<T> {
    /// Takes what was counted for seals that may or may not lead to `after`, the first seal after a gap.
    pub fn insert(&mut self, seals: Vec<(Rank, T)>, after: &Seal) {
        if !seals.is_empty() {
            self.0.push(BeforeGap { lacked: after.parent, seals });
            self.0.drain(..self.0.len().saturating_sub(MAX_GAPS));
        }
    }

    /// Takes a seal from a gap. Gives what this shows to be kept, and what it shows to be lost.
    pub fn judge(&mut self, earlier: &Seal) -> [Vec<T>; 2] {
        let (mut kept, mut lost) = (Vec::new(), Vec::new());
        for gap in self.0.iter_mut().filter(|gap| gap.lacked == earlier.hash()) {
            gap.lacked = earlier.parent;
            let is_lost = |rank: Rank| rank.epoch >= earlier.epoch || earlier.lineage.reaches_back_to(rank.epoch);
            // They are of one history, so whatever is before a kept one is kept too.
            let proved = gap.seals.iter().rposition(|(rank, _)| earlier.descends_from(*rank)).map_or(0, |at| at + 1);
            kept.extend(gap.seals.drain(..proved).map(|(_, counted)| counted));
            lost.extend(gap.seals.extract_if(.., |(rank, _)| is_lost(*rank)).map(|(_, counted)| counted));
        }
        self.0.retain(|gap| !gap.seals.is_empty());
        [kept, lost]
    }

    /// Forgets those of whose seals this is not true.
    pub fn retain(&mut self, stays: impl Fn(Rank) -> bool) {
        self.0.iter_mut().for_each(|gap| gap.seals.retain(|(rank, _)| stays(*rank)));
        self.0.retain(|gap| !gap.seals.is_empty());
    }

    /// The seals that are still unproved.
    pub fn ranks(&self) -> impl Iterator<Item = Rank> {
        self.0.iter().flat_map(|gap| &gap.seals).map(|(rank, _)| *rank)
    }
}

/// The floor that a seal names, and the era of the last order before it. Only a later order can undo that floor.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KnownFloor(Rank, u64);

impl KnownFloor {
    /// That of a seal.
    pub fn of(seal: &Seal) -> Self {
        Self(seal.floor, seal.eras.order)
    }

    /// Whether `own`, which leads to the seal that has named this floor, surely leads to `later` too.
    pub fn proves(self, own: Rank, later: &Seal, anchor: &AnchorBody) -> bool {
        let Self(floor, era) = self;
        later.descends_from(own)
            || later.eras.order == era && own.epoch <= floor.epoch && floor.epoch <= later.floor.epoch
            || anchor.has_passed(own) == Some(true)
    }
}
