//! What serves runs of protocol versions 3000 and 3001. They must still start, and their seals keep their meaning for good.
//!
//! Rules that only they have are here. A rule that a later version added is in its own folder, behind one of the two questions
//! below, so a search for `speaks_3001` and `speaks_3002` finds them all. Two more parts are in other crates:
//! `Model::shards_cutting_matrices` in crates/tensor, and crates/cli/src/amend/version_3000.rs.

use crate::types::charter::Charter;
use crate::types::norms::{MedianNorm, Norm, PastNorms, Spikes};

impl Charter {
    /// Whether every peer of the run knows the messages and rules that version 3001 added.
    pub fn speaks_3001(&self) -> bool {
        self.version() >= 3001
    }

    /// The same for version 3002.
    pub fn speaks_3002(&self) -> bool {
        self.version() >= 3002
    }
}

impl PastNorms {
    /// What a trainer reports before version 3002, or before it has any norm. Version 3000 knows no `spikes`.
    pub(crate) fn without_range(charter: &Charter, usual: Option<Norm>, spikes: Option<Spikes>) -> Self {
        match spikes.filter(|_| charter.speaks_3001()) {
            Some(spikes) => Self::WithSpikes(usual, spikes),
            None => usual.map_or(Self::Unknown, Self::Usual),
        }
    }
}

impl MedianNorm {
    /// One trainer's.
    pub(crate) fn single(usual: Norm) -> Self {
        Self { norm: usual, trainers: 1 }
    }

    /// Before version 3002: the median of medians, each counted once for each of its trainers. The `last` epoch's breaks a tie, so that of
    /// two trainers the one that has changed is doubted. Without it the smaller wins, which does less harm.
    pub(crate) fn of(parts: impl Iterator<Item = Self>, last: Option<Self>) -> Option<Self> {
        let mut parts: Vec<Self> = parts.collect();
        let trainers: u64 = parts.iter().map(|part| u64::from(part.trainers)).sum();
        let tie_breaker = last.filter(|_| trainers > 0 && trainers.is_multiple_of(2));
        parts.extend(tie_breaker.map(|last| Self::single(last.norm)));
        let votes = trainers + u64::from(tie_breaker.is_some());
        let mut median = |measure: fn(Norm) -> u32| {
            parts.sort_unstable_by_key(|part| measure(part.norm));
            let mut below = 0;
            let middle = parts.iter().find(|part| {
                below += u64::from(part.trainers);
                2 * below >= votes
            });
            middle.map(|part| measure(part.norm))
        };
        let norm = Norm { per_weight: median(|it| it.per_weight)?, per_root_weight: median(|it| it.per_root_weight)? };
        Some(Self { norm, trainers: u32::try_from(trainers).unwrap_or(u32::MAX) })
    }

    /// What a group goes by before version 3002: its own median, which is newer, unless most of the swarm's trainers are in other groups.
    pub(crate) fn for_group(own: Option<Self>, swarms: Option<Self>) -> Option<Self> {
        swarms.filter(|swarms| swarms.trainers / 2 >= own.map_or(0, |own| own.trainers)).or(own)
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_tensor::{Model, Schedule};

    use super::*;
    use crate::types::norms::DEFAULT_FACTOR;

    fn norm(mean: f32, weight: f32) -> Norm {
        Norm::of(mean * weight, weight).unwrap()
    }

    #[test]
    fn a_group_with_few_trainers_goes_by_the_swarms_median() {
        let median =
            |means: &[f32]| MedianNorm::of(means.iter().map(|&mean| MedianNorm::single(norm(mean, 1.0))), None);
        let (lonely, crowded) = (median(&[900.0]), median(&[1.0, 1.0, 2.0]));
        let swarms = MedianNorm::of(lonely.into_iter().chain(crowded), None);
        assert!(MedianNorm::for_group(lonely, swarms).unwrap().rejects(norm(900.0, 1.0), DEFAULT_FACTOR));
        assert_eq!(MedianNorm::for_group(crowded, swarms), crowded);
    }

    #[test]
    fn only_a_run_that_began_with_version_3003_warms_a_lost_shard_up() {
        let model = Model::for_owners([("bias".to_owned(), vec![8])], Schedule::constant(1.0));
        let mut charter = Charter { model, ..Charter::clone(&crate::fixtures::CHARTER) };
        let warms_up = [3001, 3002, 3003].map(|version| {
            charter.clauses.version = version;
            let shard = charter.shards().remove(0);
            shard != shard.clone().without_warmup()
        });
        assert_eq!(warms_up, [false, false, true]);
    }

    #[test]
    fn a_usual_norm_without_spikes_is_encoded_as_version_3000_has_it() {
        for (past, old) in [(PastNorms::Unknown, None), (PastNorms::Usual(norm(1.0, 4.0)), Some(norm(1.0, 4.0)))] {
            assert_eq!(postcard::to_stdvec(&past), postcard::to_stdvec(&old));
        }
    }
}
