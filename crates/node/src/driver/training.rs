//! The trainer's thread, the thread that keeps the piles of its gradients, and the thread that encodes them.
//!
//! They are apart so that a pile can be gathered in mid-batch, and no batch waits for that. Batches go to the trainer
//! by way of the piles' thread, so that a fast trainer cannot make gradients faster than they are absorbed.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::{Arc, mpsc};

use swarmstep_protocol::{AccumulatorId, Charter, Contribution, Event, JobId, Payload};
use swarmstep_tensor::Chunk;

use super::cores;
use super::worker::{Reports, Worker, measured, timed};
use crate::counters::Labour;
use crate::disk::WeakPage;
use crate::{Batch, Computed, Counters, Gradient, StopError, Trainer};

const GATHERING: &str = "gather a contribution";

pub(super) enum Task {
    /// The batch is given its state only when it is begun, lest it keep one from being stepped in place while it waits.
    Compute(Batch, Vec<WeakPage>),
    Accumulate(AccumulatorId),
    /// Drops the last batch's gradient, unless it has been accumulated.
    Release,
    Discard(AccumulatorId),
    Gather(JobId, AccumulatorId, Contribution, Arc<Charter>),
}

#[derive(Debug, thiserror::Error)]
enum GatherError {
    #[error("no batch was added to it")]
    Empty,
    #[error("the trainer's gradient broke off, or does not have the model's shape")]
    Shape,
}

pub(super) fn spawn<T: Trainer>(
    mut trainer: T,
    counters: Arc<Counters>,
    reports: &Reports,
) -> io::Result<Worker<Task>> {
    // One batch is under way at a time, so this holds one gradient at most.
    let (computed, latest) = mpsc::channel();
    let trainer = Worker::spawn("trainer", reports, move |(batch, pages): (Batch, Vec<WeakPage>), reports| {
        let recalled = pages.iter().map(|page| Some(page.upgrade()?.recall().map(|chunk| chunk.decode())));
        let state = match recalled.collect::<Option<io::Result<_>>>() {
            Some(Ok(state)) => state,
            Some(Err(error)) => return reports.send(Err(StopError::Unreadable(error.kind()))),
            // The peer has moved on, and will ask again.
            None => return reports.send(Ok(Event::Computed(Computed::default()))),
        };
        let (batch, gradient) = trainer.compute(Batch { state, ..batch });
        let _ = computed.send(gradient);
        reports.send(Ok(Event::Computed(batch)));
    })?;
    let gatherer = Worker::spawn("gatherer", reports, move |cut, reports| {
        cores::give_way();
        gather(&counters, cut, reports);
    })?;
    let mut piles = HashMap::<AccumulatorId, T::Gradient>::new();
    Worker::spawn("piles", reports, move |task, reports| match task {
        Task::Compute(batch, state) => {
            drop(latest.try_recv());
            trainer.submit((batch, state));
        }
        Task::Accumulate(pile) => {
            let gradient = latest.try_recv().expect("the protocol accumulates a batch once, after it is computed");
            match piles.entry(pile) {
                Entry::Occupied(mut sum) => sum.get_mut().absorb(gradient),
                Entry::Vacant(place) => place.insert(gradient).keep(),
            }
        }
        Task::Release => drop(latest.try_recv()),
        Task::Discard(pile) => _ = piles.remove(&pile),
        Task::Gather(job, pile, contribution, charter) => match piles.remove(&pile) {
            Some(mut sum) => {
                sum.cut();
                gatherer.submit((job, sum, contribution, charter));
            }
            None => reports.finish_with(job, GATHERING, Err(GatherError::Empty)),
        },
    })
}

fn gather(
    counters: &Counters,
    (job, mut sum, mut contribution, charter): (JobId, impl Gradient, Contribution, Arc<Charter>),
    reports: &Reports,
) {
    if let Some(revised) = sum.revise(&contribution) {
        contribution = revised;
        reports.send(Ok(Event::Revised { job, contribution: contribution.clone() }));
    }
    if contribution.spans.is_empty() {
        return reports.send(Ok(Event::Finished { job, output: None }));
    }
    let (buffer_growth, stated_length) = (sum.buffer_growth(), sum.length());
    if sum.is_proved() {
        reports.send(Ok(Event::Proved { job }));
    }
    let Some((chunks, length)) = timed("encoding", || encode(&charter, counters, &contribution, sum.into_chunks()))
    else {
        return reports.finish_with(job, GATHERING, Err(GatherError::Shape));
    };
    reports.send(Ok(Event::Measured { job, length: stated_length.unwrap_or(length) * buffer_growth }));
    reports.send(Ok(Event::Finished { job, output: Some(chunks) }));
}

/// Gives the chunks and the gradient's Euclidean length, if it has the model's shape, and frees each chunk as it goes.
/// One that is unsound stays as it is, for the protocol to refuse.
fn encode(
    charter: &Charter,
    counters: &Counters,
    contribution: &Contribution,
    chunks: impl Iterator<Item = impl Into<Chunk>> + Send,
) -> Option<(Vec<Payload>, f32)> {
    let (model, limit, encoding) =
        (&charter.model, charter.limit_for(contribution.amount()), contribution.encoding(charter));
    let encoded = cores::map(model, chunks, |index, chunk| {
        let chunk = Some(chunk.into()).filter(|chunk| chunk.len() == model.gradient_chunk_len(index))?;
        counters.charge(Labour::Encode, || {
            let squared_norm = model.squared_norm(index, &chunk);
            let payload = match chunk.peak() <= limit {
                true => measured(encoding.encode(charter.codec_of(index), index, &chunk, &model.row_starts(index))),
                false => measured(chunk),
            };
            Some((payload, squared_norm))
        })
    });
    let (chunks, squared_norms): (Vec<Payload>, Vec<f64>) = encoded.into_iter().collect::<Option<_>>()?;
    (chunks.len() == model.gradient_chunks() as usize)
        .then(|| (chunks, squared_norms.into_iter().sum::<f64>().sqrt() as f32))
}
