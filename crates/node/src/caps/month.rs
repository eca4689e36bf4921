//! The account of a calendar month's data. It goes by the wall clock.
//!
//! Under a cap, the count on the disk runs a little ahead of the true one. So a kill costs a sliver of the month's data
//! rather than winning some back, unless the peer moves that sliver faster than the disk writes.

use std::path::Path;
use std::sync::Arc;

use bytesize::ByteSize;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use super::meter::Meter;
use crate::disk::TrafficFile;

/// The count on the disk is ahead by this share of the cap at most, and is written again when half of that is used.
const LEASES_PER_CAP: u64 = 200;
/// A peer leaves this share short of its cap, but no more than so many bytes, since it takes data to hand a vote over.
const RESERVES_PER_CAP: u64 = 20;
const MOST_RESERVED_BYTES: u64 = 1_000_000_000;
/// No run is older than this program, so a clock that shows an earlier month has yet to be set.
const EARLIEST_MONTH: Date = Date::constant(2026, 1, 1);

/// The month's data is used up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this peer has moved the {} that it may in a month: start it again on {renews} (UTC), or with a higher monthly cap",
    ByteSize(*cap_bytes).display().si()
)]
pub struct MonthlyCap {
    /// The cap.
    pub cap_bytes: u64,
    renews: Date,
}

impl MonthlyCap {
    /// Whether the peer of `folder` has used up this month's data under such a cap.
    pub fn is_reached(folder: &Path, cap_bytes: u64) -> bool {
        Usage::of(folder, Account::today()).has_reached(cap_bytes)
    }
}

/// What has been sent and received in one month.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// Its first day.
    month: Date,
    pub bytes: u64,
    /// How many of those it had when the clock last turned to this month.
    bytes_at_turn: u64,
    /// The counts of the last few other months that the clock has shown, the latest first. It may come back to them.
    others: [Option<(Date, u64)>; 3],
}

impl Usage {
    fn new(month: Date, bytes: u64) -> Self {
        Self { month, bytes, bytes_at_turn: 0, others: [None; 3] }
    }

    /// What `folder` has on record for the month of `today`.
    pub(crate) fn of(folder: &Path, today: Date) -> Self {
        TrafficFile::of(folder).read().map_or(Self::new(today.first_of_month(), 0), |usage| usage.on(today))
    }

    fn has_reached(self, cap_bytes: u64) -> bool {
        self.bytes >= cap_bytes - (cap_bytes / RESERVES_PER_CAP).min(MOST_RESERVED_BYTES)
    }

    /// The count once the clock shows `today`. A clock that goes back was wrong, or is now, so it begins no new count.
    fn on(self, today: Date) -> Self {
        let month = today.first_of_month();
        let known = self.others.iter().flatten().find(|(other, _)| *other == month).map(|&(_, bytes)| bytes);
        let since_turn = self.bytes.saturating_sub(self.bytes_at_turn);
        let mut begun = self.others.iter().flatten().map(|&(other, _)| other).chain([EARLIEST_MONTH]);
        let was_behind = begun.any(|other| self.month < other && other < month);
        let bytes = match known {
            _ if month == self.month => return self,
            _ if month == next_month(self.month) => known.unwrap_or(0),
            Some(bytes) => bytes + since_turn,
            None if was_behind => since_turn,
            None if month > self.month => 0,
            None if next_month(month) == self.month => return self,
            None => self.bytes,
        };
        let others = self.others.into_iter().flatten().filter(|(other, _)| *other != month);
        let mut others = std::iter::once((self.month, self.bytes)).chain(others);
        Self { month, bytes, bytes_at_turn: bytes, others: std::array::from_fn(|_| others.next()) }
    }
}

fn next_month(month: Date) -> Date {
    month.saturating_add(jiff::Span::new().months(1))
}

pub(crate) struct Account {
    meter: Arc<Meter>,
    cap_bytes: Option<u64>,
    /// The usage when the meter stood at `moved_before`.
    opening: Usage,
    moved_before: u64,
    /// What the disk was last given.
    written: Option<Usage>,
}

impl Account {
    pub(crate) fn today() -> Date {
        TimeZone::UTC.to_datetime(jiff::Timestamp::now()).date()
    }

    pub(crate) fn open(opening: Usage, cap_bytes: Option<u64>, meter: Arc<Meter>) -> Result<Self, MonthlyCap> {
        let mut account = Self { meter, cap_bytes, opening, moved_before: 0, written: None };
        account.review(opening.month).map(|()| account)
    }

    pub(crate) fn usage(&self) -> Usage {
        Usage { bytes: self.opening.bytes + self.meter.moved_bytes() - self.moved_before, ..self.opening }
    }

    /// Turns to the month that the clock shows, and tells the meter what is left.
    pub(crate) fn review(&mut self, today: Date) -> Result<(), MonthlyCap> {
        let mut usage = self.usage().on(today);
        if usage.month > next_month(self.opening.month) {
            // A month that is skipped under a running peer shows that the clock was behind.
            usage.bytes = usage.bytes.max(self.meter.moved_bytes() - self.moved_before);
            usage.bytes_at_turn = usage.bytes;
        }
        if usage.month != self.opening.month {
            (self.opening, self.moved_before) = (usage, self.meter.moved_bytes());
        }
        let Some(cap_bytes) = self.cap_bytes else { return Ok(()) };
        self.meter.allow(self.moved_before.saturating_add(cap_bytes.saturating_sub(self.opening.bytes)));
        let renews = next_month(self.opening.month);
        if self.usage().has_reached(cap_bytes) { Err(MonthlyCap { cap_bytes, renews }) } else { Ok(()) }
    }

    /// What to write now, if anything. Without a cap that is only the true count, and only when it is `routine`.
    pub(crate) fn entry(&mut self, routine: bool) -> Option<Usage> {
        let usage = self.usage();
        let Some(cap_bytes) = self.cap_bytes else { return routine.then_some(usage) };
        let ahead_by = |bytes: u64| Usage { bytes: cap_bytes.min(usage.bytes + bytes), ..usage };
        let lease = cap_bytes / LEASES_PER_CAP;
        if self
            .written
            .is_some_and(|written| written.month == usage.month && written.bytes >= ahead_by(lease / 2).bytes)
        {
            return None;
        }
        self.written = Some(ahead_by(lease));
        self.written
    }
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    fn open(folder: &Path, today: Date) -> Result<Account, MonthlyCap> {
        Account::open(Usage::of(folder, today), Some(2000), Meter::new(None))
    }

    #[test]
    fn a_spent_month_stays_spent_until_the_next_begins() {
        let folder = tempfile::tempdir().unwrap();
        TrafficFile::of(folder.path()).write(&Usage::new(date(2026, 12, 1), 2000)).unwrap();
        let spent = Some(MonthlyCap { cap_bytes: 2000, renews: date(2027, 1, 1) });
        assert_eq!(open(folder.path(), date(2026, 12, 31)).err(), spent);
        assert_eq!(open(folder.path(), date(2026, 11, 30)).err(), spent, "the clock was set back");
        assert_eq!(open(folder.path(), date(2027, 1, 1)).unwrap().usage().bytes, 0);
    }

    #[test]
    fn a_peer_begins_to_leave_while_it_has_data_left_to_hand_its_vote_over() {
        let (meter, today) = (Meter::new(None), date(2027, 1, 1));
        let mut account = Account::open(Usage::new(today, 0), Some(2000), meter.clone()).unwrap();
        meter.count_received(1899);
        assert!(account.review(today).is_ok());
        meter.count_received(1);
        assert!(account.review(today).is_err());
        assert_eq!(meter.grant(1000).unwrap(), 100);
    }

    #[test]
    fn the_disk_is_ahead_of_the_count_and_follows_it_into_a_new_month() {
        let december = Usage::new(date(2026, 12, 1), 500);
        let mut account = Account::open(december, Some(2000), Meter::new(None)).unwrap();
        assert_eq!(account.entry(false), Some(Usage { bytes: 510, ..december }));
        assert_eq!(account.entry(true), None);
        account.review(date(2027, 1, 2)).unwrap();
        assert_eq!(account.entry(false).map(|usage| (usage.month, usage.bytes)), Some((date(2027, 1, 1), 10)));
    }

    /// A peer under a cap that has moved 500 bytes in January, and has then seen the clock show each of `days`.
    fn after_seeing(days: &[Date]) -> Account {
        let mut account = Account::open(Usage::new(date(2027, 1, 1), 500), Some(2000), Meter::new(None)).unwrap();
        days.iter().for_each(|&day| account.review(day).unwrap());
        account
    }

    #[test]
    fn a_clock_that_is_wrong_for_a_moment_changes_neither_the_count_nor_its_month() {
        let today = date(2027, 1, 5);
        for wrong in [date(2027, 2, 1), date(2037, 1, 5), date(2026, 12, 31), date(1970, 1, 1)] {
            let usage = after_seeing(&[wrong, today, wrong, today]).usage();
            assert_eq!((usage.month, usage.bytes), (date(2027, 1, 1), 500), "after {wrong}");
            assert_eq!(after_seeing(&[wrong, today, date(2027, 2, 1)]).usage().bytes, 0, "after {wrong}");
        }
    }

    #[test]
    fn what_is_moved_while_the_clock_is_years_behind_counts_in_the_true_month() {
        let (today, unset) = (date(2027, 1, 5), date(1970, 1, 1));
        let behind = Usage::new(date(2027, 1, 1), 500).on(unset);
        assert_eq!(Usage { bytes: behind.bytes + 300, ..behind }.on(today).bytes, 800);
        assert_eq!(Usage { bytes: behind.bytes + 300, ..behind }.on(date(2027, 2, 5)).bytes, 300, "in a new month");
        let corrected = Usage::new(date(2027, 1, 1), 500).on(date(2037, 1, 5)).on(today);
        assert_eq!(Usage { bytes: 800, ..corrected }.on(date(2027, 3, 5)).bytes, 0, "it was never behind");
    }

    #[test]
    fn what_a_new_folder_moves_before_its_clock_is_first_set_counts_in_the_true_month() {
        assert_eq!(Usage::new(date(1970, 1, 1), 300).on(date(2027, 1, 5)).bytes, 300);
        assert_eq!(Usage::new(date(1970, 1, 1), 300).on(date(1970, 3, 5)).bytes, 0, "it is never set");
    }

    #[test]
    fn what_a_running_peer_has_moved_still_counts_when_its_clock_is_set_months_ahead() {
        let meter = Meter::new(None);
        let mut account = Account::open(Usage::new(date(2026, 6, 1), 500), Some(2000), meter.clone()).unwrap();
        meter.count_received(300);
        account.review(date(2027, 1, 5)).unwrap();
        assert_eq!(account.usage().bytes, 300);
        account.review(date(2026, 6, 9)).unwrap();
        assert_eq!(account.usage().bytes, 800, "it counts once if the clock was right after all");
    }

    #[test]
    #[should_panic(expected = "known issue LATE 7")]
    fn what_a_new_folder_moves_while_its_clock_is_some_months_behind_counts_in_the_true_month() {
        let counted = Usage::new(date(2026, 6, 1), 300).on(date(2027, 1, 5)).bytes;
        assert!(counted == 300, "known issue LATE 7: it stays in the wrong month");
    }

    #[test]
    fn a_count_from_a_clock_that_was_years_ahead_is_carried_into_the_present_month() {
        let folder = tempfile::tempdir().unwrap();
        TrafficFile::of(folder.path()).write(&Usage::new(date(2037, 1, 1), 2000)).unwrap();
        let spent = Some(MonthlyCap { cap_bytes: 2000, renews: date(2027, 2, 1) });
        assert_eq!(open(folder.path(), date(2027, 1, 5)).err(), spent);
    }
}
