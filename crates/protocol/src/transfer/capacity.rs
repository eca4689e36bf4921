//! Measures how many bytes of parts a second this peer can take and sum, by which its group gives it chunks.
//!
//! An uplink says little of that. A home's downlink may be nine times as fast, and processors differ severalfold.
//! Nor do its best speeds say what it keeps up, so one that has held its group up claims less (journal/late-owners.md).

use std::time::Duration;

use crate::runtime::context::Context;
use crate::types::ids::BytesPerSecond;
use crate::types::layout::Capacity;
use crate::types::time::Time;
use crate::types::timing::HEARTBEAT;

/// Parts come throughout an epoch's uploads, but can be summed only in about this share of that time.
const SUMMING_SHARE: f64 = 0.5;
/// What is left of the sums' timings after a round, and how much quicker they are then taken to be.
const MEMORY: f64 = 0.5;
const HOPE: f64 = 1.05;
/// Real owners that were short of processor took chunks up to this many times more slowly than at their best.
const BUSY_UP_TO: f64 = 6.0;
/// The capacity falls as this power of the time that an owner took over the others'. Much of a slow machine's work does
/// not shrink with its share, so a sixth of a round halves it.
const LATENESS_POWER: i32 = 4;
/// It falls to no less than this share, and a halving is forgiven in some twenty rounds. Each new try may cost an epoch seconds.
const LEAST_LEFT: f64 = 1.0 / 16.0;
const FORGIVENESS: f64 = 1.03;

#[derive(Default)]
pub(crate) struct CapacityMeter {
    /// When the present count began, and the bytes that have come since.
    counted: (Time, u64),
    /// The bytes a second of the count before.
    last_rate: f64,
    /// A running mean of those.
    recent_rate: f64,
    /// The most that two counts in a row have shown. One alone may be of chunks that had waited in the sockets.
    downlink: f64,
    /// The parts and the seconds of the sums that had others waiting for them.
    summed: (f64, f64),
    /// The part of this round that its group has spent waiting for it, and the share that it has lost by earlier ones.
    pub lateness: f64,
    forfeit: f64,
    /// It follows the measurements in steps, so that rosters do not change with each.
    pub told: Capacity,
}

impl CapacityMeter {
    pub fn on_chunk(&mut self, cx: &Context, bytes: u64) {
        let (since, counted) = (self.counted.0, self.counted.1 + bytes);
        self.counted.1 = counted;
        if cx.now - since >= HEARTBEAT / 4 {
            let rate = if cx.was_frozen_since(since) { 0.0 } else { counted as f64 / (cx.now - since).as_secs_f64() };
            self.downlink = self.downlink.max(rate.min(self.last_rate));
            self.recent_rate += (rate - self.recent_rate) * (cx.now - since).div_duration_f64(HEARTBEAT).min(1.0);
            (self.counted, self.last_rate) = ((cx.now, 0), rate);
        }
    }

    /// Takes in how long so many parts took to sum in a round that is over, and whether this peer was found too
    /// slow to own any.
    pub fn on_round(&mut self, (parts, time): (u64, Duration), was_evicted: bool) {
        self.summed = (self.summed.0 * MEMORY * HOPE + parts as f64, self.summed.1 * MEMORY + time.as_secs_f64());
        if was_evicted {
            self.downlink /= 2.0;
        }
        (self.forfeit, self.lateness) = (1.0 - (self.left() * FORGIVENESS).min(1.0), 0.0);
    }

    /// The share of what it has measured that it claims.
    fn left(&self) -> f64 {
        ((1.0 - self.forfeit) * (1.0 - self.lateness).powi(LATENESS_POWER)).max(LEAST_LEFT)
    }

    /// Whether chunks are coming at a good part of the best pace that they ever have. If others wait for this peer
    /// meanwhile, it is only busy.
    pub fn is_taking_well(&self, cx: &Context) -> bool {
        cx.now - self.counted.0 < HEARTBEAT && self.recent_rate * BUSY_UP_TO > self.downlink
    }

    /// A downlink is seldom slower than the `uplink` beside it. Sums cost by the number of parts, so their speed
    /// is counted in parts of `part_bytes`.
    pub fn update(&mut self, uplink: BytesPerSecond, part_bytes: f64) {
        let (parts, seconds) = self.summed;
        let summing = if seconds > 0.0 { SUMMING_SHARE * parts * part_bytes / seconds } else { f64::MAX };
        self.told = self.told.following(self.downlink.max(uplink.0.into()).min(summing) * self.left());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, peer};
    use crate::types::time::ms;

    const UPLINK: BytesPerSecond = BytesPerSecond(4_000_000);

    /// Takes a chunk each 10 ms, at so many MB a second.
    fn take(meter: &mut CapacityMeter, cx: &mut Context, mb_per_s: u64, time_ms: u64) {
        for _ in 0..time_ms / 10 {
            cx.now = cx.now + ms(10);
            meter.on_chunk(cx, mb_per_s * 10_000);
        }
    }

    fn told_mb(meter: &mut CapacityMeter) -> u32 {
        meter.update(UPLINK, 10_000.0);
        (meter.told.bytes_per_s().unwrap() / 1e6).round() as u32
    }

    #[test]
    fn a_downlink_is_as_fast_as_its_uplink_until_it_has_kept_up_more() {
        let (mut meter, mut cx) = (CapacityMeter::default(), context(peer(0)));
        take(&mut meter, &mut cx, 1, 1000);
        take(&mut meter, &mut cx, 2000, 10);
        take(&mut meter, &mut cx, 1, 1000);
        assert_eq!(told_mb(&mut meter), 4);
        take(&mut meter, &mut cx, 32, 1000);
        take(&mut meter, &mut cx, 1, 5000);
        assert_eq!(told_mb(&mut meter), 32);
        meter.on_round(Default::default(), true);
        assert_eq!(told_mb(&mut meter), 16);
    }

    #[test]
    fn slow_sums_lower_the_capacity_and_are_forgotten_if_no_more_lag() {
        let (mut meter, mut cx) = (CapacityMeter::default(), context(peer(0)));
        take(&mut meter, &mut cx, 32, 1000);
        meter.on_round((1600, ms(1000)), false);
        assert_eq!(told_mb(&mut meter), 8);
        (0..40).for_each(|_| meter.on_round(Default::default(), false));
        assert_eq!(told_mb(&mut meter), 32);
    }

    #[test]
    fn an_owner_that_holds_its_group_up_claims_less_at_once_and_more_again_slowly() {
        let (mut meter, mut cx) = (CapacityMeter::default(), context(peer(0)));
        take(&mut meter, &mut cx, 32, 1000);
        meter.lateness = 0.3;
        assert_eq!(told_mb(&mut meter), 8);
        let mut after = |rounds| {
            (0..rounds).for_each(|_| meter.on_round(Default::default(), false));
            told_mb(&mut meter)
        };
        assert_eq!([after(3), after(22), after(50)], [8, 16, 32]);
    }

    #[test]
    fn a_busy_owner_takes_well_and_one_whose_link_has_collapsed_does_not() {
        let takes_well = |mb_per_s| {
            let (mut meter, mut cx) = (CapacityMeter::default(), context(peer(0)));
            take(&mut meter, &mut cx, 56, 3000);
            take(&mut meter, &mut cx, mb_per_s, 3000);
            meter.is_taking_well(&cx)
        };
        assert_eq!([14, 2].map(takes_well), [true, false]);
    }
}
