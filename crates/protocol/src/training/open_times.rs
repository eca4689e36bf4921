//! How long epochs have lately taken contributions.

use std::time::Duration;

use crate::types::time::Time;
use crate::types::timing::SILENCE;

/// How long the last two epochs took from the seal before to their close.
#[derive(Default)]
pub(crate) struct OpenTimes {
    opened_at: Option<Time>,
    last: [Option<Duration>; 2],
    /// From when an epoch began to close, and from when this peer's uploads ended.
    closing: ToSeal,
    uploaded: ToSeal,
}

/// The time from some moment of an epoch to its seal.
#[derive(Default)]
struct ToSeal {
    from: Option<Time>,
    last: [Option<Duration>; 3],
}

impl ToSeal {
    fn seal(&mut self, now: Time) {
        if let Some(from) = self.from.take() {
            self.last = [Some(now - from), self.last[0], self.last[1]];
        }
    }

    /// The median of three, which are guessed at first.
    fn usual(&self) -> Duration {
        let mut last = self.last.map(|time| time.unwrap_or(SILENCE));
        last.sort_unstable();
        last[1]
    }
}

impl OpenTimes {
    pub fn open(&mut self, now: Time) {
        self.closing.seal(now);
        self.uploaded.seal(now);
        self.close(now, Duration::ZERO);
        (self.opened_at, self.closing.from) = (Some(now), None);
    }

    /// The epoch begins to close, and takes uploads for a `head_start` longer.
    pub fn close(&mut self, now: Time, head_start: Duration) {
        if let Some(opened_at) = self.opened_at.take() {
            self.last = [Some(now + head_start - opened_at), self.last[0]];
            self.closing.from = Some(now);
        }
    }

    /// This peer is still uploading.
    pub fn upload(&mut self, now: Time) {
        self.uploaded.from = Some(now);
    }

    /// The shorter, since a fault can draw any one epoch out.
    pub fn usual(&self) -> Duration {
        self.last.into_iter().flatten().min().unwrap_or_default()
    }

    /// The usual time from the end of this peer's uploads to the seal.
    pub fn upload_tail(&self) -> Option<Duration> {
        self.uploaded.last[1].map(|_| self.uploaded.usual())
    }

    /// In how long this epoch should be sealed, if it has closed.
    pub fn seal_in(&self, now: Time) -> Option<Duration> {
        Some(self.closing.from? + self.closing.usual() - now)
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
            times.upload(now);
            now = now + ms(tail_ms);
            times.open(now);
            times.upload_tail().map(|tail| tail.as_millis())
        });
        assert_eq!(tails, [None, Some(3000), Some(1100), Some(1000), Some(1100)]);
    }

    #[test]
    fn an_epoch_is_expected_to_stay_open_as_long_as_the_shorter_of_the_last_two() {
        let mut times = OpenTimes::default();
        times.open(Time(ms(1000)));
        assert_eq!(times.usual_close_in(Time(ms(2000))), None);
        times.close(Time(ms(15_000)), Duration::ZERO);
        times.open(Time(ms(20_000)));
        times.close(Time(ms(50_000)), Duration::ZERO);
        times.open(Time(ms(60_000)));
        assert_eq!([61_000, 74_000].map(|at| times.usual_close_in(Time(ms(at)))), [Some(ms(13_000)), None]);
    }
}
