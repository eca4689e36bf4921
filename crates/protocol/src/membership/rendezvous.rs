//! When a peer reads and writes its run's [records](crate::types::rendezvous) in the public DHT.
//!
//! Those who can be dialled keep the records fresh, and those who may be apart from the swarm read them. No round
//! waits for either, so a swarm that is in touch goes on the same if the DHT is gone.

use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::runtime::context::Context;
use crate::types::plan::Plan;
use crate::types::rendezvous::{ASK_AFTER, ASK_EVERY, Announcement};
use crate::types::time::{Time, ms};
use crate::wire::action::Action;

/// The DHT keeps a record for about two hours.
const REFRESH: Duration = ms(300_000);
/// A peer that has been apart for a minute asks only this often, which still leaves half of promise 4's minute.
const SLOW_GAP: Duration = ms(25_000);
const SLOW_AFTER: Duration = ms(60_000);
/// Within this long, a peer has found a swarm that the records name, and has been told if it can be dialled.
const SETTLING: Duration = ms(15_000);
/// However large the roster, about so many of its peers take each turn.
const ACTIVE_PEERS: usize = 32;
/// How many others an announcement names, in case its writer is the next to go.
const MATES: usize = 3;

/// How a peer's round is doing.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Company {
    Lively,
    /// The round has gone quiet, or the peer is making a new one with others.
    Stalled,
    /// It has no round, and has found nobody.
    Nobody,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Dialable {
    #[default]
    Unknown,
    /// It was when it last had company, though it may have moved since.
    Lately,
    No,
}

#[derive(Default)]
pub(crate) struct Rendezvous {
    apart_since: Option<Time>,
    /// Since when it has been in the swarm with no address.
    hidden_since: Option<Time>,
    dialable: Dialable,
    ask_at: Time,
    /// Whether it left its last turn to ask to others.
    has_passed: bool,
    patrolled: Option<Time>,
    /// Its last turn to announce, whether or not it took it. `None` if the announcement failed.
    announced: Option<(Time, Announcement)>,
    rests_until: Time,
}

impl Rendezvous {
    /// `plan` is that of the round, or else of the tip.
    pub fn advance(&mut self, cx: &mut Context, plan: &Plan, company: Company) {
        if !cx.charter.clauses.rendezvous {
            return;
        }
        // Of any two islands, one lacks a quorum. A peer that is alone may be a quorum that nobody can dial.
        let is_in_touch = company == Company::Lively && plan.roster.0.len() > 1 && cx.anchors.have_quorum_in(plan);
        self.apart_since = (!is_in_touch).then(|| self.apart_since.unwrap_or(cx.now));
        self.hidden_since = (is_in_touch && cx.me.address.is_none()).then(|| self.hidden_since.unwrap_or(cx.now));
        if cx.me.address.is_some() {
            self.dialable = Dialable::Lately;
        } else if self.hidden_since.is_some_and(|since| cx.since(since) > SETTLING) {
            self.dialable = Dialable::No;
        }
        let apart_for = self.apart_since.map_or(Duration::ZERO, |since| cx.since(since));
        if is_in_touch {
            self.patrol(cx, plan);
        } else if apart_for < ASK_AFTER {
            return;
        } else if cx.now >= self.ask_at || self.has_passed && company == Company::Nobody {
            self.ask_at = next_turn(cx, apart_for);
            self.has_passed = company != Company::Nobody && !takes_turn(cx, plan.roster.0.len());
            if !self.has_passed {
                cx.act(Action::AskRendezvous);
            }
        }
        self.announce(cx, plan, apart_for);
    }

    /// Greets what a record names, but for the peers of a `working` round. Only those that answer get into the address
    /// book, so rubbish is neither kept nor passed on.
    pub fn on_listed(cx: &mut Context, addresses: Vec<SocketAddr>, working: Option<&Plan>) {
        for address in addresses {
            if Some(address) != cx.me.address && working.is_none_or(|plan| !plan.addresses.contains(&address)) {
                cx.act(Action::Greet(address));
            }
        }
    }

    pub fn on_unannounced(&mut self) {
        self.announced = None;
    }

    /// One peer of the swarm looks now and then, since peers on old disks may take themselves for a quorum too.
    fn patrol(&mut self, cx: &mut Context, plan: &Plan) {
        if cx.now - *self.patrolled.get_or_insert(cx.now) >= REFRESH {
            self.patrolled = Some(cx.now);
            if plan.elders().next().is_some_and(|eldest| eldest.contact.id == cx.me.id) {
                cx.act(Action::AskRendezvous);
            }
        }
    }

    fn announce(&mut self, cx: &mut Context, plan: &Plan, apart_for: Duration) {
        let is_worth_a_try = match self.dialable {
            Dialable::Lately => cx.me.address.is_some() || !apart_for.is_zero(),
            Dialable::Unknown => apart_for > SETTLING,
            Dialable::No => false,
        };
        if !is_worth_a_try || cx.now < self.rests_until || apart_for.is_zero() && self.is_up_to_date(cx, plan) {
            return;
        }
        let announcement = cx.me.address.map_or(Announcement::Untested, |own| {
            let mates = plan.addresses.iter().copied().filter(|&it| it != own).sample(&mut cx.rng, MATES);
            // A peer that is apart cannot vouch for its roster.
            Announcement::Tested([own].into_iter().chain(mates.into_iter().filter(|_| apart_for.is_zero())).collect())
        });
        (self.announced, self.rests_until) = (Some((cx.now, announcement.clone())), next_turn(cx, apart_for));
        if takes_turn(cx, plan.addresses.len()) {
            cx.act(Action::Announce(announcement));
        }
    }

    fn is_up_to_date(&self, cx: &Context, plan: &Plan) -> bool {
        let Some((at, Announcement::Tested(addresses))) = &self.announced else { return false };
        cx.now - *at < REFRESH
            && addresses.first() == cx.me.address.as_ref()
            && addresses[1..].iter().all(|mate| plan.addresses.contains(mate))
    }
}

fn next_turn(cx: &mut Context, apart_for: Duration) -> Time {
    let gap = if apart_for < SLOW_AFTER { ASK_EVERY } else { SLOW_GAP };
    cx.now + gap.mul_f64(cx.rng.random_range(0.8..1.2))
}

fn takes_turn(cx: &mut Context, peers: usize) -> bool {
    peers <= ACTIVE_PEERS || cx.rng.random_range(0..peers) < ACTIVE_PEERS
}
