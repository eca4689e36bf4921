//! Which checkpoints a slow disk stores.
//!
//! One that stored them all would fall ever further behind, with each waiting state in its memory. So it stores only those
//! whose number is a multiple of its *stride*. Every holder keeps and reports its newest multiple of each stride, so three
//! disks of any speeds still have a checkpoint in common.

use std::collections::BTreeMap;

use crate::wire::action::JobId;

/// Beside 1, which is that of a disk that keeps up.
pub(super) const STRIDES: [u64; 4] = [4, 16, 64, 256];
/// Every holder reports so many of its newest, so a disk that lags by less than this keeps up.
pub(super) const NEWEST: usize = 3;
/// No checkpoint is stored while so many states are waiting to be written.
pub(super) const MAX_WRITING: usize = 2;

#[derive(Default)]
pub(super) struct Stride {
    /// How many checkpoints have come due while this peer was a holder.
    due: u64,
    /// What that count was when each write began.
    began: BTreeMap<JobId, u64>,
    /// By how much it grew during each of the last two.
    lags: [u64; 2],
}

impl Stride {
    pub fn on_due(&mut self) {
        self.due += 1;
    }

    pub fn on_begun(&mut self, job: JobId) {
        self.began.insert(job, self.due);
    }

    pub fn on_finished(&mut self, job: JobId) {
        if let Some(began) = self.began.remove(&job) {
            self.lags = [self.due - began, self.lags[0]];
        }
    }

    /// Whether a write has lasted so long that it may never end.
    pub fn is_stuck(&self) -> bool {
        self.began.values().any(|began| self.due - began > NEWEST as u64)
    }

    /// One slow write alone does not count. A stride leaves a checkpoint's time to spare, in which to anchor it.
    pub fn get(&self) -> u64 {
        match self.lags[0].min(self.lags[1]) {
            0 | 1 => 1,
            lag => STRIDES.into_iter().find(|&stride| stride >= lag + 2).unwrap_or(STRIDES[STRIDES.len() - 1]),
        }
    }
}
