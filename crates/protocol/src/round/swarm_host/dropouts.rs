//! Noticing that owners keep dropping out, and what the swarm's host then aims for.
//!
//! A sum needs all its owners at one moment, and it takes seconds to replace one. Where one is lost every few seconds,
//! that moment never comes. So a round with high [`Churn`] has as few owners as its links allow, asks for more samples
//! than it needs, and holds no absence against an owner that is back.

use std::time::Duration;

use swarmstep_tensor::Stage;

use crate::context::Context;
use crate::ids::{BytesPerSecond, Samples};
use crate::message::Churn;
use crate::plan::Plan;
use crate::time::{Millis, Time, ms};

/// Churn is high once two owners have dropped out this far apart. Any closer, and they had one cause.
const APART: std::ops::Range<Duration> = ms(500)..ms(20_000);
/// It is low again after this long without a dropout.
const CALM_AFTER: Duration = ms(30_000);
/// Few owners will do if they can send the update to every group and decider in this long.
const SENDING_TIME: Duration = ms(8000);
/// The aim is a quarter over the target, and a quarter more each time that this has passed since the target was offered.
const RAISE_EVERY: Duration = ms(8000);

/// Every peer is told, and keeps it from round to round, since any may be the next host.
#[derive(Clone, Copy, Default)]
pub(in crate::round) struct Dropouts {
    pub churn: Churn,
    last_at: Option<Time>,
}

impl Dropouts {
    pub fn as_told(now: Time, churn: Churn, last_ago: Option<Millis>) -> Self {
        Self { churn, last_at: last_ago.map(|ago| now - ago.get()) }
    }

    pub fn last_ago(self, now: Time) -> Option<Millis> {
        self.last_at.map(|at| (now - at).into())
    }

    /// One who could own in the second round has gone.
    pub fn on_dropout(&mut self, now: Time) {
        if self.last_at.is_some_and(|at| now - at < APART.start) {
            return;
        }
        let is_second = self.last_at.replace(now).is_some_and(|at| APART.contains(&(now - at)));
        if is_second && self.churn == Churn::Low {
            self.churn = Churn::High;
        }
    }

    /// Decides anew, given the `uplinks` of those present who could own.
    pub fn advance(&mut self, cx: &Context, plan: &Plan, uplinks: impl Iterator<Item = BytesPerSecond>) {
        if self.last_at.is_none_or(|at| cx.now - at > CALM_AFTER) {
            self.churn = Churn::Low;
        } else if self.churn == Churn::High {
            let mut bytes: Vec<u64> = uplinks.map(|uplink| uplink.bytes_in(SENDING_TIME)).collect();
            bytes.sort_unstable();
            let copies = (plan.groups.len() + plan.deciders.len()) as u64;
            if bytes.iter().rev().take(few_owners(plan)).sum::<u64>() >= copies * cx.charter.bytes(Stage::Update) {
                self.churn = Churn::FewOwners;
            }
        }
    }
}

/// How many own in the second round under [`Churn::FewOwners`].
pub(super) fn few_owners(plan: &Plan) -> usize {
    (plan.groups.len() / 6).max(3)
}

/// How many samples to ask for, up to twice the target, in a round that has been offered the target for so long.
pub(super) fn aim(target: Samples, churn: Churn, offered_for: Duration) -> Samples {
    let quarters = match churn {
        Churn::Low => 0,
        Churn::High | Churn::FewOwners => (1 + offered_for.as_secs() / RAISE_EVERY.as_secs()).min(4),
    };
    target + Samples(target.0 / 4 * quarters)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn churn_is_high_after_two_dropouts_that_are_neither_together_nor_far_apart() {
        let is_high = |times: &[u64]| {
            let mut dropouts = Dropouts::default();
            times.iter().for_each(|&at| dropouts.on_dropout(Time(ms(at))));
            dropouts.churn == Churn::High
        };
        assert!(is_high(&[0, 5000]) && is_high(&[0, 300, 600]));
        assert!(!is_high(&[0, 0, 300]) && !is_high(&[0, 25_000, 50_000]));
    }

    #[test]
    fn the_aim_rises_only_under_churn_and_no_further_than_twice_the_target() {
        let aims = |churn| [0, 8000, 600_000].map(|waited| aim(Samples(400), churn, ms(waited)).0);
        assert_eq!([aims(Churn::Low), aims(Churn::High)], [[400; 3], [500, 600, 800]]);
    }
}
