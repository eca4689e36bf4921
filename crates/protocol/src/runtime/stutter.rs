//! Tells whether this process is paused for most of the time, as on a machine that is swapping.

use std::time::Duration;

use crate::types::time::ms;

/// A tick that is late by less is ordinary on a busy machine.
const LEAST_PAUSE: Duration = ms(250);
/// No pause counts for more, so one sleep or two are not a stutter.
const MOST_PER_PAUSE: Duration = ms(1000);
/// It stutters while its pauses exceed its running time by this much.
const THRESHOLD: Duration = ms(3000);
/// So it is taken for sound again after running for the difference.
const MAX_EXCESS: Duration = ms(8000);

#[derive(Default)]
pub(crate) struct Stutter {
    /// By how much the recent pauses exceed the time between them.
    excess: Duration,
}

impl Stutter {
    /// Notes that time has `passed`, of which so much was after a tick was due.
    pub fn pass(&mut self, passed: Duration, overdue: Duration) {
        self.excess = match overdue < LEAST_PAUSE {
            true => self.excess.saturating_sub(passed),
            false => (self.excess + overdue.min(MOST_PER_PAUSE)).min(MAX_EXCESS),
        };
    }

    pub fn is_on(&self) -> bool {
        self.excess > THRESHOLD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(stutter: &mut Stutter, times: usize, pause_ms: u64, running_ms: u64) -> bool {
        for _ in 0..times {
            stutter.pass(ms(pause_ms), ms(pause_ms));
            stutter.pass(ms(running_ms), Duration::ZERO);
        }
        stutter.is_on()
    }

    #[test]
    fn a_sleep_a_busy_machine_and_pauses_that_are_the_lesser_part_are_no_stutter() {
        for (times, pause_ms, running_ms) in [(2, 3_600_000, 0), (1000, 200, 1), (1000, 900, 1000)] {
            assert!(!after(&mut Stutter::default(), times, pause_ms, running_ms), "{pause_ms}");
        }
    }

    #[test]
    fn a_stutter_is_noticed_within_seconds_and_forgotten_as_soon() {
        let mut stutter = Stutter::default();
        assert!(after(&mut stutter, 4, 1000, 10) && after(&mut stutter, 1000, 1000, 10));
        assert!(after(&mut stutter, 1, 0, 4000) && !after(&mut stutter, 1, 0, 1000));
    }
}
