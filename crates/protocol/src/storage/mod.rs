//! The states on this peer's disk: the checkpoints that it holds for the swarm, and where it last left off.
//!
//! A voter signs that it holds a checkpoint only while that is synced and verified, and none is deleted before an anchor
//! has three such receipts for another (promise 5). A holder also keeps a [`journal`] of the updates since, from which it
//! can [`resume`], and [`copies`] its checkpoint to those who take the place of holders that have left. It [`checks`]
//! its files for as long as it runs. Where updates are far smaller than the state, every peer keeps such a journal, within a
//! limit on [`wear`], and serves others from this [`archive`].

mod archive;
mod exports;
mod journal;
mod records;
mod relief;
mod repair;
mod reserve;
mod resume;
mod retention;
mod room;
mod scrub;
mod stride;
#[cfg(test)]
mod tests;
mod wear;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use self::archive::Archive;
use self::journal::Journal;
use self::records::Outlook;
use self::repair::Copies;
pub(crate) use self::reserve::Demand;
use self::reserve::Reservation;
use self::resume::Resume;
use self::room::Room;
use self::scrub::Checks;
use self::stride::{MAX_WRITING, NEWEST, STRIDES, Stride};
pub use self::wear::MAX_DAILY_WRITES;
use self::wear::Wear;
use crate::format::checkpoint_record::{Record, Records};
use crate::replica::{Held, Replica, reach};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::anchor::{AnchorId, Voters};
use crate::types::branch::{Checkpoint, HOLDERS_TO_SAVE, Rank};
use crate::types::ids::{Contact, Epoch, RoundId};
use crate::types::payload::{Manifest, Payload};
use crate::types::plan::Plan;
use crate::types::seal::{Foldable, Seal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::wire::action::{Action, JobId, Work};
use crate::wire::note::{Note, Refusal};
use crate::wire::start::StoredState;

/// A peer whose disk has failed or fallen behind is the last to be asked to hold anything for this long.
const DISK_DOUBTED_FOR: Duration = ms(60_000);

#[derive(PartialEq)]
enum Condition {
    /// Found at the start and not yet read, or in doubt since.
    Unread,
    Writing(JobId),
    Verified,
}

struct Stored {
    /// It is folded once a later checkpoint has been saved, since a thousand such may be kept.
    seal: Foldable,
    checkpoint: bool,
    condition: Condition,
}

impl Stored {
    /// Whether it can ever be called saved. That follows from its seal, so every holder knows, even one that is cut off
    /// from the others. Or else the run has halted on it, and a holder that signs for it then has a record.
    fn is_savable(&self, records: &Records) -> bool {
        let record = records.get(&self.seal.hash());
        self.checkpoint && (record.is_some_and(|it| !it.is_reservation()) || has_holders(&self.seal))
    }

    fn is_held(&self, records: &Records) -> bool {
        self.is_savable(records) && self.condition == Condition::Verified
    }

    /// Whether it goes as soon as a later state is stored, which is a `checkpoint` or not.
    fn is_replaced_by_later(&self, checkpoint: bool, records: &Records) -> bool {
        !self.checkpoint || checkpoint && !self.is_savable(records)
    }
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    stored: BTreeMap<Rank, Stored>,
    records: Records,
    loading: Option<(JobId, Rank)>,
    journal: Journal,
    /// The seal with the highest epoch of those that were on the disk at the start, or that it held before its first answer.
    last_found: Option<Seal>,
    resume: Resume,
    copies: Copies,
    reservation: Option<Reservation>,
    checks: Checks,
    stride: Stride,
    wear: Wear,
    archive: Archive,
    /// The holders, and of which round and voters.
    holders: Option<((RoundId, Voters), Vec<Contact>)>,
    /// The last state for which this peer has done its duties as a holder, and the last anchor that it has tidied up for.
    attended: Option<Hash>,
    tidied: AnchorId,
    disk_failed_at: Option<Time>,
    /// The newest checkpoint whose state this peer has had.
    last_due: Option<Seal>,
    /// See [`Start::history_bytes`](crate::Start::history_bytes).
    history_bytes: u64,
    room: Room,
    /// Since when the disk has been full, and under which floor. See [`relief`].
    full_since: Option<(Time, Rank)>,
    /// The states on loan to visitors. They are kept, since the organiser may be about to order a rollback to one.
    pub lent: Vec<Rank>,
    /// The floor that is being voted on. It is not deleted for room, since a slow ballot outlasts many checkpoints.
    pub proposed_floor: Option<Rank>,
    /// Whether the peer has caught up in a lively round on the branch of a fresh anchor, with a seat or without.
    pub is_in_touch: bool,
    /// Whether its vote file has long been unwritable.
    pub cannot_vote: bool,
    /// Whether it has met another log of anchors since its last anchor.
    pub has_conflict: bool,
}

impl Checkpoints {
    pub fn new(cx: &mut Context, found: Vec<StoredState>, updates: Vec<UncheckedSeal>, history_bytes: u64) -> Self {
        let mut stored = BTreeMap::new();
        for StoredState { seal, checkpoint } in found {
            if let Some(seal) = check_found(cx, seal) {
                stored.insert(seal.rank(), Stored { seal: seal.into(), checkpoint, condition: Condition::Unread });
            }
        }
        let updates: Vec<_> = updates.into_iter().filter_map(|seal| check_found(cx, seal)).collect();
        let last_found =
            stored.values().map(|it| it.seal.whole()).chain(&updates).max_by_key(|seal| seal.epoch).cloned();
        let journal = Journal::of(updates.into_iter());
        Self { resume: Resume::new(!stored.is_empty()), stored, journal, last_found, history_bytes, ..Self::default() }
    }

    /// Whether it has found this epoch on a branch that lacks the anchored head, or has lost to `tip`'s.
    pub fn reached_off_branch(&self, cx: &Context, epoch: Epoch, tip: &Seal) -> bool {
        let is_beaten = |seal| tip.epoch < epoch && cx.anchors.merit(seal) < cx.anchors.merit(tip);
        self.last_found.as_ref().is_some_and(|it| it.epoch == epoch && (cx.anchors.lacks_head(it) || is_beaten(it)))
    }

    pub fn is_writing(&self) -> bool {
        self.writes() > 0
    }

    fn writes(&self) -> usize {
        self.stored.values().filter(|stored| matches!(stored.condition, Condition::Writing(_))).count()
    }

    pub fn has_disk_failed(&self, cx: &Context) -> bool {
        self.disk_failed_at.is_some_and(|at| cx.now - at < DISK_DOUBTED_FOR)
    }

    /// Whether it may sign a receipt for a checkpoint. One that was sealed after an order is saved only under that order,
    /// so those who have the order know all that became of it.
    pub fn may_sign_for(&self, cx: &Context, checkpoint: &Checkpoint) -> bool {
        self.holds(checkpoint) && self.stored[&checkpoint.rank].seal.eras.order <= cx.anchors.id().era
    }

    /// Whether it has a checkpoint, synced and verified.
    pub fn holds(&self, checkpoint: &Checkpoint) -> bool {
        self.stored
            .get(&checkpoint.rank)
            .is_some_and(|it| it.is_held(&self.records) && it.seal.state_root() == checkpoint.state)
    }

    /// What goes in the peer info: the newest that is held beyond the floor on `tip`'s history, the floor, and the saved one.
    pub fn listed(&self, cx: &Context, tip: &Seal) -> Vec<Checkpoint> {
        let mut listed = self.newest_and_floor(cx, tip, 1);
        listed.extend(cx.anchors.saved().filter(|saved| self.holds(saved) && !listed.contains(saved)));
        listed
    }

    /// Up to `count` beyond the floor, newest first, and the floor: the few newest, and the newest of each [`stride`].
    pub fn newest_and_floor(&self, cx: &Context, tip: &Seal, count: usize) -> Vec<Checkpoint> {
        let floor = cx.anchors.newest().floor;
        let is_next = |it: &Checkpoint| it.rank > floor.rank && self.may_sign_for(cx, it) && tip.may_be_saved(it);
        let next = || self.stored.values().rev().map(|stored| stored.seal.checkpoint()).filter(is_next);
        let of_stride = |stride| next().find(|it| is_on_stride(&self.stored[&it.rank].seal, stride));
        let mut newest: Vec<Checkpoint> = next().take(NEWEST.min(count)).collect();
        if count > NEWEST {
            newest.extend(STRIDES.into_iter().filter_map(of_stride));
            newest.sort_unstable_by(|a, b| b.cmp(a));
            newest.dedup();
        }
        newest.into_iter().take(count).chain(self.holds(&floor).then_some(floor)).collect()
    }

    /// The seal of a state that is on the disk. Whoever loads it must verify it.
    pub fn seal_of(&self, rank: Rank) -> Option<&Seal> {
        self.written(rank).map(|stored| stored.seal.whole())
    }

    fn written(&self, rank: Rank) -> Option<&Stored> {
        self.stored.get(&rank).filter(|it| !matches!(it.condition, Condition::Writing(_)))
    }

    /// The states on the disk, oldest first, whether or not they have been verified in this life.
    pub fn on_disk(&self) -> impl DoubleEndedIterator<Item = Rank> {
        self.stored.keys().copied().filter(|&rank| self.written(rank).is_some())
    }

    /// Gives up a state that did not read back as its seal says. A holder then stores anew what it has in memory.
    fn discard_damaged(&mut self, cx: &mut Context, rank: Rank, has_file: bool) {
        if let Some(lost) = self.stored.remove(&rank) {
            if lost.checkpoint {
                self.copies.miss(cx.now, &lost.seal);
            }
            self.journal.on_lost(rank);
            self.attended = None;
            cx.refuse(None, Refusal::DamagedState);
            match has_file {
                true => cx.act(Action::Delete(rank.seal)),
                false => self.checks.look_out_for(lost),
            }
        }
    }

    fn store(&mut self, cx: &mut Context, seal: &Seal, state: &Arc<[Payload]>, checkpoint: bool) {
        let will_do = |stored: &Stored| stored.condition != Condition::Unread && (stored.checkpoint || !checkpoint);
        if !self.stored.get(&seal.rank()).is_some_and(will_do) {
            let checkpoint = checkpoint || self.stored.get(&seal.rank()).is_some_and(|stored| stored.checkpoint);
            let job = cx.run(Work::Store { seal: seal.clone(), state: state.clone(), checkpoint });
            let condition = Condition::Writing(job);
            self.stride.on_begun(job);
            if let Some(old) =
                self.stored.insert(seal.rank(), Stored { seal: seal.clone().into(), checkpoint, condition })
            {
                self.checks.rewritten.entry(seal.rank()).or_insert(old.checkpoint);
            }
            self.checks.clear(seal.rank());
        }
    }

    /// Stores the state of a peer that is leaving, so that it has less to catch up if it is soon back. A file of
    /// that very state is written anew, since it may have rotted and this is the last chance to make it good.
    pub fn store_parting(&mut self, cx: &mut Context, held: &Held) {
        if held.seal.epoch.0 > 0 && !self.is_reading() {
            // After a skip, the checkpoint of this state is under an earlier seal.
            let twins = self.stored.values_mut().filter(|it| it.seal.state_root() == held.seal.state_root());
            if let Some(twin) =
                twins.max_by_key(|it| it.checkpoint).filter(|it| !matches!(it.condition, Condition::Writing(_)))
            {
                twin.condition = Condition::Unread;
                let seal = twin.seal.clone();
                self.store(cx, &seal, &held.state, false);
            }
            self.store_base(cx, held);
        }
    }

    /// `plan` is that of the peer's round, or else of its tip. `pinned` is a checkpoint that it has promised to keep.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        plan: &Plan,
        pinned: Option<Checkpoint>,
        exchange: &mut Exchange,
    ) {
        let outlook = Outlook { tip: replica.tip(), plan, pinned, backed: replica.assurance.has_quorum };
        self.review(cx, &outlook);
        let has_new_holders = self.choose_holders(cx, plan);
        let is_holder = self.holder(cx.me.id).is_some();
        // A full disk costs its peer the seat, and the roster perhaps its quorum, until something has been deleted.
        let is_full = replica.mark.is_failing(cx);
        self.wear.was_full |= replica.mark.has_failed();
        if let Some(held) = replica.held().filter(|held| held.seal.epoch.0 > 0 && !self.is_reading()) {
            let is_new = self.attended.replace(held.seal.hash()) != Some(held.seal.hash());
            if !replica.has_announced() && self.last_found.as_ref().is_none_or(|it| it.epoch < held.seal.epoch) {
                self.last_found = Some(held.seal.clone());
            }
            if is_new && held.seal.is_checkpoint() {
                self.last_due = Some(held.seal.clone());
            }
            if is_holder && (is_new || has_new_holders) {
                if is_new && held.seal.is_checkpoint() {
                    self.stride.on_due();
                }
                if replica.assurance.has_quorum && held.seal.is_checkpoint() {
                    self.make_room(cx, &held.seal, pinned);
                }
                self.keep(cx, held, exchange);
            } else if is_holder {
                self.mend_journal(cx, held);
            } else if is_new && self.journals_for_itself(cx) {
                self.keep_for_itself(cx, replica, held, exchange);
            }
        }
        if has_new_holders {
            self.recruit(cx, replica.tip(), plan);
        }
        let is_kept_from_quorum = self.is_in_touch && (is_full || !cx.anchors.voters().have_quorum_in(plan));
        let may_delete = replica.assurance.has_quorum || is_kept_from_quorum;
        if may_delete && std::mem::replace(&mut self.tidied, cx.anchors.id()) != cx.anchors.id() {
            self.delete_superseded(cx, replica.tip(), pinned, is_holder || self.journals_for_itself(cx));
            if is_full || reach(cx) > 0 && self.is_in_touch {
                self.delete_spent_bases(cx);
            }
            let is_old = |it: &&mut Stored| self.records.get(&it.seal.hash()) == Some(&Record::Superseded);
            self.stored.values_mut().filter(is_old).for_each(|it| it.seal.fold());
        }
        self.delete_spare_base(cx, replica.tip());
        self.relieve(cx, replica.tip(), plan);
        self.advance_checks(cx, replica.tip());
        self.plan_resuming(cx, replica);
        if self.loading.is_none() {
            let floor = cx.anchors.newest().floor.rank;
            let floor = cx.anchors.saved().map_or(floor, |saved| saved.rank.min(floor));
            let is_unread = |it: &Stored| it.is_savable(&self.records) && it.condition == Condition::Unread;
            let unread =
                self.stored.range(floor..).rfind(|(rank, it)| is_unread(it) && self.checks.retry_of(**rank).is_due(cx));
            let next = self.resume.wants().or(unread.map(|(&rank, _)| rank)).or(self.copies.wants());
            let next = next.or(self.reserved_unread()).or(self.checks.wants(cx));
            let next = next.and_then(|rank| self.stored.get(&rank));
            self.loading = next.map(|stored| (cx.run(Work::Load(stored.seal.clone())), stored.seal.rank()));
        }
        self.time_reading(cx);
        self.remind(cx, replica, plan);
        self.advance_copies(cx, replica, exchange);
        self.advance_archive(cx, exchange);
        self.review(cx, &outlook);
    }

    /// True if the round or the voters have changed.
    fn choose_holders(&mut self, cx: &Context, plan: &Plan) -> bool {
        let voters = cx.anchors.voters();
        let changed = self.holders.as_ref().is_none_or(|((round, before), _)| *round != plan.id || before != voters);
        if changed {
            let holders = voters.holders(plan).into_iter().map(|info| info.contact).collect();
            self.holders = Some(((plan.id, voters.clone()), holders));
        }
        changed
    }

    /// A holder's duties for each state: to sync it, and to store it if it is a checkpoint.
    fn keep(&mut self, cx: &mut Context, held: &Held, exchange: &Exchange) {
        let seal = &held.seal;
        let is_stored = self.stored.get(&seal.rank()).is_some_and(|stored| stored.checkpoint);
        let has_time =
            is_stored || seal.halt().is_some() || self.writes() < MAX_WRITING && is_on_stride(seal, self.stride.get());
        if seal.is_checkpoint() && (self.stride.get() > 1 || self.stride.is_stuck()) {
            self.disk_failed_at = Some(cx.now);
        }
        let is_checkpoint =
            seal.is_checkpoint() && self.has_room(cx, seal) && has_time && self.is_worth_its_room(cx, seal);
        if is_checkpoint {
            self.store(cx, seal, &held.state, true);
        }
        // A run may halt on a checkpoint that this peer has left out, and no later one will make up for it.
        let is_last = |due: &Seal| {
            seal.halt().is_some()
                && !seal.is_checkpoint()
                && (due.closed, due.state_root()) == (seal.closed, seal.state_root())
        };
        if let Some(due) = self.last_due.clone().filter(is_last)
            && self.has_room(cx, &due)
        {
            self.store(cx, &due, &held.state, true);
        }
        self.journal(cx, held, is_checkpoint, cx.charter.longest_journal(), exchange);
    }

    /// One that cannot be saved must not take the room of one that can.
    fn is_worth_its_room(&self, cx: &Context, checkpoint: &Seal) -> bool {
        has_holders(checkpoint) || !self.would_fill_disk(cx, true)
    }

    /// Nothing is deleted while it is written, cannot be read, or is reserved.
    fn can_delete(&self, rank: Rank) -> bool {
        self.written(rank).is_some() && !self.checks.retry_of(rank).has_failed() && !self.is_reserved(rank)
    }

    fn delete(&mut self, cx: &mut Context, which: impl Fn(&Context, &Stored) -> bool) {
        let spent = self.stored.values().filter(|it| which(cx, it) && self.can_delete(it.seal.rank()));
        for name in spent.map(|stored| stored.seal.checkpoint()).collect::<Vec<_>>() {
            let was_checkpoint = self.stored.remove(&name.rank).is_some_and(|stored| stored.checkpoint);
            // Two branches can seal the very same update. The checkpoint is held for as long as either file is.
            let is_twin = |other: &Stored| {
                other.checkpoint
                    && !matches!(other.condition, Condition::Writing(_))
                    && (other.seal.rank().epoch, other.seal.state_root()) == (name.rank.epoch, name.state)
            };
            if was_checkpoint && !self.stored.values().any(is_twin) {
                cx.note(Note::Dropped { epoch: name.rank.epoch, state: name.state });
            }
            self.room.deleted.push(name.rank.seal);
            cx.act(Action::Delete(name.rank.seal));
        }
    }

    pub fn on_finished(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        exchange: &mut Exchange,
        job: JobId,
        output: Option<&[Payload]>,
    ) {
        if let Some((_, rank)) = self.loading.take_if(|(ours, _)| *ours == job) {
            return self.on_loaded(cx, replica, exchange, rank, output);
        }
        self.on_listed(cx, job, output);
        self.stride.on_finished(job);
        self.archive.on_finished(cx, exchange, job, output);
        self.on_replayed(cx, replica, job, output);
        self.on_update_stored(cx, job, output.is_some());
        let Some((&rank, stored)) = self.stored.iter_mut().find(|(_, it)| it.condition == Condition::Writing(job))
        else {
            return;
        };
        let old_file = self.checks.rewritten.remove(&rank);
        if output.is_none() {
            match old_file {
                Some(checkpoint) => (stored.condition, stored.checkpoint) = (Condition::Unread, checkpoint),
                None => _ = self.stored.remove(&rank),
            }
            self.journal.on_lost(rank);
            self.copies.unwritable_at = Some(cx.now);
            return self.disk_failed_at = Some(cx.now);
        }
        stored.condition = Condition::Verified;
        self.checks.on_written(rank);
        // A swarm at rest waits for a disk that is in doubt, as if it might have more to show.
        if !replica.has_announced() && self.disk_failed_at == self.copies.unwritable_at {
            (self.disk_failed_at, self.copies.unwritable_at) = (None, None);
        }
        if stored.checkpoint {
            cx.note(Note::Stored { epoch: rank.epoch, state: stored.seal.state_root() });
        }
        self.on_state_stored(cx, rank);
    }

    fn on_loaded(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        exchange: &mut Exchange,
        rank: Rank,
        output: Option<&[Payload]>,
    ) {
        let state = output.filter(|state| self.seal_of(rank).is_some_and(|seal| Manifest::of(state) == seal.state));
        let loaded = self.stored.get_mut(&rank).zip(state).map(|(stored, state)| {
            if std::mem::replace(&mut stored.condition, Condition::Verified) == Condition::Unread && stored.checkpoint {
                cx.note(Note::Stored { epoch: rank.epoch, state: stored.seal.state_root() });
            }
            (stored.seal.clone(), Arc::<[Payload]>::from(state))
        });
        match loaded {
            Some(_) => self.checks.clear(rank),
            None => self.on_bad_read(cx, rank, output),
        }
        self.reservation.iter_mut().zip(&loaded).for_each(|(it, loaded)| it.on_loaded(cx, exchange, loaded));
        self.copies.on_loaded(cx, exchange, rank, loaded.as_ref());
        self.resume.on_loaded(cx, replica, rank, loaded);
    }
}

/// Whether a seal is of a swarm that is large enough to save its state. A round that has lost its leader as it closed may name
/// a next roster of one, and a view change fills it again. No later checkpoint makes up for one that halts the run.
fn has_holders(seal: &Seal) -> bool {
    seal.roster.0.len().max(seal.deciders.len()) >= HOLDERS_TO_SAVE || seal.halt().is_some()
}

fn is_on_stride(seal: &Seal, stride: u64) -> bool {
    seal.checkpoint_number().is_some_and(|number| number.is_multiple_of(stride))
}

/// A seal from this peer's disk. One that is not this run's may be another's, so its file is left alone.
fn check_found(cx: &mut Context, seal: UncheckedSeal) -> Option<Seal> {
    let checked = seal.check(&cx.charter, cx.anchors.organiser(), &*cx.signer).ok();
    if checked.is_none() {
        cx.refuse(None, Refusal::DamagedState);
    }
    checked
}
