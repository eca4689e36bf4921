//! How the organiser's amendments get into the seals: up the round's keys to its proposer. They come down in the seal.

use std::time::Duration;

use super::Peer;
use super::finish::Finish;
use crate::types::charter::{Amendments, Change, Halt};
use crate::types::ids::PeerId;
use crate::types::time::ms;
use crate::types::timing::SILENCE;
use crate::wire::message::AnchorMessage;
use crate::wire::note::Refusal;

/// A peer with no quorum gives the close of its run this long to come in a seal.
const CLOSE_PATIENCE: Duration = ms(10_000);

impl Peer {
    /// Lets it go on the organiser's word alone that the run is closed. One that waits for a quorum makes no seal.
    pub(super) fn look_for_unsealed_close(&mut self) {
        let (cx, tip, close) = (&self.cx, self.replica.tip(), Change::Halt(Some(Halt::Closed)));
        let is_closed = cx.anchors.amendments().list().last().is_some_and(|it| it.change == close);
        let is_sealed =
            tip.halt() == Some(Halt::Closed) && self.replica.shown().is_some_and(|it| it.seal.hash() == tip.hash());
        let is_stuck = is_closed && !is_sealed && cx.anchors.age(cx.now).is_none();
        self.unsealed_close_at = is_stuck.then(|| self.unsealed_close_at.unwrap_or(cx.now));
        if self.unsealed_close_at.is_some_and(|at| cx.since(at) >= CLOSE_PATIENCE) {
            self.finishing.finish = Some(Finish::LeaveUnconfirmed);
        }
    }

    /// Turns to the settings of the epoch after its tip, and keeps the tip's amendments. Never call it during a round.
    pub(super) fn follow_course(&mut self) {
        let (cx, tip) = (&mut self.cx, self.replica.tip());
        cx.charter = tip.next_charter(&cx.charter);
        let (known, sealed) = (cx.anchors.amendments(), tip.course().amendments());
        if known.includes(sealed) {
            return;
        }
        // Two copies of the organiser's folder have each signed a list. The one that a quorum has anchored counts.
        if !sealed.includes(known) {
            if cx.anchors.lacks_head(tip) {
                return;
            }
            cx.refuse(None, Refusal::RivalAmendments);
        }
        cx.anchors.keep_amendments(sealed.clone());
    }

    pub(super) fn on_amendments(&mut self, from: PeerId, theirs: Amendments) {
        let cx = &mut self.cx;
        if cx.anchors.amendments().includes(&theirs) {
            return;
        }
        match theirs.check(&cx.charter, cx.anchors.organiser(), &*cx.signer) {
            Ok(()) if theirs.includes(cx.anchors.amendments()) => cx.anchors.keep_amendments(theirs),
            Ok(()) => cx.refuse(Some(from), Refusal::RivalAmendments),
            Err(error) => cx.refuse(Some(from), error),
        }
        cx.wake_soon();
    }

    /// Tells its leaders of amendments for as long as its round's parent lacks them, as it does after a rollback too.
    pub(super) fn pass_amendments_on(&mut self) {
        let known = self.cx.anchors.amendments();
        let Some(round) = self.round.as_ref().filter(|it| !it.parent.course().amendments().includes(known)) else {
            return;
        };
        let (known, leaders) = (known.clone(), Vec::from_iter(round.leaders()));
        if self.amendments_timer.is_due(
            &mut self.cx,
            SILENCE,
            (round.plan.id, leaders.clone(), known.list().len()),
            false,
        ) {
            for leader in leaders.into_iter().filter_map(|leader| round.plan.seat_of(leader)) {
                self.cx.send_anchoring(round.plan.contact(leader), AnchorMessage::Amendments(known.clone()));
            }
        }
    }
}
