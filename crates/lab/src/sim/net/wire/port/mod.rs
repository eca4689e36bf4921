//! One machine's link, and its ends of the streams that share it. It knows of other ports only by what they post.

pub(super) mod flow;
mod loss;

use std::collections::VecDeque;
use std::time::Duration;

use flow::Router;
use slotmap::SlotMap;
use swarmstep_protocol::Lane;

use super::StreamId;
use crate::report::PeerLoad;
use crate::sim::agenda::Agenda;
use crate::sim::net::paths::{Paths, Way};

slotmap::new_key_type! {
    /// Names an end of a connection within its port.
    pub struct Slot;
}

/// What comes out of a stream.
pub enum Arrival<F> {
    /// A whole frame.
    Frame(F),
    /// Some bytes of the next one.
    Part,
}

/// What one port tells another.
pub(super) struct Post<F> {
    pub to: StreamId,
    pub at: Duration,
    news: News<F>,
}

enum News<F> {
    /// The bytes up to this offset arrive, and with them the frame that ends last among them, if any does.
    Segment(u64, Option<(u64, F)>),
    /// An earlier frame of the next segment.
    Frame(u64, F),
    /// How much has been admitted, and how much delivered.
    Progress(u64, u64),
}

/// A run of bytes, of which the first so many have passed each point on the way, as far as this end knows.
struct Stream<F> {
    /// Frames that have not left, or not come out, each with the offset of its end.
    frames: VecDeque<(u64, F)>,
    /// Into the uplink's queue.
    sent: u64,
    /// At this port's router: written by the sender, or arrived at the receiver.
    ready: u64,
    /// Into the downlink's queue.
    admitted: u64,
    delivered: u64,
    /// Whether it is in line at the router.
    waiting: bool,
    stalled: bool,
}

struct End<F> {
    other: StreamId,
    /// What it writes and what it reads, indexed by [`Way`].
    streams: [Stream<F>; 2],
    /// What it had admitted and delivered, added up, when it last told the other end.
    acknowledged: u64,
    /// Where the last frame that it read ended.
    read: u64,
    /// When the last segment that had to be repaired will arrive. None arrives before it.
    repaired_at: Duration,
    /// Where the last prompt frame that it wrote ends.
    prompt_end: u64,
    severed: bool,
}

enum Due {
    Turn(Way),
    Resume(Slot, Way),
    Arrive(Slot, u64),
    Deliver(Slot, u64),
}

pub struct Port<F> {
    index: usize,
    routers: [Router; 2],
    /// All that has been put on the uplink.
    pub sent_bytes: u64,
    /// The frames written and read. The port's owner adds what it cannot know.
    pub load: PeerLoad,
    ends: SlotMap<Slot, End<F>>,
    /// Streams that have bytes to pass on and no path.
    stalled: Vec<(Slot, Way)>,
    agenda: Agenda<Due>,
    arrivals: VecDeque<(StreamId, Arrival<F>)>,
    pub(super) inbox: Vec<Post<F>>,
    pub(super) outbox: Vec<Post<F>>,
}

impl<F> Port<F> {
    pub(super) fn new(index: usize) -> Self {
        let (routers, ends, stalled, agenda, arrivals, inbox, outbox) = Default::default();
        Self {
            index,
            routers,
            sent_bytes: 0,
            load: PeerLoad::default(),
            ends,
            stalled,
            agenda,
            arrivals,
            inbox,
            outbox,
        }
    }

    /// A new end, which has yet to be [pointed](Self::point) at another.
    pub(super) fn open(&mut self) -> StreamId {
        let (port, frames) = (self.index as u32, VecDeque::new);
        let stream = |_| Stream {
            frames: frames(),
            sent: 0,
            ready: 0,
            admitted: 0,
            delivered: 0,
            waiting: false,
            stalled: false,
        };
        let streams = std::array::from_fn(stream);
        let end = |slot| End {
            other: StreamId { port, slot },
            streams,
            acknowledged: 0,
            read: 0,
            repaired_at: Duration::ZERO,
            prompt_end: 0,
            severed: false,
        };
        StreamId { port, slot: self.ends.insert_with_key(end) }
    }

    pub(super) fn point(&mut self, slot: Slot, other: StreamId) {
        self.ends[slot].other = other;
    }

    /// A prompt frame goes ahead of all bulk that has not left, even in the middle of a frame.
    pub fn write(&mut self, paths: &Paths, now: Duration, slot: Slot, (bytes, lane): (u64, Lane), frame: F) {
        self.load.bytes += bytes;
        let (End { streams: [stream, _], prompt_end, .. }, bytes) = (&mut self.ends[slot], bytes.max(1));
        let start = if lane == Lane::Prompt { (*prompt_end).clamp(stream.sent, stream.ready) } else { stream.ready };
        let place = stream.frames.partition_point(|(end, _)| *end <= start);
        stream.frames.range_mut(place..).for_each(|(end, _)| *end += bytes);
        stream.frames.insert(place, (start + bytes, frame));
        stream.ready += bytes;
        if lane == Lane::Prompt {
            *prompt_end = start + bytes;
        }
        self.advance(paths, now, slot, Way::Up);
    }

    /// Drops the frames that are not whole once `last_bytes` more have left.
    pub fn truncate(&mut self, slot: Slot, last_bytes: u64) {
        let stream = self.stream(slot, Way::Up);
        stream.ready = stream.ready.min(stream.sent + last_bytes);
        stream.frames.truncate(stream.frames.partition_point(|(end, _)| *end <= stream.ready));
    }

    /// How much has been written and has not left.
    pub fn unsent_bytes(&mut self, slot: Slot) -> u64 {
        let stream = self.stream(slot, Way::Up);
        stream.ready - stream.sent
    }

    /// Makes an end deaf and mute for good.
    pub fn sever(&mut self, slot: Slot) {
        self.ends[slot].severed = true;
    }

    pub fn remove(&mut self, slot: Slot) {
        self.ends.remove(slot);
    }

    /// Takes in what others have posted. It must come before [`next_at`](Self::next_at).
    pub fn read_inbox(&mut self) {
        for Post { to: StreamId { slot, .. }, at, news } in self.inbox.drain(..) {
            let Some(End { streams: [written, read], .. }) = self.ends.get_mut(slot) else { continue };
            match news {
                News::Segment(offset, frame) => {
                    read.sent = offset;
                    read.frames.extend(frame);
                    self.agenda.add(at, Due::Arrive(slot, offset));
                }
                News::Frame(end, frame) => read.frames.push_back((end, frame)),
                News::Progress(admitted, delivered) => {
                    (written.admitted, written.delivered) = (admitted, delivered);
                    if written.sent < written.ready && !written.waiting {
                        self.agenda.add(at, Due::Resume(slot, Way::Up));
                    }
                }
            }
        }
    }

    pub fn next_at(&self) -> Duration {
        self.agenda.next_at()
    }

    /// Does the one thing that is due at [`next_at`](Self::next_at), which is `now`.
    pub fn step(&mut self, paths: &Paths, now: Duration) {
        match self.agenda.pop() {
            Some(Due::Turn(way)) => self.take_turns(paths, now, way),
            Some(Due::Resume(slot, way)) if self.ends.contains_key(slot) => self.advance(paths, now, slot, way),
            Some(Due::Arrive(slot, offset)) if self.ends.contains_key(slot) => {
                self.stream(slot, Way::Down).ready = offset;
                self.advance(paths, now, slot, Way::Down);
            }
            Some(Due::Deliver(slot, offset)) if self.ends.contains_key(slot) => {
                self.deliver(slot, offset);
                self.acknowledge(now, slot);
            }
            _ => {}
        }
    }

    /// What has come out of a stream, and at which end.
    pub fn poll(&mut self) -> Option<(StreamId, Arrival<F>)> {
        self.arrivals.pop_front()
    }

    /// Has the streams that found no path try again, and says whether there are any.
    pub(super) fn retry_stalled(&mut self, now: Duration) -> bool {
        let any = !self.stalled.is_empty();
        for (slot, way) in self.stalled.drain(..) {
            if let Some(end) = self.ends.get_mut(slot) {
                end.streams[way as usize].stalled = false;
                self.agenda.add(now, Due::Resume(slot, way));
            }
        }
        any
    }

    /// How long a router needs for what it holds.
    pub(super) fn queued(&self, now: Duration, way: Way) -> Duration {
        self.routers[way as usize].free_at.saturating_sub(now)
    }

    /// Queues bytes at a router, and says when they are through.
    pub(super) fn queue(&mut self, paths: &Paths, now: Duration, way: Way, bytes: u64) -> Duration {
        if let Way::Up = way {
            self.sent_bytes += bytes;
        }
        let takes = Duration::from_nanos((bytes as f64 * 1e9 / paths.bytes_per_s(self.index, way)) as u64);
        let router = &mut self.routers[way as usize];
        router.free_at = router.free_at.max(now) + takes;
        router.free_at
    }

    fn stream(&mut self, slot: Slot, way: Way) -> &mut Stream<F> {
        &mut self.ends[slot].streams[way as usize]
    }
}
