//! Plays a scenario: a deterministic state machine, with no clock or I/O, that says what to do to which peer when.
//!
//! A driver calls [`Director::advance`] at time zero and at each [`Director::deadline`], hands over every peer's lines
//! and sent bytes, and after each call carries out all that [`Director::poll`] gives. It stops once there is an
//! [`Director::outcome`]. Times count from the launch.

mod backups;
mod cast;
mod churn;
mod cues;
mod events;
mod firing;
mod first_close;
mod order;
mod partitions;
mod schedule;
#[cfg(test)]
mod tests;

use std::mem;
use std::time::Duration;

pub use backups::Backups;
use cast::{Cast, Presence, Return};
use churn::Arrivals;
use cues::{Cue, Cues, ceil_ms};
use events::Events;
use firing::Firing;
use first_close::FirstClose;
pub use order::{Conditions, DiskFaults, MissReason, MissedEvent, Order, Outcome, Output};
pub use partitions::Partitions;
pub use schedule::{Schedule, Unforeseeable};

use crate::record::{Entry, Exit, Line};
use crate::scenario::Scenario;

/// An epoch that peers are in the middle of applying at the end gets this long from the last step before it, or
/// its close would be timed by its fastest peers alone.
const LINGER_MAX: Duration = Duration::from_secs(10);
const LINGER_STEP: Duration = Duration::from_millis(250);

enum Phase {
    Opening(FirstClose),
    Playing {
        zero: Duration,
    },
    /// The scenario is over, and `epoch` was the newest then.
    Lingering {
        zero: Duration,
        epoch: u64,
        until: Duration,
    },
    Over(Outcome),
}

/// Plays one scenario. Peers are named by their index in [`Scenario::enrol`].
pub struct Director {
    scenario: Scenario,
    cast: Cast,
    phase: Phase,
    cues: Cues,
    events: Events,
    /// For each class.
    arrivals: Vec<Option<Arrivals>>,
    /// For each peer.
    stays_drawn: Vec<u32>,
    newest_epoch: u64,
    /// When anybody last applied an update.
    applied_at: Duration,
}

impl Director {
    /// Its first outputs start the peers that are online at the launch, the invitation's first.
    pub fn new(scenario: &Scenario) -> Self {
        let peers = scenario.enrol();
        let mut starters: Vec<_> =
            peers.iter().filter(|p| p.online_at_start).map(|p| (!p.bootstrap, p.index)).collect();
        starters.sort_unstable();
        let mut cast = Cast::new(peers);
        for (_, peer) in starters {
            cast.bring(peer);
        }
        Self {
            scenario: scenario.clone(),
            phase: Phase::Opening(FirstClose::new(scenario, &cast)),
            cues: Cues::default(),
            events: Events::new(&scenario.events),
            arrivals: (0..scenario.classes.len()).map(|class| Arrivals::new(scenario, class)).collect(),
            stays_drawn: vec![0; cast.members.len()],
            newest_epoch: 0,
            applied_at: Duration::ZERO,
            cast,
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.cast.outputs.pop_front().or_else(|| {
            mem::take(&mut self.cast.partitions_changed).then(|| Output::Partitions(self.cast.partitions.clone()))
        })
    }

    /// When to call [`Director::advance`] next: always a whole millisecond. `None` once the run is over.
    pub fn deadline(&self) -> Option<Duration> {
        match &self.phase {
            Phase::Opening(first_close) => Some(ceil_ms(first_close.deadline())),
            Phase::Playing { .. } | Phase::Lingering { .. } => self.cues.next_at(),
            Phase::Over(_) => None,
        }
    }

    /// How the run ended, once it has.
    pub fn outcome(&self) -> Option<&Outcome> {
        if let Phase::Over(outcome) = &self.phase { Some(outcome) } else { None }
    }

    /// How the run ended or, if the driver cuts it short `now`, how far it got.
    pub fn outcome_at(&self, now: Duration) -> Outcome {
        let cut_short = || Outcome { first_close: self.first_close(), ended: now, events_missed: Vec::new() };
        self.outcome().cloned().unwrap_or_else(cut_short)
    }

    /// When the first epoch closed, once it has.
    pub fn first_close(&self) -> Option<Duration> {
        match &self.phase {
            Phase::Opening(_) => None,
            Phase::Playing { zero } | Phase::Lingering { zero, .. } => Some(*zero),
            Phase::Over(outcome) => outcome.first_close,
        }
    }

    /// The partitions in force.
    pub fn partitions(&self) -> &Partitions {
        &self.cast.partitions
    }

    /// A peer has sent so many more bytes. Once a second is often enough.
    pub fn add_sent(&mut self, now: Duration, peer: usize, bytes: u64) {
        self.cast.members[peer].add_sent(now, bytes);
    }

    /// A peer's process has ended though no order said so. It stays away, and the run will fail.
    pub fn crashed(&mut self, now: Duration, peer: usize) {
        self.cast.now = self.cast.now.max(now);
        if !matches!(self.cast.members[peer].presence, Presence::Stopped(_)) {
            self.cast.write_off(peer, Exit::Crash, Return::LastResort);
        }
        self.advance(now);
    }

    /// Whether any event is waiting for a victim, so that a peer's line may set it off.
    pub fn is_watching(&self) -> bool {
        !self.events.waiting.is_empty()
    }

    /// Events that are waiting for a victim stop waiting.
    pub fn give_up_waiting(&mut self) {
        self.events.waiting.clear();
    }

    /// Ends a run whose first epoch has closed, as if its duration were over.
    pub fn end_early(&mut self, now: Duration) {
        if let Phase::Playing { .. } = self.phase {
            self.cues.set(now, 0.0, Cue::End);
        }
    }

    /// Makes a run that is still within its duration so much longer.
    pub fn prolong(&mut self, by: Duration) {
        if let Phase::Playing { .. } = self.phase {
            self.cues.postpone_end(by);
        }
    }

    /// A peer has written a line. An event that waits for it fires within this call.
    pub fn observe(&mut self, now: Duration, peer: usize, line: &Line) {
        self.cast.now = self.cast.now.max(now);
        let may_be_ripe = self.cast.observe(peer, &line.entry);
        if let Phase::Opening(first_close) = &mut self.phase {
            let at = Duration::try_from_secs_f64(line.t).unwrap_or(now);
            if let Some(zero) = first_close.observe(&self.cast, peer, at, &line.entry) {
                self.begin(zero);
            }
        }
        if matches!(line.entry, Entry::Applied { .. }) {
            self.applied_at = now;
        }
        match line.entry {
            Entry::Applied { epoch, .. } if epoch > self.newest_epoch => {
                self.newest_epoch = epoch;
                self.events.waiting.iter_mut().for_each(|firing| firing.epochs_waited += 1);
                self.fire(Firing::draw);
            }
            Entry::Saved { epoch, state, .. } if self.cast.newest_saved.is_none_or(|(newest, _)| epoch > newest) => {
                self.cast.newest_saved = Some((epoch, state));
                self.fire(Firing::draw);
            }
            _ if may_be_ripe => self.fire(|firing, cast| Vec::from_iter(firing.is_ripe(cast, peer).then_some(peer))),
            _ => {}
        }
        self.advance(now);
    }

    /// Does all that is due by `now`.
    pub fn advance(&mut self, now: Duration) {
        self.cast.now = self.cast.now.max(now);
        if let Phase::Opening(first_close) = &self.phase {
            if now < first_close.deadline() {
                return;
            }
            match first_close.settle() {
                Some(zero) => self.begin(zero),
                None => self.end(None),
            }
        }
        self.follow_moves();
        while let Some((at, cue)) = self.cues.pop_due(now) {
            self.play(at, cue);
            self.follow_moves();
        }
    }

    fn begin(&mut self, zero: Duration) {
        self.phase = Phase::Playing { zero };
        self.cast.outputs.push_back(Output::FirstClose);
        self.cues.set(zero, self.scenario.duration_s, Cue::End);
        for event in 0..self.scenario.events.len() {
            if let Some(at_s) = backups::due_s(&self.scenario.events[event], 0) {
                self.cues.set(zero, at_s, Cue::BackUp { event, occurrence: 0 });
            }
            self.cues.set(zero, self.scenario.events[event].at_s, Cue::Due { event, occurrence: 0 });
        }
        for class in 0..self.arrivals.len() {
            self.cue_arrival(zero, class);
        }
        self.cast.moved.clear();
        for peer in 0..self.cast.members.len() {
            self.cue_stay_end(zero, peer);
        }
    }

    fn end(&mut self, first_close: Option<Duration>) {
        // These lines tell a reader how long the record goes on, even if every peer has fallen silent.
        for peer in 0..self.cast.members.len() {
            if self.cast.members[peer].is_online() {
                self.cast.write_off(peer, Exit::End, Return::LastResort);
            }
        }
        let events_missed = self.events.missed(&self.scenario);
        self.phase = Phase::Over(Outcome { first_close, ended: self.cast.now, events_missed });
    }

    fn cue_arrival(&mut self, from: Duration, class: usize) {
        if let Some(gap_s) = self.arrivals[class].as_mut().map(Arrivals::next_gap_s) {
            self.cues.set(from, gap_s, Cue::Arrival { class });
        }
    }

    fn cue_stay_end(&mut self, from: Duration, peer: usize) {
        let member = &self.cast.members[peer];
        let class = &self.scenario.classes[member.enrolled.class];
        let drawn = churn::stay(&self.scenario, class, peer, self.stays_drawn[peer]);
        if let Some((length_s, how)) = drawn.filter(|_| member.is_online()) {
            self.stays_drawn[peer] += 1;
            self.cues.set(from, length_s, Cue::StayEnds { peer, stay: member.stays, how });
        }
    }

    /// Later cues count from `at`, when this one was due, so that a driver's lateness does not add up.
    fn play(&mut self, at: Duration, cue: Cue) {
        match cue {
            Cue::Due { event, occurrence } => {
                self.events.fall_due(&self.scenario, &mut self.cast, &mut self.cues, at, event, occurrence)
            }
            Cue::BackUp { event, occurrence } => {
                self.cast.back_up(&self.scenario, event);
                let next_s = backups::due_s(&self.scenario.events[event], occurrence + 1);
                if let Some((zero, next_s)) = self.first_close().zip(next_s) {
                    self.cues.set(zero, next_s, Cue::BackUp { event, occurrence: occurrence + 1 });
                }
            }
            Cue::Undo { peer, deed, firing } => self.cast.undo(peer, deed, firing),
            Cue::CalmEnds { event } => self.events.end_calm(event),
            Cue::StayEnds { peer, stay, how } => {
                let member = &self.cast.members[peer];
                if !member.is_online() || member.stays != stay {
                    return;
                }
                if self.events.is_calm(&self.scenario, member.enrolled.class) {
                    // An exponential stay has no memory, so drawing it anew is the same as pausing it.
                    self.cue_stay_end(at, peer);
                } else {
                    self.cast.remove(peer, how, Return::Freely);
                }
            }
            Cue::Arrival { class } => {
                let chosen = self.arrivals[class].as_mut().and_then(|arrivals| arrivals.choose(&self.cast));
                if let Some(peer) = chosen.filter(|_| !self.events.is_calm(&self.scenario, class)) {
                    self.cast.bring(peer);
                }
                self.cue_arrival(at, class);
            }
            Cue::End => self.linger(at),
        }
    }

    fn fire(&mut self, choose: impl Fn(&mut Firing, &Cast) -> Vec<usize>) {
        self.events.fire(&mut self.cast, &mut self.cues, choose);
    }

    /// Gives newcomers their stays, and lets waiting firings draw again. This ends, since only a strike moves a peer
    /// here and no firing strikes one twice.
    fn follow_moves(&mut self) {
        while let Some(peer) = self.cast.moved.pop_front() {
            if matches!(self.phase, Phase::Playing { .. }) {
                self.cue_stay_end(self.cast.now, peer);
                self.fire(|firing, cast| if firing.is_upset_by(cast, peer) { firing.draw(cast) } else { Vec::new() });
            }
        }
    }

    fn linger(&mut self, at: Duration) {
        if let Phase::Playing { zero } = self.phase {
            self.cues.clear();
            self.events.waiting.clear();
            self.phase = Phase::Lingering { zero, epoch: self.newest_epoch, until: self.applied_at + LINGER_MAX };
        }
        let Phase::Lingering { zero, epoch, until } = self.phase else { return };
        let online = self.cast.members.iter().filter(|member| member.is_online());
        let epochs: Vec<u64> = online.filter_map(|member| member.epoch).collect();
        let yet_to_apply = epochs.iter().filter(|own| **own + 1 == epoch).count();
        // Once nine in ten have applied it, the rest can hardly move its median.
        if at < until && 10 * yet_to_apply > epochs.len() {
            self.cues.set(at, LINGER_STEP.as_secs_f64(), Cue::End);
        } else {
            self.end(Some(zero));
        }
    }
}
