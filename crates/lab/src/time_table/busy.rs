//! What a machine was busy with between two moments, by its `usage` lines.

use std::collections::HashMap;
use std::ops::AddAssign;

use crate::record::{Entry, Line, Name, Usage};

/// Seconds, of which several kinds can pass at once. A link that is half full for a second is busy for half of one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Busy {
    pub all_s: f64,
    /// In the order of [`Busy::COLUMNS`].
    pub kinds_s: [f64; 6],
    /// What the busiest kind of each sample leaves.
    pub waiting_s: f64,
}

impl Busy {
    pub const COLUMNS: [&str; 7] =
        ["arithmetic", "network's thread", "that, queued for a core", "sending", "receiving", "on disk", "waiting"];

    fn of(usage: &Usage, all_s: f64, [up_mbit, down_mbit]: [Option<f64>; 2]) -> Self {
        let link_s = |kb: u64, mbit: Option<f64>| mbit.map_or(0.0, |mbit| kb as f64 / 125.0 / mbit);
        let [arithmetic_s, network_s, queued_s] =
            [usage.arithmetic_ms, usage.network_ms, usage.queued_ms].map(|ms| (ms as f64 / 1e3).min(all_s));
        // Bytes are counted in bursts, so a sample may have more than its time carries, and the next less.
        let (sending_s, receiving_s) = (link_s(usage.sent_kb, up_mbit), link_s(usage.received_kb, down_mbit));
        let kinds_s = [arithmetic_s, network_s, queued_s, sending_s, receiving_s, all_s * f64::from(usage.on_disk)];
        let busiest_s = kinds_s.into_iter().fold(network_s + queued_s, f64::max);
        Self { all_s, kinds_s, waiting_s: (all_s - busiest_s).max(0.0) }
    }

    fn scaled(self, by: f64) -> Self {
        Self { all_s: self.all_s * by, kinds_s: self.kinds_s.map(|s| s * by), waiting_s: self.waiting_s * by }
    }

    pub fn percent(&self, seconds: f64) -> f64 {
        if self.all_s > 0.0 { 100.0 * seconds / self.all_s } else { 0.0 }
    }

    pub fn percents(&self) -> Vec<f64> {
        self.kinds_s.into_iter().chain([self.waiting_s]).map(|seconds| self.percent(seconds)).collect()
    }
}

impl AddAssign for Busy {
    fn add_assign(&mut self, other: Self) {
        self.all_s += other.all_s;
        self.waiting_s += other.waiting_s;
        self.kinds_s.iter_mut().zip(other.kinds_s).for_each(|(sum, seconds)| *sum += seconds);
    }
}

/// Each peer's samples in order, with the times at which they end.
pub(super) struct Samples<'a>(HashMap<&'a Name, Vec<(f64, Busy)>>);

impl<'a> Samples<'a> {
    pub fn of(lines: &'a [Line]) -> Self {
        let (mut samples, mut links, mut last_s) = (HashMap::<_, Vec<_>>::new(), HashMap::new(), HashMap::new());
        for line in lines {
            let Some(peer) = &line.peer else { continue };
            match &line.entry {
                Entry::Link { up_mbit, down_mbit, .. } => _ = links.insert(peer, [*up_mbit, *down_mbit]),
                Entry::Online => _ = last_s.remove(peer),
                Entry::Usage(usage) => {
                    let Some(from_s) = last_s.insert(peer, line.t).filter(|from_s| *from_s < line.t) else { continue };
                    let busy = Busy::of(usage, line.t - from_s, links.get(peer).copied().unwrap_or_default());
                    samples.entry(peer).or_default().push((line.t, busy));
                }
                _ => {}
            }
        }
        Self(samples)
    }

    pub fn peers(&self) -> impl Iterator<Item = &'a Name> {
        self.0.keys().copied()
    }

    /// A sample that reaches beyond these times counts in part.
    pub fn between(&self, peer: &Name, from_s: f64, until_s: f64) -> Busy {
        let (samples, mut sum) = (self.0.get(peer).map_or(&[][..], Vec::as_slice), Busy::default());
        for (end_s, busy) in &samples[samples.partition_point(|(end_s, _)| *end_s <= from_s)..] {
            let within_s = end_s.min(until_s) - (end_s - busy.all_s).max(from_s);
            if within_s <= 0.0 {
                break;
            }
            sum += busy.scaled(within_s / busy.all_s);
        }
        sum
    }
}
