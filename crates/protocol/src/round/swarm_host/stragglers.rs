//! Holding a seal back, because it would leave peers two epochs behind (promise 4).

use std::time::Duration;

use super::entries::Entries;
use crate::context::{Context, SILENCE};
use crate::plan::Plan;
use crate::round::follower::HEARTBEAT;
use crate::seal::Seal;
use crate::time::{Time, ms};
use crate::transfer::Uplink;

/// A seal may wait, for this long at most, while there is a straggler for every so many peers that could serve it.
const SERVERS_PER_STRAGGLER: usize = 16;
const PATIENCE: Duration = ms(45_000);
/// A mustered round deals its roles before uplinks are measured, so its update spreads slowly. And the next epoch comes
/// soon, since peers have computed ahead all the while.
const GRACE_AFTER_MUSTER: Duration = ms(9000);

pub(super) struct Stragglers {
    /// How long a seal waits for a seated peer that lacks the state before it.
    grace: Duration,
    /// When the round last lacked samples. Every wait is counted from then.
    pub open_at: Time,
    crowded_at: std::cell::Cell<Option<Time>>,
}

impl Stragglers {
    pub fn new(now: Time, parent: &Seal) -> Self {
        let follows_muster = parent.lineage.branch() == parent.round;
        Self { grace: if follows_muster { GRACE_AFTER_MUSTER } else { SILENCE }, open_at: now, crowded_at: None.into() }
    }

    /// Whether to wait, as a host that has heard of `heads` peers in the `age` since it began.
    ///
    /// Any seated peer gets a moment, as one epoch can come hard on the last. The swarm waits longer only when too few
    /// uplinks serve its stragglers, and this strong one is then full too. A peer that is slow by itself sets no pace.
    pub fn are_awaited(
        &self,
        cx: &Context,
        plan: &Plan,
        entries: &Entries,
        (heads, age): (usize, Duration),
        uplink: &Uplink,
    ) -> bool {
        let lagging: usize = entries.counts().map(|counts| counts.lagging.0 as usize).sum();
        // An uplink that has only one peer to send to looks full whichever end is slow.
        let many = lagging + heads > 2 && lagging * SERVERS_PER_STRAGGLER >= plan.servers.len();
        let waited = cx.since(self.open_at);
        // A round can have its samples before those who are behind have had the time to say so.
        let unheard = age < HEARTBEAT && heads < plan.roster.0.len();
        if many && uplink.is_busy(cx) { self.crowded_at.set(Some(cx.now)); }
        let h = crate::transfer::x("H");
        unheard
            || cx.one_state && waited < PATIENCE + ms(1000 * crate::transfer::x("G")) && self.crowded_at.get().is_some_and(|at| cx.since(at) < ms(1000 * h)) && entries.counts().any(|counts| counts.lagging.1)
            || waited < self.grace && entries.counts().any(|counts| counts.lagging.1)
            || waited < PATIENCE && many && uplink.is_busy(cx)
    }
}
