//! How a port's streams move their bytes through its two routers.
//!
//! Each direction of a link is a router with one first-in, first-out queue. While that is full, streams take turns at
//! it a segment at a time, so they share the link fairly and a small message waits about as long as the queue is deep.

use std::collections::VecDeque;
use std::time::Duration;

use super::loss::Loss;
use super::{Arrival, Due, End, News, Port, Post, Slot, Stream, StreamId};
use crate::home_router::{BUFFER, PACKET_BYTES, QUIET_BYTES, REFILL};
use crate::sim::net::paths::{Paths, Way};

/// How much a router holds, in time at the link's speed: what the emulated one does on average.
pub const QUEUE: Duration = BUFFER.saturating_sub(REFILL.checked_div(2).unwrap());
/// A segment is about this long on the slower of its two links: short enough to be fair, long enough to be few.
const SEGMENT_S: f64 = 0.01;
const SEGMENT_BYTES_MIN: f64 = 8_192.0;
const SEGMENT_BYTES_MAX: f64 = 131_072.0;
/// A segment that finds its downlink idle and is through in less than this saves the agenda an entry.
const INSTANT: Duration = Duration::from_micros(100);
/// A receiver tells the sender how far it has got once that is this much further.
const ACKNOWLEDGE_BYTES: u64 = 1024;

/// One direction of a link.
#[derive(Default)]
pub(super) struct Router {
    /// When the last byte now queued will have left.
    pub free_at: Duration,
    /// Streams that wait for room in the queue. A turn is on the agenda whenever there are any.
    waiting: VecDeque<Slot>,
}

impl Router {
    fn room_at(&self) -> Duration {
        self.free_at.saturating_sub(QUEUE)
    }
}

impl<F> Port<F> {
    /// Moves a stream's bytes into its router while that has room, and then puts it in line.
    pub(super) fn advance(&mut self, paths: &Paths, now: Duration, slot: Slot, way: Way) {
        while !self.stream(slot, way).waiting {
            let Some(bytes) = self.next_segment(paths, slot, way) else { return };
            let stream = self.stream(slot, way);
            let quiet = bytes <= PACKET_BYTES as u64 && stream.sent - stream.delivered < QUIET_BYTES as u64;
            let router = &mut self.routers[way as usize];
            if quiet || (router.waiting.is_empty() && router.room_at() <= now) {
                self.pass(paths, now, slot, way, bytes);
                continue;
            }
            if router.waiting.is_empty() {
                self.agenda.add(router.room_at(), Due::Turn(way));
            }
            router.waiting.push_back(slot);
            self.stream(slot, way).waiting = true;
        }
    }

    pub(super) fn take_turns(&mut self, paths: &Paths, now: Duration, way: Way) {
        while let Some(&slot) = self.routers[way as usize].waiting.front() {
            let router = &mut self.routers[way as usize];
            if router.room_at() > now {
                return self.agenda.add(router.room_at(), Due::Turn(way));
            }
            router.waiting.pop_front();
            if !self.ends.contains_key(slot) {
                continue;
            }
            if let Some(bytes) = self.next_segment(paths, slot, way) {
                self.pass(paths, now, slot, way, bytes);
            }
            if self.next_segment(paths, slot, way).is_some() {
                self.routers[way as usize].waiting.push_back(slot);
            } else {
                self.stream(slot, way).waiting = false;
            }
        }
    }

    /// How many bytes the stream would put into its router now, if any.
    fn next_segment(&mut self, paths: &Paths, slot: Slot, way: Way) -> Option<u64> {
        let end = &mut self.ends[slot];
        let stream = &mut end.streams[way as usize];
        let (ready, from, to) = match way {
            Way::Up => (stream.ready - stream.sent, self.index, end.other.machine()),
            Way::Down => (stream.ready - stream.admitted, end.other.machine(), self.index),
        };
        if ready == 0 || stream.stalled || end.severed {
            return None;
        }
        if !paths.pass(from, to) {
            stream.stalled = true;
            self.stalled.push((slot, way));
            return None;
        }
        let bytes_per_s = paths.bytes_per_s(from, Way::Up).min(paths.bytes_per_s(to, Way::Down));
        let segment = (bytes_per_s * SEGMENT_S).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX);
        if let Way::Up = way {
            // The window keeps the path full and no more, so a slow receiver holds back only its own stream.
            let repairs = Loss::between(paths, from, to).map_or(Duration::ZERO, |loss| 2 * loss.repair);
            let path = QUEUE + paths.latency(from, to) + paths.lookahead + repairs;
            if (stream.sent - stream.admitted) as f64 >= bytes_per_s * path.as_secs_f64() + 2.0 * segment {
                return None;
            }
        }
        Some(ready.min(segment as u64))
    }

    fn pass(&mut self, paths: &Paths, now: Duration, slot: Slot, way: Way, bytes: u64) {
        let idle = self.routers[way as usize].free_at < now;
        let loss = Loss::between(paths, self.index, self.ends[slot].other.machine()).filter(|_| matches!(way, Way::Up));
        let seed = (self.index as u64) << 44 ^ self.sent_bytes;
        let (sent_bytes, late) = loss.map_or((bytes, Duration::ZERO), |loss| loss.draw(bytes, seed));
        let through_at = self.queue(paths, now, way, sent_bytes);
        let end = &mut self.ends[slot];
        let (to, stream) = (end.other, &mut end.streams[way as usize]);
        match way {
            Way::Up => {
                stream.sent += bytes;
                let at = end.repaired_at.max(through_at + paths.latency(self.index, to.machine()) + late);
                if !late.is_zero() {
                    end.repaired_at = at;
                }
                let mut last = None;
                while let Some(whole) = stream.frames.pop_front_if(|(end, _)| *end <= stream.sent) {
                    self.outbox.extend(last.replace(whole).map(|(end, frame)| Post {
                        to,
                        at,
                        news: News::Frame(end, frame),
                    }));
                }
                self.outbox.push(Post { to, at, news: News::Segment(stream.sent, last) });
            }
            Way::Down => {
                stream.admitted += bytes;
                let offset = stream.admitted;
                if idle && through_at < now + INSTANT {
                    self.deliver(slot, offset);
                } else {
                    self.agenda.add(through_at, Due::Deliver(slot, offset));
                }
                self.acknowledge(now, slot);
            }
        }
    }

    pub(super) fn deliver(&mut self, slot: Slot, offset: u64) {
        let End { streams: [_, stream], read, .. } = &mut self.ends[slot];
        let (id, before) = (StreamId { port: self.index as u32, slot }, self.arrivals.len());
        stream.delivered = offset;
        while let Some((end, frame)) = stream.frames.pop_front_if(|(end, _)| *end <= offset) {
            self.load.bytes += end - std::mem::replace(read, end);
            self.arrivals.push_back((id, Arrival::Frame(frame)));
        }
        if self.arrivals.len() == before {
            self.arrivals.push_back((id, Arrival::Part));
        }
    }

    pub(super) fn acknowledge(&mut self, now: Duration, slot: Slot) {
        let end = &mut self.ends[slot];
        let Stream { admitted, delivered, .. } = end.streams[Way::Down as usize];
        if admitted + delivered < end.acknowledged + ACKNOWLEDGE_BYTES {
            return;
        }
        end.acknowledged = admitted + delivered;
        // A stream's segments come in runs, and only the last word on them counts.
        self.outbox.pop_if(|post| post.to == end.other && matches!(post.news, News::Progress(..)));
        self.outbox.push(Post { to: end.other, at: now, news: News::Progress(admitted, delivered) });
    }
}
