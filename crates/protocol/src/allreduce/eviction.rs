//! Which owners of a sum are barred from it though they are alive, and how long one must seem slow before it is.
//!
//! Each owner less makes the rest busier, so a swarm that is slow all round could be left with its worst. Three brakes
//! prevent that: a gap between evictions, a cap on collapses, and a longer doubt once half are gone
//! (journal/collapsing-links.md).

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::Stage;

use crate::runtime::context::Context;
use crate::types::ids::{BytesPerSecond, Seat};
use crate::types::time::{Time, ms};
use crate::wire::reason::Failing;

/// Sending an owner's chunks again is quicker than waiting for it, once its uplink is this many times slower.
const COLLAPSE: f64 = 3.0;
/// After each owner that is evicted, the next waits this much longer.
const EVICTION_GAP: Duration = ms(1000);
/// An owner must seem slow for as long as the median one takes to send this many chunks, less [`DOUBT_WAIVED`]. A slow
/// swarm's speeds are read from a handful of chunks, and it pays the most for a wrong replacement.
const DOUBT_CHUNKS: u64 = 24;
/// Or one part in so many of a contribution, where owners step a large model. A sound owner there falls seconds behind
/// while it sums and takes the last uploads at once, and to replace it costs more (journal/real-400m.md).
const DOUBT_CONTRIBUTION_PARTS: u64 = 3;
/// For a small model this leaves no doubt at all where most have 35 Mbit/s.
const DOUBT_WAIVED: Duration = ms(1500);
const MAX_DOUBT: Duration = ms(8000);
/// How long a bar lasts while churn is high. Most are then earned by an absence, the owner's own or another's.
const BAR_LIFE: Duration = ms(10_000);

/// Those who may own chunks, each with its uplink.
pub(crate) type Candidates = [(Seat, BytesPerSecond)];

#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug))]
pub(crate) struct Eviction {
    barred: BTreeMap<Seat, Failing>,
    /// When each bar was first seen while churn was high.
    lapsing: BTreeMap<Seat, Time>,
    /// The best speed that each candidate has had on its peer info.
    best: BTreeMap<Seat, BytesPerSecond>,
    /// Since when each owner has seemed to have each failing, without a break.
    suspected: BTreeMap<(Failing, Seat), Time>,
    /// How many stuck owners were evicted, and when the next may be.
    evicted: u32,
    next_eviction_at: Time,
}

impl Eviction {
    /// Why a seat is barred, if it is.
    pub fn failing_of(&self, seat: Seat) -> Option<Failing> {
        self.barred.get(&seat).copied()
    }

    pub fn barred_for(&self, failing: Failing) -> impl Iterator<Item = Seat> {
        self.barred.iter().filter(move |(_, other)| **other == failing).map(|(&seat, _)| seat)
    }

    /// Bars a seat at once, for the rest of the round. True if it was not barred before.
    pub fn bar(&mut self, seat: Seat, failing: Failing) -> bool {
        self.barred.insert(seat, failing).is_none()
    }

    /// Bars the owner that others find too slow, if they go on doing so and no other was evicted just now.
    pub fn bar_stuck(&mut self, cx: &Context, suspect: Option<Seat>, staff: &Candidates) {
        for seat in self.beyond_doubt(cx, Failing::Stuck, suspect.as_slice(), staff) {
            if cx.now >= self.next_eviction_at && self.bar(seat, Failing::Stuck) {
                self.evicted += 1;
                self.next_eviction_at = cx.now + EVICTION_GAP * self.evicted;
            }
        }
    }

    /// Lifts the bars that have lasted for long enough, but for forgery.
    pub fn lift_old_bars(&mut self, now: Time) {
        for (&seat, _) in self.barred.iter().filter(|(_, failing)| **failing != Failing::Forged) {
            self.lapsing.entry(seat).or_insert(now);
        }
        for (seat, _) in self.lapsing.extract_if(.., |_, since| now - *since >= BAR_LIFE) {
            if self.barred.get(&seat) != Some(&Failing::Forged) {
                self.barred.remove(&seat);
            }
            self.evicted = self.evicted.saturating_sub(1);
        }
    }

    /// The best speed that was noted for a seat.
    pub fn best_speed(&self, seat: Seat) -> BytesPerSecond {
        self.best.get(&seat).copied().unwrap_or_default()
    }

    pub fn note_speeds(&mut self, candidates: &Candidates) {
        for &(seat, uplink) in candidates {
            let best = self.best.entry(seat).or_default();
            *best = uplink.max(*best);
        }
    }

    /// Bars the `candidates` whose uplinks have fallen far more than the others' from the best that was noted, but for
    /// those that are `done`.
    pub fn bar_collapsed(&mut self, cx: &Context, candidates: &Candidates, staff: &Candidates, done: &[Seat]) {
        let speed = |uplink: BytesPerSecond| f64::from(uplink.0.max(1));
        let share = |&(seat, uplink): &(Seat, _)| (speed(uplink) / speed(self.best[&seat]), seat);
        let mut shares: Vec<(f64, Seat)> = candidates.iter().map(share).collect();
        shares.sort_by(|a, b| a.0.total_cmp(&b.0));
        let Some(&(usual, _)) = shares.get(shares.len() / 2) else { return };
        shares.retain(|(share, seat)| {
            share * COLLAPSE < usual && !self.barred.contains_key(seat) && !done.contains(seat)
        });
        // A fast uplink reads far slower while its receivers are slow, and is still the best that there is.
        let mut uplinks = Vec::from_iter(candidates.iter().map(|&(_, uplink)| uplink));
        uplinks.sort_unstable();
        let median = uplinks[uplinks.len() / 2];
        shares.retain(|&(_, seat)| candidates.iter().any(|&(it, uplink)| it == seat && uplink < median));
        let suspects: Vec<Seat> = shares.into_iter().map(|(_, seat)| seat).collect();
        // Where links falter one after another, the cause is shared.
        let room = candidates.len().div_ceil(3).saturating_sub(self.barred.len());
        let collapsed = self.beyond_doubt(cx, Failing::Collapsed, &suspects, staff);
        self.barred.extend(collapsed.into_iter().take(room).map(|seat| (seat, Failing::Collapsed)));
    }

    /// Takes these for all who seem to have a failing now, and gives those who have seemed so for long enough.
    fn beyond_doubt(&mut self, cx: &Context, failing: Failing, suspects: &[Seat], staff: &Candidates) -> Vec<Seat> {
        self.suspected.retain(|(other, seat), _| *other != failing || suspects.contains(seat));
        let doubt = self.doubt(cx, failing, staff);
        let lasts = |&seat: &Seat| cx.now - *self.suspected.entry((failing, seat)).or_insert(cx.now) >= doubt;
        suspects.iter().copied().filter(lasts).collect()
    }

    /// How long an owner must seem slow, where the chunks are dealt among `staff`.
    fn doubt(&self, cx: &Context, failing: Failing, staff: &Candidates) -> Duration {
        let mut uplinks: Vec<_> = staff.iter().map(|(_, uplink)| *uplink).filter(|uplink| uplink.0 > 0).collect();
        uplinks.sort_unstable();
        let bytes = DOUBT_CHUNKS * cx.charter.chunk_bytes(Stage::Contribution);
        let is_heavy = cx.is_heavy();
        let is_lag = is_heavy && failing == Failing::Stuck;
        let bytes =
            bytes.max(if is_lag { cx.charter.bytes(Stage::Contribution) / DOUBT_CONTRIBUTION_PARTS } else { 0 });
        // A machine that is short of processor stalls for a second now and then.
        let least = if is_heavy { DOUBT_WAIVED } else { Duration::ZERO };
        let time = uplinks.get(uplinks.len() / 2).map(|median| median.time_for(bytes)).unwrap_or_default();
        // Some owner is always the slowest, and each one less leaves fewer connections to carry the same bytes.
        let thinned = 2 * self.barred.len() >= staff.len();
        time.saturating_sub(DOUBT_WAIVED).clamp(least, MAX_DOUBT) * if thinned { 3 } else { 1 }
    }
}
