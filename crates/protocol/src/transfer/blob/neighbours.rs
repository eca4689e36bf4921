//! A blob's neighbours: what each has and owes, how far it is trusted with orders, and what it is told.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::{Blob, Neighbour, SHUN};
use crate::runtime::context::Context;
use crate::types::bitmap::Bitmap;
use crate::types::ids::{BytesPerSecond, Contact, PeerId};
use crate::types::payload::Payload;
use crate::types::time::{Time, ms};
use crate::types::timing::SILENCE;
use crate::wire::action::Action;
use crate::wire::message::{Have, Message};

const MAX_NEIGHBOURS: usize = 512;
/// A peer that is catching up takes hints until it has this many neighbours.
const ENOUGH_NEIGHBOURS: usize = 14;
/// For a large state its mates alone are more than that, and those who have just caught up are in no roster yet.
const ENOUGH_NEIGHBOURS_OF_LARGE: usize = 96;
const HINTS: usize = 3;
/// The most chunks on order from one neighbour, at first and ever.
const FIRST_ALLOWANCE: usize = 2;
const MAX_ALLOWANCE: usize = 48;
const MAX_ALLOWANCE_OF_SMALL: usize = 192;
/// An order is taken back after this long if the neighbour is silent, and after four times as long in any case.
const ORDER_TIMEOUT: Duration = ms(1200);
/// A neighbour that has declined is left alone for this long.
const REST: Duration = ms(200);
/// A neighbour that never answers is told again this often, a few times.
const RETELL: Duration = ms(1000);
const MAX_RETELLS: u32 = 6;
/// When no neighbour has had anything to give for this long, they are all asked again.
const ASK_AGAIN: Duration = ms(3000);

impl Blob {
    pub fn introduce(&mut self, cx: &Context, contact: Contact) {
        self.all_told = false;
        let allowance = FIRST_ALLOWANCE * self.bundle(cx);
        if contact.id != cx.me.id && self.neighbours.len() < MAX_NEIGHBOURS {
            self.neighbours.entry(contact.id).or_insert_with(|| Neighbour {
                contact,
                has: None,
                uplink: BytesPerSecond(0),
                catching_up: false,
                is_stranger: false,
                orders: Vec::new(),
                allowance,
                rests_until: cx.now,
                shunned_until: cx.now,
                spent: false,
                told: None,
                tellings: 0,
            });
        }
    }

    /// Tells `contact` unasked what is here, and again each time until it answers.
    pub fn offer(&mut self, cx: &Context, contact: Contact) {
        self.introduce(cx, contact);
        if let Some(neighbour) = self.neighbours.get_mut(&contact.id).filter(|neighbour| neighbour.has.is_none()) {
            neighbour.told.take_if(|(at, _)| cx.now - *at >= RETELL / 2);
        }
    }

    /// Takes in what a neighbour has. False if that is no set of these chunks.
    pub fn on_have(&mut self, cx: &Context, from: PeerId, have: Have) -> bool {
        if !have.chunks.fits(self.chunks.len()) {
            return false;
        }
        self.introduce(cx, Contact { id: from, address: have.address });
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return true };
        let before = neighbour.has.take().unwrap_or_else(|| Bitmap::new(self.chunks.len()));
        have.chunks.without(&before).for_each(|index| self.copies[index as usize] += 1);
        before.without(&have.chunks).for_each(|index| self.copies[index as usize] -= 1);
        if have.chunks.count() < self.chunks.len() {
            self.wanted_at = Some(cx.now);
        }
        let asks = have.chunks.count() == 0 || have.chunks == before && self.have.exceeds(&before);
        if asks && neighbour.told.is_some_and(|(at, _)| cx.now - at >= RETELL / 2) {
            // It may have forgotten us and begun again, or it repeats itself because its picture of us is wrong.
            neighbour.told = None;
        }
        (neighbour.has, neighbour.uplink, neighbour.catching_up) = (Some(have.chunks), have.uplink, have.catching_up);
        neighbour.is_stranger = !cx.trusts(from);
        let enough = if cx.one_state && self.is_state { ENOUGH_NEIGHBOURS_OF_LARGE } else { ENOUGH_NEIGHBOURS };
        for other in have.others.into_iter().take(HINTS) {
            if self.whole.is_none() && self.neighbours.len() < enough {
                self.introduce(cx, other);
            }
        }
        true
    }

    /// Takes a chunk from a neighbour. False if it is the wrong one: that neighbour is then passed over.
    pub fn on_piece(&mut self, cx: &Context, from: PeerId, index: u32, payload: &Payload) -> bool {
        let right = self.put(cx.now, index, payload);
        let shun = match right {
            true => None,
            // The only source is asked again soon. Its right chunks are as good as any, and there is no other way.
            false if !self.has_source(|other| other.contact.id != from && other.shunned_until <= cx.now) => Some(REST),
            false => Some(SHUN),
        };
        let most = (MAX_ALLOWANCE * self.bundle(cx)).min(MAX_ALLOWANCE_OF_SMALL);
        if let Some(neighbour) = self.neighbours.get_mut(&from) {
            neighbour.allowance = if right { (neighbour.allowance + 1).min(most) } else { FIRST_ALLOWANCE };
            neighbour.shunned_until = shun.map_or(neighbour.shunned_until, |time| cx.now + time);
            self.is_let_down |= neighbour.is_stranger && !right;
        }
        self.cancel(from, |ordered, _| !right || ordered == index);
        right
    }

    pub fn on_decline(&mut self, cx: &mut Context, from: PeerId, chunks: &[u32]) {
        let is_late =
            |it: &Neighbour| it.is_stranger && it.orders.iter().any(|&(_, at)| cx.since(at) > ORDER_TIMEOUT / 2);
        self.is_let_down |= self.neighbours.get(&from).is_some_and(is_late);
        if self.cancel(from, |index, _| chunks.contains(&index)) {
            self.declined_at = Some(cx.now);
        }
        if let Some(neighbour) = self.neighbours.get_mut(&from) {
            neighbour.allowance = neighbour.orders.len().max(1);
            neighbour.rests_until = cx.now + REST;
            cx.wake_by(neighbour.rests_until);
        }
    }

    /// Takes back the orders from a donor that is spent.
    pub fn on_spent(&mut self, from: PeerId, chunks: &[u32]) {
        self.cancel(from, |index, _| chunks.contains(&index));
        if let Some(neighbour) = self.neighbours.get_mut(&from) {
            self.vacancies += usize::from(!std::mem::replace(&mut neighbour.spent, true));
        }
    }

    /// What a neighbour last said that it can send, or nothing.
    pub fn uplink_of(&self, peer: PeerId) -> BytesPerSecond {
        self.neighbours.get(&peer).map_or_else(Default::default, |neighbour| neighbour.uplink)
    }

    /// The uplinks of the trusted neighbours that have all of it.
    pub fn full_donors(&self) -> impl Iterator<Item = BytesPerSecond> {
        let has_all = |it: &&Neighbour| it.has.as_ref().is_some_and(|has| has.count() == self.chunks.len());
        self.neighbours.values().filter(|it| !it.is_stranger).filter(has_all).map(|neighbour| neighbour.uplink)
    }

    /// The neighbours that have a chunk that is missing here.
    pub fn sources(&self) -> impl Iterator<Item = PeerId> {
        let has_more = |neighbour: &&Neighbour| neighbour.has.as_ref().is_some_and(|has| has.exceeds(&self.have));
        self.neighbours.values().filter(has_more).map(|neighbour| neighbour.contact.id)
    }

    /// Whether any neighbour of this kind has a chunk that is missing here.
    pub(super) fn has_source(&self, kind: impl Fn(&Neighbour) -> bool) -> bool {
        let mut offers = self.neighbours.values().filter(|other| kind(other)).filter_map(|other| other.has.as_ref());
        offers.any(|has| has.exceeds(&self.have))
    }

    /// The longest [head-of-line delay](Context::head_of_line) of any neighbour that may have a chunk that is missing here.
    pub fn head_of_line(&self, cx: &Context) -> Duration {
        let sources = self.neighbours.values().filter(|it| it.has.as_ref().is_none_or(|has| has.exceeds(&self.have)));
        cx.longest_head_of_line(sources.map(|neighbour| neighbour.contact.id))
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.is_let_down |= self.neighbours.get(&peer).is_some_and(|it| it.is_stranger && !it.orders.is_empty());
        self.cancel(peer, |_, _| true);
        if let Some(has) = self.neighbours.remove(&peer).and_then(|neighbour| neighbour.has) {
            has.without(&Bitmap::new(self.chunks.len())).for_each(|index| self.copies[index as usize] -= 1);
        }
    }

    /// Takes back some of what is on order from `peer`, and says whether there was any.
    fn cancel(&mut self, peer: PeerId, which: impl Fn(u32, Time) -> bool) -> bool {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return false };
        let cancelled = neighbour.orders.extract_if(.., |&mut (index, at)| which(index, at));
        let mut any = false;
        for (index, _) in cancelled {
            let is_missing = self.chunks[index as usize].is_none();
            self.ordered -= usize::from(is_missing && self.covered.set(index, false));
            any = true;
        }
        any
    }

    /// Takes back overdue orders, and drops neighbours that never answered.
    pub fn expire(&mut self, cx: &Context) {
        if self.whole.is_some() {
            return;
        }
        let is_doubtful = |neighbour: &Neighbour| {
            neighbour.has.is_none() || neighbour.orders.iter().any(|&(_, at)| cx.since(at) > ORDER_TIMEOUT)
        };
        let doubtful = self.neighbours.iter().filter(|(_, neighbour)| is_doubtful(neighbour));
        for peer in doubtful.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            let is_stranger = self.neighbours[&peer].is_stranger;
            let timeout = match cx.silence_of(peer) > ORDER_TIMEOUT {
                // A stranger could feign both its life and a thin link. A chunk that comes later is still taken.
                _ if is_stranger && !self.is_state => ORDER_TIMEOUT + cx.head_of_line(peer).min(ORDER_TIMEOUT),
                true => ORDER_TIMEOUT + cx.head_of_line(peer),
                false => 4 * ORDER_TIMEOUT + cx.head_of_line(peer),
            };
            let overdue = self.cancel(peer, |_, at| cx.since(at) > timeout);
            let Some(neighbour) = self.neighbours.get_mut(&peer) else { continue };
            if overdue {
                self.is_let_down |= is_stranger;
                (neighbour.allowance, neighbour.rests_until) = (1, cx.now + 2 * ORDER_TIMEOUT);
            }
            if neighbour.has.is_none() && neighbour.tellings > MAX_RETELLS {
                self.forget(peer);
            }
        }
    }

    /// Has the neighbours told anew, which they answer, if none seems to have what is missing. One that has everything
    /// says so only once, so an older `Have` that came after that would stand for good.
    pub fn ask_again(&mut self, cx: &Context) {
        if cx.since(self.progress_at) > ASK_AGAIN && !self.has_source(|_| true) {
            for neighbour in self.neighbours.values_mut() {
                self.all_told &= neighbour.told.take_if(|(at, _)| cx.now - *at > ASK_AGAIN).is_none();
            }
        }
    }

    /// Tells each neighbour what we have, if it is new to us or could use what we have gained.
    pub fn tell(&mut self, cx: &mut Context, uplink: BytesPerSecond) {
        if std::mem::replace(&mut self.all_told, true) {
            return;
        }
        let (count, uplink) = (self.count, if cx.is_spared { BytesPerSecond::LAST_RESORT } else { uplink });
        let fastest = self.neighbours.values().map(|neighbour| neighbour.uplink).max().unwrap_or_default();
        // Whoever can serve little has little to announce.
        let gap = if uplink.0 >= fastest.0 / 3 && !self.catching_up { ms(80) } else { ms(300) };
        let mut due = Vec::new();
        for neighbour in self.neighbours.values_mut() {
            let at = match (neighbour.told, &neighbour.has) {
                (None, _) => cx.now,
                (Some((at, _)), None) if self.whole.is_none() => at + RETELL,
                (Some((at, told)), Some(has)) if told < count && self.have.exceeds(has) => at + gap,
                _ => continue,
            };
            self.all_told = false;
            if at > cx.now {
                cx.wake_by(at);
                continue;
            }
            due.push((neighbour.contact, neighbour.catching_up && neighbour.tellings < MAX_RETELLS));
            (neighbour.told, neighbour.tellings) = (Some((cx.now, count)), neighbour.tellings + 1);
        }
        for (to, wants_hints) in due {
            let fellows = self.neighbours.values().filter(|other| other.catching_up).map(|other| other.contact);
            let fellows = fellows.filter(|other| other.id != to.id);
            // Those who cannot be dialled need a punched hole to pass a state on.
            if wants_hints && is_slow_to_give(cx, uplink) && cx.me.address.is_some() && to.address.is_none() {
                let hidden = fellows.clone().filter(|other| other.address.is_none());
                for other in hidden.sample(&mut cx.rng, HINTS) {
                    cx.act(Action::Introduce(to.id, other.id));
                }
            }
            let fellows = fellows.filter(|other| other.address.is_some());
            let others = if wants_hints { fellows.sample(&mut cx.rng, HINTS) } else { Vec::new() };
            let (chunks, address, catching_up) = (self.have.clone(), cx.me.address, self.catching_up);
            cx.send(
                to,
                Message::Have(Box::new(Have { root: self.root, chunks, address, uplink, catching_up, others })),
            );
        }
    }
}

/// Whether a donor with this uplink needs so long for a state that those who fetch it should share their copies. One that
/// has been alone has not measured its link.
fn is_slow_to_give(cx: &Context, uplink: BytesPerSecond) -> bool {
    let uplink = if uplink.0 > 0 { uplink } else { BytesPerSecond::ASSUMED };
    cx.one_state || uplink.time_for(cx.charter.state_bytes()) > SILENCE
}
