//! Whether a round's leader begins it again with a new roster, and why. Each rule is in [`decision`], and their order is here.

use std::time::Duration;

use crate::allreduce::past::Past;
use crate::allreduce::round_leader::RoundLeader;
use crate::commit::decider::Decider;
use crate::commit::decision;
use crate::runtime::context::Context;
use crate::types::plan::Plan;
use crate::types::seal::Seal;
use crate::wire::reason::RestartReason as Reason;

/// What the leader knows of its round.
pub(super) struct Restart<'a> {
    pub plan: &'a Plan,
    pub parent: &'a Seal,
    pub leader: &'a RoundLeader,
    pub decider: &'a Decider,
    pub past: &'a Past,
    /// How long its own uplink takes for a contribution.
    pub upload: Duration,
    /// Whether the checkers dispute the result of its step.
    pub is_disputed: bool,
    /// Whether most deciders got another result.
    pub is_outvoted: bool,
    /// Whether the round may close epochs, or else waits for an anchor.
    pub is_running: bool,
    /// Whether it waits because its branch has gone as far as one may without.
    pub is_at_limit: bool,
    /// Whether it has an update or a skip to propose.
    pub has_ending: bool,
}

impl Restart<'_> {
    /// The first reason that holds, if any.
    pub fn reason(&self, cx: &Context) -> Option<Reason> {
        let Self { plan, parent, leader, upload, .. } = *self;
        if decision::has_lost_quorum(cx, leader, plan) {
            Some(Reason::LostQuorum)
        } else if self.is_disputed {
            Some(Reason::Disputed)
        } else if self.is_outvoted {
            // Its own state will never be chosen. But it has voted for that, and every later ballot of this round could
            // take it up again.
            Some(Reason::Outvoted)
        } else if !self.decider.is_free() {
            // Only a proposer that is free knows that no seal has been chosen, so that restarting by choice cannot fork.
            None
        } else if !self.is_running {
            let needs_upkeep = || self.is_at_limit && decision::needs_upkeep(cx, leader, plan, upload);
            let outdated = decision::is_outdated(cx, leader, plan).then_some(Reason::Outdated);
            outdated.or_else(|| needs_upkeep().then_some(Reason::UpkeepAtLimit))
        } else if decision::predates_rollback(cx, leader, plan, parent) {
            Some(Reason::Rollback)
        } else if self.has_ending || !self.may_interrupt(cx) {
            None
        } else if decision::should_regroup(cx, leader, plan, upload) {
            Some(Reason::Guests)
        } else if decision::is_shut(cx, leader, plan) {
            Some(Reason::Unreachable)
        } else if decision::guests_bring_quorum(cx, leader, plan) {
            Some(Reason::GuestsBringQuorum)
        } else if decision::needs_upkeep(cx, leader, plan, upload) {
            Some(Reason::Upkeep)
        } else if decision::needs_new_infos(cx, leader, plan, upload) {
            Some(Reason::NewInfos)
        } else {
            None
        }
    }

    /// Whether a round that works may be given up for a better roster.
    fn may_interrupt(&self, cx: &Context) -> bool {
        let may_restart = |restarts| decision::may_restart(cx, self.leader, restarts);
        let is_due = may_restart(self.past.restarts)
            || decision::is_anchored_by_guests(cx, self.plan) && may_restart(self.past.restarts_for_voters);
        !self.decider.is_engaged() && is_due && !self.leader.newcomers.may_soon_hear(cx)
    }
}
