//! The account of a month's data. It goes by the wall clock.
//!
//! Under a cap, the count on the disk runs a little ahead of the true one. So a kill costs a sliver of the month's data
//! rather than winning some back, unless the peer moves that sliver faster than the disk writes.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use super::budget::{Budget, MonthlyCap};
use super::meter::Meter;
use crate::disk::TrafficFile;

/// The count on the disk is ahead by this share of the cap at most, and is written again when half of that is used.
const LEASES_PER_CAP: u64 = 200;
/// However small the state, the handshakes of a start are not worth less than this.
const LEAST_STAY_BYTES: u64 = 1_000_000;
/// No run is older than this program, so a clock that shows an earlier month has yet to be set.
const EARLIEST_MONTH: Date = Date::constant(2026, 1, 1);

/// What has been sent and received in one month.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// The first day of the calendar's month in which it begins.
    month: Date,
    pub bytes: u64,
    /// How many of those it had when the clock last turned to this month.
    bytes_at_turn: u64,
    /// The counts of the last few other months that the clock has shown, the latest first. It may come back to them.
    others: [Option<(Date, u64)>; 3],
    /// The day of that month on which it begins. This and the next are new in 0.2.0: older files have zeros for them.
    first_day: u8,
    /// The day on which the count began.
    since: Option<Date>,
}

impl Usage {
    pub(super) fn new(today: Date, bytes: u64) -> Self {
        let month = today.first_of_month();
        Self { month, bytes, bytes_at_turn: 0, others: [None; 3], first_day: 1, since: Some(today) }
    }

    /// What `folder` has on record for the month of `today`.
    pub(crate) fn of(folder: &Path, today: Date) -> Self {
        TrafficFile::of(folder).read().map_or(Self::new(today, 0), |usage| usage.on(today))
    }

    /// The same for a month that begins on `first_day`. If the last one began on another, its count is carried over.
    pub(crate) fn of_month(folder: &Path, today: Date, first_day: u8) -> Self {
        let kept = Self::of(folder, today);
        if kept.first_day.max(1) == first_day {
            return kept;
        }
        let carried = Self { first_day, since: kept.since, ..Self::new(today, kept.bytes) };
        Self { month: carried.month_of(today), ..carried }
    }

    /// The day on which this volunteer's month begins, in the calendar's `month`.
    fn beginning_in(self, month: Date) -> Date {
        let day = self.first_day.clamp(1, month.days_in_month().unsigned_abs());
        month.with().day(day as i8).build().expect("the month has that day")
    }

    fn month_of(self, today: Date) -> Date {
        let month = today.first_of_month();
        if today >= self.beginning_in(month) { month } else { month.saturating_sub(jiff::Span::new().months(1)) }
    }

    /// From the first day that this count has seen to the first of the next count's.
    pub(super) fn days(self) -> Range<Date> {
        let whole = self.beginning_in(self.month)..self.beginning_in(next_month(self.month));
        self.since.filter(|since| whole.contains(since)).unwrap_or(whole.start)..whole.end
    }

    /// The count once the clock shows `today`. A clock that goes back was wrong, or is now, so it begins no new count.
    fn on(self, today: Date) -> Self {
        let month = self.month_of(today);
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
        let others = std::array::from_fn(|_| others.next());
        Self { month, bytes, bytes_at_turn: bytes, others, since: Some(today), ..self }
    }
}

fn next_month(month: Date) -> Date {
    month.saturating_add(jiff::Span::new().months(1))
}

pub(crate) struct Account {
    meter: Arc<Meter>,
    budget: Option<Budget>,
    /// The usage when the meter stood at `moved_before`.
    opening: Usage,
    moved_before: u64,
    /// What it took to catch up after this start, or may take at most.
    joining_bytes: u64,
    /// What the disk was last given.
    written: Option<Usage>,
}

impl Account {
    pub(crate) fn today() -> Date {
        TimeZone::UTC.to_datetime(jiff::Timestamp::now()).date()
    }

    pub(crate) fn open(
        (opening, today): (Usage, Date),
        budget: Option<Budget>,
        meter: Arc<Meter>,
        state_bytes: u64,
    ) -> Result<Self, MonthlyCap> {
        budget.map_or(Ok(()), |budget| budget.check(opening, today))?;
        // The updates that are sealed meanwhile come on top of the state.
        let joining_bytes = 2 * state_bytes;
        let mut account = Self { meter, budget, opening, moved_before: 0, joining_bytes, written: None };
        account.review(today).map(|()| account)
    }

    pub(crate) fn usage(&self) -> Usage {
        Usage { bytes: self.opening.bytes + self.meter.moved_bytes() - self.moved_before, ..self.opening }
    }

    /// To be called whenever the peer is in step with the swarm.
    pub(crate) fn on_caught_up(&mut self) {
        self.joining_bytes = self.joining_bytes.min(self.meter.moved_bytes());
    }

    /// See [`Traffic::affordable_hours_a_day`](crate::status::Traffic::affordable_hours_a_day).
    pub(crate) fn hours_a_day(&self, today: Date, expected_monthly_bytes: u64) -> Option<f64> {
        Some(self.budget?.hours_a_day(self.usage(), today, self.joining_bytes, expected_monthly_bytes))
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
        let Some(budget) = self.budget else { return Ok(()) };
        self.meter.allow(self.moved_before.saturating_add(budget.cap_bytes.saturating_sub(self.opening.bytes)));
        // A stay that ended with its download would be of no use, so it overdraws the day. The next days make up for that.
        let has_paid_off = self.meter.moved_bytes() >= (2 * self.joining_bytes).max(LEAST_STAY_BYTES);
        Budget { is_spread: budget.is_spread && has_paid_off, ..budget }.check(self.usage(), today)
    }

    /// What to write now, if anything. Without a cap that is only the true count, and only when it is `routine`.
    pub(crate) fn entry(&mut self, routine: bool) -> Option<Usage> {
        let usage = self.usage();
        let Some(Budget { cap_bytes, .. }) = self.budget else { return routine.then_some(usage) };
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

    const BUDGET: Budget = Budget { cap_bytes: 2000, is_spread: false };

    fn open(folder: &Path, today: Date) -> Result<Account, MonthlyCap> {
        Account::open((Usage::of(folder, today), today), Some(BUDGET), Meter::new(None), 0)
    }

    fn account(usage: Usage, meter: Arc<Meter>) -> Account {
        Account::open((usage, usage.month), Some(BUDGET), meter, 0).unwrap()
    }

    #[test]
    fn a_month_may_begin_on_any_day_and_a_short_one_begins_on_its_last() {
        let folder = tempfile::tempdir().unwrap();
        let usage = Usage { bytes: 700, ..Usage::of_month(folder.path(), date(2027, 2, 10), 31) };
        assert_eq!(usage.days(), date(2027, 2, 10)..date(2027, 2, 28));
        TrafficFile::of(folder.path()).write(&usage).unwrap();
        assert_eq!(Usage::of(folder.path(), date(2027, 2, 27)).bytes, 700);
        let next = Usage::of_month(folder.path(), date(2027, 2, 28), 31);
        assert_eq!((next.bytes, next.days().end), (0, date(2027, 3, 31)));
        assert_eq!(Usage { bytes: 5, ..next }.on(date(2027, 3, 1)).bytes, 5);
    }

    #[test]
    fn a_change_of_the_months_first_day_forgets_nothing_of_the_present_count() {
        for (before, after, ends) in [(1, 15, date(2027, 1, 15)), (15, 1, date(2027, 2, 1))] {
            let (folder, today) = (tempfile::tempdir().unwrap(), date(2027, 1, 10));
            let usage = Usage { bytes: 700, ..Usage::of_month(folder.path(), today, before) };
            TrafficFile::of(folder.path()).write(&usage).unwrap();
            let changed = Usage::of_month(folder.path(), today, after);
            assert_eq!((changed.bytes, changed.days().end), (700, ends));
            assert_eq!(changed.on(ends).bytes, 0);
        }
    }

    #[test]
    fn a_count_of_release_0_1_0_is_read_as_a_calendar_months() {
        let others = [Some((date(2026, 12, 1), 9_u64)), None, None];
        let mut stored = postcard::to_stdvec(&(date(2027, 1, 1), 700_u64, 0_u64, others)).unwrap();
        stored.resize(256, 0);
        let usage: Usage = postcard::from_bytes(&stored).unwrap();
        assert_eq!((usage.on(date(2027, 1, 31)).bytes, usage.days()), (700, date(2027, 1, 1)..date(2027, 2, 1)));
    }

    #[test]
    fn a_stay_overdraws_its_day_until_it_has_moved_twice_what_it_took_to_join() {
        let (meter, today) = (Meter::new(None), date(2027, 4, 1));
        let budget = Budget { cap_bytes: 300_000_000, is_spread: true };
        let mut account =
            Account::open((Usage::new(today, 0), today), Some(budget), meter.clone(), 20_000_000).unwrap();
        meter.count_received(21_000_000);
        account.on_caught_up();
        meter.count_received(20_000_000);
        assert!(account.review(today).is_ok());
        meter.count_received(1_000_000);
        assert_eq!(account.review(today).unwrap_err().renews, date(2027, 4, 5));
    }

    #[test]
    fn a_spent_month_stays_spent_until_the_next_begins() {
        let folder = tempfile::tempdir().unwrap();
        TrafficFile::of(folder.path()).write(&Usage::new(date(2026, 12, 1), 2000)).unwrap();
        let spent = Some(MonthlyCap { cap_bytes: 2000, renews: date(2027, 1, 1), is_days_share: false });
        assert_eq!(open(folder.path(), date(2026, 12, 31)).err(), spent);
        assert_eq!(open(folder.path(), date(2026, 11, 30)).err(), spent, "the clock was set back");
        assert_eq!(open(folder.path(), date(2027, 1, 1)).unwrap().usage().bytes, 0);
    }

    #[test]
    fn a_peer_begins_to_leave_while_it_has_data_left_to_hand_its_vote_over() {
        let (meter, today) = (Meter::new(None), date(2027, 1, 1));
        let mut account = account(Usage::new(today, 0), meter.clone());
        meter.count_received(1899);
        assert!(account.review(today).is_ok());
        meter.count_received(1);
        assert!(account.review(today).is_err());
        assert_eq!(meter.grant(1000).unwrap(), 100);
    }

    #[test]
    fn the_disk_is_ahead_of_the_count_and_follows_it_into_a_new_month() {
        let december = Usage::new(date(2026, 12, 1), 500);
        let mut account = account(december, Meter::new(None));
        assert_eq!(account.entry(false), Some(Usage { bytes: 510, ..december }));
        assert_eq!(account.entry(true), None);
        account.review(date(2027, 1, 2)).unwrap();
        assert_eq!(account.entry(false).map(|usage| (usage.month, usage.bytes)), Some((date(2027, 1, 1), 10)));
    }

    /// A peer under a cap that has moved 500 bytes in January, and has then seen the clock show each of `days`.
    fn after_seeing(days: &[Date]) -> Account {
        let mut account = account(Usage::new(date(2027, 1, 1), 500), Meter::new(None));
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
        let mut account = account(Usage::new(date(2026, 6, 1), 500), meter.clone());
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
        let spent = Some(MonthlyCap { cap_bytes: 2000, renews: date(2027, 2, 1), is_days_share: false });
        assert_eq!(open(folder.path(), date(2027, 1, 5)).err(), spent);
    }
}
