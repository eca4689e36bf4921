//! One round: an attempt by one roster to close the epoch after one seal.
//!
//! This folder holds one peer's roles together: those of the [all-reduce](crate::allreduce), and that of a decider in the
//! [commit](crate::commit). [`roles`] takes them up and lays them down, [`traffic`] passes them what arrives,
//! [`spread`] fetches the update, and [`ending`] turns it into a seal, unless there is a reason for a [`restart`].

mod absentees;
mod ending;
mod milestones;
mod push;
mod restart;
mod roles;
mod spread;
mod timetable;
mod traffic;
mod workload;

use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use self::push::Push;
use self::timetable::Timetable;
use self::workload::{Mix, Workload};
use crate::allreduce::delegate::Delegate;
use crate::allreduce::group_leader::{GroupLeader, Word};
use crate::allreduce::keeper::Keeper;
use crate::allreduce::member::Member;
pub(crate) use crate::allreduce::member::Status;
use crate::allreduce::owner::Owner;
use crate::allreduce::past::Past;
use crate::allreduce::placement::Placement;
use crate::allreduce::round_leader::{Draft, RoundLeader};
use crate::commit::checkers::Checkers;
use crate::commit::decider::Decider;
use crate::commit::decision;
use crate::replica::Replica;
use crate::runtime::context::Context;
use crate::training::formats::{self, Part};
use crate::training::{Offer, Training};
use crate::transfer::{Exchange, Uplink};
use crate::types::chain::Chain;
use crate::types::ids::{BytesPerSecond, Contact, Epoch, PeerKey, Samples, Seat};
use crate::types::payload::{Manifest, Payload};
use crate::types::plan::Plan;
use crate::types::progress::Outlook;
use crate::types::ration::{self, Deal, Ration};
use crate::types::roster::Roster;
use crate::types::schedule::{Ladder, Means, Planner, Schedule};
use crate::types::seal::{Seal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::types::timing::SILENCE;
use crate::wire::message::{Lag, Level, Turnout};
use crate::wire::note::{Activity, Milestone, Note, Stage};

/// A round that has shown no majority of its deciders for this long is given up. It is time enough to go past three
/// silent leaders.
const STALLED_AFTER: Duration = ms(13_000);

/// No deadline is shorter than this.
const LONG_ROUND: Duration = ms(100_000);

/// A sign of life takes up to two heartbeats to come down both keys.
pub(crate) const LIVELY_FOR: Duration = ms(3500);

/// How a round has ended, as its proposer learns first.
pub(crate) enum Outcome {
    Sealed(UncheckedSeal),
    /// It should begin again with this roster.
    Regroup(Roster),
}

pub(crate) struct Round {
    pub plan: Arc<Plan>,
    pub parent: Seal,
    /// `None` for a guest, who follows the round and has no part in it.
    pub seat: Option<Seat>,
    /// When this peer came into it.
    pub entered_at: Time,
    /// The members of its circle that it can dial or has punched a hole to, from whom it fetches updates first.
    pub mates: Vec<Contact>,
    /// If the codec leaves a choice of formats.
    ladder: Option<Ladder>,
    pub past: Past,
    /// The most samples of a stranger by this round, and by the one in which it may have begun to compute them.
    rations: [Samples; 2],
    timetable: Timetable,
    workload: Workload,
    mix: Option<Mix>,
    /// See [`time_to_serve`](Self::time_to_serve).
    serving: Duration,
    /// The states that this epoch's gradients may be computed on.
    bases: Vec<Hash>,
    /// When it began, or was last known to work by whoever told this peer of it.
    vouched_at: Time,
    /// When the round was last known to have a majority of its deciders, and how many heads it had.
    working: Option<(Time, u32)>,
    /// See [`Brief::mark`](crate::wire::message::Brief::mark).
    pub mark: Epoch,
    /// See [`Brief::copies`](crate::wire::message::Brief::copies).
    pub copies: Option<(Epoch, u32)>,
    /// In a run whose owners run the optimizer.
    placement: Option<Placement>,
    member: Member,
    group_leader: Option<GroupLeader>,
    delegate: Option<Delegate>,
    round_leader: Option<RoundLeader>,
    decider: Option<Decider>,
    checkers: Checkers,
    push: Push,
    /// See [`RoundMessage::Preview`](crate::wire::message::RoundMessage::Preview).
    preview: Option<Hash>,
    /// The update that is likely to be sealed.
    draft: Option<(Hash, Manifest)>,
    /// The root of the draft before that one.
    last_draft: Option<Hash>,
    /// Whether a draft has just been announced. If it is the same as before, it has other owners now.
    redrafted: bool,
    /// The swarm's proposer's last draft, which may be this peer's own, to go on with if it proposes and has no newer.
    bequest: Option<Draft>,
    /// As last told to the user.
    stage: Option<Stage>,
    milestones: [bool; Milestone::ALL.len()],
    stepped_down: bool,
    /// Once it has been evicted, whether it was still taking chunks at a good pace.
    was_only_busy: Option<bool>,
    /// Whether this peer has found that its link [has collapsed](Uplink::has_collapsed).
    pub has_collapsed: bool,
    /// Whether this peer has been behind in it because its few servers were too busy. Each further epoch would take their time.
    was_starved: bool,
    /// Whether it has dialled its partners for the close.
    warm: bool,
    /// When it may next greet those who are missing.
    next_greeting_at: Time,
}

impl Round {
    /// A peer that has been one of this round's deciders before may sit only with that same `decider`, which has its promises.
    pub fn new(
        cx: &Context,
        chain: &Chain,
        plan: Arc<Plan>,
        may_sit: bool,
        decider: Option<Decider>,
        age: Duration,
    ) -> Self {
        let (parent, vouchers) = (chain.tip().clone(), chain.last_update().map_or(&[][..], |update| &update.vouchers));
        let seat = plan.seat_of(cx.me.id).filter(|_| may_sit);
        let place = plan.deciders.iter().position(|&decider| Some(decider) == seat);
        let mates = plan.circle_of(cx.me.id).iter().map(|&mate| plan.contact(mate));
        Self {
            seat,
            entered_at: cx.now,
            mates: mates.filter(|mate| mate.address.is_some() && mate.id != cx.me.id).collect(),
            ladder: Ladder::new(&cx.charter, plan.roster.0.len(), chain.last_update().and_then(formats::median_share)),
            past: Past::default(),
            rations: [ration::samples(&cx.charter, &plan, chain.last_update()), Samples(0)],
            workload: Workload::default(),
            mix: chain.last_update().and_then(|update| Mix::of(&cx.charter, update, &plan)),
            serving: Duration::ZERO,
            timetable: Timetable::new(cx.now, &cx.charter, &plan, None),
            bases: parent.next_bases(cx.charter.staleness),
            vouched_at: cx.now - age,
            working: None,
            mark: Epoch(0),
            copies: None,
            placement: (!cx.shards.is_empty())
                .then(|| Placement::new(&cx.charter, cx.shards.clone(), &plan, vouchers).after(parent.closed)),
            member: Member::new(cx, &plan),
            group_leader: None,
            delegate: None,
            round_leader: None,
            decider: place.map(|place| decider.unwrap_or_else(|| Decider::new(cx.now, place, plan.deciders.len()))),
            checkers: Checkers::new(cx, &plan),
            push: Push::default(),
            preview: None,
            draft: None,
            last_draft: None,
            redrafted: false,
            bequest: None,
            stage: None,
            milestones: Default::default(),
            stepped_down: false,
            was_only_busy: None,
            has_collapsed: false,
            was_starved: false,
            warm: false,
            next_greeting_at: cx.now,
            plan,
            parent,
        }
    }

    /// Takes over from the round that this peer has just left.
    pub fn succeed(&mut self, cx: &Context, left: &Self) {
        let was_long = cx.now - left.vouched_at > LONG_ROUND && cx.now - left.alive_at() >= LIVELY_FOR;
        let is_same_epoch = left.parent.hash() == self.parent.hash();
        self.rations[1] = left.rations[0].max(if is_same_epoch { left.rations[1] } else { Samples(0) });
        let long_rounds = if is_same_epoch { left.past.long_rounds + u32::from(was_long) } else { 0 };
        let had_uploads = left.member.contributions.has_started()
            || left.member.owner.has_parts()
            || left.round_leader.as_ref().is_some_and(|leader| leader.offered() > Samples(0));
        let was_restarted = had_uploads && cx.now - left.alive_at() < LIVELY_FOR;
        let restarts = if is_same_epoch { left.past.restarts + u32::from(was_restarted) } else { 0 };
        let was_for_voters = was_restarted && decision::is_anchored_by_guests(cx, &left.plan);
        let restarts_for_voters =
            if is_same_epoch { left.past.restarts_for_voters + u32::from(was_for_voters) } else { 0 };
        self.past = Past { long_rounds, restarts, restarts_for_voters, ..left.past };
        if !is_same_epoch {
            self.past.dropouts.on_new_epoch();
        }
        let schedule = left.timetable.next.filter(|_| !is_same_epoch).or(left.timetable.schedule);
        self.timetable = Timetable::new(cx.now, &cx.charter, &self.plan, schedule.filter(|_| self.ladder.is_some()));
        self.workload = left.workload.next_round();
        if is_same_epoch {
            self.timetable.opened_at = left.timetable.opened_at;
        }
        self.serving = self.time_to_serve();
        if self.parent.round == left.plan.id && self.parent.update.is_some() {
            let sum_bytes = left.member.owner.slice().len() as u64 * cx.charter.chunk_bytes(Level::Swarm.parts());
            self.timetable.follow(left.member.follower.next_outlook.at(cx.now), sum_bytes);
        }
    }

    /// What this peer has promised, as it leaves.
    pub fn take_decider(&mut self) -> Option<Decider> {
        self.decider.take()
    }

    /// What this peer keeps to, as a stranger.
    pub fn own_ration(&self, cx: &Context) -> Ration {
        Ration { samples: self.rations[0], deal: Deal::new(&cx.charter, &self.parent, &self.plan) }
    }

    /// How many are present, unless the round has stalled.
    pub fn turnout(&self, cx: &Context) -> Option<Turnout> {
        let heads = self.working.map_or(self.plan.roster.0.len() as u32, |(_, heads)| heads);
        let lively = cx.now - self.alive_at() < LIVELY_FOR;
        let patience = STALLED_AFTER + 2 * cx.longest_head_of_line(self.leaders());
        // That time is for going down the line. With nobody left in it, another dialable member can begin a round at once.
        let has_successor = || self.plan.dialable().any(|info| !cx.was_lost(info.contact.id));
        let is_over = !lively && self.has_lost_deciders(cx) && has_successor();
        (cx.since(self.alive_at()) < patience && !is_over).then_some(Turnout { heads, id: self.plan.id, lively })
    }

    /// Whether none of its deciders can be reached.
    pub fn has_lost_deciders(&self, cx: &Context) -> bool {
        self.plan.deciders.iter().all(|&seat| cx.was_lost(self.plan.contact(seat).id))
    }

    /// Whether it may close epochs. One whose members have all just started may only once an anchor names it, or enough
    /// voters have confirmed it.
    pub fn is_running(&self, cx: &Context) -> bool {
        self.plan.is_running
            || cx.anchors.newest().round == self.plan.id
            || cx.confirmations.round == Some(self.plan.id)
    }

    /// Whether an update may follow its parent.
    pub fn may_close(&self, cx: &Context) -> bool {
        self.parent.halt().is_none() && !cx.anchors.newest().is_at_limit(&self.parent)
    }

    /// Whether this peer has itself seen it work, and has not just been told of it.
    pub fn has_worked(&self) -> bool {
        self.working.is_some()
    }

    /// When the round last gave a sign of life.
    pub fn alive_at(&self) -> Time {
        self.working.map_or(self.vouched_at, |(at, _)| at.max(self.vouched_at))
    }

    pub fn outlook(&self, now: Time) -> Outlook {
        self.member.follower.outlook.at(now)
    }

    /// See [`Timetable::outlook`].
    pub fn outlook_for_cut(&self, now: Time) -> Outlook {
        self.timetable.outlook(now, self.outlook(now))
    }

    /// See [`timetable`].
    pub fn head_start(&self) -> Duration {
        self.timetable.head_start(self.past.dropouts.churn)
    }

    /// See [`Timetable::time_for`]. One that `is_late`, such as a top-up, takes only what its link needs.
    pub fn time_to_upload(&self, uplink: &Uplink, bytes: u64, is_late: bool) -> Duration {
        let time = if is_late { Timetable::sending } else { Timetable::time_for };
        time(&self.timetable, self.past.dropouts.churn, uplink, bytes)
    }

    /// See [`Timetable::next_time_for`].
    pub fn next_time_to_upload(&self, uplink: &Uplink, bytes: u64) -> Duration {
        self.timetable.next_time_for(self.past.dropouts.churn, uplink, bytes)
    }

    /// What this peer can do, once it has measured its link. One that has nobody to send to needs no time for that.
    pub fn means(&self, uplink: &Uplink, training: &Training, margin: Duration) -> Option<Means> {
        let speed = if self.mates.is_empty() { BytesPerSecond(u32::MAX) } else { uplink.upload_speed() };
        let delay = (self.timetable.sending(self.past.dropouts.churn, uplink, 0) + margin).into();
        let tail = training.open_times.upload_tail();
        let serving = self.serving.saturating_sub(tail.unwrap_or(SILENCE)).into();
        let (rate, lag, encoding) = training.timings();
        (speed.0 > 0).then_some(Means {
            speed,
            delay,
            serving,
            rate,
            tail: tail.map(Into::into),
            lag: lag.into(),
            encoding: encoding.into(),
            is_capped: training.is_capped,
        })
    }

    /// For how long in each epoch this peer passes the update on. Most others can have it only from the strong peers that
    /// they can reach, and cannot train until they do.
    fn time_to_serve(&self) -> Duration {
        let is_strong = |seat| {
            let group = self.plan.home_of(self.plan.contact(seat).id);
            self.plan.serves_group(seat) && self.plan.info(seat).uplink.0 >= self.plan.strong_uplink(group)
        };
        if self.seat.is_some_and(is_strong) { self.timetable.spreading } else { Duration::ZERO }
    }

    /// Whether that goes ahead of its own parts. What a preview has left undone keeps trainers idle, and the next epoch short.
    pub fn serves_first(&self, now: Time) -> bool {
        self.placement.is_some() && self.timetable.schedule.is_some() && now < self.entered_at + self.serving
    }

    /// When the next epoch's uploads should have ended, from now, if this one is sealed in so long.
    pub fn next_close_in(&self, now: Time, seal_in: Duration) -> Option<Duration> {
        let forecast = self.member.follower.next_outlook.at(now).within()?;
        Some(forecast.max(seal_in + self.next_schedule()?.window.get()))
    }

    /// This peer's part in this epoch, and in the next as far as that is known.
    pub fn parts(&self, training: &Training, uplink: &Uplink, means: Option<Means>) -> [Part; 2] {
        let Some(ladder) = &self.ladder else { return Default::default() };
        let part = |schedule: Option<Schedule>, kept_bytes| {
            let Some(schedule) = schedule else {
                let window = self.timetable.unplanned_window(training.open_times.usual());
                return Part::unplanned(ladder, window, training.last_share(), means);
            };
            let part = Part::of(ladder, schedule, means);
            // The plan knows neither of what it has set aside, nor of the newcomers whom it serves.
            let left = means.map(|means| Means { speed: means.speed.min(uplink.speed_left()), ..means });
            let Some(left) = left.filter(|left| left.speed.0 > 0 && !self.mates.is_empty()) else { return part };
            let fit = |planned| ladder.no_finer_than(planned, |bytes| schedule.fits(&left, kept_bytes + bytes));
            Part { format: part.format.map(fit), ..part }
        };
        let [kept_bytes, next_kept_bytes] = training.bytes_set_aside();
        let (mut this, mut next) =
            (part(self.timetable.schedule, kept_bytes), part(self.next_schedule(), next_kept_bytes));
        next.format_aside = next.format;
        if self.timetable.schedule.is_some() {
            next.format_aside = next.format.map(|planned| ladder.for_top_up(planned, training.samples_ahead()));
            if let Some(samples) = training.top_up() {
                this.format = this.format.map(|planned| ladder.for_top_up(planned, samples));
            }
        }
        [this, next]
    }

    /// The plan for the next epoch, or this one's until that is made.
    pub fn next_schedule(&self) -> Option<Schedule> {
        self.timetable.next.or(self.timetable.schedule)
    }

    /// See [`Timetable::window_end`].
    pub fn window_end(&self) -> Option<Time> {
        self.timetable.window_end()
    }

    /// See [`Notice::share`](crate::wire::message::Notice::share).
    pub fn share(&self) -> Option<Samples> {
        self.member.share
    }

    /// See [`Screening::outliers`](crate::wire::message::Screening::outliers).
    pub fn outliers(&self) -> &[PeerKey] {
        &self.member.outliers
    }

    /// How long this peer's own parts will keep its uplink busy.
    pub fn backlog(&self, cx: &Context, uplink: &Uplink) -> Duration {
        if self.outlook(cx.now) == Outlook::Drafted {
            Duration::ZERO
        } else {
            self.member.contributions.time_left(cx, uplink)
        }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        status: &Status,
        replica: &Replica,
        exchange: &mut Exchange,
        keeper: &mut Keeper,
    ) -> Option<Outcome> {
        self.step_down(cx, status.uplink);
        self.pass_over_idle_leader(cx, status.uplink, keeper.slowness());
        self.cast(cx);
        let lag = status.behind_for.map(|_| exchange.lag(cx, cx.since(self.vouched_at), status.uplink.speed()));
        // Nothing is saved without the only voter, so seals wait for it whichever link is too thin.
        let voters = cx.anchors.voters();
        let is_needed =
            || voters.list().len() == 1 && voters.get(&cx.me.id.key).is_some() && cx.anchors.age(cx.now).is_none();
        let lag = lag.map(|lag| if lag == Lag::Slow && is_needed() { Lag::Starved } else { lag });
        self.was_starved |= lag == Some(Lag::Starved) && self.plan.has_few_servers();
        let lag = lag.filter(|_| status.is_straggling(cx, self.seat.is_some(), self.was_starved));
        self.member.head_start = self.head_start();
        self.member.advance(cx, &self.plan, self.seat, status, lag);
        self.lead_group(cx);
        if let Some(delegate) = &mut self.delegate {
            delegate.advance(
                cx,
                &self.plan,
                status,
                (self.group_leader.as_ref(), &self.member.owner),
                self.placement.is_some().then_some(keeper),
            );
        }
        self.workload.note(cx, self.member.owner.is_summing() || keeper.is_stepping());
        self.workload.note_backlog(cx, self.member.owner.full_job());
        self.queue_pushes(cx, keeper);
        self.lead_round(cx, status, exchange);
        self.greet_absentees(cx);
        self.warm_up(cx, status, exchange);
        self.fetch_preview(cx, status, exchange, keeper);
        self.fetch_updates(cx, status, exchange);
        let is_closing = self.outlook(cx.now).within() == Some(Duration::ZERO);
        // The others' users see the epoch before meanwhile. A member that has just started may tell none below the newest.
        let owes_first_answer = self.seat.is_some() && !status.announced;
        exchange.claim.is_lagging = lag.is_some() && (is_closing || !status.ready || owes_first_answer);
        self.report_to_decider(cx, replica, exchange);
        let outcome = self.decide(cx, status, replica);
        self.note_stage(cx);
        if cx.is_heavy() {
            self.note_milestones(cx, replica, exchange);
        }
        outcome
    }

    fn lead_group(&mut self, cx: &mut Context) {
        let head_start = self.head_start();
        let (Some(leader), Some(delegate)) = (&mut self.group_leader, &self.delegate) else { return };
        let outlook = delegate.follower.outlook.at(cx.now);
        let draft = self.draft.as_ref().filter(|_| outlook == Outlook::Drafted);
        let word = Word {
            ask: &delegate.ask,
            dropouts: self.past.dropouts,
            head_start,
            shrinkage: self.mix.map(|mix| mix.shrinkage),
            report_gap: self.member.follower.gap(cx, &self.plan),
            swarm_layout: delegate.layout.as_ref(),
            outlook,
            next_outlook: delegate.follower.next_outlook.at(cx.now),
            next_schedule: self.timetable.next,
            revised: self.timetable.revised(),
            patience: self.timetable.patience(cx.now),
            standard: delegate.standard.as_ref(),
            median_norm: delegate.median_norm,
            last_median_norm: self.past.median_norm,
            outliers: &delegate.outliers,
            working: self.working,
            mark: self.mark,
            copies: self.copies,
            preview: self.preview,
            draft,
        };
        leader.advance(cx, &self.plan, self.member.follower.view, &word);
        if leader.followers().count() > 1 {
            self.member.follower.claim(cx, &self.plan, |peer| leader.followers().all(|it| it.id != peer));
        }
    }

    fn lead_round(&mut self, cx: &mut Context, status: &Status, exchange: &Exchange) {
        let (Some(leader), Some(delegate)) = (&mut self.round_leader, &mut self.delegate) else { return };
        if status.has_missed_straggler {
            leader.expect_straggler();
        }
        if !leader.is_due(cx) {
            return;
        }
        leader.awaits_checker = self.checkers.are_fetching(cx, &self.plan);
        leader.window = self.timetable.window_end().map(|at| (at, self.member.head_start));
        leader.advance(cx, &self.plan, exchange, &mut self.bequest);
        if let Some(ladder) = &self.ladder {
            let (target, staleness) = (cx.charter.target, cx.charter.staleness.epochs());
            let planner = Planner { ladder, target, staleness, arithmetic: self.workload.last };
            leader.plan_next(cx, &self.plan, &planner, self.timetable.next);
            leader.revise(cx, &self.plan, &planner, self.timetable.schedule);
        }
        leader.attend_stragglers(cx, &self.plan, self.parent.epoch.next(), &mut self.past.delay_budget);
        leader.brief(cx, &self.plan, delegate.follower.view, status.uplink);
        if leader.followers().count() > 1 {
            delegate.follower.claim(cx, &self.plan, |peer| leader.followers().all(|it| it.id != peer));
        }
    }

    fn note_stage(&mut self, cx: &mut Context) {
        let proposed = self.decider.as_ref().is_some_and(Decider::is_proposing);
        let stage = self.round_leader.as_ref().and_then(RoundLeader::stage);
        let stage = stage.map(|stage| if proposed { Stage::Proposed } else { stage });
        if std::mem::replace(&mut self.stage, stage) != stage
            && let Some(stage) = stage
        {
            cx.note(Note::Reached { epoch: self.parent.epoch.next(), stage });
        }
    }

    /// A usual part's size, if this peer may own chunks and its capacity will say how many.
    pub fn part_bytes(&self) -> Option<f64> {
        self.mix.filter(|_| self.seat.is_none_or(|seat| self.plan.serves_group(seat))).map(|mix| mix.part_bytes)
    }

    /// See [`Workload::lateness`].
    pub fn lateness(&self) -> f64 {
        self.workload.lateness
    }

    /// See [`Workload::backlog`].
    pub fn summed_backlog(&self) -> (u64, Duration) {
        self.workload.backlog
    }

    /// Whether the step is spreading ahead of a seal that waits for a chain of messages.
    pub fn is_previewing(&self) -> bool {
        self.preview.is_some()
    }

    /// Whether it is uploading over a link so weak that the plan leaves that no time to spare.
    pub fn has_tight_upload(&self, cx: &Context) -> bool {
        let is_weak = |seat| self.plan.info(seat).uplink.0 < self.plan.strong_uplink(self.plan.home_of(cx.me.id));
        self.is_uploading(cx.now) && self.seat.is_some_and(is_weak)
    }

    fn is_uploading(&self, now: Time) -> bool {
        self.outlook(now) != Outlook::Drafted && self.member.contributions.left() > 0
    }

    /// Whether the swarm still waits for this peer's parts or its sums.
    pub fn is_awaited(&self, now: Time) -> bool {
        let Member { contributions, owner, is_awaited, .. } = &self.member;
        let is_summing = owner.has_set() && !owner.slice().is_empty() && owner.vouched().is_none();
        self.outlook(now) != Outlook::Drafted && (is_summing || *is_awaited && contributions.left() > 0)
    }

    /// Whether the sums are under way, and would have to be done again without this peer.
    pub fn counts_on_this_peer(&self, now: Time) -> bool {
        let owns = |owner: &Owner| !owner.slice().is_empty();
        // Only owners are told the set, so any upload that is under way may be in it.
        let has_part = self.is_uploading(now)
            || owns(&self.member.owner)
            || self.delegate.as_ref().is_some_and(|delegate| owns(&delegate.owner));
        has_part && !self.head_start().is_zero() && matches!(self.outlook(now), Outlook::Closing | Outlook::Drafted)
    }

    /// Tells the user how the round went for this peer, now that it is sealed.
    pub fn conclude(&self, cx: &mut Context, ready: bool) {
        let epoch = self.parent.epoch.next();
        if let Some(leader) = &self.group_leader {
            cx.note(Note::Grouped { epoch, key: leader.key(&self.plan), size: leader.seated() as u32 });
        }
        if self.seat.is_some() && ready {
            cx.note(Note::Matched { epoch, found: self.member.matched });
        }
    }

    /// Tells the user how much of these it has sent, as this peer leaves.
    pub fn note_uploads(&self, cx: &mut Context, offers: &[Offer]) {
        for offer in offers {
            if let Some(bytes) = self.member.contributions.sent_bytes(offer.digest) {
                let whole_bytes = offer.chunks.iter().map(Payload::bytes).sum();
                cx.note(Note::Uploaded { id: offer.id, epoch: offer.contribution.epoch, bytes, whole_bytes });
            }
        }
    }

    #[inline(always)]
    pub fn is_doing(&self, cx: &Context, exchange: &Exchange, activity: Activity) -> bool {
        let Member { contributions, owner, .. } = &self.member;
        let drafted = || self.outlook(cx.now) == Outlook::Drafted;
        let has_parts =
            || owner.has_parts() || self.delegate.as_ref().is_some_and(|delegate| delegate.owner.has_parts());
        match activity {
            Activity::Matching => !self.member.follower.answered,
            Activity::Averaging => {
                let done = || self.draft.as_ref().is_some_and(|(root, _)| exchange.whole(*root).is_some());
                (contributions.has_started() || has_parts()) && !done()
            }
            Activity::Contributing => contributions.has_started() && !drafted() && contributions.left() > 0,
            Activity::Reducing => has_parts() && !drafted(),
            Activity::Proposing => {
                self.group_leader.as_ref().is_some_and(GroupLeader::is_proposing)
                    || self.round_leader.as_ref().is_some_and(RoundLeader::is_proposing)
            }
            Activity::Voting => self.decider.as_ref().is_some_and(Decider::is_engaged),
            Activity::Deciding => self.decider.is_some(),
            _ => false,
        }
    }
}
