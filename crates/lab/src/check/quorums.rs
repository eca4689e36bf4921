//! Which sets of voters may make an anchor: a quorum, the steward with a blocking set, or the signers of a warrant.

use std::collections::BTreeSet;

use crate::record::{Anchored, History, Keys, Name, Stewardship, Warranted};

/// The steward counts for so many voters or fewer.
const MAX_STEWARDED: usize = 7;

/// Over three fifths of the voters, and all of three or fewer.
pub(super) fn quorum(voters: usize) -> usize {
    if voters <= 3 { voters } else { voters * 3 / 5 + 1 }
}

/// The fewest who count as a quorum if the steward is among them. They include a member of every quorum.
fn with_steward(voters: usize) -> usize {
    (voters + 1 - quorum(voters)).max(if voters > 2 { 2 } else { 1 })
}

/// The fewest with whom the steward may sign. Among three or more, one of them is to spare.
fn with_one_to_spare(voters: usize) -> usize {
    voters + 1 - quorum(voters) + usize::from(voters > 2)
}

/// What lets fewer than a quorum of some anchor's voters make the next one.
pub(super) struct Quorums<'a> {
    voters: &'a [(Name, u64)],
    /// If it is one of these voters, and they are few enough.
    steward: Option<&'a Name>,
    /// The voter without which no set counts.
    pinned: Option<&'a Name>,
    /// How many it takes with the steward.
    stewarded: fn(usize) -> usize,
    warrants: Vec<&'a Warranted>,
}

impl<'a> Quorums<'a> {
    /// With the warrants that have been signed by `t`, and the `keys` of that time.
    pub fn after(anchor: &'a Anchored, history: &History<'a>, keys: &Keys, t: f64) -> Self {
        let voters = &anchor.voters[..];
        let is_listed = |name: &&Name| voters.iter().any(|voter| voter.0 == **name && keys.is_first(voter));
        let may_sign = anchor.stewardship == Stewardship::Warrants && voters.len() <= MAX_STEWARDED;
        let steward = history.steward().filter(is_listed).filter(|_| may_sign);
        let pinned = if let Stewardship::Pinned(name) = &anchor.stewardship { Some(name) } else { None };
        let warrants = history.warrants(t).map(|(_, it)| it).filter(|it| it.era == anchor.era && it.voters == voters);
        Self { voters, steward, pinned, stewarded: with_steward, warrants: warrants.collect() }
    }

    /// The same, but the steward counts only if it `can_sign`, and would.
    pub fn with_steward_if(self, can_sign: impl Fn(&Name) -> bool) -> Self {
        Self { steward: self.steward.filter(|steward| can_sign(steward)), stewarded: with_one_to_spare, ..self }
    }

    /// Whether the voters who are `included` are a quorum, or count as one.
    pub fn suffice(&self, included: impl Fn(&Name) -> bool) -> bool {
        let is_met = |warrant: &&Warranted| {
            warrant.signers.iter().all(&included) && self.are_blocked_by(|name| warrant.signers.contains(name))
        };
        self.suffice_unwarranted(self.stewarded, &included) || self.warrants.iter().any(is_met)
    }

    /// Whether they include a member of every quorum, and of every set that the steward could make one. A pinned steward
    /// may have been the only signer of a warrant.
    pub fn are_blocked_by(&self, included: impl Fn(&Name) -> bool) -> bool {
        self.pinned.map_or_else(|| !self.suffice_unwarranted(with_steward, |name| !included(name)), &included)
    }

    fn suffice_unwarranted(&self, stewarded: fn(usize) -> usize, included: impl Fn(&Name) -> bool) -> bool {
        // A peer whose folder was emptied can be listed under both of its keys, and votes with one.
        let names = BTreeSet::from_iter(self.voters.iter().map(|(name, _)| name));
        let needed = if self.steward.is_some_and(&included) { stewarded } else { quorum };
        names.into_iter().filter(|name| included(name)).count() >= needed(self.voters.len())
            && self.pinned.is_none_or(&included)
    }
}
