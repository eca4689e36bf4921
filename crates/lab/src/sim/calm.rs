//! The calm after a storm of faults: the organiser helps a swarm that the record shows to be at one of the protocol's
//! limits, and the run ends as soon as the swarm has shown that it has recovered.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Intervention;
use super::machine::Machine;
use super::world::World;
use crate::check::{self, CALM_S, Limit};
use crate::record::{self, Entry, Wait};

/// How many epochs show that a peer has recovered.
pub const CALM_EPOCHS: u32 = 3;
/// How long a calm goes on after the promise to have caught up has come due.
const OVERTIME_S: f64 = 10.0;
/// The organiser looks at the swarm this often. By then the checker has held every wait against its cause.
const LOOK_EVERY_S: f64 = CALM_S + OVERTIME_S / 2.0;
/// Voters may wait this long for those who are absent. The checker judges whether they had cause.
const ABSENT_VOTERS_WAIT: Duration = Duration::from_secs(300);
/// It takes so many peers to save a checkpoint.
const PEERS_TO_SAVE: usize = 3;

/// The end of a storm of faults, in seconds on the scenario's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Calm {
    /// Events that still wait for a victim are given up.
    pub last_strike_s: f64,
    /// All is undone. The run goes on until promise 4 has been put to the test, every peer is backed and has applied
    /// [`CALM_EPOCHS`] more epochs, and a checkpoint is saved; or else for its whole duration. A recovery begins the
    /// calm anew, and the run is so much longer. So it is by a wait for absent voters.
    pub from_s: f64,
}

/// What the swarm has shown since the calm began.
pub struct Progress {
    calm: Calm,
    look_at_s: f64,
    /// What the organiser last ran `recover` for. It does so once, and once more if the log forks after that.
    pub limit: Option<Limit>,
    has_saved: bool,
    /// For each machine.
    applied: Vec<u32>,
    is_backed: Vec<bool>,
    awaits_voters: Vec<bool>,
    has_time_for_voters: bool,
}

impl Progress {
    pub fn new(calm: Calm, machines: usize) -> Self {
        let (applied, is_backed) = (vec![0; machines], vec![false; machines]);
        let (look_at_s, awaits_voters) = (calm.from_s + LOOK_EVERY_S, vec![false; machines]);
        Self {
            calm,
            look_at_s,
            limit: None,
            has_saved: false,
            applied,
            is_backed,
            awaits_voters,
            has_time_for_voters: false,
        }
    }

    pub fn observe(&mut self, clock_s: f64, machine: usize, entry: &Entry) {
        let is_calm = clock_s > self.calm.from_s;
        self.applied[machine] += u32::from(is_calm && matches!(entry, Entry::Applied { .. }));
        self.has_saved |= is_calm && matches!(entry, Entry::Saved { .. });
        if let Entry::Applied { backed, .. } | Entry::CaughtUp { backed, .. } | Entry::Backed { on: backed } = *entry {
            self.is_backed[machine] = backed;
        }
        if let Entry::Waiting { wait } = *entry {
            self.awaits_voters[machine] = wait == Some(Wait::Voters);
        }
    }

    fn has_recovered(&self, machines: &[Machine]) -> bool {
        let awake = || (0..machines.len()).filter(|&index| machines[index].is_awake() && !machines[index].has_attacked);
        awake().all(|index| self.applied[index] >= CALM_EPOCHS && self.is_backed[index])
            && (self.has_saved
                || awake().filter(|&index| !machines[index].enrolled.is_stranger).count() < PEERS_TO_SAVE)
    }
}

impl World<'_> {
    /// Called once a second.
    pub fn watch_calm(&mut self, clock_s: f64) {
        let Some(mut progress) = self.progress.take() else { return };
        let Calm { last_strike_s, from_s } = progress.calm;
        if (last_strike_s - 1.0..from_s - 1.0).contains(&clock_s) {
            self.director.give_up_waiting();
        }
        let is_over = |progress: &Progress, machines: &[Machine]| {
            clock_s > progress.calm.from_s + CALM_S + OVERTIME_S && progress.has_recovered(machines)
        };
        let is_time = clock_s >= progress.look_at_s;
        let awaits_voters =
            || self.machines.iter().zip(&progress.awaits_voters).any(|(it, &waits)| waits && it.is_awake());
        if is_time && awaits_voters() && !std::mem::replace(&mut progress.has_time_for_voters, true) {
            self.director.prolong(ABSENT_VOTERS_WAIT);
        }
        if progress.limit != Some(Limit::Forked) && (is_time || is_over(&progress, &self.machines)) {
            progress.look_at_s += LOOK_EVERY_S;
            let calls_for_help = |limit: &Limit| *limit == Limit::Forked || is_time && progress.limit.is_none();
            if let Some(limit) = check::limit_reached(&record::honest(&self.record_so_far())).filter(calls_for_help) {
                match limit {
                    // Even if no peer has the other log any longer, the checker resumes its work only after an order.
                    Limit::Forked => self.sign_order(Intervention::Recovery),
                    _ => self.intervene(Intervention::Recovery),
                }
                self.director.prolong(Duration::from_secs_f64(clock_s - from_s));
                let calm = Calm { from_s: clock_s, ..progress.calm };
                progress = Progress { limit: Some(limit), ..Progress::new(calm, self.machines.len()) };
            }
        }
        if is_over(&progress, &self.machines) {
            self.director.end_early(self.now);
        }
        self.progress = Some(progress);
    }
}
