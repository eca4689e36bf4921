//! Keeps an epoch near its target: at most a tenth over, and one batch for each peer.
//!
//! Contributions count whole, so two rules work together. Each peer stops at its [`quota`], and the quotas of those
//! that are larger than a tenth add up to little more than the target. Leaders then leave out the [surplus](trim), which
//! the small contributions let them do finely enough. See journal/overshoot.md.

use std::time::Duration;

use crate::types::ids::Samples;
use crate::types::progress::{Outlook, Pace};
use crate::types::time::{Millis, ms};

/// A forecast can be this late. A trainer that does much of an epoch in that time cannot be stopped by it.
pub(crate) const FORECAST_ERROR: Duration = ms(700);
/// The shares add up to a little over what is wanted, so that noise in the paces seldom costs a top-up.
const SHARES_TOTAL: f64 = 1.05;

/// Of the batch for each peer that an epoch may be over, one contribution uses no more than so many.
const MOST_BATCHES_OVER: usize = 8;

/// How far an epoch may be over `target`.
fn tolerance(target: Samples) -> Samples {
    Samples(target.0 / 10)
}

/// The part of `wanted` that falls to a peer that computes `rate` of its group's `total_rate`.
pub(crate) fn share(wanted: Samples, rate: f64, total_rate: f64) -> Samples {
    Samples((wanted.0 as f64 * SHARES_TOTAL * rate / total_rate) as u64)
}

/// One peer's shares. A share is dealt as an epoch closes, when work on the next has begun, so it is for the one after.
/// All shares of one epoch are then from one deal.
#[derive(Clone, Copy, Default)]
pub(crate) struct Shares {
    pub this_epoch: Samples,
    pub next_epoch: Samples,
    pub dealt: Samples,
}

impl Shares {
    /// For the first epochs of a run, when no pace is known.
    pub fn equal(target: Samples, peers: usize) -> Self {
        let share = share(target, 1.0, peers as f64);
        Self { this_epoch: share, next_epoch: share, dealt: share }
    }

    pub fn on_new_epoch(&mut self) {
        (self.this_epoch, self.next_epoch) = (self.next_epoch, self.dealt);
    }
}

/// The size at which a contribution that should have `wanted` samples takes no more batches. A small one may always
/// reach the tolerance.
pub(crate) fn limit(target: Samples, wanted: Samples) -> Samples {
    wanted.max(tolerance(target)).max(Samples(1))
}

/// The [`limit`] of a peer's next contribution to the open epoch, or `None` while the forecast can be left to stop it.
pub(crate) fn quota(
    target: Samples,
    peers: usize,
    share: Samples,
    is_top_up: bool,
    outlook: Outlook,
    pace: Pace,
) -> Option<Samples> {
    // A trimmed sum is over by less than its smallest input, so this is small enough too.
    let small = tolerance(target) + Samples(u64::from(pace.batch) * (peers.clamp(1, MOST_BATCHES_OVER) - 1) as u64);
    let may_be_over = tolerance(share) + Samples(pace.batch.into());
    let harmful_error = FORECAST_ERROR.as_secs_f64() - may_be_over.0 as f64 / pace.rate();
    let time_to_compute = |within: Millis| within.get().saturating_sub(pace.upload.get()).as_secs_f64();
    let wanted = match outlook {
        Outlook::Due { top_up: Some(lacking), .. } if is_top_up => lacking,
        _ if is_top_up => Samples(0),
        Outlook::Due { within, .. } if time_to_compute(within) > harmful_error => return None,
        Outlook::Due { .. } => share.max(small),
        _ => share,
    };
    Some(limit(target, wanted))
}

/// The fewest samples in the last contribution of a peer that has `cut` so many, and was `dealt` so many, of an epoch which
/// is `lacking` so many.
///
/// Top-ups are cut when the forecast says, so a trainer that is behind it cuts too few. If all used their last
/// contributions so, the epoch could not close. No peer of a large swarm is made to fill the whole gap by itself.
/// But most seats may be helpers', so a peer also answers for as large a share of the gap as it has done of the rest.
pub(crate) fn last_top_up(target: Samples, peers: usize, cut: Samples, dealt: Samples, lacking: Samples) -> Samples {
    let of_the_gap = Samples(lacking.0.saturating_mul(cut.0) / target.0.saturating_sub(lacking.0).max(1));
    let part = cut.max(dealt).max(share(target, 1.0, peers as f64));
    lacking.min((part + part).max(of_the_gap))
}

/// One input of a sum, as [`trim`] sees it.
pub(crate) struct Size {
    /// Its effective samples. Where a code's noise leaves a sum worth less than its target, more can only help.
    pub samples: Samples,
    /// How many of them may be over the tolerance, since a batch cannot be split.
    pub batch: Samples,
}

/// Leaves inputs out while their sum is too far over `wanted`, and never brings it below that. The last go first, unless
/// only another order gets it near enough.
pub(crate) fn trim<T>(inputs: &mut Vec<T>, wanted: Samples, size: impl Fn(&T) -> Size) {
    let sizes: Vec<Size> = inputs.iter().map(size).collect();
    let mut best = (Samples(u64::MAX), Vec::new());
    for first in 0..sizes.len() {
        let order = (0..sizes.len()).rev().cycle().skip(first).take(sizes.len());
        let tried = leave_out(&sizes, wanted, order);
        if tried.0 < best.0 {
            best = tried;
        }
        if best.0 == Samples(0) {
            break;
        }
    }
    best.1.sort_unstable();
    for at in best.1.into_iter().rev() {
        inputs.remove(at);
    }
}

/// As [`trim`], for local steps. A contribution goes on from its trainer's earlier ones, so those stay if it does.
/// `place` gives an input's trainer, and its place among that one's.
pub(crate) fn trim_movements<T: Clone, Trainer: PartialEq>(
    inputs: &mut Vec<T>,
    wanted: Samples,
    size: impl Fn(&T) -> Size,
    place: impl Fn(&T) -> (Trainer, Option<usize>),
) {
    let mut needed = inputs.clone();
    trim(&mut needed, wanted, size);
    let needed = Vec::from_iter(needed.iter().map(&place));
    inputs.retain(|input| {
        let (trainer, at) = place(input);
        needed.iter().any(|(theirs, later)| *theirs == trainer && *later >= at)
    });
}

/// Tries the inputs in this `order`. Gives how far the sum is still over what is allowed, and which were left out.
fn leave_out(sizes: &[Size], wanted: Samples, order: impl Iterator<Item = usize>) -> (Samples, Vec<usize>) {
    let mut total: Samples = sizes.iter().map(|size| size.samples).sum();
    let mut allowed = wanted + tolerance(wanted) + sizes.iter().map(|size| size.batch).sum();
    let mut left_out = Vec::new();
    for at in order {
        let Size { samples, batch } = sizes[at];
        if total > allowed && total >= wanted + samples {
            (total, allowed) = (Samples(total.0 - samples.0), Samples(allowed.0.saturating_sub(batch.0)));
            left_out.push(at);
        }
    }
    (Samples(total.0.saturating_sub(allowed.0)), left_out)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const TARGET: Samples = Samples(1000);

    fn trimmed(mut sizes: Vec<u64>, batch: u64) -> Vec<u64> {
        trim(&mut sizes, TARGET, |&size| Size { samples: Samples(size), batch: Samples(batch) });
        sizes
    }

    /// Batches of one sample, and uploads of two seconds.
    fn pace(period_ms: u64) -> Pace {
        let [period, next_in, upload] = [period_ms, period_ms, 2000].map(|time| ms(time).into());
        Pace { samples: Samples(0), batch: 1, period, next_in, upload }
    }

    fn due(within_ms: u64, top_up: Option<Samples>) -> Outlook {
        Outlook::Due { within: ms(within_ms).into(), top_up }
    }

    #[test]
    fn a_quick_trainer_stops_at_its_share_unless_the_close_is_far_off() {
        let quota = |share, outlook| quota(TARGET, 4, Samples(share), false, outlook, pace(1));
        assert_eq!(quota(400, Outlook::Unknown), Some(Samples(400)));
        assert_eq!(quota(0, Outlook::Unknown), Some(Samples(100)));
        assert_eq!(quota(400, due(2500, None)), Some(Samples(400)));
        assert_eq!(quota(0, due(2500, None)), Some(Samples(103)));
        assert_eq!(quota(400, due(3000, None)), None);
    }

    #[test]
    fn a_slow_trainer_is_stopped_by_the_forecast_alone() {
        assert_eq!(quota(TARGET, 4, Samples(400), false, due(2000, None), pace(20)), None);
    }

    #[test]
    fn a_top_up_stops_at_what_the_epoch_lacks() {
        let quota = |outlook| quota(TARGET, 4, Samples(400), true, outlook, pace(1));
        assert_eq!(quota(due(9000, Some(Samples(250)))), Some(Samples(250)));
        assert_eq!(quota(Outlook::Unknown), Some(Samples(100)));
    }

    #[test]
    fn a_last_top_up_fills_as_much_of_the_gap_as_its_trainer_has_done_of_the_rest() {
        let least = |cut| last_top_up(TARGET, 100, Samples(cut), Samples(0), Samples(800));
        assert_eq!([least(200), least(20)], [Samples(800), Samples(80)]);
    }

    #[test]
    fn nothing_is_left_out_of_a_sum_that_is_over_only_by_its_batches() {
        assert_eq!(trimmed(vec![500, 500, 500], 250), [500, 500, 500]);
        assert_eq!(trimmed(vec![500, 500, 500], 10), [500, 500]);
    }

    #[test]
    fn a_late_input_is_kept_if_only_leaving_out_an_earlier_one_gets_near_enough() {
        assert_eq!(trimmed(vec![400, 400, 450, 200], 0), [400, 400, 200]);
    }

    #[test]
    fn under_local_steps_a_contribution_stays_if_a_later_one_of_its_trainers_does() {
        let mut inputs = vec![('a', 0, 200), ('b', 0, 450), ('a', 1, 600), ('b', 1, 150)];
        let size = |it: &(char, usize, u64)| Size { samples: Samples(it.2), batch: Samples(0) };
        let mut plain = inputs.clone();
        trim(&mut plain, TARGET, size);
        trim_movements(&mut inputs, TARGET, size, |it| (it.0, Some(it.1)));
        assert_eq!(plain, [('b', 0, 450), ('a', 1, 600)]);
        assert_eq!(inputs, [('a', 0, 200), ('b', 0, 450), ('a', 1, 600)]);
    }

    proptest! {
        #[test]
        fn shares_and_any_number_of_small_contributions_are_trimmed_to_within_a_tenth(
            rates in vec(1.0..100.0f64, 0..8),
            small in vec(1..=100u64, 0..60),
            order in any::<u64>(),
        ) {
            let shares = rates.iter().map(|&rate| share(TARGET, rate, rates.iter().sum()).0);
            let mut sizes: Vec<u64> = shares.chain(small).collect();
            sizes.sort_by_key(|size| size.wrapping_mul(order));
            let (before, after) = (sizes.iter().sum::<u64>(), trimmed(sizes, 0).iter().sum::<u64>());
            prop_assert!((before.min(1000)..=1100).contains(&after), "{before} became {after}");
        }
    }
}
