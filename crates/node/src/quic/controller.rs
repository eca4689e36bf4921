//! One connection's congestion controller: the lesser of its share of the [`Budget`], and a window of its own.
//!
//! The budget looks after this peer's uplink. The window is for a narrow place further on, such as the receiver's
//! downlink. It shrinks as TCP's does, but only for losses that come with a queue or in numbers.

use std::any::Any;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use noq::PathId;
use noq::congestion::{Controller, ControllerFactory, ControllerMetrics};
use noq_proto::RttEstimator;

use super::FIRST_ROUND_TRIP;
use super::budget::{Ack, Budget, HEAVY_LOSS};
use super::stamps::{Stamps, WayOut};

/// The budget knows the uplink already, so a new connection need not begin with TCP's ten packets.
const FIRST_WINDOW_BYTES: u64 = 128 << 10;
/// No window is smaller, as in TCP.
const LEAST_PACKETS: u64 = 2;
/// A packet that is not soon followed by another waits for its acknowledgement, which without stamps looks like a queue.
/// An idle connection has twice this pace. It saves up 10 ms of that, so thirty that begin together send no great burst.
const LEAST_PACKETS_PER_S: u64 = 100;
/// Packets go one by one until the handshake is surely over. noq cuts a batch's packets to the size of its first, and
/// panics if that is one of the handshake's and the next does not fit.
const UNBATCHED_BYTES: u64 = 16 << 10;
/// A loss is taken for congestion if the round trip is this much longer than with no queue.
const LONG_QUEUE: Duration = Duration::from_millis(40);
/// That takes a longer queue for so long after a loss that met none, since most of the path's losses are then random.
const LOSSY_PATH: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(60));
const CUT: f64 = 0.7;
/// A window doubles in a round trip, or grows by this much of itself if it is near what the path can take.
const REGROWTH: f64 = 1.0 / 16.0;
/// The share that is lost is averaged over about this many packets.
const LOSS_MEMORY_PACKETS: f64 = 128.0;
/// The least round trip is that of this period and the last, so that a longer route is not taken for a queue for ever.
const BASE_PERIOD: Duration = Duration::from_secs(60);
/// Links that gather packets, or ask for room first, hold a full one longer than a short one, which is no queue.
/// Up to this much of the difference is put down to that.
const MAX_BULK_DELAY: Duration = Duration::from_millis(8);
/// A queue on the way back is believed over about this many packets, lest one late wake-up release a burst.
const QUEUE_BACK_PACKETS: u32 = 16;
const WAKE_EVERY: Duration = Duration::from_millis(50);
/// tokio rounds a deadline up twice.
const TIMER_GRAIN: Duration = Duration::from_millis(2);

/// Makes the controllers of one peer.
pub(super) struct Controllers {
    budget: Arc<Mutex<Budget>>,
    stamps: Arc<Stamps>,
    made: AtomicU64,
}

impl Controllers {
    /// Starts a task that tells their budget how busy the machine is.
    pub(super) fn start(stamps: Arc<Stamps>) -> Arc<Self> {
        let budget = Arc::<Mutex<Budget>>::default();
        let watched = Arc::downgrade(&budget);
        tokio::spawn(async move {
            while let Some(budget) = watched.upgrade() {
                let due = tokio::time::Instant::now() + WAKE_EVERY;
                tokio::time::sleep_until(due).await;
                lock(&budget).on_wake(due.elapsed().saturating_sub(TIMER_GRAIN));
            }
        });
        Arc::new(Self { budget, stamps, made: AtomicU64::new(0) })
    }
}

/// Tells a connection's controller whose stamps to read. The library makes it without saying where the connection leads.
pub(super) fn introduce(connection: &noq::Connection) {
    let address = connection.path(PathId::ZERO).and_then(|path| path.remote_address().ok());
    let sharer = connection.congestion_state(PathId::ZERO).and_then(|copy| copy.into_any().downcast::<Sharer>().ok());
    if let Some((address, sharer)) = address.zip(sharer) {
        *lock(&sharer.way_out) = Some(sharer.stamps.way_to(address));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds this")
}

impl ControllerFactory for Controllers {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Sharer {
            budget: self.budget.clone(),
            stamps: self.stamps.clone(),
            way_out: Arc::default(),
            has_stamps: false,
            queue_back: Duration::ZERO,
            id: self.made.fetch_add(1, Relaxed),
            mtu: mtu.into(),
            own_window: FIRST_WINDOW_BYTES as f64,
            cut_at: None,
            was_unwarned: false,
            lossy_until: now,
            in_flight: 0,
            acked_bytes: 0,
            least: [Least::NONE; 2],
            period_began: now,
            round_trip: FIRST_ROUND_TRIP,
            loss: 0.0,
        })
    }
}

#[derive(Clone, Debug)]
struct Sharer {
    budget: Arc<Mutex<Budget>>,
    stamps: Arc<Stamps>,
    way_out: Arc<Mutex<Option<WayOut>>>,
    has_stamps: bool,
    /// What acknowledgements are held up by on their way here. It falls at once, and rises over a few of them.
    queue_back: Duration,
    id: u64,
    mtu: u64,
    own_window: f64,
    cut_at: Option<Instant>,
    /// Whether that cut came with no long queue to warn of it.
    was_unwarned: bool,
    lossy_until: Instant,
    in_flight: u64,
    acked_bytes: u64,
    /// In this period, and in the last.
    least: [Least; 2],
    period_began: Instant,
    /// The lesser of the latest and the smoothed one, so that neither one late packet nor an old queue counts.
    round_trip: Duration,
    loss: f64,
}

/// The least round trips in some time.
#[derive(Clone, Copy, Debug)]
struct Least {
    of_any: Option<Duration>,
    of_full: Option<Duration>,
}

impl Least {
    const NONE: Self = Self { of_any: None, of_full: None };

    fn lower(&mut self, took: Duration, took_if_full: Option<Duration>) {
        self.of_any = self.of_any.into_iter().chain([took]).min();
        self.of_full = self.of_full.into_iter().chain(took_if_full).min();
    }
}

impl Sharer {
    fn budget(&self) -> MutexGuard<'_, Budget> {
        lock(&self.budget)
    }

    /// A short packet's round trip with no queue.
    fn short_base(&self) -> Duration {
        self.least.iter().filter_map(|least| least.of_any).min().unwrap_or(FIRST_ROUND_TRIP)
    }

    /// And a full packet's.
    fn base(&self) -> Duration {
        let (short, full) = (self.short_base(), self.least.iter().filter_map(|least| least.of_full).min());
        full.map_or(short, |full| full.min(short + MAX_BULK_DELAY))
    }

    /// And with the queue on the way back, which a window must cover and which is none of the sender's doing.
    fn span(&self) -> Duration {
        self.base() + self.queue_back
    }

    fn share(&self) -> u64 {
        self.budget().window(self.id, self.span())
    }

    fn set_in_flight(&mut self, now: Instant, bytes: u64) {
        self.in_flight = bytes;
        self.budget().on_flight(now, self.id, bytes, self.span());
    }

    fn queue(&self) -> Duration {
        self.round_trip.saturating_sub(self.span())
    }

    fn least_window(&self) -> u64 {
        LEAST_PACKETS * self.mtu
    }

    fn grow(&mut self, acked_bytes: u64) {
        let a_packet = self.mtu as f64 / self.own_window;
        let growth = match self.queue() {
            queue if queue > LONG_QUEUE => a_packet,
            queue if queue > LONG_QUEUE / 2 || self.was_unwarned => a_packet.max(REGROWTH),
            _ => 1.0,
        };
        self.own_window += growth * acked_bytes as f64;
    }
}

impl Controller for Sharer {
    fn on_sent(&mut self, now: Instant, bytes: u64, _: u64) {
        // Acknowledgements and heartbeats fill no packet.
        if bytes >= self.mtu {
            self.set_in_flight(now, self.in_flight + bytes);
            if self.in_flight >= self.least_window() {
                self.budget().on_bulk(now, self.id, self.round_trip);
            }
        }
    }

    fn on_cwnd_limited(&mut self) {
        let by_share = self.share() <= self.own_window as u64;
        self.budget().on_limited(by_share);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: u64, _: bool, rtt: &RttEstimator) {
        if now >= self.period_began + BASE_PERIOD {
            (self.least, self.period_began) = ([Least::NONE, self.least[0]], now);
        }
        let (took, is_full) = (now - sent, 4 * bytes > 3 * self.mtu);
        self.acked_bytes += bytes;
        let short_base = self.short_base();
        let queue_out = lock(&self.way_out).as_mut().and_then(|way| way.queue(sent, short_base));
        let back = queue_out.map_or(Duration::ZERO, |out| took.saturating_sub(short_base + out));
        self.has_stamps = queue_out.is_some();
        self.queue_back = back.min(self.queue_back + back.saturating_sub(self.queue_back) / QUEUE_BACK_PACKETS);
        self.least[0].lower(took, is_full.then_some(took - back));
        self.round_trip = took.min(rtt.get());
        self.loss -= self.loss / LOSS_MEMORY_PACKETS;
        if 2.0 * self.in_flight as f64 > self.own_window {
            self.grow(bytes);
        }
        let base = back + if is_full { self.base() } else { self.short_base() };
        self.budget().on_ack(now, Ack { sent, bytes, base });
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, has_nothing_to_send: bool, _: Option<u64>) {
        self.set_in_flight(now, in_flight);
        if has_nothing_to_send {
            self.budget().on_idle(self.id);
        } else if 2 * in_flight >= self.window() {
            // Its pace follows from its window, and where timers are late that holds it back before the window is full.
            self.on_cwnd_limited();
        }
    }

    fn on_packet_lost(&mut self, bytes: u16, _: u64, _: Instant) {
        self.loss += (1.0 - self.loss) / LOSS_MEMORY_PACKETS;
        self.budget().on_loss(bytes.into());
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, _: bool, is_marked: bool, _: u64, _: u64) {
        self.budget().on_gap(sent);
        let is_news = self.cut_at.is_none_or(|cut_at| sent > cut_at);
        if self.queue() < LONG_QUEUE / 2 {
            self.lossy_until = now + LOSSY_PATH.1;
        }
        let met_queue = self.queue() > if now < self.lossy_until { LOSSY_PATH.0 } else { LONG_QUEUE };
        if is_news && (is_marked || self.loss > HEAVY_LOSS || met_queue) {
            self.own_window = (CUT * self.window() as f64).max(self.least_window() as f64);
            (self.cut_at, self.was_unwarned) = (Some(now), !met_queue);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu.into();
    }

    fn window(&self) -> u64 {
        // A connection that carries only messages is not held back by the others' bulk.
        let least = self.least_window() * if self.budget().is_sender(self.id) { 1 } else { 2 };
        self.share().min(self.own_window as u64).max(least)
    }

    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = self.window();
        let least_pace = LEAST_PACKETS_PER_S * self.mtu;
        let is_idle = self.in_flight < self.least_window() && !self.budget().is_sender(self.id);
        let is_slow =
            !self.has_stamps && (metrics.congestion_window as f64) < least_pace as f64 * self.round_trip.as_secs_f64();
        metrics.pacing_rate = (is_idle || is_slow).then_some(if is_idle { 2 * least_pace } else { least_pace });
        metrics.send_quantum = (self.acked_bytes < UNBATCHED_BYTES).then_some(self.mtu);
        metrics
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
