//! The donor's side of the exchange: which orders it takes, and in which order it serves them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::{Format, Hash, Stage};

use super::Exchange;
use crate::runtime::context::Context;
use crate::transfer::Uplink;
use crate::transfer::blob::Blob;
use crate::transfer::catch_up_share::{self, SCARCE};
use crate::types::ids::PeerId;
use crate::types::time::{Time, ms};
use crate::wire::message::{Label, Message, Request, Urgency};

/// Orders wait for the uplink for about this long at most.
const QUEUE_TIME: Duration = ms(150);
/// Deciders fetch from the few owners, and have nowhere else to go.
const MAX_DECIDERS_ORDERS: usize = 128;
/// However urgent they claim to be, no more of one asker's wait. An honest one has far fewer with any one donor.
const MAX_ORDERS_PER_ASKER: usize = 256;
/// While a round needs the whole uplink, peers that are catching up get one chunk in so many.
const CATCH_UP_TURN: u64 = 8;
/// With a large state and large updates they get this many bytes for each that goes to the round's trainers, as a
/// fraction. A download that drags on needs more updates, so to serve it slowly costs more in all. The seal waits for the trainers.
const CATCH_UP_WEIGHT: (i64, i64) = (7, 3);
/// Neither side saves up more than this while the other asks for nothing.
const MAX_OWED_BYTES: i64 = 6 << 20;
/// Any member can say that it is starved, so such peers get no more than this many chunks for each part of the round.
const STARVED_CHUNKS_PER_PART: u32 = 3;
/// Whoever is fetching something asks for more of it within this long.
const ASKING_GAP: Duration = ms(2000);

pub(super) struct Order {
    pub from: PeerId,
    root: Hash,
    index: u32,
    urgency: Urgency,
    worth: u32,
    catching_up: bool,
    /// Whether it is for a step in memory, and its asker's download of the state stands still until it has that.
    blocks_download: bool,
    /// Whether it goes ahead of this peer's own parts.
    is_starved: bool,
    at: Time,
}

impl Order {
    /// The least is served first.
    fn rank(&self) -> (bool, Urgency, Reverse<u32>) {
        (!self.blocks_download, self.urgency, Reverse(self.worth))
    }
}

impl Exchange {
    /// `busy` says that the round's own parts will fill the uplink for a while.
    pub fn on_request(&mut self, cx: &mut Context, uplink: &Uplink, from: PeerId, mut request: Request, busy: bool) {
        // The asker's picture of this peer is out of date if it has dropped the chunks, or begun to fetch them anew.
        let has_all = |blob: &&mut Blob| request.chunks.iter().all(|&index| blob.chunk(index).is_some());
        let Some(blob) = self.blobs.get_mut(&request.root).filter(has_all) else {
            return cx.send(from.into(), Message::Decline(Request { chunks: Vec::new(), ..request }));
        };
        let Some(chunk) = request.chunks.first().and_then(|&index| blob.chunk(index)) else { return };
        let chunk_bytes = cx.charter.queued_bytes(chunk);
        blob.wanted_at = Some(cx.now);
        if request.catching_up && !request.insists && self.quota.is_spent(cx) {
            return cx.send(from.into(), Message::Spent(request));
        }
        let can_wait = request.catching_up && request.urgency > Urgency::Lagging;
        let blocks_download = can_wait && cx.one_state && steps_go_first(cx) && !blob.is_state && !blob.is_from_disk;
        // With a large state, those who catch up get their share only if their queue does not run dry. They may keep the
        // window full, so the steps that go ahead of them need room too.
        let is_favoured = cx.one_state && (can_wait || steps_go_first(cx) && !self.queues[1].is_empty());
        let queue = &mut self.queues[usize::from(can_wait)];
        let is_starved = request.insists && !request.catching_up;
        let spare = if uplink.has_room(cx) || is_favoured || busy && is_starved {
            3
        } else {
            usize::from(!busy || request.catching_up)
        };
        let queued = if busy && !(is_favoured && steps_go_first(cx)) {
            0
        } else {
            uplink.speed().bytes_in(QUEUE_TIME) / chunk_bytes
        };
        let room = spare + queued as usize;
        request.chunks.truncate(256);
        let Request { root, urgency, worth, catching_up, .. } = request;
        let room = if blocks_download { room * blob.bundle(cx) } else { room };
        let room = if urgency == Urgency::Deciding { MAX_DECIDERS_ORDERS * blob.bundle(cx) } else { room };
        let ahead = queue.iter().filter(|order| order.rank() <= (!blocks_download, urgency, Reverse(worth))).count();
        let theirs = queue.iter().filter(|order| order.from == from).count();
        let room = room.saturating_sub(ahead).min(MAX_ORDERS_PER_ASKER.saturating_sub(theirs));
        let taken = request.chunks.drain(..room.min(request.chunks.len()));
        queue.extend(taken.map(|index| Order {
            from,
            root,
            index,
            urgency,
            worth,
            catching_up,
            blocks_download,
            is_starved,
            at: cx.now,
        }));
        if !request.chunks.is_empty() {
            decline(cx, uplink, from, request);
        }
    }

    /// The receiver of a chunk has acknowledged it.
    pub fn on_delivered(&mut self, root: Hash, index: u32) {
        self.blobs.get_mut(&root).into_iter().for_each(|blob| blob.on_delivered(index));
    }

    /// How many chunks of `root` may be nowhere else, while it is new or somebody is asking for it.
    pub fn last_copies(&self, cx: &Context, root: Hash) -> usize {
        let blob = self.blobs.get(&root);
        let wanted =
            blob.filter(|blob| cx.since(blob.progress_at.max(blob.wanted_at.unwrap_or_default())) < ASKING_GAP);
        wanted.map_or(0, |blob| blob.last_copies())
    }

    /// Gives back the orders that have waited too long.
    pub(super) fn decline_overdue(&mut self, cx: &mut Context, uplink: &Uplink) {
        for queue in &mut self.queues {
            // To ask again takes a starved peer as long as its messages are held up.
            let is_overdue = |cx: &Context, order: &Order| {
                cx.now - order.at > 6 * QUEUE_TIME + if order.is_starved { cx.head_of_line(order.from) } else { ms(0) }
            };
            while let Some(Order { from, root, index, urgency, worth, catching_up, .. }) =
                queue.iter().position(|order| is_overdue(cx, order)).and_then(|at| queue.remove(at))
            {
                let request = Request { root, chunks: vec![index], urgency, worth, catching_up, insists: false };
                decline(cx, uplink, from, request);
            }
        }
    }

    /// Whether the next chunk on the uplink should go to a peer that is catching up, ahead of the round's.
    ///
    /// A large state's chunk has the bytes of many coded ones, so its turns would take most of the uplink. They are counted
    /// in bytes while deciders wait, and at all times by a peer that is no seeder: it has little to give, and its own upload
    /// is long. Where owners step, their [claims](Self::is_claim_due) take the place of turns.
    pub fn is_catch_up_turn(&mut self, cx: &Context) -> bool {
        self.turn += 1;
        if !self.turn.is_multiple_of(CATCH_UP_TURN) || cx.one_state && steps_go_first(cx) {
            return false;
        }
        let deciders_wait = self.queues[0].iter().any(|order| order.urgency == Urgency::Deciding);
        let holds_up_round = self.claim.urgency > Urgency::Seeding || deciders_wait;
        let parts = cx.charter.full_chunk_bytes(Format::F32) / cx.charter.chunk_bytes(Stage::Contribution);
        !(cx.one_state && holds_up_round) || self.turn.is_multiple_of(CATCH_UP_TURN * parts.max(1))
    }

    /// Whether peers that are catching up go ahead of the round's orders. They never do of a decider's or a seeder's.
    pub fn owes_catch_up(&self, cx: &Context) -> bool {
        let can_wait = |order: &Order| order.urgency > Urgency::Seeding && !steps_go_first(cx);
        cx.one_state && self.owed_bytes >= 0 && self.queues[0].iter().all(can_wait)
    }

    /// Whether those who catch up with a large state have had less of the uplink than they claim, in a run whose owners step.
    /// A peer whose own upload `is_tight` leaves them to others, unless those are too few.
    pub fn is_claim_due(&self, cx: &Context, uplink: &mut Uplink, is_tight: impl FnOnce() -> bool) -> bool {
        let orders = self.queues[1].iter().filter(|_| cx.one_state && steps_go_first(cx));
        let claims = BTreeMap::from_iter(orders.map(|order| (order.from, order.worth.min(SCARCE))));
        // Anybody can be a stranger, and claim to be behind for good.
        let trusted = claims.iter().filter(|&(&asker, _)| cx.trusts(asker)).map(|(_, &claim)| claim);
        !claims.is_empty()
            && (claims.values().sum::<u32>() >= SCARCE / 2 || !is_tight())
            && uplink.owes_catch_up(catch_up_share::total(trusted))
    }

    /// Sends one chunk of that. Members' steps go first, or each donor would have the next state later.
    pub fn serve_claimed(&mut self, cx: &mut Context, uplink: &mut Uplink) -> bool {
        self.serve(cx, uplink, false) || self.serve(cx, uplink, true)
    }

    /// Sends one ordered chunk, if there is one whose receiver is taking them.
    pub fn serve(&mut self, cx: &mut Context, uplink: &mut Uplink, catching_up: bool) -> bool {
        self.serve_one(cx, uplink, catching_up, |_| true)
    }

    /// The same for an update that has a draft or a seal.
    pub fn serve_named(&mut self, cx: &mut Context, uplink: &mut Uplink) -> bool {
        let preview = self.preview.map(|preview| preview.root);
        self.serve_one(cx, uplink, false, |order| Some(order.root) != preview)
    }

    /// The same for the round, but only orders that the seal waits for may fill the uplink.
    pub fn serve_without_queueing(&mut self, cx: &mut Context, uplink: &mut Uplink) -> bool {
        if self.queues[0].is_empty() || uplink.is_drained(cx) {
            return self.serve(cx, uplink, false);
        }
        self.serve_one(cx, uplink, false, |order| matches!(order.urgency, Urgency::Deciding | Urgency::Lagging))
    }

    /// The same for a peer that is starved of an update, unless it is the turn of this peer's own parts. Those can fill
    /// a thin uplink for minutes, and meanwhile that peer would neither train nor vote, and would give the update up.
    pub fn serve_starved(&mut self, cx: &mut Context, uplink: &mut Uplink) -> bool {
        let served =
            self.ahead_of_parts < STARVED_CHUNKS_PER_PART && self.serve_one(cx, uplink, false, |it| it.is_starved);
        self.ahead_of_parts = if served { self.ahead_of_parts + 1 } else { 0 };
        served
    }

    fn serve_one(
        &mut self,
        cx: &mut Context,
        uplink: &mut Uplink,
        catching_up: bool,
        may_go: impl Fn(&Order) -> bool,
    ) -> bool {
        let queue = &mut self.queues[usize::from(catching_up)];
        let ranked = queue.iter().enumerate().filter(|(_, order)| may_go(order)).map(|(at, order)| (order.rank(), at));
        let next = uplink.first_open(cx, ranked, |&at| queue[at].from);
        let Some(Order { from, root, index, urgency, catching_up, .. }) = next.and_then(|at| queue.remove(at)) else {
            return false;
        };
        if let Some(chunk) = self.blobs.get(&root).and_then(|blob| blob.chunk(index)) {
            let send = if urgency <= Urgency::Seeding { Uplink::send } else { Uplink::send_to_anyone };
            send(uplink, cx, from.into(), Label::Piece { root, index, catching_up }, chunk.clone());
            let (bytes, (ours, theirs)) = (chunk.bytes() as i64, CATCH_UP_WEIGHT);
            let change = if catching_up { -bytes } else { bytes * ours / theirs };
            self.owed_bytes = (self.owed_bytes + change).clamp(-MAX_OWED_BYTES, MAX_OWED_BYTES);
            if catching_up {
                self.served_state_at = Some(cx.now);
                self.quota.give(cx, chunk.format());
            }
        }
        true
    }
}

/// Whether updates go ahead of the state. Owners' steps are small, and a member that lacks the last is no donor.
fn steps_go_first(cx: &Context) -> bool {
    !cx.shards.is_empty()
}

/// Gives orders back, and says whether that is for want of uplink.
fn decline(cx: &mut Context, uplink: &Uplink, to: PeerId, request: Request) {
    let message = if uplink.is_too_busy_for(cx, to) { Message::Busy } else { Message::Decline };
    cx.send(to.into(), message(request));
}
