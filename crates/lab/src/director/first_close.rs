//! Tells, while a run goes on, when its first epoch has closed.
//!
//! An epoch closes when half of the peers that apply it have applied it, and how many those are is known only later.
//! So the peers that are taking part stand in for them. If half of those never apply, a quiet spell settles it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::cast::Cast;
use super::cues::whole_ms;
use crate::record::{Digest, Entry};
use crate::scenario::{Activity, Scenario};

const QUIET: Duration = Duration::from_secs(10);

pub(super) struct FirstClose {
    takes_part: Vec<bool>,
    /// When each seal was applied, by each peer that has.
    applied: BTreeMap<Digest, Vec<Duration>>,
    /// The first seal that anybody applied, and when the director last heard of that seal.
    first: Option<(Digest, Duration)>,
    give_up_at: Duration,
}

impl FirstClose {
    pub fn new(scenario: &Scenario, cast: &Cast) -> Self {
        let takes_part = vec![false; cast.members.len()];
        Self { takes_part, applied: BTreeMap::new(), first: None, give_up_at: patience(scenario) }
    }

    /// Takes in a line written at `at`, and gives the time of the first close once it is known.
    pub fn observe(&mut self, cast: &Cast, peer: usize, at: Duration, entry: &Entry) -> Option<Duration> {
        match entry {
            Entry::Offered(_)
            | Entry::CaughtUp { epoch: 0, .. }
            | Entry::Doing { activity: Activity::Matching, .. } => {
                self.takes_part[peer] = true;
                None
            }
            Entry::Applied { seal, .. } => {
                self.takes_part[peer] = true;
                if self.first.is_none_or(|(first, _)| first == *seal) {
                    self.first = Some((*seal, cast.now));
                }
                let expected = cast.members.iter().zip(&self.takes_part).filter(|(m, t)| **t && m.is_online()).count();
                let times = self.applied.entry(*seal).or_default();
                times.push(at);
                times.iter().max().copied().filter(|_| 2 * times.len() >= expected)
            }
            _ => None,
        }
    }

    /// When to stop waiting for more lines, and call [`FirstClose::settle`].
    pub fn deadline(&self) -> Duration {
        self.first.map_or(self.give_up_at, |(_, heard)| heard + QUIET)
    }

    /// The first close as far as it has been heard of. `None` if nobody has applied anything.
    pub fn settle(&self) -> Option<Duration> {
        let mut times = self.applied.get(&self.first?.0)?.clone();
        times.sort();
        Some(times[(times.len() - 1) / 2])
    }
}

/// How long to wait for a first epoch: time for all to start and meet, and ten times what the epoch would take if it
/// went at the pace of the slowest class and the thinnest link.
fn patience(scenario: &Scenario) -> Duration {
    let classes = || scenario.classes.iter().filter(|class| class.count > 0);
    let samples_per_s: f64 = classes().map(|class| class.count as f64 * class.samples_per_s).sum();
    let batch_s = classes().map(|class| f64::from(class.batch) / class.samples_per_s).fold(0.0, f64::max);
    let thinnest_mbit = classes().flat_map(|class| [class.up_mbit, class.down_mbit]).flatten().fold(1e3, f64::min);
    let transfer_s = 2.0 * 8.0 * (scenario.run.padding_mb + 1.0) / thinnest_mbit;
    whole_ms(180.0 + 10.0 * (scenario.run.target_samples as f64 / samples_per_s + batch_s + transfer_s))
}
