//! A journal: a stored state, its *base*, and every update since. With it a blackout costs one epoch at most.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Stage;

use super::resume::has_fresh_head;
use super::{Checkpoints, Condition, Stored};
use crate::replica::{Held, is_in_reach, reach};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::anchor::{AnchorId, Tier};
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
/// The journals of so many branches that a holder has left are kept until the voters have decided against them,
/// or its disk is full.
const MIN_LEFT_BRANCHES: usize = 2;
/// Up to so many are, if its user allows that and the disk has room to spare.
const MAX_LEFT_BRANCHES: usize = 32;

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
    /// The anchor under which the journal of a branch that this peer has left was last kept, while one is.
    kept_under: Option<AnchorId>,
    /// Whether the last state was stored while a file could not be opened, so that the peer chose its branch without that.
    is_blind: bool,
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
        self.bytes_of(cx, |update| Some(update) > base)
    }

    pub fn bytes_of(&self, cx: &Context, which: impl Fn(Rank) -> bool) -> u64 {
        let chosen = self.updates.iter().filter(|(rank, entry)| which(**rank) && entry.seal.update.is_some());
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

    /// The states from which the disk may lead beyond `floor` in `tip`'s history. What was found at the start counts too,
    /// since epochs may have been backed on its word in an earlier life. Those before the newest that is verified do not.
    pub(super) fn bases_beyond(&self, floor: Rank, tip: &Seal) -> Vec<Rank> {
        let is_ours = |seal: &Seal| tip.has_behind_it(seal.rank());
        let ours = || self.stored.iter().filter(|(_, it)| self.is_base_of(&it.seal, tip));
        let verified = ours().rfind(|(_, it)| it.condition == Condition::Verified).map(|(rank, _)| rank);
        let end = |base| self.journal.after(base).filter(|seal| is_ours(seal)).last().unwrap_or(base).rank();
        let bases = ours().filter(|(rank, it)| Some(*rank) >= verified && end(&it.seal) > floor);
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

    /// Closes a gap once the disk is idle. The next epoch would too, but none may come, and until then this one is not backed.
    pub(super) fn mend_journal(&mut self, cx: &mut Context, held: &Held) {
        let is_idle = !self.is_writing() && self.journal.backlog().next().is_none();
        if self.journal.end.is_none() && is_idle && self.disk_failed_at.is_none_or(|at| cx.since(at) >= MEND_AFTER) {
            self.rebase(cx, held);
        }
    }

    /// Stores a state whole, unless the next checkpoint needs that room.
    pub(super) fn rebase(&mut self, cx: &mut Context, held: &Held) {
        if self.stored.contains_key(&held.seal.rank()) || !self.would_fill_disk(cx, &held.seal, false) {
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
        let (seal, checkpoint) = (self.stored[&rank].seal.clone(), self.stored[&rank].checkpoint);
        if self.journal.base.is_none_or(|base| base != rank && !self.journal.after(&seal).any(|it| it.rank() == base)) {
            return;
        }
        self.journal.is_blind = self.checks.unlisted.is_some();
        self.delete_replaced(cx, &seal, checkpoint, self.left_branches(cx, &seal), |_| false);
        self.note_journaled(cx, &seal);
    }

    /// Deletes the journals of left branches as soon as an anchor allows, or the disk is full.
    pub(super) fn review_left_branches(&mut self, cx: &mut Context, tip: &Seal, is_full: bool) {
        if self.is_reading() {
            return;
        }
        self.journal.is_blind &= !has_fresh_head(cx, tip);
        if is_full && !self.is_writing() && !self.journal.is_blind {
            self.keep_one_journal(cx, tip);
        }
        if self.journal.kept_under.is_none_or(|anchor| anchor == cx.anchors.id()) || !has_fresh_head(cx, tip) {
            return;
        }
        let base =
            self.journal.base.and_then(|base| self.stored.get(&base)).filter(|it| self.is_base_of(&it.seal, tip));
        if let Some(base) = base.filter(|base| base.condition == Condition::Verified) {
            let (seal, checkpoint) = (base.seal.clone(), base.checkpoint);
            // The base is mostly older than the head, and would rule nothing out.
            self.delete_replaced(cx, &seal, checkpoint, self.left_branches(cx, tip), |_| false);
        }
    }

    /// Gives up every branch but the best on the disk. No anchor is waited for, since the quorum may need this peer's seat.
    fn keep_one_journal(&mut self, cx: &mut Context, tip: &Seal) {
        let ways = || {
            let bases = self.stored.values();
            bases.flat_map(|base| self.journal.after(&base.seal).chain([&base.seal]).map(move |end| (base, end)))
        };
        let worth = |&(base, end): &(&Stored, &Seal)| (cx.anchors.merit(end), base.seal.rank());
        let Some(best) = ways().max_by_key(worth) else { return };
        // A journal that has fallen behind the anchors ranks no higher than a branch that they have decided against.
        let is_beaten = cx.anchors.tier(tip) > cx.anchors.tier(best.1);
        let ours = ways().filter(|(_, end)| is_beaten && tip.has_behind_it(end.rank()) && are_apart(end, best.1));
        let ours = ours.max_by_key(worth);
        let (base, end) = ours.unwrap_or(best);
        if base.condition != Condition::Verified || !ways().any(|(_, other)| are_apart(end, other)) {
            return;
        }
        let kept = Vec::from_iter(self.journal.after(&base.seal).chain([&base.seal]).map(|seal| seal.rank()));
        let (limit, end, checkpoint) = (if ours.is_some() { tip } else { end }.clone(), end.rank(), base.checkpoint);
        let stays = |it: Rank| kept.contains(&it) || it > end && limit.has_behind_it(it);
        self.delete_replaced(cx, &limit, checkpoint, Vec::new(), stays);
        if let Some(base) = self.journal.base.filter(|base| !self.stored.contains_key(base)) {
            self.journal.on_lost(base);
        }
    }

    /// The states and updates that lead to the ends of other branches than `ours`. Epochs may have been backed there on this
    /// disk's word, by anchors that this peer has missed. Only a fresh anchor for `ours` and against them rules that out.
    pub(super) fn left_branches(&self, cx: &Context, ours: &Seal) -> Vec<Rank> {
        let bases = self.stored.values().filter(|it| !matches!(it.condition, Condition::Writing(_))).map(|it| &it.seal);
        let ends = bases.flat_map(|base| self.journal.after(base).chain([base]).map(move |end| (base, end)));
        let ways = Vec::from_iter(ends.filter(|(_, end)| are_apart(ours, end)));
        let is_last = |end: &Seal| !ways.iter().any(|(_, it)| it.epoch > end.epoch && it.has_behind_it(end.rank()));
        let is_ruled_out = |end: &Seal| {
            cx.anchors.tier(end) == Tier::BelowFloor || has_fresh_head(cx, ours) && cx.anchors.lacks_head(end)
        };
        let mut ends =
            Vec::from_iter(ways.iter().map(|&(_, end)| end).filter(|end| !is_ruled_out(end) && is_last(end)));
        // A peer leaves a branch for a longer one. So the shortest are those that it was on when it last heard of a quorum.
        ends.sort_by_key(|end| (Reverse(cx.anchors.tier(end)), end.rank()));
        ends.dedup_by_key(|end| end.rank());
        ends.truncate(self.left_branches_allowed(cx, ends.len()));
        let kept = ways.iter().filter(|(_, end)| ends.iter().any(|it| it.rank() == end.rank()));
        kept.flat_map(|&(base, end)| self.journal.between(base, end).into_iter().chain([base]))
            .map(|seal| seal.rank())
            .collect()
    }

    /// How many it keeps of the journals of `left` branches.
    fn left_branches_allowed(&self, cx: &Context, left: usize) -> usize {
        let branch_bytes = self.file_bytes(cx) + cx.charter.longest_journal() * cx.charter.bytes(Stage::Update);
        let further =
            (self.unused_history_bytes(cx) / branch_bytes).min((MAX_LEFT_BRANCHES - MIN_LEFT_BRANCHES) as u64);
        let fitting = left.saturating_sub(usize::from(!self.can_spare(cx, branch_bytes)));
        fitting.clamp(MIN_LEFT_BRANCHES, MIN_LEFT_BRANCHES + further as usize)
    }

    /// Deletes what is no better than `seal`, but for what is guarded, is on a `left` branch or `stays`.
    fn delete_replaced(
        &mut self,
        cx: &mut Context,
        seal: &Seal,
        checkpoint: bool,
        left: Vec<Rank>,
        stays: impl Fn(Rank) -> bool,
    ) {
        self.journal.kept_under = (!left.is_empty()).then(|| cx.anchors.id());
        let merit = |cx: &Context, seal: &Seal| cx.anchors.merit(seal);
        // A file that cannot be opened may join the older ones up to a head that this peer has yet to hear of.
        let unlisted = self.checks.unlisted.filter(|_| !has_fresh_head(cx, seal));
        let is_guarded =
            |it: &Rank| self.may_have_been_saved(*it) || Some(it.epoch) < unlisted || left.contains(it) || stays(*it);
        let guarded: Vec<Rank> = self.stored.keys().copied().filter(is_guarded).collect();
        let found = self.journal.updates.iter().filter(|(_, it)| it.was_found && unlisted.is_some());
        let kept: Vec<Rank> = found.map(|(&rank, _)| rank).chain(left).collect();
        let records = self.records.clone();
        self.delete(cx, |cx, old| {
            old.is_replaced_by_later(checkpoint, &records)
                && !guarded.contains(&old.seal.rank())
                && merit(cx, &old.seal) < merit(cx, seal)
        });
        let is_kept = |update: Rank| kept.contains(&update) || stays(update);
        // Peers that are away need the last updates before a base as much as those after it.
        let serves = self.journals_for_itself(cx);
        self.journal.delete(cx, |cx, update| {
            !is_kept(update.rank())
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

fn are_apart(one: &Seal, other: &Seal) -> bool {
    !one.has_behind_it(other.rank()) && !other.has_behind_it(one.rank())
}
