//! Fetches and serves states and updates by their hashes. Spreading an update, catching up and copying a checkpoint
//! are all this one thing.
//!
//! A peer serves each chunk as soon as it has verified it, so stragglers feed each other, and it declines what it
//! cannot send at once, so that orders drift to whoever has room.

mod fetching;
mod preview;
mod serving;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use self::preview::Preview;
use self::serving::Order;
use super::blob::Blob;
use super::catch_up_quota::{Arrears, CatchUpQuota};
use super::catch_up_share::{BestPace, Supply};
use super::download::Download;
use super::intake::Intake;
use super::priority::Claim;
use crate::runtime::context::Context;
use crate::types::ids::{BytesPerSecond, Contact, PeerId};
use crate::types::payload::{Manifest, Payload};
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::types::timing::HEARTBEAT;
use crate::wire::message::{Have, Lag};

#[derive(Default)]
pub(crate) struct Exchange {
    blobs: BTreeMap<Hash, Blob>,
    /// What has been asked for since the last sweep, most urgent first.
    wanted: Vec<Hash>,
    /// The same as of the last sweep.
    kept: Vec<Hash>,
    early: VecDeque<(Time, PeerId, Have)>,
    preview: Option<Preview>,
    intake: Intake,
    /// Orders to serve: for the round, and for peers that are catching up and that no seal waits for.
    queues: [VecDeque<Order>; 2],
    turn: u64,
    /// How many chunks in a row have gone to starved peers, ahead of the round's parts.
    ahead_of_parts: u32,
    /// The bytes by which those who are catching up have had less than their share of late, or more if negative.
    owed_bytes: i64,
    /// The thousandths that it last had of a state that outlasts epochs. Donors serve the furthest first: each such
    /// download also needs every update, and shared evenly, their uplinks would go on those and finish none.
    headway: u32,
    supply: Supply,
    pace: BestPace,
    quota: CatchUpQuota,
    arrears: Arrears,
    served_state_at: Option<Time>,
    /// Whether this peer is more than an epoch behind. If not, a state that it fetches is only a copy of a checkpoint.
    pub is_behind: bool,
    /// The bytes of the updates that it lacks, if it fetches those and no state.
    pub replayed_bytes: Option<u64>,
    /// What waits for the updates that this peer fetches.
    pub claim: Claim,
    /// How long the last update would have taken at the pace of its second half, when nobody else was in the way.
    pub update_time: Duration,
}

impl Exchange {
    /// As [`want`](Self::want), for a seal's state. One that is only the weights has as many chunks as an update.
    pub fn want_state(&mut self, cx: &Context, seal: &Seal, catching_up: bool) {
        if self.want(cx, seal.state_root(), &seal.state, catching_up) {
            let blob = self.blobs.get_mut(&seal.state_root()).expect("it is wanted");
            blob.is_state = true;
            // Where owners step, each chunk is carried on by itself, so the rarest can go first.
            if cx.one_state && catching_up && cx.shards.is_empty() {
                blob.fetch_by_bands(cx);
            }
        }
    }

    /// Says that this peer needs, or has and keeps, the chunks of `manifest`. To be repeated on every tick. True the
    /// first time, when the caller should [`introduce`](Self::introduce) some sources.
    pub fn want(&mut self, cx: &Context, root: Hash, manifest: &Manifest, catching_up: bool) -> bool {
        self.wanted.push(root);
        let new = !self.blobs.contains_key(&root);
        if new {
            self.add(cx, root, Blob::new(root, manifest.clone(), cx.now));
        }
        let blob = self.blobs.get_mut(&root).expect("it is there now");
        blob.skip_none();
        blob.catching_up = catching_up && blob.whole.is_none();
        blob.restraint.overdue = blob.catching_up && self.arrears.go_on(cx);
        if !new && !self.kept.contains(&root) {
            blob.progress_at = cx.now;
        }
        new
    }

    fn add(&mut self, cx: &Context, root: Hash, mut blob: Blob) {
        for before in self.blobs.values() {
            blob.restraint.learn_from(&before.restraint);
            blob.capped_restraint.learn_from(&before.capped_restraint);
        }
        for (_, from, have) in self.early.iter().filter(|(_, _, have)| have.root == root) {
            blob.on_have(cx, *from, have.clone());
        }
        self.blobs.insert(root, blob);
    }

    /// What is wanted, has a manifest, and is not yet whole.
    fn missing(&self) -> impl Iterator<Item = (&Hash, &Blob)> + Clone {
        self.blobs.iter().filter(|(root, blob)| blob.whole.is_none() && blob.is_named() && self.kept.contains(root))
    }

    /// Those who have any of that.
    pub fn donors(&self) -> impl Iterator<Item = PeerId> {
        self.missing().flat_map(|(_, blob)| blob.sources())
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

    /// Makes `root`, which is wanted, the most urgent in this tick.
    pub fn put_first(&mut self, root: Hash) {
        self.wanted.sort_by_key(|&wanted| wanted != root);
    }

    /// What is here of `root`.
    pub fn arrived(&self, root: Hash) -> Vec<Option<Payload>> {
        self.blobs.get(&root).map(|blob| blob.chunks().to_vec()).unwrap_or_default()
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

    /// The roots that others have lately asked about, and that are not here.
    pub fn asked_in_vain(&self) -> impl Iterator<Item = Hash> {
        self.early.iter().map(|(.., have)| have.root).filter(|root| !self.blobs.contains_key(root))
    }

    /// When another peer last needed `root`.
    pub fn asked_at(&self, root: Hash) -> Option<Time> {
        self.blobs.get(&root)?.wanted_at
    }

    /// Serves an update that was read from the disk, for just as long as it is [kept](Self::keep).
    pub fn lend(&mut self, cx: &Context, root: Hash, manifest: &Manifest, chunks: &[Payload]) {
        if self.want(cx, root, manifest, false) {
            self.blobs.get_mut(&root).expect("it is wanted").is_from_disk = true;
        }
        self.seed(cx, root, (0..).zip(chunks));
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

    /// Whether the whole update under `root` is here, and fit to be sealed after `parent`.
    pub fn has_sound_update(&self, cx: &Context, parent: &Seal, root: Hash) -> bool {
        let charter = parent.next_charter(&cx.charter);
        self.whole(root).is_some_and(|update| charter.unsound_chunks(update, parent.closed + 1).next().is_none())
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
        let wanted = self.missing();
        let idle = wanted.clone().all(|(_, blob)| blob.on_order() == 0);
        wanted.fold(Download::default(), |sum, (_, blob)| {
            let (verified, _) = blob.progress();
            Download {
                verified_chunks: sum.verified_chunks + verified as u64,
                chunks: sum.chunks + (verified + blob.lacking()) as u64,
                declined: sum.declined || idle && blob.declined_at.is_some_and(|at| now - at < ms(1000)),
            }
        })
    }

    /// When `root` last came further.
    pub fn arrival_of(&self, root: Hash) -> Option<Time> {
        self.blobs.get(&root).map(|blob| blob.progress_at)
    }

    /// How long `root` has been wanted with no sign that anyone has it. To be too busy to send it is such a sign,
    /// but not for ever. Orders and chunks that may be held up on their way are allowed for.
    pub fn stalled_for(&self, cx: &Context, root: Hash) -> Duration {
        let Some(blob) = self.blobs.get(&root) else { return Duration::ZERO };
        let idle = cx.since(blob.progress_at);
        let stalled = cx.since(blob.progress_at.max(blob.declined_at.unwrap_or_default())).max(idle / 4);
        if stalled < HEARTBEAT { stalled } else { stalled.saturating_sub(2 * blob.head_of_line(cx)).max(HEARTBEAT) }
    }

    /// Why this peer is behind, if it is, in a round that has lasted for `epoch`.
    pub fn lag(&self, cx: &Context, age: Duration, uplink: BytesPerSecond) -> Lag {
        self.intake.lag(cx.now, self.on_order(), cx.charter.bytes(Stage::Update), age, uplink)
    }

    fn on_order(&self) -> usize {
        self.blobs.values().map(Blob::on_order).sum()
    }

    /// Whether something that it wants has been [stalled](Self::stalled_for) for this long.
    pub fn has_stalled(&self, cx: &Context, time: Duration) -> bool {
        self.missing().any(|(&root, _)| self.stalled_for(cx, root) > time)
    }

    pub fn is_serving_state(&self, cx: &Context) -> bool {
        self.served_state_at.is_some_and(|at| cx.now - at < ms(300))
    }

    pub fn lost(&mut self, peer: PeerId) {
        self.blobs.values_mut().for_each(|blob| blob.forget(peer));
        self.queues.iter_mut().for_each(|queue| queue.retain(|order| order.from != peer));
    }
}
