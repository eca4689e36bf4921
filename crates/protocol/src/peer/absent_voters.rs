//! The wait for absent voters, while two snapshots among those who have restarted could hide a save.
//!
//! Three voters of four are a quorum. If two of them are back on snapshots, and the third was away while those two saved
//! with the fourth, then only the fourth knows of that save. What is saved comes before promise 4's minute, so a voter that
//! has restarted gives the absent five minutes. Five voters of six need not: one of the three others would remember.

use std::time::Duration;

use super::Peer;
use super::startup::{START_GRACE, has_forgotten};
use crate::types::anchor::{Voter, is_away};
use crate::types::plan::Plan;
use crate::types::time::{Time, ms};
use crate::wire::note::Wait;

/// How long the absent are given, from when a quorum first meets.
const ABSENT_VOTERS_WAIT: Duration = ms(300_000);

/// How far one life of a peer has got with that wait.
#[derive(Default)]
pub(super) struct AbsentVoters {
    /// When it first saw a quorum in which snapshots could hide a save.
    met_at: Option<Time>,
    /// Since when it has been a guest. A guest may never get a seat, and cannot see the other guests.
    guest_since: Option<Time>,
    /// Whether the voters have shown since its start that it has all that was saved.
    is_over: bool,
}

impl Peer {
    /// Keeps the wait's time. `is_cleared` is whether the voters have cleared an answer of this life's.
    pub(super) fn time_absent_voters(&mut self, is_cleared: bool) {
        let (cx, me) = (&self.cx, self.cx.me.id);
        let anchored = self.anchoring.rounds.get(cx.anchors.newest().round);
        self.absent_voters.is_over |= is_cleared || anchored.is_some_and(|round| round.plan.seat_of(me).is_some());
        let has_met = self.round_in_doubt().is_some_and(|plan| self.has_quorum_with(plan));
        let is_guest = self.round.as_ref().is_some_and(|round| round.seat.is_none());
        let wait = &mut self.absent_voters;
        wait.met_at = wait.met_at.or(has_met.then_some(cx.now));
        wait.guest_since = is_guest.then(|| wait.guest_since.unwrap_or(cx.now));
    }

    /// Whether it keeps its vote back for those who are absent. If its roster lacks a quorum, guests may make up a bare one.
    pub(super) fn awaits_absent_voters(&self) -> bool {
        let AbsentVoters { met_at, guest_since, .. } = self.absent_voters;
        let may_fork = |plan: &Plan| self.has_quorum_with(plan) || !self.cx.anchors.voters().bear_two_old_disks();
        met_at.or(guest_since).is_none_or(|at| self.cx.since(at) < ABSENT_VOTERS_WAIT)
            && self.round_in_doubt().is_some_and(may_fork)
    }

    /// Whether it confirms no round either. Until a quorum has met, the wait has not begun, and confirmations go on.
    pub(super) fn withholds_confirmation(&self) -> bool {
        self.awaits_absent_voters() && self.round_in_doubt().is_some_and(|plan| self.has_quorum_with(plan))
    }

    /// What it tells its user in place of `waits`, while it or others wait. Their five minutes may end later than its own.
    pub(super) fn name_absent_voters(&self, waits: Option<Wait>) -> Option<Wait> {
        let is_next = match waits {
            Some(Wait::NewerState { .. }) => {
                self.absent_voters.met_at.is_some_and(|at| self.cx.since(at) >= START_GRACE)
            }
            _ => matches!(waits, Some(Wait::Votes | Wait::Seat)),
        };
        // A roster goes on showing a voter as restarted for a while after it has begun to vote.
        let is_stopped = self.is_voter() || self.cx.anchors.age(self.cx.now).is_none();
        let Some(plan) = self.round_in_doubt().filter(|plan| is_next && is_stopped && self.has_quorum_with(plan))
        else {
            return waits;
        };
        let away = self.cx.anchors.voters().list().iter().filter(|voter| self.is_absent(plan, voter)).count();
        Some(Wait::Voters { away: away as u32 })
    }

    /// Its round's plan, if two snapshots there could hide a save that an absent voter knows of.
    fn round_in_doubt(&self) -> Option<&Plan> {
        let (log, plan) = (&self.cx.anchors, &*self.round.as_ref().filter(|_| !self.absent_voters.is_over)?.plan);
        // With `go_on_alone` a peer answers though no quorum has met, and no roster then shows that it has restarted.
        let has_restarted = |voter: &Voter| {
            voter.peer == self.cx.me.id.key
                || self.replica.has_announced()
                || plan.info_of(&voter.peer).is_some_and(|info| info.started.is_some())
        };
        let is_absent = |voter: &Voter| self.is_absent(plan, voter);
        let knows_nothing = |voter: &Voter| is_absent(voter) || self.has_forgotten_in(plan, voter) == Some(true);
        let is_open = log.voters().list().iter().any(is_absent) && !log.has_organisers_word();
        (is_open && log.could_two_snapshots_hide_a_save(knows_nothing, has_restarted)).then_some(plan)
    }

    fn is_absent(&self, plan: &Plan, voter: &Voter) -> bool {
        voter.peer != self.cx.me.id.key && is_away(plan, &voter.peer)
    }

    fn has_quorum_with(&self, plan: &Plan) -> bool {
        self.cx.anchors.suffice_after_start(|voter| self.has_forgotten_in(plan, voter))
    }

    /// See [`has_forgotten`]. A guest is there too.
    fn has_forgotten_in(&self, plan: &Plan, voter: &Voter) -> Option<bool> {
        let is_guest = voter.peer == self.cx.me.id.key && plan.seat_of(self.cx.me.id).is_none();
        if is_guest { self.voter().map(|own| own.file != voter.file) } else { has_forgotten(plan, voter) }
    }
}
