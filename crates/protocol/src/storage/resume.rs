//! Going on from this peer's own disk: loading the best stored state, and replaying the journal's updates on it.
//!
//! That is done after a start, after a rollback, when a wrong step has cost the peer its only state, and when the disk has
//! backed epochs that the peer's branch lacks. A peer whose branch has lost *rewinds* in the same way, to the last seal that
//! it shares with the winner, and then needs only the winner's updates.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::scrub::Retry;
use super::{Checkpoints, Condition};
use crate::replica::{Replica, is_in_reach, reach};
use crate::runtime::context::Context;
use crate::types::anchor::{Tier, is_far_behind};
use crate::types::branch::Rank;
use crate::types::ids::Epoch;
use crate::types::payload::{Manifest, Payload};
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::types::timing::work_patience;
use crate::wire::action::{JobId, Work};
use crate::wire::note::{Note, Refusal};

/// A machine that has so often got another state from a sound update gives that update up.
const MAX_WRONG_STEPS: u32 = 3;
/// Hashing the state is much of a step's cost, so owners' steps are replayed in batches. With this a batch takes a tenth of
/// the state's memory at most.
const BATCHES_IN_REACH: u64 = 5;
/// A peer waits this long for a file that cannot be read. Then it goes on from the best state that it can get.
const FILE_PATIENCE: Duration = ms(20_000);

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// The disk has not been looked at since the start, or since the last try ended.
    Planning,
    Loading(Rank),
    /// It has this seal's state, verified, and is reading the next update.
    Reading(JobId, Seal, Arc<[Payload]>),
    /// It is taking so many updates.
    Stepping(JobId, usize),
}

#[derive(Default)]
pub(super) struct Resume {
    stage: Stage,
    /// The seals that are still to be replayed.
    updates: VecDeque<Seal>,
    /// The first few of them with their updates, which have been read and are to be taken together.
    batch: Vec<(Seal, Vec<Payload>)>,
    /// The update that could not be read or applied, if one could not.
    unreadable_update: Option<(Rank, Retry)>,
    /// How often that one has led to a wrong state.
    wrong_steps: u32,
    /// The epoch that the disk would lead to, while a file on the way there cannot be read.
    awaited: Option<Epoch>,
    /// When it began to wait for such a file.
    awaited_since: Option<Time>,
    /// Whether it has stopped waiting, and has a state that the run may go on from.
    does_without: bool,
    /// The read that it waits for, and since when.
    read: Option<(JobId, Time)>,
    /// Whether one has taken far too long, since it began to read.
    has_hung: bool,
    /// The seal that it has rewound from, until it has reached a tip that is worth that.
    left: Option<Seal>,
}

impl Resume {
    pub fn new(has_states: bool) -> Self {
        Self { stage: if has_states { Stage::Planning } else { Stage::Idle }, ..Self::default() }
    }

    /// The disk has turned out to have more than was known.
    pub fn look_again(&mut self) {
        if matches!(self.stage, Stage::Idle) {
            self.stage = Stage::Planning;
        }
    }

    /// What it needs read from the disk.
    pub fn wants(&self) -> Option<Rank> {
        if let Stage::Loading(rank) = self.stage { Some(rank) } else { None }
    }

    pub fn on_loaded(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        rank: Rank,
        it: Option<(Seal, Arc<[Payload]>)>,
    ) {
        if self.wants() == Some(rank) {
            self.stage = Stage::Planning;
            it.into_iter().for_each(|(seal, state)| self.go_on(cx, replica, seal, state));
        }
    }

    /// Notes that an update could not be read or applied.
    fn try_later(&mut self, cx: &Context, update: &Seal) {
        self.retry_of(update).fail(cx);
    }

    /// Notes that an update was not found, and says whether it is still to be waited for.
    fn look_later(&mut self, cx: &Context, update: &Seal) -> bool {
        let retry = self.retry_of(update);
        retry.miss(cx);
        retry.may_be_back()
    }

    fn retry_of(&mut self, update: &Seal) -> &mut Retry {
        if self.unreadable_update.take_if(|(rank, _)| *rank != update.rank()).is_some() {
            self.wrong_steps = 0;
        }
        &mut self.unreadable_update.get_or_insert((update.rank(), Retry::default())).1
    }

    /// Reads one more update, unless the batch is full or a skip comes next.
    fn add_to_batch(&mut self, cx: &mut Context, seal: Seal, state: Arc<[Payload]>, step: (Seal, Vec<Payload>)) {
        self.batch.push(step);
        let has_room = (self.batch.len() as u64) < reach(cx) / BATCHES_IN_REACH;
        match self.updates.get(self.batch.len()).filter(|next| has_room && next.update.is_some()) {
            Some(next) => self.stage = Stage::Reading(cx.run(Work::LoadUpdate(next.clone())), seal, state),
            None => self.take_batch(cx, &state),
        }
    }

    fn take_batch(&mut self, cx: &mut Context, state: &[Payload]) {
        let (count, steps) = (self.batch.len(), std::mem::take(&mut self.batch));
        self.stage = Stage::Stepping(cx.run(Work::Replay { state: state.to_vec(), steps }), count);
    }

    /// Takes the next update on a verified state, or gives that to the replica if there is none worth taking.
    fn go_on(&mut self, cx: &mut Context, replica: &mut Replica, mut seal: Seal, state: Arc<[Payload]>) {
        while let Some(skip) = self.updates.pop_front_if(|next| next.update.is_none() && next.state == seal.state) {
            seal = skip;
        }
        match self.updates.front().filter(|_| self.updates.back().is_some_and(|end| is_worth_it(cx, replica, end))) {
            Some(next) => self.stage = Stage::Reading(cx.run(Work::LoadUpdate(next.clone())), seal, state),
            None => {
                self.stage = Stage::Planning;
                cx.note(Note::Journaled { epoch: seal.epoch, seal: seal.hash() });
                replica.resume(cx, seal, state);
            }
        }
    }
}

/// Replaying is slow, and for nothing if the swarm is known to be further on than updates can be fetched for.
fn is_worth_it(cx: &Context, replica: &Replica, end: &Seal) -> bool {
    is_newest(cx, replica, end) || is_in_reach(reach(cx), end, replica.tip())
}

fn is_newest(cx: &Context, replica: &Replica, end: &Seal) -> bool {
    cx.anchors.merit(end) >= cx.anchors.merit(replica.tip())
}

/// Whether a quorum is going on, and this branch has all that it has anchored.
pub(super) fn has_fresh_head(cx: &Context, seal: &Seal) -> bool {
    cx.anchors.age(cx.now).is_some() && !cx.anchors.lacks_head(seal)
}

impl Checkpoints {
    /// Whether the disk may yet turn out to hold a better state than the peer has.
    pub fn is_reading(&self) -> bool {
        !matches!(self.resume.stage, Stage::Idle)
    }

    /// The seal to which the disk is being read, while that goes well.
    pub fn resuming_to(&self) -> Option<&Seal> {
        let is_busy = !matches!(self.resume.stage, Stage::Idle | Stage::Planning) && !self.resume.has_hung;
        self.read_up_to().filter(|_| is_busy && self.resume.awaited.is_none())
    }

    fn read_up_to(&self) -> Option<&Seal> {
        self.resume.updates.back().or_else(|| self.seal_of(self.resume.wants()?))
    }

    /// Whether it is reading, and its disk has hung meanwhile.
    pub fn has_hung(&self) -> bool {
        self.resume.has_hung && self.is_reading()
    }

    pub(super) fn time_reading(&mut self, cx: &Context) {
        let job = match self.resume.stage {
            Stage::Loading(_) => self.loading.map(|(job, _)| job),
            Stage::Reading(job, ..) => Some(job),
            _ => None,
        };
        self.resume.read = job.map(|job| self.resume.read.filter(|(timed, _)| *timed == job).unwrap_or((job, cx.now)));
        let is_overdue = |(_, at)| cx.since(at) > work_patience(cx.charter.state_bytes());
        self.resume.has_hung = self.has_hung() || self.resume.read.is_some_and(is_overdue);
    }

    /// How far a file leads that it cannot read, if the peer waits for it or has no other state to go on from.
    pub fn awaits_file(&self) -> Option<Epoch> {
        let hung = self.read_up_to().filter(|_| self.has_hung()).map(|seal| seal.epoch);
        self.resume.awaited.filter(|_| !self.resume.does_without).or(hung)
    }

    /// Whether a file that it cannot read may lead to a better state than the peer has.
    pub fn has_unreadable_file(&self) -> bool {
        self.resume.awaited.is_some()
    }

    /// Whether files of which only the highest epoch is known may lead to a better state than `ours`. A branch that has got
    /// as far may still lack what was anchored.
    fn may_lead_beyond(&self, cx: &Context, unlisted: Epoch, ours: &Seal) -> bool {
        let anchor = cx.anchors.newest();
        let may_have_head = unlisted >= anchor.head.epoch || self.journal.has(anchor.head);
        // Files from before the floor lead no further than the floor's own does. A state from another peer is no stand-in
        // for that, since the journal may not replay on it.
        let has_floor = self.stored.get(&anchor.floor.rank).is_some_and(|it| it.condition == Condition::Verified);
        let is_passed = has_floor && unlisted < anchor.floor.rank.epoch && anchor.tier(ours) > Tier::BelowFloor;
        let may_have_backed = anchor.lacks_lasting(ours) && !is_passed;
        ours.epoch < unlisted || cx.anchors.lacks_head(ours) && (may_have_head || may_have_backed)
    }

    /// Begins on the best state that the disk can give, if the peer needs one and has none as good.
    pub(super) fn plan_resuming(&mut self, cx: &mut Context, replica: &Replica) {
        let is_gone = self.resume.wants().is_some_and(|rank| !self.stored.contains_key(&rank));
        if !matches!(self.resume.stage, Stage::Idle | Stage::Planning) && !is_gone {
            return;
        }
        if let Some((base, end)) = self.way_back(cx, replica).map(|(base, end)| (base.clone(), end.clone())) {
            self.journal.go_on_from(&base, &end);
            let updates = self.journal.between(&base, &end).into_iter().cloned().collect();
            let (stage, left) = (Stage::Loading(base.rank()), replica.off_branch().cloned());
            self.resume = Resume { stage, updates, left, batch: Vec::new(), awaited: None, ..self.resume };
            return cx.wake_soon();
        }
        let needs = replica.is_held_back && !replica.has_lost_state() || replica.is_bereft();
        let merit = |seal: &Seal| cx.anchors.merit(seal);
        // A running peer may have left a branch before it heard that epochs were backed there.
        let lacks_backed = |seal: &Seal| cx.anchors.newest().lacks_lasting(seal);
        // Or it has rewound for a tip that it then had to give up.
        let is_worse_off = |left: &Seal| merit(replica.tip()) < merit(left) && !has_fresh_head(cx, replica.tip());
        let has_arrived = replica.position().is_some_and(|ours| ours.hash() == replica.tip().hash());
        let left = self.resume.left.take().filter(|left| !has_arrived || is_worse_off(left));
        let has_lost_work = lacks_backed(replica.tip()) || left.as_ref().is_some_and(is_worse_off);
        let looks = needs || has_lost_work && replica.position().is_some();
        let bases = self.stored.values().filter(|it| looks && !matches!(it.condition, Condition::Writing(_)));
        let ends = bases.flat_map(|base| {
            let replayed = self.journal.after(&base.seal).filter(|end| is_worth_it(cx, replica, end));
            replayed.chain([base.seal.whole()]).map(move |end| (base.seal.whole(), end))
        });
        let ends = ends.filter(|(_, end)| needs || !lacks_backed(end) && is_newest(cx, replica, end));
        // A state from which updates lead to the tip is not given up for a branch that has lost.
        let is_near = replica.position().is_some_and(|ours| is_in_reach(reach(cx), ours, replica.tip()));
        let ends = ends.filter(|(_, end)| !is_near || is_worth_it(cx, replica, end));
        let better = ends.filter(|(_, end)| replica.position().is_none_or(|ours| merit(end) > merit(ours)));
        let has_failed = |base, end| self.retries(base, end).iter().any(|retry| retry.has_failed());
        let is_due = |base, end| self.retries(base, end).iter().all(|retry| retry.is_due(cx));
        // A file that cannot be read is of no use if a quorum is going on without it. Otherwise it is tried again.
        let trained = replica.position().filter(|ours| ours.closed > 0);
        let is_useless = trained.is_some_and(|ours| has_fresh_head(cx, ours));
        let has_waited = self.resume.awaited_since.is_some_and(|at| cx.since(at) >= FILE_PATIENCE);
        let useful = Vec::from_iter(better.filter(|&(base, end)| !(is_useless && has_failed(base, end))));
        let worth = |&&(base, end): &&_| (merit(end), !has_failed(base, end), base.rank());
        let unreadable = useful.iter().max_by_key(worth).filter(|&&(base, end)| has_failed(base, end));
        let is_further = |&epoch: &Epoch| trained.is_none_or(|ours| self.may_lead_beyond(cx, epoch, ours));
        let unlisted = self.checks.unlisted.filter(is_further).filter(|_| needs && !is_useless);
        let awaited = unreadable.map(|(_, end)| end.epoch).max(unlisted);
        let best = useful.iter().filter(|&&(base, end)| !has_waited || is_due(base, end)).max_by_key(worth).copied();
        let stage = match best.filter(|&(base, end)| is_due(base, end)) {
            Some((base, _)) => Stage::Loading(base.rank()),
            None if awaited.is_some() && !has_waited => Stage::Planning,
            None => Stage::Idle,
        };
        let awaited_since = self.resume.awaited_since.or(awaited.map(|_| cx.now)).filter(|_| looks);
        let will_do = |ours: &Seal| merit(ours).0 > Tier::BelowFloor && !is_far_behind(cx.anchors.newest(), ours);
        let does_without = has_waited && replica.position().is_some_and(will_do);
        if self.is_reading() == matches!(stage, Stage::Idle) {
            cx.wake_soon();
        }
        let updates = best.into_iter().flat_map(|(base, end)| self.journal.between(base, end)).cloned().collect();
        let batch = Vec::new();
        self.resume = Resume { stage, updates, batch, awaited, awaited_since, does_without, left, ..self.resume };
    }

    /// The failures to read the state and the updates that lead from `base` to `end`.
    fn retries(&self, base: &Seal, end: &Seal) -> [Retry; 2] {
        let is_on_the_way = |rank| self.journal.between(base, end).iter().any(|update| update.rank() == rank);
        let update = self.resume.unreadable_update.filter(|&(rank, _)| is_on_the_way(rank));
        [self.checks.retry_of(base.rank()), update.map(|(_, retry)| retry).unwrap_or_default()]
    }

    /// For a peer whose branch has lost: a stored state, and the last seal of the tip's history that its journal leads to.
    fn way_back(&self, cx: &Context, replica: &Replica) -> Option<(&Seal, &Seal)> {
        let own = replica.off_branch().filter(|_| reach(cx) > 0)?;
        // There may be a thousand older checkpoints, whose seals are folded.
        let parents = BTreeSet::from_iter(self.journal.synced_seals().map(|seal| seal.parent));
        let may_lead_on = |rank: &Rank| *rank >= cx.anchors.newest().floor.rank || parents.contains(&rank.seal);
        let bases = self.on_disk().filter(may_lead_on).filter_map(|rank| self.seal_of(rank));
        let ways =
            Vec::from_iter(bases.flat_map(|base| self.journal.after(base).chain([base]).map(move |end| (base, end))));
        // The tip may turn out to be out of reach. Work that a quorum may yet take up must then be on the disk.
        let is_safe = cx.anchors.lacks_head(own) || ways.iter().any(|(_, end)| end.hash() == own.hash());
        let useful = ways.into_iter().filter(|&(base, end)| {
            is_safe && replica.can_rewind_to(cx, end) && !self.retries(base, end).iter().any(|it| it.has_failed())
        });
        useful.max_by_key(|(base, end)| (end.rank(), base.rank()))
    }

    /// Takes a job's result if the job is the reading of an update, or the step with it.
    pub(super) fn on_replayed(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        job: JobId,
        output: Option<&[Payload]>,
    ) {
        let (Stage::Reading(ours, ..) | Stage::Stepping(ours, _)) = self.resume.stage else { return };
        let Some(next) = self.resume.updates.get(self.resume.batch.len()).filter(|_| ours == job).cloned() else {
            return;
        };
        let matching = |manifest: Option<&Manifest>| output.filter(|chunks| manifest == Some(&Manifest::of(chunks)));
        match std::mem::replace(&mut self.resume.stage, Stage::Planning) {
            Stage::Reading(_, seal, state) => match matching(next.update_manifest()) {
                Some(update) if reach(cx) > 0 && cx.charter.model.steps_at_owners() => {
                    self.resume.add_to_batch(cx, seal, state, (next, update.to_vec()))
                }
                Some(update) => self.resume.stage = Stage::Stepping(step(cx, state, update, &next), 1),
                // This one is read again once those before it have been taken.
                None if !self.resume.batch.is_empty() => self.resume.take_batch(cx, &state),
                None if output.is_none() => {
                    self.resume.try_later(cx, &next);
                    replica.resume(cx, seal, state);
                }
                None if output.is_some_and(<[Payload]>::is_empty) && self.resume.look_later(cx, &next) => {
                    replica.resume(cx, seal, state);
                }
                None => {
                    cx.refuse(None, Refusal::DamagedState);
                    self.journal.forget(next.rank());
                    replica.resume(cx, seal, state);
                }
            },
            Stage::Stepping(_, count) => match matching(Some(&self.resume.updates[count - 1].state)) {
                Some(state) => {
                    let last = self.resume.updates.drain(..count).next_back().unwrap_or(next);
                    self.resume.go_on(cx, replica, last, state.into());
                }
                // The state is still in its file, so a step reads from the disk too.
                None if output.is_none() => self.resume.try_later(cx, &next),
                None => {
                    cx.refuse(None, Refusal::WrongStep);
                    self.resume.try_later(cx, &next);
                    self.resume.wrong_steps += 1;
                    if self.resume.wrong_steps >= MAX_WRONG_STEPS {
                        self.journal.forget(next.rank());
                    }
                }
            },
            _ => unreachable!("no other stage has a job"),
        }
    }
}

fn step(cx: &mut Context, state: Arc<[Payload]>, update: &[Payload], to: &Seal) -> JobId {
    let (number, charter) = (to.closed, to.charter(&cx.charter));
    let all = |chunks: &[Payload]| chunks.iter().cloned().map(Some).collect();
    let work = match cx.one_state {
        true => Work::Carry { state: all(&state), update: all(update), number, charter },
        false => Work::Step { state, update: update.into(), number, charter },
    };
    cx.run(work)
}
