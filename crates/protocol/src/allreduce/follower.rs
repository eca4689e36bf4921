//! Following a key's leader, and going on to the next in line when it fails.
//!
//! Nothing here needs agreement. Two leaders of one key at once cost a little time, until the later one's word reaches
//! the earlier, and can never lead to two results: only the seal commits.

use std::time::Duration;

use super::cadence;
use crate::runtime::context::Context;
use crate::types::ids::{Contact, PeerId, Seat};
use crate::types::plan::{Key, Plan};
use crate::types::progress::Dated;
use crate::types::time::{Time, ms};
use crate::types::timing::HEARTBEAT;
use crate::wire::message::{RoundMessage, View};
use crate::wire::reason::Demotion;

/// How often a leader that has not yet answered is tried.
const KNOCK: Duration = ms(300);
/// Each leader gets this long, so that a line of failed ones is not gone through in a spin.
const LEAST_TURN: Duration = ms(50);

pub(crate) struct Follower {
    pub key: Key,
    pub view: View,
    /// The last that any leader gave.
    pub outlook: Dated,
    /// The same for the next epoch.
    pub next_outlook: Dated,
    began: Time,
    /// When the leader last answered, or when we turned to it.
    spoke: Time,
    pub answered: bool,
    /// How many of this key's leaders have failed us in a row.
    failures: usize,
    claimed_at: Time,
}

impl Follower {
    pub fn new(key: Key, now: Time) -> Self {
        Self {
            key,
            view: View(0),
            outlook: Dated::default(),
            next_outlook: Dated::default(),
            began: now,
            spoke: now,
            answered: false,
            failures: 0,
            claimed_at: now,
        }
    }

    fn seat_in(&self, plan: &Plan, view: View) -> Seat {
        let leaders = plan.leaders(self.key);
        leaders[view.0 as usize % leaders.len()]
    }

    /// Its leader's.
    pub fn seat(&self, plan: &Plan) -> Seat {
        self.seat_in(plan, self.view)
    }

    pub fn leader(&self, plan: &Plan) -> Contact {
        plan.contact(self.seat(plan))
    }

    /// Whether it is the turn of whoever has `seat` to lead the key.
    pub fn is_led_by(&self, plan: &Plan, seat: Option<Seat>) -> bool {
        Some(self.seat_in(plan, self.view)) == seat
    }

    /// The leaders that were given up before this one.
    pub fn passed_over<'a>(&self, plan: &'a Plan) -> &'a [Seat] {
        let leaders = plan.leaders(self.key);
        &leaders[..self.view.0 as usize % leaders.len()]
    }

    pub fn heartbeat(&self, gap: Duration) -> Duration {
        if self.answered { HEARTBEAT } else { KNOCK.max(gap) }
    }

    /// How long mere progress is gathered before it is reported.
    pub fn gap(&self, cx: &Context, plan: &Plan) -> Duration {
        let followers = match self.key {
            Key::Group(group) => plan.groups[group as usize].seats.len(),
            Key::Swarm => plan.groups.len() + plan.owners_of(cx.charter.model.gradient_chunks()).len(),
        };
        cadence::gap(followers, plan.info(self.seat_in(plan, self.view)).uplink).min(HEARTBEAT)
    }

    pub fn turn_to(&mut self, view: View, now: Time) {
        (self.view, self.spoke, self.answered) = (view, now, false);
    }

    /// Goes on to the next leader if this one is gone, and to the next group's key if all are. Says why, if it did.
    pub fn check(&mut self, cx: &Context, plan: &Plan, seat: Option<Seat>) -> Option<Demotion> {
        let leader = self.leader(plan).id;
        // One that has already failed this peer in another role is not waited for again, while others are in line.
        let is_last = self.failures + 1 >= plan.leaders(self.key).len();
        let has_failed = !self.answered && !is_last && cx.fell_mute_after(leader, self.began);
        let reason = if leader == cx.me.id {
            seat.is_none().then_some(Demotion::Unseated)
        } else if !cx.is_present(leader, self.spoke) {
            Some(Demotion::Absent)
        } else {
            has_failed.then_some(Demotion::Mute)
        };
        let reason = reason.filter(|_| self.answered || cx.now - self.spoke >= LEAST_TURN)?;
        self.failures += 1;
        match self.key {
            Key::Group(group) if self.failures >= plan.leaders(self.key).len() && plan.groups.len() > 1 => {
                let next = Key::Group((group + 1) % plan.groups.len() as u32);
                *self = Self { outlook: self.outlook, ..Self::new(next, cx.now) };
            }
            _ => self.turn_to(self.view.next(), cx.now),
        }
        Some(reason)
    }

    /// Takes a leader's answer. False if it is not from our leader.
    pub fn on_answer(&mut self, cx: &Context, plan: &Plan, from: PeerId, view: View) -> bool {
        let ours = self.leader(plan).id == from && self.seat_in(plan, view) == self.seat_in(plan, self.view);
        if ours {
            (self.view, self.spoke, self.answered, self.failures) = (view, cx.now, true, 0);
        }
        ours
    }

    /// Whether a redirect changes our leader. We believe our own about who has the key, and a later one about itself.
    /// An earlier one too, if our turn has come and we have been `left_alone`: the fault was ours then.
    pub fn is_moved_by(&self, plan: &Plan, from: PeerId, view: View, left_alone: bool) -> bool {
        let claimed = (view > self.view || left_alone) && plan.contact(self.seat_in(plan, view)).id == from;
        (claimed || self.leader(plan).id == from) && self.seat_in(plan, view) != self.seat_in(plan, self.view)
    }

    /// Sends back someone who has come to us although our own leader is well. If we have doubts too, they are left to
    /// knock again: by then it may be our turn. Not so if we have passed our turn on, or we and the next could wait for each other.
    pub fn redirect(&self, cx: &mut Context, plan: &Plan, to: PeerId) {
        let has_passed = self.passed_over(plan).iter().any(|&seat| plan.contact(seat).id == cx.me.id);
        if has_passed || self.answered && cx.now - self.spoke < HEARTBEAT + KNOCK {
            cx.send_in(plan.id, to.into(), RoundMessage::Redirect(self.key, self.view));
        }
    }

    /// As a leader that has been followed, tells the others in line. The first leader tells only those that it `misses`.
    pub fn claim(&mut self, cx: &mut Context, plan: &Plan, misses: impl Fn(PeerId) -> bool) {
        if cx.now - self.claimed_at >= HEARTBEAT {
            self.claimed_at = cx.now;
            let is_due = |seat: Seat| self.view > View(0) || misses(plan.contact(seat).id);
            let line = plan.leaders(self.key).iter();
            for &seat in line.filter(|&&seat| !self.is_led_by(plan, Some(seat)) && is_due(seat)) {
                cx.send_in(plan.id, plan.contact(seat), RoundMessage::Redirect(self.key, self.view));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, roster};

    #[test]
    fn a_peer_whose_leader_has_not_answered_sends_followers_on_only_if_its_own_turn_is_over() {
        let plan = Plan::new(Default::default(), 0, roster(3));
        let line = plan.decider_ids();
        let redirects = |own: usize| {
            let mut cx = context(line[own]);
            let mut follower = Follower::new(Key::Swarm, cx.now);
            follower.turn_to(View(1), cx.now);
            cx.actions.clear();
            follower.redirect(&mut cx, &plan, line[1]);
            !cx.actions.is_empty()
        };
        assert_eq!([redirects(0), redirects(2)], [true, false]);
    }
}
