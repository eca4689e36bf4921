//! How peers that are catching up hear of each other, so that a crowd's own uplinks carry its downloads.
//!
//! journal/crowds.md has the measurements.

use rand::seq::IteratorRandom;

use super::{Blob, Neighbour};
use crate::runtime::context::Context;
use crate::types::ids::{BytesPerSecond, Contact, PeerId};
use crate::wire::message::Message;

/// The most hints in one message.
const HINTS: usize = 3;
/// For a large state, so many of them name strong peers, whether or not those can be dialled.
const STRONG_HINTS: usize = 2;
/// A peer takes hints until it has this many neighbours.
const ENOUGH_NEIGHBOURS: usize = 14;
const ENOUGH_NEIGHBOURS_OF_LARGE: usize = 40;

impl Blob {
    /// Whether it takes so long to fetch that holes are worth punching for it.
    pub(super) fn is_large(&self, cx: &Context) -> bool {
        cx.one_state && self.is_state
    }

    /// Some neighbours from whom `asker` could fetch. One is strong if it has over a third of the `best` uplink.
    pub(super) fn hints_for(&self, cx: &mut Context, asker: PeerId, best: BytesPerSecond) -> Vec<Contact> {
        let others = self.neighbours.values().filter(|other| other.contact.id != asker);
        let is_large = self.is_large(cx);
        let strong = others.clone().filter(|other| is_large && other.uplink.0 > best.0 / 3);
        let mut hints = strong.map(|other| other.contact).sample(&mut cx.rng, STRONG_HINTS);
        // Those who arrive together have yet to measure their uplinks.
        let is_worth_a_try = |other: &Neighbour| other.contact.address.is_some() || is_large && other.uplink.0 == 0;
        let fellows = others.filter(|other| other.catching_up && is_worth_a_try(other));
        hints.extend(fellows.map(|other| other.contact).sample(&mut cx.rng, HINTS - hints.len()));
        hints
    }

    pub(super) fn take_hints(&mut self, cx: &Context, from: PeerId, hints: Vec<Contact>) {
        let enough = if self.is_large(cx) { ENOUGH_NEIGHBOURS_OF_LARGE } else { ENOUGH_NEIGHBOURS };
        for other in hints.into_iter().take(HINTS) {
            if self.whole.is_some() || self.neighbours.len() >= enough {
                return;
            }
            if other.address.is_none() && !self.neighbours.contains_key(&other.id) && !cx.has_heard_lately(other.id) {
                self.strangers.push((other.id, from));
            }
            self.introduce(cx, other);
        }
    }

    pub(super) fn ask_for_introductions(&mut self, cx: &mut Context) {
        for (stranger, introducer) in self.strangers.drain(..) {
            cx.send(introducer.into(), Message::Introduce(stranger));
        }
    }
}
