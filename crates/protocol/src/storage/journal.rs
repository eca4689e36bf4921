//! A journal: a stored state, its *base*, and every update since. It makes a restart cheap, and is no promise.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Stage;

use super::resume::has_fresh_head;
use super::{Checkpoints, Condition};
use crate::replica::{Held, is_in_reach, reach};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::branch::Rank;
use crate::types::seal::Seal;
use crate::types::time::Time;
use crate::types::timing::work_patience;
use crate::wire::action::{Action, JobId, Work};
use crate::wire::note::Note;

/// A disk that has so many still to write has fallen behind.
const MAX_BACKLOG: usize = 3;
/// A gap in the journal is closed no sooner than this after a write has failed or was left out.
const MEND_AFTER: Duration = Duration::from_secs(10);

struct Entry {
    seal: Seal,
    /// The job that is writing it, and since when.
    writing: Option<(JobId, Time)>,
    /// Whether it was on the disk at the start, and so may be damaged.
    was_found: bool,
}

#[derive(Default)]
pub(super) struct Journal {
    updates: BTreeMap<Rank, Entry>,
    /// The newest base, which may still be being written.
    base: Option<Rank>,
    /// The seal up to which it is written or being written without a gap.
    end: Option<Rank>,
    /// How long the last update to be synced took.
    took: Duration,
    /// Whether the base before the newest is kept until a quorum has backed the newest.
    has_spare_base: bool,
}

impl Journal {
    pub fn of(found: impl Iterator<Item = Seal>) -> Self {
        let mut journal = Self::default();
        journal.add_found(found);
        journal
    }

    #[cfg(test)]
    pub fn written(seals: impl Iterator<Item = Seal>) -> Self {
        let updates = seals.map(|seal| (seal.rank(), Entry { seal, writing: None, was_found: false }));
        Self { updates: updates.collect(), ..Self::default() }
    }

    pub fn add_found(&mut self, found: impl Iterator<Item = Seal>) {
        for seal in found {
            self.updates.entry(seal.rank()).or_insert(Entry { seal, writing: None, was_found: true });
        }
    }

    pub fn base(&self) -> Option<Rank> {
        self.base
    }

    pub fn has(&self, update: Rank) -> bool {
        self.updates.contains_key(&update)
    }

    pub fn ranks(&self) -> impl Iterator<Item = Rank> {
        self.updates.keys().copied()
    }

    /// About how much room the updates take that are later than `base`.
    pub fn bytes_after(&self, cx: &Context, base: Option<Rank>) -> u64 {
        let chosen = self.updates.iter().filter(|(rank, entry)| Some(**rank) > base && entry.seal.update.is_some());
        chosen.count() as u64 * cx.charter.bytes(Stage::Update)
    }

    /// Whether `seal`'s update would go on from its end.
    pub fn leads_up_to(&self, seal: &Seal) -> bool {
        self.end.is_some_and(|end| end.seal == seal.parent)
    }

    /// Those of the updates that are on the disk, oldest first.
    pub fn synced_seals(&self) -> impl Iterator<Item = &Seal> {
        self.updates.values().filter(|entry| entry.writing.is_none()).map(|entry| &entry.seal)
    }

    /// The synced updates that follow from `base` without a gap, on every branch, each after its parent.
    pub fn after<'a>(&'a self, base: &'a Seal) -> impl Iterator<Item = &'a Seal> {
        self.reached(base, |_| true)
    }

    /// The same, as far as they were written in this life.
    fn sound_after<'a>(&'a self, base: &'a Seal) -> impl Iterator<Item = &'a Seal> {
        self.reached(base, |entry| !entry.was_found)
    }

    fn reached<'a>(&'a self, base: &'a Seal, will_do: fn(&Entry) -> bool) -> impl Iterator<Item = &'a Seal> {
        let mut epochs = BTreeMap::from([(base.hash(), base.epoch)]);
        let synced = self.updates.values().filter(move |entry| entry.writing.is_none() && will_do(entry));
        synced.map(|entry| &entry.seal).filter(move |seal| {
            let follows = epochs.get(&seal.parent).is_some_and(|&parent| seal.epoch > parent);
            epochs.extend(follows.then(|| (seal.hash(), seal.epoch)));
            follows
        })
    }

    /// Those that lead from `base` to `end`, in order.
    pub fn between<'a>(&'a self, base: &'a Seal, end: &Seal) -> VecDeque<&'a Seal> {
        let mut way: VecDeque<&Seal> = VecDeque::new();
        for seal in Vec::from_iter(self.after(base)).into_iter().rev() {
            if seal.hash() == way.front().map_or(end.hash(), |child| child.parent) {
                way.push_front(seal);
            }
        }
        way
    }

    /// Has the next update follow `end`, if all from `base` to there were written in this life.
    pub fn go_on_from(&mut self, base: &Seal, end: &Seal) {
        if self.sound_after(base).chain([base]).any(|seal| seal.hash() == end.hash()) {
            (self.base, self.end) = (Some(base.rank()), Some(end.rank()));
        }
    }

    /// A stored state turns out not to be there.
    pub fn on_lost(&mut self, state: Rank) {
        if self.base == Some(state) {
            (self.base, self.end) = (None, None);
        }
    }

    pub fn delete(&mut self, cx: &mut Context, which: impl Fn(&Context, &Seal) -> bool) {
        let spent: Vec<Rank> = self.updates.extract_if(.., |_, entry| which(cx, &entry.seal)).map(|it| it.0).collect();
        spent.into_iter().for_each(|rank| cx.act(Action::DeleteUpdate(rank.seal)));
    }

    pub fn clear(&mut self, cx: &mut Context) {
        self.delete(cx, |_, _| true);
        (self.base, self.end) = (None, None);
    }

    /// Does without an update that could not be replayed. Its file may be sound, and is left for the next start.
    pub fn forget(&mut self, update: Rank) {
        self.updates.remove(&update);
    }

    fn backlog(&self) -> impl Iterator<Item = Time> {
        self.updates.values().filter_map(|entry| entry.writing).map(|(_, since)| since)
    }
}

impl Checkpoints {
    /// How long a holder's update has been waiting to be synced, if one is, and not for far too long even for this disk.
    pub fn syncing_for(&self, cx: &Context) -> Option<Duration> {
        if reach(cx) > 0 && self.holder(cx.me.id).is_none() {
            return None;
        }
        let limit = work_patience(cx.charter.bytes(Stage::Update)).max(2 * self.journal.took);
        self.journal.backlog().min().map(|since| cx.since(since)).filter(|&time| time <= limit)
    }

    /// Whether `base` is in `tip`'s history. If the lineage has forgotten its branch, an update since shows that.
    fn is_base_of(&self, base: &Seal, tip: &Seal) -> bool {
        std::iter::once(base).chain(self.journal.after(base)).any(|seal| tip.has_behind_it(seal.rank()))
    }

    /// How much of `tip`'s history the disk could bring back after a blackout.
    pub fn synced(&self, tip: &Seal) -> Option<Rank> {
        let is_ours = |seal: &Seal| tip.has_behind_it(seal.rank());
        let base = &self
            .stored
            .values()
            .rfind(|it| it.condition == Condition::Verified && self.is_base_of(&it.seal, tip))?
            .seal;
        let end = self.journal.sound_after(base).filter(|seal| is_ours(seal)).last().unwrap_or(base);
        Some(end.rank())
    }

    /// The states from which the disk may lead beyond `floor` in `tip`'s history. What was found at the start counts too.
    /// Those before the newest that is verified do not.
    pub(super) fn bases_beyond(&self, floor: Rank, tip: &Seal) -> Vec<Rank> {
        let is_ours = |seal: &Seal| tip.has_behind_it(seal.rank());
        let mut ours = self.stored.iter().filter(|(_, it)| self.is_base_of(&it.seal, tip));
        let verified = ours.rfind(|(_, it)| it.condition == Condition::Verified).map(|(rank, _)| rank);
        let end = |base| self.journal.after(base).filter(|seal| is_ours(seal)).last().unwrap_or(base).rank();
        let later = self.stored.iter().filter(|(rank, _)| Some(*rank) >= verified);
        let bases = later.filter(|(_, it)| self.is_base_of(&it.seal, tip) && end(&it.seal) > floor);
        bases.map(|(&rank, _)| rank).collect()
    }

    /// Syncs a holder's new state: as an update if it has the one before, and whole if not or if it `is_stored` anyway.
    /// After the `longest` run of updates it stores both.
    pub(super) fn journal(
        &mut self,
        cx: &mut Context,
        held: &Held,
        is_stored: bool,
        longest: u64,
        exchange: &Exchange,
    ) {
        // One that is stuck must fall behind another disk before it may delete its journal.
        let is_cramped = self.is_cramped(cx) || self.is_stuck(cx);
        let (journal, seal) = (&mut self.journal, &held.seal);
        if journal.end == Some(seal.rank()) {
            return;
        }
        if journal.backlog().count() >= MAX_BACKLOG {
            journal.end = None;
            return self.disk_failed_at = Some(cx.now);
        }
        let update = seal.update_root().map_or(Some(Arc::from([])), |root| exchange.whole(root).cloned());
        let update = update.filter(|_| journal.leads_up_to(seal) && !is_cramped);
        journal.end = update.map(|update| {
            let job = cx.run(Work::StoreUpdate { seal: seal.clone(), update });
            journal
                .updates
                .insert(seal.rank(), Entry { seal: seal.clone(), writing: Some((job, cx.now)), was_found: false });
            seal.rank()
        });
        let is_long = journal.updates.range(journal.base.unwrap_or_default()..).count() as u64 > longest;
        // Each state that waits to be written stays in memory.
        if is_stored || (journal.end.is_none() || is_long) && !self.is_writing() {
            self.rebase(cx, held);
        }
    }

    /// Closes a gap once the disk is idle. The next epoch would too, but none may come.
    pub(super) fn mend_journal(&mut self, cx: &mut Context, held: &Held) {
        let is_idle = !self.is_writing() && self.journal.backlog().next().is_none();
        if self.journal.end.is_none() && is_idle && self.disk_failed_at.is_none_or(|at| cx.since(at) >= MEND_AFTER) {
            self.rebase(cx, held);
        }
    }

    /// Stores a state whole, unless the next checkpoint needs that room.
    pub(super) fn rebase(&mut self, cx: &mut Context, held: &Held) {
        if self.stored.contains_key(&held.seal.rank()) || !self.would_fill_disk(cx, false) {
            self.store_base(cx, held);
        }
    }

    /// Stores a state whole. What it replaces is deleted once it is synced.
    pub(super) fn store_base(&mut self, cx: &mut Context, held: &Held) {
        let rank = held.seal.rank();
        self.store(cx, &held.seal, &held.state, false);
        (self.journal.base, self.journal.end) = (Some(rank), Some(rank));
        if self.stored[&rank].condition == Condition::Verified {
            self.on_state_stored(cx, rank);
        }
    }

    /// Deletes what a state that is now synced has made useless, unless that may be called saved.
    pub(super) fn on_state_stored(&mut self, cx: &mut Context, rank: Rank) {
        let seal = self.stored[&rank].seal.clone();
        if self.journal.base.is_none_or(|base| base != rank && !self.journal.after(&seal).any(|it| it.rank() == base)) {
            return;
        }
        // Its branch may yet lose, and the peer would then rewind from the base before.
        let before = self.base_before(&seal).filter(|_| self.journals_for_itself(cx));
        self.journal.has_spare_base = before.is_some();
        self.delete_replaced(cx, before.unwrap_or(rank));
        self.note_journaled(cx, &seal);
    }

    /// The newest state from which the journal leads to `seal`, but its own.
    fn base_before(&self, seal: &Seal) -> Option<Rank> {
        let mut parent = seal.parent;
        let mut earlier = Vec::from_iter(self.journal.synced_seals().filter(|it| it.rank() < seal.rank()));
        loop {
            if let Some(base) = self.on_disk().rfind(|rank| rank.seal == parent) {
                return Some(base);
            }
            parent = std::iter::from_fn(|| earlier.pop()).find(|update| update.hash() == parent)?.parent;
        }
    }

    /// Deletes the base before the newest, once a quorum has backed that.
    pub(super) fn delete_spare_base(&mut self, cx: &mut Context, tip: &Seal) {
        let backed = cx.anchors.newest().backed;
        let is_backed = |base: Rank| base.epoch <= backed.epoch && tip.has_behind_it(backed) && tip.has_behind_it(base);
        let is_synced = |rank: &Rank| self.stored.get(rank).is_some_and(|it| it.condition == Condition::Verified);
        if let Some(base) = self.journal.base.filter(|it| self.journal.has_spare_base && is_synced(it))
            && (is_backed(base) || !self.journals_for_itself(cx))
        {
            self.journal.has_spare_base = false;
            self.delete_replaced(cx, base);
        }
    }

    /// Deletes what is no better than a stored state, but for what is guarded.
    fn delete_replaced(&mut self, cx: &mut Context, by: Rank) {
        let (seal, checkpoint) = (&self.stored[&by].seal.clone(), self.stored[&by].checkpoint);
        let merit = |cx: &Context, seal: &Seal| cx.anchors.merit(seal);
        // A file that cannot be opened may join the older ones up to a head that this peer has yet to hear of.
        let unlisted = self.checks.unlisted.filter(|_| !has_fresh_head(cx, seal));
        let is_guarded = |it: &Rank| self.may_have_been_saved(*it) || Some(it.epoch) < unlisted;
        let guarded: Vec<Rank> = self.stored.keys().copied().filter(is_guarded).collect();
        let found = self.journal.updates.iter().filter(|(_, it)| it.was_found && unlisted.is_some());
        let kept: Vec<Rank> = found.map(|(&rank, _)| rank).collect();
        let records = self.records.clone();
        self.delete(cx, |cx, old| {
            old.is_replaced_by_later(checkpoint, &records)
                && !guarded.contains(&old.seal.rank())
                && merit(cx, &old.seal) < merit(cx, seal)
        });
        // Peers that are away need the last updates before a base as much as those after it.
        let serves = self.journals_for_itself(cx);
        self.journal.delete(cx, |cx, update| {
            !kept.contains(&update.rank())
                && merit(cx, update) <= merit(cx, seal)
                && !(serves && is_in_reach(reach(cx), update, seal))
        });
    }

    pub(super) fn on_update_stored(&mut self, cx: &mut Context, job: JobId, succeeded: bool) {
        let ours = self.journal.updates.iter_mut().find(|(_, entry)| entry.writing.is_some_and(|it| it.0 == job));
        let Some((&rank, entry)) = ours else { return };
        if !succeeded {
            self.journal.updates.remove(&rank);
            self.journal.end.take_if(|_| self.journal.base < Some(rank));
            return self.disk_failed_at = Some(cx.now);
        }
        self.journal.took = entry.writing.take().map_or(Duration::ZERO, |(_, since)| cx.since(since));
        let mut synced = self.stored.values().filter(|stored| stored.condition == Condition::Verified);
        if let Some(base) = synced.rfind(|base| self.journal.after(&base.seal).any(|it| it.rank() == rank)) {
            self.note_journaled(cx, &base.seal);
        }
    }

    fn note_journaled(&self, cx: &mut Context, base: &Seal) {
        let end = self.journal.sound_after(base).max_by_key(|seal| cx.anchors.merit(seal)).unwrap_or(base);
        cx.note(Note::Journaled { epoch: end.epoch, seal: end.hash() });
    }
}
