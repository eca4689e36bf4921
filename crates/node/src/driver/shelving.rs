//! The thread that moves chunks to the shelf and back. It is not the folder's, which a checkpoint keeps busy for long.

use std::io;
use std::sync::Arc;

use swarmstep_protocol::{Event, JobId};
use tracing::warn;

use super::worker::{Reports, Worker};
use crate::StopError;
use crate::disk::{Shelf, WeakPage};

/// A chunk that is dropped while it waits here is passed over.
pub(super) enum Task {
    Put(Vec<WeakPage>),
    Recall(JobId, Vec<WeakPage>),
}

pub(super) fn spawn(shelf: Arc<Shelf>, reports: &Reports) -> io::Result<Worker<Task>> {
    let mut was_failing = false;
    Worker::spawn("shelf", reports, move |task, reports| match task {
        Task::Put(pages) => {
            let put = pages.iter().filter_map(WeakPage::upgrade).try_for_each(|page| shelf.put(&page));
            if let (false, Err(error)) = (std::mem::replace(&mut was_failing, put.is_err()), put) {
                warn!("cannot move chunks to the disk, so they stay in memory: {error}");
            }
        }
        Task::Recall(job, pages) => {
            let recalled = pages.iter().filter_map(WeakPage::upgrade).try_for_each(|page| page.recall().map(drop));
            let finished = recalled.map(|()| Event::Finished { job, output: Some(Vec::new()) });
            reports.send(finished.map_err(|error| StopError::Unreadable(error.kind())));
        }
    })
}
