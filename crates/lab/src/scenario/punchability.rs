//! Which pairs of undialable peers hole punching can join.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

/// One peer's part in that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Punchability {
    /// Its class's `punch_share`.
    pub share: f64,
    /// Drawn from the scenario's seed.
    pub luck: u64,
}

impl Punchability {
    /// One draw for each pair, with the lower of their shares.
    pub fn joins(self, other: Self) -> bool {
        let draw = Hash::of_value("punch", &(self.luck.min(other.luck), self.luck.max(other.luck))).prefix() as u32;
        f64::from(draw) < self.share.min(other.share) * 2f64.powi(32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_is_joined_with_the_lower_of_its_shares_whichever_end_asks() {
        let percent = |ours: f64, theirs: f64| {
            let joined = (0..100_000).filter(|&luck| {
                let (one, other) = (Punchability { share: ours, luck: 7 }, Punchability { share: theirs, luck });
                assert_eq!(one.joins(other), other.joins(one));
                one.joins(other)
            });
            (joined.count() + 500) / 1000
        };
        assert_eq!([percent(0.7, 1.0), percent(0.7, 0.3), percent(0.0, 1.0), percent(1.0, 1.0)], [70, 30, 0, 100]);
    }
}
