//! One direction of a home router: a short first-in, first-out buffer that drains at the link's rate.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::home_router::{BUFFER, PACKET_BYTES, REFILL};

const SEGMENT_BYTES_MAX: usize = 64 << 10;

/// The most that a connection puts in at one turn: 10 ms' worth, which is cheap on fast links and fair on slow ones.
pub(super) fn segment_bytes(bytes_per_s: Option<u64>) -> usize {
    bytes_per_s.map_or(SEGMENT_BYTES_MAX, |rate| (rate as usize / 100).clamp(2 * PACKET_BYTES, SEGMENT_BYTES_MAX))
}

/// The queue holds no bytes, only the time at which the last of them will have left. That time never trails the
/// present, so an idle or frozen peer earns no burst.
#[derive(Debug)]
pub(super) struct Queue {
    drained_at: Mutex<Instant>,
    /// Tokio's lock is granted in order of arrival, so busy connections take turns.
    turn: tokio::sync::Mutex<()>,
}

impl Queue {
    pub(super) fn new() -> Self {
        Self { drained_at: Mutex::new(Instant::now()), turn: tokio::sync::Mutex::new(()) }
    }

    /// Waits for this connection's turn and for room. Returns when the bytes will have left.
    pub(super) async fn push_in_turn(&self, bytes: usize, bytes_per_s: u64) -> Instant {
        let _turn = self.turn.lock().await;
        let drained_at = self.drained_at();
        if drained_at > Instant::now() + BUFFER {
            sleep_until(drained_at - (BUFFER - REFILL)).await;
        }
        self.push(bytes, bytes_per_s)
    }

    /// Joins the back of the buffer as of `at`, unless that is full. Returns when the bytes will have left.
    pub(super) fn offer(&self, at: Instant, bytes: usize, bytes_per_s: u64) -> Option<Instant> {
        let mut drained_at = self.drained_at.lock().expect("no panic holds this lock");
        // Streams keep the buffer full to the brim, and would otherwise leave no room for any datagram.
        (*drained_at <= at + BUFFER + REFILL).then(|| {
            *drained_at = at.max(*drained_at) + Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64);
            *drained_at
        })
    }

    /// Joins the back of the buffer without waiting for a turn. Returns when the bytes will have left.
    pub(super) fn push(&self, bytes: usize, bytes_per_s: u64) -> Instant {
        let mut drained_at = self.drained_at.lock().expect("no panic holds this lock");
        *drained_at = Instant::now().max(*drained_at) + Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64);
        *drained_at
    }

    fn drained_at(&self) -> Instant {
        *self.drained_at.lock().expect("no panic holds this lock")
    }
}
