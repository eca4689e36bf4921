//! Who may have the epochs that a branch lacks, and how many of those the voters may do without.

use super::{AnchorBody, AnchorLog, Tier};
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
