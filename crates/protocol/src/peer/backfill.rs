//! Fetches, at leisure, the handovers that a shortcut has passed over. Peers that have long been away will need them.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::{Peer, pick_donor};
use crate::types::anchor::Anchor;
use crate::types::ids::{Contact, PeerId};
use crate::types::time::{Time, ms};
use crate::wire::message::AnchorMessage;

/// After an answer it waits this long, and three times as long as the answer took, so as to leave a thin link free.
const REST: Duration = ms(500);
/// Somebody else is asked if no answer has come after this long.
const PATIENCE: Duration = ms(10_000);

#[derive(Default)]
pub(super) struct Filling {
    /// Whose answer it awaits, and since when.
    asked: Option<(Contact, Time)>,
    /// Who gave the last answer, if that was of use.
    donor: Option<Contact>,
    due_at: Time,
}

impl Peer {
    /// Asks for more of them, once it has caught up.
    pub(super) fn ask_for_earlier(&mut self) {
        let is_due = |_: &_| self.cx.now >= self.filling.due_at && self.is_ready();
        let Some(oldest) = self.cx.anchors.gap_before().filter(is_due).map(|oldest| oldest.id) else { return };
        let (cx, Some(round)) = (&mut self.cx, &self.round) else { return };
        let donor = self.filling.donor.or_else(|| {
            // It may be that nobody who can be dialled has them.
            let follower = round.followers().choose(&mut cx.rng).filter(|it| cx.rng.random() && cx.trusts(it.id));
            follower.or_else(|| pick_donor(cx, self.replica.tip(), &round.plan))
        });
        self.filling = Filling { asked: donor.map(|it| (it, cx.now)), donor: None, due_at: cx.now + PATIENCE };
        donor.into_iter().for_each(|donor| cx.send_anchoring(donor, AnchorMessage::AskEarlier(oldest)));
    }

    pub(super) fn on_earlier(&mut self, from: PeerId, earlier: Vec<Anchor>) {
        let Some((donor, at)) = self.filling.asked.take_if(|(donor, _)| donor.id == from) else { return };
        self.filling.due_at = self.cx.now + REST + 3 * (self.cx.now - at);
        match self.cx.anchors.fill_gap(earlier, &*self.cx.signer) {
            Ok(is_of_use) => self.filling.donor = is_of_use.then_some(donor),
            Err(error) => self.cx.refuse(Some(from), error),
        }
    }
}
