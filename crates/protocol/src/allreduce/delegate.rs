//! A peer's entry under the swarm's key, which it has as a group's proposer, a second-round owner or a decider.

use std::time::Duration;

use swarmstep_tensor::Hash;

use super::cadence::Cadence;
use super::follower::Follower;
use super::group_leader::GroupLeader;
use super::keeper::Keeper;
use super::member::Status;
use super::owner::Owner;
use super::round_leader::Deadline;
use crate::runtime::context::Context;
use crate::runtime::report_timer::ReportTimer;
use crate::types::census::{Census, Standard};
use crate::types::ids::{PeerKey, Seat};
use crate::types::layout::Layout;
use crate::types::norms::MedianNorm;
use crate::types::plan::{Key, Plan};
use crate::types::progress::{Dated, FIRST_HORIZON};
use crate::types::time::{Time, ms};
use crate::types::timing::{HEARTBEAT, work_patience};
use crate::wire::message::{Ask, Brief, Counts, GroupTally, Holding, KeeperReport, Message, RoundMessage, Tally};

/// The second round's owners are dialled when the close is this near, so that no handshake is left for then.
pub(crate) const WARM_UP: Duration = ms(4000);

/// A census that has not changed is sent again after this long.
const CENSUS_REPEAT: Duration = ms(3000);

pub(crate) struct Delegate {
    pub follower: Follower,
    pub owner: Owner,
    /// From the last brief.
    pub ask: Ask,
    pub layout: Option<Layout>,
    pub standard: Option<Standard>,
    pub median_norm: Option<MedianNorm>,
    pub outliers: Vec<PeerKey>,
    /// The leaders that it has left for not closing the round.
    pub passed_over: Vec<Seat>,
    /// The leader that says the round works and is about to close, and since when it has.
    closing: Option<(Seat, Time)>,
    /// For it to go on with, should it become the leader.
    pub deadline: Deadline,
    horizon: Duration,
    /// See [`RoundMessage::Norm`].
    norm: Option<(Hash, f32)>,
    report_timers: ReportTimers,
    next_call_at: Time,
}

/// What makes a roll news: how many members it has, and how many checkpoints they list.
type RollGist = (usize, usize);
/// What makes a group's tally news: its counts, its roll, and how many members can be forecast.
type GroupGist = (Counts, RollGist, usize);

/// What the swarm waits for: the set that an owner has vouched for, a group's receipt, and a keeper's report.
type Proofs = (Option<Hash>, Option<Hash>, Option<KeeperReport>);

/// A tally's large parts are repeated less often than the tally.
#[derive(Default)]
struct ReportTimers {
    tally: Cadence<Proofs, (Option<Holding>, bool, Option<GroupGist>)>,
    roll: ReportTimer<RollGist>,
    /// `None` until its members have reported any norm.
    census: Option<ReportTimer<Census>>,
    receipt: ReportTimer<Option<Hash>>,
    /// By how many there are.
    means: ReportTimer<usize>,
}

impl Delegate {
    pub fn new(now: Time) -> Self {
        Self {
            follower: Follower::new(Key::Swarm, now),
            owner: Owner::default(),
            ask: Ask::default(),
            layout: None,
            standard: None,
            median_norm: None,
            outliers: Vec::new(),
            passed_over: Vec::new(),
            closing: None,
            deadline: Deadline::default(),
            horizon: FIRST_HORIZON,
            norm: None,
            report_timers: ReportTimers::default(),
            next_call_at: now,
        }
    }

    /// Starts afresh with a new leader, which knows nothing yet.
    pub fn on_new_leader(&mut self) {
        (self.ask, self.report_timers) = Default::default();
    }

    /// The last leader's layout, unless the close is so far off that nothing has been sent by it.
    pub fn layout_in_use(&self, now: Time) -> Option<&Layout> {
        let distant = self.follower.outlook.at(now).within().is_some_and(|within| within > WARM_UP);
        self.layout.as_ref().filter(|_| !distant || self.owner.has_parts())
    }

    pub fn on_brief(&mut self, now: Time, plan: &Plan, seat: Option<Seat>, brief: Brief) {
        self.owner.obey(seat, &brief.orders);
        let keys = |seats: &Vec<Seat>| seats.iter().map(|&sender| plan.contact(sender).id.key).collect();
        self.owner.expect_from(brief.senders.iter().map(keys).collect());
        let (leader, is_near) = (self.follower.seat(plan), brief.outlook.within().is_some_and(|it| it <= HEARTBEAT));
        let since = self.closing.filter(|(before, ..)| *before == leader).map_or(now, |(_, since)| since);
        self.closing = (is_near && brief.heads.is_some()).then_some((leader, since));
        self.deadline.on_brief(now, brief.offered);
        self.follower.outlook = Dated::new(now, brief.outlook);
        self.follower.next_outlook = Dated::new(now, brief.next_outlook);
        (self.median_norm, self.outliers) = (brief.median_norm, brief.outliers);
        (self.ask, self.layout, self.horizon) = (brief.ask, Some(brief.orders.layout), brief.horizon.get());
    }

    /// Its leader, if that has just spoken, and has said for longer than `limit` that the round is about to close.
    pub fn idle_leader(&self, cx: &Context, plan: &Plan, limit: impl FnOnce() -> Duration) -> Option<Seat> {
        let (leader, since) = self.closing.filter(|(leader, ..)| *leader == self.follower.seat(plan))?;
        (self.follower.answered && cx.since(since) > work_patience(0) && cx.since(since) > limit()).then_some(leader)
    }

    pub fn on_norm(&mut self, set: Hash, norm: f32) {
        if self.norm.replace((set, norm)) != Some((set, norm)) {
            self.owner.retract();
        }
    }

    /// If nobody can dial this peer, keeps connections open to those who must reach it as an owner: its group's owners and the
    /// deciders. False if it cannot, since a stand-in sums for its group.
    fn call_on_feeders(&mut self, cx: &mut Context, plan: &Plan, in_group: &Owner) -> bool {
        if cx.me.address.is_some() {
            return true;
        }
        let feeders = in_group.layout().map(Layout::owners).unwrap_or_default();
        if !self.owner.slice().is_empty() && cx.now >= self.next_call_at {
            self.next_call_at = cx.now + HEARTBEAT;
            for contact in feeders.iter().chain(&plan.deciders).map(|&seat| plan.contact(seat)) {
                if contact.address.is_some() && !cx.has_heard_lately(contact.id) {
                    cx.send(contact, Message::Ping(Vec::new()));
                }
            }
        }
        feeders.iter().all(|&seat| plan.serves_group(seat) || plan.contact(seat).id == cx.me.id)
    }

    /// It has a `keeper` in a run whose owners run the optimizer. `in_group` is this peer as an owner of the first level.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        plan: &Plan,
        status: &Status,
        (group, in_group): (Option<&GroupLeader>, &Owner),
        mut keeper: Option<&mut Keeper>,
    ) {
        match &mut keeper {
            Some(keeper) => self.owner.optimize(cx, keeper, self.norm),
            None => self.owner.advance(cx),
        }
        if let Some(keeper) = &mut keeper {
            self.owner.anticipate(cx, plan, keeper, in_group);
        }
        let may_own = status.may_own() && self.call_on_feeders(cx, plan, in_group);
        let report = keeper.map(|keeper| keeper.report());
        let holding = self.owner.holding();
        let roll_gist =
            |leader: &GroupLeader| (leader.roll().count(), leader.roll().map(|(info, _)| info.checkpoints.len()).sum());
        let gist = group.map(|leader| (leader.counts(), roll_gist(leader), leader.paces()));
        let gap = self.follower.gap(cx, plan);
        let forecasts = if group.is_some() { (2 * gap).max(HEARTBEAT / 2) } else { HEARTBEAT };
        let heartbeat = self.follower.heartbeat(gap).min(forecasts);
        let proofs = (self.owner.vouched(), gist.as_ref().and_then(|(counts, ..)| counts.receipt), report.clone());
        if let Some(group) = group.filter(|group| self.follower.answered && group.means().next().is_some())
            && self.report_timers.means.is_due(cx, CENSUS_REPEAT, group.means().count(), false)
        {
            cx.send_in(plan.id, self.follower.leader(plan), RoundMessage::GroupMeans(group.means().collect()));
        }
        if !self.report_timers.tally.is_due(cx, heartbeat, gap, proofs, (holding.clone(), may_own, gist)) {
            return;
        }
        if let Some(report) = report {
            cx.send_in(plan.id, self.follower.leader(plan), RoundMessage::Keeping(report));
        }
        let unheard = !self.follower.answered;
        if let Some(census) =
            group.map(GroupLeader::census).filter(|_| cx.charter.speaks_3002() && plan.groups.len() > 1)
            && (self.report_timers.census.is_some() || *census != Census::default())
            && self.report_timers.census.get_or_insert_default().is_due(cx, CENSUS_REPEAT, census.clone(), unheard)
        {
            cx.send_in(plan.id, self.follower.leader(plan), RoundMessage::Census(census.clone()));
        }
        let group = group.map(|leader| {
            let tally = leader.tally(cx, self.horizon);
            let roll = self.report_timers.roll.is_due(cx, HEARTBEAT - HEARTBEAT / 10, roll_gist(leader), unheard);
            let id = tally.counts.receipt;
            let receipt = id != self.ask.receipt && self.report_timers.receipt.is_due(cx, HEARTBEAT, id, unheard);
            GroupTally {
                roll: roll.then(|| leader.roll().map(|(info, seated)| (info.clone(), seated)).collect()),
                links: if roll { leader.links() } else { Vec::new() },
                receipt: leader.receipt().filter(|_| receipt).cloned(),
                ..tally
            }
        });
        cx.send_in(
            plan.id,
            self.follower.leader(plan),
            RoundMessage::Tally(Tally { info: status.info.clone(), may_own, holding, group }),
        );
    }
}
