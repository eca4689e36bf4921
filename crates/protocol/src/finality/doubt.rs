//! A voter that could have gone on by itself cannot know, after a start, that it has not.
//!
//! A sole voter needs nobody's vote to seat others, and nor does the steward of two. Those others may then have saved, and no
//! present voter need have heard of it. If its disk goes back to a snapshot, nothing shows that. So after a start such a
//! voter is *in doubt*: it goes on voting, but until a person vouches for it, it keeps the voters too few to save anything,
//! and answers no read.

use std::collections::BTreeMap;

use super::Position;
use crate::runtime::context::Context;
use crate::types::anchor::{AnchorLog, Voters, Warrant};
use crate::types::ids::{PeerId, PeerKey};
use crate::types::time::Time;

/// What one life of a peer knows of its own disk.
pub(super) struct Doubt {
    pub is_lifted: bool,
    /// Whether it has had a quorum while it was free of doubt. One that it had in doubt shows nothing about its disk.
    pub is_current: bool,
}

impl Doubt {
    pub fn new(is_claimed: bool) -> Self {
        Self { is_lifted: is_claimed, is_current: false }
    }

    pub fn on_claimed(&mut self) {
        self.is_lifted = true;
    }

    pub fn holds(&self, cx: &Context) -> bool {
        !self.is_lifted && cx.charter.speaks_3001() && cx.anchors.could_have_gone_on_alone(cx.me.id.key)
    }

    /// Any quorum of three or more would know of a later handover.
    pub fn advance(&mut self, cx: &Context, position: &Position) {
        self.is_lifted |= position.replica.assurance.has_quorum && cx.anchors.voters().can_save();
        self.is_current |= position.replica.assurance.has_quorum && !self.holds(cx);
    }
}

/// What a peer knows of a voter's doubt. Word of that goes before each anchor that was made in it, from peer to peer.
#[derive(Default)]
pub(crate) struct DoubtedAnchors {
    /// Who has sent such word, and no anchors since.
    senders: BTreeMap<PeerId, Time>,
    /// Whether the newest anchor came with it.
    pub has_newest: bool,
}

impl DoubtedAnchors {
    pub(super) fn on_word(&mut self, cx: &Context, from: PeerId) {
        self.senders.retain(|&sender, at| cx.is_present(sender, *at));
        self.senders.insert(from, cx.now);
    }

    pub(super) fn take_word_of(&mut self, sender: PeerId) -> bool {
        self.senders.remove(&sender).is_some()
    }
}

/// Whether a `voter` that is in doubt prevotes a handover to `next`. It must stay, or the next voters would not be in doubt.
pub(super) fn allows(log: &AnchorLog, voter: &PeerKey, next: &Voters) -> bool {
    !next.can_save() && next.get(voter).is_some() || is_organisers(log, next)
}

/// Whether a warrant of the organiser's names `next`.
pub(super) fn is_organisers(log: &AnchorLog, next: &Voters) -> bool {
    log.warrants().iter().any(|warrant| warrant.id != Warrant::BY_STEWARD && warrant.next == *next)
}
