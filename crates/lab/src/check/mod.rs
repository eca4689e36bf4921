//! Checks a record against the six promises. It reads nothing else, and shares no rule with the protocol.
//!
//! docs/lab-formats.md sums the rules up, and says what a record cannot show.

mod anchors;
mod answers;
mod backing;
mod blackouts;
mod checkpoints;
mod circles;
mod confirmations;
mod convergence;
mod descent;
mod excuses;
mod first_answers;
mod gaps;
mod holdings;
mod lives;
mod progress;
mod quorums;
mod recovery;
mod seals;
mod siege;
#[cfg(test)]
mod tests;
mod vote_files;
mod writes;

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use anchors::Forks;
pub use checkpoints::NEWS_S;
pub use convergence::CALM_S;
use descent::Saves;
pub use excuses::{Excuse, Excused, Ground};
use gaps::Gaps;
pub use recovery::{Limit, limit_reached};

use crate::record::{self, History, Line, Name};

/// One broken rule tends to break it for every peer in every epoch. This many of each promise are enough to read.
const KEPT_PER_PROMISE: usize = 1000;

/// The promises, in their usual order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// 1. A peer's epoch never decreases, and an update is built only from gradients tagged with its epoch.
    EpochsAndTags,
    /// 2. No sample counts twice, and no epoch closes below its target.
    DistinctSamples,
    /// 3. All who apply a seal apply the same whole average.
    SameAverage,
    /// 4. Peers converge after 60 s without churn, and use only verified states.
    CatchingUp,
    /// 5. Saved means three matching copies, kept until a newer one is saved, and every later history descends from it.
    Checkpoints,
    /// 6. A peer that comes back answers nothing from the past, and no work is given up that is in reach.
    FreshAnswers,
    /// Beside those: attackers do not stop the saving, fill a peer's memory, or count for more than a few honest peers.
    AttackersBounded,
}

impl Promise {
    /// From 1 to 6, or 7 for the bounds on attackers.
    pub fn number(self) -> usize {
        self as usize + 1
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// By whom. `None` if the fault is in a seal as a whole.
    pub peer: Option<Name>,
    /// In which epoch.
    pub epoch: u64,
    /// When, on the scenario's clock.
    pub t: f64,
    /// What the record shows.
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { promise, peer, epoch, t, evidence } = self;
        let peer = peer.as_deref().unwrap_or("the seal");
        match promise {
            Promise::AttackersBounded => f.write_str("a bound on attackers")?,
            _ => write!(f, "promise {}", promise.number())?,
        }
        write!(f, " at {t:.3} s, epoch {epoch}, {peer}: {evidence}")
    }
}

/// Every violation in a merged record, in time order, up to a thousand of each promise.
pub fn check(lines: &[Line]) -> Vec<Violation> {
    examine(lines).0
}

/// The same, and the excuses that were used.
pub fn examine(lines: &[Line]) -> (Vec<Violation>, Vec<Excused>) {
    let lines = &*record::honest(lines);
    let history = History::of(lines);
    let mut findings = Findings::default();
    let gaps = Gaps::of(lines);
    seals::check(lines, &history, &gaps, &mut findings);
    lives::check(lines, &history, &mut findings);
    vote_files::check(lines, &mut findings);
    let forks = anchors::check(lines, &history, &gaps, &mut findings);
    let saves = Saves::of(lines, &history, &forks);
    convergence::check(lines, &history, &forks, &saves, &mut findings);
    progress::check(lines, &history, &mut findings);
    checkpoints::check(lines, &history, &gaps, &mut findings);
    descent::check(lines, &history, &saves, &mut findings);
    answers::check(lines, &history, &gaps, &saves, &mut findings);
    first_answers::check(lines, &history, &gaps, &mut findings);
    let blackouts_s = blackouts::check(lines, &history, &forks, &mut findings);
    backing::check(lines, &history, &forks, &blackouts_s, &mut findings);
    siege::check(lines, &history, &mut findings);
    findings.violations.sort_by(|a, b| a.t.total_cmp(&b.t));
    (findings.violations, findings.excuses.into_values().collect())
}

/// How many of the contributions that seals count have no `offered` line. Each is a violation, unless a host's failure
/// may have taken that line with it.
pub fn unrecorded_contributions(lines: &[Line]) -> usize {
    let history = History::of(lines);
    history
        .seals()
        .flat_map(|sealed| sealed.contributions.iter().flatten())
        .filter(|id| history.offer(id).is_none())
        .count()
}

#[derive(Default)]
struct Findings {
    violations: Vec<Violation>,
    counts: [usize; 7],
    excuses: BTreeMap<Excuse, Excused>,
    excused: HashSet<(Excuse, Option<Name>, u64)>,
}

impl Findings {
    fn add(&mut self, promise: Promise, t: f64, peer: Option<&Name>, epoch: u64, evidence: String) {
        self.counts[promise as usize] += 1;
        if self.counts[promise as usize] <= KEPT_PER_PROMISE {
            self.violations.push(Violation { promise, peer: peer.cloned(), epoch, t, evidence });
        }
    }

    /// Lets something pass, and counts it once for each peer and epoch.
    fn excuse(&mut self, excuse: Excuse, t: f64, peer: Option<&Name>, epoch: u64, evidence: impl FnOnce() -> String) {
        if self.excused.insert((excuse, peer.cloned(), epoch)) {
            let evidence =
                || format!("at {t:.3} s, epoch {epoch}, {}: {}", peer.map_or("the swarm", |it| it), evidence());
            self.excuses.entry(excuse).or_insert_with(|| Excused { excuse, count: 0, evidence: evidence() }).count += 1;
        }
    }

    /// Excuses the peer that wrote a line.
    fn let_off(&mut self, excuse: Excuse, line: &Line, epoch: u64, evidence: impl FnOnce() -> String) {
        self.excuse(excuse, line.t, line.peer.as_ref(), epoch, evidence);
    }

    /// Blames the peer that wrote a line.
    fn blame(&mut self, promise: Promise, line: &Line, epoch: u64, evidence: String) {
        self.add(promise, line.t, line.peer.as_ref(), epoch, evidence);
    }
}
