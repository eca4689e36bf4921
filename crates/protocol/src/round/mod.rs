//! One round: an attempt by one roster to close the epoch after one seal.
//!
//! Every peer is a [`member`] of a group. Some are also, for this round only, the host of a group's key
//! ([`group_host`]), a [`delegate`] under the swarm's key, its host ([`swarm_host`]), or a [`decider`]. This file holds
//! one peer's roles together; [`traffic`] passes them what arrives.

mod cadence;
mod decider;
mod delegate;
mod feeder;
mod follower;
mod group_host;
mod hosting;
mod member;
#[cfg(test)]
mod models;
mod owner;
mod paxos;
mod reducer;
mod spread;
mod swarm_host;
mod traffic;
mod verdict;

use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use self::cadence::Cadence;
use self::decider::Decider;
use self::delegate::Delegate;
use self::group_host::{GroupHost, Word};
use self::member::Member;
pub(crate) use self::member::Status;
use self::swarm_host::{Draft, SwarmHost};
use self::verdict::Ending;
use crate::branch::Checkpoint;
use crate::context::Context;
use crate::ids::{Contact, PeerId, Seat};
use crate::message::Turnout;
use crate::note::{Activity, Note, Stage};
use crate::payload::Manifest;
use crate::plan::{Key, Plan};
use crate::progress::Outlook;
use crate::replica::Replica;
use crate::roster::Roster;
use crate::seal::{Seal, UncheckedProposal, UncheckedSeal};
use crate::time::{Time, ms};
use crate::transfer::{Exchange, Uplink};

/// A round that has shown no majority of its deciders for this long is given up. It is time enough to go past three
/// silent hosts.
const STALLED_AFTER: Duration = ms(13_000);

/// A sign of life takes up to two heartbeats to come down both keys.
pub(crate) const LIVELY_FOR: Duration = ms(3500);
/// The swarm's proposer sees the deciders at first hand, so it can give up sooner, and take its followers along.
const QUORUM_PATIENCE: Duration = ms(7000);

/// How a round has ended, as its proposer learns first.
pub(crate) enum Outcome {
    Sealed(UncheckedSeal),
    /// It should begin again with this roster.
    Regroup(Roster),
}

pub(crate) struct Round {
    pub plan: Arc<Plan>,
    pub parent: Seal,
    /// `None` for a guest, who follows the round and has no part in it.
    pub seat: Option<Seat>,
    /// The dialable members of its group, from whom it fetches updates first.
    pub mates: Vec<Contact>,
    bases: Vec<Hash>,
    /// When it began, or was last known to work by whoever told this peer of it.
    vouched_at: Time,
    /// When the round was last known to have a majority of its deciders, and how many heads it had.
    working: Option<(Time, u32)>,
    member: Member,
    group_host: Option<GroupHost>,
    delegate: Option<Delegate>,
    swarm_host: Option<SwarmHost>,
    decider: Option<Decider>,
    /// The update that is likely to be sealed.
    draft: Option<(Hash, Manifest)>,
    /// Whether a draft has just been announced. If it is the same as before, it has other owners now.
    redrafted: bool,
    /// The swarm's proposer's last draft, for this peer to go on with if it is to propose and has no newer.
    bequest: Option<Draft>,
    saved: Option<Checkpoint>,
    /// As last told to the user.
    stage: Option<Stage>,
    stepped_down: bool,
    /// Whether it has dialled its partners for the close.
    warm: bool,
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
            mates: mates.filter(|mate| mate.address.is_some() && mate.id != cx.me.id).collect(),
            bases: parent.next_bases(cx.charter.staleness),
            vouched_at: cx.now - age,
            working: None,
            member: Member::new(cx, &plan),
            group_host: None,
            delegate: None,
            swarm_host: None,
            decider: place.map(|place| Decider::new(cx.now, place, plan.deciders.len())),
            draft: None,
            redrafted: false,
            bequest: None,
            saved: parent.saved,
            stage: None,
            stepped_down: false,
            warm: false,
            plan,
            parent,
        }
    }

    /// How many are present, unless the round has stalled.
    pub fn turnout(&self, cx: &Context) -> Option<Turnout> {
        let heads = self.working.map_or(self.plan.roster.0.len() as u32, |(_, heads)| heads);
        let lively = cx.now - self.alive_at() < LIVELY_FOR;
        (cx.since(self.alive_at()) < STALLED_AFTER).then_some(Turnout { heads, id: self.plan.id, lively })
    }

    /// When the round last gave a sign of life.
    pub fn alive_at(&self) -> Time {
        self.working.map_or(self.vouched_at, |(at, _)| at.max(self.vouched_at))
    }

    pub fn outlook(&self, now: Time) -> Outlook {
        self.member.follower.outlook.at(now)
    }

    /// How long this peer's own parts will keep its uplink busy.
    pub fn backlog(&self, cx: &Context, uplink: &Uplink) -> Duration {
        if self.outlook(cx.now) == Outlook::Drafted { Duration::ZERO } else { self.member.backlog(cx, uplink) }
    }

    /// Takes up and lays down roles, as hosts fail and return.
    fn cast(&mut self, cx: &Context) {
        let plan = &*self.plan;
        if self.member.follower.check(cx, plan, self.seat) {
            self.member.pulse = Cadence::default();
        }
        let Some(seat) = self.seat else { return };
        let follower = &self.member.follower;
        match follower.key {
            Key::Group(group) if follower.is_hosted_by(plan, self.seat) => {
                let layout = self.member.contributions.layout();
                self.group_host
                    .get_or_insert_with(|| GroupHost::new(cx, group, seat, follower.passed_over(plan), layout));
            }
            _ => self.group_host = None,
        }
        let owners = plan.owners_of(cx.charter.model.gradient_chunks());
        if self.group_host.is_some() || self.decider.is_some() || owners.contains(&seat) {
            self.delegate.get_or_insert_with(|| Delegate::new(cx.now));
        }
        let Some(delegate) = &mut self.delegate else { return };
        if delegate.follower.check(cx, plan, self.seat) {
            delegate.on_new_host();
        }
        if delegate.follower.is_hosted_by(plan, self.seat) {
            let (failed, layout) = (delegate.follower.passed_over(plan), delegate.layout_in_use(cx.now));
            self.swarm_host.get_or_insert_with(|| SwarmHost::new(cx, plan, &self.parent, seat, failed, layout));
        } else {
            self.swarm_host = None;
        }
    }

    /// With whom this peer checks in.
    pub fn host(&self) -> PeerId {
        self.member.follower.host(&self.plan).id
    }

    /// Whether it has been found too slow to own chunks, in either round.
    pub fn is_relieved(&self) -> bool {
        self.member.owner.is_relieved() || self.delegate.as_ref().is_some_and(|delegate| delegate.owner.is_relieved())
    }

    /// A peer that is too slow to own chunks gives up its keys too, once, since its orders would queue behind its data.
    /// So does a swarm key's host that is too slow for its crowd.
    fn step_down(&mut self, cx: &mut Context) {
        let outclassed = self.swarm_host.as_ref().is_some_and(|host| host.is_outclassed(cx, &self.plan));
        let relieved = self.is_relieved();
        if !relieved && !outclassed || std::mem::replace(&mut self.stepped_down, true) {
            return;
        }
        if let Some(host) = self.group_host.take_if(|_| relieved) {
            self.member.follower.resign(cx, &self.plan, host.followers());
            self.member.pulse = Cadence::default();
        }
        if let Some((host, delegate)) = self.swarm_host.take().zip(self.delegate.as_mut()) {
            delegate.follower.resign(cx, &self.plan, host.followers());
            delegate.on_new_host();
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
        self.cast(cx);
        let plan = &*self.plan;
        self.member.advance(cx, plan, self.seat, status);
        if let (Some(host), Some(delegate)) = (&mut self.group_host, &self.delegate) {
            let outlook = delegate.follower.outlook.at(cx.now);
            let draft = self.draft.as_ref().filter(|_| outlook == Outlook::Drafted);
            let word = Word {
                ask: &delegate.ask,
                swarm_layout: delegate.layout.as_ref(),
                outlook,
                working: self.working,
                draft,
            };
            host.advance(cx, plan, self.member.follower.view, &word);
            if host.followers().count() > 1 {
                self.member.follower.claim(cx, plan);
            }
        }
        if let Some(delegate) = &mut self.delegate {
            delegate.advance(cx, plan, status, self.group_host.as_ref());
            if let Some(host) = self.swarm_host.as_mut().and_then(|host| host.is_due(cx).then_some(host)) {
                if let Some(draft) = self.bequest.as_ref().filter(|draft| exchange.whole(draft.root).is_some()) {
                    host.inherit(cx, plan, draft);
                }
                host.advance(cx, plan, exchange);
                host.brief(cx, plan, delegate.follower.view, status.uplink);
                if host.followers().count() > 1 {
                    delegate.follower.claim(cx, plan);
                }
            }
        }
        self.warm_up(cx, status, exchange);
        self.fetch_updates(cx, status, exchange);
        let outcome = self.decide(cx, status, replica);
        self.note_stage(cx);
        outcome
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

    /// The update whose step this peer, as a decider, should take in private.
    pub fn to_rehearse(&self, exchange: &Exchange) -> Option<Hash> {
        let pending = self.decider.as_ref()?.pending().and_then(|proposal| proposal.update_root());
        pending
            .into_iter()
            .chain(self.draft.as_ref().map(|(root, _)| *root))
            .find(|&root| exchange.whole(root).is_some())
    }

    /// Votes, and as the swarm's proposer proposes.
    fn decide(&mut self, cx: &mut Context, status: &Status, replica: &Replica) -> Option<Outcome> {
        let (plan, parent, decider) = (&*self.plan, &self.parent, self.decider.as_mut()?);
        if let Some(outcome) = decider.pending().and_then(|proposal| replica.outcome(parent, proposal.update_root())) {
            decider.vote(cx, plan, outcome.root());
        }
        if let Some(seal) = decider.seal(plan) {
            return Some(Outcome::Sealed(seal));
        }
        let rehearsed = self.draft.as_ref().and_then(|(root, _)| Some((*root, replica.outcome(parent, Some(*root))?)));
        if let Some(delegate) = &self.delegate {
            decider.prompt(cx, plan, delegate.follower.host(plan), rehearsed);
        }
        let host = self.swarm_host.as_ref()?;
        if let Some((checkpoint, holders)) = host.register.saved(cx)
            && Some(checkpoint) > self.saved
            && parent.descends_from(checkpoint.rank)
        {
            cx.note(Note::Saved { epoch: checkpoint.rank.epoch, state: checkpoint.state, holders });
            self.saved = Some(checkpoint);
        }
        let upload = status.uplink.time_for(cx.charter.bytes(swarmstep_tensor::Stage::Contribution));
        let roster = |unheard| verdict::next_roster(host, plan, &status.card, parent.epoch.next(), unheard);
        let update = host.draft().filter(|_| !host.awaits_stragglers(cx, plan, status.uplink)).and_then(|draft| {
            let state = replica.outcome(parent, Some(draft.root)).or_else(|| host.rehearsed(plan));
            let state = state.filter(|_| decider.is_free())?;
            Some(Ending::Update(draft.update.clone(), state.clone()))
        });
        if host.lacks_quorum_for(cx) > QUORUM_PATIENCE && verdict::speaks_for_survivors(host, plan) {
            return Some(Outcome::Regroup(roster(false)));
        }
        match update.or_else(|| verdict::skip_to(cx, host, parent).map(Ending::Skip)) {
            Some(ending) if decider.is_free() => {
                let roster = roster(matches!(ending, Ending::Skip(_)));
                let body = verdict::body(cx, plan, parent, ending, roster, self.saved);
                match decider::check(cx, plan, parent, UncheckedProposal::new(body)) {
                    Ok(proposal) => decider.propose(proposal),
                    Err(error) => cx.refuse(None, error),
                }
            }
            // Only a proposer that is free knows that no seal has been chosen, so that regrouping cannot fork.
            None if decider.is_free() && !decider.is_engaged() && verdict::should_regroup(cx, host, plan, upload) => {
                return Some(Outcome::Regroup(roster(false)));
            }
            _ => {}
        }
        decider.lead(cx, plan, parent);
        None
    }

    /// Everyone who looks to this peer for news of the next round. A mere owner has it from its group's host.
    pub fn followers(&self) -> impl Iterator<Item = Contact> {
        let delegates = self.swarm_host.iter().flat_map(|host| host.relays(&self.plan));
        delegates.chain(self.group_host.iter().flat_map(GroupHost::followers))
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
