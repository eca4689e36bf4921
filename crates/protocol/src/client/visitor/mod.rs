//! The visitor: borrows the state that is its [`choice`], and verifies every chunk against the seal. The organiser's
//! gives [`warrants`], [`orders`] and [`amendments`].

mod amendments;
mod choice;
mod end;
mod job_texts;
mod keepers;
mod orders;
mod warrants;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use self::amendments::Amending;
pub use self::amendments::Footing;
pub use self::end::RunEnd;
use self::keepers::Reserving;
pub use self::orders::{Basis, Delivery, Draft, Repeat, Stakes};
pub use self::warrants::{Handover, NoWarrant, Quorum, warrant_for};
use super::download::Download;
use super::request::{Arrival, OwnDisk, StateCopy, VisitError, Wish};
use super::survey::{SILENCE, Survey};
use crate::types::anchor::{Anchor, AnchorId, Warrant};
use crate::types::charter::Charter;
use crate::types::ids::{BytesPerSecond, Epoch, PeerId};
use crate::types::payload::Payload;
use crate::types::rendezvous::ASK_EVERY;
use crate::types::seal::{Seal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::wire::action::Action;
use crate::wire::event::Event;
use crate::wire::message::{AnchorMessage, Borrow, Label, Message, Read, Visit};
use crate::wire::note::Refusal;

/// The visit fails after this long without a new chunk, or a new part of a long log. That outlasts a fresh anchor, and gives a holder that cannot be
/// dialled the time to copy its checkpoint to a peer that can.
const PATIENCE: Duration = ms(45_000);
/// It waits longer by the time that a holder needs to read a state at this speed.
const SLOW_DISK: BytesPerSecond = BytesPerSecond(30_000_000);
/// It does without the swarm after this long, if nobody at all has answered.
const DIAL_PATIENCE: Duration = ms(12_000);
const MAX_LENDERS: usize = 5;
const MAX_DOWNLOADS: u32 = 5;

/// One visit. A driver gives it the network's events, calls [`tick`](Self::tick) a few times a second, and drains
/// [`poll`](Self::poll). It only ever asks to send, greet, hang up, take note and read the public DHT.
pub struct Visitor {
    charter: Arc<Charter>,
    survey: Survey,
    disk: OwnDisk,
    wish: Option<Wish>,
    /// The indices of the chunks to fetch, and whether to keep them once they are verified.
    wanted: (Vec<u32>, bool),
    /// What each peer was last asked for. A loan of anything else is not taken.
    asked: BTreeMap<PeerId, Borrow>,
    /// It stays when it is done, so that its lenders go on keeping the state.
    download: Option<Download>,
    downloads: u32,
    progress_at: Time,
    lent_at: Time,
    /// Since when it has been free to choose a state, and has had none.
    choosing_since: Option<Time>,
    /// The newest anchor when the survey was first complete, and when that was.
    surveyed: Option<(AnchorId, Time)>,
    reserving: Option<Reserving>,
    /// The order that it is delivering, and how many peers must still have its state when the first is given it.
    order: Option<(Anchor, usize)>,
    /// The warrant that it is delivering.
    warrant: Option<Warrant>,
    amending: Amending,
    job_text: Option<job_texts::WantedText>,
}

impl Visitor {
    /// Begins to look for peers.
    pub fn new(arrival: Arrival, now: Time) -> Self {
        Self {
            survey: Survey::new(&arrival, now),
            charter: arrival.charter,
            disk: arrival.disk,
            wish: None,
            wanted: Default::default(),
            asked: BTreeMap::new(),
            download: None,
            downloads: 0,
            progress_at: now,
            lent_at: now,
            choosing_since: None,
            surveyed: None,
            reserving: None,
            order: None,
            warrant: None,
            amending: Amending::default(),
            job_text: None,
        }
    }

    /// Sends it for the chunks whose indices are `wanted`.
    pub fn fetch(&mut self, wish: Wish, wanted: Vec<u32>) {
        (self.wish, self.wanted, self.progress_at) = (Some(wish), (wanted, true), self.survey.now);
    }

    /// Has it verify every chunk of a state that an order is to name, and keep none. An order needs voters too, so it
    /// looks for every peer that there is. Its own disk is no use to them.
    pub fn verify(&mut self, wish: Wish) {
        self.fetch(wish, (0..self.charter.initial_state.0.len() as u32).collect());
        self.wanted.1 = false;
        self.disk.states.clear();
    }

    /// Whether it is time to do without the swarm. The public DHT is given two more tries.
    pub fn is_deserted(&self) -> bool {
        let patience = DIAL_PATIENCE + if self.charter.clauses.rendezvous { 2 * ASK_EVERY } else { Duration::ZERO };
        !self.survey.has_answer() && self.survey.now - self.progress_at > patience
    }

    fn is_for_order(&self) -> bool {
        !self.wanted.1
    }

    /// The next thing for the driver to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.survey.actions.pop_front()
    }

    /// The epoch whose state is coming, and how many of its bytes are here.
    pub fn progress(&self) -> Option<(Epoch, u64)> {
        self.download.as_ref().map(|download| (download.seal.epoch, download.bytes))
    }

    /// Takes in an event.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.survey.now = now;
        match event {
            Event::Met(contact) => self.survey.on_met(contact),
            Event::Listed(addresses) => self.survey.add_addresses(addresses),
            Event::Lost(peer) => self.survey.on_lost(peer),
            Event::Heard(peer) => self.survey.on_heard(peer),
            Event::Received { from, message, .. } if self.survey.is_stranger(from) => {
                self.survey.on_strangers_message(from, message);
            }
            Event::Received { from, message, payload } if self.survey.is_in_touch(from) => {
                self.survey.on_heard(from);
                if let Err(reason) = self.on_message(from, message, payload) {
                    self.survey.refuse(from, reason);
                }
            }
            _ => {}
        }
    }

    /// Lets time pass.
    pub fn tick(&mut self, now: Time) {
        self.survey.now = now;
        if !self.survey.has_begun() || self.survey.is_fetching_log() || self.awaits_last_save() {
            self.progress_at = now;
        }
        self.survey.advance();
        self.asked.retain(|&peer, _| self.survey.is_in_touch(peer));
        if let Some(download) = &mut self.download {
            download.keep_lenders(|peer| self.survey.is_in_touch(peer));
            if download.lenders().len() > 0 {
                self.lent_at = now;
            }
        }
        if self.survey.is_complete() {
            self.surveyed.get_or_insert((self.survey.anchors.id(), now));
        }
        if self.is_for_order() || self.survey.is_complete() && self.download.is_none() && !self.has_choice() {
            self.survey.widen();
        }
        // What has arrived is kept for as long as nothing else is to be had: a holder may come back.
        let is_over = |it: &Download| {
            !self.is_still_right(&it.seal) || !it.is_done() && now - self.lent_at > SILENCE && self.has_other_than(it)
        };
        if self.order.is_none() && self.download.as_ref().is_some_and(is_over) {
            self.download = None;
        }
        let is_choosing = self.download.is_none() && self.may_choose();
        self.choosing_since = is_choosing.then(|| self.choosing_since.unwrap_or(now));
    }

    /// The state that it was sent for, or why that is not to be had, once it knows.
    pub fn outcome(&mut self) -> Option<Result<StateCopy, VisitError>> {
        if self.download.is_none() && self.awaits_last_save() {
            return None;
        }
        let waited = self.survey.now - self.progress_at;
        let is_deserted = self.is_deserted();
        let on_disk = self.disk.states.iter().position(|seal| Some(seal.rank()) == self.target());
        // If the disk's log is damaged, the order that it lacks may have undone that state.
        let has_all_orders = self.disk.anchors.last().is_none_or(|it| it.body.id.era <= self.survey.anchors.id().era);
        let on_disk = on_disk.filter(|_| has_all_orders || matches!(self.wish, Some(Wish::Seal(_))));
        if let Some(at) = on_disk.filter(|_| self.survey.has_settled() || is_deserted) {
            let copy = self.describe(self.disk.states[at].clone(), None);
            self.disk.states.remove(at);
            return Some(Ok(copy));
        }
        let is_sure = if self.is_for_order() { self.survey.has_searched_widely() } else { self.survey.has_settled() };
        if let Some(download) = self.download.as_mut().filter(|download| download.is_done() && is_sure) {
            let (seal, chunks) = (download.seal.clone(), std::mem::take(&mut download.chunks));
            return Some(Ok(self.describe(seal, Some(chunks))));
        }
        let patience = PATIENCE + SLOW_DISK.time_for(self.charter.state_bytes());
        let error = is_deserted.then_some(VisitError::NoAnswer);
        error.or_else(|| self.failure(waited > patience || self.downloads > MAX_DOWNLOADS)).map(Err)
    }

    fn describe(&self, seal: Seal, chunks: Option<BTreeMap<u32, Payload>>) -> StateCopy {
        let is_anchored = match self.wish {
            Some(Wish::Seal(_)) => self.is_anchored(&seal.rank()),
            _ => seal.checkpoint() == self.survey.anchors.newest().floor || self.target().is_some(),
        };
        let (first, newest) = (self.survey.anchors.first(), self.survey.anchors.newest());
        let era = newest.id.era;
        let is_sure = self.survey.is_fresh() && !self.survey.has_conflict;
        let confirmed = self.survey.confirmed.filter(|it| it.0 == era && is_sure);
        let is_newest = match self.wish {
            Some(Wish::Newest) => self.newest_states().all(|(_, (_, theirs))| theirs.closed <= seal.closed),
            _ => confirmed.is_some_and(|(_, floor)| seal.rank() >= floor),
        };
        StateCopy {
            is_newest,
            is_saved: is_anchored && self.saved().is_some_and(|saved| seal.closed <= saved.closed),
            is_current: confirmed.is_some(),
            later_saved: self.saved().map(|saved| saved.epoch).filter(|&epoch| epoch > seal.epoch),
            is_at_recovery: first.is_order() && !first.is_rollback() && newest.floor == first.floor,
            has_conflict: self.survey.has_conflict,
            has_answer: self.survey.has_answer(),
            run_epoch: self.survey.run_epoch().max(seal.epoch),
            first: self.survey.anchors.first_anchor().clone(),
            last: self.survey.anchors.anchor().clone(),
            seal,
            chunks,
        }
    }

    fn on_message(&mut self, from: PeerId, message: Message, payload: Option<Payload>) -> Result<(), Refusal> {
        match (message, payload) {
            (Message::Chunk(ticket, Label::Piece { root, index, .. }), Some(chunk)) => {
                self.survey.send(from, Message::Ack(ticket, true));
                if let Some(download) = self.download.as_mut().filter(|download| download.seal.state_root() == root) {
                    let before = download.bytes;
                    download.put(from, index, chunk).then_some(()).ok_or(Refusal::WrongChunk)?;
                    if download.bytes > before {
                        self.progress_at = self.survey.now;
                    }
                }
            }
            (Message::Anchoring(message), None) => match *message {
                AnchorMessage::Job(text) => self.on_job_text(from, text),
                AnchorMessage::Read(_, Read::Answer(floor)) => self.survey.on_read(floor),
                _ => {}
            },
            (Message::Visit(visit), None) => match *visit {
                Visit::Catalogue(catalogue) => {
                    self.survey.on_catalogue(from, *catalogue)?;
                    self.seek(from);
                    self.borrow(from);
                    self.amend(from);
                    self.exchange_job_text(from);
                    self.ask_to_reserve(from);
                    self.bring_up_to_date(from);
                }
                Visit::Loan(seals) => self.on_loan(from, seals)?,
                Visit::Recalled(root) => {
                    let ours = self.download.iter_mut().filter(|ours| ours.seal.state_root() == root);
                    ours.for_each(|ours| ours.keep_lenders(|lender| lender != from));
                }
                Visit::Head(seal, amendments) => self.on_head(seal, amendments)?,
                Visit::Amendments(amendments) => self.on_amendments(&amendments)?,
                Visit::Reserved(answer) => self.on_reserved(from, answer),
                Visit::Prepared(answer) if self.order.is_none() => self.on_reserved(from, answer),
                Visit::Inquire { .. }
                | Visit::AskHead(_)
                | Visit::Borrow(_)
                | Visit::Order(..)
                | Visit::Reserve(_)
                | Visit::Prepare(_)
                | Visit::Prepared(_)
                | Visit::Enact(..)
                | Visit::Seek(_)
                | Visit::AskAmendments => {}
            },
            _ => {}
        }
        if let Some(download) = &mut self.download {
            let (root, chunks) = (download.seal.state_root(), download.order(from));
            // An order for nothing keeps a loan alive.
            if !chunks.is_empty() || download.is_done() && download.lenders().any(|lender| lender == from) {
                self.survey.say(from, Visit::Order(root, chunks));
            }
        }
        Ok(())
    }

    /// Asks a peer for a loan the moment that it has said what it has, because in a quick run that does not last.
    fn borrow(&mut self, from: PeerId) {
        let of = |rank| self.survey.holders_of(rank).take(2 * MAX_LENDERS).any(|it| it == from).then_some(rank);
        let wanted = match &self.download {
            Some(download) if download.lenders().len() >= MAX_LENDERS || download.lenders().any(|it| it == from) => {
                None
            }
            Some(download) => of(download.seal.rank()).map(Borrow::Exactly),
            None if !self.may_choose() => None,
            None => self.target().and_then(of).map(Borrow::Exactly).or_else(|| self.newest_of(from)),
        };
        if let Some(wanted) = wanted {
            self.asked.insert(from, wanted);
            self.survey.say(from, Visit::Borrow(wanted));
        }
    }

    fn on_loan(&mut self, from: PeerId, seals: Vec<UncheckedSeal>) -> Result<(), Refusal> {
        let seals = seals
            .into_iter()
            .map(|seal| seal.check(&self.charter, self.survey.anchors.organiser(), &*self.survey.verifier));
        let mut seals = seals.collect::<Result<Vec<Seal>, _>>()?;
        if seals.is_empty() {
            seals.push(Seal::genesis(&self.charter));
        }
        let seal = &seals[seals.len() - 1];
        if self.download.is_none() && self.asked.get(&from).is_some_and(|&asked| self.is_as_asked(asked, &seals)) {
            let era = self.survey.anchors.id().era;
            self.download = Some(Download::new(seal.clone(), era, &self.wanted.0, self.wanted.1));
            self.downloads += 1;
            (self.progress_at, self.lent_at) = (self.survey.now, self.survey.now);
            // The others are asked at once, while they still have it.
            self.survey.hurry();
        }
        self.download.iter_mut().filter(|it| it.seal.rank() == seal.rank()).for_each(|download| download.add(from));
        Ok(())
    }
}
