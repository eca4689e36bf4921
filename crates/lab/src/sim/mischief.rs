//! Faults that a scenario cannot ask for, and that the simulator injects from outside the protocol.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Contact, Traffic};
use swarmstep_tensor::Hash;

use super::disk::{Disk, File};
use super::net::Letter;
use super::symbol;

/// How many of its old messages a machine keeps to send again.
const MEMORY: usize = 128;
/// A flood is this many copies of one small message each second.
const FLOOD_COPIES: usize = 200;
const FLOOD_MESSAGE_BYTES_MAX: u64 = 2000;

/// Something that goes wrong with some machines for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mischief {
    /// What goes wrong.
    pub trick: Trick,
    /// With whom, by index in the enrolment.
    pub machines: Vec<usize>,
    /// When, in seconds on the scenario's clock.
    pub during_s: Range<f64>,
}

/// What can go wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trick {
    /// Every write fails.
    FullDisk,
    /// Each start finds the stored states as they were at some earlier time.
    OldDisk,
    /// Half of the chunks of states and updates that it serves are damaged.
    WrongBytes,
    /// It sends some messages twice, and old ones again.
    Replay,
    /// It sends bursts of copies of a message.
    Flood,
    /// A mark takes a large part of a second to sync, and a state takes seconds.
    SlowDisk,
    /// One chunk of each step that it takes comes out wrong. As a keeper, its steps are too large, are not finite, or fail.
    WrongStep,
}

/// Plays the tricks.
pub struct Trickster {
    plan: Vec<Mischief>,
    rng: ChaCha8Rng,
    /// The time on the scenario's clock, once that has started.
    pub clock_s: Option<f64>,
    old_letters: BTreeMap<usize, Vec<(Contact, Letter)>>,
    old_files: BTreeMap<usize, BTreeMap<Hash, File>>,
    flooded_at: BTreeMap<usize, Duration>,
    /// How often each has had an effect.
    pub played: BTreeMap<Trick, u64>,
}

impl Trickster {
    pub fn new(plan: Vec<Mischief>, rng: ChaCha8Rng) -> Self {
        let (old_letters, old_files, flooded_at, played) = Default::default();
        Self { plan, rng, clock_s: None, old_letters, old_files, flooded_at, played }
    }

    /// Called about once a second for each machine.
    pub fn visit_disk(&mut self, machine: usize, disk: &mut Disk) {
        let full = self.is_on(Trick::FullDisk, machine);
        if full && !disk.full {
            self.count(Trick::FullDisk);
        }
        disk.full = full;
        let slow = self.is_on(Trick::SlowDisk, machine);
        if slow && !disk.slow {
            self.count(Trick::SlowDisk);
        }
        disk.slow = slow;
        if self.is_planned(Trick::OldDisk, machine) && !disk.files.is_empty() && self.rng.random_bool(0.02) {
            self.old_files.insert(machine, disk.files.clone());
        }
    }

    /// Whether a machine's steps go wrong just now. Asked about once a second.
    pub fn spoils_steps(&mut self, machine: usize, did: bool) -> bool {
        let does = self.is_on(Trick::WrongStep, machine);
        if does && !did {
            self.count(Trick::WrongStep);
        }
        does
    }

    /// Called before each start. Says whether it has swapped the disk's states.
    pub fn swap_disk(&mut self, machine: usize, disk: &mut Disk) -> bool {
        let swaps = self.is_on(Trick::OldDisk, machine);
        if swaps {
            let old = self.old_files.get(&machine).cloned().unwrap_or_default();
            if !old.keys().eq(disk.files.keys()) {
                self.count(Trick::OldDisk);
            }
            disk.files = old;
        }
        swaps
    }

    /// Whether any trick is planned for a machine.
    pub fn involves(&self, machine: usize) -> bool {
        self.plan.iter().any(|mischief| mischief.machines.contains(&machine))
    }

    /// May damage a letter that a machine sends, and gives what it sends after it.
    pub fn tamper(
        &mut self,
        now: Duration,
        machine: usize,
        to: Contact,
        letter: &mut Letter,
    ) -> Vec<(Contact, Letter)> {
        let mut extra = Vec::new();
        if self.is_on(Trick::WrongBytes, machine)
            && matches!(letter.message.traffic(), Traffic::State | Traffic::Update)
            && let Some(chunk) = letter.payload.as_mut().filter(|_| self.rng.random())
        {
            *chunk = symbol::damaged(chunk, self.rng.random());
            self.count(Trick::WrongBytes);
        }
        if self.is_planned(Trick::Replay, machine) {
            let replays = self.is_on(Trick::Replay, machine);
            let old = self.old_letters.entry(machine).or_default();
            // Each new one takes a random place now and then, so there are letters of every age.
            if old.len() < MEMORY {
                old.push((to, letter.clone()));
            } else if self.rng.random_bool(0.2) {
                old[self.rng.random_range(0..MEMORY)] = (to, letter.clone());
            }
            if replays && self.rng.random_bool(0.25) {
                let (old_to, old_letter) = old[self.rng.random_range(0..old.len())].clone();
                extra.push(match self.rng.random_range(0..3) {
                    0 => (to, letter.clone()),
                    1 => (to, old_letter),
                    _ => (old_to, old_letter),
                });
                self.count(Trick::Replay);
            }
        }
        if self.is_on(Trick::Flood, machine)
            && self.flooded_at.get(&machine).is_none_or(|at| now >= *at + Duration::from_secs(1))
            && self.rng.random_bool(0.2)
            && letter.wire_bytes() <= FLOOD_MESSAGE_BYTES_MAX
        {
            self.flooded_at.insert(machine, now);
            extra.extend(std::iter::repeat_n((to, letter.clone()), FLOOD_COPIES));
            self.count(Trick::Flood);
        }
        extra
    }

    fn planned(&self, trick: Trick, machine: usize) -> impl Iterator<Item = &Mischief> {
        self.plan.iter().filter(move |mischief| mischief.trick == trick && mischief.machines.contains(&machine))
    }

    fn is_planned(&self, trick: Trick, machine: usize) -> bool {
        self.planned(trick, machine).next().is_some()
    }

    fn is_on(&self, trick: Trick, machine: usize) -> bool {
        self.clock_s
            .is_some_and(|now_s| self.planned(trick, machine).any(|mischief| mischief.during_s.contains(&now_s)))
    }

    fn count(&mut self, trick: Trick) {
        *self.played.entry(trick).or_default() += 1;
    }
}
