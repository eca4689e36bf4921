//! What one life of a peer knows of its own disk, which may have gone back to a snapshot.
//!
//! Among three voters or more it need know nothing, since every quorum has another voter that remembers. But a sole voter
//! needs nobody's vote to seat others, and nor does the steward of two. Those may have saved since, and no peer in reach
//! need have heard of it. So such a voter neither votes nor answers until somebody vouches for its disk.

use crate::runtime::context::Context;

pub(super) struct OwnDisk {
    /// Whether its user, its machine's memory, the organiser or a quorum has shown that no later copy of the disk has run.
    pub is_vouched: bool,
    /// Whether it has had a quorum since it started, and so knows of every vote that it has cast. No claim or token shows
    /// that: among three voters or more, a folder that was left behind cannot tell that its copy has run.
    pub is_current: bool,
}

impl OwnDisk {
    pub fn new(is_claimed: bool) -> Self {
        Self { is_vouched: is_claimed, is_current: false }
    }

    /// Whether its machine's memory should vouch for the next start, which would otherwise await a claim.
    pub fn deserves_token(&self, cx: &Context) -> bool {
        self.is_vouched && cx.anchors.could_have_gone_on_alone(cx.me.id.key)
    }

    pub fn awaits_claim(&self, cx: &Context) -> bool {
        !self.is_vouched && cx.anchors.could_have_gone_on_alone(cx.me.id.key)
    }

    pub fn on_quorum(&mut self, cx: &Context) {
        if !self.awaits_claim(cx) {
            (self.is_vouched, self.is_current) = (true, true);
        }
    }
}
