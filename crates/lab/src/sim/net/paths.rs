//! What lies between machines: their links, partitions, and who is frozen. It changes only between two spans of time.

use std::time::Duration;

use crate::director::Partitions;
use crate::scenario::Link;

/// The speed of a link that the scenario does not limit.
const UNLIMITED_MBIT: f64 = 10_000.0;
/// What even two peers on one machine are apart.
const LATENCY_MIN: Duration = Duration::from_micros(50);
/// A longer lookahead would gain little, and make what machines know of each other staler.
const LOOKAHEAD_MAX: Duration = Duration::from_millis(20);

/// A direction of a link.
#[derive(Clone, Copy)]
pub enum Way {
    Up,
    Down,
}

struct Access {
    /// Indexed by [`Way`].
    bytes_per_s: [f64; 2],
    latency: Duration,
    /// The share of its packets that it does not lose, each way.
    survival: f64,
}

/// What stands between machines.
pub struct Paths {
    pub partitions: Partitions,
    pub frozen: Vec<bool>,
    /// Nothing that one machine sends reaches another in less than this.
    pub lookahead: Duration,
    /// Whether messages overtake chunks.
    pub overtaking: bool,
    links: Vec<Access>,
}

impl Paths {
    pub fn new(links: &[Link]) -> Self {
        let latency = |link: &Link| Duration::from_secs_f64(link.latency_ms / 1e3).max(LATENCY_MIN);
        let access = |link| Access {
            bytes_per_s: speeds(link),
            latency: latency(link),
            survival: 1.0 - link.loss_percent / 100.0,
        };
        Self {
            partitions: Partitions::default(),
            frozen: vec![false; links.len()],
            lookahead: links.iter().map(|link| 2 * latency(link)).fold(LOOKAHEAD_MAX, Duration::min),
            overtaking: false,
            links: links.iter().map(access).collect(),
        }
    }

    /// Changes a link's speeds.
    pub fn throttle(&mut self, machine: usize, link: &Link) {
        self.links[machine].bytes_per_s = speeds(link);
    }

    pub fn bytes_per_s(&self, machine: usize, way: Way) -> f64 {
        self.links[machine].bytes_per_s[way as usize]
    }

    pub fn latency(&self, from: usize, to: usize) -> Duration {
        self.links[from].latency + self.links[to].latency
    }

    /// The chance that a packet is not lost on the way.
    pub fn survival(&self, from: usize, to: usize) -> f64 {
        self.links[from].survival * self.links[to].survival
    }

    /// Whether bytes get from one machine to the other.
    pub fn pass(&self, from: usize, to: usize) -> bool {
        !self.frozen[from] && !self.frozen[to] && self.partitions.can_send(from, to)
    }
}

fn speeds(link: &Link) -> [f64; 2] {
    [link.up_mbit, link.down_mbit].map(|mbit| mbit.unwrap_or(UNLIMITED_MBIT) * 1e6 / 8.0)
}
