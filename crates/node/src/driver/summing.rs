//! The thread that sums an owner's parts. It has cores of its own, since others wait for each sum, and a shard's step
//! would hold it up for tenths of a second while it leaves cores idle.

use std::io;
use std::sync::Arc;

use swarmstep_protocol::{Charter, JobId, Weight};
use swarmstep_tensor::{Model, Sender, Stage, shrunk};

use super::cores;
use super::optimizing::Pool;
use super::worker::{Reports, Worker, measured, timed};
use crate::counters::Labour;
use crate::disk::Page;
use crate::{Counters, StopError};

pub(super) struct Task {
    pub job: JobId,
    pub columns: Vec<(u32, Vec<Page>)>,
    pub senders: Vec<Sender>,
    pub divisor: Option<Weight>,
    pub stage: Stage,
    pub charter: Arc<Charter>,
}

#[derive(Debug, thiserror::Error)]
enum SumError {
    #[error("there are none, or their lengths differ")]
    Uneven,
    #[error("one cannot be read back from the disk: {0}")]
    Read(#[from] io::Error),
}

pub(super) fn spawn(model: &Model, counters: Arc<Counters>, reports: &Reports) -> io::Result<Worker<Task>> {
    let pool = (cores::threads_here(model) > 1).then(|| Pool::start(model, "sums")).transpose()?;
    Worker::spawn("sums", reports, move |Task { job, columns, senders, divisor, stage, charter }, reports| {
        cores::give_way();
        let parts: usize = columns.iter().map(|(_, parts)| parts.len()).sum();
        // Each column's parts are let go as soon as they are summed.
        let sum = |(index, pages): (u32, Vec<Page>)| {
            let parts = pages.iter().map(Page::read).collect::<io::Result<Vec<_>>>()?;
            let even =
                parts.first().is_some_and(|first| parts.iter().all(|part| part.value_count() == first.value_count()));
            let sum = || measured(charter.sum(index, &shrunk(parts, &senders), divisor, stage));
            even.then(|| counters.charge(Labour::Sum, sum)).ok_or(SumError::Uneven)
        };
        let sums = timed(format!("summing {parts} parts of {} chunks", columns.len()), || match &pool {
            Some(pool) => pool.map(columns, sum),
            None => columns.into_iter().map(sum).collect(),
        });
        match sums.into_iter().collect::<Result<_, _>>() {
            // Their senders will not send them again, so only a peer that goes gets its chunks to another owner.
            Err(SumError::Read(error)) => reports.send(Err(StopError::Unreadable(error.kind()))),
            sums => reports.finish_with(job, "sum a chunk's parts", sums),
        }
    })
}
