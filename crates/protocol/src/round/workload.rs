//! How long a peer's sums and steps take in a round. The head start has to cover that, and machines differ severalfold.

use std::time::Duration;

use crate::runtime::context::Context;
use crate::types::time::Time;

#[derive(Default)]
pub(super) struct Workload {
    /// In the last round in which there was any.
    pub last: Duration,
    so_far: Duration,
    busy_since: Option<Time>,
}

impl Workload {
    /// To be called on every tick.
    pub fn note(&mut self, cx: &Context, is_busy: bool) {
        self.so_far += self.busy_since.map(|since| cx.since(since)).unwrap_or_default();
        self.busy_since = is_busy.then_some(cx.now);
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
