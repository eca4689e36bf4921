//! What a driver measures on the links and asks the operating system, since no record can show it.

use serde::{Deserialize, Serialize};

/// A driver's measurements of one run.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Measurements {
    /// For each enrolled peer, by its index.
    pub peers: Vec<PeerMeasurements>,
    /// How the machine fared. `None` in the simulator.
    pub machine: Option<Machine>,
}

/// One peer, over all of its processes. Totals count from the first close, as `epochs` does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerMeasurements {
    /// Everything that it sent, control and DHT traffic included.
    pub sent_bytes: u64,
    /// The part of that which it sent to catch others up.
    pub state_sent_bytes: u64,
    /// The DHT requests that it sent and served in its busiest second.
    pub dht_requests_per_s: u64,
    /// Real processes only.
    pub peak_rss_bytes: Option<u64>,
    /// Real processes only.
    pub cpu_s: Option<f64>,
    /// Simulator only.
    pub load: Option<PeerLoad>,
    /// What attackers have done to it while it was honest. Simulator only.
    #[serde(default)]
    pub exposure: Exposure,
}

/// The most that attackers have done to one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exposure {
    /// The share that false gradients had of a chunk of an update that it stepped with.
    pub false_share: f64,
    /// What each of their invitations counted for there, in units of the largest honest contribution.
    pub lie_weight: f64,
    /// The bytes of their parts that it has kept at once.
    pub held_bytes: u64,
    /// The same for one invitation, in units of a whole contribution.
    pub held_contributions: f64,
}

/// What one peer's link has carried, in both directions, and its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerLoad {
    /// Everything.
    pub bytes: u64,
    /// The part of that which is the values of chunks.
    pub tensor_bytes: u64,
    /// The most connections that it had at once.
    pub connections: usize,
    /// The same in the second half of the run, counted once a second.
    pub late_connections: usize,
    /// What it has asked its disk to write.
    #[serde(default)]
    pub written_bytes: u64,
}

impl PeerLoad {
    /// Too few by the chunks that were still queued at the end, since those count from when they are written.
    pub(super) fn control_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.tensor_bytes)
    }
}

impl PeerMeasurements {
    /// Takes in another stretch of the same peer's time.
    pub fn add(&mut self, other: &Self) {
        self.sent_bytes += other.sent_bytes;
        self.state_sent_bytes += other.state_sent_bytes;
        self.dht_requests_per_s = self.dht_requests_per_s.max(other.dht_requests_per_s);
        self.peak_rss_bytes = self.peak_rss_bytes.max(other.peak_rss_bytes);
        self.cpu_s = self.cpu_s.into_iter().chain(other.cpu_s).reduce(|a, b| a + b);
    }
}

/// How the machine that ran the real processes fared.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// How many cores it has.
    pub cores: usize,
    /// The share of all cores that was busy, averaged over the run.
    pub cpu_share: f64,
    /// The share of the run in which nearly all cores were busy.
    pub cpu_saturated_share: f64,
    /// The share of the links' timers that fired over 50 ms late.
    pub late_timer_share: f64,
    /// The share of the run in which some task waited for a core, if the kernel says.
    pub cpu_pressure: Option<f64>,
    /// The same for memory.
    pub memory_pressure: Option<f64>,
    /// The same for the disk.
    pub io_pressure: Option<f64>,
    /// How much memory it has.
    pub memory_mb: f64,
    /// The most that was in use at once.
    pub peak_memory_mb: f64,
    /// Whether the machine, and not the emulated links, set the pace. If so, the run's speeds say little.
    pub was_the_limit: bool,
}
