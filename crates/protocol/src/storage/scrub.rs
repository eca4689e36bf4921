//! Finding out whether the stored states are still there and sound, and trying again those that could not be read.
//!
//! A state is given up only when it is known to be gone or damaged. One that is merely unreadable does not count as held,
//! is not deleted, and is read again after a pause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Checkpoints, Condition, DISK_DOUBTED_FOR, Stored, check_found};
use crate::replica::reach;
use crate::runtime::context::Context;
use crate::types::branch::Rank;
use crate::types::ids::{BytesPerSecond, Epoch};
use crate::types::payload::Payload;
use crate::types::seal::{Seal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::wire::action::{JobId, Work};
use crate::wire::start::StoredState;

/// The states on the disk are listed this often, so that one that was removed soon stops counting.
pub(super) const LIST_EVERY: Duration = ms(2000);
/// Those that count are read through at this average pace, and no oftener than this, so that rot is found.
const REREAD_PACE: BytesPerSecond = BytesPerSecond(1_000_000);
const MIN_REREAD_GAP: Duration = ms(20_000);
/// The pause after a first failed read. Each further one doubles it, up to the gap between two rereadings.
const FIRST_PAUSE: Duration = ms(500);
/// A file that a replay needs is taken for gone once about so many reads have not found it, in 15 to 30 s.
const MAX_MISSES: u32 = 6;
/// So many states whose files have gone are looked out for.
const MAX_MISSING: usize = 32;

/// When a file is next to be read, and how many reads of it in a row have failed.
#[derive(Clone, Copy, Default)]
pub(super) struct Retry {
    due: Time,
    failures: u32,
    /// The reads that have not found it are counted apart, so that failed ones do not use up its time.
    misses: u32,
}

impl Retry {
    pub fn fail(&mut self, cx: &Context) {
        self.due = cx.now + pause_after(cx, self.failures);
        self.failures = self.failures.saturating_add(1);
    }

    pub fn miss(&mut self, cx: &Context) {
        self.due = cx.now + pause_after(cx, self.misses);
        self.misses = self.misses.saturating_add(1);
    }

    pub fn has_failed(self) -> bool {
        self.failures > 0 || self.misses > 0
    }

    /// Whether a file that was not found is still to be waited for.
    pub fn may_be_back(self) -> bool {
        self.misses < MAX_MISSES
    }

    pub fn is_due(self, cx: &Context) -> bool {
        cx.now >= self.due
    }
}

#[derive(Default)]
pub(super) struct Checks {
    listing: Option<JobId>,
    listed_at: Time,
    /// Whether a listing has ended in this life. With it comes word of the disk's room.
    pub has_listed: bool,
    reread_at: Option<Time>,
    /// The states that are to be read again.
    doubted: BTreeMap<Rank, Retry>,
    /// The states that are being written over an earlier file, which a failed write leaves in place, and whether that
    /// file is a checkpoint.
    pub rewritten: BTreeMap<Rank, bool>,
    /// The states whose files were not found. Their disk may be about to be plugged in again.
    missing: BTreeMap<Rank, Stored>,
    /// See [`Start::unreadable`](crate::Start::unreadable).
    pub unlisted: Option<Epoch>,
}

impl Checks {
    pub fn retry_of(&self, rank: Rank) -> Retry {
        self.doubted.get(&rank).copied().unwrap_or_default()
    }

    /// What it needs read from the disk.
    pub fn wants(&self, cx: &Context) -> Option<Rank> {
        self.doubted.iter().rfind(|(_, retry)| retry.is_due(cx)).map(|(&rank, _)| rank)
    }

    /// A state has just been read through, or is being written anew.
    pub fn clear(&mut self, rank: Rank) {
        self.doubted.remove(&rank);
    }

    /// Only a write that has succeeded ends the lookout. One to a disk that is unplugged fails.
    pub fn on_written(&mut self, rank: Rank) {
        self.missing.remove(&rank);
    }

    pub fn look_out_for(&mut self, missing: Stored) {
        self.missing.insert(missing.seal.rank(), Stored { condition: Condition::Unread, ..missing });
        if self.missing.len() > MAX_MISSING {
            self.missing.pop_first();
        }
    }
}

fn pause_after(cx: &Context, earlier_tries: u32) -> Duration {
    FIRST_PAUSE.saturating_mul(2u32.saturating_pow(earlier_tries)).min(reread_gap(cx))
}

fn reread_gap(cx: &Context) -> Duration {
    REREAD_PACE.time_for(cx.charter.state_bytes()).max(MIN_REREAD_GAP)
}

impl Checkpoints {
    pub(super) fn advance_checks(&mut self, cx: &mut Context, tip: &Seal) {
        if cx.now - *self.checks.reread_at.get_or_insert(cx.now) >= reread_gap(cx) {
            self.checks.reread_at = Some(cx.now);
            for rank in self.listed(cx, tip).into_iter().map(|it| it.rank).chain(self.journal.base()) {
                self.checks.doubted.entry(rank).or_default();
            }
        }
        // A listing may wait behind a state that is read or written, but not for this long unless the disk hangs.
        if self.checks.listing.is_some() && cx.since(self.checks.listed_at) > DISK_DOUBTED_FOR + reread_gap(cx) {
            self.disk_failed_at = Some(cx.now);
            for stored in self.stored.values_mut().filter(|stored| stored.is_held(&self.records)) {
                stored.condition = Condition::Unread;
            }
        }
        let is_written = |stored: &Stored| !matches!(stored.condition, Condition::Writing(_));
        self.checks.doubted.retain(|rank, _| self.stored.get(rank).is_some_and(is_written));
        let is_needed = reach(cx) > 0
            || self.checks.unlisted.is_some()
            || !self.checks.missing.is_empty()
            || self.journal.base().is_some()
            || self.set_aside().next().is_some()
            || self.stored.values().any(|stored| stored.checkpoint || self.wear.was_full);
        if is_needed && self.checks.listing.is_none() && cx.now - self.checks.listed_at >= LIST_EVERY {
            (self.checks.listing, self.checks.listed_at) = (Some(cx.run(Work::List)), cx.now);
            self.room.deleted.clear();
        }
    }

    /// Takes a job's result if the job is the listing. A state that is not in it stops counting, until a read decides.
    pub(super) fn on_listed(&mut self, cx: &Context, job: JobId, output: Option<&[Payload]>) {
        let Some(listed) = self.checks.listing.take_if(|ours| *ours == job).and(output) else { return };
        let listed = BTreeSet::from_iter(listed.iter().map(|it| it.hash()));
        self.measure_room(cx, &listed);
        self.checks.has_listed = true;
        let is_writing = |rank| self.stored.get(&rank).is_some_and(|it| matches!(it.condition, Condition::Writing(_)));
        let is_back = |rank: Rank| !is_writing(rank) && listed.contains(&rank.seal);
        for (rank, back) in Vec::from_iter(self.checks.missing.extract_if(.., |&rank, _| is_back(rank))) {
            self.stored.entry(rank).or_insert(back);
            // A copy that is being fetched goes on until this one has been read.
            self.checks.doubted.entry(rank).or_default().fail(cx);
        }
        for (&rank, stored) in &mut self.stored {
            if !matches!(stored.condition, Condition::Writing(_)) && !listed.contains(&rank.seal) {
                stored.condition = Condition::Unread;
                self.checks.doubted.entry(rank).or_default();
            }
        }
    }

    /// Takes what a [`Work::Load`] gave, which was not the state that its seal names.
    pub fn on_bad_read(&mut self, cx: &mut Context, rank: Rank, output: Option<&[Payload]>) {
        // The peer would go on from an older state before a listing showed that this one is back.
        let is_awaited = self.is_reading() && self.checks.retry_of(rank).may_be_back();
        let note = if output.is_some() { Retry::miss } else { Retry::fail };
        let output = output.filter(|chunks| !(chunks.is_empty() && is_awaited));
        // A file that is being written anew is no longer the one that was read.
        let Some(stored) = self.stored.get_mut(&rank).filter(|it| !matches!(it.condition, Condition::Writing(_)))
        else {
            return;
        };
        match output {
            None => {
                stored.condition = Condition::Unread;
                note(self.checks.doubted.entry(rank).or_default(), cx);
                self.disk_failed_at = Some(cx.now);
            }
            Some(chunks) => self.discard_damaged(cx, rank, !chunks.is_empty()),
        }
    }

    /// See [`Event::Reread`](crate::Event::Reread).
    pub fn on_reread(
        &mut self,
        cx: &mut Context,
        states: Vec<StoredState>,
        updates: Vec<UncheckedSeal>,
        unreadable: Option<Epoch>,
    ) {
        for StoredState { seal, checkpoint } in states {
            if let Some(seal) = check_found(cx, seal) {
                self.stored.entry(seal.rank()).or_insert(Stored {
                    seal: seal.into(),
                    checkpoint,
                    condition: Condition::Unread,
                });
            }
        }
        self.journal.add_found(updates.into_iter().filter_map(|seal| check_found(cx, seal)));
        self.checks.unlisted = unreadable;
        self.resume.look_again();
        cx.wake_soon();
    }
}
