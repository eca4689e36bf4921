//! How the peers' memory, disk and open files went over a run of real processes, and whether they grew.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use super::Spread;
use crate::record::{Entry, Exit, FOOTPRINT_EVERY, Line, Name};

/// However long the run, it is shown in at most so many windows.
const WINDOWS_MAX: f64 = 120.0;

/// What the peers took from their machines, from the first close to the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    /// Resident memory.
    pub rss_mb: Trend,
    /// The files in the peer's folder.
    pub disk_mb: Trend,
    /// File descriptors, sockets included.
    pub open_files: Trend,
}

/// One quantity over time. Its spreads are over the processes that ran from the run's first quarter into its last.
/// Newcomers are left out, since under churn their clean start would hide a leak.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trend {
    /// Each one's mean in the second quarter.
    pub early: Spread,
    /// Each one's mean in the last quarter.
    pub late: Spread,
    /// Each one's late mean over its early one.
    pub growth: Spread,
    /// The run in even windows.
    pub over_time: Vec<Window>,
}

/// All peers' samples in one window.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Its middle.
    pub t: f64,
    /// The median.
    pub p50: f64,
    /// The greatest.
    pub max: f64,
}

/// One process's times and values.
type Samples = Vec<(f64, f64)>;

impl Footprint {
    /// `None` if the record has no samples after the first close, as in the simulator.
    pub fn of(lines: &[Line]) -> Option<Self> {
        let mut processes: Vec<[Samples; 3]> = Vec::new();
        let mut running: HashMap<&Name, usize> = HashMap::new();
        let mut end_s = None;
        for line in lines {
            let Some(peer) = &line.peer else { continue };
            match line.entry {
                Entry::Footprint { rss_bytes, disk_bytes, open_files } if line.t > 0.0 => {
                    let process = *running.entry(peer).or_insert_with(|| {
                        processes.push(Default::default());
                        processes.len() - 1
                    });
                    let values = [rss_bytes as f64 / 1e6, disk_bytes as f64 / 1e6, open_files as f64];
                    for (samples, value) in processes[process].iter_mut().zip(values) {
                        samples.push((line.t, value));
                    }
                    end_s = Some(line.t);
                }
                Entry::Offline { how } if how != Exit::Sleep => _ = running.remove(peer),
                _ => {}
            }
        }
        let end_s = end_s?;
        let trend = |which: usize| Trend::of(processes.iter().map(|process| &process[which]).collect(), end_s);
        Some(Self { rss_mb: trend(0), disk_mb: trend(1), open_files: trend(2) })
    }

    /// Each quantity, with what people call it.
    pub fn trends(&self) -> [(&'static str, &Trend); 3] {
        [("memory, MB", &self.rss_mb), ("disk, MB", &self.disk_mb), ("open files", &self.open_files)]
    }

    /// How many processes lived long enough to tell whether they grew.
    pub fn stayers(&self) -> usize {
        self.rss_mb.growth.count
    }
}

impl Trend {
    fn of(processes: Vec<&Samples>, end_s: f64) -> Self {
        let early_and_late = |samples: &Samples| {
            let mean_in = |quarter: f64| {
                let inside = samples.iter().filter(|(t, _)| (4.0 * t / end_s).ceil() == quarter);
                let count = inside.clone().count();
                (count > 0).then(|| inside.map(|(_, value)| value).sum::<f64>() / count as f64)
            };
            // One that is seen in the first quarter too was past its start by the second.
            mean_in(1.0).and(mean_in(2.0).zip(mean_in(4.0)))
        };
        let stayers: Vec<_> = processes.iter().copied().filter_map(early_and_late).collect();
        // No window is so short that it misses some of the peers.
        let window_s = end_s / (end_s / FOOTPRINT_EVERY.as_secs_f64()).floor().clamp(1.0, WINDOWS_MAX);
        let mut windows: BTreeMap<u64, Vec<f64>> = BTreeMap::new();
        for (t, value) in processes.into_iter().flatten() {
            windows.entry((t.min(end_s - window_s / 2.0) / window_s) as u64).or_default().push(*value);
        }
        let window = |(index, values): (u64, Vec<f64>)| {
            let Spread { p50, max, .. } = values.into_iter().collect();
            Window { t: (index as f64 + 0.5) * window_s, p50, max }
        };
        Self {
            early: stayers.iter().map(|(early, _)| *early).collect(),
            late: stayers.iter().map(|(_, late)| *late).collect(),
            growth: stayers.iter().map(|(early, late)| late / early).collect(),
            over_time: windows.into_iter().map(window).collect(),
        }
    }

    /// The median process's growth in percent.
    pub fn growth_percent(&self) -> f64 {
        100.0 * (self.growth.p50 - 1.0)
    }
}
