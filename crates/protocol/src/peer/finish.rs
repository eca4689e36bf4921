//! When a peer tells its user that the run is over. A branch that is cut off can reach the last epoch too, and is not the run.

use std::time::Duration;

use super::Peer;
use crate::types::branch::HOLDERS_TO_SAVE;
use crate::types::charter::Halt;
use crate::types::ids::BytesPerSecond;
use crate::types::time::{Time, ms};

/// The last checkpoint is given this long to be saved, besides the time to write it. Disks may be full.
const SAVING_PATIENCE: Duration = ms(60_000);
const SLOW_DISK: BytesPerSecond = BytesPerSecond(30_000_000);
/// All who train are about to leave. Those who are a moment behind, and the organiser's command, need them until then.
const LINGER: Duration = ms(4000);

/// What is left for a peer to do, now that its state is the run's last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finish {
    /// It holds the last checkpoint or votes, and so should stay until the organiser closes the run.
    Stay,
    /// Nothing.
    Leave,
}

#[derive(Default)]
pub(super) struct Finishing {
    ended_at: Option<Time>,
    settled_at: Option<Time>,
    pub finish: Option<Finish>,
}

impl Peer {
    /// Decides whether the run is over for this peer: its state is the last, and a quorum has anchored it. In a run that is
    /// closed, or has `go_on_alone`, it waits for that quorum only as long as for the saving.
    pub(super) fn look_for_finish(&mut self) {
        let (cx, tip) = (&self.cx, self.replica.tip());
        if tip.halt() < Some(Halt::Ended) || self.replica.shown().is_none_or(|held| held.seal.hash() != tip.hash()) {
            return self.finishing = Finishing::default();
        }
        let (anchor, voters) = (cx.anchors.newest(), cx.anchors.voters());
        let plan = self.round.as_ref().map_or(tip.plan(), |round| &round.plan);
        let waited = cx.since(*self.finishing.ended_at.get_or_insert(cx.now));
        let has_waited = waited > SAVING_PATIENCE + SLOW_DISK.time_for(cx.charter.state_bytes());
        let is_saved = self.replica.assurance.saved.is_some_and(|saved| saved.rank.closed == tip.closed);
        let may_be_saved = voters.list().len().min(plan.roster.0.len()) >= HOLDERS_TO_SAVE && !has_waited;
        let is_closed = tip.halt() == Some(Halt::Closed);
        let is_settled = anchor.backed == tip.rank() && (is_saved || !may_be_saved)
            || has_waited && (is_saved || is_closed || cx.charter.go_on_alone);
        // An amendment that is on its way into a seal may let the run go on.
        let is_settled = is_settled && tip.course().amendments().includes(cx.anchors.amendments());
        let since = self.finishing.settled_at.filter(|_| !self.exchange.is_serving_state(cx) || has_waited);
        self.finishing.settled_at = is_settled.then(|| since.unwrap_or(cx.now));
        let is_needed = self.is_voter() || voters.holders(plan).iter().any(|holder| holder.contact.id == cx.me.id);
        let finish = if is_needed && !is_closed { Finish::Stay } else { Finish::Leave };
        self.finishing.finish = self.finishing.settled_at.filter(|&at| cx.since(at) >= LINGER).and(Some(finish));
    }
}
