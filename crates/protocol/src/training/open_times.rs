//! How long epochs have lately taken contributions.

use std::time::Duration;

use crate::types::time::Time;
use crate::types::timing::SILENCE;

/// How long the last two epochs took from the seal before to their close.
#[derive(Default)]
pub(crate) struct OpenTimes {
    opened_at: Option<Time>,
    last: [Option<Duration>; 2],
    closed_at: Option<Time>,
    /// From the last three closes to their seals.
    tails: [Option<Duration>; 3],
}

impl OpenTimes {
    pub fn open(&mut self, now: Time) {
        if let Some(closed_at) = self.closed_at {
            self.tails = [Some(now - closed_at), self.tails[0], self.tails[1]];
        }
        self.close(now);
        (self.opened_at, self.closed_at) = (Some(now), None);
    }

    pub fn close(&mut self, now: Time) {
        if let Some(opened_at) = self.opened_at.take() {
            self.last = [Some(now - opened_at), self.last[0]];
            self.closed_at = Some(now);
        }
    }

    /// The shorter, since a fault can draw any one epoch out.
    pub fn usual(&self) -> Duration {
        self.last.into_iter().flatten().min().unwrap_or_default()
    }

    /// The time from a close to its seal: the median of three, which are guessed at first.
    pub fn tail(&self) -> Duration {
        let mut tails = self.tails.map(|tail| tail.unwrap_or(SILENCE));
        tails.sort_unstable();
        tails[1]
    }

    /// In how long this epoch should be sealed, if it has closed.
    pub fn seal_in(&self, now: Time) -> Option<Duration> {
        Some(self.closed_at? + self.tail() - now)
    }

    /// How long this epoch has been open, if it still is.
    pub fn open_for(&self, now: Time) -> Option<Duration> {
        Some(now - self.opened_at?)
    }

    /// How long this epoch stays open if it is like the last, unless that is over.
    pub fn usual_close_in(&self, now: Time) -> Option<Duration> {
        self.usual().checked_sub(now - self.opened_at?).filter(|left| !left.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::time::ms;

    #[test]
    fn one_seal_that_is_late_or_early_does_not_move_the_tail() {
        let (mut times, mut now) = (OpenTimes::default(), Time::default());
        times.open(now);
        let tails = [9000, 1000, 1100, 0, 1200].map(|tail_ms| {
            times.close(now);
            now = now + ms(tail_ms);
            times.open(now);
            times.tail().as_millis()
        });
        assert_eq!(tails, [3000, 3000, 1100, 1000, 1100]);
    }

    #[test]
    fn an_epoch_is_expected_to_stay_open_as_long_as_the_shorter_of_the_last_two() {
        let mut times = OpenTimes::default();
        times.open(Time(ms(1000)));
        assert_eq!(times.usual_close_in(Time(ms(2000))), None);
        times.close(Time(ms(15_000)));
        times.open(Time(ms(20_000)));
        times.close(Time(ms(50_000)));
        times.open(Time(ms(60_000)));
        assert_eq!([61_000, 74_000].map(|at| times.usual_close_in(Time(ms(at)))), [Some(ms(13_000)), None]);
    }
}
