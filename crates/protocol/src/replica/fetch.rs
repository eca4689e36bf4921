//! What a replica asks others for, updates to replay or a state, and what it keeps for them.

use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use super::{ABANDON_AFTER, Held, Replica};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::branch::Rank;
use crate::types::ids::Contact;
use crate::types::seal::Seal;
use crate::types::time::ms;

/// Past updates, and past states, are each kept for others up to this size.
const KEPT_BYTES: u64 = 64_000_000;
/// Beside a large state, the updates may take one part in so many of its size.
const KEPT_SHARE: u64 = 16;
const MAX_KEPT_UPDATES: u64 = 8;
const MAX_KEPT_STATES: u64 = 3;
/// So many updates are replayed even if the state is smaller than they are, so that the user is told of each epoch.
/// That is only for a peer that has told of any.
const ALWAYS_REPLAYED: usize = 3;
/// The updates that pile up during a download may take this much, or as much as four of them.
const BACKLOG_BYTES: u64 = 256_000_000;
/// Something old that nobody has served for this long is given up for the newest state.
const OUTDATED_AFTER: Duration = ms(3000);
/// With one state, donors have none to serve while they step. So the waits for them allow for a step at this pace.
const SLOW_STEP_BYTES_PER_S: f64 = 400e6;
/// A peer that has missed up to so many updates fetches them from others' journals. A [`Chain`](crate::types::chain::Chain)
/// must have room for their seals.
const MAX_REACH: u64 = 40;
/// Larger updates would by themselves use up the limit on wear, at four epochs a minute. Owners' steps always count as small.
const SMALL_UPDATE_BYTES: u64 = 32_000_000;
/// It fetches so many at a time, since each must be in its donors' memory.
const FETCHED_AHEAD: usize = 3;

/// How many missed updates are worth fetching from journals. None unless a download would take long and updates are small
/// enough for every peer to keep them.
pub(crate) fn reach(cx: &Context) -> u64 {
    let state_bytes = cx.charter.state_bytes();
    if !cx.one_state && state_bytes <= KEPT_BYTES {
        return 0;
    }
    let update_bytes = cx.charter.bytes(Stage::Update).max(1);
    let are_small = !cx.shards.is_empty() || update_bytes <= SMALL_UPDATE_BYTES.min(state_bytes / KEPT_SHARE);
    if are_small { (state_bytes / 2 / update_bytes).min(MAX_REACH) } else { 0 }
}

/// Whether fewer than `reach` updates lead from one seal to the other.
pub(crate) fn is_in_reach(reach: u64, from: &Seal, to: &Seal) -> bool {
    to.closed.saturating_sub(from.closed) < reach && to.descends_from(from.rank())
}

impl Replica {
    /// Says what to fetch and what to keep for others. True if it has given up the tip and gone back to its own state.
    pub fn fetch(
        &mut self,
        cx: &mut Context,
        exchange: &mut Exchange,
        mates: &[Contact],
        guest: bool,
        closing: bool,
    ) -> bool {
        if self.refuse_unwitnessed(cx) {
            return true;
        }
        self.resume_download(cx, exchange);
        exchange.is_behind = !self.is_ready();
        let (update_bytes, state_bytes) = (cx.charter.bytes(Stage::Update), cx.charter.state_bytes());
        let kept_bytes = KEPT_BYTES.max(if cx.one_state { state_bytes / KEPT_SHARE } else { 0 });
        let kept_updates = (kept_bytes / update_bytes.max(1)).clamp(1, MAX_KEPT_UPDATES) as usize;
        if self.carry.is_none() {
            let missed_bytes = self.mean_missed_bytes(cx).unwrap_or(update_bytes).max(1);
            let as_large_as_the_state = (state_bytes / missed_bytes) as usize;
            let at_least = if self.has_announced() { ALWAYS_REPLAYED } else { 1 };
            let from_memory = (kept_updates + 1).min(as_large_as_the_state.max(at_least));
            self.choose_target(cx, exchange, from_memory.max(as_large_as_the_state.min(reach(cx) as usize)));
        }

        // One epoch behind, the update is still looked for beside the state: either will do.
        let base = self.position().filter(|_| self.target.is_none() || self.is_ready()).or(self.target.as_ref());
        let mut needed = Vec::new();
        let since = base.and_then(|base| self.chain.after(base.hash())).unwrap_or_default();
        exchange.replayed_bytes = self.target.is_none().then_some(since.len().max(1) as u64 * update_bytes);
        // The updates are of no use without the state, so that goes first for as long as their donors will keep them.
        let is_state_first = !cx.one_state && !self.is_ready() && since.len() <= kept_updates;
        let target = self.target.as_ref().filter(|_| self.carry.is_none());
        if let Some(target) = target.filter(|_| is_state_first) {
            exchange.want_state(cx, target, true);
        }
        // Where its donors are too busy, even a trickle of updates takes their time from it. One more seal must not cost any.
        let is_state_alone = is_state_first
            && since.len() < kept_updates
            && target.is_some_and(|target| exchange.is_scarce(cx, target.state_root()));
        let is_from_journals = self.target.is_none() && since.len() > kept_updates + 1 && reach(cx) > 0;
        let most = if is_from_journals { FETCHED_AHEAD } else { usize::MAX };
        for seal in since.iter().filter(|seal| seal.update.is_some()).take(most) {
            if let Some((root, manifest)) = seal.update_root().zip(seal.update_manifest()) {
                if exchange.want(cx, root, manifest, guest) {
                    exchange.introduce(cx, root, mates.iter().copied());
                }
                if is_state_alone {
                    exchange.skip(cx, root, 0..manifest.0.len() as u32);
                } else {
                    needed.push(root);
                }
            }
        }
        if let Some(Held { seal, state, .. }) = self.offered() {
            exchange.want_state(cx, seal, false);
            exchange.seed(cx, seal.state_root(), (0..).zip(state.iter()));
        }
        if let Some(target) = target.filter(|_| !is_state_first) {
            exchange.want_state(cx, target, true);
        }
        needed.extend(target.map(|target| target.state_root()));
        if cx.one_state && !self.is_ready() {
            self.split_download(cx, exchange);
        }
        // Only a peer that can be dialled is likely to be asked for what it has finished with. While an epoch
        // is `closing` its parts and its update need the memory, and whoever is still asking keeps the old one alive.
        let updates = self.chain.newest(kept_updates + usize::from(cx.me.address.is_some() && !closing)).iter();
        let kept_states = if cx.one_state { 0 } else { (KEPT_BYTES / state_bytes.max(1)).min(MAX_KEPT_STATES) };
        let states = self.chain.newest(kept_states as usize).iter();
        let spare = updates.filter_map(|seal| seal.update_root()).chain(states.map(|seal| seal.state_root()));
        spare.for_each(|root| exchange.keep(root));

        let missing = needed.into_iter().filter(|&root| exchange.whole(root).is_none());
        let hopeless = missing
            .map(|root| exchange.stalled_for(cx, root))
            .min()
            .is_some_and(|idle| idle > ABANDON_AFTER + slow_step(cx));
        // A quorum has just signed that it holds the state. Its members are busy, then, and not gone.
        let is_held = cx.anchors.age(cx.now).is_some() && cx.anchors.newest().head.seal == self.tip().hash();
        if !hopeless || is_held || self.carry.is_some() || self.tip().epoch.0 == 0 {
            return false;
        }
        self.abandon(cx);
        true
    }

    /// Whether it is getting to the tip by updates, and has yet to pass this seal.
    pub fn replays_through(&self, rank: Rank) -> bool {
        let ahead = self.position().filter(|_| self.target.is_none()).and_then(|own| self.chain.after(own.hash()));
        ahead.is_some_and(|seals| seals.iter().any(|seal| seal.rank() == rank))
    }

    /// The mean size of the updates since its state, each by the codec of its own epoch.
    fn mean_missed_bytes(&self, cx: &Context) -> Option<u64> {
        let missed = self.chain.after(self.held.as_ref()?.seal.hash())?.iter().filter(|seal| seal.update.is_some());
        let bytes: u64 = missed.clone().map(|seal| seal.charter(&cx.charter).bytes(Stage::Update)).sum();
        bytes.checked_div(missed.count() as u64)
    }

    /// Replays if no more than `replayable` updates are missing and they are still to be had. Otherwise downloads.
    fn choose_target(&mut self, cx: &mut Context, exchange: &Exchange, replayable: usize) {
        let outdated = |root: Hash| {
            exchange.whole(root).is_none() && exchange.stalled_for(cx, root) > OUTDATED_AFTER + slow_step(cx)
        };
        let since = self.held.as_ref().and_then(|held| self.chain.after(held.seal.hash()));
        let is_in_hand = |seal: &Seal| {
            self.misstep != Some(seal.hash()) && seal.update_root().is_none_or(|root| exchange.whole(root).is_some())
        };
        if since.is_some_and(|since| since.iter().all(is_in_hand)) {
            // The updates came after all. A download that has stalled beside them must not count against the tip.
            self.target = None;
            return;
        }
        let download = match (&self.target, since) {
            (Some(target), _) => self.chain.after(target.hash()).is_none_or(|since| {
                // What can be carried on needs only the next update.
                let carries = cx.one_state && exchange.share_of(target.state_root()) > 0.0;
                let is_stuck = |next: &Seal| match carries {
                    true => next.update_root().is_some_and(outdated),
                    false => cx.one_state || outdated(target.state_root()),
                };
                since.first().is_some_and(is_stuck) || since.len() as u64 > longest_backlog(cx)
            }),
            (None, Some(since)) => {
                let updates = since.iter().filter_map(|seal| seal.update_root());
                let mut missing = updates.clone().filter(|&root| exchange.whole(root).is_none());
                // The next update may only be waiting for its turn on a thin link, behind those that are fetched with it.
                let mut arrivals = updates.take(FETCHED_AHEAD).filter_map(|root| exchange.arrival_of(root));
                let is_link_busy = reach(cx) > 0 && arrivals.any(|at| cx.since(at) <= OUTDATED_AFTER);
                missing.clone().count() > replayable
                    || missing.next().is_some_and(outdated) && !is_link_busy
                    || since.first().is_some_and(|next| self.misstep == Some(next.hash()))
            }
            (None, None) => true,
        };
        if download && !(self.may_replay && self.target.is_none()) && !self.read_download(cx) {
            self.target = Some(self.tip().clone());
        }
    }
}

/// How many updates may pile up behind a download.
pub(super) fn longest_backlog(cx: &Context) -> u64 {
    (BACKLOG_BYTES / cx.charter.bytes(Stage::Update).max(1)).max(4)
}

fn slow_step(cx: &Context) -> Duration {
    Duration::from_secs_f64(if cx.one_state { cx.charter.state_bytes() as f64 / SLOW_STEP_BYTES_PER_S } else { 0.0 })
}
