//! The thread that sums and steps.

use std::io;
use std::sync::Arc;

use swarmstep_protocol::{Charter, JobId, Weight};
use swarmstep_tensor::Stage;

use super::cores;
use super::stepping::Step;
use super::worker::{Reports, Worker, measured};
use crate::counters::Labour;
use crate::disk::{Page, Shelf};
use crate::{Counters, StopError};

pub(super) enum Task {
    Sum { job: JobId, columns: Vec<(u32, Vec<Page>)>, divisor: Option<Weight>, stage: Stage },
    Step(JobId, Step),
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
    Worker::spawn("arithmetic", reports, move |task, reports| match task {
        Task::Sum { job, columns, divisor, stage } => {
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
        Task::Step(job, step) => {
            let next = step.take(&charter.model, charter.clauses.clip_norm, &shelf, &counters);
            reports.finish_with(job, "take a step", next);
        }
    })
}
