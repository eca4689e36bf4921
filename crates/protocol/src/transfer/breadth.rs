//! Finds out whether chunks are slow because the uplink is, or because each connection is.
//!
//! Where one packet in a hundred is lost, Cubic needs a second or more for a chunk however fast the link. A window that
//! is sized by the speed seen then shrinks to its least, and leaves most connections idle. The two cases look alike,
//! so the only way to tell is to send twice as many at once, and see whether more arrive.

use std::time::Duration;

use crate::time::{Time, ms};

const LEAST_CHUNKS: u64 = 3;
const MOST_CHUNKS: u64 = 48;
/// Chunks that are acknowledged sooner than this are left alone.
const SLOW: Duration = ms(900);
/// Twice as many at once must bring this much more.
const GAIN: f64 = 1.3;
/// A trial that fails has only made messages wait, so the next is this far off.
const REST: Duration = ms(60_000);

/// The fewest chunks that the uplink's window holds.
pub(super) struct Breadth {
    chunks: u64,
    /// Since when the window has been kept full at this breadth, and how many chunks have arrived.
    count: Option<(Time, u64)>,
    /// The chunks a second that half this breadth gave.
    rate_to_beat: f64,
    failed_at: Option<Time>,
}

impl Default for Breadth {
    fn default() -> Self {
        Self { chunks: LEAST_CHUNKS, count: None, rate_to_beat: 0.0, failed_at: None }
    }
}

impl Breadth {
    pub fn chunks(&self) -> u64 {
        self.chunks
    }

    /// The window is not full, so what arrives now says nothing.
    pub fn had_slack(&mut self) {
        self.count = None;
    }

    pub fn delivered(&mut self, now: Time) {
        let Some((since, arrived)) = &mut self.count else { return self.count = Some((now, 0)) };
        *arrived += 1;
        if *arrived < 2 * self.chunks + 2 {
            return;
        }
        let rate = *arrived as f64 / (now - *since).max(ms(1)).as_secs_f64();
        self.count = Some((now, 0));
        let is_slow = self.chunks as f64 / rate > SLOW.as_secs_f64();
        if rate < GAIN * self.rate_to_beat {
            self.chunks /= 2;
            self.rate_to_beat = if self.chunks > LEAST_CHUNKS { self.rate_to_beat / 2.0 } else { 0.0 };
            self.failed_at = Some(now);
        } else if is_slow && self.chunks < MOST_CHUNKS && self.failed_at.is_none_or(|at| now - at > REST) {
            (self.chunks, self.rate_to_beat) = (2 * self.chunks, rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The breadth after 50 s on a link, and connections, that carry so many chunks a second.
    fn settle(breadth: &mut Breadth, now: &mut Time, link: f64, connection: f64) -> u64 {
        let end = *now + ms(50_000);
        while *now < end {
            *now = *now + Duration::from_secs_f64(1.0 / link.min(connection * breadth.chunks() as f64));
            breadth.delivered(*now);
        }
        breadth.chunks()
    }

    #[test]
    fn slow_connections_are_used_side_by_side_until_the_link_is_full() {
        let settled = |link, connection| settle(&mut Breadth::default(), &mut Time::default(), link, connection);
        assert_eq!([settled(140.0, 0.7), settled(9.0, 0.7)], [MOST_CHUNKS, 12]);
    }

    #[test]
    fn a_slow_link_keeps_the_least_window_and_a_link_that_has_slowed_returns_to_it() {
        let (mut breadth, mut now) = (Breadth::default(), Time::default());
        assert_eq!(settle(&mut breadth, &mut now, 2.0, 100.0), LEAST_CHUNKS);

        breadth = Breadth::default();
        settle(&mut breadth, &mut now, 140.0, 0.7);
        let slowed = [(); 3].map(|()| settle(&mut breadth, &mut now, 2.0, 100.0));
        assert_eq!(slowed[2], LEAST_CHUNKS);
    }
}
