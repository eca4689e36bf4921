//! Taking up and laying down a round's roles, as hosts fail, return and resign.

use swarmstep_tensor::Stage;

use super::Round;
use super::delegate::Delegate;
use super::follower::{Follower, HEARTBEAT};
use super::group_host::GroupHost;
use super::swarm_host::{self, SwarmHost};
use crate::context::Context;
use crate::ids::{Contact, PeerId, Seat};
use crate::message::{RoundMessage, View};
use crate::plan::Key;
use crate::transfer::Uplink;

impl Round {
    /// Gives up the hosts that are gone, and takes each role that then falls to this peer.
    pub(super) fn cast(&mut self, cx: &Context) {
        let plan = &*self.plan;
        if self.member.follower.check(cx, plan, self.seat) {
            self.member.on_new_host();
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
        let stands_in = plan.contact(seat).address.is_none() && !self.member.owner.slice().is_empty();
        if self.group_host.is_some() || self.decider.is_some() || owners.contains(&seat) || stands_in {
            self.delegate.get_or_insert_with(|| Delegate::new(cx.now));
        }
        let Some(delegate) = &mut self.delegate else { return };
        if delegate.follower.check(cx, plan, self.seat) {
            delegate.on_new_host();
        }
        if delegate.follower.is_hosted_by(plan, self.seat) {
            self.swarm_host.get_or_insert_with(|| SwarmHost::new(cx, plan, &self.parent, seat, delegate, self.past));
        } else {
            self.swarm_host = None;
        }
    }

    /// A peer that is too slow to own chunks gives up its keys too, once, since its orders would queue behind its data.
    /// So does a swarm key's host that is too slow for its crowd.
    pub(super) fn step_down(&mut self, cx: &mut Context) {
        let outclassed = self.swarm_host.as_ref().is_some_and(|host| host.is_outclassed(cx, &self.plan));
        let relieved = self.is_relieved();
        if !relieved && !outclassed || std::mem::replace(&mut self.stepped_down, true) {
            return;
        }
        let group = self.group_host.as_ref().filter(|_| relieved).map(|_| &self.member.follower);
        let swarm = self.swarm_host.as_ref().and(self.delegate.as_ref()).map(|delegate| &delegate.follower);
        let hosted = [group, swarm].map(|follower| follower.map(|follower| (follower.key, follower.view.next())));
        hosted.into_iter().flatten().for_each(|(key, view)| self.turn_to(cx, key, view));
    }

    /// Goes on to the next host of the swarm's key, if this one says that all is well and does not close the round.
    pub(super) fn pass_over_idle_host(&mut self, cx: &mut Context, uplink: &Uplink) {
        let Some(delegate) = self.delegate.as_mut().filter(|_| self.swarm_host.is_none()) else { return };
        let limit =
            || swarm_host::longest_close(cx, &self.plan, uplink.time_for(cx.charter.bytes(Stage::Contribution)));
        let Some(host) = delegate.idle_host(cx, &self.plan, limit) else { return };
        if !delegate.passed_over.contains(&host) {
            delegate.passed_over.push(host);
        }
        let view = delegate.follower.view.next();
        self.turn_to(cx, Key::Swarm, view);
    }

    /// Whom to demote if this round is given up: the hosts that still answer, and have been about to close it. Whose fault
    /// that was need not be known, since the next in line have their turn and are judged alike. Of many groups' hosts
    /// this peer knows too little.
    pub fn idle_hosts(&self, cx: &Context) -> Vec<Seat> {
        let (plan, delegate) = (&*self.plan, self.delegate.as_ref());
        let mut idle = delegate.map(|delegate| delegate.passed_over.clone()).unwrap_or_default();
        if self.keys().all(|key| key.answered) && self.outlook(cx.now).within().is_some_and(|it| it <= HEARTBEAT) {
            idle.extend((plan.groups.len() == 1).then(|| self.member.follower.seat(plan)));
            idle.push(delegate.map_or(plan.deciders[0], |delegate| delegate.follower.seat(plan)));
        }
        idle
    }

    pub(super) fn on_redirect(&mut self, cx: &mut Context, from: PeerId, key: Key, view: View) {
        if self.keys().any(|follower| follower.key == key && follower.is_moved_by(&self.plan, from, view)) {
            self.turn_to(cx, key, view);
        }
    }

    /// Follows another host of `key`. If this peer was the host, it sends its followers there too.
    fn turn_to(&mut self, cx: &mut Context, key: Key, view: View) {
        let orphans: Vec<Contact> = match (key, &mut self.delegate) {
            (Key::Group(_), _) => {
                self.member.follower.turn_to(view, cx.now);
                self.member.on_new_host();
                self.group_host.take().iter().flat_map(GroupHost::followers).collect()
            }
            (Key::Swarm, Some(delegate)) => {
                delegate.follower.turn_to(view, cx.now);
                delegate.on_new_host();
                self.swarm_host.take().iter().flat_map(SwarmHost::followers).collect()
            }
            (Key::Swarm, None) => return,
        };
        orphans.into_iter().for_each(|orphan| cx.send_in(self.plan.id, orphan, RoundMessage::Redirect(key, view)));
    }

    /// How it stands under each key that it reports to.
    pub(super) fn keys(&self) -> impl Iterator<Item = &Follower> {
        self.delegate.iter().map(|delegate| &delegate.follower).chain([&self.member.follower])
    }

    /// With whom this peer checks in.
    pub fn host(&self) -> PeerId {
        self.member.follower.host(&self.plan).id
    }

    /// The hosts that this peer follows.
    pub fn hosts(&self) -> impl Iterator<Item = PeerId> {
        self.keys().map(|follower| follower.host(&self.plan).id)
    }

    pub fn is_led_by(&self, peer: PeerId) -> bool {
        self.hosts().any(|host| host == peer)
    }

    /// Everyone who looks to this peer for news of the next round. A mere owner has it from its group's host.
    pub fn followers(&self) -> impl Iterator<Item = Contact> {
        let delegates = self.swarm_host.iter().flat_map(|host| host.relays(&self.plan));
        delegates.chain(self.group_host.iter().flat_map(GroupHost::followers))
    }

    /// Those who have the newest state, and whom nobody but this peer, as their host, is sure to reach.
    pub fn hidden_donors(&self) -> impl Iterator<Item = Contact> {
        self.group_host.iter().flat_map(GroupHost::hidden_donors)
    }

    /// Whether it has been found too slow to own chunks, in either round.
    pub fn is_relieved(&self) -> bool {
        self.member.owner.is_relieved() || self.delegate.as_ref().is_some_and(|delegate| delegate.owner.is_relieved())
    }
}
