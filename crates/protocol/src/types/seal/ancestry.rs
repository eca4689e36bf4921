//! The checkpoints that a seal names as its ancestors, by hash.
//!
//! A rank proves nothing about descent, since anybody can sign a seal with any rank. This list does: each seal's follows
//! from its parent's, and the deciders and everybody who follows the seal check that.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use crate::types::bounded;
use crate::types::branch::{Checkpoint, Rank};

/// So many of the newest are named even if the floor has passed them.
const NEWEST: usize = 16;
/// While the floor stands still the list grows, up to this length.
const MAX_NAMED: usize = 128;
/// A full list keeps so many at each end. Among the oldest are the floor, and what the holders stored after it.
const AT_EACH_END: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Named {
    closed: u64,
    /// Of its rank and its state's root.
    digest: Hash,
}

impl Named {
    fn of(checkpoint: &Checkpoint) -> Self {
        Self { closed: checkpoint.rank.closed, digest: Hash::of_value("checkpoint", checkpoint) }
    }
}

/// Checkpoints in a seal's history, oldest first: the floor and those since, and in any case the newest few.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry(#[serde(deserialize_with = "bounded::list::<MAX_NAMED, _, _, _>")] Vec<Named>);

impl Ancestry {
    /// That of a seal's children, given the seal's floor, and its `own` state if that is a checkpoint.
    pub(super) fn next(&self, floor: Rank, own: Option<Checkpoint>) -> Self {
        let mut named: Vec<Named> = self.0.iter().copied().chain(own.as_ref().map(Named::of)).collect();
        let passed = named.iter().take_while(|named| named.closed < floor.closed).count();
        named.drain(..passed.min(named.len().saturating_sub(NEWEST)));
        if named.len() > MAX_NAMED {
            // A slow disk stores only the multiples of a power of two. The higher that is, the longer they stay named.
            let newest = named[MAX_NAMED].closed;
            let age = |it: &Named| (u128::from(newest.saturating_sub(it.closed)) << 64) >> it.closed.trailing_zeros();
            let spent = (AT_EACH_END..named.len() - AT_EACH_END).max_by_key(|&at| age(&named[at]));
            named.remove(spent.unwrap_or(AT_EACH_END));
        }
        Self(named)
    }

    /// Whether it names any checkpoint of so many updates.
    pub(super) fn reaches(&self, closed: u64) -> bool {
        self.0.iter().any(|named| named.closed == closed)
    }

    pub(super) fn names(&self, checkpoint: &Checkpoint) -> bool {
        self.0.contains(&Named::of(checkpoint))
    }
}
