//! Finds out that a link cannot carry one update an epoch, so that its peer can only fall further behind.
//!
//! The time that the peer spends behind is cut into slices, each from one seal's arrival to a later one's. A slice is
//! lost if the link, even at its best few seconds, could not have carried that slice's updates. Only several lost
//! slices are a verdict, and they are forgiven once the link could have made up for them. A hiccup or a partition loses
//! one or two, and a long download that is gaining loses none.

use std::time::Duration;

use swarmstep_protocol::Time;

use crate::SlowLink;

const LOST_SLICES: u32 = 6;
/// A link's speed is read over this share of the shortest slice.
const READINGS_PER_SLICE: u32 = 10;

/// One look at the peer.
#[derive(Clone, Copy)]
pub(super) struct Look {
    pub now: Time,
    pub received_bytes: u64,
    /// How many epochs are closed in its best seal, and in its state.
    pub tip_closed: u64,
    pub held_closed: Option<u64>,
    /// Whether donors are turning it away, which is no fault of its link.
    pub declined: bool,
}

struct Slice {
    began: Time,
    closed: u64,
    /// When the reading that is under way began, and the bytes by then.
    reading: (Time, u64),
    best_bytes_per_s: f64,
    looks: u32,
    declines: u32,
}

pub(super) struct Judge {
    shortest_slice: Duration,
    pub update_bytes: u64,
    /// The most closed epochs that it has heard of. A peer that gives up on a tip is behind all the same.
    closed: u64,
    slice: Option<Slice>,
    /// The slices lost since the link last owed nothing, and the bytes that it owes.
    lost: u32,
    owed_bytes: f64,
}

impl Judge {
    pub(super) fn new(patience: Duration, update_bytes: u64) -> Self {
        Self { shortest_slice: patience / LOST_SLICES, update_bytes, closed: 0, slice: None, lost: 0, owed_bytes: 0.0 }
    }

    pub(super) fn look(&mut self, look: Look) -> Result<(), SlowLink> {
        let sealed = look.tip_closed > self.closed;
        self.closed = self.closed.max(look.tip_closed);
        if look.held_closed.is_some_and(|held| held + 1 >= self.closed) {
            (self.slice, self.lost, self.owed_bytes) = (None, 0, 0.0);
            return Ok(());
        }
        if let Some(slice) = &mut self.slice {
            slice.looks += 1;
            slice.declines += u32::from(look.declined);
            let (since, before) = slice.reading;
            if look.now - since > self.shortest_slice / READINGS_PER_SLICE {
                let bytes_per_s = (look.received_bytes - before) as f64 / (look.now - since).as_secs_f64();
                slice.best_bytes_per_s = slice.best_bytes_per_s.max(bytes_per_s);
                slice.reading = (look.now, look.received_bytes);
            }
        }
        if !sealed || self.slice.as_ref().is_some_and(|slice| look.now - slice.began <= self.shortest_slice) {
            return Ok(());
        }
        let reading = (look.now, look.received_bytes);
        let next =
            Slice { began: look.now, closed: self.closed, reading, best_bytes_per_s: 0.0, looks: 0, declines: 0 };
        let Some(slice) = self.slice.replace(next) else { return Ok(()) };
        let length_s = (look.now - slice.began).as_secs_f64();
        let needed = (self.closed - slice.closed) as f64 * self.update_bytes as f64 / length_s;
        let short = slice.best_bytes_per_s < needed;
        if short && 2 * slice.declines >= slice.looks {
            return Ok(());
        }
        // Seals reach a choked peer in lumps, so one slice with few of them proves little.
        self.owed_bytes = (self.owed_bytes + (needed - slice.best_bytes_per_s) * length_s).max(0.0);
        self.lost = if self.owed_bytes > 0.0 { self.lost + u32::from(short) } else { 0 };
        if self.lost < LOST_SLICES {
            return Ok(());
        }
        Err(SlowLink { bytes_per_s: slice.best_bytes_per_s as u64, needed_bytes_per_s: needed as u64 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An update of 10 MB every 10 s takes 1 MB/s.
    const NEEDED: u64 = 1_000_000;

    /// The second at which a peer without a state is found too slow, in an hour. `link` gives the bytes that arrive in
    /// each second; when none do, no seal does either.
    fn verdict(link: impl Fn(u64) -> u64, amend: impl Fn(u64, Look) -> Look) -> Option<(u64, SlowLink)> {
        let mut judge = Judge::new(Duration::from_secs(300), 10 * NEEDED);
        let (mut received_bytes, mut tip_closed) = (0, 0);
        (0..3600).find_map(|second| {
            received_bytes += link(second);
            tip_closed = if link(second) > 0 { 100 + second / 10 } else { tip_closed };
            let now = Time(Duration::from_secs(second));
            let look = Look { now, received_bytes, tip_closed, held_closed: None, declined: false };
            judge.look(amend(second, look)).err().map(|slow| (second, slow))
        })
    }

    #[test]
    fn a_link_that_cannot_carry_an_update_an_epoch_is_found_out() {
        let slow = SlowLink { bytes_per_s: 900_000, needed_bytes_per_s: NEEDED };
        assert_eq!(verdict(|_| 900_000, |_, look| look), Some((360, slow)));
    }

    #[test]
    fn a_hopeless_link_is_found_out_though_seals_reach_it_in_lumps() {
        // In every fourth minute it hears of one seal only, and of the rest afterwards.
        let late = |second: u64, look: Look| {
            let heard_s = if (1..=60).contains(&(second % 240)) {
                second - second % 240 + second % 240 / 60 * 10
            } else {
                second
            };
            Look { tip_closed: 100 + heard_s / 10, ..look }
        };
        assert!(verdict(|_| NEEDED / 4, late).is_some());
    }

    #[test]
    fn a_long_download_that_is_gaining_is_let_be() {
        assert_eq!(verdict(|_| NEEDED + 50_000, |_, look| look), None);
    }

    #[test]
    fn hiccups_and_partitions_during_a_download_are_let_be() {
        assert_eq!(verdict(|second| if second % 600 < 240 { 1000 } else { 2 * NEEDED }, |_, look| look), None);
        assert_eq!(verdict(|second| if (100..3000).contains(&second) { 0 } else { 2 * NEEDED }, |_, look| look), None);
    }

    #[test]
    fn busy_donors_are_not_held_against_the_link() {
        assert_eq!(verdict(|_| NEEDED / 4, |_, look| Look { declined: true, ..look }), None);
    }

    #[test]
    fn a_peer_that_now_and_then_catches_up_is_let_be() {
        let amend = |second, look: Look| Look { held_closed: (second % 200 == 0).then_some(look.tip_closed), ..look };
        assert_eq!(verdict(|_| NEEDED / 2, amend), None);
    }
}
