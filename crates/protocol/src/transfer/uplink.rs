//! Paces every chunk that a peer sends through one window, since they all share one home uplink.
//!
//! Bulk data would otherwise fill the router's queue and starve the heartbeats. It also means that what is sent next
//! is chosen late, so that an urgent chunk never waits behind a long queue.
//!
//! A straggler keeps seconds of its downlink on order, so its chunks are acknowledged late however good this link is. On a
//! fast link they hold the window only until they must have left. Their delay is never held against this link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swarmstep_tensor::Stage;

use super::busy_owner::BusyOwner;
use super::capacity::CapacityMeter;
use super::catch_up_share::CatchUpShare;
use super::parallelism::Breadth;
use super::speed::Speedometer;
use super::uploads::Uploads;
use crate::runtime::context::Context;
use crate::runtime::detour::CHUNKS_UNDER_WAY;
use crate::types::ids::{BytesPerSecond, Contact, PeerId};
use crate::types::payload::Payload;
use crate::types::time::{Time, ms};
use crate::types::timing::SILENCE;
use crate::wire::message::{Label, Level, Message, Part, Ticket};

/// The window holds this much of the link's time, beyond the quickest round trip seen.
const WINDOW_TIME: Duration = ms(350);
/// Where each connection is slow, more than this on one would only keep its messages waiting.
const CHUNKS_PER_SLOW_CONNECTION: usize = 2;
/// A link that has carried no real load for this long, and for two epochs, is measured with filler.
const MEASURE_EVERY: Duration = ms(60_000);
/// The same, with one epoch, for a peer that is left out, perhaps only because it takes its link for slower than it now is.
const MEASURE_EVERY_LEFT_OUT: Duration = ms(15_000);
/// Filler is sent for this long at most, and no more of it than of one contribution.
const MEASURE_FOR: Duration = ms(1500);
/// No link that can take part at all needs this long for a chunk. Its receiver has swallowed it.
const OVERDUE: Duration = ms(60_000);
/// Chunks that are sent at this share of the link's speed build no queue.
const UNQUEUED_SHARE: f64 = 0.9;
/// Stragglers' chunks leave the window by the clock only on a link that sends so many in its time. A thinner one has no room
/// for an error in its speed.
const PACED_CHUNKS: u128 = 3;

/// When so many receivers are very late, and none is prompt, the cause is taken to be this peer's own link.
const WITNESSES: usize = 3;
/// A chunk is very late when it has taken this many times as long as the window should.
const VERY_LATE: u32 = 4;
/// While nothing at all gets through, the speed is unknown. Others are told this many times less than it was.
const CHOKED: u32 = 16;
/// After the speed has fallen, the chunks that were under way are late for this long.
const RECOVERY: Duration = ms(3000);

/// The chunks that were acknowledged very late, since any was prompt.
struct Delays {
    receivers: BTreeSet<PeerId>,
    since: Mark,
}

/// A moment, and how many bytes had been acknowledged by then.
type Mark = (Time, u64);

struct Flight {
    ticket: Ticket,
    label: Label,
    bytes: u64,
    /// What it takes of the window: as much as a full chunk of its kind, or nothing once a straggler's has left.
    room_bytes: u64,
    sent: Time,
    /// [`Uplink::acked_bytes`] then.
    acked_before: u64,
    /// How many were on their way to its receiver then, itself included.
    load: usize,
    /// Whether its receiver is taken to have a good downlink, so that a delay says something of this link.
    telling: bool,
}

impl Flight {
    /// Whether its delay may say something of this link, if many are delayed.
    fn may_tell(&self) -> bool {
        !is_for_straggler(self.label)
    }
}

fn is_for_straggler(label: Label) -> bool {
    matches!(label, Label::Piece { catching_up: true, .. })
}

/// The chunks that one receiver has yet to acknowledge.
#[derive(Default)]
struct Flights {
    /// The oldest first.
    list: VecDeque<Flight>,
    /// When that one was sent. Every event asks it of every receiver, so it is kept at hand.
    oldest: Time,
    room_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Uplink {
    /// No list is empty.
    flights: BTreeMap<PeerId, Flights>,
    tickets: u64,
    speed: Speedometer,
    uploads: Uploads,
    busy_owner: BusyOwner,
    pub capacity: CapacityMeter,
    breadth: Breadth,
    catch_up: CatchUpShare,
    quickest: Option<Duration>,
    /// When this busy spell began, and what it has sent.
    spell: (Time, u64),
    acked_at: Option<Time>,
    /// All that has been acknowledged, and what had been by `prompt_at`.
    acked_bytes: u64,
    acked_by_prompt: u64,
    /// When a chunk last got through without meeting a queue.
    prompt_at: Time,
    delays: Option<Delays>,
    /// When the speed last fell.
    slowed_at: Option<Time>,
    measured_at: Option<Time>,
    /// Whether this peer had a seat in the last epoch, and offered nothing.
    pub left_out: bool,
    /// When all that has been sent will have left, at the [`UNQUEUED_SHARE`] of the link's speed.
    drained_at: Time,
    /// The same for each chunk of a large model that a straggler has been sent, with its receiver and its ticket.
    leaving: BTreeSet<(Time, PeerId, u64)>,
}

impl Uplink {
    pub fn speed(&self) -> BytesPerSecond {
        self.speed.estimate()
    }

    /// The speed to tell others.
    pub fn advertised(&self) -> BytesPerSecond {
        self.speed.advertised()
    }

    /// The speed to put on this peer's peer info, by which it is given work. It falls as soon as the link seems to, and
    /// while this process barely runs.
    pub fn promised(&self, cx: &Context) -> BytesPerSecond {
        if self.is_blocked(cx) {
            return BytesPerSecond(self.advertised().0 / CHOKED);
        }
        let is_impaired = cx.stutter.is_on() || self.is_choked(cx, |flight| flight.telling);
        let speed = BytesPerSecond(self.advertised().0 / if is_impaired { CHOKED } else { 1 });
        if cx.stutter.is_on() { speed } else { speed.max(self.busy_owner.floor(cx.now)) }
    }

    /// To be called on every tick.
    pub fn advance(&mut self, cx: &mut Context) {
        self.catch_up.advance(cx.now, self.speed());
        while let Some(&(at, to, ticket)) = self.leaving.first() {
            if at > cx.now {
                return cx.wake_by(at);
            }
            self.leaving.pop_first();
            if let Some(flights) = self.flights.get_mut(&to)
                && let Some(flight) = flights.list.iter_mut().find(|flight| flight.ticket == Ticket(ticket))
            {
                flights.room_bytes -= std::mem::take(&mut flight.room_bytes);
            }
        }
    }

    /// Notes a part that another peer has sent to this one.
    pub fn took_part(&mut self, now: Time, part: &Part, bytes: u64) {
        self.busy_owner.took_part(now, part.round, bytes, self.advertised());
    }

    /// Whether nothing is getting through, going by the chunks that count as `evidence`.
    fn is_choked(&self, cx: &Context, evidence: fn(&Flight) -> bool) -> bool {
        let late = VERY_LATE * self.expected(cx);
        cx.since(self.prompt_at) > late / 2 && self.kept_waiting(cx, late, evidence) >= WITNESSES
    }

    /// Whether a large model's chunks get through in neither direction. Some receivers have slow downlinks, but not so many.
    fn is_blocked(&self, cx: &Context) -> bool {
        let is_choked = || {
            self.is_choked(cx, |flight| flight.telling)
                || self.is_choked(cx, Flight::may_tell)
                    && self.kept_waiting(cx, self.expected(cx), Flight::may_tell) >= 3 * WITNESSES
        };
        cx.is_heavy() && self.flights.len() >= WITNESSES && !self.capacity.is_taking_well(cx) && is_choked()
    }

    /// Whether it has been blocked for so long that no word of its leaders may reach it, though they have not gone.
    pub fn has_collapsed(&self, cx: &Context) -> bool {
        let is_heard = || self.acked_at.is_some_and(|at| cx.since(at) < SILENCE / 2);
        cx.since(self.prompt_at.max(self.spell.0)) > SILENCE && is_heard() && self.is_blocked(cx)
    }

    /// If the link is choked, takes it for as slow as was promised, and gives the receivers to hang up on. What is
    /// queued for them would hold up every message for as long as it takes to leave.
    pub fn unclog(&mut self, cx: &Context) -> Vec<PeerId> {
        // The link is under suspicion already, so any delay but a straggler's is evidence.
        if !self.is_choked(cx, Flight::may_tell) {
            return Vec::new();
        }
        self.speed.collapse(cx.now - ms(1000), cx.now, (self.advertised().0 / CHOKED).into());
        self.speed.interrupt();
        self.breadth.narrow();
        (self.measured_at, self.slowed_at) = (None, Some(cx.now));
        self.flights.keys().copied().collect()
    }

    /// Whether a receiver that is late has only itself to blame.
    pub fn is_sound(&self, cx: &Context) -> bool {
        self.kept_waiting(cx, 2 * self.expected(cx), |flight| flight.telling) < WITNESSES
            && self.slowed_at.is_none_or(|at| cx.now - at > RECOVERY)
    }

    /// How many receivers have had a chunk on its way for longer than `time`. One that was so late already when another
    /// chunk got through promptly has itself to blame.
    fn kept_waiting(&self, cx: &Context, time: Duration, evidence: fn(&Flight) -> bool) -> usize {
        let is_late = |peer, flight: &Flight| {
            let waited = cx.since(flight.sent);
            let is_overtaken = self.prompt_at - flight.sent > time;
            // One that has long owed an answer, and sent not a byte, is frozen. Many are when a swarm loses its strong owners,
            // and with a large model the next round would take minutes if its roles went to the thinnest links.
            let is_there = || !cx.one_state || waited.min(cx.silence_of(peer)) < 3 * SILENCE;
            evidence(flight)
                && !is_overtaken
                && is_there()
                && waited > time
                && waited > time + cx.inbound_head_of_line(peer)
        };
        self.flights.iter().filter(|(peer, flights)| is_late(**peer, &flights.list[0])).count()
    }

    /// How long a chunk should take with the window full.
    fn expected(&self, cx: &Context) -> Duration {
        self.window_time().max(self.speed().time_for(self.window(cx)))
    }

    /// How long a chunk may take without having met a queue.
    fn prompt_time(&self, cx: &Context) -> Duration {
        if self.breadth.is_wide() { self.expected(cx) } else { self.window_time() }
    }

    /// Lowers the speed at once if the link has collapsed. Its chunks have then all stalled, and time no busy spell.
    fn note_delay(&mut self, cx: &Context, from: PeerId, flight: &Flight) {
        let (took, expected) = (cx.since(flight.sent), self.expected(cx));
        if took <= 2 * expected {
            self.delays = None;
        } else if flight.telling && took > VERY_LATE * expected + cx.inbound_head_of_line(from) {
            let since = (flight.sent, flight.acked_before).max((self.prompt_at, self.acked_by_prompt));
            self.delays.get_or_insert(Delays { receivers: BTreeSet::new(), since }).receivers.insert(from);
            // Right after a prompt chunk, the late ones have their receivers to blame.
            let is_proof = |it: &mut Delays| it.receivers.len() >= WITNESSES && cx.now - it.since.0 > expected;
            if let Some(Delays { since: (since, acked_before), .. }) = self.delays.take_if(is_proof) {
                self.speed.collapse(since, cx.now, self.acked_bytes - acked_before);
                self.breadth.narrow();
                self.spell = (flight.sent.min(since), 0);
            }
        }
    }

    /// The speed to expect of an upload, with a margin.
    pub fn upload_speed(&self) -> BytesPerSecond {
        BytesPerSecond((f64::from(self.uploads.speed(self.speed()).0) / 1.05) as u32)
    }

    /// The same, less what peers that are catching up take of it just now.
    pub fn speed_left(&self) -> BytesPerSecond {
        let speed = self.upload_speed();
        BytesPerSecond((f64::from(speed.0) * self.catch_up.left).ceil() as u32)
    }

    /// Whether peers that are catching up with a large state have had less than the thousandths that they have `claimed`.
    pub fn owes_catch_up(&mut self, claimed: u32) -> bool {
        self.catch_up.is_owed(claimed)
    }

    /// How long `bytes` will take to be acknowledged.
    pub fn time_for(&self, bytes: u64) -> Duration {
        match self.quickest {
            Some(quickest) => self.speed_left().time_for(bytes) + quickest.min(ms(300)),
            None => Duration::ZERO,
        }
    }

    /// The same for bytes that are under way, which a link that has just choked will need far longer for.
    pub fn time_left_for(&self, cx: &Context, bytes: u64) -> Duration {
        let is_long = cx.is_heavy() && !cx.stutter.is_on();
        let slowing = if is_long { self.advertised().0 / self.promised(cx).0.max(1) } else { 1 };
        self.time_for(bytes) * slowing.max(1)
    }

    /// How long a receiver may keep this peer waiting only because of the chunks that are sent beside its own.
    pub fn slack(&self, chunk_bytes: u64) -> Duration {
        self.time_for((self.breadth.chunks() + 1) * chunk_bytes)
    }

    fn window_time(&self) -> Duration {
        WINDOW_TIME + self.quickest.unwrap_or_default().min(ms(1000))
    }

    fn window(&self, cx: &Context) -> u64 {
        let least = self.breadth.chunks() * cx.charter.chunk_bytes(Stage::Contribution);
        self.speed().bytes_in(self.window_time()).max(least)
    }

    /// A receiver whose oldest chunk was sent before this has stalled. It gets no more, and holds no window.
    fn stalled_before(&self, cx: &Context) -> Time {
        let drain = if self.quickest.is_some() { self.speed().time_for(self.window(cx)) } else { ms(1000) };
        cx.now - drain.mul_f64(2.5).clamp(ms(1000), ms(10_000))
    }

    /// Whether it is this link that keeps `peer` waiting, and not that peer's own. With only one receiver there is no
    /// telling which end is slow.
    pub fn is_too_busy_for(&self, cx: &Context, peer: PeerId) -> bool {
        self.speed.is_busy(cx.now)
            && self.load_on(cx, peer).is_some()
            && self.flights.keys().any(|&other| other != peer && other != cx.me.id)
    }

    /// Whether another chunk may be sent.
    pub fn has_room(&self, cx: &Context) -> bool {
        if self.flights.is_empty() {
            return true;
        }
        let stalled_before = self.stalled_before(cx);
        let moving = self.flights.values().filter(|flights| flights.oldest >= stalled_before);
        moving.map(|flights| flights.room_bytes).sum::<u64>() < self.window(cx)
    }

    /// Whether another chunk would leave a message next to nothing to wait behind. A full window is a queue of its own length.
    pub fn is_drained(&self, cx: &mut Context) -> bool {
        let at = self.drained_at - WINDOW_TIME / 16;
        if at > cx.now && self.flights.len() < WITNESSES {
            cx.wake_by(at);
        }
        // The link may be slower just now than it was measured to be, and pieces do not measure it.
        at <= cx.now && 2 * self.flights.values().map(|flights| flights.room_bytes).sum::<u64>() < self.window(cx)
    }

    /// How many chunks are on their way to `peer`, or `None` if it has stalled.
    pub fn load_on(&self, cx: &Context, peer: PeerId) -> Option<usize> {
        match self.flights.get(&peer) {
            Some(flights) => (flights.oldest >= self.stalled_before(cx)).then_some(flights.list.len()),
            None => Some(0),
        }
    }

    /// How long `peer` has owed an acknowledgement, if it has stalled.
    pub fn stalled_for(&self, cx: &Context, peer: PeerId) -> Duration {
        let stalled = self.flights.get(&peer).filter(|_| self.load_on(cx, peer).is_none());
        stalled.map(|flights| cx.since(flights.oldest)).unwrap_or_default()
    }

    /// Whether `peer` may be sent another chunk.
    pub fn is_open_to(&self, cx: &Context, peer: PeerId) -> bool {
        let is_each_slow = self.breadth.is_wide() && self.expected(cx) > self.window_time();
        let fits = |load| load < cx.depth(peer) && (load < CHUNKS_UNDER_WAY || !cx.detours.lead_to(peer));
        self.load_on(cx, peer).is_some_and(|load| (!is_each_slow || load < CHUNKS_PER_SLOW_CONNECTION) && fits(load))
    }

    /// The first of the least of these, among those whose receivers are [open](Self::is_open_to). Asks that of few.
    pub fn first_open<R: Ord, T>(
        &self,
        cx: &Context,
        ranked: impl Iterator<Item = (R, T)>,
        receiver: impl Fn(&T) -> PeerId,
    ) -> Option<T> {
        let mut best: Option<(R, T)> = None;
        for (rank, item) in ranked {
            if best.as_ref().is_none_or(|(least, _)| rank < *least) && self.is_open_to(cx, receiver(&item)) {
                best = Some((rank, item));
            }
        }
        best.map(|(_, item)| item)
    }

    pub fn send(&mut self, cx: &mut Context, to: Contact, label: Label, payload: Payload) {
        self.launch(cx, to, label, payload, true);
    }

    /// The same, to a receiver that may have any downlink.
    pub fn send_to_anyone(&mut self, cx: &mut Context, to: Contact, label: Label, payload: Payload) {
        self.launch(cx, to, label, payload, false);
    }

    fn launch(&mut self, cx: &mut Context, to: Contact, label: Label, payload: Payload, telling: bool) {
        self.tickets += 1;
        // A delay on a detour may be the carrier's.
        let telling = telling && !cx.detours.lead_to(to.id);
        let (ticket, bytes) = (Ticket(self.tickets), payload.bytes());
        if to.id != cx.me.id {
            let stalled_before = self.stalled_before(cx);
            let busy = |(peer, flights): (&PeerId, &Flights)| *peer != cx.me.id && flights.oldest >= stalled_before;
            if self.acked_at != Some(cx.now) && !self.flights.iter().any(busy) {
                self.speed.restart(cx.now);
                self.spell = (cx.now, 0);
            }
            self.spell.1 += bytes;
            self.catch_up.sent(bytes, is_for_straggler(label));
            let takes = if self.speed().0 > 0 { self.speed().time_for(bytes) } else { Duration::ZERO };
            // What is sent with a full window goes at the link's whole speed.
            self.drained_at =
                (self.drained_at.max(cx.now) + takes.div_f64(UNQUEUED_SHARE)).min(cx.now + takes + self.window_time());
            if is_for_straggler(label)
                && cx.is_heavy()
                // The room is freed only for the sake of other receivers.
                && self.flights.keys().any(|&other| other != to.id)
                && (1..=WINDOW_TIME.as_micros() / PACED_CHUNKS).contains(&takes.as_micros())
            {
                self.leaving.insert((self.drained_at, to.id, ticket.0));
                cx.wake_by(self.drained_at);
            }
        }
        if let Label::Part(Part { level: Level::Group, input, .. }) = label {
            self.uploads.sent(cx.now, input);
        }
        let (flights, room_bytes) = (self.flights.entry(to.id).or_default(), cx.charter.queued_bytes(&payload));
        let load = flights.list.len() + 1;
        flights.list.push_back(Flight {
            ticket,
            label,
            bytes,
            room_bytes,
            sent: cx.now,
            acked_before: self.acked_bytes,
            load,
            telling,
        });
        flights.room_bytes += room_bytes;
        flights.oldest = flights.list[0].sent;
        cx.send_with(to, Message::Chunk(ticket, label), Some(payload));
    }

    /// Takes an acknowledgement, and gives the label of the chunk that it is for.
    pub fn acknowledged(&mut self, cx: &mut Context, from: PeerId, ticket: Ticket) -> Option<Label> {
        let flights = self.flights.get_mut(&from)?;
        let flight = flights.list.remove(flights.list.iter().position(|flight| flight.ticket == ticket)?)?;
        flights.room_bytes -= flight.room_bytes;
        let contribution_bytes = cx.charter.bytes(Stage::Contribution);
        match flights.list.front() {
            Some(next) => flights.oldest = next.sent,
            None => _ = self.flights.remove(&from),
        }
        if let Label::Part(Part { level: Level::Group, input, format, .. }) = flight.label {
            self.uploads.acknowledged(cx.now, input, flight.bytes, cx.charter.upload_bytes(format));
        }
        if cx.was_frozen_since(flight.sent) {
            // This process was frozen meanwhile, which says nothing of its link.
            self.speed.interrupt();
            self.breadth.had_slack();
        } else if from != cx.me.id {
            let (took, before) = (cx.now - flight.sent, self.advertised());
            cx.acknowledged(from, took, flight.load, self.quickest.unwrap_or_default());
            // Pieces go at the pace at which they are asked for, which is no measure of this link.
            let pushed = !matches!(flight.label, Label::Piece { .. } | Label::Step { .. });
            if !pushed {
                self.speed.had_slack(cx.now);
            }
            self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
            self.acked_bytes += flight.bytes;
            if took <= self.prompt_time(cx) {
                (self.prompt_at, self.acked_by_prompt) = (cx.now, self.acked_bytes);
            }
            if cx.is_behind() && self.speed().0 > 0 {
                // It would time its own processor.
                self.speed.interrupt();
            } else if flight.sent >= self.spell.0 && (flight.room_bytes > 0 || took <= self.window_time()) {
                // A chunk that had stalled since an earlier spell was not carried in this one's time. Nor were those that had
                // long left for stragglers, whose answers may all come at once.
                self.speed.allow_for(cx.now, cx.inbound_head_of_line(from).min(took));
                self.speed.delivered(cx.now, flight.bytes, contribution_bytes / 2);
            }
            self.breadth.delivered(cx.now);
            self.note_delay(cx, from, &flight);
            self.acked_at = Some(cx.now);
            if self.advertised() < before {
                self.slowed_at = Some(cx.now);
            }
            if pushed && (cx.now - self.spell.0 >= MEASURE_FOR || self.spell.1 >= contribution_bytes / 2) {
                self.measured_at = Some(cx.now);
            }
        }
        Some(flight.label)
    }

    /// A receiver that goes on talking, perhaps, but will never acknowledge its oldest chunk.
    pub fn overdue(&self, cx: &Context) -> Option<PeerId> {
        self.flights.iter().find(|(_, flights)| cx.since(flights.oldest) > OVERDUE).map(|(&peer, _)| peer)
    }

    /// Forgets what was on its way to `peer`.
    pub fn lost(&mut self, cx: &Context, peer: PeerId) {
        if self.flights.remove(&peer).is_some() {
            self.speed.had_slack(cx.now);
        }
    }

    /// To be called when there is nothing more to send for now.
    pub fn rest(&mut self, cx: &Context) {
        if !self.has_room(cx) {
            return;
        }
        // Room in the window proves nothing if the estimate is too high. One slow receiver says nothing of this link
        // either, but when none of several is prompt, this link is the likelier cause. Not so while their answers
        // may be waiting behind their own chunks.
        let is_unexcused = |(peer, it): &(&PeerId, &Flights)| {
            it.list[0].may_tell() && cx.now - it.oldest >= cx.inbound_head_of_line(**peer)
        };
        let queueing = cx.now - self.prompt_at.max(self.spell.0) > 2 * self.prompt_time(cx)
            && self.flights.iter().filter(is_unexcused).nth(1).is_some();
        self.breadth.had_slack();
        if !queueing {
            self.speed.had_slack(cx.now);
        }
    }

    /// Whether it is time to send filler, to learn the link's speed before a contribution depends on it. Each
    /// upload measures it too, so where an `epoch` is long, more filler would be most of what a peer sends.
    pub fn wants_filler(&self, cx: &Context, epoch: Duration) -> bool {
        let in_flight =
            || self.flights.values().flat_map(|flights| &flights.list).map(|flight| flight.bytes).sum::<u64>();
        let gap = if self.left_out { MEASURE_EVERY_LEFT_OUT.max(epoch) } else { MEASURE_EVERY.max(2 * epoch) };
        self.measured_at.is_none_or(|at| cx.now - at > gap) && in_flight() < cx.charter.bytes(Stage::Contribution)
    }
}
