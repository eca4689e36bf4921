//! Holding a seal back, because it would leave peers two epochs behind (promise 4).

use std::time::Duration;

use super::entries::Entries;
use super::forbearance::Forbearance;
use super::register::Register;
use crate::context::{Context, SILENCE};
use crate::ids::PeerId;
use crate::plan::Plan;
use crate::round::follower::HEARTBEAT;
use crate::seal::Seal;
use crate::time::{Time, ms};
use crate::transfer::Uplink;

/// A seal may wait, for this long at most, while there is a straggler for every so many peers that could serve it.
const SERVERS_PER_STRAGGLER: usize = 16;
const PATIENCE: Duration = ms(45_000);

/// How long a seal may take to get through a server's queues.
const QUEUED_SEAL: Duration = ms(10_000);
/// A mustered round deals its roles before uplinks are measured, so its update spreads slowly. And the next epoch comes
/// soon, since peers have computed ahead all the while.
const GRACE_AFTER_MUSTER: Duration = ms(9000);

/// With a large state, newcomers take most of the uplinks for a minute or two, and a peer that is left behind must
/// fetch that state again. So a seal waits longer for the seated, and the last of them get a while on free uplinks.
const PATIENCE_WITH_LARGE_STATE: Duration = ms(75_000);
const GRACE_AFTER_SHORTAGE: Duration = ms(10_000);

pub(super) struct Stragglers {
    /// How long a seal waits for a seated peer that lacks the state before it.
    grace: Duration,
    /// When the round last lacked samples. Every wait is counted from then.
    pub open_at: Time,
    /// When a seal that was due last had too few uplinks for its stragglers.
    short_at: Option<Time>,
    /// When a member's words were last held up. Those that then come first are old.
    muffled_at: Option<Time>,
    /// Whether this peer had forbearance left and somebody to spend it on, and when that was last counted.
    forbears: (bool, Time),
}

impl Stragglers {
    pub fn new(now: Time, parent: &Seal) -> Self {
        let follows_muster = parent.lineage.branch() == parent.round;
        let grace = if follows_muster { GRACE_AFTER_MUSTER } else { SILENCE };
        Self { grace, open_at: now, short_at: None, muffled_at: None, forbears: (false, now) }
    }

    /// Notes whether uplinks are short, now that the round has its samples.
    pub fn watch(&mut self, cx: &Context, plan: &Plan, entries: &Entries, heads: usize, uplink: &Uplink) {
        if are_uplinks_short(cx, plan, entries, heads, uplink) {
            self.short_at = Some(cx.now);
        }
    }

    /// Counts what the seal has waited beyond the grace, since the last call, against this peer's `forbearance`.
    pub fn forbear(
        &mut self,
        cx: &Context,
        plan: &Plan,
        (entries, register): (&Entries, &Register),
        forbearance: &mut Forbearance,
    ) {
        let (forbore, counted_at) = self.forbears;
        if forbore {
            forbearance.spend(cx.now, cx.since(counted_at.max(self.open_at + self.grace)));
        }
        // One that has dropped off the rolls while its chunks still come is waiting on this peer's downlink.
        if plan.has_few_servers() && absent(plan, register).any(|peer| cx.is_muffled(peer)) {
            self.muffled_at = Some(cx.now);
        }
        let doubts =
            self.muffled_at.is_some_and(|at| cx.since(at) < SILENCE) || entries.counts().any(|counts| counts.lagging.1);
        self.forbears = (plan.has_few_servers() && forbearance.is_left(cx.now) && doubts, cx.now);
    }

    /// Whether to wait, as a host that began an `age` ago.
    ///
    /// Any seated peer gets a moment, as one epoch can come hard on the last. The swarm waits longer only when too few
    /// uplinks serve its stragglers, and this strong one is then full too. A peer that is slow by itself sets no pace.
    pub fn are_awaited(
        &self,
        cx: &Context,
        plan: &Plan,
        (entries, register): (&Entries, &Register),
        age: Duration,
        uplink: &Uplink,
    ) -> bool {
        let (waited, heads) = (cx.since(self.open_at), register.heads());
        // A round can have its samples before those who are behind have had the time to say so.
        // Where few serve, the last seal may still be queued to some who are heard from, and so are known to be there.
        let is_there = |peer| !cx.was_lost(peer) && cx.silence_of(peer) < SILENCE;
        let unheard = age < HEARTBEAT && heads < plan.roster.0.len()
            || age < QUEUED_SEAL && plan.has_few_servers() && absent(plan, register).any(is_there);
        let was_short = cx.one_state && self.short_at.is_some_and(|at| cx.since(at) < GRACE_AFTER_SHORTAGE);
        let grace = if was_short { PATIENCE_WITH_LARGE_STATE } else { self.grace };
        unheard
            || self.forbears.0
            || waited < grace && entries.counts().any(|counts| counts.lagging.1)
            || waited < PATIENCE && are_uplinks_short(cx, plan, entries, heads, uplink)
    }
}

/// The members of the roster who are on no group's roll.
fn absent(plan: &Plan, register: &Register) -> impl Iterator<Item = PeerId> {
    plan.roster.0.iter().map(|member| member.card.contact.id).filter(|&peer| !register.has(peer))
}

fn are_uplinks_short(cx: &Context, plan: &Plan, entries: &Entries, heads: usize, uplink: &Uplink) -> bool {
    let lagging: usize = entries.counts().map(|counts| counts.lagging.0 as usize).sum();
    // An uplink that has only one peer to send to looks full whichever end is slow.
    lagging + heads > 2 && lagging * SERVERS_PER_STRAGGLER >= plan.servers.len() && uplink.is_busy(cx)
}
