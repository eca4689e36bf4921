//! The thread that sums and steps.

use std::io;
use std::sync::Arc;

use swarmstep_protocol::{Charter, Event, JobId, Payload, Weight};
use swarmstep_tensor::{Clip, Stage, StepOrder};

use super::cores;
use super::optimizing::Parts;
use super::replaying::Replay;
use super::stepping::{self, Step};
use super::worker::{Reports, Worker, measured};
use crate::counters::Labour;
use crate::disk::{Page, Shelf};
use crate::{Counters, StopError};

pub(super) enum Task {
    Replay(JobId, Replay),
    Sum { job: JobId, columns: Vec<(u32, Vec<Page>)>, divisor: Option<Weight>, stage: Stage, charter: Arc<Charter> },
    Measure(JobId, Parts),
    Optimize { job: JobId, parts: Parts, state: Option<Payload>, number: u64, clip: Clip, charter: Arc<Charter> },
    Step(JobId, Step, Arc<Charter>),
}

#[derive(Debug, thiserror::Error)]
enum SumError {
    #[error("there are none, or their lengths differ")]
    Uneven,
    #[error("one cannot be read back from the disk: {0}")]
    Read(#[from] io::Error),
}

pub(super) fn spawn(
    charter: Arc<Charter>,
    shelf: Arc<Shelf>,
    counters: Arc<Counters>,
    reports: &Reports,
) -> io::Result<Worker<Task>> {
    let shards = if charter.model.steps_at_owners() { charter.model.shards() } else { Vec::new() };
    Worker::spawn("arithmetic", reports, move |task, reports| match task {
        Task::Sum { job, columns, divisor, stage, charter } => {
            // Each column's parts are let go as soon as they are summed.
            let sums = cores::map(&charter.model, columns, |_, (index, pages)| {
                let parts = pages.iter().map(Page::read).collect::<io::Result<Vec<_>>>()?;
                let even = parts
                    .first()
                    .is_some_and(|first| parts.iter().all(|part| part.value_count() == first.value_count()));
                let starts = charter.model.row_starts(index);
                let sum =
                    || measured(charter.codec_of(index).sum(&parts, &starts, divisor.map(Weight::divisor), stage));
                even.then(|| counters.charge(Labour::Sum, sum)).ok_or(SumError::Uneven)
            });
            match sums.into_iter().collect::<Result<_, _>>() {
                // Their senders will not send them again, so only a peer that goes gets its chunks to another owner.
                Err(SumError::Read(error)) => reports.send(Err(StopError::Unreadable(error.kind()))),
                sums => reports.finish_with(job, "sum a chunk's parts", sums),
            }
        }
        Task::Measure(job, parts) => {
            let shard = &shards[parts.shard as usize];
            let length = parts.measure(&charter.model, shard, &counters);
            if let Ok(length) = length {
                reports.send(Ok(Event::Measured { job, length }));
            }
            finish_shard(reports, job, length.map(|_| Vec::new()));
        }
        Task::Optimize { job, parts, state, number, clip, charter } => {
            let (format, threads) = (charter.codec.format(Stage::Update), cores::threads_here(&charter.model));
            let (shard, order) = (&shards[parts.shard as usize], StepOrder { number, clip, format, seed: 0, threads });
            finish_shard(reports, job, parts.optimize(&charter.model, shard, state, &order, &counters));
        }
        Task::Replay(job, replay) => reports.finish_with(job, "replay steps", replay.take(&charter.model, &shelf)),
        Task::Step(job, step, charter) => {
            let next = step.take(&charter.model, charter.clauses.clip_norm, &shelf, &counters);
            reports.finish_with(job, "take a step", next);
        }
    })
}

fn finish_shard(reports: &Reports, job: JobId, result: Result<Vec<Payload>, stepping::Error>) {
    match result {
        Err(stepping::Error::Read(error)) => reports.send(Err(StopError::Unreadable(error.kind()))),
        result => reports.finish_with(job, "run the optimizer on a shard", result),
    }
}
