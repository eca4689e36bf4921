//! The asker's side of the exchange: finding donors, keeping enough on order, and taking in their answers.

use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use super::Exchange;
use crate::runtime::context::Context;
use crate::transfer::blob::Blob;
use crate::transfer::{Claim, Uplink, catch_up_share};
use crate::types::ids::{Contact, PeerId};
use crate::types::payload::Payload;
use crate::types::time::ms;
use crate::wire::action::Action;
use crate::wire::message::{Have, Request, Urgency};
use crate::wire::note::Refusal;

/// What this peer no longer needs is kept for this long after another last asked for it, but only so many.
pub(super) const LINGER: Duration = ms(3000);
const MAX_LINGERING: usize = 3;
/// A `Have` for something unknown is kept for this long, as the news of it may be just behind.
const EARLY_FOR: Duration = ms(3000);
const MAX_EARLY: usize = 256;
/// A peer keeps on order what it received in this long, and a few chunks more.
pub(super) const ORDER_TIME: Duration = ms(600);
const MIN_ON_ORDER: usize = 6;
/// How many donors a peer that is catching up tries at once. With a large state each has less to spare.
const FIRST_DONORS: usize = 4;
const FIRST_DONORS_OF_LARGE: usize = 12;

impl Exchange {
    /// Ends a tick: drops what is no longer wanted, and finds more sources, with `donor`, for what has stalled.
    pub fn sweep(&mut self, cx: &mut Context, uplink: &Uplink, mut donor: impl FnMut(&mut Context) -> Option<Contact>) {
        self.kept = std::mem::take(&mut self.wanted);
        self.sweep_preview(cx);
        let unwanted = self.blobs.iter().filter(|(root, blob)| blob.is_named() && !self.kept.contains(root));
        let mut unwanted: Vec<_> =
            unwanted.map(|(&root, blob)| (blob.wanted_at.filter(|_| !blob.is_from_disk), root)).collect();
        unwanted.sort_unstable();
        for (newer, (wanted_at, root)) in unwanted.into_iter().rev().enumerate() {
            if newer >= MAX_LINGERING || wanted_at.is_none_or(|at| cx.now - at > LINGER) {
                self.blobs.remove(&root);
            } else if let Some(blob) = self.blobs.get_mut(&root).filter(|_| cx.one_state) {
                blob.make_room(cx);
            }
        }
        self.early.retain(|(at, _, have)| cx.now - *at < EARLY_FOR && !self.blobs.contains_key(&have.root));

        let first_donors = if cx.one_state { FIRST_DONORS_OF_LARGE } else { FIRST_DONORS };
        for (root, blob) in &mut self.blobs {
            blob.expire(cx);
            // Those who can be dialled hunt first, since what they find the others can get from them.
            let patience = if blob.catching_up || cx.me.address.is_some() { ms(600) } else { ms(1500) };
            let waited = cx.since(blob.hunted_at.map_or(blob.progress_at, |at| at.max(blob.progress_at)));
            let fresh = blob.catching_up && blob.hunted_at.is_none();
            // A large state's donors drop out as they step, and those that are left may be too busy.
            let is_short = cx.one_state
                && blob.catching_up
                && blob.hunted_at.is_some_and(|at| blob.declined_at > Some(at + patience));
            let hunts = blob.whole.is_none() && blob.is_named() && self.kept.contains(root);
            if hunts && (fresh || is_short || waited > patience) {
                blob.hunted_at = Some(cx.now);
                blob.ask_again(cx);
                let has_enough = is_short && waited <= patience && blob.neighbour_count() >= first_donors;
                for _ in 0..if fresh { first_donors } else { 2 * usize::from(!has_enough) } {
                    donor(cx).into_iter().for_each(|contact| blob.introduce(cx, contact));
                }
            }
            for _ in 0..std::mem::take(&mut blob.vacancies) {
                donor(cx).into_iter().for_each(|contact| blob.introduce(cx, contact));
            }
            blob.tell(cx, uplink.advertised());
            if hunts && blob.catching_up {
                self.supply.note(cx.now, blob.full_donors());
            }
        }
        self.decline_overdue(cx, uplink);
        self.order(cx, uplink);
    }

    /// Whether `root` is incomplete, and a donor has lately been too busy to send it.
    pub fn is_scarce(&self, cx: &Context, root: Hash) -> bool {
        let missing = self.blobs.get(&root).filter(|blob| blob.whole.is_none());
        missing.and_then(|blob| blob.declined_at).is_some_and(|at| cx.now - at < LINGER)
            && self.intake.was_refused(cx.now)
    }

    /// Tries all these as sources of what it fetches to catch up with a large state, whenever that looks for more. It needs
    /// every uplink in reach, and at each seal it has to find its donors anew.
    pub fn enlist(&mut self, cx: &Context, mates: &[Contact]) {
        for blob in self.blobs.values_mut().filter(|blob| blob.catching_up && blob.hunted_at == Some(cx.now)) {
            mates.iter().for_each(|&mate| blob.introduce(cx, mate));
        }
    }

    /// Orders as much as the downlink has lately carried.
    fn order(&mut self, cx: &mut Context, uplink: &Uplink) {
        let on_order = self.on_order();
        // A downlink is seldom slower than the uplink beside it, so those on whom others wait need not start slowly.
        let eager = if self.claim.urgency <= Urgency::Seeding { uplink.speed().bytes_in(ORDER_TIME) } else { 0 };
        let missing = self.kept.iter().filter_map(|root| self.blobs.get(root)).filter(|blob| blob.whole.is_none());
        // A large state's chunk takes a home's uplink most of that time, so the slower donors would be left idle.
        let order_time =
            if cx.one_state && missing.clone().any(|blob| blob.is_state) { 2 * ORDER_TIME } else { ORDER_TIME };
        let bundle = missing.map(|blob| blob.bundle(cx)).min().unwrap_or(1);
        let least = (MIN_ON_ORDER * bundle).max((eager / cx.charter.chunk_bytes(Stage::Update)) as usize);
        let mut room = (least + self.intake.arrivals_in(cx.now, order_time)).saturating_sub(on_order);
        self.headway = self.blobs.values().filter_map(Blob::headway).max().unwrap_or(self.headway);
        // Owners' steps are too small to hold a download up, and those who are served evenly have the most to pass on.
        let worth = match (cx.shards.is_empty(), cx.one_state && self.is_behind) {
            (true, _) => self.headway,
            (false, true) => self.share_to_claim(cx, uplink),
            (false, false) => 0,
        };
        let straggling = Claim { worth, is_lagging: self.claim.is_lagging, ..Claim::default() };
        for root in &self.kept {
            if let Some(blob) = self.blobs.get_mut(root).filter(|blob| blob.whole.is_none()) {
                // Each gets a trickle at least, so that its donors keep it.
                let trickle = usize::from(blob.on_order() == 0 && cx.now - blob.ordered_at > LINGER / 2);
                let claim = if blob.catching_up { straggling } else { self.claim };
                room = room.saturating_sub(blob.order(cx, room.max(trickle), claim));
                // Where donors are scarce, what is less urgent would only take their time from this.
                if blob.declined_at.is_some_and(|at| cx.now - at < LINGER / 3) {
                    room = 0;
                }
            }
        }
    }

    /// See [`catch_up_share::claim`]. Scarce donors serve a far faster uplink first, which then feeds the other askers.
    fn share_to_claim(&self, cx: &Context, uplink: &Uplink) -> u32 {
        let one_copy = self.supply.time_for(cx.charter.state_bytes());
        let share = catch_up_share::claim(self.arrears.age(cx), self.missing_of_state(cx), one_copy);
        let bytes = self.replayed_bytes.unwrap_or(cx.charter.state_bytes());
        let cut = |pace| catch_up_share::within_reach(share, bytes, pace, &self.supply);
        let share = self.pace.shown(cx.now).map_or(share, cut);
        share + u32::from(share == catch_up_share::SCARCE && self.supply.is_outdone_by(uplink.speed()))
    }

    /// How much of a state it has yet to fetch, from 0 to 1. One that only replays is taken to lack all.
    fn missing_of_state(&self, cx: &Context) -> f64 {
        let states = self.missing().filter(|(_, blob)| blob.is_state);
        let missing = states.map(|(_, blob)| blob.lacking()).reduce(|sum, lacking| sum + lacking);
        missing.map_or(1.0, |chunks| chunks as f64 / f64::from(cx.charter.model.state_chunks()))
    }

    pub fn on_have(&mut self, cx: &mut Context, uplink: &Uplink, from: PeerId, have: Have) {
        let Some(blob) = self.blobs.get_mut(&have.root) else {
            let chunks = cx.charter.model.state_chunks() as usize;
            let sane = have.chunks.fits(chunks) || have.chunks.fits(cx.charter.model.gradient_chunks() as usize);
            if self.early.len() < MAX_EARLY && sane {
                self.early.push_back((cx.now, from, Have { others: Vec::new(), ..have }));
            }
            return;
        };
        let asks = have.chunks.count() == 0 || blob.whole.is_some();
        if !blob.on_have(cx, from, have) {
            return cx.refuse(Some(from), Refusal::Malformed);
        }
        if asks {
            blob.tell(cx, uplink.advertised());
        }
        self.order(cx, uplink);
    }

    pub fn on_decline(&mut self, cx: &mut Context, uplink: &Uplink, from: PeerId, request: Request) {
        match self.blobs.get_mut(&request.root) {
            Some(blob) if request.chunks.is_empty() => blob.forget(from),
            Some(blob) => blob.on_decline(cx, from, &request.chunks),
            None => return,
        }
        self.order(cx, uplink);
    }

    pub fn on_busy(&mut self, cx: &mut Context, uplink: &Uplink, from: PeerId, request: Request) {
        let on_order = self.blobs.get(&request.root).map_or(0, Blob::on_order);
        (0..request.chunks.len().min(on_order)).for_each(|_| self.intake.on_refusal(cx.now));
        self.on_decline(cx, uplink, from, request);
    }

    pub fn on_spent(&mut self, cx: &mut Context, uplink: &Uplink, from: PeerId, request: Request) {
        if let Some(blob) = self.blobs.get_mut(&request.root) {
            blob.on_spent(from, &request.chunks);
            self.order(cx, uplink);
        }
    }

    pub fn on_piece(
        &mut self,
        cx: &mut Context,
        uplink: &Uplink,
        from: PeerId,
        root: Hash,
        index: u32,
        chunk: &Payload,
    ) {
        if !self.admit(cx, from, (root, index), chunk) {
            return;
        }
        let Some(blob) = self.blobs.get_mut(&root).filter(|blob| blob.whole.is_none()) else { return };
        if blob.on_piece(cx, from, index, chunk) {
            self.intake.on_arrival(cx.now, from, blob.uplink_of(from), chunk.bytes());
            if blob.shelves {
                cx.act(Action::Shelve(vec![chunk.clone()]));
            }
        } else {
            cx.refuse(Some(from), Refusal::WrongChunk);
        }
        if blob.whole.is_some() && blob.is_named() && !blob.catching_up {
            self.update_time = 2 * cx.since(blob.half_at);
        }
        if blob.is_sufficient() {
            cx.wake_soon();
        }
        blob.tell(cx, uplink.advertised());
        if blob.catching_up && self.is_behind && cx.one_state {
            self.pace.note(cx.now, self.intake.pace(cx.now, self.on_order()));
        }
        self.order(cx, uplink);
    }
}
