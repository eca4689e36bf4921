//! Samples beyond the target, so that a swarm of many groups need not wait for its slowest.
//!
//! With hundreds of groups, one loses an owner or its leader in nearly every close, and takes seconds to mend. The forecast
//! does not plan for the reserve: it errs late, so those samples are a moment behind the target anyway.

use std::time::Duration;

use crate::types::ids::Samples;
use crate::types::time::{Time, ms};

/// One group in so many may be left behind. A swarm with fewer seldom loses one, and keeps no reserve.
const GROUPS_PER_SPARE: usize = 64;
/// One sample in so many is not worth waiting for.
const NEGLIGIBLE: u64 = 200;
/// Once the target is there, the reserve is waited for no longer than this.
const PATIENCE: Duration = ms(400);

/// How many of so many groups are waited for.
pub(super) fn needed_groups(groups: usize) -> usize {
    groups - groups / GROUPS_PER_SPARE
}

pub(super) struct Reserve {
    /// The target and the reserve together.
    aim: Samples,
    target: Samples,
    /// Since when the target has been there.
    enough_at: Option<Time>,
    /// The same for the reserve, or the end of the wait for it.
    ripe_at: Option<Time>,
}

impl Reserve {
    pub fn new(target: Samples, groups: usize) -> Self {
        let spare = Samples(target.0 / groups as u64 * (groups / GROUPS_PER_SPARE) as u64);
        Self { aim: target + spare, target, enough_at: None, ripe_at: None }
    }

    /// Whether it is time to sum, now that so many samples are with their owners.
    pub fn is_ripe(&mut self, now: Time, complete: Samples) -> bool {
        self.enough_at = (complete >= self.target).then(|| self.enough_at.unwrap_or(now));
        if complete >= self.aim {
            // Whoever is lost from here on is what the reserve is for.
            self.enough_at = Some(Time::default());
        }
        let is_ripe = complete >= self.aim || self.enough_at.is_some_and(|at| now - at >= PATIENCE);
        self.ripe_at = is_ripe.then(|| self.ripe_at.unwrap_or(now));
        is_ripe
    }

    /// Whether a ripe sum waits all the same, for uploads that were planned: those that will end within the epoch's
    /// window, or a moment after the sum is ripe. `coming` gives all the samples that will have arrived within a time.
    pub fn awaits(
        &self,
        now: Time,
        (ends_at, head_start): (Time, Duration),
        complete: Samples,
        coming: impl FnOnce(Duration) -> Samples,
    ) -> bool {
        let until = (ends_at - head_start).max(self.ripe_at.unwrap_or(now)) + PATIENCE;
        now < until && coming(until - now + head_start).0 > complete.0 + complete.0 / NEGLIGIBLE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_swarm_of_few_groups_sums_as_soon_as_it_has_its_target() {
        let mut reserve = Reserve::new(Samples(6300), 63);
        assert!(!reserve.is_ripe(Time(ms(5000)), Samples(6299)));
        assert!(reserve.is_ripe(Time(ms(5000)), Samples(6300)));
    }

    #[test]
    fn a_ripe_sum_waits_for_uploads_that_will_end_within_the_window_and_for_no_others() {
        let mut reserve = Reserve::new(Samples(1000), 1);
        assert!(reserve.is_ripe(Time(ms(1000)), Samples(1000)));
        let awaits = |now, ends_at| {
            let coming = |within| Samples(if ms(now) + within >= ms(ends_at) { 1100 } else { 1000 });
            reserve.awaits(Time(ms(now)), (Time(ms(5000)), ms(2000)), Samples(1000), coming)
        };
        assert_eq!([awaits(1000, 5000), awaits(1000, 6000), awaits(3500, 5000)], [true, false, false]);
    }

    #[test]
    fn a_large_one_waits_a_moment_for_its_reserve_and_may_then_lose_it() {
        let ripe = |steps: &[(u64, u64)]| {
            let mut reserve = Reserve::new(Samples(32_000), 320);
            steps.iter().map(|&(at, complete)| reserve.is_ripe(Time(ms(at)), Samples(complete))).collect::<Vec<_>>()
        };
        assert_eq!(ripe(&[(5000, 32_000), (5300, 32_499), (5400, 32_499)]), [false, false, true]);
        assert_eq!(ripe(&[(5000, 32_500), (5100, 32_000), (5200, 31_999)]), [true, true, false]);
    }
}
