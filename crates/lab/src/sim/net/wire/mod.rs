//! Bytes on their way: streams that share their sender's uplink and their receiver's downlink.
//!
//! Each direction of a link is a router with one first-in, first-out queue. While that is full, streams take turns at
//! it a segment at a time, so they share the link fairly and a small message waits about as long as the queue is deep.

use std::collections::VecDeque;
use std::time::Duration;

use slotmap::SlotMap;

use super::paths::Paths;
use crate::home_router::{BUFFER, PACKET_BYTES, QUIET_BYTES, REFILL};
use crate::report::PeerLoad;
use crate::scenario::Link;
use crate::sim::agenda::Agenda;

/// How much a router holds, in time at the link's speed: what the emulated one does on average.
const QUEUE: Duration = BUFFER.saturating_sub(REFILL.checked_div(2).unwrap());
/// A segment is about this long on the slower of its two links: short enough to be fair, long enough to be few.
const SEGMENT_S: f64 = 0.01;
const SEGMENT_BYTES_MIN: f64 = 8_192.0;
const SEGMENT_BYTES_MAX: f64 = 131_072.0;
/// The speed of a link that the scenario does not limit.
const UNLIMITED_MBIT: f64 = 10_000.0;
/// What even two peers on one machine are apart.
const LATENCY_MIN: Duration = Duration::from_micros(50);
/// A segment that finds its downlink idle and is through in less than this saves the agenda an entry.
const INSTANT: Duration = Duration::from_micros(100);

slotmap::new_key_type! {
    /// One direction of a connection.
    pub struct StreamId;
}

/// What comes out of a stream.
pub enum Arrival<F> {
    /// A whole frame.
    Frame(F),
    /// Some bytes of the next one.
    Part,
}

/// One direction of a link.
#[derive(Default)]
struct Router {
    bytes_per_s: f64,
    /// When the last byte now queued will have left.
    free_at: Duration,
    /// Streams that wait for room in the queue. A turn is on the agenda whenever there are any.
    waiting: VecDeque<StreamId>,
}

impl Router {
    fn room_at(&self) -> Duration {
        self.free_at.saturating_sub(QUEUE)
    }

    /// Queues bytes, and says when they are through.
    fn queue(&mut self, now: Duration, bytes: u64) -> Duration {
        self.free_at = self.free_at.max(now) + Duration::from_nanos((bytes as f64 * 1e9 / self.bytes_per_s) as u64);
        self.free_at
    }
}

#[derive(Clone, Copy)]
enum Way {
    Up,
    Down,
}

#[derive(Default)]
struct Port {
    routers: [Router; 2],
    latency: Duration,
    sent_bytes: u64,
    load: PeerLoad,
}

/// A run of bytes, of which the first so many have passed each point on the way.
struct Stream<F> {
    /// The sender and the receiver, indexed by [`Way`].
    ports: [usize; 2],
    /// Frames that have not come out, each with the offset of its end.
    frames: VecDeque<(u64, F)>,
    written: u64,
    /// Into the uplink's queue.
    sent: u64,
    /// At the downlink.
    arrived: u64,
    /// Into the downlink's queue.
    admitted: u64,
    delivered: u64,
    /// Whether it is in line at either router.
    waiting: [bool; 2],
    stalled: bool,
    severed: bool,
}

enum Due {
    Turn(u32, Way),
    Arrive(StreamId, u64),
    Deliver(StreamId, u64),
}

/// Every link and stream. `F` is a frame: something that is written and comes out whole.
pub struct Wire<F> {
    ports: Vec<Port>,
    paths: Paths,
    streams: SlotMap<StreamId, Stream<F>>,
    /// Streams that have bytes to send and no path.
    stalled: Vec<StreamId>,
    agenda: Agenda<Due>,
    arrivals: VecDeque<(StreamId, Arrival<F>)>,
}

impl<F> Wire<F> {
    pub fn new(links: &[Link]) -> Self {
        let mut wire = Self {
            ports: links.iter().map(|_| Port::default()).collect(),
            paths: Paths::new(links.len()),
            streams: SlotMap::with_key(),
            stalled: Vec::new(),
            agenda: Agenda::default(),
            arrivals: VecDeque::new(),
        };
        for (port, link) in links.iter().enumerate() {
            wire.ports[port].latency = Duration::from_secs_f64(link.latency_ms / 1e3).max(LATENCY_MIN);
            wire.throttle(port, link);
        }
        wire
    }

    /// Changes a link's speeds.
    pub fn throttle(&mut self, port: usize, link: &Link) {
        for (router, mbit) in self.ports[port].routers.iter_mut().zip([link.up_mbit, link.down_mbit]) {
            router.bytes_per_s = mbit.unwrap_or(UNLIMITED_MBIT) * 1e6 / 8.0;
        }
    }

    pub fn paths(&self) -> &Paths {
        &self.paths
    }

    /// Changes who can reach whom. Bytes that were held up go on if they now can.
    pub fn reroute(&mut self, now: Duration, change: impl FnOnce(&mut Paths)) {
        change(&mut self.paths);
        for id in std::mem::take(&mut self.stalled) {
            if let Some(stream) = self.streams.get_mut(id) {
                stream.stalled = false;
                self.advance(now, id, Way::Down);
                self.advance(now, id, Way::Up);
            }
        }
    }

    /// How long a small packet sent now would take.
    pub fn delay(&self, now: Duration, from: usize, to: usize) -> Duration {
        let queued = |port: usize, way: Way| self.router(port, way).free_at.saturating_sub(now);
        self.ports[from].latency + self.ports[to].latency + queued(from, Way::Up) + queued(to, Way::Down)
    }

    /// Takes the time for bytes that belong to no stream from both links.
    pub fn charge(&mut self, now: Duration, from: usize, to: usize, bytes: u64) {
        self.ports[from].sent_bytes += bytes;
        [from, to].into_iter().for_each(|port| self.ports[port].load.bytes += bytes);
        self.ports[from].routers[Way::Up as usize].queue(now, bytes);
        self.ports[to].routers[Way::Down as usize].queue(now, bytes);
    }

    pub fn sent_bytes(&self, port: usize) -> u64 {
        self.ports[port].sent_bytes
    }

    /// What has been written to or for a port. Its owner adds what the wire cannot know.
    pub fn load(&mut self, port: usize) -> &mut PeerLoad {
        &mut self.ports[port].load
    }

    /// Notes that so many of the bytes written to a stream are a chunk's values.
    pub fn count_tensor(&mut self, id: StreamId, bytes: u64) {
        self.streams[id].ports.into_iter().for_each(|port| self.ports[port].load.tensor_bytes += bytes);
    }

    pub fn open(&mut self, from: usize, to: usize) -> StreamId {
        self.streams.insert(Stream {
            ports: [from, to],
            frames: VecDeque::new(),
            written: 0,
            sent: 0,
            arrived: 0,
            admitted: 0,
            delivered: 0,
            waiting: [false; 2],
            stalled: false,
            severed: false,
        })
    }

    pub fn write(&mut self, now: Duration, id: StreamId, bytes: u64, frame: F) {
        let stream = &mut self.streams[id];
        stream.ports.into_iter().for_each(|port| self.ports[port].load.bytes += bytes);
        stream.written += bytes.max(1);
        stream.frames.push_back((stream.written, frame));
        self.advance(now, id, Way::Up);
    }

    /// Drops the frames that are not whole once `last_bytes` more have left the sender.
    pub fn truncate(&mut self, id: StreamId, last_bytes: u64) {
        let stream = &mut self.streams[id];
        stream.written = stream.written.min(stream.sent + last_bytes);
        stream.frames.truncate(stream.frames.partition_point(|(end, _)| *end <= stream.written));
    }

    /// How much has been written and has not left the sender.
    pub fn unsent_bytes(&self, id: StreamId) -> u64 {
        self.streams[id].written - self.streams[id].sent
    }

    /// Makes a stream silent for good.
    pub fn sever(&mut self, id: StreamId) {
        self.streams[id].severed = true;
    }

    pub fn remove(&mut self, id: StreamId) {
        self.streams.remove(id);
    }

    pub fn next_at(&self) -> Duration {
        self.agenda.next_at()
    }

    /// Does the one thing that is due at [`next_at`](Self::next_at), which is `now`.
    pub fn step(&mut self, now: Duration) {
        match self.agenda.pop() {
            Some(Due::Turn(port, way)) => self.take_turns(now, port as usize, way),
            Some(Due::Arrive(id, offset)) => {
                if let Some(stream) = self.streams.get_mut(id) {
                    stream.arrived = offset;
                    self.advance(now, id, Way::Down);
                }
            }
            Some(Due::Deliver(id, offset)) => self.deliver(id, offset),
            None => {}
        }
    }

    pub fn poll(&mut self) -> Option<(StreamId, Arrival<F>)> {
        self.arrivals.pop_front()
    }

    fn router(&self, port: usize, way: Way) -> &Router {
        &self.ports[port].routers[way as usize]
    }

    /// Moves a stream's bytes into one of its routers while that has room, and then puts it in line.
    fn advance(&mut self, now: Duration, id: StreamId, way: Way) {
        while !self.streams[id].waiting[way as usize] {
            let Some(bytes) = self.next_segment(id, way) else { return };
            let stream = &self.streams[id];
            let quiet = bytes <= PACKET_BYTES as u64 && stream.sent - stream.delivered < QUIET_BYTES as u64;
            let port = stream.ports[way as usize];
            let router = &mut self.ports[port].routers[way as usize];
            if quiet || (router.waiting.is_empty() && router.room_at() <= now) {
                self.pass(now, id, way, bytes);
                continue;
            }
            if router.waiting.is_empty() {
                self.agenda.add(router.room_at(), Due::Turn(port as u32, way));
            }
            router.waiting.push_back(id);
            self.streams[id].waiting[way as usize] = true;
        }
    }

    fn take_turns(&mut self, now: Duration, port: usize, way: Way) {
        while let Some(&id) = self.router(port, way).waiting.front() {
            if self.router(port, way).room_at() > now {
                return self.agenda.add(self.router(port, way).room_at(), Due::Turn(port as u32, way));
            }
            self.ports[port].routers[way as usize].waiting.pop_front();
            if !self.streams.contains_key(id) {
                continue;
            }
            if let Some(bytes) = self.next_segment(id, way) {
                self.pass(now, id, way, bytes);
            }
            if self.next_segment(id, way).is_some() {
                self.ports[port].routers[way as usize].waiting.push_back(id);
            } else {
                self.streams[id].waiting[way as usize] = false;
            }
        }
    }

    /// How many bytes the stream would put into that router now, if any.
    fn next_segment(&mut self, id: StreamId, way: Way) -> Option<u64> {
        let stream = &self.streams[id];
        let ready = match way {
            Way::Up => stream.written - stream.sent,
            Way::Down => stream.arrived - stream.admitted,
        };
        if ready == 0 || stream.stalled || stream.severed {
            return None;
        }
        let [from, to] = stream.ports;
        let bytes_per_s = self.router(from, Way::Up).bytes_per_s.min(self.router(to, Way::Down).bytes_per_s);
        let segment = (bytes_per_s * SEGMENT_S).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX);
        if !self.paths.pass(from, to) {
            self.streams[id].stalled = true;
            self.stalled.push(id);
            return None;
        }
        if let Way::Up = way {
            // The window keeps the path full and no more, so a slow receiver holds back only its own stream.
            let path = QUEUE + self.ports[from].latency + self.ports[to].latency;
            if (stream.sent - stream.admitted) as f64 >= bytes_per_s * path.as_secs_f64() + 2.0 * segment {
                return None;
            }
        }
        Some(ready.min(segment as u64))
    }

    fn pass(&mut self, now: Duration, id: StreamId, way: Way, bytes: u64) {
        let stream = &mut self.streams[id];
        let [from, to] = stream.ports;
        let router = &mut self.ports[stream.ports[way as usize]].routers[way as usize];
        let idle = router.free_at < now;
        let through_at = router.queue(now, bytes);
        match way {
            Way::Up => {
                stream.sent += bytes;
                self.ports[from].sent_bytes += bytes;
                let latency = self.ports[from].latency + self.ports[to].latency;
                self.agenda.add(through_at + latency, Due::Arrive(id, stream.sent));
            }
            Way::Down => {
                stream.admitted += bytes;
                let offset = stream.admitted;
                if idle && through_at < now + INSTANT {
                    self.deliver(id, offset);
                } else {
                    self.agenda.add(through_at, Due::Deliver(id, offset));
                }
                self.advance(now, id, Way::Up);
            }
        }
    }

    fn deliver(&mut self, id: StreamId, offset: u64) {
        let Some(stream) = self.streams.get_mut(id) else { return };
        stream.delivered = offset;
        let whole = stream.frames.iter().take_while(|(end, _)| *end <= offset).count();
        self.arrivals.extend(stream.frames.drain(..whole).map(|(_, frame)| (id, Arrival::Frame(frame))));
        if whole == 0 {
            self.arrivals.push_back((id, Arrival::Part));
        }
    }
}

#[cfg(test)]
mod tests;
