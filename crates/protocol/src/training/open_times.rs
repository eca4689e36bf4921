//! How long epochs have lately taken contributions, and when a long upload should therefore begin.

use std::time::Duration;

use crate::types::time::{Time, ms};

/// A long upload is meant to end this long before the time at which epochs have been heard to close.
const LEAD: Duration = ms(1500);

/// How long the last two epochs took from the seal before to their close.
#[derive(Default)]
pub(crate) struct OpenTimes {
    opened_at: Option<Time>,
    last: [Option<Duration>; 2],
}

impl OpenTimes {
    pub fn open(&mut self, now: Time) {
        self.close(now);
        self.opened_at = Some(now);
    }

    pub fn close(&mut self, now: Time) {
        if let Some(opened_at) = self.opened_at.take() {
            self.last = [Some(now - opened_at), self.last[0]];
        }
    }

    /// The shorter, since a fault can draw any one epoch out.
    pub fn usual(&self) -> Duration {
        self.last.into_iter().flatten().min().unwrap_or_default()
    }

    /// How long this epoch stays open if it is like the last, unless that is over.
    pub fn usual_close_in(&self, now: Time) -> Option<Duration> {
        self.usual().checked_sub(now - self.opened_at?).filter(|left| !left.is_zero())
    }

    /// When to cut for an upload that takes most of an epoch, whatever the forecast says.
    ///
    /// The first forecast comes a second or two after the seal, and then waits for the uploads that have yet to begin, so
    /// that delay would add to every epoch. To cut early costs no samples if the next batch counts toward the next epoch.
    /// Short uploads are left to the forecast, which makes the epoch's size come out right. See journal/short-rounds.md.
    pub fn cut_by(&self, upload: Duration) -> Option<Time> {
        let usual = self.usual();
        let is_long = (usual / 2..usual + LEAD).contains(&upload) && upload > 2 * LEAD;
        self.opened_at.filter(|_| is_long).map(|at| at + usual.saturating_sub(upload + LEAD))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_upload_that_takes_most_of_an_epoch_begins_by_the_last_epochs_timing() {
        let mut times = OpenTimes::default();
        times.open(Time(ms(1000)));
        assert_eq!(times.cut_by(ms(10_000)), None);
        times.close(Time(ms(15_000)));
        times.close(Time(ms(17_000)));
        times.open(Time(ms(20_000)));
        let cuts = [2000, 10_000, 13_000, 16_000].map(|upload| times.cut_by(ms(upload)));
        assert_eq!(cuts, [None, Some(Time(ms(22_500))), Some(Time(ms(20_000))), None]);
    }
}
