//! When a peer tells its user that the run is over. A branch that is cut off can reach the last epoch too, and is not the run.

use std::time::Duration;

use super::Peer;
use crate::types::branch::{HOLDERS_TO_SAVE, Rank};
use crate::types::charter::{Charter, Halt};
use crate::types::ids::BytesPerSecond;
use crate::types::plan::Plan;
use crate::types::time::{Time, ms};
use crate::types::timing::HEARTBEAT;

/// The last checkpoint is given this long to be saved, besides the time to write it. Disks may be full.
const SAVING_PATIENCE: Duration = ms(60_000);
const SLOW_DISK: BytesPerSecond = BytesPerSecond(30_000_000);
/// All who train are about to leave. Those who are a moment behind, and the organiser's command, need them until then.
pub(crate) const LINGER: Duration = ms(4000);

/// How long the last checkpoint is waited for.
pub(crate) fn saving_patience(charter: &Charter) -> Duration {
    SAVING_PATIENCE + SLOW_DISK.time_for(charter.state_bytes())
}

/// What is left for a peer to do, now that the run is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finish {
    /// It holds the last checkpoint or votes, and so should stay until the organiser closes the run.
    Stay,
    /// Nothing.
    Leave,
    /// Nothing either, since the run is closed. But its state may not be the run's last, and nobody is left to ask.
    LeaveUnconfirmed,
}

#[derive(Default)]
pub(super) struct Finishing {
    ended_at: Option<Time>,
    settled_at: Option<Time>,
    asked_at: Option<Time>,
    /// See [`Snapshot::is_end_unconfirmed`](crate::Snapshot::is_end_unconfirmed).
    pub is_unconfirmed: bool,
    pub finish: Option<Finish>,
}

impl Finishing {
    fn begin_again(&mut self) {
        *self = Self::default();
    }
}

/// Whether a peer may have slept through a resume. A shorter pause than [`LINGER`] only delays the telling as that does.
#[derive(Default)]
pub(super) struct Sleep {
    looked_at: Option<Time>,
    /// Whether it has slept since it was last with those who would know.
    is_out_of_date: bool,
}

impl Peer {
    pub(super) fn on_long_sleep(&mut self) {
        self.sleep.is_out_of_date = true;
        self.finishing.begin_again();
        self.anchoring.reads.forget_the_end();
    }

    fn look_for_sleep(&mut self) {
        let (cx, now) = (&self.cx, self.cx.now);
        // No anchor is made without a pinned steward, which is all that is left of a swarm that has gone home.
        let steward = cx.anchors.needed_steward().filter(|it| *it != cx.me.id.key);
        let is_with = |steward, plan: &Plan| {
            plan.info_of(&steward).is_some() && plan.seat_of(cx.me.id).is_some_and(|it| plan.info(it).wakes == cx.wakes)
        };
        let is_with_steward = steward.zip(self.round.as_ref()).is_some_and(|(it, round)| is_with(it, &round.plan));
        self.sleep.is_out_of_date &= !(self.replica.assurance.has_quorum || is_with_steward);
        if self.sleep.looked_at.replace(now).is_some_and(|at| now - at > LINGER) {
            self.on_long_sleep();
        }
    }

    /// Whether the tip has all that is saved, by the voters' word since it ended the run. It asks until they say so.
    fn ask_about_the_end(&mut self) -> Option<bool> {
        let (cx, reads) = (&mut self.cx, &mut self.anchoring.reads);
        if cx.charter.go_on_alone || !cx.charter.speaks_3001() {
            return cx.charter.go_on_alone.then_some(true);
        }
        let has_all = reads.at_the_end.map(|floor| floor.is_under(self.replica.tip()));
        if has_all != Some(true) && self.finishing.asked_at.is_none_or(|at| cx.now - at >= HEARTBEAT) {
            self.finishing.asked_at = Some(cx.now);
            reads.ask_at_the_end(cx);
        }
        has_all
    }

    pub(super) fn look_for_finish(&mut self) {
        self.look_for_sleep();
        let tip = self.replica.tip();
        if tip.halt() < Some(Halt::Ended) || self.replica.shown().is_none_or(|held| held.seal.hash() != tip.hash()) {
            self.anchoring.reads.forget_the_end();
            return self.finishing.begin_again();
        }
        let has_all_saved = self.ask_about_the_end();
        let (cx, tip) = (&self.cx, self.replica.tip());
        let (anchor, voters) = (cx.anchors.newest(), cx.anchors.voters());
        let plan = self.round.as_ref().map_or(tip.plan(), |round| &round.plan);
        let waited = cx.since(*self.finishing.ended_at.get_or_insert(cx.now));
        let has_waited = waited > saving_patience(&cx.charter);
        // Every branch ends after the same number of updates, so only the state tells them apart.
        let is_saved =
            self.replica.assurance.saved.is_some_and(|it| (it.rank.closed, it.state) == (tip.closed, tip.state_root()));
        let may_be_saved = voters.list().len().min(plan.roster.0.len()) >= HOLDERS_TO_SAVE && !has_waited;
        let is_closed = tip.halt() == Some(Halt::Closed);
        let is_anchored = self.ends_like_tip(anchor.backed)
            || self.ends_like_tip(anchor.floor.rank)
            || is_saved && self.ends_like_tip(anchor.head);
        let has_ended_elsewhere = anchor.head.closed >= tip.closed && cx.anchors.lacks_head(tip);
        let is_last = self.may_go_on() && (is_anchored || cx.charter.go_on_alone && !has_ended_elsewhere);
        let is_settled = is_last && anchor.backed == tip.rank() && (is_saved || !may_be_saved)
            || is_last && is_closed && cx.anchors.age(cx.now).is_none()
            || has_waited && (is_last || is_closed);
        // An amendment that is on its way into a seal may let the run go on.
        let is_settled = is_settled && tip.course().amendments().includes(cx.anchors.amendments());
        // Voters leave once they are told, so a peer that is a moment late may find no quorum to ask.
        let may_go_by_anchor =
            !(self.sleep.is_out_of_date || cx.charter.speaks_3001() && self.replica.assurance.has_quorum);
        let is_confirmed = has_all_saved.unwrap_or(may_go_by_anchor) || is_closed;
        self.finishing.is_unconfirmed = is_settled && !is_confirmed && has_all_saved.is_none() && waited > LINGER;
        let is_settled = is_settled && is_confirmed;
        let since = self.finishing.settled_at.filter(|_| !self.exchange.is_serving_state(cx) || has_waited);
        self.finishing.settled_at = is_settled.then(|| since.unwrap_or(cx.now));
        let is_needed = self.is_voter() || voters.holders(plan).iter().any(|holder| holder.contact.id == cx.me.id);
        let is_true_end = is_last && has_all_saved != Some(false);
        let finish = match (is_true_end, is_needed && !is_closed) {
            (false, _) => Finish::LeaveUnconfirmed,
            (true, true) => Finish::Stay,
            (true, false) => Finish::Leave,
        };
        self.finishing.finish = self.finishing.settled_at.filter(|&at| cx.since(at) >= LINGER).and(Some(finish));
    }

    /// Whether a seal is in the tip's history, and ends the run with the tip's state.
    fn ends_like_tip(&self, seal: Rank) -> bool {
        let seal = self.replica.chain.get(seal.seal);
        seal.is_some_and(|seal| seal.halt() >= Some(Halt::Ended) && seal.closed == self.replica.tip().closed)
    }
}
