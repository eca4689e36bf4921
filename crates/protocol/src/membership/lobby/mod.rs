//! Finding the swarm, and making a new roster when there is no working round to join.
//!
//! Peers without a round enlist with the closest such peer to the lobby's key that they can reach, which then makes a
//! roster of them. Peers with a round go on trying old addresses, so that branches find each other however long they
//! were apart.

mod view_change;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use swarmstep_tensor::Hash;

use self::view_change::Search;
use super::address_book::AddressBook;
use super::gossip::Gossip;
use super::turns::{LONGEST_WAIT, Turns};
use crate::runtime::context::Context;
use crate::types::branch::Rank;
use crate::types::ids::{Contact, PeerId};
use crate::types::plan::{Plan, distance};
use crate::types::roster::{MAX_ROSTER, PeerInfo};
use crate::types::time::{Millis, Time, ms};
use crate::types::timing::SILENCE;
use crate::wire::action::Action;
use crate::wire::message::{Hail, MAX_TOLD, Standing};

const ENLIST_EVERY: Duration = ms(700);
/// Kademlia is asked for the lobby's leaders this often while searching, and now and then otherwise.
const LOOKUP_GAP: Duration = ms(8000);
/// The most addresses that are greeted for one reason.
const GREETINGS: usize = 4;
/// A peer in a round greets every address in its book within this long, which leaves half of promise 4's minute.
pub(crate) const PATROL: Duration = ms(30_000);
/// Where the round has many heads, they share that work, and each may take this long for every head.
const PATROL_PER_HEAD: Duration = ms(3000);
/// How many addresses a hail suggests.
pub(crate) const HINTS: usize = 3;

/// A peer that has no working round either.
struct Caller {
    info: PeerInfo,
    tip: Rank,
    /// When it last enlisted with this peer.
    enlisted: Option<Time>,
    at: Time,
    /// When it may next enlist with this peer, and this peer with it.
    its_turn: Time,
    our_turn: Time,
    /// How long it last told this peer to wait.
    wait: Duration,
}

impl Caller {
    /// Nobody is expected to speak before its turn.
    fn is_present(&self, cx: &Context) -> bool {
        let (peer, turn) = (self.info.contact.id, self.its_turn.max(self.our_turn));
        cx.is_present(peer, self.at) || turn > self.at && cx.since(turn) < SILENCE && !cx.was_lost(peer)
    }

    fn is_enlisted(&self, cx: &Context) -> bool {
        self.enlisted.is_some_and(|at| cx.since(at.max(self.its_turn)) < SILENCE)
    }
}

pub(crate) struct Lobby {
    key: Hash,
    book: AddressBook,
    pub gossip: Gossip,
    callers: BTreeMap<PeerId, Caller>,
    /// Those of trusted callers, and those of strangers.
    turns: [Turns; 2],
    search: Option<Search>,
    has_met: bool,
    has_joined: bool,
    probe_at: Time,
    greet_roster_at: Time,
    looked_up: Time,
}

impl Lobby {
    pub fn new(cx: &Context, addresses: &[SocketAddr]) -> Self {
        Self {
            key: Hash::of_value("lobby key", &cx.charter.id()),
            book: AddressBook::new(cx.now, cx.me.id.incarnation, addresses),
            gossip: Gossip::default(),
            callers: BTreeMap::new(),
            turns: Default::default(),
            search: None,
            has_met: false,
            has_joined: false,
            probe_at: cx.now,
            greet_roster_at: cx.now,
            looked_up: cx.now,
        }
    }

    pub fn on_met(&mut self, now: Time, contact: Contact) {
        self.book.add_met(now, contact);
    }

    pub fn on_found(&mut self, cx: &mut Context, addresses: &[SocketAddr], roster: Option<&Plan>) {
        let rostered = rostered(roster.filter(|_| self.search.is_none()));
        let strangers: Vec<SocketAddr> =
            addresses.iter().copied().filter(|address| !rostered.contains(address)).collect();
        self.greet(cx, &strangers[..strangers.len().min(GREETINGS)]);
    }

    pub fn greet(&mut self, cx: &mut Context, addresses: &[SocketAddr]) {
        self.call(cx, &addresses[..addresses.len().min(GREETINGS)], Action::Greet);
    }

    fn call(&mut self, cx: &mut Context, addresses: &[SocketAddr], action: fn(SocketAddr) -> Action) {
        for &address in addresses {
            let known = self
                .search
                .as_ref()
                .is_some_and(|search| search.leader.is_some_and(|(leader, _)| leader.address == Some(address)));
            if Some(address) != cx.me.address && !known && self.book.may_try(cx.now, address, cx.stretched(ms(1000))) {
                cx.act(action(address));
            }
        }
    }

    pub fn on_hail(&mut self, cx: &mut Context, from: PeerId, hail: &Hail) {
        let Standing { info, tip, held, round, .. } = &hail.standing;
        if !info.is_stranger() {
            self.has_met = true;
            self.search.iter_mut().for_each(|search| search.in_crowd |= hail.busy || hail.turn_in > Millis::default());
            self.book.add_contact(cx.now, info.contact);
            // The sender may be gone before it has said more.
            let hints = hail.hints.iter().take(HINTS).filter(|_| round.is_some());
            hints.for_each(|&hint| self.book.add(cx.now, hint, None));
        }
        let known = self.callers.remove(&from);
        let before = known.as_ref().and_then(|caller| caller.enlisted);
        if round.is_none() && *held == Some(*tip) && self.callers.len() < MAX_ROSTER {
            let enlisted = hail.enlist.then_some(cx.now).or(before);
            let its_turn = match known.map(|caller| caller.its_turn) {
                Some(turn) if turn > cx.now => turn,
                turn if !hail.answer => turn.unwrap_or(cx.now),
                // Those who have yet to enlist go first.
                _ if hail.enlist => cx.now + Turns::time_for(self.callers.len()),
                _ => self.turns[usize::from(info.is_stranger())].take(cx.now, self.callers.len()),
            };
            let wait = hail.turn_in.get().min(LONGEST_WAIT);
            let our_turn = cx.now + wait;
            let caller = Caller { info: info.clone(), tip: *tip, enlisted, at: cx.now, its_turn, our_turn, wait };
            self.callers.insert(from, caller);
            if let Some(search) = self.search.as_mut().filter(|_| hail.enlist && before.is_none()) {
                search.stirred = cx.now;
            }
        }
    }

    /// A peer without a round looks to the leader at one of these `hints`. In a crowd that one may be slow to answer, and a
    /// view change here would only begin a rival round.
    pub fn on_referral(&mut self, cx: &Context, hints: &[SocketAddr]) {
        let addresses = || self.callers.values().map(|caller| caller.info.contact.address).chain([cx.me.address]);
        let is_unmet = |&hint: &SocketAddr| addresses().all(|address| address != Some(hint));
        if self.search.as_ref().is_some_and(|search| search.in_crowd) && hints.iter().take(HINTS).any(is_unmet) {
            self.hope(cx.now);
        }
    }

    /// Whether it has more addresses than a leader lets callers in without turns.
    pub fn knows_crowd(&self) -> bool {
        !Turns::time_for(self.book.len()).is_zero()
    }

    pub fn has_callers(&self) -> bool {
        self.callers.values().any(|caller| !caller.info.is_stranger())
    }

    /// How long `peer` should wait before it enlists here.
    pub fn turn_of(&self, now: Time, peer: PeerId) -> Duration {
        self.callers.get(&peer).map_or(Duration::ZERO, |caller| caller.its_turn - now)
    }

    /// Those who wait for a turn here, and would not hear before it that they should go elsewhere.
    pub fn waiting(&self, now: Time) -> Vec<Contact> {
        let waiting = self.callers.values().filter(|caller| caller.its_turn > now + ENLIST_EVERY);
        waiting.map(|caller| caller.info.contact).collect()
    }

    /// What to pass on to a peer that is joining, so that the way to a lost island does not die with this one.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.book.news(rostered(None)).into_iter().map(|(_, address)| address).collect()
    }

    /// Every address in its book.
    pub fn remembered(&self) -> impl Iterator<Item = SocketAddr> {
        self.book.newest(usize::MAX)
    }

    pub fn inherit(&mut self, addresses: &[SocketAddr]) {
        // Hearsay ranks below anything that this peer has seen for itself.
        addresses.iter().take(MAX_TOLD).for_each(|&address| self.book.add_if_new(Time::default(), address));
    }

    /// The closest peer to the key that could change view on `tip`, this one included. With none, it is this one in any case.
    fn leader(&self, cx: &Context, tip: Rank) -> Contact {
        let callers = self.callers.values().filter(|caller| caller.tip == tip && !caller.info.is_stranger());
        let trusted = callers.map(|caller| caller.info.contact).chain(cx.stranger.is_none().then_some(cx.me));
        let dialable = trusted.filter(|contact| contact.address.is_some());
        dialable.min_by_key(|contact| distance(contact.id, self.key)).unwrap_or(cx.me)
    }

    /// Where a peer that hails this one might try next: its group in `plan`, or else the lobby's leader.
    pub fn hints(&self, cx: &Context, tip: Rank, plan: Option<&Plan>, asker: PeerId) -> Vec<SocketAddr> {
        match plan {
            Some(plan) => {
                let leaders = &plan.groups[plan.home_of(asker) as usize].leaders;
                leaders.iter().filter_map(|&seat| plan.contact(seat).address).take(HINTS).collect()
            }
            None => Vec::from_iter(
                self.leader(cx, tip).address.filter(|&it| cx.stranger.is_none() || Some(it) != cx.me.address),
            ),
        }
    }

    pub fn on_told(&mut self, cx: &mut Context, addresses: &[SocketAddr]) {
        self.gossip.on_told(cx, &mut self.book, addresses);
    }

    pub fn on_untested(&mut self, cx: &mut Context, peer: PeerId, address: SocketAddr) {
        self.gossip.on_untested(cx, &mut self.book, peer, address);
    }

    /// Writes down and passes on the addresses that it has learnt, and that `plan` does not give.
    pub fn share(&mut self, cx: &mut Context, plan: &Arc<Plan>) {
        self.gossip.advance(cx, &mut self.book, plan);
    }

    /// Tells a few of the peers that are not in the round, who may be on a worse branch, that there is news.
    pub fn spread_news(&mut self, cx: &mut Context, plan: &Plan) {
        let strangers = self.book.next_to_probe(&mut cx.rng, &plan.addresses, HINTS);
        self.greet(cx, &strangers);
    }

    /// Greets a few of the roster's addresses, if it has not just done so.
    pub fn greet_roster(&mut self, cx: &mut Context, plan: &Plan) {
        if cx.now >= self.greet_roster_at {
            self.greet_roster_at = cx.now + cx.stretched(ENLIST_EVERY);
            let addresses = plan.addresses.iter().copied().sample(&mut cx.rng, GREETINGS);
            self.greet(cx, &addresses);
        }
    }

    /// While the round works: looks now and then for peers that are not in it, if it is one of the `heads` that do so.
    pub fn probe(&mut self, cx: &mut Context, plan: &Plan, heads: Option<u32>) {
        if self.search.take().is_some() {
            self.callers.retain(|_, caller| caller.its_turn <= cx.now);
        }
        self.has_joined = true;
        self.callers.retain(|_, caller| caller.is_present(cx));
        let Some(heads) = heads.filter(|_| cx.now >= self.probe_at) else { return };
        // A large swarm has many eyes, so each need look less often.
        let gap = cx.stretched(ms(plan.roster.0.len() as u64 * 50).clamp(ms(2000), ms(30_000)));
        self.probe_at = cx.now + gap.mul_f64(cx.rng.random_range(0.5..1.5));
        let strangers =
            self.book.next_to_probe(&mut cx.rng, &plan.addresses, if plan.roster.0.len() < 8 { GREETINGS } else { 1 });
        self.greet(cx, &strangers);
        let period = cx.stretched(PATROL.max(PATROL_PER_HEAD * heads));
        let due = self.book.patrol(cx.now, 2 * gap, period, &plan.addresses);
        self.call(cx, &due, Action::Try);
        if cx.now - self.looked_up > cx.stretched(3 * LOOKUP_GAP) && plan.decider_ids().first() == Some(&cx.me.id) {
            self.look_up(cx);
        }
    }

    fn look_up(&mut self, cx: &mut Context) {
        self.looked_up = cx.now;
        cx.act(Action::Lookup(self.key));
    }
}

fn rostered(plan: Option<&Plan>) -> &BTreeSet<SocketAddr> {
    const NOBODY: &BTreeSet<SocketAddr> = &BTreeSet::new();
    plan.map_or(NOBODY, |plan| &plan.addresses)
}
