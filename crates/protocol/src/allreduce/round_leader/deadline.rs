//! The time by which a round that has been offered its target is given up, whatever has happened since.
//!
//! Nothing restarts it. Briefs carry it, so that the next leader goes on with it.

use std::time::Duration;

use crate::types::time::{Millis, Time};

/// When the target was first offered, and how long its uploads were then expected to take.
#[derive(Clone, Copy, Default)]
pub(crate) struct Deadline(Option<(Time, Duration)>);

impl Deadline {
    /// Only the first call counts.
    pub fn start(&mut self, now: Time, uploads: Duration) {
        self.0.get_or_insert((now, uploads));
    }

    pub fn to_brief(self, now: Time) -> Option<(Millis, Millis)> {
        self.0.map(|(at, uploads)| ((now - at).into(), uploads.into()))
    }

    pub fn on_brief(&mut self, now: Time, offered: Option<(Millis, Millis)>) {
        if let Some((ago, uploads)) = offered {
            self.start(now - ago.get(), uploads.get());
        }
    }

    pub fn running_for(self, now: Time) -> Duration {
        self.0.map_or(Duration::ZERO, |(at, _)| now - at)
    }

    /// Whether the round has had its uploads' time twice, and `closing` besides. It gets as much again for each of the
    /// `long_rounds` before it, so a swarm that is slower than it seems still closes its epoch in the end.
    pub fn has_passed(self, now: Time, closing: Duration, long_rounds: u32) -> bool {
        self.0.is_some_and(|(at, uploads)| now - at > (2 * uploads + closing) * (long_rounds + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::time::ms;

    #[test]
    fn neither_a_new_forecast_nor_a_new_leader_restarts_it_and_a_later_round_gets_longer() {
        let (mut first, mut next) = (Deadline::default(), Deadline::default());
        first.start(Time(ms(10_000)), ms(5000));
        first.start(Time(ms(50_000)), ms(60_000));
        next.on_brief(Time(ms(70_000)), first.to_brief(Time(ms(70_000))));
        next.start(Time(ms(80_000)), ms(60_000));
        let has_passed = |at, long_rounds| next.has_passed(Time(ms(at)), ms(100_000), long_rounds);
        assert_eq!([has_passed(120_000, 0), has_passed(120_001, 0)], [false, true]);
        assert_eq!([has_passed(230_000, 1), has_passed(230_001, 1)], [false, true]);
    }
}
