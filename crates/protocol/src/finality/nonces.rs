//! Nonces: how a guest learns that an anchor was made after its start, without waiting for a seat.
//!
//! A fresh anchor does not show that, since it may have been held up in a cut. So the guest draws a number and sends it to
//! the leader, who puts it in the next anchor. A quorum has signed that anchor since, so its floor has all that was saved
//! before. A leader can leave a nonce out, and the guest then waits for its seat. It cannot make an old anchor name one.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use swarmstep_tensor::Stage;

use super::follower::likely_leaders;
use crate::runtime::context::Context;
use crate::runtime::report_timer::ReportTimer;
use crate::types::anchor::body::{AnchorBody, MAX_NONCES, Nonce};
use crate::types::anchor::log::ANCHOR_EVERY;
use crate::types::branch::Rank;
use crate::types::ids::PeerKey;
use crate::types::plan::Plan;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::types::timing::SILENCE;
use crate::wire::message::AnchorMessage;

/// A guest first waits this long for a seat, with which its first answer is backed. A round whose close is far off has been
/// begun again for it by then.
const SEAT_PATIENCE: Duration = ms(16_000);
/// Where an update takes this long to reach everybody, a seal would only add that wait. So a guest asks once it has had the
/// time to hear of marks.
const SLOW_SPREAD: Duration = ms(10_000);
/// A guest cannot tell whether the voters have passed over the first in line.
const LEADERS_ASKED: usize = 2;

/// A guest's side.
#[derive(Default)]
pub(crate) struct Challenge {
    /// See [`Context::wakes`]. What was asked before a sleep or a cut shows nothing after it.
    wakes: u32,
    guest_since: Option<Time>,
    nonce: Option<Nonce>,
    report_timer: ReportTimer<()>,
    /// That of the first anchor that it has seen to name the nonce.
    head: Option<Rank>,
}

impl Challenge {
    /// Asks until an anchor names its nonce, as a guest of the round of `plan` on `parent`.
    pub fn advance(&mut self, cx: &mut Context, plan: &Plan, parent: &Seal) {
        if self.wakes != cx.wakes {
            *self = Self { wakes: cx.wakes, ..Self::default() };
        }
        let waited = cx.since(*self.guest_since.get_or_insert(cx.now));
        let is_slow = || plan.spreading_time(cx.charter.bytes(Stage::Update)) >= SLOW_SPREAD;
        let has_waited = waited >= SEAT_PATIENCE || waited >= SILENCE && is_slow();
        if self.head.is_some() || !has_waited || !self.report_timer.is_due(cx, SILENCE, (), false) {
            return;
        }
        let nonce = *self.nonce.get_or_insert_with(|| Nonce(cx.rng.random()));
        for leader in likely_leaders(cx, plan, parent).into_iter().take(LEADERS_ASKED) {
            cx.send_anchoring(leader, AnchorMessage::Nonce(nonce));
        }
    }

    pub fn on_new_anchor(&mut self, anchor: &AnchorBody) {
        let is_named = self.nonce.is_some_and(|nonce| anchor.nonces.contains(&nonce));
        self.head = self.head.or(is_named.then_some(anchor.head));
    }

    /// The head of an anchor that was made since this peer last started or woke.
    pub fn head(&self, cx: &Context) -> Option<Rank> {
        self.head.filter(|_| self.wakes == cx.wakes)
    }
}

/// A leader's side: the nonces that no anchor has named yet, one for each key, and when each was last sent.
#[derive(Default)]
pub(super) struct Nonces(BTreeMap<PeerKey, (Nonce, Time)>);

impl Nonces {
    pub fn enter(&mut self, now: Time, from: PeerKey, nonce: Nonce) {
        if self.0.len() < MAX_NONCES || self.0.contains_key(&from) {
            self.0.insert(from, (nonce, now));
        }
    }

    pub fn on_new_anchor(&mut self, cx: &Context) {
        self.0.retain(|_, (nonce, at)| cx.since(*at) < ANCHOR_EVERY && !cx.anchors.newest().nonces.contains(nonce));
    }

    pub fn list(&self) -> Vec<Nonce> {
        self.0.values().map(|(nonce, _)| *nonce).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, chunks, closing, context, peer, sealed};

    /// A guest that has waited for long enough to ask, and what it has drawn.
    fn ask(cx: &mut Context, challenge: &mut Challenge) -> Nonce {
        let parent = sealed(closing(&Seal::genesis(&CHARTER), 1, &chunks(1.0)));
        challenge.advance(cx, parent.plan(), &parent);
        cx.now = cx.now + SEAT_PATIENCE;
        challenge.advance(cx, parent.plan(), &parent);
        challenge.nonce.expect("it has asked")
    }

    fn naming(nonces: Vec<Nonce>) -> AnchorBody {
        AnchorBody { voters: None, ..AnchorBody::genesis(&CHARTER) }.naming(nonces)
    }

    #[test]
    fn only_an_anchor_that_names_what_a_guest_has_drawn_since_it_last_woke_counts() {
        let (mut cx, mut challenge) = (context(peer(9)), Challenge::default());
        let first = ask(&mut cx, &mut challenge);
        challenge.on_new_anchor(&naming(vec![Nonce(first.0 ^ 1)]));
        assert_eq!(challenge.head(&cx), None);
        challenge.on_new_anchor(&naming(vec![first]));
        assert!(challenge.head(&cx).is_some());

        cx.wakes += 1;
        assert_eq!(challenge.head(&cx), None);
        let second = ask(&mut cx, &mut challenge);
        challenge.on_new_anchor(&naming(vec![first]));
        assert_eq!(challenge.head(&cx), None);
        challenge.on_new_anchor(&naming(vec![first, second]));
        assert!(challenge.head(&cx).is_some());
    }

    #[test]
    fn a_key_has_one_nonce_and_no_anchor_has_more_than_can_be_read() {
        let mut nonces = Nonces::default();
        (0..1000).for_each(|it| nonces.enter(Time::default(), peer(0).key, Nonce(it)));
        assert_eq!(nonces.list(), [Nonce(999)]);
        (0..1000).for_each(|it| nonces.enter(Time::default(), peer(it).key, Nonce(0)));
        assert_eq!(nonces.list().len(), MAX_NONCES);
        assert_eq!(AnchorBody::genesis(&CHARTER).naming(nonces.list()).nonces, [], "a handover has none");
    }
}
