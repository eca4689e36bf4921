//! The thread that steps: an owner's shards, and the state.

use std::io;
use std::sync::Arc;

use swarmstep_protocol::{Charter, Event, JobId};
use swarmstep_tensor::{Shard, Stage, StepOrder};

use super::cores;
use super::optimizing::{Goal, Job, Means, Pool};
use super::replaying::Replay;
use super::stepping::{self, Step};
use super::worker::{Reports, Worker, timed};
use crate::disk::Shelf;
use crate::{Counters, StopError};

pub(super) enum Task {
    Replay(JobId, Replay),
    Shards(Vec<Job>),
    Step(JobId, Step, Arc<Charter>),
}

impl Task {
    fn summary(&self, shards: &[Shard]) -> String {
        match self {
            Self::Shards(jobs) => {
                let parts: usize = jobs.iter().flat_map(|job| &job.parts.columns).map(Vec::len).sum();
                let cost: u64 = jobs.iter().map(|job| shards[job.parts.shard as usize].cost()).sum();
                format!("optimizing {parts} parts of {} shards that cost {cost}", jobs.len())
            }
            Self::Replay(_, replay) => format!("replaying {} steps", replay.steps.len()),
            Self::Step(_, step, _) => {
                format!("stepping {} chunks ({:?})", step.state.iter().flatten().count(), step.manner)
            }
        }
    }
}

pub(super) fn spawn(
    charter: Arc<Charter>,
    shelf: Arc<Shelf>,
    counters: Arc<Counters>,
    reports: &Reports,
) -> io::Result<Worker<Task>> {
    let shards = charter.shards();
    let pool = charter.model.steps_at_owners().then(|| Pool::start(&charter.model, "optimizer")).transpose()?;
    let means = Means::default();
    Worker::spawn("arithmetic", reports, move |task: Task, reports| {
        cores::give_way();
        timed(task.summary(&shards), || match task {
            Task::Shards(jobs) => {
                let shard = |job: &Job| &shards[job.parts.shard as usize];
                let work = |job| work_on_shard(&charter, shard(&job), job, (&counters, &means), reports);
                pool.as_ref().expect("the run has shards").work_through(jobs, |job| shard(job).cost(), work);
            }
            Task::Replay(job, replay) => reports.finish_with(job, "replay steps", replay.take(&charter.model, &shelf)),
            Task::Step(job, step, charter) => {
                means.forget();
                let next = step.take(&charter.model, charter.clauses.clip_norm, &shelf, &counters);
                reports.finish_with(job, "take a step", next);
            }
        })
    })
}

fn work_on_shard(
    charter: &Charter,
    shard: &Shard,
    Job { id: job, parts, goal }: Job,
    shared: (&Counters, &Means),
    reports: &Reports,
) {
    let result = match goal {
        Goal::Length { less_noise } => parts.measure(&charter.model, shard, less_noise, shared).map(|length| {
            reports.send(Ok(Event::Measured { job, length }));
            Vec::new()
        }),
        Goal::Step { state, number, clip, charter } => {
            let (format, threads) = (charter.codec.format(Stage::Update), cores::threads_here(&charter.model));
            let order = StepOrder { number, clip, format, seed: 0, threads, holds_idle: charter.speaks_3004() };
            parts.optimize(&charter.model, shard, state, &order, shared)
        }
    };
    match result {
        Err(stepping::Error::Read(error)) => reports.send(Err(StopError::Unreadable(error.kind()))),
        result => reports.finish_with(job, "run the optimizer on a shard", result),
    }
}
