//! One state or update as it is fetched and shared: which chunks are here, and which are on order. Its [`neighbours`]
//! have the rest, and [`ordering`] picks among them.

mod neighbours;
mod ordering;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::catch_up_quota::Restraint;
use crate::runtime::context::Context;
use crate::types::bitmap::Bitmap;
use crate::types::ids::{BytesPerSecond, Contact, PeerId};
use crate::types::payload::{Manifest, Payload};
use crate::types::time::{Time, ms};
use crate::wire::action::Action;

/// A neighbour that has sent wrong bytes is passed over for this long, if there is another.
pub(super) const SHUN: Duration = ms(4000);

struct Neighbour {
    contact: Contact,
    /// `None` until it has answered.
    has: Option<Bitmap>,
    uplink: BytesPerSecond,
    catching_up: bool,
    /// Known once it has answered.
    is_stranger: bool,
    orders: Vec<(u32, Time)>,
    /// How many chunks may be on order from it. Grows as it delivers, so that work follows real capacity.
    allowance: usize,
    rests_until: Time,
    /// Until when it is passed over for having sent wrong bytes. Not for ever: it may be the only source.
    shunned_until: Time,
    /// Whether it has said that it has given its quota to peers that are catching up.
    spent: bool,
    /// When it was last told what we have, and how many chunks that was.
    told: Option<(Time, usize)>,
    tellings: u32,
}

pub(super) struct Blob {
    root: Hash,
    /// A preview has none, and takes any chunk. No seal names its root, so it is only served.
    manifest: Option<Manifest>,
    /// Only chunks that match the manifest, so whatever is here may be served or used (promise 4).
    chunks: Vec<Option<Payload>>,
    have: Bitmap,
    /// What is here, on order, or skipped.
    covered: Bitmap,
    /// What is missing, and not needed for now.
    skipped: Bitmap,
    /// How many chunks are here, and how many more are on order.
    count: usize,
    ordered: usize,
    pub whole: Option<Arc<[Payload]>>,
    /// How many neighbours have each chunk.
    copies: Vec<u32>,
    /// The chunks that somebody has acknowledged. A neighbour that has nothing to offer does not say what it has gained.
    delivered: Bitmap,
    neighbours: BTreeMap<PeerId, Neighbour>,
    /// Whether no neighbour is owed any news, now or later.
    all_told: bool,
    pub catching_up: bool,
    pub is_state: bool,
    /// Whether it can be read again, and so need not linger.
    pub is_from_disk: bool,
    /// If it is a state that may be carried through a step, where each chunk's band comes in the order of fetching.
    turns: Vec<u32>,
    /// Whether its chunks go to the disk as they arrive, or have gone there.
    pub shelves: bool,
    pub restraint: Restraint,
    /// The same toward donors that have a monthly cap.
    pub capped_restraint: Restraint,
    pub progress_at: Time,
    /// When it last had no more than half of the chunks.
    pub half_at: Time,
    /// When a neighbour that has it was last too busy, and when any was last asked.
    pub declined_at: Option<Time>,
    pub ordered_at: Time,
    /// Whether it is an update of which, for a while, nobody sent anything.
    is_starved: bool,
    /// When another peer last needed it.
    pub wanted_at: Option<Time>,
    pub hunted_at: Option<Time>,
    /// How many donors have said that they are spent, and have yet to be replaced.
    pub vacancies: usize,
    /// Whether a stranger has sat on an order, or sent a wrong chunk. The trusted are then asked first.
    is_let_down: bool,
}

impl Blob {
    pub fn new(root: Hash, manifest: Manifest, now: Time) -> Self {
        let unnamed = Self::unnamed(root, manifest.0.len(), now);
        Self { manifest: Some(manifest), ..unnamed }
    }

    /// One of so many chunks, whose hashes are not known.
    pub fn unnamed(root: Hash, len: usize, now: Time) -> Self {
        Self {
            root,
            manifest: None,
            chunks: vec![None; len],
            have: Bitmap::new(len),
            covered: Bitmap::new(len),
            skipped: Bitmap::new(len),
            count: 0,
            ordered: 0,
            whole: None,
            copies: vec![0; len],
            delivered: Bitmap::new(len),
            neighbours: BTreeMap::new(),
            all_told: false,
            catching_up: false,
            is_state: false,
            is_from_disk: false,
            turns: Vec::new(),
            shelves: false,
            restraint: Restraint::new(now),
            capped_restraint: Restraint::new(now),
            progress_at: now,
            half_at: now,
            declined_at: None,
            ordered_at: now,
            is_starved: false,
            wanted_at: None,
            hunted_at: None,
            vacancies: 0,
            is_let_down: false,
        }
    }

    pub fn is_named(&self) -> bool {
        self.manifest.is_some()
    }

    /// The chunks that are on order.
    pub fn orders(&self) -> impl Iterator<Item = u32> {
        self.neighbours.values().flat_map(|neighbour| &neighbour.orders).map(|&(index, _)| index)
    }

    pub fn has_ordered(&self, from: PeerId, index: u32) -> bool {
        self.neighbours.get(&from).is_some_and(|neighbour| neighbour.orders.iter().any(|&(it, _)| it == index))
    }

    pub fn chunk(&self, index: u32) -> Option<&Payload> {
        self.chunks.get(index as usize)?.as_ref()
    }

    /// Has it fetch band after band, in an order of this peer's own, so that stragglers have something to trade.
    pub fn fetch_by_bands(&mut self, cx: &Context) {
        self.turns = vec![0; self.chunks.len()];
        for band in cx.charter.model.bands() {
            let turn = Hash::of_value("band", &(cx.me.id, band.gradient().start)).prefix() as u32;
            band.state().for_each(|index| self.turns[index as usize] = turn);
        }
    }

    /// How many thousandths are here, while it is being fetched by bands.
    pub fn headway(&self) -> Option<u32> {
        (self.catching_up && !self.turns.is_empty()).then(|| (1000 * self.count / self.chunks.len()) as u32)
    }

    /// Orders none of `chunks` until [`skip_none`](Self::skip_none). To need nothing more is not to have stalled.
    pub fn skip(&mut self, now: Time, chunks: impl IntoIterator<Item = u32>) {
        for index in chunks {
            if !self.covered.set(index, true) {
                self.skipped.set(index, true);
            }
        }
        if self.is_sufficient() {
            self.progress_at = now;
        }
    }

    pub fn skip_none(&mut self) {
        if self.whole.is_some() {
            return;
        }
        let skipped = std::mem::replace(&mut self.skipped, Bitmap::new(self.chunks.len()));
        skipped.without(&self.skipped).for_each(|index| _ = self.covered.set(index, false));
    }

    /// Whether all is here that is not skipped.
    pub fn is_sufficient(&self) -> bool {
        self.lacking() == 0
    }

    /// Whether a chunk is here or on order.
    pub fn expects(&self, index: u32) -> bool {
        self.covered.contains(index) && !self.skipped.contains(index)
    }

    pub fn chunks(&self) -> &[Option<Payload>] {
        &self.chunks
    }

    /// Moves an update that is kept only for stragglers to the disk.
    pub fn make_room(&mut self, cx: &mut Context) {
        if let Some(update) = self.whole.as_ref().filter(|_| !self.is_state && !self.shelves) {
            cx.act(Action::Shelve(update.to_vec()));
            self.shelves = true;
        }
    }

    pub fn on_delivered(&mut self, index: u32) {
        self.delivered.set(index, true);
    }

    /// If it is whole, how many of its chunks nobody else is known to have.
    pub fn last_copies(&self) -> usize {
        let is_last = |(index, &copies)| copies == 0 && !self.delivered.contains(index);
        if self.whole.is_some() { (0..).zip(&self.copies).filter(|&it| is_last(it)).count() } else { 0 }
    }

    pub fn is_partial(&self) -> bool {
        self.whole.is_none() && self.count > 0
    }

    /// How many chunks are here, and how many there are.
    pub fn progress(&self) -> (usize, usize) {
        (self.count, self.chunks.len())
    }

    /// How many are neither here nor skipped.
    pub fn lacking(&self) -> usize {
        self.chunks.len() - self.count - self.skipped.count()
    }

    pub fn neighbour_count(&self) -> usize {
        self.neighbours.len()
    }

    pub fn on_order(&self) -> usize {
        self.ordered
    }

    /// Keeps a chunk if it is the one that the manifest names.
    pub fn put(&mut self, now: Time, index: u32, payload: &Payload) -> bool {
        if self.manifest.as_ref().is_some_and(|manifest| manifest.0.get(index as usize) != Some(&payload.hash())) {
            return false;
        }
        if self.chunks[index as usize].is_none() {
            self.chunks[index as usize] = Some(payload.clone());
            self.have.set(index, true);
            let was_skipped = self.skipped.set(index, false);
            self.ordered -= usize::from(self.covered.set(index, true) && !was_skipped);
            (self.count, self.all_told) = (self.count + 1, false);
            self.progress_at = now;
            if 2 * self.count <= self.chunks.len() {
                self.half_at = now;
            }
            if self.count == self.chunks.len() {
                self.whole = self.chunks.iter().cloned().collect();
            }
        }
        true
    }
}
