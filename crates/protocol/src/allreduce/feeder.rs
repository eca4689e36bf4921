//! Sends each chunk of this peer's inputs to its owner, and again to another if the layout changes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swarmstep_tensor::{Format, Hash};

use crate::runtime::context::Context;
use crate::transfer::Uplink;
use crate::types::contribution::Contribution;
use crate::types::ids::{RoundId, Seat};
use crate::types::layout::Layout;
use crate::types::payload::Payload;
use crate::types::plan::Plan;
use crate::types::time::{Time, ms};
use crate::types::timing::SILENCE;
use crate::types::weight::Amount;
use crate::wire::message::{Label, Level, Part};

/// An owner that has refused a part, or dropped its connection, is tried again after this long.
const RETRY: Duration = ms(250);
/// An owner that is this far behind most others in taking its parts is too slow to own them.
const LAGGING: Duration = ms(1500);

struct Input {
    id: Hash,
    amount: Amount,
    format: Option<Format>,
    chunks: BTreeMap<u32, Outgoing>,
    sent_bytes: u64,
}

struct Outgoing {
    payload: Payload,
    /// To whom it was last sent, and whether they have kept it.
    sent: Option<(Seat, bool)>,
}

/// What one owner has yet to get.
struct Lane {
    queue: VecDeque<(Hash, u32)>,
    /// How many parts were left when the lanes were last drawn up.
    length: usize,
    unacknowledged: usize,
    /// When the owner last kept a part, or was first sent one.
    moved_at: Option<Time>,
    rests_until: Time,
}

pub(crate) struct Feeder {
    round: RoundId,
    level: Level,
    layout: Option<Layout>,
    inputs: Vec<Input>,
    lanes: BTreeMap<Seat, Lane>,
    started: bool,
    /// When the first part was sent since the lanes were last drawn up.
    began: Option<Time>,
}

impl Feeder {
    pub fn new(round: RoundId, level: Level) -> Self {
        Self { round, level, layout: None, inputs: Vec::new(), lanes: BTreeMap::new(), started: false, began: None }
    }

    pub fn layout(&self) -> Option<&Layout> {
        self.layout.as_ref()
    }

    pub fn set_layout(&mut self, now: Time, layout: &Layout) {
        if self.layout.as_ref() != Some(layout) {
            self.layout = Some(layout.clone());
            self.requeue(now);
        }
    }

    /// Adds a whole contribution that is not known yet.
    pub fn add_contribution(&mut self, now: Time, digest: Hash, contribution: &Contribution, chunks: &[Payload]) {
        let amount = contribution.counted();
        self.inputs.push(Input {
            id: digest,
            amount,
            format: contribution.format,
            chunks: BTreeMap::new(),
            sent_bytes: 0,
        });
        self.add(now, digest, amount, (0..).zip(chunks.iter().cloned()));
    }

    /// The size of a full part of the newest input. Little is left of a contribution by the time the next is cut.
    fn part_bytes(&self, cx: &Context) -> u64 {
        let named = self.inputs.last().and_then(|input| input.format);
        cx.charter.full_chunk_bytes(named.unwrap_or(cx.charter.codec.format(self.level.parts())))
    }

    /// Adds chunks of an input, which may be known already.
    pub fn add(&mut self, now: Time, id: Hash, amount: Amount, chunks: impl Iterator<Item = (u32, Payload)>) {
        let at = self.inputs.iter().position(|input| input.id == id).unwrap_or_else(|| {
            self.inputs.push(Input { id, amount, format: None, chunks: BTreeMap::new(), sent_bytes: 0 });
            self.inputs.len() - 1
        });
        for (index, payload) in chunks {
            self.inputs[at].chunks.entry(index).or_insert(Outgoing { payload, sent: None });
        }
        self.requeue(now);
    }

    pub fn has(&self, id: Hash) -> bool {
        self.inputs.iter().any(|input| input.id == id)
    }

    /// How much of an input it has sent, if any.
    pub fn sent_bytes(&self, id: Hash) -> Option<u64> {
        self.inputs.iter().find(|input| input.id == id).map(|input| input.sent_bytes).filter(|&bytes| bytes > 0)
    }

    /// Gives up every input but this one.
    pub fn keep_only(&mut self, id: Hash) {
        self.inputs.retain(|input| input.id == id);
    }

    fn requeue(&mut self, now: Time) {
        let Some(layout) = &self.layout else { return };
        let before = std::mem::take(&mut self.lanes);
        self.began = None;
        for input in &self.inputs {
            for (&index, outgoing) in &input.chunks {
                let owner = layout.owner(index);
                let lane = self.lanes.entry(owner).or_insert_with(|| Lane {
                    queue: VecDeque::new(),
                    length: 0,
                    unacknowledged: 0,
                    moved_at: before.get(&owner).filter(|lane| lane.left() > 0).and_then(|lane| lane.moved_at),
                    rests_until: before.get(&owner).map_or(now, |lane| lane.rests_until),
                });
                match outgoing.sent {
                    Some((to, kept)) if to == owner => lane.unacknowledged += usize::from(!kept),
                    _ => lane.queue.push_back((input.id, index)),
                }
                lane.length = lane.left();
            }
        }
    }

    /// Sends one part, to the owner that has the most of its share still to get.
    pub fn feed(&mut self, cx: &mut Context, plan: &Plan, uplink: &mut Uplink) -> bool {
        let open = self.lanes.iter_mut().filter(|(_, lane)| !lane.queue.is_empty() && lane.rests_until <= cx.now);
        let need = |lane: &Lane| (lane.queue.len() << 16) / lane.length.max(1);
        // Members break ties differently, so that they do not all start with the same owner.
        let turn = |seat: &Seat| u64::from(seat.0 + 1).wrapping_mul(cx.me.id.incarnation | 1);
        let ranked = open.map(|(&seat, lane)| (Reverse((need(lane), turn(&seat))), (seat, lane)));
        let Some((seat, lane)) = uplink.first_open(cx, ranked, |(seat, _)| plan.contact(*seat).id) else {
            return false;
        };
        let Some((id, index)) = lane.queue.pop_front() else { return false };
        let Some(input) = self.inputs.iter_mut().find(|input| input.id == id) else { return true };
        let Some(outgoing) = input.chunks.get_mut(&index) else { return true };
        outgoing.sent = Some((seat, false));
        input.sent_bytes += outgoing.payload.bytes();
        if lane.unacknowledged == 0 && lane.rests_until + RETRY < cx.now || lane.moved_at.is_none() {
            lane.moved_at = Some(cx.now);
        }
        lane.unacknowledged += 1;
        self.started = true;
        self.began.get_or_insert(cx.now);
        let (Amount { samples, weight }, format) = (input.amount, input.format);
        let part =
            Part { round: self.round, level: self.level, input: id, samples: Some(samples), weight, format, index };
        uplink.send(cx, plan.contact(seat), Label::Part(part), outgoing.payload.clone());
        true
    }

    pub fn on_ack(&mut self, cx: &mut Context, from: Seat, part: Part, kept: bool) {
        let input = self.inputs.iter_mut().find(|input| input.id == part.input);
        let Some(outgoing) = input.and_then(|input| input.chunks.get_mut(&part.index)) else { return };
        if outgoing.sent != Some((from, false)) {
            return;
        }
        outgoing.sent = kept.then_some((from, true));
        let owns = self.layout.as_ref().is_some_and(|layout| layout.owner(part.index) == from);
        let Some(lane) = self.lanes.get_mut(&from).filter(|_| owns) else { return };
        lane.unacknowledged -= 1;
        if kept {
            lane.moved_at = Some(cx.now);
        } else {
            lane.queue.push_front((part.input, part.index));
            lane.rests_until = cx.now + RETRY;
        }
    }

    /// Sends again what was under way to an owner whose connection has gone.
    pub fn lost(&mut self, now: Time, seat: Seat) {
        let outgoing = self.inputs.iter_mut().flat_map(|input| input.chunks.values_mut());
        outgoing.filter(|outgoing| outgoing.sent == Some((seat, false))).for_each(|outgoing| outgoing.sent = None);
        if let Some(lane) = self.lanes.get_mut(&seat) {
            lane.rests_until = now + RETRY;
        }
        self.requeue(now);
    }

    /// How many parts have yet to be acknowledged.
    pub fn left(&self) -> usize {
        self.lanes.values().map(Lane::left).sum()
    }

    pub fn has_started(&self) -> bool {
        self.started
    }

    /// How long the rest should take. An owner that has stalled is expected to go on stalling for as long again.
    pub fn time_left(&self, cx: &Context, uplink: &Uplink) -> Duration {
        let left = match self.layout {
            Some(_) => self.left(),
            None => self.inputs.iter().map(|input| input.chunks.len()).sum(),
        };
        let stall = self.lanes.values().map(|lane| lane.stalled_for(cx).saturating_sub(SILENCE)).max();
        match left {
            0 => Duration::ZERO,
            left => uplink.time_left_for(cx, left as u64 * self.part_bytes(cx)).max(ms(1)) + stall.unwrap_or_default(),
        }
    }

    /// When the lanes began, how long the median one takes in all, and until when this link is known to have worked.
    fn usual_pace(&self, cx: &Context) -> Option<(Time, Duration, Time)> {
        let mut lanes: Vec<&Lane> = self.lanes.values().filter(|lane| lane.length > 0).collect();
        lanes.sort_by(|a, b| b.share_done(0).total_cmp(&a.share_done(0)).then(a.moved_at.cmp(&b.moved_at)));
        let median = lanes.get(lanes.len() / 2).filter(|lane| lane.left() < lane.length)?;
        let (began, moved_at) = (self.began?, median.moved_at?);
        let until = if median.left() == 0 { moved_at + cx.since(moved_at) } else { moved_at };
        Some((began, (moved_at - began).div_f64(median.share_done(0)), until))
    }

    /// The owners that take nothing, or far too little.
    pub fn stuck(&self, cx: &Context, plan: &Plan, uplink: &Uplink) -> Vec<Seat> {
        let slack = uplink.slack(self.part_bytes(cx));
        let allowed = LAGGING + slack;
        let pace = self.usual_pace(cx);
        let lagging = |lane: &Lane, held_up| {
            pace.is_some_and(|(began, whole, until)| {
                until - began > whole.mul_f64(lane.share_done(1)) + allowed + held_up
            })
        };
        let sound = uplink.is_sound(cx);
        let patience = if sound { SILENCE } else { 3 * SILENCE } + slack;
        let stuck = |seat: Seat, lane: &Lane| {
            let held_up = cx.inbound_head_of_line(plan.contact(seat).id);
            let patience = patience + cx.head_of_line(plan.contact(seat).id);
            // An owner that has stalled on some other chunk is sent no part, and there may be no lane to compare with.
            let is_unjudged = lane.left() > 0 && lane.moved_at.is_none() && pace.is_none();
            lane.stalled_for(cx) > patience
                || is_unjudged && uplink.stalled_for(cx, plan.contact(seat).id) > 2 * patience
                || sound
                    && lane.left() > 0
                    && uplink.load_on(cx, plan.contact(seat).id).is_none()
                    && lagging(lane, held_up)
        };
        self.lanes.iter().filter(|(seat, lane)| stuck(**seat, lane)).map(|(&seat, _)| seat).collect()
    }
}

impl Lane {
    fn left(&self) -> usize {
        self.queue.len() + self.unacknowledged
    }

    /// The share of its parts that would be done with `more` of them.
    fn share_done(&self, more: usize) -> f64 {
        ((self.length + more).saturating_sub(self.left()) as f64 / self.length.max(1) as f64).min(1.0)
    }

    /// How long the owner has kept us waiting. A lane that only waits for its turn on our uplink has not stalled.
    fn stalled_for(&self, cx: &Context) -> Duration {
        let waiting = self.unacknowledged > 0 || self.left() > 0 && self.rests_until + RETRY >= cx.now;
        self.moved_at.filter(|_| waiting).map(|at| cx.since(at)).unwrap_or_default()
    }
}
