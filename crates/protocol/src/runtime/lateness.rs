//! How far behind this process runs for want of a processor, and by how much that stretches all its patience.
//!
//! A peer whose own ticks are late also reads late, so the silence that it sees is partly its own. And if it went on
//! searching and retrying at the usual pace, it would only fall further behind (journal/overload.md).

use std::time::Duration;

use crate::types::time::Time;
use crate::types::timing::{HEARTBEAT, SILENCE};

/// Timers are this late on an idle machine, on some systems.
const USUAL_S: f64 = 0.025;
/// So even a peer that barely runs gives up on a dead one within half a minute.
const MAX_STRETCH: f64 = 8.0;

#[derive(Default)]
pub(crate) struct Lateness {
    /// Of the recent ticks. It rises within a heartbeat, and falls more slowly, since a backlog outlasts its cause.
    mean_s: f64,
    ticked_at: Time,
}

impl Lateness {
    /// Notes a tick that came `overdue`.
    pub fn on_tick(&mut self, now: Time, overdue: Duration) {
        let passed = now - std::mem::replace(&mut self.ticked_at, now);
        let late_s = overdue.as_secs_f64().min(2.0 * MAX_STRETCH * USUAL_S);
        let span = if late_s > self.mean_s { HEARTBEAT } else { SILENCE };
        self.mean_s += (late_s - self.mean_s) * passed.div_duration_f64(passed + span);
    }

    /// How many times longer than usual this peer waits. It is exactly 1 while it keeps up.
    pub fn stretch(&self) -> f64 {
        (self.mean_s / USUAL_S).clamp(1.0, MAX_STRETCH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::time::ms;

    /// The stretch after so many seconds of ticks that are each so late.
    fn after(lateness: &mut Lateness, seconds: u64, overdue_ms: u64) -> f64 {
        for _ in 0..seconds * 1000 / (250 + overdue_ms) {
            lateness.on_tick(lateness.ticked_at + ms(250 + overdue_ms), ms(overdue_ms));
        }
        lateness.stretch()
    }

    #[test]
    fn patience_grows_with_lateness_up_to_a_bound() {
        let stretches = [0, 20, 100, 1000].map(|overdue_ms| after(&mut Lateness::default(), 10, overdue_ms).round());
        assert_eq!(stretches, [1.0, 1.0, 4.0, 8.0]);
    }

    #[test]
    fn it_is_back_to_usual_within_seconds_of_the_worst_overload() {
        let mut lateness = Lateness::default();
        after(&mut lateness, 600, 1400);
        assert!(after(&mut lateness, 3, 0) > 4.0 && after(&mut lateness, 7, 0) == 1.0);
    }
}
