//! A peer as a member of its group: checks in, sends its contributions, and sums the chunks that it owns.

use std::time::Duration;

use swarmstep_tensor::Hash;

use super::cadence::Cadence;
use super::feeder::Feeder;
use super::follower::Follower;
use super::owner::Owner;
use crate::runtime::context::Context;
use crate::runtime::report_timer::ReportTimer;
use crate::training::Offer;
use crate::transfer::Uplink;
use crate::types::ids::{Epoch, PeerKey, Samples, Seat};
use crate::types::norms::NormReport;
use crate::types::plan::{Key, Plan};
use crate::types::progress::{Dated, Outlook, Pace};
use crate::types::roster::PeerInfo;
use crate::types::schedule::Means;
use crate::types::time::{Time, ms};
use crate::types::timing::{HEARTBEAT, SILENCE};
use crate::wire::message::{CheckIn, Entry, Lag, Level, Notice, RoundMessage};

/// A guest is expected to catch up by itself within this long.
const CATCH_UP_GRACE: Duration = ms(15_000);

/// How often a member checks in while a set may be waiting for its upload. See [`ENDING_SILENCE`].
const ENDING_HEARTBEAT: Duration = ms(200);
/// No set waits for the upload of a member that has been silent for this long. It stays in the group.
pub(super) const ENDING_SILENCE: Duration = ENDING_HEARTBEAT.saturating_mul(4);

/// What the rest of the peer has to say to its round.
pub(crate) struct Status<'a> {
    pub info: PeerInfo,
    /// Whether it is within one epoch of the newest state.
    pub ready: bool,
    /// How long it has been without the newest state, if it is.
    pub behind_for: Option<Duration>,
    /// Whether a straggler has just checked in too late for its round.
    pub has_missed_straggler: bool,
    /// Whether it has given its first answer.
    pub announced: bool,
    /// Whether it has caught up in this life. Until then it sums nothing for others.
    pub may_sum: bool,
    /// Whether a sum of an earlier round is overdue here. It takes on no other until that is done.
    pub owes_sum: bool,
    pub mark: Epoch,
    pub pace: Option<Pace>,
    pub next_pace: Option<Pace>,
    /// If it trains, and the round's leader plans the next epoch.
    pub means: Option<Means>,
    pub norms: NormReport,
    pub offers: &'a [Offer],
    pub uplink: &'a Uplink,
    /// See [`Entry::links`].
    pub links: Vec<Seat>,
}

impl Status<'_> {
    pub(crate) fn may_own(&self) -> bool {
        self.may_sum && !self.owes_sum
    }

    /// Whether it is fit for the next roster but lacks the newest state, or has been catching up for too long
    /// or is bound to, since it `was_starved`.
    pub(crate) fn is_straggling(&self, cx: &Context, is_seated: bool, was_starved: bool) -> bool {
        let is_overdue = |time| (was_starved || time > CATCH_UP_GRACE) && cx.charter.awaits_downloads();
        self.behind_for.is_some_and(|time| is_seated || self.ready || is_overdue(time))
    }
}

pub(crate) struct Member {
    pub follower: Follower,
    cadence: Cadence<Option<Hash>, (Entry, bool, bool)>,
    means_timer: ReportTimer<()>,
    /// How long before its upload ends that may be named in a set.
    pub head_start: Duration,
    /// Whether any leader has answered in this round.
    pub matched: bool,
    /// See [`Notice::share`].
    pub share: Option<Samples>,
    /// See [`Screening::outliers`](crate::wire::message::Screening::outliers).
    pub outliers: Vec<PeerKey>,
    /// Sends this peer's contributions to the group's owners.
    pub contributions: Feeder,
    /// Whether the set that it sums as an owner has its own last contribution.
    pub is_awaited: bool,
    pub owner: Owner,
    /// Sends its chunks of the group's sum to the second round's owners.
    pub sums: Feeder,
}

impl Member {
    pub fn new(cx: &Context, plan: &Plan) -> Self {
        Self {
            follower: Follower::new(Key::Group(plan.home_of(cx.me.id)), cx.now),
            cadence: Cadence::default(),
            means_timer: ReportTimer::default(),
            head_start: Duration::ZERO,
            matched: false,
            share: None,
            outliers: Vec::new(),
            contributions: Feeder::new(plan.id, Level::Group),
            is_awaited: false,
            owner: Owner::default(),
            sums: Feeder::new(plan.id, Level::Swarm),
        }
    }

    /// Starts afresh with a new leader, which knows nothing yet.
    pub fn on_new_leader(&mut self) {
        (self.cadence, self.means_timer) = Default::default();
    }

    pub fn on_notice(&mut self, now: Time, seat: Option<Seat>, notice: &Notice) {
        self.matched = true;
        self.share = notice.share.or(self.share);
        self.outliers =
            notice.screening.iter().flat_map(|it| it.outliers.iter().copied()).take(Notice::MAX_OUTLIERS).collect();
        self.follower.outlook = Dated::new(now, notice.outlook);
        self.follower.next_outlook = Dated::new(now, notice.next_outlook);
        self.owner.obey(seat, &notice.orders);
        self.contributions.set_layout(now, &notice.orders.layout);
        if let Some(layout) = &notice.swarm_layout {
            self.sums.set_layout(now, layout);
        }
    }

    /// Sends one part for which the swarm waits, if there is one. The group's sum is the further along, so it goes first.
    pub fn feed_awaited(&mut self, cx: &mut Context, plan: &Plan, uplink: &mut Uplink) -> bool {
        self.sums.feed(cx, plan, uplink) || self.is_awaited && self.contributions.feed(cx, plan, uplink)
    }

    pub fn advance(&mut self, cx: &mut Context, plan: &Plan, seat: Option<Seat>, status: &Status, lag: Option<Lag>) {
        let offers = if seat.is_some() { status.offers } else { &[] };
        for offer in offers {
            if !self.contributions.has(offer.digest) {
                self.contributions.add_contribution(cx.now, offer.digest, &offer.contribution, &offer.chunks);
            }
        }
        self.owner.advance(cx);
        self.is_awaited = offers.last().is_some_and(|offer| self.owner.is_named(offer.id));

        let Key::Group(group) = self.follower.key else { return };
        let paused = self.follower.outlook.at(cx.now) == Outlook::Drafted;
        let stuck = |feeder: &Feeder| if paused { Vec::new() } else { feeder.stuck(cx, plan, status.uplink) };
        let entry = Entry {
            info: status.info.clone(),
            seated: seat.is_some(),
            ready: status.ready,
            lag,
            may_own: status.may_own() && !self.owner.is_evicted(),
            mark: status.mark,
            offered: offers.iter().map(|offer| offer.contribution.clone()).collect(),
            norms: status.norms.clone(),
            holding: self.owner.holding(),
            stuck_in_group: stuck(&self.contributions),
            stuck_in_swarm: stuck(&self.sums),
            links: status.links.clone(),
        };
        let (pace, backlog) = (status.pace.filter(|_| seat.is_some()), self.contributions.time_left(cx, status.uplink));
        let gap = self.follower.gap(cx, plan);
        let is_closing = matches!(self.follower.outlook.at(cx.now), Outlook::Closing | Outlook::Drafted);
        let next_pace = pace.and(status.next_pace).filter(|_| is_closing);
        let progress = (entry.clone(), pace.is_some(), backlog.is_zero());
        let is_ending = !self.head_start.is_zero() && !backlog.is_zero() && backlog < 2 * self.head_start + HEARTBEAT;
        let heartbeat = if is_ending && !paused { ENDING_HEARTBEAT.max(gap) } else { self.follower.heartbeat(gap) };
        if self.cadence.is_due(cx, heartbeat, gap, self.owner.vouched(), progress) {
            let has_fed = self.sums.has_started() && self.sums.left() == 0;
            let check_in = CheckIn { group, entry, pace, next_pace, sending_for: backlog.into(), has_fed };
            cx.send_in(plan.id, self.follower.leader(plan), RoundMessage::CheckIn(check_in));
        }
        // A leader that has answered has an entry to put them in.
        if let Some(means) = status.means.filter(|_| pace.is_some() && self.follower.answered)
            && self.means_timer.is_due(cx, 2 * SILENCE, (), false)
        {
            cx.send_in(plan.id, self.follower.leader(plan), RoundMessage::Means(means));
        }
    }
}
