//! Which chunks of a state or update to order next, and from whom.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use swarmstep_tensor::Stage;

use super::{Blob, Neighbour};
use crate::runtime::context::Context;
use crate::transfer::Claim;
use crate::transfer::catch_up_share::SCARCE;
use crate::types::ids::{BytesPerSecond, PeerId};
use crate::types::time::ms;
use crate::types::timing::CATCH_UP_TIME;
use crate::wire::message::{Message, Request, Urgency};

/// What a decider may order from each before it has seen any delivered: so many chunks, and so much of its uplink's time.
/// All deciders ask at once, and what a weak owner has given to one, the others get sooner from that one.
const DECIDERS_ALLOWANCE: (usize, Duration) = (8, ms(100));
/// Once nothing has arrived for this long, no source is spared for being dialable.
const EVICTION_PATIENCE: Duration = ms(1000);
/// Once none of it has come for this long, an update is asked for ahead of its donors' own parts.
const STARVED_AFTER: Duration = ms(6000);

impl Blob {
    /// Orders up to `room` chunks, the rarest first and from the neighbours that will deliver soonest. Gives how many.
    pub fn order(&mut self, cx: &mut Context, room: usize, claim: Claim) -> usize {
        self.is_starved |= self.is_named() && !self.catching_up && cx.since(self.progress_at) > STARVED_AFTER;
        if room == 0 {
            return 0;
        }
        let mut requests = BTreeMap::<(PeerId, Urgency), Vec<u32>>::new();
        let (chunks, time) = if claim.urgency == Urgency::Deciding { DECIDERS_ALLOWANCE } else { Default::default() };
        let chunk_bytes = cx.charter.chunk_bytes(Stage::Update);
        let bundle = self.bundle(cx);
        let least_allowance =
            |uplink: BytesPerSecond| (chunks * bundle).min((uplink.bytes_in(time) / chunk_bytes) as usize);
        let (spares_spent, spares_capped) = (self.spares_spent(cx), self.spares_capped(cx));
        let eviction = self.eviction(cx, claim);
        // Nobody can check a preview, and the seal waits for a decider.
        let may_wait = claim.urgency > Urgency::Deciding || cx.since(self.progress_at) > EVICTION_PATIENCE;
        let (asks_strangers, is_let_down) = (self.is_named() && may_wait, self.is_let_down);
        let trusted = self.neighbours.values().filter(|it| it.has.is_some() && !it.is_stranger);
        let believed = trusted.map(|it| it.uplink).max().unwrap_or(BytesPerSecond(u32::MAX));
        for _ in 0..room {
            let (now, covered) = (cx.now, &self.covered);
            let open = self.neighbours.values_mut().filter(|neighbour| {
                let free = neighbour.orders.len() < neighbour.allowance.max(least_allowance(neighbour.uplink))
                    && neighbour.rests_until <= now;
                free && neighbour.shunned_until <= now
                    && !(neighbour.contact.address.is_some() && Some(neighbour.uplink.0 / 2) < eviction)
                    && (asks_strangers || !neighbour.is_stranger)
                    && !(spares_spent && neighbour.spent)
                    && !(spares_capped && neighbour.uplink == BytesPerSecond::LAST_RESORT)
                    && neighbour.has.iter().any(|has| has.exceeds(covered))
            });
            let best = open.max_by_key(|it| {
                (!(is_let_down && it.is_stranger), it.uplink.min(believed).0 as usize / (it.orders.len() + 1))
            });
            let Some(Neighbour { has: Some(has), orders, contact, .. }) = best else { break };
            // Ties are broken at random, so that peers with the same view do not all order the same chunk.
            let salt = cx.rng.random::<u32>() | 1;
            let (turns, copies) = (&self.turns[..], &self.copies[..]);
            let rarity = |index: u32| {
                let luck = (index ^ salt >> 8).wrapping_mul(salt);
                u64::from(!claim.carries(index)) << 63 | u64::from(copies[index as usize]) << 32 | u64::from(luck)
            };
            let rarest = match turns {
                [] => has.least_without(covered, rarity),
                _ => has.least_without(covered, |index| (turns[index as usize], rarity(index))),
            };
            let Some(index) = rarest else { break };
            orders.push((index, now));
            let urgency = claim.urgency_of(index, self.copies[index as usize], contact);
            requests.entry((contact.id, urgency)).or_default().push(index);
            self.covered.set(index, true);
            self.ordered += 1;
        }
        let ordered = requests.values().map(Vec::len).sum();
        for ((peer, urgency), chunks) in requests {
            self.ordered_at = cx.now;
            let insists = if self.catching_up { self.neighbours[&peer].spent } else { self.is_starved };
            let request = Request {
                root: self.root,
                chunks,
                urgency,
                // Those whom a seal waits for are served in turn. One that got nothing would give the update up.
                worth: if urgency > Urgency::Lagging { claim.worth } else { 0 },
                catching_up: self.catching_up,
                insists,
            };
            cx.send(self.neighbours[&peer].contact, Message::Request(request));
        }
        ordered
    }

    /// How many of its chunks count as one in the limits on orders. Small chunks would otherwise start slowly.
    pub fn bundle(&self, cx: &Context) -> usize {
        if self.is_state { 1 } else { cx.charter.update_chunks_per_sum_chunk() }
    }

    /// Whether spent donors are to be passed over for now.
    fn spares_spent(&mut self, cx: &Context) -> bool {
        if !self.catching_up || !self.neighbours.values().any(|neighbour| neighbour.spent) {
            return false;
        }
        let starved = !self.has_source(|other| !other.spent && other.shunned_until <= cx.now);
        !self.restraint.insists(cx, starved, self.count as f64 / self.chunks.len() as f64)
    }

    /// The same for donors with a monthly cap. They are asked only if no other has anything, or sends it, or if the
    /// others' uplinks cannot bring a straggler all of it in the time of promise 4.
    fn spares_capped(&mut self, cx: &Context) -> bool {
        let is_capped = |neighbour: &Neighbour| neighbour.uplink == BytesPerSecond::LAST_RESORT;
        if !self.neighbours.values().any(is_capped) {
            return false;
        }
        let is_other = |other: &Neighbour| !is_capped(other) && other.shunned_until <= cx.now;
        let others =
            self.neighbours.values().filter(|it| is_other(it) && it.has.as_ref().is_some_and(|has| has.count() > 0));
        let uplinks = others.map(|other| if other.uplink.0 > 0 { other.uplink } else { BytesPerSecond::ASSUMED });
        let bytes = if self.is_state { cx.charter.state_bytes() } else { cx.charter.bytes(Stage::Update) };
        let are_enough = !self.catching_up || uplinks.map(|it| it.bytes_in(CATCH_UP_TIME)).sum::<u64>() >= bytes;
        let has_other = are_enough && self.has_source(is_other);
        !self.capped_restraint.is_starved_out(cx, !has_other || cx.since(self.progress_at) > STARVED_AFTER)
    }

    /// The best uplink among the sources that cannot be dialled, if dialable ones that are not much better should be
    /// left alone. A large model fills the dialable uplinks, and they are all that undialable peers have.
    fn eviction(&self, cx: &Context, claim: Claim) -> Option<u32> {
        let can_wait = claim.urgency > Urgency::Seeding && cx.since(self.progress_at) < EVICTION_PATIENCE;
        let needs_all = self.catching_up && !cx.shards.is_empty() && claim.worth >= SCARCE;
        if !(cx.one_state && cx.me.address.is_some() && can_wait) || needs_all {
            return None;
        }
        let undialable = self.neighbours.values().filter(|neighbour| neighbour.contact.address.is_none());
        let sources = undialable.filter(|neighbour| neighbour.has.iter().any(|has| has.exceeds(&self.covered)));
        sources.map(|neighbour| neighbour.uplink.0).max()
    }
}
