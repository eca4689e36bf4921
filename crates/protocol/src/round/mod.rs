//! One round: an attempt by one roster to close the epoch after one seal.
//!
//! Every peer is a [`member`] of a group. Some are also, for this round only, the host of a group's key
//! ([`group_host`]), a [`delegate`] under the swarm's key, its host ([`swarm_host`]), or a [`decider`]. This file holds
//! one peer's roles together. [`roles`] takes them up and lays them down, [`traffic`] passes them what arrives,
//! [`spread`] fetches the update, and [`ending`] turns it into a seal.
//!
//! Both sums, a group's and the second round's, are made alike: a [`feeder`] sends parts to each [`owner`], and the
//! key's host leads them with a [`reducer`].

mod absentees;
mod allowance;
mod cadence;
mod decider;
mod delegate;
mod ending;
mod feeder;
mod follower;
mod group_host;
mod hosting;
mod member;
#[cfg(test)]
mod models;
mod outliers;
mod owner;
mod paxos;
mod reducer;
mod relief;
mod roles;
mod spread;
mod swarm_host;
mod traffic;
mod verdict;

use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use self::decider::Decider;
use self::delegate::Delegate;
use self::group_host::{GroupHost, Word};
use self::member::Member;
pub(crate) use self::member::Status;
use self::swarm_host::{Draft, Dropouts, Forbearance, SwarmHost};
use crate::context::Context;
use crate::ids::{Contact, Epoch, PeerKey, Samples, Seat};
use crate::message::{Lag, Turnout};
use crate::norms::MedianNorm;
use crate::note::{Activity, Note, Stage};
use crate::payload::Manifest;
use crate::plan::Plan;
use crate::progress::Outlook;
use crate::replica::Replica;
use crate::roster::Roster;
use crate::seal::{Seal, UncheckedSeal};
use crate::time::{Time, ms};
use crate::transfer::{Exchange, Uplink};

/// A round that has shown no majority of its deciders for this long is given up. It is time enough to go past three
/// silent hosts.
const STALLED_AFTER: Duration = ms(13_000);

/// No deadline is shorter than this.
const LONG_ROUND: Duration = ms(100_000);

/// A sign of life takes up to two heartbeats to come down both keys.
pub(crate) const LIVELY_FOR: Duration = ms(3500);

/// How a round has ended, as its proposer learns first.
pub(crate) enum Outcome {
    Sealed(UncheckedSeal),
    /// It should begin again with this roster.
    Regroup(Roster),
}

/// What one round hands on to the next.
#[derive(Clone, Copy, Default)]
struct Past {
    forbearance: Forbearance,
    dropouts: Dropouts,
    /// What the contributions were held to when an epoch last closed.
    median_norm: Option<MedianNorm>,
    /// How many rounds for this same epoch stalled after long enough to have met their deadline.
    long_rounds: u32,
    /// How many rounds for this same epoch were begun again while they worked, and had uploads to lose.
    restarts: u32,
    /// How many of those had been anchored by their guests.
    restarts_for_voters: u32,
}

pub(crate) struct Round {
    pub plan: Arc<Plan>,
    pub parent: Seal,
    /// `None` for a guest, who follows the round and has no part in it.
    pub seat: Option<Seat>,
    /// When this peer came into it.
    pub entered_at: Time,
    /// The dialable members of its group, from whom it fetches updates first.
    pub mates: Vec<Contact>,
    past: Past,
    /// The states that this epoch's gradients may be computed on.
    bases: Vec<Hash>,
    /// When it began, or was last known to work by whoever told this peer of it.
    vouched_at: Time,
    /// When the round was last known to have a majority of its deciders, and how many heads it had.
    working: Option<(Time, u32)>,
    /// See [`Brief::mark`](crate::message::Brief::mark).
    pub mark: Epoch,
    /// See [`Brief::copies`](crate::message::Brief::copies).
    pub copies: Option<(Epoch, u32)>,
    member: Member,
    group_host: Option<GroupHost>,
    delegate: Option<Delegate>,
    swarm_host: Option<SwarmHost>,
    decider: Option<Decider>,
    /// The update that is likely to be sealed.
    draft: Option<(Hash, Manifest)>,
    /// Whether a draft has just been announced. If it is the same as before, it has other owners now.
    redrafted: bool,
    /// The swarm's proposer's last draft, which may be this peer's own, to go on with if it proposes and has no newer.
    bequest: Option<Draft>,
    /// As last told to the user.
    stage: Option<Stage>,
    stepped_down: bool,
    /// Whether this peer has been behind in it because its few servers were too busy. Each further epoch would take their time.
    was_starved: bool,
    /// Whether it has dialled its partners for the close.
    warm: bool,
    /// When it may next greet those who are missing.
    next_greeting_at: Time,
}

impl Round {
    /// `may_sit` must be false if this peer has been in the round before, since it has forgotten what it held and
    /// promised.
    pub fn new(cx: &Context, parent: Seal, plan: Arc<Plan>, may_sit: bool, age: Duration) -> Self {
        let seat = plan.seat_of(cx.me.id).filter(|_| may_sit);
        let place = plan.deciders.iter().position(|&decider| Some(decider) == seat);
        let mates = plan.groups[plan.home_of(cx.me.id) as usize].seats.iter().map(|&mate| plan.contact(mate));
        Self {
            seat,
            entered_at: cx.now,
            mates: mates.filter(|mate| mate.address.is_some() && mate.id != cx.me.id).collect(),
            past: Past::default(),
            bases: parent.next_bases(cx.charter.staleness),
            vouched_at: cx.now - age,
            working: None,
            mark: Epoch(0),
            copies: None,
            member: Member::new(cx, &plan),
            group_host: None,
            delegate: None,
            swarm_host: None,
            decider: place.map(|place| Decider::new(cx.now, place, plan.deciders.len())),
            draft: None,
            redrafted: false,
            bequest: None,
            stage: None,
            stepped_down: false,
            was_starved: false,
            warm: false,
            next_greeting_at: cx.now,
            plan,
            parent,
        }
    }

    /// Takes over from the round that this peer has just left.
    pub fn succeed(&mut self, cx: &Context, left: &Self) {
        let was_long = cx.now - left.vouched_at > LONG_ROUND && cx.now - left.alive_at() >= LIVELY_FOR;
        let is_same_epoch = left.parent.hash() == self.parent.hash();
        let long_rounds = if is_same_epoch { left.past.long_rounds + u32::from(was_long) } else { 0 };
        let had_uploads = left.member.contributions.has_started()
            || left.member.owner.has_parts()
            || left.swarm_host.as_ref().is_some_and(|host| host.offered() > Samples(0));
        let was_restarted = had_uploads && cx.now - left.alive_at() < LIVELY_FOR;
        let restarts = if is_same_epoch { left.past.restarts + u32::from(was_restarted) } else { 0 };
        let was_for_voters = was_restarted && verdict::is_anchored_by_guests(cx, &left.plan);
        let restarts_for_voters =
            if is_same_epoch { left.past.restarts_for_voters + u32::from(was_for_voters) } else { 0 };
        self.past = Past { long_rounds, restarts, restarts_for_voters, ..left.past };
    }

    /// How many are present, unless the round has stalled.
    pub fn turnout(&self, cx: &Context) -> Option<Turnout> {
        let heads = self.working.map_or(self.plan.roster.0.len() as u32, |(_, heads)| heads);
        let lively = cx.now - self.alive_at() < LIVELY_FOR;
        let patience = STALLED_AFTER + 2 * cx.longest_hold_up(self.hosts());
        (cx.since(self.alive_at()) < patience).then_some(Turnout { heads, id: self.plan.id, lively })
    }

    /// Whether it may close epochs. One whose members have all just started may only once an anchor names it, or enough
    /// voters have confirmed it.
    pub fn is_running(&self, cx: &Context) -> bool {
        self.plan.is_running
            || cx.anchors.newest().round == self.plan.id
            || cx.confirmations.round == Some(self.plan.id)
    }

    /// Whether this peer has itself seen it work, and has not just been told of it.
    pub fn has_worked(&self) -> bool {
        self.working.is_some()
    }

    /// When the round last gave a sign of life.
    pub fn alive_at(&self) -> Time {
        self.working.map_or(self.vouched_at, |(at, _)| at.max(self.vouched_at))
    }

    pub fn outlook(&self, now: Time) -> Outlook {
        self.member.follower.outlook.at(now)
    }

    /// See [`Notice::share`](crate::message::Notice::share).
    pub fn share(&self) -> Option<Samples> {
        self.member.share
    }

    /// See [`Screening::outliers`](crate::message::Screening::outliers).
    pub fn outliers(&self) -> &[PeerKey] {
        &self.member.outliers
    }

    /// How long this peer's own parts will keep its uplink busy.
    pub fn backlog(&self, cx: &Context, uplink: &Uplink) -> Duration {
        if self.outlook(cx.now) == Outlook::Drafted {
            Duration::ZERO
        } else {
            self.member.contributions.time_left(cx, uplink)
        }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        status: &Status,
        replica: &Replica,
        exchange: &mut Exchange,
    ) -> Option<Outcome> {
        self.step_down(cx);
        self.pass_over_idle_host(cx, status.uplink);
        self.cast(cx);
        let lag = status.behind_for.map(|_| exchange.lag(cx, cx.since(self.vouched_at), status.uplink.speed()));
        self.was_starved |= lag == Some(Lag::Starved) && self.plan.has_few_servers();
        let lag = lag.filter(|_| status.is_straggling(cx, self.seat.is_some(), self.was_starved));
        self.member.advance(cx, &self.plan, self.seat, status, lag);
        self.host_group(cx);
        if let Some(delegate) = &mut self.delegate {
            delegate.advance(cx, &self.plan, status, self.group_host.as_ref());
        }
        self.host_swarm(cx, status, exchange);
        self.greet_absentees(cx);
        self.warm_up(cx, status, exchange);
        self.fetch_updates(cx, status, exchange);
        let is_closing = self.outlook(cx.now).within() == Some(Duration::ZERO);
        exchange.claim.is_lagging = lag.is_some() && (is_closing || !status.ready);
        let outcome = self.decide(cx, status, replica);
        self.note_stage(cx);
        outcome
    }

    fn host_group(&mut self, cx: &mut Context) {
        let (Some(host), Some(delegate)) = (&mut self.group_host, &self.delegate) else { return };
        let outlook = delegate.follower.outlook.at(cx.now);
        let draft = self.draft.as_ref().filter(|_| outlook == Outlook::Drafted);
        let word = Word {
            ask: &delegate.ask,
            dropouts: self.past.dropouts,
            swarm_layout: delegate.layout.as_ref(),
            outlook,
            median_norm: delegate.median_norm,
            last_median_norm: self.past.median_norm,
            outliers: &delegate.outliers,
            working: self.working,
            mark: self.mark,
            copies: self.copies,
            draft,
        };
        host.advance(cx, &self.plan, self.member.follower.view, &word);
        if host.followers().count() > 1 {
            self.member.follower.claim(cx, &self.plan);
        }
    }

    fn host_swarm(&mut self, cx: &mut Context, status: &Status, exchange: &Exchange) {
        let (Some(host), Some(delegate)) = (&mut self.swarm_host, &mut self.delegate) else { return };
        if status.has_missed_straggler {
            host.expect_straggler();
        }
        if !host.is_due(cx) {
            return;
        }
        host.advance(cx, &self.plan, exchange, &mut self.bequest);
        host.attend_stragglers(cx, &self.plan, self.parent.epoch.next(), &mut self.past.forbearance);
        host.brief(cx, &self.plan, delegate.follower.view, status.uplink);
        if host.followers().count() > 1 {
            delegate.follower.claim(cx, &self.plan);
        }
    }

    fn note_stage(&mut self, cx: &mut Context) {
        let proposed = self.decider.as_ref().is_some_and(Decider::is_proposing);
        let stage = self.swarm_host.as_ref().and_then(SwarmHost::stage);
        let stage = stage.map(|stage| if proposed { Stage::Proposed } else { stage });
        if std::mem::replace(&mut self.stage, stage) != stage
            && let Some(stage) = stage
        {
            cx.note(Note::Reached { epoch: self.parent.epoch.next(), stage });
        }
    }

    /// Tells the user how the round went for this peer, now that it is sealed.
    pub fn conclude(&self, cx: &mut Context, ready: bool) {
        let epoch = self.parent.epoch.next();
        if let Some(host) = &self.group_host {
            cx.note(Note::Grouped { epoch, key: host.key(&self.plan), size: host.seated() as u32 });
        }
        if self.seat.is_some() && ready {
            cx.note(Note::Matched { epoch, found: self.member.matched });
        }
    }

    pub fn is_doing(&self, cx: &Context, exchange: &Exchange, activity: Activity) -> bool {
        let Member { contributions, owner, .. } = &self.member;
        let drafted = self.outlook(cx.now) == Outlook::Drafted;
        let has_parts = owner.has_parts() || self.delegate.as_ref().is_some_and(|delegate| delegate.owner.has_parts());
        match activity {
            Activity::Matching => !self.member.follower.answered,
            Activity::Averaging => {
                let done = self.draft.as_ref().is_some_and(|(root, _)| exchange.whole(*root).is_some());
                (contributions.has_started() || has_parts) && !done
            }
            Activity::Contributing => contributions.has_started() && contributions.left() > 0 && !drafted,
            Activity::Reducing => has_parts && !drafted,
            Activity::Proposing => {
                self.group_host.as_ref().is_some_and(GroupHost::is_proposing)
                    || self.swarm_host.as_ref().is_some_and(SwarmHost::is_proposing)
            }
            Activity::Voting => self.decider.as_ref().is_some_and(Decider::is_engaged),
            Activity::Deciding => self.decider.is_some(),
            _ => false,
        }
    }
}
