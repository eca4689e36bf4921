//! A thread that does one kind of blocking work, in the order given.

use std::collections::VecDeque;
use std::fmt::Display;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use swarmstep_protocol::{Event, JobId, Payload};
use swarmstep_tensor::{Chunk, Coded};
use tracing::{debug, warn};

use crate::StopError;
use crate::disk::Page;

/// Far more than the protocol ever has under way, unless the thread is stuck.
const MAX_BACKLOG: usize = 1 << 16;

/// The way back to the network thread. Each task sends one report at most, which bounds the queue.
#[derive(Clone)]
pub(super) struct Reports(pub tokio::sync::mpsc::UnboundedSender<Result<Event, StopError>>);

impl Reports {
    pub(super) fn send(&self, report: Result<Event, StopError>) {
        // This fails only once the node has stopped.
        let _ = self.0.send(report);
    }

    /// Reports a job's end. The chunks are measured here, so that the network thread need not.
    pub(super) fn finish(&self, job: JobId, what: impl Display, result: Result<Vec<Chunk>, impl Display>) {
        self.finish_with(job, what, result.map(|chunks| chunks.into_iter().map(measured).collect()));
    }

    /// The same, with chunks that are [`measured`] already.
    pub(super) fn finish_with(&self, job: JobId, what: impl Display, result: Result<Vec<Payload>, impl Display>) {
        let output = result.inspect_err(|error| warn!("cannot {what}: {error}")).ok();
        self.send(Ok(Event::Finished { job, output }));
    }
}

/// The chunk, with its hash and its peak worked out.
pub(super) fn measured(chunk: impl Into<Coded>) -> Payload {
    let payload = Payload::new(Page::new(chunk));
    payload.hash();
    payload.peak();
    payload
}

/// Logs how long some work took. The simulator's costs are fitted to these lines.
pub(super) fn timed<T>(what: impl Display, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    debug!("{what} took {} ms", began.elapsed().as_millis());
    result
}

pub(super) struct Worker<T> {
    name: &'static str,
    tasks: mpsc::Sender<T>,
    backlog: Arc<AtomicUsize>,
    reports: Reports,
    thread: JoinHandle<()>,
}

impl<T: Send + 'static> Worker<T> {
    pub(super) fn spawn(
        name: &'static str,
        reports: &Reports,
        work: impl FnMut(T, &Reports) + Send + 'static,
    ) -> io::Result<Self> {
        Self::spawn_merging(name, reports, |_, task| Some(task), work)
    }

    /// The same, but `merge` may fold a task into one of those that are waiting. Otherwise it gives the task back.
    pub(super) fn spawn_merging(
        name: &'static str,
        reports: &Reports,
        merge: fn(&mut VecDeque<T>, T) -> Option<T>,
        mut work: impl FnMut(T, &Reports) + Send + 'static,
    ) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let backlog = Arc::<AtomicUsize>::default();
        let (left, outlet) = (backlog.clone(), reports.clone());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let drain = AssertUnwindSafe(|| {
                let mut waiting = VecDeque::new();
                while let Some(task) = waiting.pop_front().or_else(|| queue.recv().ok()) {
                    waiting.push_front(task);
                    for task in queue.try_iter().take(MAX_BACKLOG) {
                        match merge(&mut waiting, task) {
                            Some(task) => waiting.push_back(task),
                            None => _ = left.fetch_sub(1, Relaxed),
                        }
                    }
                    waiting.pop_front().into_iter().for_each(|task| work(task, &outlet));
                    left.fetch_sub(1, Relaxed);
                }
            });
            if catch_unwind(drain).is_err() {
                outlet.send(Err(StopError::Panicked(name)));
            }
        })?;
        Ok(Self { name, tasks, backlog, reports: reports.clone(), thread })
    }

    /// Never blocks. If the task cannot be done, the node is told to stop.
    pub(super) fn submit(&self, task: T) {
        if self.backlog.fetch_add(1, Relaxed) >= MAX_BACKLOG {
            return self.reports.send(Err(StopError::Backlog(self.name)));
        }
        // This fails only after a panic, which has been reported.
        let _ = self.tasks.send(task);
    }

    /// Waits until all that was submitted is done.
    pub(super) fn drain(self) {
        drop(self.tasks);
        let _ = self.thread.join();
    }
}
