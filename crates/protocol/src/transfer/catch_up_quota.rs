//! Limits what one donor gives to peers that are catching up, without ever leaving one of them unserved.
//!
//! Orders drift to the fastest uplinks, so unchecked those few would pay for a whole healing. A donor that has given
//! its [`CatchUpQuota`] says so, and the asker shows [`Restraint`] for as long as others serve it well enough. If they do
//! not it insists, and is served: promise 4 comes first, and the donor may be the last holder.

use std::time::Duration;

use swarmstep_tensor::Format;

use crate::runtime::context::Context;
use crate::types::time::{Time, ms};

/// A donor gives this many copies of the state before it is spent, and one more for each `RECOVERY` that passes.
pub(super) const COPIES: u32 = 3;
pub(super) const RECOVERY: Duration = ms(300_000);
/// An asker insists once nobody else has had anything for it for this long, which is time to try a few more.
pub(super) const STARVED_AFTER: Duration = ms(1000);
/// It also insists while it is behind the schedule of a download that starts after `GRACE` and takes `SCHEDULE`.
pub(super) const GRACE: Duration = ms(4000);
const SCHEDULE: Duration = ms(20_000);

/// The donor's side.
#[derive(Default)]
pub(super) struct CatchUpQuota {
    /// When all that it has given will have been recovered.
    whole_at: Time,
}

impl CatchUpQuota {
    /// Counts one chunk. The debt is bounded, so that a donor that was insisted on for long still recovers.
    pub fn give(&mut self, cx: &Context, format: Format) {
        let shrunk = (cx.charter.full_chunk_bytes(Format::F32) / cx.charter.full_chunk_bytes(format)).max(1) as u32;
        let owed = (self.whole_at - cx.now) + RECOVERY / cx.charter.model.state_chunks().max(1) / shrunk;
        self.whole_at = cx.now + owed.min(RECOVERY * (COPIES + 1));
    }

    pub fn is_spent(&self, cx: &Context) -> bool {
        self.whole_at - cx.now >= RECOVERY * COPIES
    }
}

/// How long an asker has been catching up, over all its downloads. With quick epochs each is overtaken by the next
/// before its own [`Restraint`] has run out.
#[derive(Default)]
pub(super) struct Arrears {
    /// When the spell began, and when the asker was last behind.
    spell: Option<(Time, Time)>,
}

impl Arrears {
    /// Notes that the asker is behind now. True if it has been, on and off, for longer than a download should take.
    pub fn go_on(&mut self, cx: &Context) -> bool {
        let since = self.spell.filter(|(_, last)| cx.now - *last < SCHEDULE / 2).map_or(cx.now, |(since, _)| since);
        self.spell = Some((since, cx.now));
        cx.since(since) > SCHEDULE
    }

    /// How long ago the last spell began.
    pub fn age(&self, cx: &Context) -> Duration {
        self.spell.map_or(Duration::ZERO, |(since, _)| cx.now - since)
    }
}

/// The asker's side, for one state or update.
pub(super) struct Restraint {
    began: Time,
    /// Whether this peer has been behind for too long to spare anyone.
    pub overdue: bool,
    /// Since when only spent donors have had anything that is missing.
    starved_since: Option<Time>,
    /// How long that may last, and when it last had lasted longer.
    patience: Duration,
    starved_out_at: Option<Time>,
}

impl Restraint {
    pub fn new(now: Time) -> Self {
        Self { began: now, overdue: false, starved_since: None, patience: STARVED_AFTER, starved_out_at: None }
    }

    /// Does not wait for other donors if the download `before` has just waited in vain. With epochs shorter than that
    /// wait, to pay it for every update would keep a peer several epochs behind for good.
    pub fn learn_from(&mut self, before: &Self) {
        if before.starved_out_at.is_some_and(|at| self.began - at < STARVED_AFTER) {
            self.patience = Duration::ZERO;
        }
    }

    /// Whether to order from spent donors too, with `share_here` of the chunks fetched.
    pub fn insists(&mut self, cx: &Context, starved: bool, share_here: f64) -> bool {
        self.is_starved_out(cx, starved) || cx.since(self.began) > GRACE + SCHEDULE.mul_f64(share_here) || self.overdue
    }

    /// Whether it has been `starved` by all other donors for long enough.
    pub fn is_starved_out(&mut self, cx: &Context, starved: bool) -> bool {
        self.starved_since = starved.then(|| self.starved_since.unwrap_or(cx.now));
        let starved_out = self.starved_since.is_some_and(|at| cx.now - at >= self.patience);
        if starved_out {
            self.starved_out_at = Some(cx.now);
        }
        starved_out
    }
}
