//! One direction of one connection: segments go in, wait their time in the router's queue, and come out in order.

use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::queue;
use super::router::{Direction, Route};
use crate::home_router::{BUFFER, PACKET_BYTES, QUIET_BYTES};

const BEAT: Duration = Duration::from_millis(8);

/// The most that a lane holds when neither end is limited.
const WINDOW_BYTES_MAX: usize = 16 << 20;

/// Where segments go in. Dropping it ends the lane once it is empty.
pub(super) struct Entrance {
    route: Route,
    direction: Direction,
    /// Bounded by the window.
    segments: mpsc::UnboundedSender<(Instant, Vec<u8>)>,
    put_bytes: u64,
    taken_bytes: watch::Receiver<u64>,
}

/// Where they come out.
pub(super) struct Exit {
    route: Route,
    direction: Direction,
    segments: mpsc::UnboundedReceiver<(Instant, Vec<u8>)>,
    taken_bytes: watch::Sender<u64>,
}

pub(super) fn lane(route: &Route, direction: Direction) -> (Entrance, Exit) {
    let (put, take) = mpsc::unbounded_channel();
    let (taken, seen) = watch::channel(0);
    (
        Entrance { route: route.clone(), direction, segments: put, put_bytes: 0, taken_bytes: seen },
        Exit { route: route.clone(), direction, segments: take, taken_bytes: taken },
    )
}

impl Entrance {
    /// The longest segment to put in.
    pub(super) fn segment_bytes(&self) -> usize {
        queue::segment_bytes(self.bytes_per_s())
    }

    /// Waits until the lane and the router's queue have room. A stalled lane takes no time on the link.
    pub(super) async fn put(&mut self, segment: Vec<u8>) {
        let (put_bytes, window_bytes) = (self.put_bytes, self.window_bytes() as u64);
        let held_bytes = match self.taken_bytes.wait_for(|taken| put_bytes - taken < window_bytes).await {
            Ok(taken) => (put_bytes - *taken) as usize,
            Err(_exit_is_gone) => return,
        };
        self.route.until_passable(self.direction).await;
        let queue = match self.direction {
            Direction::Up => &self.route.router.uplink,
            Direction::Down => &self.route.router.downlink,
        };
        let leaves_at = match self.bytes_per_s() {
            None => Instant::now(),
            Some(rate) if segment.len() <= PACKET_BYTES && held_bytes < QUIET_BYTES => queue.push(segment.len(), rate),
            Some(rate) => queue.push_in_turn(segment.len(), rate).await,
        };
        self.put_bytes += segment.len() as u64;
        let _ = self.segments.send((leaves_at + self.delay(), segment));
    }

    fn bytes_per_s(&self) -> Option<u64> {
        match self.direction {
            Direction::Up => self.route.router.row().up_bytes_per_s(),
            Direction::Down => self.route.router.row().down_bytes_per_s(),
        }
    }

    /// The sender holds bytes for the whole way, so no timestamps need cross the socket.
    fn delay(&self) -> Duration {
        match self.direction {
            Direction::Up => self.route.latency(),
            Direction::Down => Duration::ZERO,
        }
    }

    /// Enough to keep the slower end busy through a full buffer, and no more: so a slow receiver pushes back on this
    /// connection alone.
    fn window_bytes(&self) -> usize {
        let far_bytes_per_s = match self.direction {
            Direction::Up => self.route.far().down_bytes_per_s(),
            Direction::Down => self.route.far().up_bytes_per_s(),
        };
        let Some(rate) = self.bytes_per_s().into_iter().chain(far_bytes_per_s).min() else { return WINDOW_BYTES_MAX };
        (rate as f64 * (BUFFER + self.delay()).as_secs_f64()) as usize + 2 * self.segment_bytes()
    }
}

impl Exit {
    /// The next segment, once it is due and nothing is in its way.
    pub(super) async fn take(&mut self) -> Option<Vec<u8>> {
        let (due, segment) = self.segments.recv().await?;
        self.route.router.pace(due, (segment.len() > PACKET_BYTES).then_some(BEAT)).await;
        self.route.until_passable(self.direction).await;
        self.taken_bytes.send_modify(|taken| *taken += segment.len() as u64);
        Some(segment)
    }
}
