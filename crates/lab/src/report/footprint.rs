//! How the peers' memory and open files went over a run of real processes, and whether they grew.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use super::Spread;
use crate::record::{Entry, FOOTPRINT_EVERY, Line, Name};

/// However long the run, it is shown in at most so many windows.
const WINDOWS_MAX: f64 = 120.0;

/// What the peers took from their machines, from the first close to the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    /// Resident memory.
    pub rss_mb: Trend,
    /// File descriptors, sockets included.
    pub open_files: Trend,
}

/// One quantity over time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trend {
    /// Over the processes that lived through both, each one's mean in the run's last quarter over its mean in the
    /// second. Newcomers are left out, since under churn their clean start would hide a leak.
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
        let mut processes: Vec<[Samples; 2]> = Vec::new();
        let mut running: HashMap<&Name, usize> = HashMap::new();
        let mut end_s = None;
        for line in lines {
            let Some(peer) = &line.peer else { continue };
            match line.entry {
                Entry::Footprint { rss_bytes, open_files } if line.t > 0.0 => {
                    let process = *running.entry(peer).or_insert_with(|| {
                        processes.push(Default::default());
                        processes.len() - 1
                    });
                    processes[process][0].push((line.t, rss_bytes as f64 / 1e6));
                    processes[process][1].push((line.t, open_files as f64));
                    end_s = Some(line.t);
                }
                Entry::Offline { .. } => _ = running.remove(peer),
                _ => {}
            }
        }
        let (rss_mb, open_files): (Vec<_>, Vec<_>) = processes.into_iter().map(|[rss, files]| (rss, files)).unzip();
        end_s.map(|end_s| Self { rss_mb: Trend::of(&rss_mb, end_s), open_files: Trend::of(&open_files, end_s) })
    }
}

impl Trend {
    fn of(processes: &[Samples], end_s: f64) -> Self {
        let growth = |samples: &Samples| {
            let mean_in = |quarter: f64| {
                let inside = samples.iter().filter(|(t, _)| (4.0 * t / end_s).ceil() == quarter);
                let count = inside.clone().count();
                (count > 0).then(|| inside.map(|(_, value)| value).sum::<f64>() / count as f64)
            };
            // One that is seen in the first quarter too was past its start by the second.
            mean_in(1.0).and(Some(mean_in(4.0)? / mean_in(2.0)?))
        };
        // No window is so short that it misses some of the peers.
        let window_s = end_s / (end_s / FOOTPRINT_EVERY.as_secs_f64()).floor().clamp(1.0, WINDOWS_MAX);
        let mut windows: BTreeMap<u64, Vec<f64>> = BTreeMap::new();
        for (t, value) in processes.iter().flatten() {
            windows.entry((t.min(end_s - window_s / 2.0) / window_s) as u64).or_default().push(*value);
        }
        let window = |(index, values): (u64, Vec<f64>)| {
            let Spread { p50, max, .. } = values.into_iter().collect();
            Window { t: (index as f64 + 0.5) * window_s, p50, max }
        };
        Self {
            growth: processes.iter().filter_map(growth).collect(),
            over_time: windows.into_iter().map(window).collect(),
        }
    }

    /// The median process's growth in percent, if any lived long enough to tell.
    pub fn growth_percent(&self) -> Option<f64> {
        (self.growth.count > 0).then_some(100.0 * (self.growth.p50 - 1.0))
    }
}
