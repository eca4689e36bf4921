//! Passes in runs whose seals have no leases: a peer walks on through rows that no seal has counted. See journal/distinct-rows.md.
//!
//! Each peer goes by the seals that it has seen, so nothing has to be agreed, and one that joins late repeats some rows.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{Batch, MAX_TRIES};
use crate::types::ids::{Epoch, PeerKey, Samples};
use crate::types::seal::Seal;

/// Among fewer unused rows than so many targets, peers would often collide. So a pass ends there.
const SPARE_TARGETS: u64 = 2;
/// It also ends when one row in so many is left.
const SPARE_ONE_IN: u64 = 200;
/// With fewer targets' worth of rows, the ends of passes would cost more contributions than lanes do.
const FEWEST_TARGETS: u64 = 100;
/// So many of the stretches that seals have counted are remembered, at 24 bytes each.
const MOST_COUNTED: usize = 1 << 20;

pub(super) struct Pass {
    count: u64,
    target: Samples,
    /// The end of each stretch of unused ids, by its start.
    unused: BTreeMap<u64, u64>,
    /// What this peer has drawn since it last jumped. `None` if it must jump.
    track: Option<Range<u64>>,
    /// Known once it has had a seat.
    pub own: Option<PeerKey>,
    /// The newest seal that it has taken in.
    sealed: Option<Epoch>,
    /// What the seals of this pass have counted, with the numbers of their steps, which a rollback may undo.
    counted: VecDeque<(u64, Range<u64>)>,
    /// What it has computed, with the tags, until those are sealed.
    unsealed: Vec<(Epoch, Range<u64>)>,
    /// Those that were not counted. Left to others, such scraps would cost a jump each.
    missed: VecDeque<Range<u64>>,
    /// How often each of those has been computed, by its first id.
    tries: BTreeMap<u64, u8>,
}

impl Pass {
    /// `None` if the data set is too small.
    pub fn new(count: u64, target: Samples) -> Option<Self> {
        let pass = Self {
            count,
            target,
            unused: BTreeMap::from([(0, count)]),
            track: None,
            own: None,
            sealed: None,
            counted: VecDeque::new(),
            unsealed: Vec::new(),
            missed: VecDeque::new(),
            tries: BTreeMap::new(),
        };
        pass.with_target(target)
    }

    /// `None` if the data set is too small for this target.
    pub fn with_target(self, target: Samples) -> Option<Self> {
        (self.count / FEWEST_TARGETS >= target.0).then_some(Self { target, ..self })
    }

    /// A pass ends when no more rows than this are unused.
    pub fn spare(&self) -> u64 {
        (SPARE_TARGETS * self.target.0).max(self.count / SPARE_ONE_IN)
    }

    pub fn draw(&mut self, count: u64, rng: &mut ChaCha8Rng) -> Batch {
        let mut batch = Batch::new();
        while let Some(ids) = self.missed.pop_front_if(|_| len(&batch) < count) {
            let end = ids.end.min(ids.start + count - len(&batch));
            batch.push(ids.start..end);
            if end < ids.end {
                self.tries.insert(end, self.tries.get(&ids.start).copied().unwrap_or(0));
                self.missed.push_front(end..ids.end);
            }
        }
        while len(&batch) < count {
            let Some((track, end)) = self.track.clone().and_then(|it| Some((it.clone(), self.unused_end(it.end)?)))
            else {
                self.jump(&batch, rng);
                continue;
            };
            let ids = track.end..end.min(track.end + count - len(&batch));
            self.track = Some(track.start..ids.end);
            self.strike(&ids, 0);
            batch.push(ids);
        }
        batch
    }

    /// The end of the unused stretch that has this id.
    pub fn unused_end(&self, id: u64) -> Option<u64> {
        self.unused.range(..=id).next_back().map(|(_, &end)| end).filter(|&end| id < end)
    }

    /// Goes to any unused id, in the next pass if this one is over. `drawn` is the batch so far.
    fn jump(&mut self, drawn: &Batch, rng: &mut ChaCha8Rng) {
        let left = |pass: &Self| pass.unused.iter().map(|(start, end)| end - start).sum::<u64>();
        if left(self) <= self.spare() {
            (self.unused, self.missed, self.tries) = (BTreeMap::from([(0, self.count)]), [].into(), [].into());
            self.counted.clear();
            drawn.iter().for_each(|ids| self.strike(ids, 0));
        }
        let mut along = rng.random_range(0..left(self));
        for (start, end) in &self.unused {
            if along < end - start {
                self.track = Some(start + along..start + along);
                return;
            }
            along -= end - start;
        }
    }

    /// Takes these ids from the unused, and with them any stretch of under `scrap` that this leaves before them.
    fn strike(&mut self, ids: &Range<u64>, scrap: u64) {
        let touched = self.unused.range(..ids.end).rev().take_while(|(_, end)| ids.start < **end);
        for (start, end) in Vec::from_iter(touched.map(|(start, end)| (*start, *end))) {
            self.unused.remove(&start);
            if start + scrap.max(1) <= ids.start {
                self.unused.insert(start, ids.start);
            }
            if ids.end < end {
                self.unused.insert(ids.end, end);
            }
        }
    }

    pub fn on_computed(&mut self, tag: Epoch, batch: &[Range<u64>]) {
        for ids in batch.iter().cloned() {
            match Some(tag) > self.sealed {
                true => self.unsealed.push((tag, ids)),
                false => self.miss(ids),
            }
        }
    }

    /// Has these drawn again next.
    pub fn miss(&mut self, ids: Range<u64>) {
        let tries = self.tries.remove(&ids.start).unwrap_or(0) + 1;
        if tries < MAX_TRIES {
            self.tries.insert(ids.start, tries);
            self.missed.push_back(ids);
        }
    }

    pub fn on_sealed(&mut self, seal: &Seal) {
        if Some(seal.epoch) <= self.sealed {
            return;
        }
        self.sealed = Some(seal.epoch);
        let steps_before = seal.closed - u64::from(seal.update.is_some());
        while let Some((_, ids)) = self.counted.pop_back_if(|(step, _)| *step > steps_before) {
            self.strike(&ids, 0);
            self.unused.insert(ids.start, ids.end);
        }
        let mut counted = BTreeMap::new();
        for contribution in seal.update.iter().flat_map(|update| update.contributions()) {
            for ids in contribution.spans.iter().map(|span| &span.samples) {
                // A gap in a peer's track is of batches that it has left out, or will compute again.
                self.strike(ids, contribution.samples().0);
                counted.insert(ids.start, ids.end);
                // A stream's ids are no rows.
                self.counted.extend((ids.end <= self.count).then(|| (seal.closed, ids.clone())));
                if Some(contribution.contributor) != self.own {
                    self.track.take_if(|track| track.start < ids.end && ids.start <= track.end);
                }
            }
        }
        self.counted.drain(..self.counted.len().saturating_sub(MOST_COUNTED));
        let is_counted = |id: u64| counted.range(..=id).next_back().is_some_and(|(_, &end)| id < end);
        self.tries.retain(|&first, _| !is_counted(first));
        for (tag, ids) in Vec::from_iter(self.unsealed.extract_if(.., |(tag, _)| *tag <= seal.epoch)) {
            if tag == seal.epoch && !is_counted(ids.start) && !is_counted(ids.end - 1) {
                self.miss(ids);
            }
        }
    }
}

fn len(batch: &Batch) -> u64 {
    batch.iter().map(|ids| ids.end - ids.start).sum()
}
