//! An owner's work in a run that steps at its owners: each shard's mean gradient, and its length or its step.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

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

/// The mean of each shard that was measured and has yet to be stepped, so that a run which clips sums it only once.
#[derive(Default)]
pub(super) struct Means(Mutex<BTreeMap<u32, Mean>>);

struct Mean {
    /// See [`Parts::id`].
    of: Hash,
    chunks: Vec<Chunk>,
}

impl Means {
    /// Those of a round that has ended would stay for as long as others keep their shards.
    pub(super) fn forget(&self) {
        self.lock().clear();
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u32, Mean>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The protocol only holds it, so it is never hashed, sent or shelved.
pub(super) struct Kept(pub ShardState);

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

/// Threads for an owner's sums, or for its shards. They last, and so does their working memory.
pub(super) struct Pool(ThreadPool);

impl Pool {
    pub(super) fn start(model: &Model, name: &'static str) -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(cores::threads_here(model));
        let builder = builder.start_handler(|_| cores::give_way());
        builder.thread_name(|_| name.into()).build().map(Self).map_err(io::Error::other)
    }

    /// What `work` makes of each item, in order.
    pub(super) fn map<T: Send, U: Send>(&self, items: Vec<T>, work: impl Fn(T) -> U + Send + Sync) -> Vec<U> {
        self.0.install(|| items.into_par_iter().with_max_len(1).map(work).collect())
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
        (counters, means): (&Counters, &Means),
    ) -> Result<f32, Error> {
        let (divisor, index, of) = (f64::from(self.divisor.divisor()), self.shard, self.id());
        let (mean, noise) =
            self.mean(model, shard, counters, |part| if less_noise { part.noted_noise() } else { 0.0 })?;
        let length = model.shard_length(shard, &mean, noise.iter().map(|it| it / divisor.powi(2)).sum());
        means.lock().insert(index, Mean { of, chunks: mean });
        Ok(length)
    }

    /// The shard's chunks of the step, and then its next state.
    pub(super) fn optimize(
        self,
        model: &Model,
        shard: &Shard,
        state: Option<Payload>,
        order: &StepOrder,
        (counters, means): (&Counters, &Means),
    ) -> Result<Vec<Payload>, Error> {
        let measured_mean = means.lock().remove(&self.shard);
        let mean = match measured_mean.filter(|mean| mean.of == self.id()) {
            Some(mean) => mean.chunks,
            None => self.mean(model, shard, counters, |_| 0.0)?.0,
        };
        let state = state.as_ref().map(|it| &it.contents::<Kept>().0);
        let (step, next) = counters.charge(Labour::Step, || model.step_shard(shard, state, mean, order))?;
        Ok(step.into_iter().map(measured).chain([Payload::new(Kept(next))]).collect())
    }

    /// It covers all that their mean depends on.
    fn id(&self) -> Hash {
        let hashes = Vec::from_iter(self.columns.iter().map(|pages| Vec::from_iter(pages.iter().map(Page::hash))));
        Hash::of_value("parts of a shard", &(hashes, self.divisor.divisor()))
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

#[cfg(test)]
mod tests {
    use swarmstep_protocol::Samples;
    use swarmstep_tensor::Schedule;

    use super::*;

    #[test]
    fn a_step_takes_the_mean_that_was_measured_only_if_its_parts_and_divisor_are_the_same() {
        let model = Model::for_owners([("matrix".into(), vec![2, 2])], Schedule::constant(0.1));
        let parts = |first: f32, samples| {
            let columns = vec![vec![Page::new(Chunk::from_values(vec![first, 2e-6, 3e-6, 4e-6]))]];
            Parts { shard: 0, columns, divisor: Samples(samples).into() }
        };
        let order =
            StepOrder { number: 1, clip: Clip::NONE, format: Format::F32, seed: 0, threads: 1, holds_idle: true };
        let step_after = |measured: Option<Parts>| {
            let (counters, means, shard) = (Counters::default(), Means::default(), &model.shards()[0]);
            measured.map(|parts| parts.measure(&model, shard, false, (&counters, &means)).unwrap());
            let summed_s = counters.cpu().sum_s;
            let output = parts(1e-6, 1).optimize(&model, shard, None, &order, (&counters, &means)).unwrap();
            assert!(means.lock().is_empty());
            (output[1].contents::<Kept>().0.clone(), counters.cpu().sum_s > summed_s)
        };
        let (due, _) = step_after(None);
        assert_eq!(step_after(Some(parts(1e-6, 1))), (due.clone(), false));
        assert_eq!(step_after(Some(parts(9e-6, 1))).0, due);
        assert_eq!(step_after(Some(parts(1e-6, 2))).0, due);
    }
}
