//! The texts with which amendments have replaced a job's script or its sources.

use std::path::Path;
use std::time::Duration;

use swarmstep_protocol::{Amendments, Epoch, JobText, Proof};
use swarmstep_tensor::Hash;

use super::{FetchError, KnownAmendments, Visit};
use crate::disk;

/// What the peer in `folder`, which may be running, has written down: its epoch, the newest amendments, and their texts.
pub fn amended_in(folder: &Path) -> (Epoch, Amendments, Vec<JobText>) {
    let records = disk::read_votes(folder).unwrap_or_default().1;
    let amendments = KnownAmendments::on_disk(&records).newest;
    let texts = records.into_iter().filter_map(|it| if let Proof::Job(text) = it.proof { Some(text) } else { None });
    (disk::mark_of(folder).unwrap_or_default(), amendments, texts.collect())
}

impl Visit {
    /// The text with this digest: from its own folder, or else from a peer that answers within `patience`.
    pub fn job_text(&mut self, digest: Hash, patience: Duration) -> Result<Option<JobText>, FetchError> {
        if let Some(text) = amended_in(&self.folder).2.into_iter().find(|text| text.digest() == digest) {
            return Ok(Some(text));
        }
        let (clock, deadline) = (self.clock, self.clock.now() + patience);
        self.visitor.ask_for_job_text(digest);
        self.until(|visitor| Some(visitor.job_text().cloned()).filter(|it| it.is_some() || clock.now() > deadline))
    }

    /// Has a text go to the peers with the amendments that it delivers.
    pub fn bring_job_text(&mut self, text: JobText) {
        self.visitor.deliver_job_text(text);
    }

    /// Waits so long at most for enough peers to have that on their disks, and says how many do.
    pub fn keepers_of_job_text(&mut self, patience: Duration) -> Result<usize, FetchError> {
        let (clock, deadline) = (self.clock, self.clock.now() + patience);
        self.until(|visitor| {
            let (keepers, are_enough) = visitor.keepers_of_job_text();
            (are_enough || clock.now() > deadline).then_some(keepers)
        })
    }
}
