//! Taking up and laying down a round's roles, as leaders fail, return and resign.

use super::Round;
use crate::allreduce::delegate::Delegate;
use crate::allreduce::follower::Follower;
use crate::allreduce::group_leader::{GroupLeader, Strangers};
use crate::allreduce::round_leader;
use crate::allreduce::round_leader::RoundLeader;
use crate::runtime::context::Context;
use crate::transfer::Uplink;
use crate::types::ids::{Contact, PeerId, Seat};
use crate::types::layout::Layout;
use crate::types::plan::Key;
use crate::types::ration::{Deal, Ration};
use crate::types::timing::HEARTBEAT;
use crate::wire::message::{RoundMessage, View};
use crate::wire::note::Note;
use crate::wire::reason::Demotion;

impl Round {
    /// Gives up the leaders that are gone, and takes each role that then falls to this peer.
    pub(super) fn cast(&mut self, cx: &mut Context) {
        let plan = &*self.plan;
        if let Some(reason) = self.member.follower.check(cx, plan, self.seat) {
            cx.note(Note::Demoted { second_round: false, reason });
            self.member.on_new_leader();
        }
        let Some(seat) = self.seat else { return };
        let follower = &self.member.follower;
        match follower.key {
            Key::Group(group) if follower.is_led_by(plan, self.seat) => {
                self.group_leader.get_or_insert_with(|| {
                    let in_use = self.member.contributions.layout().cloned();
                    let layout = in_use.or_else(|| self.placement.as_ref()?.for_lone_group(plan));
                    let ration = Ration { samples: self.rations[0], deal: Deal::new(&cx.charter, &self.parent, plan) };
                    GroupLeader::new(cx, group, seat, follower.passed_over(plan), layout.as_ref())
                        .with_strangers(Strangers::new(ration, self.rations[1]))
                });
            }
            _ => self.group_leader = None,
        }
        let owners = match &self.placement {
            Some(placement) => &placement.candidates,
            None => plan.owners_of(cx.charter.model.gradient_chunks()),
        };
        let stands_in = !plan.serves_group(seat) && !self.member.owner.slice().is_empty();
        if self.group_leader.is_some() || self.decider.is_some() || owners.contains(&seat) || stands_in {
            self.delegate.get_or_insert_with(|| Delegate::new(cx.now));
        }
        let Some(delegate) = &mut self.delegate else { return };
        let leader = delegate.follower.leader(plan).id;
        if let Some(reason) = delegate.follower.check(cx, plan, self.seat) {
            self.past.dropouts.on_dropout(cx.now, leader.key);
            cx.note(Note::Demoted { second_round: true, reason });
            delegate.on_new_leader();
        }
        if delegate.follower.is_led_by(plan, self.seat) {
            self.round_leader.get_or_insert_with(|| {
                RoundLeader::new(cx, plan, &self.parent, seat, delegate, self.past).with_keepers(self.placement.clone())
            });
        } else {
            self.round_leader = None;
        }
    }

    /// A peer that is too slow to own chunks gives up its keys too, once, since its orders would queue behind its data.
    /// So does a swarm key's leader that is too slow for its crowd. One that is only busy is soon relieved, and its
    /// successor would have everything summed again.
    pub(super) fn step_down(&mut self, cx: &mut Context, uplink: &Uplink) {
        let outclassed = self.round_leader.as_ref().is_some_and(|leader| leader.is_outclassed(cx, &self.plan));
        let is_busy = || cx.is_heavy() && uplink.capacity.is_taking_well(cx);
        let evicted = self.has_collapsed || self.is_evicted() && !*self.was_only_busy.get_or_insert_with(is_busy);
        if !evicted && !outclassed || std::mem::replace(&mut self.stepped_down, true) {
            return;
        }
        let group = self.group_leader.as_ref().filter(|_| evicted).map(|_| &self.member.follower);
        let swarm = self.round_leader.as_ref().and(self.delegate.as_ref()).map(|delegate| &delegate.follower);
        let led = [group, swarm].map(|follower| follower.map(|follower| (follower.key, follower.view.next())));
        let reason = if evicted { Demotion::Evicted } else { Demotion::Outclassed };
        for (key, view) in led.into_iter().flatten() {
            cx.note(Note::Demoted { second_round: key == Key::Swarm, reason });
            self.turn_to(cx, key, view);
        }
    }

    /// Goes on to the next leader of the swarm's key, if this one says that all is well and does not close the round.
    pub(super) fn pass_over_idle_leader(&mut self, cx: &mut Context, uplink: &Uplink, slowness: Option<f32>) {
        let Some(delegate) = self.delegate.as_mut().filter(|_| self.round_leader.is_none()) else { return };
        let limit = || {
            let slowest = |layout: &Layout| {
                let patience = |seat| round_leader::optimizer_patience(cx, layout, seat, slowness);
                layout.owners().into_iter().map(patience).max()
            };
            round_leader::longest_close(cx, &self.plan, uplink.time_for(cx.charter.patience_bytes()))
                + 2 * delegate.layout.as_ref().and_then(slowest).unwrap_or_default()
        };
        let Some(leader) = delegate.idle_leader(cx, &self.plan, limit) else { return };
        if !delegate.passed_over.contains(&leader) {
            delegate.passed_over.push(leader);
        }
        let view = delegate.follower.view.next();
        cx.note(Note::Demoted { second_round: true, reason: Demotion::Idle });
        self.turn_to(cx, Key::Swarm, view);
    }

    /// Whom to demote if this round is given up: the leaders that still answer, and have been about to close it. Whose fault
    /// that was need not be known, since the next in line have their turn and are judged alike. Of many groups' leaders
    /// this peer knows too little.
    pub fn idle_leaders(&self, cx: &Context) -> Vec<Seat> {
        let (plan, delegate) = (&*self.plan, self.delegate.as_ref());
        let mut idle = delegate.map(|delegate| delegate.passed_over.clone()).unwrap_or_default();
        if self.keys().all(|key| key.answered) && self.outlook(cx.now).within().is_some_and(|it| it <= HEARTBEAT) {
            idle.extend((plan.groups.len() == 1).then(|| self.member.follower.seat(plan)));
            idle.push(delegate.map_or(plan.deciders[0], |delegate| delegate.follower.seat(plan)));
        }
        idle
    }

    pub(super) fn on_redirect(&mut self, cx: &mut Context, from: PeerId, key: Key, view: View) {
        let followers = match key {
            Key::Group(_) => self.group_leader.as_ref().map(|leader| leader.followers().count()),
            Key::Swarm => self.round_leader.as_ref().map(|leader| leader.followers().count()),
        };
        let left_alone = followers.is_some_and(|count| count <= 1) && !self.stepped_down;
        if self.keys().any(|follower| follower.key == key && follower.is_moved_by(&self.plan, from, view, left_alone)) {
            self.turn_to(cx, key, view);
        }
    }

    /// Follows another leader of `key`. If this peer was the leader, it sends its followers there too.
    fn turn_to(&mut self, cx: &mut Context, key: Key, view: View) {
        let orphans: Vec<Contact> = match (key, &mut self.delegate) {
            (Key::Group(_), _) => {
                self.member.follower.turn_to(view, cx.now);
                self.member.on_new_leader();
                self.group_leader.take().iter().flat_map(GroupLeader::followers).collect()
            }
            (Key::Swarm, Some(delegate)) => {
                delegate.follower.turn_to(view, cx.now);
                delegate.on_new_leader();
                self.round_leader.take().iter().flat_map(RoundLeader::followers).collect()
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
    pub fn leader(&self) -> PeerId {
        self.member.follower.leader(&self.plan).id
    }

    /// The leaders that this peer follows.
    pub fn leaders(&self) -> impl Iterator<Item = PeerId> {
        self.keys().map(|follower| follower.leader(&self.plan).id)
    }

    pub fn is_led_by(&self, peer: PeerId) -> bool {
        self.leaders().any(|leader| leader == peer)
    }

    /// Everyone who looks to this peer for news of the next round. A mere owner has it from its group's leader.
    pub fn followers(&self) -> impl Iterator<Item = Contact> {
        let delegates = self.round_leader.iter().flat_map(|leader| leader.relays(&self.plan));
        delegates.chain(self.group_leader.iter().flat_map(GroupLeader::followers))
    }

    /// Those who have the newest state, and whom nobody but this peer, as their leader, is sure to reach.
    pub fn hidden_donors(&self) -> impl Iterator<Item = Contact> {
        self.group_leader.iter().flat_map(GroupLeader::hidden_donors)
    }

    /// Whether it has been found too slow to own chunks, in either round.
    pub fn is_evicted(&self) -> bool {
        self.has_collapsed
            || self.member.owner.is_evicted()
            || self.delegate.as_ref().is_some_and(|delegate| delegate.owner.is_evicted())
    }
}
