//! The journal that a peer keeps for its own sake, so that a restart costs it no download, and the limit on its writes.
//!
//! It is a holder's [`journal`](super::journal) in all but this: no seal waits for it, and its base is renewed only at
//! those checkpoints that the limit allows. Those bases are further copies of the checkpoints, for which nobody signs.

use std::time::Duration;

use swarmstep_tensor::Stage;

use super::Checkpoints;
use crate::replica::{Held, Replica, reach};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::time::Time;

/// At this many bytes a day, a drive that is rated for 600 TB lasts eight years.
pub const MAX_DAILY_WRITES: u64 = 200_000_000_000;
/// States and updates may take this much of that. The rest is for seals, marks and votes.
const BULK_SHARE: f64 = 0.95;
const DAY: Duration = Duration::from_secs(86_400);
/// No update is written while the disk is so many states ahead of the limit, and no state while it is one ahead.
const MAX_STATES_AHEAD: u32 = 3;
/// Beside its checkpoints the disk must have room for so many states: two bases, the next, and two to spare.
const ROOM_STATES: u64 = 5;
/// No journal is longer, however small its updates are, since each must be replayed after a start.
const MAX_UPDATES: u64 = 512;

#[derive(Default)]
pub(super) struct Wear {
    /// When the limit will have caught up with what was written.
    even_at: Time,
    /// Whether the disk has been full in this life. A quota shows in no other way, and would be run into again.
    pub was_full: bool,
}

impl Wear {
    fn time_for(bytes: u64) -> Duration {
        DAY.mul_f64(bytes as f64 / (BULK_SHARE * MAX_DAILY_WRITES as f64))
    }

    fn is_ahead_by(&self, cx: &Context, states: u32) -> bool {
        self.even_at - cx.now > states * Self::time_for(cx.charter.state_bytes())
    }

    fn charge(&mut self, cx: &Context, bytes: u64) {
        let most = cx.now + (MAX_STATES_AHEAD + 2) * Self::time_for(cx.charter.state_bytes());
        self.even_at = most.min(self.even_at.max(cx.now) + Self::time_for(bytes));
    }
}

impl Checkpoints {
    /// Whether it keeps a journal even if it is no holder.
    pub(super) fn journals_for_itself(&self, cx: &Context) -> bool {
        let needed = || self.stored.values().filter(|it| it.checkpoint).count() as u64 + ROOM_STATES;
        reach(cx) > 0
            && self.checks.has_listed
            && !self.wear.was_full
            && self.capacity_bytes().is_none_or(|bytes| bytes >= needed() * self.file_bytes(cx))
    }

    /// Syncs the new state of a peer that is no holder, if the limit allows.
    pub(super) fn keep_for_itself(&mut self, cx: &mut Context, replica: &Replica, held: &Held, exchange: &Exchange) {
        // An update counts even if it is left out. Where updates alone pass the limit, no journal is begun again in vain.
        self.wear.charge(cx, cx.charter.bytes(Stage::Update));
        // A peer that is catching up steps faster than a state can be written.
        let may_rebase = !self.wear.is_ahead_by(cx, 1) && replica.is_ready() && !self.is_writing();
        let base = self.journal.base();
        if self.journal.leads_up_to(&held.seal) && !self.wear.is_ahead_by(cx, MAX_STATES_AHEAD) {
            // A journal that is long for a holder still costs less to write than a state, until it is as large as one.
            let as_large = (cx.charter.state_bytes() / cx.charter.bytes(Stage::Update).max(1)).min(MAX_UPDATES);
            let longest = cx.charter.longest_journal().max(if may_rebase { 0 } else { as_large });
            self.journal(cx, held, may_rebase && held.seal.is_checkpoint(), longest, exchange);
        } else if may_rebase {
            self.rebase(cx, held);
        }
        if self.journal.base() != base {
            self.wear.charge(cx, cx.charter.state_bytes());
        }
    }
}
