//! What random loss costs a stream over QUIC: a lost packet is sent again, and holds up those behind it until then.
//! The sender does not slow down for it. journal/quic.md compares this with real peers.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::home_router::PACKET_BYTES;
use crate::sim::net::paths::Paths;

/// A loss is noticed a round trip and an eighth after the packet was sent, and the queues add this much.
const QUEUES: Duration = Duration::from_millis(15);

/// The losses on the way from one machine to another.
pub(super) struct Loss {
    survival: f64,
    /// How much later a packet arrives for each time that it is lost.
    pub repair: Duration,
}

impl Loss {
    /// `None` if neither link loses anything.
    pub(super) fn between(paths: &Paths, from: usize, to: usize) -> Option<Self> {
        let survival = paths.survival(from, to);
        (survival < 1.0).then(|| Self { survival, repair: paths.latency(from, to) * 9 / 4 + QUEUES })
    }

    /// How many bytes are sent to get `bytes` through, and how late the last of those is.
    pub(super) fn draw(&self, bytes: u64, seed: u64) -> (u64, Duration) {
        let (luck, packets) = (ChaCha8Rng::seed_from_u64(seed).random::<f64>(), bytes.div_ceil(PACKET_BYTES as u64));
        let all_through = |tries: u32| libm::pow(1.0 - libm::pow(1.0 - self.survival, tries.into()), packets as f64);
        let repairs = (0..).find(|repairs| luck < all_through(repairs + 1)).expect("the chance rises to 1");
        ((bytes as f64 / self.survival) as u64, self.repair * repairs)
    }
}
