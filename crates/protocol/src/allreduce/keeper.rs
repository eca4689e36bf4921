//! A keeper: an owner of the second level that runs the optimizer on its shards, and keeps their state between rounds.
//!
//! A step gives a shard's chunks of the update and its next state. That state is committed only when a seal names
//! those chunks as this peer's, so a round that is not sealed leaves no trace (promise 1). All states belong to one
//! seal, and are dropped unless they can be moved on to the tip. A shard that has no state starts from zero.
//!
//! A peer that leaves in good order stores its states, and has them again if no update was sealed meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swarmstep_tensor::{Clip, Hash};

use crate::runtime::context::Context;
use crate::types::chain::Chain;
use crate::types::ids::PeerKey;
use crate::types::payload::Payload;
use crate::types::seal::{Seal, Update};
use crate::types::time::Time;
use crate::types::timing::work_patience;
use crate::wire::action::{JobId, ShardParts, Work};
use crate::wire::message::KeeperReport;
use crate::wire::note::Note;

/// The draft of the set before may still be sealed after another set is named. An older one seldom is, and each attempt
/// holds a copy of the states.
const MAX_ATTEMPTS: usize = 2;
/// A peer reports the best of this many timings, since any one may have waited behind other work.
const TIMINGS: usize = 3;

pub(crate) struct Keeper {
    /// The seal that `states` belong to.
    seal: Seal,
    states: BTreeMap<u32, Payload>,
    /// The steps since that seal, the newest last.
    attempts: VecDeque<Attempt>,
    /// The shard of each running job. They are all for the newest attempt.
    jobs: BTreeMap<JobId, u32>,
    /// When those were begun, and the cost of their steps.
    began: (Time, u64),
    /// How long the steps since the last timing took, and their cost.
    worked: (Duration, u64),
    timings: VecDeque<f32>,
    /// The chunks of the steps that have been taken since this was last emptied.
    pub fresh: BTreeMap<u32, Payload>,
    /// Whether its disk may have the states of an earlier life.
    may_have_stored: bool,
    /// The job that reads those for `seal`.
    loading: Option<JobId>,
    /// The job that stores this life's, and until when that is waited for.
    storing: Option<(JobId, Time)>,
}

/// What has been worked out for one set.
#[derive(Default)]
struct Attempt {
    set: Hash,
    /// The hash of the parts that each shard's work began with.
    inputs: BTreeMap<u32, Hash>,
    /// Of each shard's mean gradient, in a run that clips.
    lengths: BTreeMap<u32, f32>,
    /// The norm of the whole gradient, by which `steps` were clipped.
    norm: Option<f32>,
    steps: BTreeMap<u32, Step>,
    /// Whether a shard could not be stepped even from zero.
    has_failed: bool,
    /// Whether its round is over. It may still be sealed, but a wrong result is not offered again.
    is_closed: bool,
}

impl Attempt {
    /// Forgets its work if any was done on other parts than these. Work may begin before a receipt says whose are true.
    fn begin_with(&mut self, ready: &[ShardParts]) {
        let hash = |parts: &ShardParts| {
            (
                parts.shard,
                Hash::of_value("parts", &Vec::from_iter(parts.columns.iter().flatten().map(|part| part.hash()))),
            )
        };
        let inputs = Vec::from_iter(ready.iter().map(hash));
        if inputs.iter().any(|(shard, hash)| self.inputs.get(shard).is_some_and(|before| before != hash)) {
            *self = Self { set: self.set, ..Self::default() };
        }
        self.inputs.extend(inputs);
    }
}

struct Step {
    chunks: Vec<(u32, Payload)>,
    state: Payload,
}

impl Step {
    fn is_named_by(&self, update: &Update, set: Hash, keeper: PeerKey) -> bool {
        let mut own = update.vouchers.iter().filter(|voucher| voucher.owner == keeper && voucher.set == set);
        own.any(|voucher| self.chunks.iter().all(|(index, chunk)| voucher.sums.contains(&(*index, chunk.hash()))))
    }
}

impl Keeper {
    pub fn new(seal: &Seal) -> Self {
        let (states, attempts, jobs, began, worked, timings, fresh, loading, storing) = Default::default();
        let (seal, may_have_stored) = (seal.clone(), true);
        Self { seal, states, attempts, jobs, began, worked, timings, fresh, may_have_stored, loading, storing }
    }

    /// Leaves a round, and moves the states on to the chain's tip as far as its seals allow.
    pub fn follow(&mut self, own: PeerKey, chain: &Chain) {
        (self.jobs, self.fresh) = Default::default();
        for attempt in &mut self.attempts {
            attempt.is_closed = true;
        }
        match chain.after(self.seal.hash()) {
            Some(seals) => seals.iter().for_each(|seal| self.commit(own, seal.update.as_ref())),
            None => (self.states, self.attempts) = Default::default(),
        }
        (self.seal, self.loading) = (chain.tip().clone(), None);
    }

    /// Looks on the disk for states that belong to its seal. No step waits for them.
    pub fn recall(&mut self, cx: &mut Context) {
        if self.may_have_stored && !cx.shards.is_empty() {
            self.loading = Some(cx.run(Work::LoadShards(self.seal.clone())));
        }
    }

    /// Begins to store its states, as its peer leaves.
    pub fn store(&mut self, cx: &mut Context) {
        let states = Vec::from_iter(std::mem::take(&mut self.states));
        if !states.is_empty() {
            let bytes = states.iter().map(|(shard, _)| cx.shards[*shard as usize].state_bytes()).sum();
            let job = cx.run(Work::StoreShards { seal: self.seal.clone(), states });
            self.storing = Some((job, cx.now + work_patience(bytes)));
        }
    }

    pub fn is_storing(&self, cx: &Context) -> bool {
        self.storing.is_some_and(|(_, until)| cx.now < until)
    }

    /// Takes the next seal. A skip has no update, and leaves the states as they are.
    fn commit(&mut self, own: PeerKey, update: Option<&Update>) {
        let attempts = std::mem::take(&mut self.attempts);
        let Some(update) = update else { return };
        self.states.clear();
        for Attempt { set, steps, .. } in attempts {
            let sealed = steps.into_iter().filter(|(_, step)| step.is_named_by(update, set, own));
            self.states.extend(sealed.map(|(shard, step)| (shard, step.state)));
        }
    }

    /// Works towards the step of `shards` for a set, and gives its chunks once they are all there. A run that clips
    /// gets as far as the shards' lengths without the `norm`. `parts` gives none for a shard while any is missing.
    /// No more than `most` jobs are begun at a time.
    pub fn step(
        &mut self,
        cx: &mut Context,
        (set, norm): (Hash, Option<f32>),
        (shards, most): (&[u32], usize),
        parts: impl Fn(&Context, u32) -> Option<ShardParts>,
    ) -> Option<Vec<(u32, Payload)>> {
        if !self.jobs.is_empty() {
            return None;
        }
        self.turn_to(set);
        let (attempt, ready) =
            (self.attempts.back_mut()?, Vec::from_iter(shards.iter().filter_map(|&it| parts(cx, it))));
        attempt.begin_with(&ready);
        if attempt.has_failed {
            return None;
        }
        self.began = (cx.now, 0);
        let (mut clip, has_all) = (Clip::NONE, ready.len() == shards.len());
        if let Some(max_norm) = cx.charter.update_clip_norm() {
            for parts in ready.iter().filter(|parts| !attempt.lengths.contains_key(&parts.shard)).take(most) {
                let work = Work::Measure { parts: parts.clone(), less_noise: cx.charter.notes_noise() };
                self.jobs.insert(cx.run(work), parts.shard);
            }
            clip = Clip::to_norm(max_norm, [f64::from(norm.filter(|_| self.jobs.is_empty())?).powi(2)]);
            if std::mem::replace(&mut attempt.norm, norm) != norm {
                attempt.steps.clear();
            }
        }
        for parts in ready.into_iter().filter(|parts| !attempt.steps.contains_key(&parts.shard)).take(most) {
            let (shard, state) = (parts.shard, self.states.get(&parts.shard).cloned());
            if state.is_none() {
                cx.note(Note::Reset { parent: self.seal.hash(), chunk: cx.shards[shard as usize].chunks().start });
            }
            self.began.1 += cx.shards[shard as usize].cost();
            self.jobs.insert(cx.run(Work::Optimize { parts, state, parent: self.seal.clone(), clip }), shard);
        }
        let steps: Vec<&Step> = shards.iter().map(|shard| attempt.steps.get(shard)).collect::<Option<_>>()?;
        let (took, cost) = std::mem::take(&mut self.worked);
        if cost > 0 {
            self.timings.truncate(TIMINGS - 1);
            self.timings.push_front(took.as_nanos() as f32 / cost as f32);
        }
        has_all.then(|| steps.into_iter().flat_map(|step| step.chunks.iter().cloned()).collect())
    }

    /// Makes this round's attempt at a set the newest.
    fn turn_to(&mut self, set: Hash) {
        let known = self.attempts.iter().position(|attempt| attempt.set == set && !attempt.is_closed);
        let attempt = known.and_then(|at| self.attempts.remove(at)).unwrap_or(Attempt { set, ..Attempt::default() });
        self.attempts.push_back(attempt);
        if self.attempts.len() > MAX_ATTEMPTS {
            self.attempts.pop_front();
        }
    }

    pub fn on_measured(&mut self, job: JobId, length: f32) {
        if let (Some(&shard), Some(attempt)) = (self.jobs.get(&job), self.attempts.back_mut()) {
            attempt.lengths.insert(shard, length);
        }
    }

    /// Takes a job's result if the job is this keeper's.
    pub fn on_finished(&mut self, cx: &Context, job: JobId, output: Option<&[Payload]>) {
        self.storing.take_if(|(ours, _)| *ours == job);
        if let Some(stored) = self.loading.take_if(|ours| *ours == job).and(output) {
            self.may_have_stored = !stored.is_empty();
            // A step that has begun from zero has been recorded as that.
            let is_state = |(_, state): &(u32, &Payload)| state.hash() != self.seal.hash() && self.attempts.is_empty();
            self.states.extend((0..).zip(stored).filter(is_state).map(|(shard, state)| (shard, state.clone())));
        }
        let (Some(shard), Some(attempt)) = (self.jobs.remove(&job), self.attempts.back_mut()) else { return };
        match output {
            Some([chunks @ .., state]) => {
                let chunks = Vec::from_iter(cx.shards[shard as usize].chunks().zip(chunks.iter().cloned()));
                self.fresh.extend(chunks.iter().cloned());
                attempt.steps.insert(shard, Step { chunks, state: state.clone() });
            }
            Some([]) => attempt.has_failed |= !attempt.lengths.get(&shard).is_some_and(|length| length.is_finite()),
            // The state may be what is wrong, so the shard is tried again without it.
            None => attempt.has_failed |= self.states.remove(&shard).is_none(),
        }
        let (began, cost) = self.began;
        if self.jobs.is_empty() && cost > 0 && !cx.was_frozen_since(began) {
            self.worked = (self.worked.0 + (cx.now - began), self.worked.1 + cost);
        }
    }

    pub fn is_stepping(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// What it has so far of a set's step.
    pub fn chunks_of(&self, set: Hash) -> impl Iterator<Item = (u32, &Payload)> {
        let attempts = self.attempts.iter().filter(move |attempt| attempt.set == set && !attempt.is_closed);
        attempts.flat_map(|attempt| attempt.steps.values()).flat_map(|step| &step.chunks).map(|(at, it)| (*at, it))
    }

    /// See [`KeeperReport::slowness`].
    pub fn slowness(&self) -> Option<f32> {
        self.timings.iter().copied().reduce(f32::min)
    }

    /// What to tell the round's leader.
    pub fn report(&self) -> KeeperReport {
        let none = Attempt::default();
        let attempt = self.attempts.back().filter(|attempt| !attempt.is_closed).unwrap_or(&none);
        KeeperReport {
            slowness: self.slowness(),
            set: attempt.set,
            lengths: attempt.lengths.iter().map(|(&shard, &length)| (shard, length)).collect(),
            norm: attempt.norm,
            has_failed: attempt.has_failed,
        }
    }
}
