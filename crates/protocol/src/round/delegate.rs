//! A peer's entry under the swarm's key, which it has as a group's proposer, a second-round owner or a decider.

use std::time::Duration;

use swarmstep_tensor::Hash;

use super::cadence::Cadence;
use super::follower::{Follower, HEARTBEAT};
use super::group_host::GroupHost;
use super::member::Status;
use super::owner::Owner;
use super::swarm_host::Deadline;
use crate::context::{Context, work_patience};
use crate::ids::{PeerKey, Seat};
use crate::layout::Layout;
use crate::message::{Ask, Brief, Counts, GroupTally, Holding, RoundMessage, Tally};
use crate::norms::MedianNorm;
use crate::plan::{Key, Plan};
use crate::progress::{Dated, FIRST_HORIZON};
use crate::pulse::Pulse;
use crate::time::{Time, ms};

/// The second round's owners are dialled when the close is this near, so that no handshake is left for then.
pub(super) const WARM_UP: Duration = ms(4000);

pub(super) struct Delegate {
    pub follower: Follower,
    pub owner: Owner,
    /// From the last brief.
    pub ask: Ask,
    pub layout: Option<Layout>,
    pub median_norm: Option<MedianNorm>,
    pub outliers: Vec<PeerKey>,
    /// The hosts that it has left for not closing the round.
    pub passed_over: Vec<Seat>,
    /// The host that says the round works and is about to close, and since when it has.
    closing: Option<(Seat, Time)>,
    /// For it to go on with, should it become the host.
    pub deadline: Deadline,
    horizon: Duration,
    pulses: Pulses,
}

/// What makes a roll news: how many members it has, and how many checkpoints they list.
type RollGist = (usize, usize);
/// What makes a group's tally news: its counts, its roll, and how many members can be forecast.
type GroupGist = (Counts, RollGist, usize);

/// What the swarm waits for: the set that an owner has vouched for, and a group's receipt.
type Proofs = (Option<Hash>, Option<Hash>);

/// A tally's large parts are repeated less often than the tally.
#[derive(Default)]
struct Pulses {
    tally: Cadence<Proofs, (Option<Holding>, bool, Option<GroupGist>)>,
    roll: Pulse<RollGist>,
    receipt: Pulse<Option<Hash>>,
}

impl Delegate {
    pub fn new(now: Time) -> Self {
        Self {
            follower: Follower::new(Key::Swarm, now),
            owner: Owner::default(),
            ask: Ask::default(),
            layout: None,
            median_norm: None,
            outliers: Vec::new(),
            passed_over: Vec::new(),
            closing: None,
            deadline: Deadline::default(),
            horizon: FIRST_HORIZON,
            pulses: Pulses::default(),
        }
    }

    /// Starts afresh with a new host, which knows nothing yet.
    pub fn on_new_host(&mut self) {
        (self.ask, self.pulses) = Default::default();
    }

    /// The last host's layout, unless the close is so far off that nothing has been sent by it.
    pub fn layout_in_use(&self, now: Time) -> Option<&Layout> {
        let distant = self.follower.outlook.at(now).within().is_some_and(|within| within > WARM_UP);
        self.layout.as_ref().filter(|_| !distant || self.owner.has_parts())
    }

    pub fn on_brief(&mut self, now: Time, plan: &Plan, seat: Option<Seat>, brief: Brief) {
        self.owner.obey(seat, &brief.orders);
        let keys = |seats: &Vec<Seat>| seats.iter().map(|&sender| plan.contact(sender).id.key).collect();
        self.owner.expect_from(brief.senders.iter().map(keys).collect());
        let (host, is_near) = (self.follower.seat(plan), brief.outlook.within().is_some_and(|it| it <= HEARTBEAT));
        let since = self.closing.filter(|(before, ..)| *before == host).map_or(now, |(_, since)| since);
        self.closing = (is_near && brief.heads.is_some()).then_some((host, since));
        self.deadline.on_brief(now, brief.offered);
        self.follower.outlook = Dated::new(now, brief.outlook);
        (self.median_norm, self.outliers) = (brief.median_norm, brief.outliers);
        (self.ask, self.layout, self.horizon) = (brief.ask, Some(brief.orders.layout), brief.horizon.get());
    }

    /// Its host, if that has just spoken, and has said for longer than `limit` that the round is about to close.
    pub fn idle_host(&self, cx: &Context, plan: &Plan, limit: impl FnOnce() -> Duration) -> Option<Seat> {
        let (host, since) = self.closing.filter(|(host, ..)| *host == self.follower.seat(plan))?;
        (self.follower.answered && cx.since(since) > work_patience(0) && cx.since(since) > limit()).then_some(host)
    }

    pub fn advance(&mut self, cx: &mut Context, plan: &Plan, status: &Status, group: Option<&GroupHost>) {
        self.owner.advance(cx);
        let holding = self.owner.holding();
        let roll_gist =
            |host: &GroupHost| (host.roll().count(), host.roll().map(|(card, _)| card.checkpoints.len()).sum());
        let gist = group.map(|host| (host.counts(), roll_gist(host), host.paces()));
        let gap = self.follower.gap(cx, plan);
        let forecasts = if group.is_some() { (2 * gap).max(HEARTBEAT / 2) } else { HEARTBEAT };
        let heartbeat = self.follower.heartbeat(gap).min(forecasts);
        let proofs = (self.owner.vouched(), gist.as_ref().and_then(|(counts, ..)| counts.receipt));
        if !self.pulses.tally.is_due(cx, heartbeat, gap, proofs, (holding.clone(), status.may_own(), gist)) {
            return;
        }
        let unheard = !self.follower.answered;
        let group = group.map(|host| {
            let tally = host.tally(cx, self.horizon);
            let roll = self.pulses.roll.is_due(cx, HEARTBEAT - HEARTBEAT / 10, roll_gist(host), unheard);
            let id = tally.counts.receipt;
            let receipt = id != self.ask.receipt && self.pulses.receipt.is_due(cx, HEARTBEAT, id, unheard);
            GroupTally {
                roll: roll.then(|| host.roll().map(|(card, seated)| (card.clone(), seated)).collect()),
                receipt: host.receipt().filter(|_| receipt).cloned(),
                ..tally
            }
        });
        cx.send_in(
            plan.id,
            self.follower.host(plan),
            RoundMessage::Tally(Tally { card: status.card.clone(), may_own: status.may_own(), holding, group }),
        );
    }
}
