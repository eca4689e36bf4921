//! Finds out whether chunks are slow because the uplink is, or because each connection is.
//!
//! Where one packet in a hundred is lost, Cubic needs a second or more for a chunk however fast the link. A window that
//! is sized by the speed seen then shrinks to its least, and leaves most connections idle. The two cases look alike,
//! so the only way to tell is to send twice as many at once, and see whether more arrive.

use std::time::Duration;

use crate::types::time::{Time, ms};

const LEAST_CHUNKS: u64 = 3;
const MOST_CHUNKS: u64 = 24;
/// Chunks that are acknowledged sooner than this are left alone.
const SLOW: Duration = ms(900);
/// Twice as many at once must bring this much more.
const GAIN: f64 = 1.3;
/// A trial that fails has only made messages wait, but proves little, since losses are random. So the next is this far
/// off, and twice as far each time.
const REST: Duration = ms(8000);
const LONGEST_REST: Duration = ms(64_000);

/// The fewest chunks that the uplink's window holds.
#[derive(Default)]
pub(super) struct Breadth {
    doublings: u32,
    /// Since when the window has been kept full at this breadth, and how many chunks have arrived.
    count: Option<(Time, u64)>,
    /// While this breadth is on trial, the chunks a second that half of it gave.
    rate_to_beat: Option<f64>,
    /// The chunks a second with which the last trial was won.
    proven_rate: f64,
    rest: Duration,
    rests_until: Time,
}

impl Breadth {
    pub fn chunks(&self) -> u64 {
        LEAST_CHUNKS << self.doublings
    }

    /// Whether each connection is taken to be slower than the link.
    pub fn is_wide(&self) -> bool {
        self.doublings > 0
    }

    /// The link itself has slowed, so what was found before no longer holds.
    pub fn narrow(&mut self) {
        *self = Self { rest: self.rest, rests_until: self.rests_until, ..Self::default() };
    }

    /// The window is not full, so what arrives now says nothing.
    pub fn had_slack(&mut self) {
        self.count = None;
    }

    pub fn delivered(&mut self, now: Time) {
        let chunks = self.chunks();
        let Some((since, arrived)) = &mut self.count else { return self.count = Some((now, 0)) };
        *arrived += 1;
        if *arrived < 2 * chunks + 2 {
            return;
        }
        let rate = *arrived as f64 / (now - *since).max(ms(1)).as_secs_f64();
        self.count = Some((now, 0));
        match self.rate_to_beat.take() {
            Some(before) if rate < GAIN * before => {
                self.doublings -= 1;
                self.rest = (2 * self.rest).clamp(REST, LONGEST_REST);
                self.rests_until = now + self.rest;
                return;
            }
            Some(_) => self.proven_rate = rate,
            None if 3.0 * rate < self.proven_rate => return self.narrow(),
            None => {}
        }
        let each = Duration::from_secs_f64(chunks as f64 / rate);
        if each > SLOW && chunks < MOST_CHUNKS && now >= self.rests_until {
            (self.doublings, self.rate_to_beat) = (self.doublings + 1, Some(rate));
        } else if each < SLOW / 3 && !self.is_wide() {
            // If connections that are this quick turn slow, the link is the likelier cause.
            self.rests_until = now + LONGEST_REST;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The breadth after each chunk of 50 s on a link, and connections, that carry so many chunks a second.
    fn carry(breadth: &mut Breadth, now: &mut Time, link: f64, connection: f64) -> Vec<u64> {
        let (end, mut breadths) = (*now + ms(50_000), Vec::new());
        while *now < end {
            *now = *now + Duration::from_secs_f64(1.0 / link.min(connection * breadth.chunks() as f64));
            breadth.delivered(*now);
            breadths.push(breadth.chunks());
        }
        breadths
    }

    fn median(mut breadths: Vec<u64>) -> u64 {
        breadths.sort_unstable();
        breadths[breadths.len() / 2]
    }

    #[test]
    fn slow_connections_are_used_side_by_side_until_the_link_is_full() {
        let usual = |link, connection| median(carry(&mut Breadth::default(), &mut Time::default(), link, connection));
        assert_eq!([usual(140.0, 0.7), usual(9.0, 0.7), usual(2.0, 100.0)], [MOST_CHUNKS, 12, LEAST_CHUNKS]);
    }

    #[test]
    fn a_link_that_has_slowed_returns_to_the_least_window() {
        let (mut breadth, mut now) = (Breadth::default(), Time::default());
        carry(&mut breadth, &mut now, 140.0, 0.7);
        let slowed = [(); 2].map(|()| median(carry(&mut breadth, &mut now, 2.0, 100.0)));
        assert_eq!(slowed[1], LEAST_CHUNKS);
    }

    #[test]
    fn connections_that_were_quick_get_no_trial_for_a_minute() {
        let (mut breadth, mut now) = (Breadth::default(), Time::default());
        carry(&mut breadth, &mut now, 140.0, 100.0);
        let widest = [(); 2].map(|()| carry(&mut breadth, &mut now, 140.0, 0.7).into_iter().max());
        assert_eq!(widest, [Some(LEAST_CHUNKS), Some(MOST_CHUNKS)]);
    }
}
