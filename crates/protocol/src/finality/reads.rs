//! Reads: how a peer learns what had been saved by the time that its user asked. This is Raft's read-index.
//!
//! No anchor shows that, however fresh it seems, since a pause or a cut may have come after it. So the question goes up
//! to the voters' leader, which polls them. Each peer on the way passes one question on for all that it has been asked, and
//! an answer serves only those that came before that was sent. So no clock is relied on, and no disk is written.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;

use crate::runtime::context::Context;
use crate::types::anchor::{Floor, Recollection, Voter};
use crate::types::ids::{Contact, PeerId, PeerKey};
use crate::types::time::{Time, ms};
use crate::wire::message::{AnchorMessage, Hop, Read};

/// A user waits this long for a read. A question that is older is dropped.
pub const READ_PATIENCE: Duration = ms(2000);
/// A question that has had no answer for this long is followed by another, since the leaders may have changed.
const RETRY: Duration = ms(300);
const MAX_QUESTIONS: usize = 1024;
/// The number of the question that a peer asks for itself at the run's end. No user's gets so high.
const AT_THE_END: u64 = u64::MAX;

struct Question {
    from: PeerId,
    /// The asker's number for it.
    theirs: u64,
    hop: Hop,
    /// The first number that this peer has sent, or will send, since it came.
    ours: u64,
    at: Time,
}

/// The questions that a peer has yet to answer, in all its roles.
#[derive(Default)]
pub(crate) struct Reads {
    questions: Vec<Question>,
    /// Numbers begin at a random one, so that no answer to an earlier life fits.
    next_number: Option<u64>,
    /// For each [`Hop`], the last number that it has sent, and when.
    sent: [Option<(u64, Time)>; 4],
    /// Each voter's answer to the latest poll that it has answered.
    polled: BTreeMap<PeerKey, (u64, Recollection)>,
    /// The user's last question that has been answered.
    pub answered: Option<(u64, Floor)>,
    /// The last answer to [`Self::ask_at_the_end`].
    pub at_the_end: Option<Floor>,
}

impl Reads {
    pub fn on_ask(&mut self, cx: &mut Context, from: PeerId, theirs: u64, hop: Hop) {
        let ours = *self.next_number.get_or_insert_with(|| cx.rng.random_range(0..u64::MAX / 2));
        if self.questions.len() < MAX_QUESTIONS {
            self.questions.push(Question { from, theirs, hop, ours, at: cx.now });
        }
    }

    pub fn ask_at_the_end(&mut self, cx: &mut Context) {
        self.on_ask(cx, cx.me.id, AT_THE_END, Hop::Reader);
    }

    /// Drops that answer, and any that is on its way.
    pub fn forget_the_end(&mut self) {
        self.questions.retain(|it| (it.hop, it.theirs) != (Hop::Reader, AT_THE_END));
        self.at_the_end = None;
    }

    pub fn on_polled(&mut self, cx: &Context, from: PeerKey, number: u64, recollection: Recollection) {
        if self.has_sent(number) {
            self.polled.insert(from, (number, recollection));
            self.polled.retain(|peer, _| cx.anchors.voters().get(peer).is_some());
        }
    }

    /// Answers the questions that had come before `number` was sent.
    pub fn on_answer(&mut self, cx: &mut Context, number: u64, floor: Floor) {
        if !self.has_sent(number) {
            return;
        }
        for Question { from, theirs, hop, .. } in self.questions.extract_if(.., |it| it.ours <= number) {
            match hop {
                Hop::Reader if theirs == AT_THE_END => self.at_the_end = Some(floor),
                Hop::Reader => self.answered = Some((theirs, floor)),
                _ => cx.send_anchoring(from.into(), AnchorMessage::Read(theirs, Read::Answer(floor))),
            }
        }
    }

    fn has_sent(&self, number: u64) -> bool {
        self.next_number.is_some_and(|next| number < next)
    }

    /// Answers what the voters' answers allow, and says whether any question is left.
    pub fn settle(&mut self, cx: &mut Context) -> bool {
        self.questions.retain(|question| cx.since(question.at) < READ_PATIENCE);
        if self.questions.iter().any(|question| question.hop == Hop::Leader)
            && let Some((number, floor)) = self.last_answered_poll(cx)
        {
            self.on_answer(cx, number, floor);
        }
        !self.questions.is_empty()
    }

    /// An answer to a later poll counts for an earlier one too.
    fn last_answered_poll(&self, cx: &Context) -> Option<(u64, Floor)> {
        let numbers = BTreeSet::from_iter(self.polled.values().map(|(number, _)| *number));
        numbers.into_iter().rev().find_map(|number| {
            let said = |voter: &Voter| {
                let (answered, recollection) = self.polled.get(&voter.peer)?;
                (*answered >= number && !cx.passes.knows_revoked(voter.invitation)).then_some(*recollection)
            };
            Some((number, cx.anchors.floor_by(said)?))
        })
    }

    /// Sends `read` on behalf of the questions that this peer has in one role, unless one is on its way for some of them.
    pub fn pass_on(&mut self, cx: &mut Context, hop: Hop, read: Read, to: impl IntoIterator<Item = Contact>) {
        let Some(oldest) = self.questions.iter().find(|question| question.hop == hop) else { return };
        match self.sent[hop as usize] {
            Some((number, at)) if number >= oldest.ours && cx.now - at < RETRY => cx.wake_by(at + RETRY),
            _ => {
                let number = self.next_number.expect("the first question drew it");
                (self.sent[hop as usize], self.next_number) = (Some((number, cx.now)), Some(number + 1));
                to.into_iter().for_each(|peer| cx.send_anchoring(peer, AnchorMessage::Read(number, read)));
            }
        }
    }
}
