//! The thread that sums and steps.

use std::io;
use std::sync::Arc;

use swarmstep_protocol::{Charter, JobId, Samples};
use swarmstep_tensor::{Chunk, Coded, Stage};

use super::cores;
use super::worker::{Reports, Worker, measured};

pub(super) enum Task {
    Sum { job: JobId, columns: Vec<Vec<Coded>>, divisor: Option<Samples>, stage: Stage },
    Step { job: JobId, state: Vec<Chunk>, update: Vec<Coded>, number: u64 },
}

#[derive(Debug, thiserror::Error)]
#[error("there are none, or their lengths differ")]
struct UnevenParts;

pub(super) fn spawn(charter: Arc<Charter>, reports: &Reports) -> io::Result<Worker<Task>> {
    Worker::spawn("arithmetic", reports, move |task, reports| match task {
        Task::Sum { job, columns, divisor, stage } => {
            // Each column's parts are let go as soon as they are summed.
            let sums = cores::map(&charter.model, columns, |_, parts| {
                let even = parts
                    .first()
                    .is_some_and(|first| parts.iter().all(|part| part.value_count() == first.value_count()));
                even.then(|| measured(charter.codec.sum(&parts, divisor.map(|samples| samples.0), stage)))
                    .ok_or(UnevenParts)
            });
            reports.finish_with(job, "sum a chunk's parts", sums.into_iter().collect::<Result<_, _>>());
        }
        Task::Step { job, state, update, number } => {
            let update = cores::map(&charter.model, update, |_, chunk| chunk.decode());
            let next = charter.model.step(&state, &update, number);
            drop((state, update));
            reports.finish(job, "take a step", next);
        }
    })
}
