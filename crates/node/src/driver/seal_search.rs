//! The thread that reads the log of seals: for what it lacks, and for what other peers ask of it. A long log takes a while
//! to read at first, and nothing waits for that.

use std::collections::VecDeque;
use std::io;

use swarmstep_protocol::{Event, PeerId};
use swarmstep_tensor::Hash;
use tracing::debug;

use super::worker::{Reports, Worker};
use crate::disk::SealIndex;

pub(super) enum Task {
    /// Seals have been appended.
    Refresh,
    Search(PeerId, Hash),
}

pub(super) fn spawn(mut index: SealIndex, reports: &Reports) -> io::Result<Worker<Task>> {
    let mut told = Vec::new();
    Worker::spawn_merging("seals", reports, merge, move |task, reports| {
        index.refresh().unwrap_or_else(|error| debug!("cannot read the log of seals: {error}"));
        match task {
            Task::Refresh => {
                let gaps = index.gaps();
                if gaps != std::mem::replace(&mut told, gaps.clone()) {
                    reports.send(Ok(Event::LogGaps(gaps)));
                }
            }
            Task::Search(peer, seal) => reports.send(Ok(Event::LogSearched { peer, seal: index.find(seal) })),
        }
    })
}

fn merge(waiting: &mut VecDeque<Task>, task: Task) -> Option<Task> {
    let is_refresh = |task: &Task| matches!(task, Task::Refresh);
    Some(task).filter(|task| !is_refresh(task) || !waiting.iter().any(is_refresh))
}
