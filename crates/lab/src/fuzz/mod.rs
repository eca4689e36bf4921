//! The fuzzer: from each seed a swarm and a storm of faults, played in the simulator. Then it is calm, and the swarm
//! must come together on one history and go on closing epochs, with no promise broken on the way.

mod amendments;
mod counting;
mod coverage;
mod feature;
mod file;
mod reasons;
mod storm;
mod strangers;
mod swarm;
#[cfg(test)]
pub(crate) mod tests;
mod verdict;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

pub use coverage::Coverage;
pub use feature::Feature;
pub use file::CaseError;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_protocol::{OLDEST_VERSION, VERSION};
use swarmstep_tensor::Hash;
pub use verdict::Failure;

use crate::record;
use crate::scenario::Scenario;
use crate::sim::{self, Intervention, Options, Played};

/// Swarms up to this size may have every message encoded and decoded.
const ENCODING_PEERS_MAX: usize = 12;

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
        Self::draw_with(seed, &Feature::drawn_by(seed))
    }

    /// Draws the case that a seed has with just these features, as far as they go together.
    pub fn draw_with(seed: u64, features: &BTreeSet<Feature>) -> Self {
        let features = &Feature::compatible(features);
        let mut scenario = swarm::draw(seed, features);
        let rng_of = |feature: Feature| features.contains(&feature).then(|| feature.stream(seed));
        if let Some(rng) = &mut rng_of(Feature::Open) {
            strangers::open(&mut scenario, rng, features.contains(&Feature::FewTrusted));
        }
        let mut options = storm::draw(&mut scenario, features);
        if let Some((rng, calm)) = &mut rng_of(Feature::Attackers).zip(options.calm).filter(|_| scenario.run.open) {
            strangers::add_attackers(&mut scenario, *calm, rng);
        }
        options.encodes = scenario.enrol().len() <= ENCODING_PEERS_MAX && stream(seed, "encodes").random_bool(0.3);
        let lag_ms = [0, 0, 2, 10, 40, 150].choose(&mut stream(seed, "lag")).expect("there are lags");
        options.notice_lag = Duration::from_millis(*lag_ms);
        options.one_state = features.contains(&Feature::OneState);
        if let Some(rng) = &mut rng_of(Feature::Caps) {
            scenario.classes.iter_mut().for_each(|class| class.capped = rng.random_bool(0.6));
        }
        if let Some(rng) = &mut rng_of(Feature::OldVersion) {
            options.version = rng.random_range(OLDEST_VERSION..VERSION);
        }
        if let Some((rng, calm)) = &mut rng_of(Feature::Amendments).zip(options.calm) {
            options.interventions.extend(amendments::draw(&scenario.run, *calm, rng));
            options.interventions.extend(amendments::upgrade(options.version, *calm, &mut stream(seed, "upgrade")));
            let is_forced = options.interventions.iter().any(|(_, it)| *it == Intervention::Recovery);
            let has_rival = rng_of(Feature::RivalAmendments).is_some() && !is_forced;
            options.interventions.extend(has_rival.then_some((0.0, Intervention::Rival)));
            options.interventions.sort_by(|(one_s, _), (other_s, _)| one_s.total_cmp(other_s));
        }
        Self { scenario, options }
    }

    /// Plays it, and says why it fails if it does.
    pub fn play(&self) -> (Played, Option<Failure>) {
        let played = sim::play(&self.scenario, &self.options);
        let failure = self.judge(&played);
        (played, failure)
    }

    /// The first thing that is wrong with a play of it.
    pub fn judge(&self, played: &Played) -> Option<Failure> {
        let verdict = verdict::judge(played, self.options.calm.map_or(0.0, |calm| calm.from_s));
        verdict.and_then(|()| counting::judge(&record::honest(&played.lines), &self.scenario.enrol())).err()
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

/// A seed's random stream for one purpose.
fn stream(seed: u64, purpose: &str) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(Hash::of_value("fuzz", &(seed, purpose)).0)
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
