//! The round leader, who is also the swarm's proposer.
//!
//! The delegates' tallies go into its [`entries`], its [`register`] and its [`receipts`]. It makes a [`forecast`] until
//! the target and the [`reserve`] are there, then leads the second round's [`sum`], and may hold the seal back for
//! [`stragglers`]. All that it wants of the others goes out in briefs.

mod copies;
mod deadline;
mod delay_budget;
mod dropouts;
mod entries;
mod forecast;
mod keepers;
mod newcomers;
mod receipts;
mod register;
mod spare_samples;
mod stragglers;
mod sum;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::Hash;

use self::copies::Copies;
pub(crate) use self::deadline::Deadline;
pub(crate) use self::delay_budget::DelayBudget;
pub(crate) use self::dropouts::{Dropouts, few_in_group};
use self::entries::Entries;
use self::forecast::Forecast;
use self::keepers::Keepers;
pub(crate) use self::keepers::optimizer_patience;
use self::newcomers::Newcomers;
use self::register::Register;
use self::spare_samples::{Reserve, needed_groups};
use self::stragglers::Stragglers;
pub(crate) use self::sum::Draft;
use self::sum::Sum;
use super::allowance::Allowance;
use super::cadence;
use super::cadence::Stocktaking;
use super::delegate::Delegate;
use super::leading::{MAX_ENTRIES, Tenure};
use super::past::Past;
use super::placement::Placement;
use crate::runtime::context::Context;
use crate::training::quota::FORECAST_ERROR;
use crate::transfer::{Exchange, Uplink};
use crate::types::census::Census;
use crate::types::hubs::MAX_LINKS;
use crate::types::ids::{BytesPerSecond, Contact, Epoch, PeerId, Samples, Seat};
use crate::types::norms::MedianNorm;
use crate::types::payload::Manifest;
use crate::types::plan::Plan;
use crate::types::progress::{Outlook, overshoot};
use crate::types::receipt::Terms;
use crate::types::roster::{MAX_ROSTER, PeerInfo};
use crate::types::schedule::{Means, Planner, Schedule};
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::types::timing::{HEARTBEAT, SILENCE};
use crate::wire::message::{Brief, Churn, GroupTally, KeeperReport, Notice, RoundMessage, Tally, View};
use crate::wire::note::{Note, Refusal, Stage};
use crate::wire::reason::Hold;

/// A round that has been about to close for this long, and a few transfers and jobs besides, is no longer called
/// working. Its peers then change view, which deals every role anew.
const CLOSING_PATIENCE: Duration = ms(25_000);
/// Owners that claim to need longer than this for one upload between them are not believed.
const MAX_OWNERS_UPLOAD: Duration = ms(600_000);
/// How many who are next in line are given a draft's evidence.
const HEIRS: usize = 2;

pub(crate) struct RoundLeader {
    seat: Seat,
    tenure: Tenure,
    entries: Entries,
    pub register: Register,
    /// For the lines of its rolls.
    allowance: Allowance<MAX_ROSTER>,
    pub newcomers: Newcomers,
    copies: Copies,
    forecast: Forecast,
    reserve: Reserve,
    /// When the window of this epoch's schedule ends, and for how long uploads go on once the sums are asked for.
    pub window: Option<(Time, Duration)>,
    next_schedule: Option<Schedule>,
    /// This epoch's plan, if it has made that anew, and since when the plan has not fitted the swarm.
    revised: Option<Schedule>,
    outgrown_at: Option<Time>,
    dropouts: Dropouts,
    deadline: Deadline,
    /// See [`Past::long_rounds`].
    long_rounds: u32,
    /// See [`Past::median_norm`].
    last_median_norm: Option<MedianNorm>,
    /// Each group's last, by its leader, and when one first had a trainer in it.
    censuses: BTreeMap<PeerId, Census>,
    first_norm_at: Option<Time>,
    parent: Seal,
    sum: Sum,
    /// In a run whose owners run the optimizer.
    keepers: Option<Keepers>,
    /// The update that each decider last said it had rehearsed, and the state that it got.
    pub rehearsals: BTreeMap<Seat, (Hash, Manifest)>,
    /// Whether a sole decider's checker is getting on with its download of the draft.
    pub awaits_checker: bool,
    stragglers: Stragglers,
    /// As last told to the user.
    noted_hold: Option<Hold>,
    /// When the close was last more than a moment away, or a chunk of the draft last arrived.
    distant_at: Time,
    /// When a majority of the deciders, and some group, were last present.
    quorate_at: Time,
    stocktaking: Stocktaking,
}

/// How long a leader may say that its round works and is about to close. An honest one has sealed it or given it up long
/// before. `upload` is the time that this peer needs for a contribution.
pub(crate) fn longest_close(cx: &Context, plan: &Plan, upload: Duration) -> Duration {
    // All who wait should give up together, so they go by the roster where it has measured uplinks.
    let mut speeds: Vec<_> = plan.deciders.iter().map(|&seat| plan.info(seat).uplink).collect();
    speeds.sort_unstable();
    let middle = Some(speeds[speeds.len() / 2]).filter(|speed| speed.0 > 0);
    let upload = middle.map_or(upload, |it| it.time_for(cx.charter.patience_bytes()));
    stragglers::patience(plan, cx.charter.bytes(swarmstep_tensor::Stage::Update))
        + 2 * (CLOSING_PATIENCE + 8 * upload + cx.slowness())
}

impl RoundLeader {
    pub fn new(cx: &Context, plan: &Plan, parent: &Seal, seat: Seat, delegate: &Delegate, past: Past) -> Self {
        let (failed, layout) = (delegate.follower.passed_over(plan), delegate.layout_in_use(cx.now));
        Self {
            seat,
            tenure: Tenure::new(cx.now, failed),
            entries: Entries::default(),
            register: Register::default(),
            allowance: Allowance::default(),
            newcomers: Newcomers::default(),
            copies: Copies::default(),
            forecast: Forecast::new(cx.now),
            reserve: Reserve::new(cx.charter.target, plan.groups.len()),
            window: None,
            next_schedule: None,
            revised: None,
            outgrown_at: None,
            dropouts: past.dropouts,
            long_rounds: past.long_rounds,
            last_median_norm: past.median_norm,
            censuses: BTreeMap::new(),
            first_norm_at: None,
            deadline: delegate.deadline,
            parent: parent.clone(),
            sum: Sum::new(cx, seat, layout),
            keepers: None,
            rehearsals: BTreeMap::new(),
            awaits_checker: false,
            stragglers: Stragglers::new(cx, plan, parent),
            noted_hold: None,
            distant_at: cx.now,
            quorate_at: cx.now,
            stocktaking: Stocktaking::default(),
        }
    }

    /// Has it deal whole shards, if there is a placement.
    pub fn with_keepers(self, placement: Option<Placement>) -> Self {
        Self { keepers: placement.map(Keepers::new), ..self }
    }

    pub fn on_keeper_report(&mut self, seat: Seat, report: KeeperReport) {
        if let Some(keepers) = &mut self.keepers {
            keepers.on_report(&mut self.sum.reducer, seat, report);
        }
    }

    pub fn on_census(&mut self, cx: &mut Context, from: PeerId, census: Census) {
        match census.is_well_formed(MAX_ENTRIES) {
            true => _ = self.censuses.insert(from, census),
            false => cx.refuse(Some(from), Refusal::Malformed),
        }
    }

    pub fn on_means(&mut self, from: PeerId, means: Vec<Means>) {
        if let Some(entry) = self.entries.0.get_mut(&from) {
            entry.means = means;
        }
    }

    /// Plans the next epoch, once, when this one begins to close. A leader that has just taken over lacks most trainers'
    /// means, and would plan as if those had left. So it keeps any plan that it was `told`, or waits for them.
    pub fn plan_next(&mut self, cx: &mut Context, plan: &Plan, planner: &Planner, told: Option<Schedule>) {
        self.next_schedule = self.next_schedule.or(told);
        let has_heard = self.entries.groups_with_means() >= plan.groups.len() || !self.tenure.is_early(cx);
        if self.next_schedule.is_none() && self.stage().is_some() && has_heard {
            self.next_schedule = planner.plan(&self.entries.means());
            if let Some(schedule) = self.next_schedule {
                cx.note(Note::Planned { epoch: self.parent.epoch.next().next(), schedule });
            }
        }
    }

    /// Plans this epoch anew if the swarm is no longer the one that its plan `in_use` was made for. The last leader knew
    /// nothing of those whom its seal has seated, or who have left since. Members take a moment to say what they can do.
    pub fn revise(&mut self, cx: &mut Context, plan: &Plan, planner: &Planner, in_use: Option<Schedule>) {
        let is_open = self.stage().is_none() && self.entries.groups_with_means() >= plan.groups.len();
        let Some(in_use) = self.revised.or(in_use).filter(|_| is_open) else { return self.outgrown_at = None };
        let means = self.entries.means();
        self.outgrown_at = planner.has_outgrown(in_use, &means).then(|| self.outgrown_at.unwrap_or(cx.now));
        if self.outgrown_at.take_if(|at| cx.since(*at) > SILENCE).is_some()
            && let Some(schedule) = planner.plan(&means)
        {
            cx.note(Note::Planned { epoch: self.parent.epoch.next(), schedule });
            self.revised = Some(schedule);
        }
    }

    /// Those who may own chunks at the second level.
    fn candidates<'a>(&'a self, cx: &Context, plan: &'a Plan) -> &'a [Seat] {
        match &self.keepers {
            Some(keepers) => &keepers.placement.candidates,
            None => plan.owners_of(cx.charter.model.gradient_chunks()),
        }
    }

    /// Whether there will be no draft, since the keepers cannot step these contributions.
    pub fn cannot_step(&self) -> bool {
        self.draft().is_none() && self.keepers.as_ref().is_some_and(Keepers::cannot_step)
    }

    /// How long the slowest keeper may take over the optimizer.
    fn optimizer_time(&self, cx: &Context) -> Duration {
        let (Some(keepers), Some(layout)) = (&self.keepers, self.sum.reducer.layout()) else { return Duration::ZERO };
        keepers.placement.candidates.iter().map(|&seat| keepers.patience(cx, layout, seat)).max().unwrap_or_default()
    }

    pub fn on_tally(&mut self, cx: &mut Context, plan: &Plan, seat: Seat, terms: Terms, from: PeerId, tally: Tally) {
        let Tally { info, may_own, holding, mut group } = tally;
        if !cx.is_own(from, &info) || !group.as_ref().is_none_or(is_well_formed) {
            return cx.refuse(Some(from), Refusal::Malformed);
        }
        self.tenure.on_report(seat);
        self.sum.reducer.on_holding(cx, from, seat, holding);
        if let Some(roll) = group.as_mut().and_then(|group| group.roll.take())
            && self.allowance.set(cx, from, roll.len())
        {
            self.newcomers.greet(cx, plan, roll.iter().map(|(info, _)| info));
            self.register.enter(cx.now, from, roll);
            self.register.link(from, group.as_mut().map(|group| std::mem::take(&mut group.links)).unwrap_or_default());
        }
        if let Some(receipt) = group.as_mut().and_then(|group| group.receipt.take()) {
            self.sum.receipts.file(cx, plan, terms, from, receipt);
        }
        self.entries.enter(cx.now, seat, info, may_own, group);
    }

    /// Everyone present, for the next roster. A peer that has moved between proposers may be there twice, the newer peer info last.
    pub fn believed_infos(&self, cx: &Context, plan: &Plan) -> Vec<PeerInfo> {
        self.register.rolls().flat_map(|roll| self.newcomers.believe(cx, plan, roll)).collect()
    }

    /// Whether it is time to [`advance`](Self::advance) and to [`brief`](Self::brief).
    pub fn is_due(&mut self, cx: &mut Context) -> bool {
        self.stocktaking.is_due(cx, self.entries.0.len())
    }

    /// Moves the round on. Each new draft is left as the `bequest`, since its chunks may yet arrive here after one of
    /// their owners has been given up.
    pub fn advance(&mut self, cx: &mut Context, plan: &Plan, exchange: &Exchange, bequest: &mut Option<Draft>) {
        if let Some(draft) = bequest.as_ref().filter(|draft| exchange.has_sound_update(cx, &self.parent, draft.root)) {
            self.inherit(cx, plan, draft);
        }
        let owners = self.candidates(cx, plan).to_vec();
        for peer in self.entries.expire(cx) {
            self.register.strike(peer);
            if plan.seat_of(peer).is_some_and(|seat| owners.contains(&seat)) {
                self.dropouts.on_dropout(cx.now, peer.key);
            }
        }
        self.dropouts.advance(cx, plan, self.entries.uplinks_of(plan, &owners));
        // The few keepers are chosen as the shards are dealt.
        let few = if self.keepers.is_some() { owners.len() } else { dropouts::few_owners(plan) };
        self.sum.reducer.set_churn(self.dropouts.churn, few);
        self.register.expire(cx);
        self.copies.advance(cx, &self.register);
        // Once this peer has the whole draft, or most deciders have, the owners are no longer needed.
        let fetched = self.draft().is_some_and(|draft| exchange.has_sound_update(cx, &self.parent, draft.root));
        // A downlink may be far thinner than any uplink. The draft's chunks are few, so this cannot last.
        if let Some(at) = self.draft().and_then(|draft| exchange.arrival_of(draft.root)) {
            self.distant_at = self.distant_at.max(at);
        }
        if !fetched && self.rehearsed(plan).is_none() {
            self.staff(cx, plan, exchange);
            self.entries.acknowledge(&self.sum.receipts);
            let summing = self.entries.counts().filter(|counts| self.window.is_some() && counts.named > Samples(0));
            self.sum.keep_named(cx, self.entries.receipts(), needed_groups(summing.count()));
            if let Some(keepers) = &mut self.keepers {
                keepers.advance(cx, &mut self.sum.reducer);
            }
            if self.keepers.as_ref().is_none_or(|keepers| keepers.agree_on_norm(&self.sum.reducer))
                && let Some(draft) = self.sum.try_draft(cx)
            {
                *bequest = Some(draft.clone());
            }
        }
        let overshoot = overshoot(plan.roster.0.len(), self.window.is_some());
        if self.draft().is_some() {
            self.forecast.set(cx.now, Outlook::Drafted);
        } else if self.is_proposing() || self.ask_for_sums(cx) {
            self.forecast.set(cx.now, Outlook::Closing);
        } else {
            self.forecast.update(cx, self.aim(cx), overshoot, self.window, self.entries.groups());
            self.stragglers.on_open(cx.now);
        }
        // In a short window all cut at once, and nobody is left to make up for an error.
        let error = self.next_schedule.map_or(0.0, |it| FORECAST_ERROR.div_duration_f64(it.epoch.get()).min(0.1));
        let next_aim = Samples((cx.charter.target.0 as f64 * (1.0 + error)) as u64);
        self.forecast.look_ahead(cx, next_aim, overshoot, self.entries.next_curves());
        if let Some(within) = self.outlook().within().filter(|_| self.offered() >= cx.charter.target) {
            self.deadline.start(cx.now, within);
        }
    }

    /// How many samples to have with the groups' owners.
    fn aim(&self, cx: &Context) -> Samples {
        dropouts::aim(cx.charter.target, self.dropouts.churn, self.deadline.running_for(cx.now))
    }

    /// Goes on with an earlier draft, which this peer holds whole, once it knows who is there for the roster.
    fn inherit(&mut self, cx: &Context, plan: &Plan, draft: &Draft) {
        let missing = plan.roster.0.len().saturating_sub(self.register.heads());
        let new_view = missing <= 1 + plan.roster.0.len() / 20 || self.age(cx) > SILENCE;
        // No brief can go out until the chunks have been dealt.
        if new_view && self.sum.reducer.layout().is_some() {
            self.sum.draft.get_or_insert_with(|| draft.clone());
        }
    }

    /// Keeps every chunk of the second round with an owner that works.
    fn staff(&mut self, cx: &mut Context, plan: &Plan, exchange: &Exchange) {
        self.sum.reducer.suspect(cx, self.entries.most_blamed(self.sum.reducer.owners()));
        let keepers = self.keepers.as_ref();
        self.sum
            .reducer
            .bar_overdue(cx, plan, |layout, seat| keepers.map(|it| it.patience(cx, layout, seat)).unwrap_or_default());
        self.sum.bar_silent_owners(cx, plan, self.entries.delivered());
        self.sum.bar_barren_owners(cx, &self.parent, exchange);
        let candidate = |&seat: &Seat| {
            let entry = self.entries.0.get(&plan.contact(seat).id);
            let candidate = self.tenure.candidate(cx, plan, seat, entry.map(|entry| (&entry.info, entry.may_own)));
            candidate.filter(|_| entry.is_some() || self.sum.reducer.presumes(seat))
        };
        let mut candidates: Vec<_> = self.candidates(cx, plan).iter().filter_map(candidate).collect();
        if candidates.is_empty() {
            let able = self.entries.0.values().filter(|entry| entry.may_own).map(|entry| (entry.seat, &entry.info));
            let is_unable = self.entries.0.get(&cx.me.id).is_some_and(|own| !own.may_own);
            candidates.extend(self.tenure.stand_in(cx, is_unable, able));
        }
        let failings = match keepers {
            Some(keepers) => self
                .sum
                .reducer
                .staff_by(cx, candidates, |able, before| keepers.deal(plan, self.dropouts.churn, able, before)),
            None => self.sum.reducer.staff(cx, candidates),
        };
        for (seat, failing) in failings {
            cx.note(Note::Replaced { second_round: true, owner: plan.contact(seat).id.key, failing });
        }
    }

    /// Tells the groups to sum what they have, if that is enough. True if it is.
    fn ask_for_sums(&mut self, cx: &Context) -> bool {
        let complete = self.entries.counts().map(|counts| counts.complete).sum();
        if self.dropouts.churn != Churn::Low {
            // Some group is always mending, so each sums what it has while it can.
            if self.offered() >= cx.charter.target {
                self.entries.ask_for_everything();
                self.sum.reducer.fix();
            }
            return complete >= self.aim(cx);
        }
        let coming = |within| self.entries.groups().map(|group| group.first.within(within)).sum();
        let ripe = self.reserve.is_ripe(cx.now, complete)
            && self.window.is_none_or(|window| !self.reserve.awaits(cx.now, window, complete, coming));
        if ripe {
            self.entries.ask_for_sums(cx.charter.target);
            self.sum.reducer.fix();
        }
        ripe
    }

    /// Tells each delegate how things are, if that is due.
    pub fn brief(&mut self, cx: &mut Context, plan: &Plan, view: View, uplink: &Uplink) {
        let heads = self.turnout(cx, plan, uplink);
        let (outlook, horizon) = (self.forecast.outlook, self.forecast.horizon.into());
        let (offered, copies) = (self.deadline.to_brief(cx.now), self.copies.count);
        let dropout = self.dropouts.recent(cx.now);
        let heirs = self.draft().map(|_| self.heirs(plan)).unwrap_or_default();
        let mark = self.mark(cx.anchors.newest().epoch_limit());
        let median_norm =
            MedianNorm::of(self.entries.groups().filter_map(|group| group.median_norm), self.last_median_norm);
        let leads_group = |peer| self.entries.0.get(peer).is_some_and(|entry| entry.group.is_some());
        let censuses = self.censuses.iter().filter(|(peer, _)| leads_group(*peer)).map(|(_, census)| census);
        let standard = Census::of_groups(censuses).standard(cx.now, &mut self.first_norm_at);
        let outliers = self.entries.counts().flat_map(|counts| &counts.outliers).take(Notice::MAX_OUTLIERS);
        let outliers: Vec<_> = outliers.copied().collect();
        let preview = self.keepers.as_ref().and_then(Keepers::preview).filter(|_| cx.charter.speaks_3003());
        let (reducer, draft) = (&self.sum.reducer, self.sum.draft.as_ref());
        for (&peer, entry) in &mut self.entries.0 {
            let Some(orders) = reducer.orders(reducer.is_owner(entry.seat)) else { return };
            let norm = self.keepers.as_ref().and_then(|keepers| keepers.norm).filter(|_| orders.set.is_some());
            let magnitude = standard.as_ref().filter(|_| entry.group.is_some()).map(|it| it.median.norm.magnitude());
            let mut ask = entry.ask.clone();
            ask.exclude.extend(self.sum.withholders(peer).map(|seat| Hash(plan.contact(seat).id.key.0)));
            let gist = (orders.clone(), self.sum.renewals, ask.clone(), heads.is_some(), norm, magnitude);
            if entry.told.is_due(cx, gist, outlook, entry.group.is_some()) {
                let senders = self.sum.senders(entry.seat);
                let brief = Brief {
                    view,
                    orders,
                    senders,
                    ask,
                    outlook,
                    next_outlook: self.forecast.next.at(cx.now),
                    median_norm,
                    outliers: outliers.clone(),
                    horizon,
                    dropout,
                    offered,
                    heads,
                    mark,
                    copies,
                };
                if self.censuses.contains_key(&peer) {
                    cx.send_in(plan.id, peer.into(), RoundMessage::Standard(standard.clone()));
                }
                if let Some(schedule) = self.revised {
                    cx.send_in(plan.id, peer.into(), RoundMessage::Revised(schedule));
                }
                if let Some(schedule) = self.next_schedule {
                    cx.send_in(plan.id, peer.into(), RoundMessage::Schedule(schedule));
                }
                cx.send_in(plan.id, peer.into(), RoundMessage::Brief(brief));
                if let Some((set, norm)) = norm {
                    cx.send_in(plan.id, peer.into(), RoundMessage::Norm(set, norm));
                }
            }
            if let Some(preview) = entry.told.new_preview(preview) {
                cx.send_in(plan.id, peer.into(), preview);
            }
            if entry.told.is_new_draft(draft.map(|draft| draft.root))
                && let Some(draft) = draft
            {
                cx.send_in(plan.id, peer.into(), RoundMessage::Draft(draft.manifest.clone()));
                if heirs.contains(&peer) {
                    cx.send_in(plan.id, peer.into(), RoundMessage::Bequest(draft.update.clone()));
                }
            }
        }
    }

    /// How many peers are present, if the round works: it has a quorum, and has not been about to close for too long.
    fn turnout(&mut self, cx: &Context, plan: &Plan, uplink: &Uplink) -> Option<u32> {
        if self.outlook().within().is_none_or(|within| within > HEARTBEAT) || self.awaits_stragglers() {
            self.distant_at = cx.now;
        }
        // The seal needs a majority of the deciders, so it comes at the pace of the middle one's link.
        let infos = plan.deciders.iter().filter_map(|&seat| self.entries.0.get(&plan.contact(seat).id));
        let mut speeds: Vec<_> = infos.map(|entry| entry.info.uplink).filter(|speed| speed.0 > 0).collect();
        speeds.sort_unstable();
        let bytes = cx.charter.patience_bytes();
        let middle = speeds.get(speeds.len() / 2).map(|speed| speed.time_for(bytes));
        // And they fetch the draft from the owners, who may be slower than any of them.
        let owners = self.sum.reducer.time_to_send(bytes).min(MAX_OWNERS_UPLOAD);
        let upload = uplink.time_for(bytes).max(middle.unwrap_or_default()).max(owners);
        let patience = CLOSING_PATIENCE + 8 * upload + cx.slowness() + self.optimizer_time(cx);
        let wedged = cx.since(self.distant_at) > patience
            || self.deadline.has_passed(cx.now, 2 * patience + self.stragglers.patience, self.long_rounds);
        let deciders = plan.deciders.iter().filter(|&&seat| self.entries.has(plan.contact(seat).id)).count();
        let quorate = 2 * deciders > plan.deciders.len() && self.entries.groups().next().is_some();
        if quorate {
            self.quorate_at = cx.now;
        }
        // A count that is still filling up would make the round look smaller than it is.
        let presumed = if self.tenure.is_early(cx) { plan.roster.0.len() } else { 0 };
        (quorate && (!wedged || self.awaits_checker)).then(|| self.register.peers().max(presumed) as u32)
    }

    /// Those present who stand next in line for this key.
    fn heirs(&self, plan: &Plan) -> Vec<PeerId> {
        let line = plan.deciders.split(|&seat| seat == self.seat).rev().flatten();
        line.map(|&seat| plan.contact(seat).id).filter(|&heir| self.entries.has(heir)).take(HEIRS).collect()
    }

    pub fn draft(&self) -> Option<&Draft> {
        self.sum.draft.as_ref()
    }

    /// The state that the draft leads to, if a majority of the deciders are present and have said the same. It is
    /// empty if their steps failed.
    pub fn rehearsed(&self, plan: &Plan) -> Option<&Manifest> {
        let root = self.draft()?.root;
        let deciders = self.rehearsals.iter().filter(|(seat, _)| plan.deciders.contains(seat));
        let present = deciders.filter(|(seat, _)| self.entries.has(plan.contact(**seat).id));
        let states = present.filter(|(_, (update, _))| *update == root).map(|(_, (_, state))| state);
        states.clone().find(|&state| 2 * states.clone().filter(|&other| other == state).count() > plan.deciders.len())
    }

    /// Decides whether to hold the seal back, and tells the user why whenever a draft waits for a new reason.
    pub fn attend_stragglers(&mut self, cx: &mut Context, plan: &Plan, epoch: Epoch, delay_budget: &mut DelayBudget) {
        self.stragglers.advance(
            cx,
            plan,
            (&self.entries, &self.register),
            (self.age(cx), self.draft().is_some()),
            delay_budget,
        );
        let held = self.stragglers.held().filter(|_| self.draft().is_some());
        if std::mem::replace(&mut self.noted_hold, held) != held
            && let Some(reason) = held
        {
            cx.note(Note::Held { epoch, reason });
        }
    }

    pub fn expect_straggler(&mut self) {
        self.stragglers.is_expected = true;
    }

    /// Whether to hold the seal back.
    pub fn awaits_stragglers(&self) -> bool {
        self.stragglers.held().is_some()
    }

    /// Whether a skip would leave no straggler two epochs behind, or has been put off for as long as any seal is.
    pub fn may_skip_by_choice(&self, cx: &Context) -> bool {
        !self.awaits_stragglers() || self.age(cx) > self.stragglers.patience
    }

    /// Whether it has more followers than its uplink can lead, while one who stands behind it in line has a far better.
    /// That happens in a run's first round, whose roles were dealt before any uplink was measured.
    pub fn is_outclassed(&self, cx: &Context, plan: &Plan) -> bool {
        let uplink = |seat: &Seat| Some(self.entries.0.get(&plan.contact(*seat).id)?.info.uplink.0);
        let Some(own) = uplink(&self.seat).filter(|&own| own > 0) else { return false };
        let behind = plan.deciders.iter().skip_while(|&&seat| seat != self.seat).filter_map(uplink);
        // Earlier, uplinks are still being measured. Later, a new leader would have to gather everything again.
        let timely = self.age(cx) > 2 * SILENCE && self.stage().is_none();
        timely
            && self.entries.0.len() > cadence::requests_per_s(BytesPerSecond(own)) as usize
            && behind.max() > Some(own.saturating_mul(3))
    }

    /// The highest mark that anyone present has, of those up to `limit`.
    pub fn mark(&self, limit: Epoch) -> Epoch {
        self.entries.counts().map(|counts| counts.mark).filter(|&mark| mark <= limit).max().unwrap_or_default()
    }

    pub fn offered(&self) -> Samples {
        self.entries.counts().map(|counts| counts.offered).sum()
    }

    pub fn outlook(&self) -> Outlook {
        self.forecast.outlook
    }

    pub fn lacks_forecast_for(&self, cx: &Context) -> Duration {
        cx.since(self.forecast.known_at)
    }

    pub fn lacks_quorum_for(&self, cx: &Context) -> Duration {
        cx.since(self.quorate_at)
    }

    pub fn age(&self, cx: &Context) -> Duration {
        self.tenure.age(cx)
    }

    pub fn stage(&self) -> Option<Stage> {
        match self.outlook() {
            Outlook::Drafted => Some(Stage::Drafted),
            Outlook::Closing if self.is_proposing() => Some(Stage::Gathered),
            Outlook::Closing => Some(Stage::Uploaded),
            Outlook::Unknown | Outlook::Due { .. } => None,
        }
    }

    pub fn is_proposing(&self) -> bool {
        self.sum.reducer.set().is_some()
    }

    /// The groups' proposers and the deciders, and the owners whose proposer has gone and cannot tell them.
    pub fn relays(&self, plan: &Plan) -> impl Iterator<Item = Contact> {
        let mut told = plan.decider_ids();
        told.extend(self.register.orphans(|peer| self.entries.0.get(&peer).is_some_and(|it| it.group.is_some())));
        let entries = self.entries.0.iter();
        entries.filter(move |(peer, entry)| entry.group.is_some() || told.contains(peer)).map(|(&peer, _)| peer.into())
    }

    pub fn followers(&self) -> impl Iterator<Item = Contact> {
        self.entries.0.keys().map(|&peer| peer.into())
    }
}

fn is_well_formed(group: &GroupTally) -> bool {
    let roll = group.roll.as_deref().unwrap_or_default();
    roll.len() <= MAX_ENTRIES
        && roll.iter().all(|(info, _)| info.is_well_formed())
        && group.links.len() <= roll.len()
        && group.links.iter().all(|links| links.len() <= MAX_LINKS)
        && group.first.is_well_formed()
        && group.extra.is_well_formed()
        && group.next.is_well_formed()
        && group.counts.stuck.len() <= MAX_ENTRIES
        && group.counts.outliers.len() <= Notice::MAX_OUTLIERS
        && group.counts.unfit.len() <= MAX_ENTRIES
}
