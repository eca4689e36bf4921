//! A sole decider's checkers: other members that take the step in private too, and say what they get.
//!
//! They have no vote, and no seal needs them. The decider waits for one as long as it is fetching the update and gets
//! further, and otherwise only for a bounded time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use crate::allreduce::round_leader::RoundLeader;
use crate::runtime::context::Context;
use crate::runtime::report_timer::ReportTimer;
use crate::transfer::Download;
use crate::types::ids::Seat;
use crate::types::payload::Manifest;
use crate::types::plan::Plan;
use crate::types::time::{Time, ms};
use crate::types::timing::{HEARTBEAT, SILENCE, work_patience};
use crate::wire::message::RoundMessage;

/// With two, one that is faulty itself holds nothing up.
const CHECKERS: usize = 2;
/// Once one has disagreed, it waits so long for the other, and then begins the round again.
const DISPUTE: Duration = ms(5000);

/// A checker that is fetching has at least so long for each chunk. On a thin link some are sent twice, and count once.
const CHUNK_PATIENCE: Duration = ms(30_000);

#[derive(PartialEq)]
pub(crate) enum Verdict {
    Pending,
    /// One agrees, or none has answered in time.
    Passed,
    Disputed,
}

pub(crate) struct Checkers {
    seats: Vec<Seat>,
    /// At the decider, the update that it has stepped with, and when it was done.
    stepped: Option<(Hash, Time)>,
    /// Likewise, how many chunks each checker has last said that it lacks, and how often that has changed.
    lacking: BTreeMap<Seat, (u64, u32)>,
    /// When it last changed for any.
    progress_at: Option<Time>,
    /// At a checker.
    timer: ReportTimer<Hash>,
    /// Likewise, when to say how many chunks it lacks.
    download_due_at: Option<Time>,
}

impl Checkers {
    pub fn new(cx: &Context, plan: &Plan) -> Self {
        let count = if plan.deciders.len() == 1 && cx.charter.speaks_3002() { plan.roster.0.len() } else { 0 };
        let mut seats = Vec::from_iter((0..count as u32).map(Seat).filter(|seat| !plan.deciders.contains(seat)));
        seats.retain(|&seat| !plan.info(seat).is_stranger());
        seats.sort_by_key(|&seat| Reverse((plan.contact(seat).address.is_some(), plan.info(seat).uplink)));
        seats.truncate(CHECKERS);
        let (lacking, timer) = Default::default();
        Self { seats, stepped: None, lacking, progress_at: None, timer, download_due_at: None }
    }

    pub fn include(&self, seat: Option<Seat>) -> bool {
        seat.is_some_and(|seat| self.seats.contains(&seat))
    }

    /// As a checker, tells the decider what an update leads to.
    pub fn report(&mut self, cx: &mut Context, plan: &Plan, update: Hash, state: &Manifest) {
        if self.timer.is_due(cx, HEARTBEAT, update, false) {
            cx.send_in(plan.id, plan.contact(plan.deciders[0]), RoundMessage::Rehearsed(update, state.clone()));
        }
    }

    /// As a checker, tells the decider how its download is getting on, if that takes long.
    pub fn report_download(&mut self, cx: &mut Context, plan: &Plan, download: Download) {
        if cx.charter.speaks_3003() && cx.now >= *self.download_due_at.get_or_insert(cx.now + SILENCE) {
            self.download_due_at = Some(cx.now + HEARTBEAT);
            let lacking = RoundMessage::Fetching(download.chunks - download.verified_chunks);
            cx.send_in(plan.id, plan.contact(plan.deciders[0]), lacking);
        }
    }

    /// Takes such a report. A checker has this update to fetch and at most the one before, so it cannot get further for ever.
    pub fn on_fetching(&mut self, cx: &Context, from: Option<Seat>, lacking: u64) {
        let Some(seat) = from.filter(|_| self.include(from)) else { return };
        let (before, changes) = self.lacking.entry(seat).or_insert((u64::MAX, 0));
        if std::mem::replace(before, lacking) != lacking && *changes <= 2 * (cx.charter.model.gradient_chunks() + 1) {
            (*changes, self.progress_at) = (*changes + 1, Some(cx.now));
        }
    }

    /// Whether one of them has lately got further.
    pub fn are_fetching(&self, cx: &Context, plan: &Plan) -> bool {
        self.progress_at.is_some_and(|at| cx.now - at < patience(cx, plan).max(CHUNK_PATIENCE))
    }

    /// Whether they can compute a state twice between them.
    pub fn are_enough(&self) -> bool {
        self.seats.len() == CHECKERS
    }

    /// The state that all of them have got with this update, if it is one and the same.
    pub fn agreed<'a>(&self, leader: &'a RoundLeader, update: Hash) -> Option<&'a Manifest> {
        let mut results = self.seats.iter().map(|seat| leader.rehearsals.get(seat));
        let first = results.next()??;
        (first.0 == update && results.all(|other| other == Some(first))).then_some(&first.1)
    }

    /// What they say of the decider's `own` result for an update.
    pub fn verdict(
        &mut self,
        cx: &mut Context,
        plan: &Plan,
        leader: &RoundLeader,
        update: Hash,
        own: &Manifest,
    ) -> Verdict {
        self.stepped.take_if(|(stepped, _)| *stepped != update);
        let (_, stepped_at) = *self.stepped.get_or_insert((update, cx.now));
        let answers = self.seats.iter().filter_map(|seat| leader.rehearsals.get(seat));
        let states = Vec::from_iter(answers.filter(|(stepped, _)| *stepped == update).map(|(_, state)| state));
        let is_any_present = self.seats.iter().any(|&seat| leader.register.has(plan.contact(seat).id));
        let (patience, then) =
            if states.is_empty() { (patience(cx, plan), Verdict::Passed) } else { (DISPUTE, Verdict::Disputed) };
        if states.contains(&own) || !is_any_present {
            Verdict::Passed
        } else if cx.now - stepped_at < patience {
            cx.wake_by(stepped_at + patience);
            Verdict::Pending
        } else if states.is_empty() && self.are_fetching(cx, plan) {
            Verdict::Pending
        } else {
            then
        }
    }
}

/// How long the decider waits after its own step for a checker's: the time to send each the update, and then until their
/// steps count as hung.
fn patience(cx: &Context, plan: &Plan) -> Duration {
    let bytes = cx.charter.bytes(Stage::Update);
    plan.spreading_time(bytes) * CHECKERS as u32 / plan.roster.0.len() as u32 + work_patience(bytes)
}
