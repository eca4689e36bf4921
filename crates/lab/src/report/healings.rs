//! What each partition did to the rate of epochs: before the cut, during it, and just after the healing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::epochs::Epochs;
use crate::record::{Entry, Line};

/// How long after a healing the rate is taken over.
pub(super) const AFTER_S: f64 = 90.0;

/// One partition that healed within the run.
///
/// These spans hold few epochs, so one that straddles an end counts by the share of its time that lies inside. One that
/// never closed counts for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Healing {
    /// When the cut began.
    pub cut_at_s: f64,
    /// When it healed.
    pub healed_at_s: f64,
    /// Over the epochs that closed before the cut, which it cannot have slowed. `None` if none did.
    pub epochs_per_hour_before: Option<f64>,
    /// From the cut to the healing.
    pub epochs_per_hour_during: f64,
    /// In the 90 s after the healing, or in what is left of the run.
    pub epochs_per_hour_after: f64,
}

pub(super) fn healings(lines: &[Line], epochs: &Epochs, duration_s: f64) -> Vec<Healing> {
    let (mut cuts, mut spans) = (BTreeMap::new(), Vec::new());
    for line in lines.iter().take_while(|line| line.t < duration_s) {
        match line.entry {
            Entry::Cut { partition, .. } => _ = cuts.entry(partition).or_insert(line.t),
            Entry::Healed { partition } => spans.extend(cuts.remove(&partition).map(|cut_at_s| (cut_at_s, line.t))),
            _ => {}
        }
    }
    let closes_s: Vec<f64> = epochs.first_closed_at_s.into_iter().chain(epochs.closed_at_s()).collect();
    let healing = |(cut_at_s, healed_at_s): (f64, f64)| {
        let last_before_s = epochs.closed_at_s().take_while(|&at_s| at_s <= cut_at_s).last();
        Healing {
            cut_at_s,
            healed_at_s,
            epochs_per_hour_before: last_before_s.map(|until_s| per_hour(&closes_s, closes_s[0], until_s)),
            epochs_per_hour_during: per_hour(&closes_s, cut_at_s, healed_at_s),
            epochs_per_hour_after: per_hour(&closes_s, healed_at_s, duration_s.min(healed_at_s + AFTER_S)),
        }
    };
    spans.into_iter().map(healing).collect()
}

fn per_hour(closes_s: &[f64], from_s: f64, until_s: f64) -> f64 {
    let inside =
        |epoch: &[f64]| super::ratio((epoch[1].min(until_s) - epoch[0].max(from_s)).max(0.0), epoch[1] - epoch[0]);
    super::ratio(3600.0 * closes_s.windows(2).map(inside).sum::<f64>(), until_s - from_s)
}
