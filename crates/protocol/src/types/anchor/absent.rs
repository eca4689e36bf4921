//! Who may have the epochs that a branch lacks, and how many of those the voters may do without.

use super::{AnchorBody, AnchorLog, Tier, Voter, Warrant};
use crate::types::ids::PeerKey;
use crate::types::plan::Plan;
use crate::types::roster::PeerInfo;
use crate::types::seal::Seal;

/// The most updates that the voters give up by themselves, of those that were backed and on a disk. A run of one or two
/// voters never saves, so without this limit one restart on old states could undo weeks of work.
pub(crate) const MAX_SETBACK: u64 = 100;

/// Whether a peer is missing from a round. One that has yet to read its disk may still bring what is on it.
pub(crate) fn is_away(plan: &Plan, peer: &PeerKey) -> bool {
    plan.info_of(peer).is_none_or(PeerInfo::has_unread_disk)
}

/// Whether a peer may have a better state than it has shown to a round: it is away, or its disk fails.
pub(crate) fn may_have_more(plan: &Plan, peer: &PeerKey) -> bool {
    plan.info_of(peer).is_none_or(|info| info.disk_failed || info.has_unread_disk())
}

/// Whether to go on from `seal` would set the run back by more than [`MAX_SETBACK`]. Only an order may do that.
pub(crate) fn is_far_behind(anchor: &AnchorBody, seal: &Seal) -> bool {
    seal.closed.saturating_add(MAX_SETBACK) < anchor.lasting.closed
}

impl AnchorLog {
    /// The peers that may have anchored epochs which `head` lacks.
    pub(crate) fn keepers(&self, head: &Seal) -> impl Iterator<Item = &PeerKey> {
        let lacks_backed = self.newest().lacks_lasting(head);
        self.voters_and_holders().chain(self.former_voters().filter(move |_| lacks_backed))
    }

    /// Whether those who `know_nothing` could have made an anchor with two of those who `have_restarted`, and no others.
    pub(crate) fn could_two_snapshots_hide_a_save(
        &self,
        know_nothing: impl Fn(&Voter) -> bool,
        have_restarted: impl Fn(&Voter) -> bool,
    ) -> bool {
        let voters = self.voters();
        let (mut hidden, others): (Vec<&Voter>, Vec<&Voter>) = voters.list().iter().partition(|it| know_nothing(it));
        let is_steward = |voter: &Voter| Some(voter) == voters.pinned() || Some(voter.peer) == self.steward();
        let mut restarted = Vec::from_iter(others.into_iter().filter(|it| have_restarted(it)));
        restarted.sort_by_key(|voter| !is_steward(voter));
        hidden.extend(restarted.into_iter().take(2));
        let has_steward = hidden.iter().any(|voter| Some(voter.peer) == self.steward());
        voters.are_quorum(|voter| hidden.contains(&voter)) || has_steward && hidden.len() >= voters.needed_by_steward()
    }

    /// Whether the organiser has just said who goes on, by an order or a warrant.
    pub(crate) fn has_organisers_word(&self) -> bool {
        self.newest().is_order() || self.warrants().iter().any(|warrant| warrant.id != Warrant::BY_STEWARD)
    }

    /// Whether the voters wait with no time limit before they anchor the round of `plan` on `head`.
    pub(crate) fn awaits_backed(&self, plan: &Plan, head: &Seal) -> bool {
        let anchor = self.newest();
        // No epoch closes while the disks of all dialable peers hang, so there it gains nothing to give any up.
        let is_led_unread = || {
            plan.dialable().all(PeerInfo::has_unread_disk)
                && self.keepers(head).any(|peer| plan.info_of(peer).is_some_and(PeerInfo::has_unread_disk))
        };
        is_far_behind(anchor, head)
            || anchor.tier(head) < Tier::HasHead && !head.has_behind_it(anchor.lasting) && is_led_unread()
    }
}
