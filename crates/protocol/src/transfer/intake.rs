//! What has lately come of a peer's orders for chunks, and what that says about why it is behind.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::catch_up_share::Pace;
use crate::types::ids::{BytesPerSecond, PeerId};
use crate::types::time::Time;
use crate::types::timing::{HEARTBEAT, SILENCE};
use crate::wire::message::Lag;

/// How far back it looks.
const WINDOW: Duration = SILENCE;
/// A peer that is served as fast as it can receive still asks a full donor now and then, but no oftener than this.
const ARRIVALS_PER_REFUSAL: usize = 4;

/// One verified chunk.
struct Arrival {
    at: Time,
    from: PeerId,
    /// What that donor said that it can send.
    uplink: BytesPerSecond,
    bytes: u64,
}

#[derive(Default)]
pub(super) struct Intake {
    arrivals: VecDeque<Arrival>,
    /// When each order was declined by a donor whose uplink was full.
    refusals: VecDeque<Time>,
}

impl Intake {
    pub fn on_arrival(&mut self, now: Time, from: PeerId, uplink: BytesPerSecond, bytes: u64) {
        self.forget(now);
        self.arrivals.push_back(Arrival { at: now, from, uplink, bytes });
    }

    pub fn on_refusal(&mut self, now: Time) {
        self.forget(now);
        self.refusals.push_back(now);
    }

    /// Whether a donor whose uplink was full has lately declined an order.
    pub fn was_refused(&self, now: Time) -> bool {
        self.refusals.back().is_some_and(|&at| now - at <= WINDOW)
    }

    fn forget(&mut self, now: Time) {
        while self.arrivals.pop_front_if(|arrival| now - arrival.at > WINDOW).is_some() {}
        while self.refusals.pop_front_if(|at| now - *at > WINDOW).is_some() {}
    }

    /// How many chunks arrived in the last `time`, which is no longer than [`WINDOW`].
    pub fn arrivals_in(&self, now: Time, time: Duration) -> usize {
        self.arrivals.len() - self.arrivals.partition_point(|arrival| now - arrival.at > time)
    }

    /// How fast chunks came in the last [`WINDOW`], with so many `on_order` now.
    pub fn pace(&self, now: Time, on_order: usize) -> Pace {
        let recent = self.arrivals.iter().rev().take(self.arrivals_in(now, WINDOW));
        let speed = recent.map(|arrival| arrival.bytes).sum::<u64>() as f64 / WINDOW.as_secs_f64();
        Pace { speed: BytesPerSecond(speed as u32), is_donors: self.is_often_refused(now, on_order) }
    }

    /// A peer whose own link is the limit always has its fill on order, so it orders seldom and is seldom refused.
    fn is_often_refused(&self, now: Time, on_order: usize) -> bool {
        let refusals = self.refusals.len() - self.refusals.partition_point(|&at| now - at > WINDOW);
        refusals > on_order + self.arrivals_in(now, WINDOW) / ARRIVALS_PER_REFUSAL
    }

    /// Why this peer is behind, with so many chunks `on_order`, where an epoch brings `update_bytes` and has lasted `age`.
    pub fn lag(&self, now: Time, on_order: usize, update_bytes: u64, age: Duration, uplink: BytesPerSecond) -> Lag {
        // The answer stands until the next check-in. No more than an update an epoch is there to be fetched, so by the
        // age alone a peer that trails at a steady distance would be slow in every check-in before the seal.
        let epoch = age + HEARTBEAT;
        let arrivals = self.arrivals_in(now, WINDOW);
        let recent = self.arrivals.iter().rev().take(arrivals);
        let is_enough = |bytes: u64, time| bytes as f64 * epoch.div_duration_f64(time) >= update_bytes as f64;
        // Where round trips are long, chunks come in bursts. One connection's come one after the other, so the gaps
        // between them show what the link can carry.
        let pairs = recent.clone().zip(recent.clone().skip(1)).filter(|(later, earlier)| later.from == earlier.from);
        let quick = pairs.filter(|(later, earlier)| is_enough(later.bytes, later.at - earlier.at));
        if self.is_often_refused(now, on_order) || drains_donors(recent.clone(), uplink) {
            Lag::Starved
        } else if is_enough(recent.map(|arrival| arrival.bytes).sum(), WINDOW) || 2 * quick.count() > arrivals {
            Lag::Gaining
        } else {
            Lag::Slow
        }
    }
}

/// Whether donors send this peer most of what they can, while its own `uplink` is far faster than that.
///
/// A donor with one receiver cannot tell which end is slow. But a downlink is seldom slower than the uplink beside it.
fn drains_donors<'a>(recent: impl DoubleEndedIterator<Item = &'a Arrival> + Clone, uplink: BytesPerSecond) -> bool {
    let bytes: u64 = recent.clone().map(|arrival| arrival.bytes).sum();
    if uplink.bytes_in(WINDOW) <= 2 * bytes {
        return false;
    }
    let (mut donors, mut most) = (BTreeSet::new(), 0);
    let mut firsts = recent.rev().filter(|arrival| donors.insert(arrival.from));
    bytes > 0
        && firsts.all(|arrival| {
            most += arrival.uplink.bytes_in(WINDOW);
            arrival.uplink.0 > 0 && 2 * bytes > most
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::peer;
    use crate::types::time::ms;

    const AMPLE: BytesPerSecond = BytesPerSecond(1_000_000);

    /// What a peer says after three seconds with so many arrivals and refusals, where 200 chunks are due in 20 s.
    fn lag(arrivals: u32, refusals: u32, on_order: usize, later: Duration) -> Lag {
        let (mut intake, now) = (Intake::default(), Time(WINDOW));
        (0..arrivals).for_each(|nth| intake.on_arrival(Time(WINDOW * nth / arrivals), peer(1), AMPLE, 1000));
        (0..refusals).for_each(|nth| intake.on_refusal(Time(WINDOW * nth / refusals)));
        intake.lag(now + later, on_order, 200_000, ms(19_000), AMPLE)
    }

    #[test]
    fn a_peer_gains_only_if_it_receives_an_update_in_an_epoch() {
        assert_eq!([0, 29, 31].map(|arrivals| lag(arrivals, 0, 6, ms(0))), [Lag::Slow, Lag::Slow, Lag::Gaining]);
    }

    #[test]
    fn a_peer_gains_if_a_few_chunks_come_in_quick_bursts_from_one_donor_but_not_if_many_donors_finish_together() {
        let lag = |donors: u32| {
            let mut intake = Intake::default();
            for nth in 0..12 {
                intake.on_arrival(Time(ms(1000) * (nth / 4) + ms(5) * nth), peer(nth % donors), AMPLE, 1000);
            }
            intake.lag(Time(WINDOW), 4, 200_000, ms(19_000), AMPLE)
        };
        assert_eq!([lag(1), lag(4)], [Lag::Gaining, Lag::Slow]);
    }

    #[test]
    fn a_peer_is_starved_if_it_is_often_refused_and_not_if_its_own_link_holds_its_orders_up() {
        assert_eq!([lag(0, 2, 0, ms(0)), lag(4, 30, 6, ms(0))], [Lag::Starved; 2]);
        assert_eq!([lag(3, 4, 6, ms(0)), lag(18, 6, 8, ms(0))], [Lag::Slow; 2]);
    }

    #[test]
    fn a_peer_that_gets_all_that_its_donor_can_send_is_starved_unless_its_own_link_is_as_slow() {
        let lag = |donor, own| {
            let mut intake = Intake::default();
            (0..15).for_each(|nth| intake.on_arrival(Time(WINDOW * nth / 15), peer(1), BytesPerSecond(donor), 1000));
            intake.lag(Time(WINDOW), 6, 200_000, ms(19_000), BytesPerSecond(own))
        };
        assert_eq!(lag(5000, 50_000), Lag::Starved);
        assert_eq!([lag(5000, 5000), lag(50_000, 50_000), lag(0, 50_000), lag(5000, 0)], [Lag::Slow; 4]);
    }

    #[test]
    fn a_peer_to_which_nothing_has_come_lately_is_slow() {
        assert_eq!([lag(100, 0, 6, WINDOW), lag(0, 100, 0, WINDOW)], [Lag::Slow; 2]);
    }
}
