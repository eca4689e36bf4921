//! An owner's work in a run that steps at its owners: each shard's mean gradient, and its length or its step.

use std::cmp::Reverse;
use std::io;
use std::sync::{Arc, Mutex};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use swarmstep_protocol::{Charter, Contents, JobId, Payload, ShardParts, Weight};
use swarmstep_tensor::{Chunk, Clip, Coded, Format, Hash, Model, Shard, ShardState, StepError, StepOrder};

use super::actions::page;
use super::cores;
use super::stepping::Error;
use super::worker::measured;
use crate::Counters;
use crate::counters::Labour;
use crate::disk::Page;

/// What is asked of one shard.
pub(super) struct Job {
    pub id: JobId,
    pub parts: Parts,
    pub goal: Goal,
}

pub(super) enum Goal {
    Length { less_noise: bool },
    Step { state: Option<Payload>, number: u64, clip: Clip, charter: Arc<Charter> },
}

/// The groups' sums of one shard.
pub(super) struct Parts {
    pub shard: u32,
    /// For each of its chunks.
    pub columns: Vec<Vec<Page>>,
    pub divisor: Weight,
}

/// The protocol only holds it, so it is never hashed, sent or shelved.
struct Kept(ShardState);

impl Contents for Kept {
    fn value_count(&self) -> usize {
        0
    }
    fn format(&self) -> Format {
        Format::F32
    }
    fn hash(&self) -> Hash {
        Hash::default()
    }
    fn peak(&self) -> f32 {
        0.0
    }
}

impl From<ShardParts> for Parts {
    fn from(ShardParts { shard, columns, divisor }: ShardParts) -> Self {
        Self { shard, columns: columns.iter().map(|parts| parts.iter().map(page).collect()).collect(), divisor }
    }
}

/// The threads that work on an owner's shards.
pub(super) struct Pool(ThreadPool);

impl Pool {
    pub(super) fn start(model: &Model) -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(cores::threads_here(model));
        builder.thread_name(|_| "optimizer".into()).build().map(Self).map_err(io::Error::other)
    }

    /// Each thread takes whole shards, the dearest first, since much of a step cannot be shared. One that finds none
    /// left helps with the others' sums and matrix products.
    pub(super) fn work_through<T: Send>(&self, mut jobs: Vec<T>, cost: impl Fn(&T) -> u64, work: impl Fn(T) + Sync) {
        jobs.sort_by_key(|job| Reverse(cost(job)));
        let queue = Mutex::new(jobs.into_iter());
        let next = || queue.lock().expect("taking a job cannot panic").next();
        self.0.broadcast(|_| std::iter::from_fn(next).for_each(&work));
    }
}

/// These are for a [`Pool`]'s threads.
impl Parts {
    /// The Euclidean length of the shard's mean gradient.
    pub(super) fn measure(
        self,
        model: &Model,
        shard: &Shard,
        less_noise: bool,
        counters: &Counters,
    ) -> Result<f32, Error> {
        let divisor = f64::from(self.divisor.divisor());
        let (mean, noise) =
            self.mean(model, shard, counters, |part| if less_noise { part.noted_noise() } else { 0.0 })?;
        Ok(model.shard_length(shard, &mean, noise.iter().map(|it| it / divisor.powi(2)).sum()))
    }

    /// The shard's chunks of the step, and then its next state.
    pub(super) fn optimize(
        self,
        model: &Model,
        shard: &Shard,
        state: Option<Payload>,
        order: &StepOrder,
        counters: &Counters,
    ) -> Result<Vec<Payload>, Error> {
        let (mean, _) = self.mean(model, shard, counters, |_| 0.0)?;
        let state = state.as_ref().map(|it| &it.contents::<Kept>().0);
        let (step, next) = counters.charge(Labour::Step, || model.step_shard(shard, state, mean, order))?;
        Ok(step.into_iter().map(measured).chain([Payload::new(Kept(next))]).collect())
    }

    /// For each chunk, the mean, and the sum of its parts' `noise`.
    fn mean(
        self,
        model: &Model,
        shard: &Shard,
        counters: &Counters,
        noise: impl Fn(&Coded) -> f64 + Sync,
    ) -> Result<(Vec<Chunk>, Vec<f64>), Error> {
        let means = self.columns.into_par_iter().enumerate().map(|(at, pages)| {
            let parts = pages.iter().map(Page::read).collect::<io::Result<Vec<_>>>()?;
            let len = model.gradient_chunk_len(shard.chunks().start + at as u32);
            if parts.is_empty() || parts.iter().any(|part| part.value_count() != len) {
                return Err(StepError::UpdateLayout.into());
            }
            let mean = counters.charge(Labour::Sum, || Coded::total(&parts, Some(self.divisor.divisor())));
            Ok((mean, parts.iter().map(&noise).sum::<f64>()))
        });
        means.collect()
    }
}
