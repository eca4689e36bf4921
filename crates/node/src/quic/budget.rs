//! One sending rate for all of a peer's connections, set by the queue that stands in its home's router.
//!
//! Every packet passes that queue, so it is no longer than the least delay that any packet of a round has met, on any
//! connection. The rate rises while that is under [`TARGET_QUEUE`], and falls while it is over. So the line is kept full
//! and its queue short, a flow that fills the queue is given way to, and a packet lost at random changes nothing.
//! journal/quic.md has the measurements, and the designs that lost.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tracing::trace;

use super::losses::Losses;

/// Below the shortest queue that a router is likely to have, and above the noise in the least of many round trips.
const TARGET_QUEUE: Duration = Duration::from_millis(6);
/// A round trip is taken to include so many of this machine's late wake-ups, of at most this much.
const LATE_WAKES: u32 = 3;
const MAX_LATENESS: Duration = Duration::from_millis(10);
/// A round lasts this long at least, and until a packet that was sent [`ROUND_LEAD`] into it has been acknowledged.
const SHORTEST_ROUND: Duration = Duration::from_millis(100);
const ROUND_LEAD: Duration = Duration::from_millis(40);

const FIRST_BYTES_PER_S: f64 = 2.5e6;
const LEAST_BYTES_PER_S: f64 = 16e3;
const PACKET_BYTES: f64 = 1500.0;

/// The rate grows by this much after one round with no queue, and by twice as much after each further one.
const FIRST_STEP: f64 = 0.02;
const LONGEST_STEP: f64 = 0.5;
/// No step is so long that it would add more than this to the queue, or twice this until the line's speed is first found.
const STEP_QUEUE: Duration = Duration::from_millis(14);
/// No round keeps less of the rate than this, for delay or for loss.
const DEEPEST_CUT: f64 = 0.7;
/// A queue that somebody else fills is given way to down to this share of the line, and to half of it if it overflows.
const KEPT_SHARE: f64 = 0.5;
/// With each round that meets no queue, so much is still believed of what the line once carried.
const LINE_DECAY: f64 = 0.97;
/// While a queue stands, the peer now and then pauses for a round, to see whose it is.
const FIRST_PAUSE_AFTER: Duration = Duration::from_secs(2);
const PAUSE_EVERY: Duration = Duration::from_secs(10);
/// That round is longer, so that the queue has time to drain.
const PAUSE_LEAD: Duration = Duration::from_millis(200);
/// The rate grows only while it is less than this many times what has been carried.
const HEADROOM: f64 = 2.0;
/// More than this is not lost at random: the line is policed, or its queue is shorter than the target.
pub(super) const HEAVY_LOSS: f64 = 0.12;
/// Fewer lost packets than this may be bad luck, whatever their share.
const HEAVY_LOSS_PACKETS: u64 = 8;
/// An overflow may have been in its receivers' routers. It is forgotten once so many times as many are being sent to.
const WIDER: usize = 3;
/// A connection that has sent nothing for this long, in round trips and at least, has stalled and gives up its share.
const STALLED_AFTER: (u32, Duration) = (2, Duration::from_millis(200));

#[derive(Debug)]
pub(super) struct Budget {
    bytes_per_s: f64,
    /// The most that a round has lately carried.
    line_bytes_per_s: f64,
    pause_due: Option<Instant>,
    /// During a pause, what was carried just before.
    paused_at_bytes_per_s: Option<f64>,
    losses: Losses,
    overflow: Option<Overflow>,
    step: f64,
    lateness: Duration,
    has_filled_line: bool,
    /// Whether the last round was busy. What a round sees acknowledged was mostly sent in that one.
    was_busy: bool,
    /// The connections that have bulk to send, and when each will count as stalled.
    senders: FxHashMap<u64, Instant>,
    /// How many they were when this round began.
    senders_before: usize,
    /// The rate that each connection's bytes in flight stand for, and when it will count as stalled.
    uses: FxHashMap<u64, (f64, Instant)>,
    used_bytes_per_s: f64,
    round: Option<Round>,
}

#[derive(Debug)]
struct Round {
    began: Instant,
    /// The least of any packet.
    queue: Duration,
    /// And of those that were sent at this round's rate.
    fresh_queue: Duration,
    acked_bytes: u64,
    /// Each byte's round trip with no queue, added up.
    byte_seconds: f64,
    lost_bytes: u64,
    lost_packets: u64,
    /// Whether a connection has had to wait for its share.
    is_limited: bool,
    /// Or for its own window.
    is_busy: bool,
    has_overflowed: bool,
}

/// When the router's queue last overflowed, at what rate, and how many connections had bulk to send.
#[derive(Clone, Copy, Debug)]
struct Overflow {
    at: Instant,
    bytes_per_s: f64,
    senders: usize,
}

/// A packet that has been acknowledged.
pub(super) struct Ack {
    pub sent: Instant,
    pub bytes: u64,
    /// The round trip that it would have had with no queue on its way out.
    pub base: Duration,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            bytes_per_s: FIRST_BYTES_PER_S,
            line_bytes_per_s: 0.0,
            pause_due: None,
            paused_at_bytes_per_s: None,
            losses: Losses::default(),
            overflow: None,
            step: LONGEST_STEP,
            lateness: Duration::ZERO,
            has_filled_line: false,
            was_busy: false,
            senders: FxHashMap::default(),
            senders_before: 0,
            uses: FxHashMap::default(),
            used_bytes_per_s: 0.0,
            round: None,
        }
    }
}

impl Budget {
    /// How much a connection with this round trip may have on its way: an equal share, or what it has and a share of
    /// what is unused. Windows set the pace too, so if each were offered all that is unused, they would send a burst.
    pub(super) fn window(&self, connection: u64, base: Duration) -> u64 {
        if self.paused_at_bytes_per_s.is_some() {
            return 0;
        }
        let (own, senders) =
            (self.uses.get(&connection).map_or(0.0, |(own, _)| *own), self.senders.len().max(1) as f64);
        let share = (self.bytes_per_s / senders).max(own + (self.bytes_per_s - self.used_bytes_per_s) / senders);
        (share * (base + self.target()).as_secs_f64()) as u64
    }

    /// A connection now has so many bytes on their way.
    pub(super) fn on_flight(&mut self, now: Instant, connection: u64, bytes: u64, base: Duration) {
        let bytes_per_s = bytes as f64 / (base + self.target()).as_secs_f64();
        let before = self.uses.insert(connection, (bytes_per_s, stalled_at(now, base)));
        self.used_bytes_per_s += bytes_per_s - before.map_or(0.0, |(before, _)| before);
    }

    pub(super) fn on_bulk(&mut self, now: Instant, connection: u64, round_trip: Duration) {
        self.senders.insert(connection, stalled_at(now, round_trip));
    }

    pub(super) fn is_sender(&self, connection: u64) -> bool {
        self.senders.contains_key(&connection)
    }

    pub(super) fn on_idle(&mut self, connection: u64) {
        self.senders.remove(&connection);
    }

    /// A connection has more to send than it may, by its share or else by its own window.
    pub(super) fn on_limited(&mut self, by_share: bool) {
        if let Some(round) = &mut self.round {
            (round.is_busy, round.is_limited) = (true, round.is_limited || by_share);
        }
    }

    /// One or more packets have been lost, of which the last was sent then.
    pub(super) fn on_gap(&mut self, sent: Instant) {
        let is_news = self.overflow.is_none_or(|overflow| sent > overflow.at);
        if self.losses.is_overflow(sent, self.target()) && is_news {
            self.round.iter_mut().for_each(|round| round.has_overflowed = true);
        }
    }

    pub(super) fn on_loss(&mut self, bytes: u64) {
        if let Some(round) = &mut self.round {
            round.lost_bytes += bytes;
            round.lost_packets += 1;
        }
    }

    pub(super) fn on_ack(&mut self, now: Instant, Ack { sent, bytes, base }: Ack) {
        let round = self.round.get_or_insert_with(|| Round::begin(now));
        let queue = (now - sent).saturating_sub(base);
        self.losses.on_ack(sent, queue);
        round.queue = round.queue.min(queue);
        if sent >= round.began {
            round.fresh_queue = round.fresh_queue.min(queue);
        }
        round.acked_bytes += bytes;
        round.byte_seconds += bytes as f64 * base.as_secs_f64();
        // A near receiver must not end the round before the far ones have been heard from.
        let is_far = base.as_secs_f64() >= 0.9 * round.base_s();
        let lead = if self.paused_at_bytes_per_s.is_some() { PAUSE_LEAD } else { ROUND_LEAD };
        if is_far && now >= round.began + SHORTEST_ROUND && sent >= round.began + lead {
            let round = std::mem::replace(round, Round::begin(now));
            self.senders.retain(|_, stalled_at| *stalled_at > now);
            self.uses.retain(|_, (_, stalled_at)| *stalled_at > now);
            self.used_bytes_per_s = self.uses.values().map(|(bytes_per_s, _)| bytes_per_s).sum();
            self.adjust(now, &round);
            self.senders_before = self.senders.len();
        }
    }

    /// The network's thread has woken this late.
    pub(super) fn on_wake(&mut self, late: Duration) {
        self.lateness = (15 * self.lateness + late.min(MAX_LATENESS)) / 16;
    }

    /// A busy machine delays packets where there is no queue, and so does a slow line if two are sent together.
    fn target(&self) -> Duration {
        TARGET_QUEUE + LATE_WAKES * self.lateness + Duration::from_secs_f64(2.0 * PACKET_BYTES / self.bytes_per_s)
    }

    fn adjust(&mut self, now: Instant, round: &Round) {
        let carried = round.acked_bytes as f64 / (now - round.began).as_secs_f64();
        let stands = round.queue > self.target();
        let is_loaded = std::mem::replace(&mut self.was_busy, round.is_busy) && round.is_busy;
        if let Some(before) = self.paused_at_bytes_per_s.take() {
            if !stands {
                // The queue was this peer's own, so the line has become slower.
                (self.bytes_per_s, self.line_bytes_per_s) = (before, before);
            }
        } else if !is_loaded && carried < self.bytes_per_s / (3.0 * HEADROOM) {
            // Heartbeats say nothing of the line, so the rate is kept through a rest.
            self.pause_due = None;
        } else {
            self.line_bytes_per_s = self.line_bytes_per_s.max(carried);
            let growth = self.growth(now, round, carried);
            self.bytes_per_s *= growth;
            self.has_filled_line |= growth < 1.0;
            if self.is_empty(round) && growth > 1.0 {
                self.step = LONGEST_STEP.min(2.0 * self.step);
                self.line_bytes_per_s = carried.max(LINE_DECAY * self.line_bytes_per_s);
            } else if self.has_filled_line && (growth < 1.0 || !self.is_empty(round)) {
                self.step = FIRST_STEP;
            }
            if stands && now >= *self.pause_due.get_or_insert(now + FIRST_PAUSE_AFTER) {
                (self.paused_at_bytes_per_s, self.pause_due) = (Some(carried), Some(now + PAUSE_EVERY));
            }
        }
        self.pause_due.take_if(|_| round.queue < 2 * TARGET_QUEUE || !stands);
        self.bytes_per_s = self.bytes_per_s.max(LEAST_BYTES_PER_S);
        trace!(rate = self.bytes_per_s, carried, ?round.queue, round.lost_packets, senders = self.senders.len());
    }

    fn is_empty(&self, round: &Round) -> bool {
        round.fresh_queue < self.target() / 3
    }

    /// What to multiply the rate by, after a round under load.
    fn growth(&mut self, now: Instant, round: &Round, carried: f64) -> f64 {
        let (rate, target) = (self.bytes_per_s, self.target());
        let base_s = round.base_s().max(1e-3);
        let has_its_share = carried >= KEPT_SHARE * self.line_bytes_per_s;
        self.overflow.take_if(|it| self.losses.are_random() || self.senders.len() >= WIDER * it.senders);
        if round.has_heavy_loss() {
            return DEEPEST_CUT;
        }
        if round.has_overflowed && 2.0 * carried >= KEPT_SHARE * self.line_bytes_per_s {
            self.overflow = Some(Overflow {
                at: now,
                bytes_per_s: rate,
                senders: self.senders.len().min(self.senders_before).max(1),
            });
            return DEEPEST_CUT;
        }
        // Half of the change that would bring the queue to its target, since the round saw some of the last rate too.
        let correction = ((base_s + target.as_secs_f64()) / (base_s + round.queue.as_secs_f64())).sqrt();
        if round.queue > target {
            return match (has_its_share, round.is_limited) {
                (true, _) => correction.max(DEEPEST_CUT),
                (false, true) => 1.0 + 2.0 * FIRST_STEP,
                (false, false) => 1.0,
            };
        }
        if !round.is_limited || round.fresh_queue > target || rate > HEADROOM * self.line_bytes_per_s {
            return 1.0;
        }
        let step_queue = if self.has_filled_line { STEP_QUEUE } else { 2 * STEP_QUEUE };
        let (onwards, half_way_back) =
            (self.step.min(step_queue.as_secs_f64() / base_s), (self.line_bytes_per_s / rate - 1.0) / 2.0);
        let step = if self.is_empty(round) { onwards.max(half_way_back).min(LONGEST_STEP) } else { 0.0 };
        let ceiling = self.overflow.map_or(f64::INFINITY, |overflow| overflow.ceiling(now, base_s));
        correction.clamp(1.0 + step, 1.0 + LONGEST_STEP).min(ceiling / rate).max(1.0)
    }
}

fn stalled_at(now: Instant, round_trip: Duration) -> Instant {
    now + (STALLED_AFTER.0 * round_trip).max(STALLED_AFTER.1)
}

impl Overflow {
    /// The rate that one flow of TCP's Cubic would be back at (RFC 9438).
    fn ceiling(self, now: Instant, round_trip_s: f64) -> f64 {
        let (since_s, packet_per_s) = ((now - self.at).as_secs_f64(), PACKET_BYTES / round_trip_s);
        let regained_after_s = (self.bytes_per_s * (1.0 - DEEPEST_CUT) / (0.4 * packet_per_s)).cbrt();
        let cubic = self.bytes_per_s + 0.4 * packet_per_s * (since_s - regained_after_s).powi(3);
        cubic.max(self.bytes_per_s * DEEPEST_CUT + 0.5 * packet_per_s * since_s / round_trip_s)
    }
}

impl Round {
    fn begin(began: Instant) -> Self {
        let (acked_bytes, byte_seconds, lost_bytes, lost_packets, is_limited, is_busy, has_overflowed) =
            Default::default();
        Self {
            began,
            queue: Duration::MAX,
            fresh_queue: Duration::MAX,
            acked_bytes,
            byte_seconds,
            lost_bytes,
            lost_packets,
            is_limited,
            is_busy,
            has_overflowed,
        }
    }

    /// The mean round trip with no queue.
    fn base_s(&self) -> f64 {
        self.byte_seconds / self.acked_bytes.max(1) as f64
    }

    fn has_heavy_loss(&self) -> bool {
        self.lost_packets >= HEAVY_LOSS_PACKETS
            && self.lost_bytes as f64 > HEAVY_LOSS * (self.lost_bytes + self.acked_bytes) as f64
    }
}
