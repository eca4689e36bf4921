//! A thread that does one kind of blocking work, in the order given.

use std::collections::VecDeque;
use std::fmt::Display;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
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
    /// It is never locked during the work, so tasks are merged even while the thread hangs.
    waiting: Arc<Mutex<VecDeque<T>>>,
    merge: fn(&mut VecDeque<T>, T) -> Option<T>,
    /// Wakes the thread once for each task that waits.
    wake: mpsc::Sender<()>,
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
        let (wake, wakes) = mpsc::channel();
        let waiting = Arc::<Mutex<VecDeque<T>>>::default();
        let (queue, outlet) = (waiting.clone(), reports.clone());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let next = |()| queue.lock().unwrap_or_else(PoisonError::into_inner).pop_front();
            let drain = AssertUnwindSafe(|| wakes.iter().filter_map(next).for_each(|task| work(task, &outlet)));
            if catch_unwind(drain).is_err() {
                outlet.send(Err(StopError::Panicked(name)));
            }
        })?;
        Ok(Self { name, waiting, merge, wake, reports: reports.clone(), thread })
    }

    /// Never blocks. If the task cannot be done, the node is told to stop.
    pub(super) fn submit(&self, task: T) {
        let mut waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(task) = (self.merge)(&mut waiting, task) else { return };
        if waiting.len() >= MAX_BACKLOG {
            return self.reports.send(Err(StopError::Backlog(self.name)));
        }
        waiting.push_back(task);
        // This fails only after a panic, which has been reported.
        let _ = self.wake.send(());
    }

    /// Waits until all that was submitted is done.
    pub(super) fn drain(self) {
        drop(self.wake);
        let _ = self.thread.join();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_are_merged_and_freed_while_the_thread_hangs() {
        let ((begin, begun), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        let reports = Reports(tokio::sync::mpsc::unbounded_channel().0);
        let keep_newest = |waiting: &mut VecDeque<Arc<()>>, task| match waiting.back_mut() {
            Some(last) => {
                *last = task;
                None
            }
            None => Some(task),
        };
        let hang = move |_, _: &Reports| _ = (begin.send(()), released.recv());
        let worker = Worker::spawn_merging("disk", &reports, keep_newest, hang).unwrap();
        worker.submit(Arc::default());
        begun.recv().unwrap();
        let contents = Arc::new(());
        (0..100).for_each(|_| worker.submit(contents.clone()));
        assert_eq!(Arc::strong_count(&contents), 2);
        drop(release);
        worker.drain();
        assert_eq!(begun.iter().count(), 1);
    }
}
