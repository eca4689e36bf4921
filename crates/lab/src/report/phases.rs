//! Where each epoch's time went, from one seal to the next on the history that the swarm ends on.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use swarmstep_protocol::Stage;

use super::Spread;
use crate::record::{Digest, Entry, History, Line, Name, Sealed};

/// A stretch of an epoch, named after what the swarm as a whole is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Until half of the contributions that count have been cut.
    Computing,
    /// Until the round is `uploaded`.
    Uploading,
    /// Until it is `gathered`.
    Gathering,
    /// Until it is `drafted`.
    Drafting,
    /// Until it is `proposed`.
    Fetching,
    /// Until the seal.
    Voting,
    /// All that follows `Computing`, where the record names no stage.
    Averaging,
}

impl Phase {
    /// As in report.json.
    pub fn name(self) -> &'static str {
        match self {
            Self::Computing => "computing",
            Self::Uploading => "uploading",
            Self::Gathering => "gathering",
            Self::Drafting => "drafting",
            Self::Fetching => "fetching",
            Self::Voting => "voting",
            Self::Averaging => "averaging",
        }
    }

    fn ended_by(stage: Stage) -> Self {
        match stage {
            Stage::Uploaded => Self::Uploading,
            Stage::Gathered => Self::Gathering,
            Stage::Drafted => Self::Drafting,
            Stage::Proposed => Self::Fetching,
        }
    }
}

/// One epoch, cut into phases that follow each other without a gap.
#[derive(Debug)]
pub(crate) struct Phased<'a> {
    pub sealed: &'a Sealed,
    /// When the epoch before it was sealed.
    pub began_at_s: f64,
    /// When each phase ended. The last ends with the seal.
    pub ends_at_s: BTreeMap<Phase, f64>,
}

impl<'a> Phased<'a> {
    /// Every epoch but the first, whose time is the run's start.
    ///
    /// A stage counts when it is first reached, so a setback is charged to the phase in which it struck. A stage that
    /// is missing leaves its time to the next phase.
    pub fn all(lines: &'a [Line], history: &History<'a>) -> Vec<Self> {
        let mut reached: HashMap<u64, Vec<(f64, &Name, Stage)>> = HashMap::new();
        let mut cut_at_s: HashMap<&Name, f64> = HashMap::new();
        let mut applied: HashMap<(&Name, u64), Digest> = HashMap::new();
        for line in lines {
            let Some(peer) = &line.peer else { continue };
            match &line.entry {
                Entry::Reached { epoch, stage } => reached.entry(*epoch).or_default().push((line.t, peer, *stage)),
                Entry::Offered(offered) => _ = cut_at_s.entry(&offered.id).or_insert(line.t),
                Entry::Applied { epoch, seal, .. } => _ = applied.insert((peer, *epoch), *seal),
                _ => {}
            }
        }
        let mut steps = history.last();
        steps.retain(|known| known.sealed.is_step());
        let phased = steps.iter().zip(steps.iter().skip(1)).map(|(before, known)| {
            let (sealed, began_at_s, sealed_at_s) = (known.sealed, before.t, known.t.max(before.t));
            let cuts: Spread =
                sealed.contributions.iter().flatten().filter_map(|id| cut_at_s.get(id)).copied().collect();
            let mut ends_at_s = BTreeMap::from([(Phase::Computing, cuts.p50)]);
            for &(at_s, peer, stage) in reached.get(&sealed.epoch).into_iter().flatten() {
                // Another branch has rounds of its own under the same numbers.
                let astray = applied.get(&(peer, sealed.epoch)).is_some_and(|seal| *seal != sealed.seal);
                if !astray && (began_at_s..=sealed_at_s).contains(&at_s) {
                    ends_at_s.entry(Phase::ended_by(stage)).or_insert(at_s);
                }
            }
            ends_at_s.insert(if ends_at_s.len() > 1 { Phase::Voting } else { Phase::Averaging }, sealed_at_s);
            let mut earliest_s = began_at_s;
            for end_s in ends_at_s.values_mut() {
                earliest_s = end_s.clamp(earliest_s, sealed_at_s);
                *end_s = earliest_s;
            }
            Self { sealed, began_at_s, ends_at_s }
        });
        phased.collect()
    }

    /// Each phase, with its start and its end in seconds since the epoch began.
    pub fn spans_s(&self) -> impl Iterator<Item = (Phase, f64, f64)> {
        self.ends_at_s.iter().scan(0.0, |from_s, (&phase, end_s)| {
            let until_s = end_s - self.began_at_s;
            Some((phase, std::mem::replace(from_s, until_s), until_s))
        })
    }

    pub fn length_s(&self) -> f64 {
        self.spans_s().last().map_or(0.0, |(.., until_s)| until_s)
    }
}

/// The mean seconds of each phase. They add up to the mean epoch.
pub(crate) fn mean_s(epochs: &[Phased]) -> BTreeMap<Phase, f64> {
    let mut means = BTreeMap::new();
    for (phase, from_s, until_s) in epochs.iter().flat_map(Phased::spans_s) {
        *means.entry(phase).or_default() += (until_s - from_s) / epochs.len() as f64;
    }
    means
}
