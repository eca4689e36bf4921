//! The fuzzer: from each seed a swarm and a storm of faults, played in the simulator. Then it is calm, and the swarm
//! must come together on one history and go on closing epochs, with no promise broken on the way.

mod amendments;
mod coverage;
mod file;
mod storm;
mod swarm;
#[cfg(test)]
mod tests;
mod verdict;

use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

pub use coverage::Coverage;
pub use file::CaseError;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub use storm::Extra;
pub use verdict::Failure;

use crate::scenario::Scenario;
use crate::sim::{self, Options, Played};

/// Swarms up to this size may have every message encoded and decoded.
const ENCODING_PEERS_MAX: usize = 12;

/// Seeds from this one on draw a codec other than `f32`. Fewer bytes would make the earlier ones' storms milder.
pub const FIRST_CODED_SEED: u64 = 1_000_000;
/// From this seed on, a third of the swarms have several groups, a third are short of dialable uplink, and a quarter
/// have a lossy codec. The three are drawn independently. Half of the storms have faults that are aimed at the history.
pub const FIRST_STRAINED_SEED: u64 = 10_000_000;
/// From this seed on, swarms are drawn in the same way, and their owners run the optimizer.
pub const FIRST_KEEPERS_SEED: u64 = 1_000_000_000;
/// From this seed on, messages overtake chunks in three storms of four.
pub const FIRST_OVERTAKING_SEED: u64 = 7_000_000_000;
/// From this seed on, the organiser amends the run during the storm, and only the odd seeds have Muon.
pub const FIRST_AMENDED_SEED: u64 = 1_000_000_000_000;
/// From this seed on, every swarm is short of dialable uplink, and its peers punch holes.
pub const FIRST_PUNCHING_SEED: u64 = 20_000_000_000_000;

/// All that one seed draws.
#[derive(Clone, Debug)]
pub struct Case {
    /// The swarm, and the faults that a scenario can name.
    pub scenario: Scenario,
    /// The other faults, and when the calm begins.
    pub options: Options,
}

impl Case {
    /// Draws a seed's case.
    pub fn draw(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let draw_swarm = match seed {
            ..FIRST_STRAINED_SEED => swarm::draw,
            FIRST_STRAINED_SEED..FIRST_PUNCHING_SEED => swarm::draw_strained,
            FIRST_PUNCHING_SEED.. => swarm::draw_punching,
        };
        let mut scenario = draw_swarm(seed, &mut rng);
        scenario.overtaking = seed >= FIRST_OVERTAKING_SEED && !seed.is_multiple_of(4);
        let storm = storm::draw(&mut scenario, &mut rng);
        let mut options = Options {
            mischief: storm.mischief,
            interventions: storm.interventions,
            encodes: scenario.enrol().len() <= ENCODING_PEERS_MAX && rng.random_bool(0.3),
            notice_lag: Duration::from_millis(*[0, 0, 2, 10, 40, 150].choose(&mut rng).expect("there are lags")),
            calm: Some(storm.calm),
            ..Options::default()
        };
        // New faults are drawn last, so that every seed keeps the ones that it had.
        options.mischief.extend(storm::slow_disks(scenario.enrol().len(), storm.calm, &mut rng));
        scenario.events.extend(storm::handovers(scenario.enrol().len(), storm.calm, &mut rng));
        if (FIRST_CODED_SEED..FIRST_STRAINED_SEED).contains(&seed) {
            scenario.run.codec = swarm::lossy_codec(&mut rng);
        }
        if seed >= FIRST_KEEPERS_SEED && (seed < FIRST_AMENDED_SEED || seed % 2 == 1) {
            swarm::step_at_owners(&mut scenario.run, &mut rng);
        }
        if seed >= FIRST_AMENDED_SEED {
            options.interventions.extend(amendments::draw(&scenario.run, storm.calm, &mut rng));
            options.interventions.sort_by(|(one_s, _), (other_s, _)| one_s.total_cmp(other_s));
        }
        Self { scenario, options }
    }

    /// Has some machines take wrong steps as well.
    pub fn add_wrong_steps(&mut self) {
        let (enrolled, mut rng) = (self.scenario.enrol().len(), ChaCha8Rng::seed_from_u64(!self.scenario.seed));
        self.options.mischief.extend(self.options.calm.map(|calm| storm::wrong_steps(enrolled, calm, &mut rng)));
    }

    /// Plays it, and says why it fails if it does.
    pub fn play(&self) -> (Played, Option<Failure>) {
        let played = sim::play(&self.scenario, &self.options);
        let failure = verdict::judge(&played, self.options.calm.map_or(0.0, |calm| calm.from_s)).err();
        (played, failure)
    }
}

/// Calls `play` once for each seed, on so many threads.
pub fn for_each_seed(seeds: Range<u64>, jobs: usize, play: impl Fn(u64) + Sync) {
    let seeds = Mutex::new(seeds);
    let next = || seeds.lock().expect("counting cannot panic").next();
    std::thread::scope(|scope| {
        for _ in 0..jobs.max(1) {
            scope.spawn(|| std::iter::from_fn(next).for_each(&play));
        }
    });
}

/// One of some values, each as likely as its weight says.
fn weighted<T: Clone>(rng: &mut ChaCha8Rng, choices: &[(u32, T)]) -> T {
    choices.choose_weighted(rng, |(weight, _)| *weight).expect("some weight is above zero").1.clone()
}

/// A value that is as likely to be in one decade of the range as in another, rounded so that it reads well.
fn spread(rng: &mut ChaCha8Rng, range: Range<f64>) -> f64 {
    rounded(rng.random_range(range.start.ln()..range.end.ln()).exp())
}

fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
