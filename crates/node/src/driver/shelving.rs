//! The thread that moves chunks to the shelf and back. It is not the folder's, which a checkpoint keeps busy for long.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use swarmstep_protocol::{Event, JobId};
use tracing::warn;

use super::worker::{Reports, Worker};
use crate::StopError;
use crate::disk::{Shelf, WeakPage};

/// The protocol asks again as soon as it hears that a recall has failed, so it hears only after this pause.
const RECALL_PAUSE: Duration = Duration::from_secs(1);
/// After so many failures in a row the peer stops, since one that starts again can get its state from others.
const MAX_FAILED_RECALLS: u32 = 60;

/// A chunk that is dropped while it waits here is passed over.
pub(super) enum Task {
    Put(Vec<WeakPage>),
    Recall(JobId, Vec<WeakPage>),
}

pub(super) fn spawn(shelf: Arc<Shelf>, reports: &Reports) -> io::Result<Worker<Task>> {
    let (mut was_failing, mut failed_recalls) = (false, 0);
    Worker::spawn("shelf", reports, move |task, reports| match task {
        Task::Put(pages) => {
            let put = pages.iter().filter_map(WeakPage::upgrade).try_for_each(|page| shelf.put(&page));
            if let (false, Err(error)) = (std::mem::replace(&mut was_failing, put.is_err()), put) {
                warn!("cannot move chunks to the disk, so they stay in memory: {error}");
            }
        }
        Task::Recall(job, pages) => {
            let recalled = pages.iter().filter_map(WeakPage::upgrade).try_for_each(|page| page.recall().map(drop));
            failed_recalls = if recalled.is_ok() { 0 } else { failed_recalls + 1 };
            let output = match recalled {
                Ok(()) => Some(Vec::new()),
                Err(error) if is_worth_another_try(&error, failed_recalls) => {
                    if failed_recalls == 1 {
                        warn!("cannot read the state from the disk, and will try again: {error}");
                    }
                    thread::sleep(RECALL_PAUSE);
                    None
                }
                Err(error) => return reports.send(Err(StopError::Unreadable(error.kind()))),
            };
            reports.send(Ok(Event::Finished { job, output }));
        }
    })
}

/// A read that fails may work next time. A file that has changed or been cut short stays so.
fn is_worth_another_try(error: &io::Error, failures: u32) -> bool {
    failures < MAX_FAILED_RECALLS && !matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use swarmstep_protocol::Contents;
    use swarmstep_tensor::Chunk;

    use super::*;
    use crate::disk::Page;

    #[test]
    fn a_recall_whose_read_fails_can_be_tried_again_unless_the_file_is_damaged() {
        let (folder, (outlet, mut reports)) = (tempfile::tempdir().unwrap(), tokio::sync::mpsc::unbounded_channel());
        let (shelf, page) = (Arc::new(Shelf::new(folder.path().into())), Page::new(Chunk::from_values(vec![1.0; 8])));
        shelf.put(&page).unwrap();
        let worker = spawn(shelf, &Reports(outlet)).unwrap();
        let mut recall = || {
            worker.submit(Task::Recall(JobId(0), vec![page.downgrade()]));
            reports.blocking_recv().unwrap()
        };
        let empty = folder.path().join("empty");
        // It is open for writing only, so reads fail.
        let sound = page.replace_file(File::create(&empty).unwrap());
        assert!(matches!(recall(), Ok(Event::Finished { output: None, .. })));
        page.replace_file(File::open(&empty).unwrap());
        assert!(matches!(recall(), Err(StopError::Unreadable(_))));
        page.replace_file(sound);
        assert!(matches!(recall(), Ok(Event::Finished { output: Some(_), .. })) && !page.is_shelved());
    }

    #[test]
    fn reads_that_keep_failing_are_given_up() {
        assert!(!is_worth_another_try(&io::ErrorKind::Other.into(), MAX_FAILED_RECALLS));
    }
}
