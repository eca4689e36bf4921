//! What a leader keeps for the machines of one invitation, all together. A limit for each machine would bound nothing,
//! since an invitation can make as many keys as it likes.

use std::collections::BTreeMap;

use crate::runtime::context::Context;
use crate::types::ids::{InvitationId, PeerId};

/// At most `MOST` things of one kind for each invitation. Senders that are no longer connected count as one.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug))]
pub(crate) struct Allowance<const MOST: usize>(BTreeMap<PeerId, (Option<InvitationId>, usize)>);

impl<const MOST: usize> Allowance<MOST> {
    /// Has `peer` take up `count` from now on, in place of what it did. False, and no change, if there is no room.
    pub fn set(&mut self, cx: &Context, peer: PeerId, count: usize) -> bool {
        if count == 0 {
            self.0.remove(&peer);
            return true;
        }
        let (invitation, before) = self.0.get(&peer).copied().unwrap_or_else(|| (cx.invitation_of(peer), 0));
        let taken = || self.0.values().filter(|(other, _)| *other == invitation).map(|(_, count)| count).sum::<usize>();
        let fits = count <= before || taken() - before + count <= MOST;
        if fits {
            self.0.insert(peer, (invitation, count));
        }
        fits
    }
}
