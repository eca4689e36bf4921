//! Hole punching: to whom a peer that cannot be dialled asks to be introduced, and which of those it has reached.
//!
//! The introducer is a dialable member of the other peer's group, and so has a connection to it. It only tells each
//! end where it sees the other, and the drivers do the rest. A pair has passed its test once a message has crossed.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::Stage;

use crate::runtime::context::Context;
use crate::types::hubs::{self, MAX_LINKS};
use crate::types::ids::{Contact, PeerId, RoundId, Seat};
use crate::types::plan::{Key, Plan};
use crate::types::time::{Time, ms};
use crate::types::timing::{HEARTBEAT, SILENCE};
use crate::wire::action::Action;
use crate::wire::message::Message;

/// Nobody punches while the dialable uplinks can give everybody an update in less than this.
const WORTHWHILE: Duration = HEARTBEAT;
/// An attempt also fails if its introducer is too busy, and one missing pair costs a group a hub. So the waits only double.
const FIRST_RETRY: Duration = ms(2000);
const LONGEST_RETRY: Duration = ms(1_024_000);
/// They grow faster for other groups' nominees, and for a peer that has never got through to anybody.
const STEEP_GROWTH: u32 = 8;
/// A connection within the group is pinged after this much silence, and given up after twice as much.
const KEEP_ALIVE: Duration = ms(20_000);

/// So many uplinks of homes fill a home's downlink, though not all can be reached.
const MAX_DONORS: usize = 24;

#[derive(Default)]
struct Pair {
    has_worked: bool,
    /// How often this peer has asked since it was last connected, and when it may next ask or ping.
    attempts: u32,
    due_at: Time,
}

#[derive(Default)]
pub(crate) struct Punching {
    /// The round that `wanted` is for.
    round: RoundId,
    wanted: Vec<Seat>,
    pairs: BTreeMap<PeerId, Pair>,
    /// The last few to whom a hole was punched while this peer was catching up.
    fellows: Vec<PeerId>,
    next_review_at: Time,
    /// Each other group costs a dial, so only one is begun at a time.
    next_group_at: Time,
    /// How many introductions each peer has had from this one, and since when.
    granted: (BTreeMap<PeerId, usize>, Time),
}

impl Punching {
    /// Keeps this peer connected within its group, where it checks in with `leader`, and tests other groups' nominees.
    /// One that `needs_donors` for a large state tries the rest of its group too, and is slower to give up.
    pub fn advance(&mut self, cx: &mut Context, plan: &Plan, leader: PeerId, needs_donors: bool) {
        if std::mem::replace(&mut self.round, plan.id) != plan.id {
            self.wanted = if needs_donors { donors(cx, plan) } else { wanted(cx, plan) };
            self.pairs.retain(|&peer, _| plan.seat_of(peer).is_some());
        } else if cx.now < self.next_review_at {
            return;
        }
        self.next_review_at = cx.now + HEARTBEAT / 4;
        let (home, mut begun) = (plan.home_of(cx.me.id), None);
        let growth = if needs_donors || self.pairs.values().any(|pair| pair.has_worked) { 2 } else { STEEP_GROWTH };
        for &seat in &self.wanted {
            let other = plan.contact(seat);
            let (group, pair) = (plan.home_of(other.id), self.pairs.entry(other.id).or_default());
            if is_connected(cx, other.id) {
                pair.look_after(cx, other, group == home);
            } else if cx.now < pair.due_at || cx.me.address.is_some() {
                continue;
            } else if other.address.is_some() {
                pair.ping(cx, other);
            } else if group == home {
                let leader = plan.seat_of(leader).map_or(leader.into(), |seat| plan.contact(seat));
                pair.ask(cx, other.id, introducer(plan, group, leader, pair.attempts), growth);
            } else if !pair.has_worked && cx.now >= self.next_group_at && *begun.get_or_insert(group) == group {
                let leader = plan.contact(plan.leaders(Key::Group(group))[0]);
                pair.ask(cx, other.id, introducer(plan, group, leader, pair.attempts), STEEP_GROWTH);
            }
        }
        if begun.is_some() {
            self.next_group_at = cx.now + HEARTBEAT / 2;
        }
    }

    /// The nominees that it can reach.
    pub fn links(&self, plan: &Plan) -> Vec<Seat> {
        let has_worked = |seat: &Seat| self.pairs.get(&plan.contact(*seat).id).is_some_and(|pair| pair.has_worked);
        self.nominees(plan).filter(has_worked).collect()
    }

    /// Those of its own group to which a connection is open.
    pub fn mates(&self, cx: &Context, plan: &Plan) -> Vec<Contact> {
        let own = &plan.groups[plan.home_of(cx.me.id) as usize].nominees;
        let mates = self.nominees(plan).take_while(|seat| own.contains(seat)).map(|seat| plan.contact(seat));
        mates.filter(|mate| is_connected(cx, mate.id)).collect()
    }

    pub fn add_fellow(&mut self, peer: PeerId) {
        self.fellows.retain(|&other| other != peer);
        self.fellows.insert(0, peer);
        self.fellows.truncate(MAX_LINKS);
    }

    /// Those of them to which a connection is open.
    pub fn fellows(&self, cx: &Context) -> impl Iterator<Item = Contact> {
        self.fellows.iter().filter(|&&peer| is_connected(cx, peer)).map(|&peer| peer.into())
    }

    fn nominees(&self, plan: &Plan) -> impl Iterator<Item = Seat> {
        self.wanted.iter().copied().filter(|&seat| self.round == plan.id && plan.contact(seat).address.is_none())
    }

    /// Introduces `asker` to `other`, unless it asks for more than an honest peer would.
    pub fn introduce(&mut self, cx: &mut Context, asker: PeerId, other: PeerId) {
        if cx.now - self.granted.1 >= HEARTBEAT {
            self.granted = (BTreeMap::new(), cx.now);
        }
        let granted = self.granted.0.entry(asker).or_default();
        *granted += 1;
        if *granted <= MAX_LINKS && asker != other && ![asker, other].contains(&cx.me.id) {
            cx.act(Action::Introduce(asker, other));
        }
    }
}

impl Pair {
    /// Keeps a connection open if it `is_needed`, and otherwise closes it once both ends have seen that it works.
    fn look_after(&mut self, cx: &mut Context, other: Contact, is_needed: bool) {
        if self.attempts > 0 || !self.has_worked {
            *self = Self { has_worked: true, attempts: 0, due_at: cx.now };
        }
        if !is_needed && cx.silence_of(other.id) > 2 * SILENCE {
            cx.act(Action::Hangup(other.id));
            cx.lost(other.id);
        } else if cx.silence_of(other.id) > KEEP_ALIVE && cx.now >= self.due_at {
            self.ping(cx, other);
        }
    }

    fn ping(&mut self, cx: &mut Context, other: Contact) {
        self.due_at = cx.now + HEARTBEAT;
        cx.send(other, Message::Ping(Vec::new()));
    }

    /// Each wait is `growth` times as long as the last.
    fn ask(&mut self, cx: &mut Context, other: PeerId, introducer: Contact, growth: u32) {
        if self.has_worked && self.attempts == 0 {
            cx.act(Action::Hangup(other));
        }
        self.has_worked &= self.attempts < 2;
        let factor = if self.has_worked { 1 } else { growth.saturating_pow(self.attempts) };
        self.due_at = cx.now + LONGEST_RETRY.min(FIRST_RETRY * factor);
        self.attempts += 1;
        cx.send(introducer, Message::Introduce(other));
    }
}

/// The nominees that this peer tests. A hub must also call on its dialable mates, who cannot call on it.
fn wanted(cx: &Context, plan: &Plan) -> Vec<Seat> {
    let seats = plan.groups[plan.home_of(cx.me.id) as usize].seats.iter().copied();
    let is_worthwhile = plan.spreading_time(cx.charter.bytes(Stage::Update)) >= WORTHWHILE;
    if cx.me.address.is_some() || !(is_worthwhile || seats.clone().any(|seat| plan.is_hub(seat))) {
        return Vec::new();
    }
    let is_hub = plan.seat_of(cx.me.id).is_some_and(|seat| plan.is_hub(seat));
    let dialable = seats.filter(|&seat| is_hub && plan.contact(seat).address.is_some());
    hubs::to_test(plan, cx.me.id).into_iter().chain(dialable).collect()
}

/// The strongest members of its group that cannot be dialled, the nominees first.
fn donors(cx: &Context, plan: &Plan) -> Vec<Seat> {
    let group = &plan.groups[plan.home_of(cx.me.id) as usize];
    let is_hidden = |seat: &Seat| cx.me.address.is_none() && plan.contact(*seat).address.is_none();
    let mut hidden = Vec::from_iter(group.seats.iter().copied().filter(is_hidden));
    hidden.retain(|&seat| plan.contact(seat).id != cx.me.id);
    hidden.sort_by_key(|seat| (!group.nominees.contains(seat), std::cmp::Reverse(plan.info(*seat).uplink)));
    hidden.truncate(MAX_DONORS);
    hidden
}

/// The group's leader, and after that its other dialable members in turn. One that has either end by TCP cannot help.
fn introducer(plan: &Plan, group: u32, leader: Contact, attempts: u32) -> Contact {
    let members = plan.groups[group as usize].seats.iter().map(|&seat| plan.contact(seat));
    let others = members.filter(|member| member.address.is_some() && member.id != leader.id);
    std::iter::once(leader).chain(others).cycle().nth(attempts as usize).unwrap_or(leader)
}

fn is_connected(cx: &Context, peer: PeerId) -> bool {
    cx.has_heard_lately(peer) && cx.silence_of(peer) < 2 * KEEP_ALIVE
}
