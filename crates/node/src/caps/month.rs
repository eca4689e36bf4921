//! The account of a calendar month's data. This is the one thing in a node that reads the wall clock.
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
use crate::disk::Jotting;

/// The count on the disk is ahead by this share of the cap at most, and is written again when half of that is used.
const LEASES_PER_CAP: u64 = 200;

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

/// What has been sent and received in one month.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// Its first day.
    month: Date,
    pub bytes: u64,
}

impl Usage {
    pub(crate) fn file(folder: &Path) -> Jotting<Self> {
        Jotting::new(folder, "traffic")
    }

    /// What `folder` has on record for the month of `today`. A clock that was set back begins no new month.
    pub(crate) fn of(folder: &Path, today: Date) -> Self {
        let month = today.first_of_month();
        Self::file(folder).read().filter(|usage| usage.month >= month).unwrap_or(Self { month, bytes: 0 })
    }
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

    /// Turns to a new month if one has begun, and tells the meter what is left.
    pub(crate) fn review(&mut self, today: Date) -> Result<(), MonthlyCap> {
        if today.first_of_month() > self.opening.month {
            self.opening = Usage { month: today.first_of_month(), bytes: 0 };
            self.moved_before = self.meter.moved_bytes();
        }
        let Some(cap_bytes) = self.cap_bytes else { return Ok(()) };
        self.meter.allow(self.moved_before.saturating_add(cap_bytes.saturating_sub(self.opening.bytes)));
        let renews = self.opening.month.saturating_add(jiff::Span::new().months(1));
        if self.usage().bytes < cap_bytes { Ok(()) } else { Err(MonthlyCap { cap_bytes, renews }) }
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
        Usage::file(folder.path()).write(&Usage { month: date(2026, 12, 1), bytes: 2000 });
        let spent = Some(MonthlyCap { cap_bytes: 2000, renews: date(2027, 1, 1) });
        assert_eq!(open(folder.path(), date(2026, 12, 31)).err(), spent);
        assert_eq!(open(folder.path(), date(2026, 11, 30)).err(), spent, "the clock was set back");
        assert_eq!(open(folder.path(), date(2027, 1, 1)).unwrap().usage().bytes, 0);
    }

    #[test]
    fn the_disk_is_ahead_of_the_count_and_follows_it_into_a_new_month() {
        let december = Usage { month: date(2026, 12, 1), bytes: 500 };
        let mut account = Account::open(december, Some(2000), Meter::new(None)).unwrap();
        assert_eq!(account.entry(false), Some(Usage { bytes: 510, ..december }));
        assert_eq!(account.entry(true), None);
        account.review(date(2027, 1, 2)).unwrap();
        assert_eq!(account.entry(false), Some(Usage { month: date(2027, 1, 1), bytes: 10 }));
    }
}
