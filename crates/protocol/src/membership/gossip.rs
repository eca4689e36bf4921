//! Keeps the addresses that the roster does not give, on the disk and among this peer's neighbours.
//!
//! Where few peers can be dialled, any one address may be the only way back after a cut or a restart, and whoever knows
//! it may be gone the next moment. So each peer writes down a new one at once, and tells it once to everyone it talks
//! with. A swarm in which nobody comes, goes or moves has nothing to tell.
//!
//! A peer that has just started or moved needs several round trips to find out whether it can be dialled, and it or its
//! only contact may be gone by then. So its address is passed on from its first hello, as *untested*, until a roster
//! seats that peer.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::address_book::{AddressBook, Edition, MAX_ADDRESSES, settles};
use crate::runtime::context::Context;
use crate::types::ids::PeerId;
use crate::types::plan::Plan;
use crate::types::roster::MAX_ROSTER;
use crate::types::time::{Time, ms};
use crate::wire::action::Action;
use crate::wire::message::{MAX_TOLD, Message};

/// With more addresses than this in the roster, no single one matters, and a sample is written down now and then.
const FEW: usize = MAX_TOLD;
/// Without a roster a peer cannot tell a small swarm from a crowd, so it gossips only while it knows this few.
const FEW_WITHOUT_ROSTER: usize = 16;
const REMEMBER_EVERY: Duration = ms(20_000);
/// News that comes hard on the last waits this long, and goes with whatever else has come.
const GAP: Duration = ms(100);
/// Well within the time for which an idle connection stays open.
const NEIGHBOUR_FOR: Duration = ms(45_000);

#[derive(Default)]
struct Neighbour {
    heard: Time,
    told: Edition,
}

#[derive(Default)]
pub(crate) struct Gossip {
    /// Of the round that this peer is in, or else of its tip.
    plan: Option<Arc<Plan>>,
    neighbours: FxHashMap<PeerId, Neighbour>,
    has_new_neighbour: bool,
    /// The last address of its own that this peer has put in the book.
    own: Option<SocketAddr>,
    /// The edition of the book that is on the disk, and since when. `None` if the roster has more to add.
    written: Option<(Edition, Time)>,
    rests_until: Time,
}

impl Gossip {
    pub fn on_heard(&mut self, cx: &mut Context, peer: PeerId) {
        if let Some(neighbour) = self.neighbours.get_mut(&peer) {
            neighbour.heard = cx.now;
        } else if self.neighbours.len() < MAX_ROSTER && self.plan.as_deref().is_none_or(has_few) {
            self.neighbours.insert(peer, Neighbour { heard: cx.now, told: Edition::default() });
            self.has_new_neighbour = true;
            cx.wake_soon();
        }
    }

    /// What it was last told may not have arrived.
    pub fn on_lost(&mut self, peer: PeerId) {
        self.neighbours.remove(&peer);
    }

    pub fn on_told(&self, cx: &mut Context, book: &mut AddressBook, addresses: &[SocketAddr]) {
        let is_rostered = |address| self.plan.as_ref().is_some_and(|plan| plan.addresses.contains(address));
        for address in addresses.iter().take(MAX_TOLD).filter(|&address| !is_rostered(address)) {
            book.add_hearsay(cx.now, *address);
        }
        cx.wake_soon();
    }

    pub fn on_untested(&self, cx: &mut Context, book: &mut AddressBook, peer: PeerId, address: SocketAddr) {
        if peer != cx.me.id && self.plan.as_deref().is_none_or(|plan| has_few(plan) && !settles(plan, peer, address)) {
            book.add_untested(cx.now, peer, address);
            cx.wake_soon();
        }
    }

    pub fn advance(&mut self, cx: &mut Context, book: &mut AddressBook, plan: &Arc<Plan>) {
        if plan.roster.0.is_empty() && book.len() > FEW_WITHOUT_ROSTER {
            return;
        }
        self.follow(cx, book, plan);
        self.announce(cx, book, plan);
        // A write may have failed, on a full disk say, so it is repeated even if nothing has changed.
        let has_news =
            self.written.is_none_or(|(edition, at)| is_stale(cx, at) || edition != book.edition() && has_few(plan));
        if !has_news && !self.has_new_neighbour {
            return;
        }
        if cx.now < self.rests_until {
            return cx.wake_by(self.rests_until);
        }
        (self.has_new_neighbour, self.rests_until) = (false, cx.now + GAP);
        if has_news {
            self.write(cx, book, plan);
        }
        self.neighbours.retain(|_, neighbour| has_few(plan) && cx.since(neighbour.heard) < NEIGHBOUR_FOR);
        self.tell(cx, book, plan);
    }

    /// Keeps the addresses of those who were in the last roster and are not in this one.
    fn follow(&mut self, cx: &Context, book: &mut AddressBook, plan: &Arc<Plan>) {
        if self.plan.as_ref().is_some_and(|last| last.id == plan.id) {
            return;
        }
        book.forget_untested(plan);
        let Some(last) = self.plan.replace(plan.clone()) else { return };
        last.leavers(plan).take(MAX_ADDRESSES).for_each(|contact| book.add_news(cx.now, contact));
        self.written.take_if(|&mut (_, at)| match has_few(plan) {
            true => !plan.addresses.is_subset(&last.addresses),
            false => is_stale(cx, at) || last.roster.0.is_empty(),
        });
    }

    /// A peer that has moved has lost its connections, so it dials the roster to say where it is.
    fn announce(&mut self, cx: &mut Context, book: &mut AddressBook, plan: &Plan) {
        let Some(address) = cx.me.address.filter(|&address| self.own != Some(address)) else { return };
        book.add_news(cx.now, cx.me);
        if self.own.replace(address).is_some() && has_few(plan) {
            let me = cx.me.id;
            for other in plan.dialable().map(|info| info.contact).filter(|other| other.id != me) {
                cx.send(other, Message::Addresses(vec![address]));
            }
        }
    }

    fn write(&mut self, cx: &mut Context, book: &AddressBook, plan: &Plan) {
        self.written = Some((book.edition(), cx.now));
        let mut addresses = plan.addresses.iter().copied().sample(&mut cx.rng, FEW);
        let earlier = book.newest(usize::MAX).filter(|address| !plan.addresses.contains(address));
        addresses.extend(earlier.take(2 * FEW - addresses.len()));
        cx.act(Action::Remember(addresses));
    }

    fn tell(&mut self, cx: &mut Context, book: &AddressBook, plan: &Plan) {
        let mut behind: Vec<_> = self.neighbours.iter_mut().filter(|(_, known)| known.told != book.edition()).collect();
        behind.sort_unstable_by_key(|(peer, _)| **peer);
        let (news, untested) = (book.news(&plan.addresses), book.untested_news(&plan.addresses));
        for (&peer, neighbour) in behind {
            let told = std::mem::replace(&mut neighbour.told, book.edition());
            let messages =
                [untold(&news, told).map(Message::Addresses), untold(&untested, told).map(Message::Untested)];
            messages.into_iter().flatten().for_each(|message| cx.send(peer.into(), message));
        }
    }
}

/// What has become news since the edition `told`, if anything has.
fn untold<T: Copy>(news: &[(Edition, T)], told: Edition) -> Option<Vec<T>> {
    let untold: Vec<_> = news.iter().filter(|(since, _)| *since > told).map(|&(_, item)| item).collect();
    (!untold.is_empty()).then_some(untold)
}

fn has_few(plan: &Plan) -> bool {
    plan.addresses.len() <= FEW
}

fn is_stale(cx: &Context, written_at: Time) -> bool {
    cx.now - written_at > REMEMBER_EVERY
}
