//! The rounds that a peer has lately been in. It votes for no other, and an anchor that names one speaks of its branch.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::context::Context;
use crate::types::ids::RoundId;
use crate::types::plan::Plan;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::types::timing::SLOW_BALLOT_LIFE;

/// A round is remembered for this long after the next one began, and while an anchor that named it by then is fresh.
const KEPT_FOR: Duration = ms(30_000);
/// Or for this long, if this peer has stayed on its branch and no later round is anchored. With slow disks each phase may
/// take a ballot's whole life, and two anchors in a row may name one round.
const KEPT_ON_BRANCH_FOR: Duration = SLOW_BALLOT_LIFE.saturating_mul(4);
const MAX_KEPT: usize = 512;

pub(crate) struct Entered {
    /// The seal that it went on from.
    pub head: Seal,
    pub plan: Arc<Plan>,
    pub at: Time,
}

impl Entered {
    /// The branch of the seal that it makes.
    fn branch(&self) -> RoundId {
        if self.plan.term == 0 { self.head.rank().branch } else { self.plan.id }
    }
}

#[derive(Default)]
pub(crate) struct Rounds(VecDeque<Entered>);

impl Rounds {
    pub fn enter(&mut self, cx: &Context, head: Seal, plan: Arc<Plan>) {
        self.0.push_back(Entered { head, plan, at: cx.now });
        let anchored = self.was_lately_anchored(cx).then(|| cx.anchors.newest().round);
        while self.0.len() > MAX_KEPT || !self.was_recent(cx, 0, cx.now) && anchored != Some(self.0[0].plan.id) {
            self.0.pop_front();
        }
    }

    pub fn get(&self, round: RoundId) -> Option<&Entered> {
        self.0.iter().rfind(|entered| entered.plan.id == round)
    }

    fn place(&self, round: RoundId) -> Option<usize> {
        self.0.iter().rposition(|entered| entered.plan.id == round)
    }

    /// Whether this peer entered `round` after `other`.
    pub fn is_later(&self, round: RoundId, other: RoundId) -> bool {
        self.place(round) > self.place(other)
    }

    /// Whether this peer is in a round, or has only lately left it.
    pub fn is_recent(&self, cx: &Context, round: RoundId) -> bool {
        self.place(round).is_some_and(|place| self.was_recent(cx, place, cx.now))
    }

    fn was_recent(&self, cx: &Context, place: usize, then: Time) -> bool {
        let Some(left_for) = self.0.get(place + 1).map(|next| then - next.at) else { return true };
        let (branch, anchored) = (self.0[place].branch(), cx.anchors.newest().round);
        let may_be_named = || self.0.range(place + 1..).all(|it| it.branch() == branch && it.plan.id != anchored);
        left_for <= KEPT_FOR || left_for <= KEPT_ON_BRANCH_FOR && may_be_named()
    }

    /// Whether the newest anchor is fresh, and names a round that this peer was in or had only lately left when it was made.
    /// A quorum that cannot train stays in one round, and goes on naming it long after the others have gone their own way.
    pub fn was_lately_anchored(&self, cx: &Context) -> bool {
        let anchored = cx.anchors.age(cx.now).zip(self.place(cx.anchors.newest().round));
        anchored.is_some_and(|(age, place)| self.was_recent(cx, place, cx.now - age))
    }

    /// The round that the newest anchor names, if that is fresh and this peer has been in it.
    pub fn anchored(&self, cx: &Context) -> Option<&Entered> {
        cx.anchors.age(cx.now).and_then(|_| self.get(cx.anchors.newest().round))
    }
}
