//! Finding the swarm, and mustering a new roster when there is no working round to join.
//!
//! Peers without a round enlist with the closest such peer to the lobby's key that they can reach, which then makes a
//! roster of them. Peers with a round go on trying old addresses, so that branches find each other however long they
//! were apart.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use swarmstep_tensor::Hash;

use crate::action::Action;
use crate::address_book::{AddressBook, MAX_TOLD};
use crate::branch::Rank;
use crate::context::{Context, SILENCE};
use crate::gossip::Gossip;
use crate::ids::{Contact, PeerId};
use crate::message::{Hail, Message, Standing};
use crate::plan::{Plan, distance};
use crate::pulse::Pulse;
use crate::roster::{Card, MAX_ROSTER};
use crate::time::{Millis, Time, ms};
use crate::turns::{LONGEST_WAIT, Turns};

/// A peer that is searching tries this many addresses this often.
const SEARCH_WIDTH: usize = 6;
const SEARCH_GAP: Duration = ms(250);
/// If few have answered by `SWEEP.start`, most of the roster may be gone. The search is then this many times as wide,
/// so that the survivors have tried every address, and so found each other, before any of them goes on alone.
const SWEEP_FACTOR: usize = 4;
const SWEEP: Range<Duration> = ms(750)..ms(4500);
/// How many of a roster's addresses are searched.
const SEARCH_DEPTH: usize = 256;
const ENLIST_EVERY: Duration = ms(700);
/// A host musters once nobody new has enlisted for this long, or it has been host for five times as long and for
/// as long as the turns take.
const QUIET: Duration = ms(1500);
/// A peer searches for this long before it goes on alone, and for three times as long if it has never met anyone
/// or is in a crowd.
const ALONE_AFTER: Duration = ms(6000);
/// Kademlia is asked for the lobby's hosts this often while searching, and now and then otherwise.
const LOOKUP_GAP: Duration = ms(8000);
/// The most addresses that are greeted for one reason.
const GREETINGS: usize = 4;
/// A peer in a round greets every address in its book within this long, which leaves half of promise 4's minute.
const PATROL: Duration = ms(30_000);
/// Where the round has many heads, they share that work, and each may take this long for every head.
const PATROL_PER_HEAD: Duration = ms(3000);
/// How many addresses a hail suggests.
pub(crate) const HINTS: usize = 3;

/// A peer that has no working round either.
struct Caller {
    card: Card,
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
        let (peer, turn) = (self.card.contact.id, self.its_turn.max(self.our_turn));
        cx.is_present(peer, self.at) || turn > self.at && cx.since(turn) < SILENCE && !cx.was_lost(peer)
    }

    fn is_enlisted(&self, cx: &Context) -> bool {
        self.enlisted.is_some_and(|at| cx.since(at.max(self.its_turn)) < SILENCE)
    }
}

struct Search {
    since: Time,
    swept: Option<Time>,
    /// Whom this peer looks to, and since when.
    host: Option<(Contact, Time)>,
    /// The host of whom its own callers were last told.
    referred_to: PeerId,
    pulse: Pulse<PeerId>,
    /// Whether there are signs of a crowd, in which answers may be slow and going on alone gains nothing.
    in_crowd: bool,
    /// With whom it last enlisted, and when.
    enlisted: Option<(PeerId, Time)>,
    /// When there was last news of a round to join, or of a peer enlisting.
    stirred: Time,
    /// When there was last news of a round to join.
    hoped: Option<Time>,
}

pub(crate) struct Lobby {
    key: Hash,
    book: AddressBook,
    pub gossip: Gossip,
    callers: BTreeMap<PeerId, Caller>,
    turns: Turns,
    search: Option<Search>,
    has_met: bool,
    has_joined: bool,
    probe_at: Time,
    looked_up: Time,
}

impl Lobby {
    pub fn new(cx: &Context, addresses: &[SocketAddr]) -> Self {
        Self {
            key: Hash::of_value("lobby key", &cx.charter.id()),
            book: AddressBook::new(cx.now, cx.me.id.incarnation, addresses),
            gossip: Gossip::default(),
            callers: BTreeMap::new(),
            turns: Turns::default(),
            search: None,
            has_met: false,
            has_joined: false,
            probe_at: cx.now,
            looked_up: cx.now,
        }
    }

    pub fn on_met(&mut self, now: Time, contact: Contact) {
        self.book.add_contact(now, contact);
    }

    pub fn on_found(&mut self, cx: &mut Context, addresses: &[SocketAddr], roster: Option<&Plan>) {
        let rostered = rostered(roster.filter(|_| self.search.is_none()));
        let strangers: Vec<SocketAddr> =
            addresses.iter().copied().filter(|address| !rostered.contains(address)).collect();
        self.greet(cx, &strangers[..strangers.len().min(GREETINGS)]);
    }

    pub fn greet(&mut self, cx: &mut Context, addresses: &[SocketAddr]) {
        for &address in addresses.iter().take(GREETINGS) {
            let known = self
                .search
                .as_ref()
                .is_some_and(|search| search.host.is_some_and(|(host, _)| host.address == Some(address)));
            if Some(address) != cx.me.address && !known && self.book.may_try(cx.now, address, ms(1000)) {
                cx.act(Action::Greet(address));
            }
        }
    }

    pub fn on_hail(&mut self, cx: &mut Context, from: PeerId, hail: &Hail) {
        let Standing { card, tip, held, round } = &hail.standing;
        self.has_met = true;
        self.search.iter_mut().for_each(|search| search.in_crowd |= hail.busy || hail.turn_in > Millis::default());
        self.book.add_contact(cx.now, card.contact);
        if round.is_some() {
            // The sender may be gone before it has said more.
            hail.hints.iter().take(HINTS).for_each(|&hint| self.book.add(cx.now, hint, None));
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
                _ => self.turns.take(cx.now, self.callers.len()),
            };
            let wait = hail.turn_in.get().min(LONGEST_WAIT);
            let our_turn = cx.now + wait;
            let caller = Caller { card: card.clone(), tip: *tip, enlisted, at: cx.now, its_turn, our_turn, wait };
            self.callers.insert(from, caller);
            if let Some(search) = self.search.as_mut().filter(|_| hail.enlist && before.is_none()) {
                search.stirred = cx.now;
            }
        }
    }

    /// How long `peer` should wait before it enlists here.
    pub fn turn_of(&self, now: Time, peer: PeerId) -> Duration {
        self.callers.get(&peer).map_or(Duration::ZERO, |caller| caller.its_turn - now)
    }

    /// Those who wait for a turn here, and would not hear before it that they should go elsewhere.
    pub fn waiting(&self, now: Time) -> Vec<Contact> {
        let waiting = self.callers.values().filter(|caller| caller.its_turn > now + ENLIST_EVERY);
        waiting.map(|caller| caller.card.contact).collect()
    }

    /// Whether it is time to tell those who wait here of a new host.
    pub fn has_new_host(&mut self, cx: &Context) -> bool {
        let Some(Search { host: Some((host, since)), referred_to, .. }) = &mut self.search else { return false };
        cx.now - *since >= SEARCH_GAP && std::mem::replace(referred_to, host.id) != host.id
    }

    /// What to pass on to a peer that is joining, so that the way to a lost island does not die with this one.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.book.news(rostered(None)).into_iter().map(|(_, address)| address).collect()
    }

    pub fn inherit(&mut self, addresses: &[SocketAddr]) {
        // Hearsay ranks below anything that this peer has seen for itself.
        addresses.iter().take(MAX_TOLD).for_each(|&address| self.book.add_if_new(Time::default(), address));
    }

    /// There is a round to join, so mustering can wait.
    pub fn hope(&mut self, now: Time) {
        self.search.iter_mut().for_each(|search| search.hoped = Some(now));
    }

    /// The round that there is has more callers than it can take at once. Looking for others would only add to that.
    pub fn hold_off(&mut self, now: Time) {
        self.search.iter_mut().for_each(|search| search.swept = Some(now + QUIET));
    }

    /// The closest peer to the key that could muster on `tip`, this one included.
    fn host(&self, cx: &Context, tip: Rank) -> Contact {
        let callers = self.callers.values().filter(|caller| caller.tip == tip).map(|caller| caller.card.contact);
        let dialable = callers.chain([cx.me]).filter(|contact| contact.address.is_some());
        dialable.min_by_key(|contact| distance(contact.id, self.key)).unwrap_or(cx.me)
    }

    /// Where a peer that hails this one might try next: its group in `plan`, or else the lobby's host.
    pub fn hints(&self, cx: &Context, tip: Rank, plan: Option<&Plan>, asker: PeerId) -> Vec<SocketAddr> {
        match plan {
            Some(plan) => {
                let hosts = &plan.groups[plan.home_of(asker) as usize].hosts;
                hosts.iter().filter_map(|&seat| plan.contact(seat).address).take(HINTS).collect()
            }
            None => self.host(cx, tip).address.into_iter().collect(),
        }
    }

    pub fn on_told(&mut self, cx: &mut Context, addresses: &[SocketAddr]) {
        self.gossip.on_told(cx, &mut self.book, addresses);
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

    /// While the round works: looks now and then for peers that are not in it.
    pub fn probe(&mut self, cx: &mut Context, plan: &Plan, heads: u32) {
        if self.search.take().is_some() {
            self.callers.retain(|_, caller| caller.its_turn <= cx.now);
        }
        self.has_joined = true;
        self.callers.retain(|_, caller| caller.is_present(cx));
        if cx.now < self.probe_at {
            return;
        }
        // A large swarm has many eyes, so each need look less often.
        let gap = ms(plan.roster.0.len() as u64 * 50).clamp(ms(2000), ms(30_000));
        self.probe_at = cx.now + gap.mul_f64(cx.rng.random_range(0.5..1.5));
        let strangers =
            self.book.next_to_probe(&mut cx.rng, &plan.addresses, if plan.roster.0.len() < 8 { GREETINGS } else { 1 });
        self.greet(cx, &strangers);
        for address in self.book.patrol(cx.now, PATROL.max(PATROL_PER_HEAD * heads), &plan.addresses) {
            self.greet(cx, &[address]);
        }
        if cx.now - self.looked_up > 3 * LOOKUP_GAP && plan.decider_ids().first() == Some(&cx.me.id) {
            self.look_up(cx);
        }
    }

    fn look_up(&mut self, cx: &mut Context) {
        self.looked_up = cx.now;
        cx.act(Action::Lookup(self.key));
    }

    fn is_our_turn(&mut self, cx: &mut Context, search: &Search, host: PeerId) -> bool {
        let Some(caller) = self.callers.get_mut(&host) else { return false };
        // A crowd that has lost its host turns to the next all at once, so a turn that has passed is waited for anew.
        if caller.our_turn < cx.now && search.host.is_none_or(|(before, _)| before.id != host) {
            caller.our_turn = cx.now + caller.wait;
        }
        if caller.our_turn > cx.now {
            cx.wake_by(caller.our_turn);
        }
        // A host that is slow to answer is not helped by being asked again.
        caller.our_turn <= cx.now && search.enlisted.is_none_or(|(with, at)| with != host || at <= caller.at)
    }

    /// While there is no working round: searches and enlists. As the host, gives everyone's cards when it is time to
    /// muster them. `last` is the plan of the round that has failed, or of the tip.
    pub fn search(&mut self, cx: &mut Context, standing: &Standing, last: &Plan) -> Option<Vec<Card>> {
        self.callers.retain(|_, caller| caller.is_present(cx));
        let mut search = self.search.take().unwrap_or_else(|| {
            let mut contacts: Vec<Contact> = last.dialable().map(|card| card.contact).collect();
            contacts.sort_by_key(|contact| distance(contact.id, self.key));
            contacts.into_iter().take(SEARCH_DEPTH).for_each(|contact| self.book.add_contact(cx.now, contact));
            self.looked_up = (cx.now - LOOKUP_GAP * 3 / 4).max(self.looked_up);
            Search {
                since: cx.now,
                swept: None,
                host: None,
                referred_to: cx.me.id,
                pulse: Pulse::default(),
                in_crowd: !Turns::time_for(last.roster.0.len()).is_zero(),
                enlisted: None,
                stirred: cx.now,
                hoped: None,
            }
        });
        let host = self.host(cx, standing.tip);
        if search.swept.is_none_or(|at| cx.now - at >= SEARCH_GAP) {
            search.swept = Some(cx.now);
            let within = if host.id == cx.me.id { u64::MAX } else { distance(host.id, self.key).saturating_sub(1) };
            let sweeps =
                self.has_joined && self.callers.len() < SEARCH_WIDTH && SWEEP.contains(&cx.since(search.since));
            let width = SEARCH_WIDTH * if sweeps { SWEEP_FACTOR } else { 1 };
            let addresses = self.book.next_to_try(cx.now, self.key, within, width);
            let own = cx.me.address;
            cx.actions.extend(addresses.into_iter().filter(|&address| Some(address) != own).map(Action::Greet));
        }
        let hopeful = search.hoped.is_some_and(|at| cx.since(at) < 2 * QUIET);
        if host.id == cx.me.id && !hopeful && cx.now - self.looked_up > LOOKUP_GAP {
            self.look_up(cx);
        }
        // A peer that has only just come back may know of a swarm that has yet to answer. It joins no muster till then.
        let searched =
            self.has_joined || cx.since(search.since) >= ALONE_AFTER || self.book.have_all_answered(cx.me.address);
        let able = standing.held == Some(standing.tip) && searched;
        if self.is_our_turn(cx, &search, host.id) && search.pulse.is_due(cx, ENLIST_EVERY, host.id, false) {
            search.enlisted = Some((host.id, cx.now));
            let (standing, turn_in) = (standing.clone(), Millis::default());
            let hail = Hail { standing, answer: true, enlist: able, turn_in, busy: false, hints: Vec::new() };
            cx.send(host, Message::Hail(Box::new(hail)));
        }
        search.host.take_if(|(before, _)| before.id != host.id);
        let hosting = cx.since(search.host.get_or_insert((host, cx.now)).1);

        let enlisted = self.callers.values().filter(|caller| caller.tip == standing.tip && caller.is_enlisted(cx));
        let patience = match enlisted.clone().next() {
            Some(_) => QUIET,
            None if !self.book.has_other_than(cx.me.address) => QUIET,
            None => ALONE_AFTER * if self.has_met && !search.in_crowd { 1 } else { 3 },
        };
        let longest = 5 * QUIET + Turns::time_for(self.callers.len());
        let settled = hosting >= QUIET && (cx.since(search.stirred) >= QUIET || hosting >= longest);
        if host.id == cx.me.id && able && settled && !hopeful && cx.since(search.since) >= patience {
            return Some(enlisted.map(|caller| caller.card.clone()).chain([standing.card.clone()]).collect());
        }
        self.search = Some(search);
        None
    }
}

fn rostered(plan: Option<&Plan>) -> &BTreeSet<SocketAddr> {
    const NOBODY: &BTreeSet<SocketAddr> = &BTreeSet::new();
    plan.map_or(NOBODY, |plan| &plan.addresses)
}
