//! How much of a monthly cap may be used by which day, and for how many hours a day that is enough.

use std::fmt;

use bytesize::ByteSize;
use jiff::civil::Date;

use super::month::{Account, Usage};
use crate::Config;

/// A peer leaves this share short of its cap, but no more than so many bytes, since it takes data to hand a vote over.
const RESERVES_PER_CAP: u64 = 20;
const MOST_RESERVED_BYTES: u64 = 1_000_000_000;
/// The days for which [`Traffic::expected_monthly_bytes`](crate::status::Traffic::expected_monthly_bytes) is given.
const FORECAST_DAYS: f64 = 30.0;

/// The month's data is used up, or the part of it that falls to the days so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct MonthlyCap {
    /// The cap.
    pub cap_bytes: u64,
    /// Whether some is left for the month's later days.
    pub is_days_share: bool,
    /// The first day (UTC) on which there is more.
    pub renews: Date,
}

impl MonthlyCap {
    /// Why a peer with these settings would not start today, if its cap is the reason.
    pub fn barring(config: &Config) -> Option<Self> {
        let today = Account::today();
        Budget::of(config)?.check(Usage::of_month(&config.folder, today, config.month_begins_on), today).err()
    }

    /// What is spent, without advice.
    pub fn cause(&self) -> String {
        let share = if self.is_days_share { "today's share of " } else { "" };
        format!("this peer has moved {share}the {} that it may in a month", ByteSize(self.cap_bytes).display().si())
    }
}

impl fmt::Display for MonthlyCap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: start it again on {} (UTC), or with a higher monthly cap", self.cause(), self.renews)
    }
}

/// See [`Config::max_monthly_bytes`] and [`Config::spreads_cap`].
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub cap_bytes: u64,
    pub is_spread: bool,
}

impl Budget {
    pub(crate) fn of(config: &Config) -> Option<Self> {
        Some(Self { cap_bytes: config.max_monthly_bytes?, is_spread: config.spreads_cap })
    }

    fn usable_bytes(self) -> u64 {
        self.cap_bytes - (self.cap_bytes / RESERVES_PER_CAP).min(MOST_RESERVED_BYTES)
    }

    /// Each day of the count adds an equal share, and what one leaves unused goes to the next.
    pub(super) fn check(self, usage: Usage, today: Date) -> Result<(), MonthlyCap> {
        let (days, usable_bytes, cap_bytes) = (usage.days(), self.usable_bytes(), self.cap_bytes);
        if usage.bytes >= usable_bytes {
            return Err(MonthlyCap { cap_bytes, is_days_share: false, renews: days.end });
        }
        let all_days = (days.end - days.start).get_days() as u128;
        let spent_days = u128::from(usage.bytes) * all_days / u128::from(usable_bytes);
        let renews = days.start.saturating_add(jiff::Span::new().days(spent_days as i64));
        match self.is_spread && today.max(days.start) < renews {
            true => Err(MonthlyCap { cap_bytes, is_days_share: true, renews }),
            false => Ok(()),
        }
    }

    /// A peer that leaves each day has to catch up each day. If that takes over half of a day's share, it comes less often.
    pub(super) fn hours_a_day(self, usage: Usage, today: Date, joining_bytes: u64, expected_monthly_bytes: u64) -> f64 {
        let days_left = (usage.days().end - today.max(usage.days().start)).get_days().max(1);
        let share = self.usable_bytes().saturating_sub(usage.bytes) as f64 / f64::from(days_left);
        let whole_day = expected_monthly_bytes as f64 / FORECAST_DAYS;
        if share >= whole_day { 24.0 } else { 24.0 * (share - (joining_bytes as f64).min(share / 2.0)) / whole_day }
    }
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    const GB: u64 = 1_000_000_000;
    /// 10 GB for each day of April.
    const BUDGET: Budget = Budget { cap_bytes: 301 * GB, is_spread: true };

    fn renews(began: i8, gigabytes: u64, today: i8) -> Option<Date> {
        let spent = BUDGET.check(Usage::new(date(2027, 4, began), gigabytes * GB), date(2027, 4, today));
        spent.err().map(|spent| spent.renews)
    }

    #[test]
    fn each_day_adds_its_share_and_an_overdraft_costs_days() {
        assert_eq!(renews(1, 9, 1), None);
        assert_eq!(renews(1, 10, 1), Some(date(2027, 4, 2)));
        assert_eq!(renews(1, 10, 2), None);
        assert_eq!(renews(1, 35, 2), Some(date(2027, 4, 4)));
        assert_eq!(renews(1, 69, 7), None, "what was left unused is still there");
        assert_eq!(renews(1, 300, 30), Some(date(2027, 5, 1)));
    }

    #[test]
    fn a_count_that_begins_late_spreads_the_whole_cap_over_the_days_that_are_left() {
        assert_eq!(renews(21, 29, 21), None);
        assert_eq!(renews(21, 30, 21), Some(date(2027, 4, 22)));
    }

    #[test]
    fn the_affordable_hours_allow_for_catching_up_each_day() {
        let today = date(2027, 4, 1);
        let hours = |joining, monthly| BUDGET.hours_a_day(Usage::new(today, 0), today, joining * GB, monthly * GB);
        assert_eq!([hours(2, 300), hours(2, 720), hours(8, 720)], [24.0, 8.0, 5.0]);
    }
}
