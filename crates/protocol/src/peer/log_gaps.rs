//! Fetches, at leisure, the seals that are missing from this peer's log, and serves others from that log.
//!
//! The log is the driver's, which says what it lacks. Each seal names the one before it by hash, so a gap is filled from its end.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use swarmstep_tensor::Hash;

use super::{Peer, pick_donor};
use crate::types::ids::{Contact, PeerId};
use crate::types::seal::{Seal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::wire::action::Action;
use crate::wire::message::Message;

/// After an answer it waits this long, and three times as long as the answer took, so as to leave a thin link free.
const REST: Duration = ms(20);
/// Somebody else is asked if no answer has come after this long. The wait doubles after every few who have not
/// answered, since it may be that nobody has the seal.
const PATIENCE: Duration = ms(1000);
const ASKS_PER_DOUBLING: u32 = 4;
const MOST_DOUBLINGS: u32 = 6;
/// So many seals may be looked for on the disk at once.
const MAX_SEARCHES: usize = 4;

#[derive(Default)]
pub(super) struct LogGaps {
    /// The last seal of each gap. It asks for the first of them.
    lacked: VecDeque<Hash>,
    /// When it asked, if no answer has come since.
    asked_at: Option<Time>,
    unanswered: u32,
    /// Who gave the last answer.
    donor: Option<Contact>,
    due_at: Time,
    searches: usize,
}

impl Peer {
    pub(super) fn on_log_gaps(&mut self, lacked: Vec<Hash>) {
        let gaps = &mut self.log_gaps;
        if lacked.iter().any(|seal| !gaps.lacked.contains(seal)) && gaps.asked_at.take().is_some() {
            (gaps.unanswered, gaps.due_at) = (0, self.cx.now);
        }
        gaps.lacked = lacked.into();
        self.cx.wake_soon();
    }

    /// Asks for the next seal, once it has caught up.
    pub(super) fn fill_log_gaps(&mut self) {
        if self.log_gaps.lacked.is_empty() || !self.is_ready() {
            return;
        }
        let (cx, gaps, Some(round)) = (&mut self.cx, &mut self.log_gaps, &self.round) else { return };
        if cx.now >= gaps.due_at {
            if gaps.asked_at.replace(cx.now).is_some() {
                gaps.unanswered = gaps.unanswered.saturating_add(1);
                gaps.lacked.rotate_left(1);
            }
            gaps.due_at = cx.now + PATIENCE * (1 << (gaps.unanswered / ASKS_PER_DOUBLING).min(MOST_DOUBLINGS));
            let donor = gaps.donor.take().or_else(|| {
                // It may be that nobody who can be dialled has it. And the strongest, who are picked most, may have just come.
                let (me, is_far) = (cx.me.id, cx.rng.random());
                let near = round.followers().chain(round.mates.iter().copied()).filter(|it| it.id != me);
                let far = pick_donor(cx, self.replica.tip(), &round.plan).filter(|it| it.id != me);
                far.filter(|_| is_far).or(near.choose(&mut cx.rng)).or(far)
            });
            donor.into_iter().for_each(|donor| cx.send(donor, Message::AskSeal(gaps.lacked[0])));
        }
        cx.wake_by(gaps.due_at);
    }

    pub(super) fn lacks_in_log(&self, seal: Hash) -> bool {
        self.log_gaps.lacked.contains(&seal)
    }

    /// Takes a seal that it [lacks](Self::lacks_in_log).
    pub(super) fn on_lacked_seal(&mut self, from: PeerId, seal: Seal) {
        let (gaps, now) = (&mut self.log_gaps, self.cx.now);
        gaps.lacked.retain(|lacked| *lacked != seal.hash());
        gaps.due_at = now + REST + 3 * gaps.asked_at.take().map_or(Duration::ZERO, |at| now - at);
        (gaps.donor, gaps.unanswered) = (Some(from.into()), 0);
        self.training.on_earlier_seal(&seal);
        self.cx.act(Action::LogEarlier(seal));
    }

    /// Has the driver look for a seal that a peer has asked for. Those who are catching up come first.
    pub(super) fn search_log(&mut self, peer: PeerId, seal: Hash) {
        if self.log_gaps.searches < MAX_SEARCHES && self.has_room_at_desk() {
            self.log_gaps.searches += 1;
            self.cx.act(Action::SearchLog { peer, seal });
        }
    }

    pub(super) fn on_log_searched(&mut self, peer: PeerId, seal: Option<UncheckedSeal>) {
        self.log_gaps.searches = self.log_gaps.searches.saturating_sub(1);
        seal.into_iter().for_each(|seal| self.send_seal(peer, seal));
    }
}
