//! Fetches and serves states and updates by their hashes. Spreading an update, catching up and copying a checkpoint
//! are all this one thing.
//!
//! A peer serves each chunk as soon as it has verified it, so stragglers feed each other, and it declines what it
//! cannot send at once, so that orders drift to whoever has room.

mod serving;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use self::serving::Order;
use super::blob::Blob;
use super::claim::Claim;
use super::download::Download;
use super::ration::{Arrears, Ration};
use super::uplink::Uplink;
use crate::action::Action;
use crate::context::Context;
use crate::ids::{Contact, PeerId};
use crate::message::{Have, Request, Urgency};
use crate::note::Refusal;
use crate::payload::{Manifest, Payload};
use crate::time::{Time, ms};

/// What this peer no longer needs is kept for this long after another last asked for it, but only so many.
const LINGER: Duration = ms(3000);
const MAX_LINGERING: usize = 3;
/// A `Have` for something unknown is kept for this long, as the news of it may be just behind.
const EARLY_FOR: Duration = ms(3000);
const MAX_EARLY: usize = 256;
/// A peer keeps on order what it received in this long, and a few chunks more.
const ORDER_TIME: Duration = ms(600);
const MIN_ON_ORDER: usize = 6;
/// How many donors a peer that is catching up tries at once. With a large state each has less to spare.
const FIRST_DONORS: usize = 4;
const FIRST_DONORS_OF_LARGE: usize = 12;

#[derive(Default)]
pub(crate) struct Exchange {
    blobs: BTreeMap<Hash, Blob>,
    /// What has been asked for since the last sweep, most urgent first.
    wanted: Vec<Hash>,
    /// The same as of the last sweep.
    kept: Vec<Hash>,
    early: VecDeque<(Time, PeerId, Have)>,
    arrivals: VecDeque<Time>,
    /// Orders to serve: from the round, and from peers that are catching up.
    queues: [VecDeque<Order>; 2],
    turn: u64,
    /// The bytes by which those who are catching up have had less than their share of late, or more if negative.
    owed_bytes: i64,
    /// The thousandths that it last had of a state that outlasts epochs. Donors serve the furthest first: each such
    /// download also needs every update, and shared evenly, their uplinks would go on those and finish none.
    headway: u32,
    ration: Ration,
    arrears: Arrears,
    served_state_at: Option<Time>,
    /// What waits for the updates that this peer fetches.
    pub claim: Claim,
    /// How long the last update would have taken at the pace of its second half, when nobody else was in the way.
    pub update_time: Duration,
}

impl Exchange {
    /// Says that this peer needs, or has and keeps, the chunks of `manifest`. To be repeated on every tick. True the
    /// first time, when the caller should [`introduce`](Self::introduce) some sources.
    pub fn want(&mut self, cx: &Context, root: Hash, manifest: &Manifest, catching_up: bool) -> bool {
        self.wanted.push(root);
        let new = !self.blobs.contains_key(&root);
        if new {
            let mut blob = Blob::new(root, manifest.clone(), cx.now);
            self.blobs.values().for_each(|before| blob.restraint.learn_from(&before.restraint));
            if cx.one_state && catching_up && manifest.0.len() > cx.charter.model.gradient_chunks() as usize {
                blob.fetch_by_bands(cx);
            }
            self.blobs.insert(root, blob);
        }
        let blob = self.blobs.get_mut(&root).expect("it is there now");
        blob.skip_none();
        blob.catching_up = catching_up && blob.whole.is_none();
        blob.restraint.overdue = blob.catching_up && self.arrears.go_on(cx);
        if new {
            for (_, from, have) in self.early.iter().filter(|(_, _, have)| have.root == root) {
                blob.on_have(cx, *from, have.clone());
            }
        } else if !self.kept.contains(&root) {
            blob.progress_at = cx.now;
        }
        new
    }

    /// Does without some chunks of `root`, until it is next wanted.
    pub fn skip(&mut self, cx: &Context, root: Hash, chunks: impl IntoIterator<Item = u32>) {
        if let Some(blob) = self.blobs.get_mut(&root) {
            blob.skip(cx.now, chunks);
        }
    }

    /// Whether a chunk is here or on order.
    pub fn expects(&self, root: Hash, index: u32) -> bool {
        self.blobs.get(&root).is_some_and(|blob| blob.expects(index))
    }

    /// The chunks under `root`, once all are here that are not skipped.
    pub fn sufficient(&self, root: Hash) -> Option<&[Option<Payload>]> {
        self.blobs.get(&root).filter(|blob| blob.is_sufficient()).map(Blob::chunks)
    }

    /// Tells a peer that cannot dial this one of all that it could have from here.
    pub fn offer(&mut self, cx: &Context, contact: Contact) {
        let whole = self.blobs.iter_mut().filter(|(root, blob)| blob.whole.is_some() && self.kept.contains(root));
        whole.for_each(|(_, blob)| blob.offer(cx, contact));
    }

    /// Keeps what is here under `root`, if anything is, without fetching it if it is not.
    pub fn keep(&mut self, root: Hash) {
        if self.whole(root).is_some() {
            self.wanted.push(root);
        }
    }

    /// Stops serving and fetching `root` at once, and gives what was here of it.
    pub fn withdraw(&mut self, root: Hash) -> Vec<Option<Payload>> {
        self.blobs.remove(&root).map(|blob| blob.chunks().to_vec()).unwrap_or_default()
    }

    /// Has the chunks of `root` go to the disk as they arrive.
    pub fn shelve(&mut self, root: Hash) {
        self.blobs.get_mut(&root).into_iter().for_each(|blob| blob.shelves = true);
    }

    /// Adds chunks that this peer made or loaded itself.
    pub fn seed<'a>(&mut self, cx: &Context, root: Hash, chunks: impl IntoIterator<Item = (u32, &'a Payload)>) {
        if let Some(blob) = self.blobs.get_mut(&root).filter(|blob| blob.whole.is_none()) {
            chunks.into_iter().for_each(|(index, chunk)| _ = blob.put(cx.now, index, chunk));
        }
    }

    pub fn introduce(&mut self, cx: &Context, root: Hash, contacts: impl IntoIterator<Item = Contact>) {
        if let Some(blob) = self.blobs.get_mut(&root) {
            contacts.into_iter().for_each(|contact| blob.introduce(cx, contact));
        }
    }

    /// Tries a peer that is known to be ahead as a source for everything that is missing.
    pub fn suggest(&mut self, cx: &Context, contact: Contact) {
        self.blobs.values_mut().filter(|blob| blob.whole.is_none()).for_each(|blob| blob.introduce(cx, contact));
    }

    /// Every chunk under `root`, verified, once they are all here.
    pub fn whole(&self, root: Hash) -> Option<&Arc<[Payload]>> {
        self.blobs.get(&root)?.whole.as_ref()
    }

    pub fn has(&self, root: Hash, index: u32) -> bool {
        self.blobs.get(&root).is_some_and(|blob| blob.chunk(index).is_some())
    }

    pub fn is_partial(&self, root: Hash) -> bool {
        self.blobs.get(&root).is_some_and(Blob::is_partial)
    }

    /// How much of `root` is here, from 0 to 1.
    pub fn share_of(&self, root: Hash) -> f64 {
        self.blobs.get(&root).map(Blob::progress).map_or(0.0, |(here, chunks)| here as f64 / chunks as f64)
    }

    /// The progress of all that is wanted and not yet whole.
    pub fn download(&self, now: Time) -> Download {
        let wanted = self.blobs.iter().filter(|(root, blob)| blob.whole.is_none() && self.kept.contains(root));
        let idle = wanted.clone().all(|(_, blob)| blob.on_order() == 0);
        wanted.fold(Download::default(), |sum, (_, blob)| {
            let (verified, chunks) = blob.progress();
            Download {
                verified_chunks: sum.verified_chunks + verified as u64,
                chunks: sum.chunks + chunks as u64,
                declined: sum.declined || idle && blob.declined_at.is_some_and(|at| now - at < ms(1000)),
            }
        })
    }

    /// How long `root` has been wanted with no sign that anyone has it. To be too busy to send it is such a sign,
    /// but not for ever.
    pub fn stalled_for(&self, cx: &Context, root: Hash) -> Duration {
        let Some(blob) = self.blobs.get(&root) else { return Duration::ZERO };
        cx.since(blob.progress_at.max(blob.declined_at.unwrap_or_default())).max(cx.since(blob.progress_at) / 4)
    }

    pub fn is_serving_state(&self, cx: &Context) -> bool {
        self.served_state_at.is_some_and(|at| cx.now - at < ms(300))
    }

    /// Ends a tick: drops what is no longer wanted, and finds more sources, with `donor`, for what has stalled.
    pub fn sweep(&mut self, cx: &mut Context, uplink: &Uplink, mut donor: impl FnMut(&mut Context) -> Option<Contact>) {
        self.kept = std::mem::take(&mut self.wanted);
        let unwanted = self.blobs.iter().filter(|(root, _)| !self.kept.contains(root));
        let mut unwanted: Vec<_> = unwanted.map(|(&root, blob)| (blob.wanted_at, root)).collect();
        unwanted.sort_unstable();
        for (newer, (wanted_at, root)) in unwanted.into_iter().rev().enumerate() {
            if newer >= MAX_LINGERING || wanted_at.is_none_or(|at| cx.now - at > LINGER) {
                self.blobs.remove(&root);
            } else if let Some(blob) = self.blobs.get_mut(&root).filter(|_| cx.one_state) {
                blob.make_room(cx);
            }
        }
        self.early.retain(|(at, _, have)| cx.now - *at < EARLY_FOR && !self.blobs.contains_key(&have.root));

        let first_donors = if cx.one_state { FIRST_DONORS_OF_LARGE } else { FIRST_DONORS };
        for (root, blob) in &mut self.blobs {
            blob.expire(cx);
            // Those who can be dialled hunt first, since what they find the others can get from them.
            let patience = if blob.catching_up || cx.me.address.is_some() { ms(600) } else { ms(1500) };
            let waited = cx.since(blob.hunted_at.map_or(blob.progress_at, |at| at.max(blob.progress_at)));
            let fresh = blob.catching_up && blob.hunted_at.is_none();
            if blob.whole.is_none() && self.kept.contains(root) && (fresh || waited > patience) {
                blob.hunted_at = Some(cx.now);
                for _ in 0..if fresh { first_donors } else { 2 } {
                    donor(cx).into_iter().for_each(|contact| blob.introduce(cx, contact));
                }
            }
            for _ in 0..std::mem::take(&mut blob.vacancies) {
                donor(cx).into_iter().for_each(|contact| blob.introduce(cx, contact));
            }
            blob.tell(cx, uplink.advertised());
        }
        self.decline_overdue(cx);
        self.order(cx, uplink);
    }

    /// Orders as much as the downlink has lately carried.
    fn order(&mut self, cx: &mut Context, uplink: &Uplink) {
        while self.arrivals.pop_front_if(|at| cx.now - *at > ORDER_TIME).is_some() {}
        let on_order: usize = self.blobs.values().map(Blob::on_order).sum();
        // A downlink is seldom slower than the uplink beside it, so those on whom others wait need not start slowly.
        let eager = if self.claim.urgency <= Urgency::Seeding { uplink.speed().bytes_in(ORDER_TIME) } else { 0 };
        let least = MIN_ON_ORDER.max((eager / cx.charter.chunk_bytes(Stage::Update)) as usize);
        let mut room = (least + self.arrivals.len()).saturating_sub(on_order);
        self.headway = self.blobs.values().filter_map(Blob::headway).max().unwrap_or(self.headway);
        let straggling = Claim { worth: self.headway, ..Claim::default() };
        for root in &self.kept {
            if let Some(blob) = self.blobs.get_mut(root).filter(|blob| blob.whole.is_none()) {
                // Each gets a trickle at least, so that its donors keep it.
                let trickle = usize::from(blob.on_order() == 0 && cx.now - blob.ordered_at > LINGER / 2);
                let claim = if blob.catching_up { straggling } else { self.claim };
                room = room.saturating_sub(blob.order(cx, room.max(trickle), claim));
                // Where donors are scarce, what is less urgent would only take their time from this.
                if blob.declined_at.is_some_and(|at| cx.now - at < LINGER / 3) {
                    room = 0;
                }
            }
        }
    }

    pub fn on_have(&mut self, cx: &mut Context, uplink: &Uplink, from: PeerId, have: Have) {
        let Some(blob) = self.blobs.get_mut(&have.root) else {
            let chunks = cx.charter.model.state_chunks() as usize;
            let sane = have.chunks.fits(chunks) || have.chunks.fits(cx.charter.model.gradient_chunks() as usize);
            if self.early.len() < MAX_EARLY && sane {
                self.early.push_back((cx.now, from, Have { others: Vec::new(), ..have }));
            }
            return;
        };
        let asks = have.chunks.count() == 0 || blob.whole.is_some();
        if !blob.on_have(cx, from, have) {
            return cx.refuse(Some(from), Refusal::Malformed);
        }
        if asks {
            blob.tell(cx, uplink.advertised());
        }
        self.order(cx, uplink);
    }

    pub fn on_decline(&mut self, cx: &mut Context, uplink: &Uplink, from: PeerId, request: Request) {
        match self.blobs.get_mut(&request.root) {
            Some(blob) if request.chunks.is_empty() => blob.forget(from),
            Some(blob) => blob.on_decline(cx, from, &request.chunks),
            None => return,
        }
        self.order(cx, uplink);
    }

    pub fn on_spent(&mut self, cx: &mut Context, uplink: &Uplink, from: PeerId, request: Request) {
        if let Some(blob) = self.blobs.get_mut(&request.root) {
            blob.on_spent(from, &request.chunks);
            self.order(cx, uplink);
        }
    }

    pub fn on_piece(
        &mut self,
        cx: &mut Context,
        uplink: &Uplink,
        from: PeerId,
        root: Hash,
        index: u32,
        chunk: &Payload,
    ) {
        let Some(blob) = self.blobs.get_mut(&root).filter(|blob| blob.whole.is_none()) else { return };
        if blob.on_piece(cx, from, index, chunk) {
            self.arrivals.push_back(cx.now);
            if blob.shelves {
                cx.act(Action::Shelve(vec![chunk.clone()]));
            }
        } else {
            cx.refuse(Some(from), Refusal::WrongChunk);
        }
        if blob.whole.is_some() && !blob.catching_up {
            self.update_time = 2 * cx.since(blob.half_at);
        }
        if blob.is_sufficient() {
            cx.wake_soon();
        }
        blob.tell(cx, uplink.advertised());
        self.order(cx, uplink);
    }

    pub fn lost(&mut self, peer: PeerId) {
        self.blobs.values_mut().for_each(|blob| blob.forget(peer));
        self.queues.iter_mut().for_each(|queue| queue.retain(|order| order.from != peer));
    }
}
