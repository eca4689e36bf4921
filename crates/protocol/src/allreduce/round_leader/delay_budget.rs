//! How long a peer may hold seals back without knowing that the fault is its own.
//!
//! Where few can serve, a straggler's slow link looks the same as its donor's, or as a donor's wrong bytes. A passing
//! trouble is then waited out, and a lasting one costs the run only a small share of its time.
//!
//! Strangers, whose word nobody can check, get the same share between them.

use std::time::Duration;

use crate::types::time::{Time, ms};

const LONGEST: Duration = ms(45_000);
/// Time that was spent waiting is earned back in this many times as long.
const REPAID_IN: u32 = 20;

/// It outlasts rounds.
#[derive(Clone, Copy, Default)]
pub(crate) struct DelayBudget {
    repaid_at: Time,
    /// The time up to which strangers have had their share. They begin with nothing, or each restart would add to it.
    strangers_until: Time,
}

impl DelayBudget {
    pub(super) fn is_left(self, now: Time) -> bool {
        self.repaid_at - now < LONGEST * (REPAID_IN - 1)
    }

    pub(super) fn spend(&mut self, now: Time, waited: Duration) {
        self.repaid_at = self.repaid_at.max(now) + waited * REPAID_IN;
    }

    pub(super) fn is_left_for_strangers(self, now: Time) -> bool {
        self.strangers_until < now
    }

    /// Each of so many `leaders` has a budget of its own, and so gives only its part of the share.
    pub(super) fn spend_on_strangers(&mut self, now: Time, waited: Duration, leaders: usize) {
        self.strangers_until =
            self.strangers_until.max(now - LONGEST * REPAID_IN) + waited * REPAID_IN * leaders.max(1) as u32;
    }
}
