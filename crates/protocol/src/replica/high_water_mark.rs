//! The high-water mark: a peer announces no epoch before it is on the disk, and none below it ever after (promise 1).

use std::time::Duration;

use crate::runtime::context::Context;
use crate::types::ids::Epoch;
use crate::types::time::{Time, ms};
use crate::types::timing::work_patience;
use crate::wire::action::{JobId, Work};

/// A write that failed, on a full disk say, is tried again after this long.
const RETRY: Duration = ms(1000);

#[cfg_attr(test, derive(Clone))]
pub(crate) struct Mark {
    /// The highest that may be on the disk. Nothing lower is announced.
    claimed: Epoch,
    /// The highest that surely is. Nothing higher is announced.
    synced: Epoch,
    writing: Option<(JobId, Epoch)>,
    /// When the newest write began, and how long the last one to end took.
    began: Time,
    took: Duration,
    failed_at: Option<Time>,
}

impl Mark {
    pub fn new(on_disk: Epoch) -> Self {
        Self {
            claimed: on_disk,
            synced: on_disk,
            writing: None,
            began: Time::default(),
            took: Duration::ZERO,
            failed_at: None,
        }
    }

    #[cfg(test)]
    pub fn failed() -> Self {
        Self { failed_at: Some(Time::default()), ..Self::new(Epoch(0)) }
    }

    pub fn epoch(&self) -> Epoch {
        self.claimed
    }

    /// Whether the peer may now say that it is at `epoch`.
    pub fn allows(&self, epoch: Epoch) -> bool {
        self.claimed == epoch && self.synced == epoch
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    pub fn has_failed(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Whether the last write failed, or the present one takes far too long even for this disk.
    pub fn is_failing(&self, cx: &Context) -> bool {
        self.has_failed() || self.is_writing() && cx.since(self.began) > work_patience(0).max(2 * self.took)
    }

    /// Moves toward allowing `epoch`, unless the mark is above it.
    pub fn raise(&mut self, cx: &mut Context, epoch: Epoch) {
        let rested = self.failed_at.is_none_or(|at| cx.now - at >= RETRY);
        if epoch >= self.claimed && epoch > self.synced && self.writing.is_none() && rested {
            (self.claimed, self.began) = (epoch, cx.now);
            self.writing = Some((cx.run(Work::Mark(epoch)), epoch));
        }
    }

    pub fn on_finished(&mut self, now: Time, job: JobId, succeeded: bool) {
        match self.writing.take_if(|(ours, _)| *ours == job) {
            Some((_, epoch)) if succeeded => (self.synced, self.failed_at, self.took) = (epoch, None, now - self.began),
            Some(_) => self.failed_at = Some(now),
            None => {}
        }
    }
}
