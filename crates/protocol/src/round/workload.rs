//! How long a peer's sums and steps take in a round. The head start has to cover that, and machines differ severalfold.

use std::time::Duration;

use swarmstep_tensor::Stage;

use crate::runtime::context::Context;
use crate::types::charter::Charter;
use crate::types::plan::Plan;
use crate::types::roster::has_large_sums;
use crate::types::seal::Update;
use crate::types::time::Time;
use crate::wire::action::JobId;

#[derive(Default)]
pub(super) struct Workload {
    /// In the last round in which there was any.
    pub last: Duration,
    so_far: Duration,
    busy_since: Option<Time>,
    /// The parts in this round's [full jobs](crate::allreduce::owner::Owner::full_job), and how long those took.
    pub backlog: (u64, Duration),
    full_job: Option<((JobId, u64), Time)>,
    /// The part of this round that its group has spent waiting for its sum.
    pub lateness: f64,
}

/// What a large sum is made of, if that is like the last.
#[derive(Clone, Copy)]
pub(super) struct Mix {
    /// See [`Word::shrinkage`](crate::allreduce::group_leader::Word::shrinkage).
    pub shrinkage: f64,
    /// The size of a part that has the time. The last update's may have been far smaller, as the first epoch's are.
    pub part_bytes: f64,
}

impl Mix {
    /// `None` in a run whose chunks are dealt by the uplinks alone.
    pub fn of(charter: &Charter, last: &Update, plan: &Plan) -> Option<Self> {
        if !charter.speaks_3003() || !has_large_sums(charter) {
            return None;
        }
        let contributions = last.groups.iter().flatten();
        let count = |format| contributions.clone().filter(|it| it.format == Some(format)).count() as u64;
        let formats = charter.formats_for_many_samples().chain(charter.upload_formats());
        let bytes = formats.map(|format| count(format) * charter.upload_bytes(Some(format))).sum::<u64>().max(1) as f64;
        let sum_bytes = plan.groups.len() as u64 * charter.bytes(Stage::GroupSum);
        Some(Self { shrinkage: sum_bytes as f64 / bytes, part_bytes: charter.chunk_bytes(Stage::Contribution) as f64 })
    }
}

impl Workload {
    /// To be called on every tick.
    pub fn note(&mut self, cx: &Context, is_busy: bool) {
        self.so_far += self.busy_since.map(|since| cx.since(since)).unwrap_or_default();
        self.busy_since = is_busy.then_some(cx.now);
    }

    /// The same, with the full job that is running.
    pub fn note_backlog(&mut self, cx: &Context, running: Option<(JobId, u64)>) {
        if let Some(((_, parts), began)) = self.full_job.take_if(|(job, _)| Some(*job) != running) {
            self.backlog = (self.backlog.0 + parts, self.backlog.1 + cx.since(began));
        }
        self.full_job = self.full_job.or(running.map(|job| (job, cx.now)));
    }

    /// Most other owners were done so long `ago`, in a round of this `age`.
    pub fn on_late(&mut self, ago: Duration, age: Duration) {
        self.lateness = self.lateness.max(ago.div_duration_f64(age).min(1.0));
    }

    pub fn next_round(&self) -> Self {
        Self { last: if self.so_far.is_zero() { self.last } else { self.so_far }, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, peer};
    use crate::types::time::ms;

    #[test]
    fn only_busy_time_counts_and_a_round_without_work_changes_nothing() {
        let (mut cx, mut workload) = (context(peer(0)), Workload::default());
        for (at, is_busy) in [(0, false), (100, true), (300, true), (400, false), (700, true), (800, false)] {
            cx.set_time(Time(ms(at)));
            workload.note(&cx, is_busy);
        }
        assert_eq!(workload.next_round().next_round().last, ms(400));
    }
}
