//! The rounds that a peer has lately been in. It votes for no other, and an anchor that names one speaks of its branch.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::context::Context;
use crate::ids::RoundId;
use crate::plan::Plan;
use crate::seal::Seal;
use crate::time::{Time, ms};

/// A round is remembered for this long after the next one began, which is longer than an anchor stays fresh.
const KEPT_FOR: Duration = ms(30_000);
const MAX_KEPT: usize = 512;

pub(crate) struct Entered {
    /// The seal that it went on from.
    pub head: Seal,
    pub plan: Arc<Plan>,
    pub at: Time,
}

#[derive(Default)]
pub(crate) struct Rounds(VecDeque<Entered>);

impl Rounds {
    pub fn enter(&mut self, now: Time, head: Seal, plan: Arc<Plan>) {
        while self.0.len() >= MAX_KEPT || self.0.get(1).is_some_and(|next| now - next.at > KEPT_FOR) {
            self.0.pop_front();
        }
        self.0.push_back(Entered { head, plan, at: now });
    }

    pub fn get(&self, round: RoundId) -> Option<&Entered> {
        self.0.iter().rfind(|entered| entered.plan.id == round)
    }

    /// Whether this peer is in a round, or has only lately left it.
    pub fn is_recent(&self, now: Time, round: RoundId) -> bool {
        let next = self.0.iter().rev().take_while(|entered| entered.plan.id != round).last();
        self.get(round).is_some() && next.is_none_or(|next| now - next.at <= KEPT_FOR)
    }

    /// Whether the newest anchor is fresh, and names a round that this peer is in or has only lately left. A quorum that
    /// cannot train stays in one round, and goes on naming it long after the others have gone their own way.
    pub fn was_lately_anchored(&self, cx: &Context) -> bool {
        cx.anchors.age(cx.now).is_some() && self.is_recent(cx.now, cx.anchors.newest().round)
    }

    /// The round that the newest anchor names, if that is fresh and this peer has been in it.
    pub fn anchored(&self, cx: &Context) -> Option<&Entered> {
        cx.anchors.age(cx.now).and_then(|_| self.get(cx.anchors.newest().round))
    }
}
