//! The visitor: calls on peers, borrows the state that its [`survey`] picks, and verifies every chunk against the seal.

mod survey;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::download::Download;
use super::lender::MAX_ADDRESSES;
use super::wish::{StateCopy, VisitError, Wish};
use crate::action::Action;
use crate::branch::{HOLDERS_TO_SAVE, Rank};
use crate::charter::Charter;
use crate::event::Event;
use crate::ids::{BytesPerSecond, Epoch, PeerId, PeerKey};
use crate::keys::Verifier;
use crate::message::{Catalogue, Holdings, Label, Message, Visit};
use crate::note::{Note, Refusal};
use crate::payload::Payload;
use crate::roster::MAX_CARD_CHECKPOINTS;
use crate::seal::{Seal, UncheckedSeal};
use crate::time::{Time, ms};

/// Every peer is asked what it has this often, and an address that has not answered is tried a quarter as often.
const INQUIRE_EVERY: Duration = ms(500);
/// A peer that has said nothing for this long is hung up on. A state without a lender for this long is given up.
const SILENCE: Duration = ms(6000);
/// The visit fails after this long without a new chunk. A peer that has restarted alone needs half of it to answer.
const PATIENCE: Duration = ms(45_000);
/// It waits longer by the time that a holder needs to read a state at this speed.
const SLOW_DISK: BytesPerSecond = BytesPerSecond(30_000_000);
/// It fails after this long if nobody at all has picked up.
const DIAL_PATIENCE: Duration = ms(12_000);
const MAX_ADDRESSES_KEPT: usize = 256;
const MAX_LENDERS: usize = 5;
const MAX_BORROWED: usize = 64;
const MAX_DOWNLOADS: u32 = 5;

struct Source {
    address: Option<SocketAddr>,
    heard: Time,
    /// What it last said that it has, once the visitor has a seal that is as good as its tip.
    holdings: Option<Holdings>,
}

/// One visit. A driver gives it the network's events, calls [`tick`](Self::tick) a few times a second, and drains
/// [`poll`](Self::poll). It only ever asks to send, greet, hang up and take note.
pub struct Visitor {
    charter: Arc<Charter>,
    verifier: Arc<dyn Verifier>,
    wish: Wish,
    wanted: Vec<u32>,
    now: Time,
    actions: VecDeque<Action>,
    /// Each with the time at which to try it next.
    addresses: BTreeMap<SocketAddr, Time>,
    sources: BTreeMap<PeerId, Source>,
    /// Those who have sent something false. They are not asked again.
    liars: BTreeSet<PeerKey>,
    tip: Seal,
    inquire_at: Time,
    first_answer_at: Option<Time>,
    /// What has been asked for: a loan of anything else is not taken.
    borrowed: VecDeque<Rank>,
    download: Option<Download>,
    downloads: u32,
    progress_at: Time,
    lent_at: Time,
}

impl Visitor {
    /// Begins a visit for the chunks whose indices are `wanted`.
    pub fn new(
        charter: Arc<Charter>,
        verifier: Arc<dyn Verifier>,
        addresses: &[SocketAddr],
        (wish, wanted): (Wish, Vec<u32>),
        now: Time,
    ) -> Self {
        Self {
            tip: Seal::genesis(&charter),
            charter,
            verifier,
            wish,
            wanted,
            now,
            actions: VecDeque::new(),
            addresses: addresses.iter().take(MAX_ADDRESSES_KEPT / 4).map(|&address| (address, now)).collect(),
            sources: BTreeMap::new(),
            liars: BTreeSet::new(),
            inquire_at: now,
            first_answer_at: None,
            borrowed: VecDeque::new(),
            download: None,
            downloads: 0,
            progress_at: now,
            lent_at: now,
        }
    }

    /// The next thing for the driver to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The epoch whose state is coming, and how many of its bytes are here.
    pub fn progress(&self) -> Option<(Epoch, u64)> {
        let Download { seal, chunks, .. } = self.download.as_ref()?;
        Some((seal.epoch, chunks.values().map(Payload::bytes).sum()))
    }

    /// Whether peers have picked up, but none has caught up yet, and so none says what it has.
    pub fn is_kept_waiting(&self) -> bool {
        !self.sources.is_empty() && self.first_answer_at.is_none()
    }

    /// Takes in an event.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.now = now;
        match event {
            Event::Met(contact) if !self.liars.contains(&contact.id.key) && self.sources.len() < MAX_ADDRESSES_KEPT => {
                self.sources.entry(contact.id).or_insert(Source {
                    address: contact.address,
                    heard: now,
                    holdings: None,
                });
                self.say(contact.id, Visit::Inquire(self.tip.rank()));
            }
            Event::Lost(peer) => self.forget(peer),
            Event::Heard(peer) => _ = self.sources.entry(peer).and_modify(|source| source.heard = now),
            Event::Received { from, message, payload } => {
                let Some(source) = self.sources.get_mut(&from) else { return };
                source.heard = now;
                if let Err(reason) = self.on_message(from, message, payload) {
                    self.liars.insert(from.key);
                    self.actions.push_back(Action::Note(Note::Refused { from: Some(from), reason }));
                    self.hang_up(from);
                }
            }
            _ => {}
        }
    }

    /// Lets time pass. The visit is over when this gives something.
    pub fn tick(&mut self, now: Time) -> Option<Result<StateCopy, VisitError>> {
        self.now = now;
        if let Some(Download { seal, chunks, .. }) = self.download.take_if(|download| download.is_done()) {
            return Some(Ok(StateCopy { run_epoch: self.tip.epoch.max(seal.epoch), seal, chunks }));
        }
        let silent = self.sources.iter().filter(|(_, source)| now - source.heard > SILENCE).map(|(&peer, _)| peer);
        silent.collect::<Vec<_>>().into_iter().for_each(|peer| self.hang_up(peer));
        if self.download.as_ref().is_some_and(|download| download.lenders().len() > 0) {
            self.lent_at = now;
        }
        // What has arrived is kept for as long as nothing else is to be had: a holder may come back.
        let other = self.target().filter(|&rank| self.holders_of(rank).next().is_some());
        self.download
            .take_if(|download| now - self.lent_at > SILENCE && other.is_some_and(|rank| rank != download.seal.rank()));
        self.call_round();
        self.failure().map(Err)
    }

    fn call_round(&mut self) {
        for (&address, due) in &mut self.addresses {
            if self.now >= *due && !self.sources.values().any(|source| source.address == Some(address)) {
                *due = self.now + 4 * INQUIRE_EVERY;
                self.actions.push_back(Action::Greet(address));
            }
        }
        if self.now >= self.inquire_at {
            self.inquire_at = self.now + INQUIRE_EVERY;
            let peers: Vec<PeerId> = self.sources.keys().copied().collect();
            peers.into_iter().for_each(|peer| self.say(peer, Visit::Inquire(self.tip.rank())));
        }
    }

    fn failure(&self) -> Option<VisitError> {
        let (epoch, target) =
            (self.tip.epoch, self.download.as_ref().map(|download| download.seal.rank()).or(self.target()));
        let is_deserted = self.sources.is_empty() && self.first_answer_at.is_none();
        let patience =
            if is_deserted { DIAL_PATIENCE } else { PATIENCE + SLOW_DISK.time_for(self.charter.state_bytes()) };
        if self.now - self.progress_at > patience || self.downloads > MAX_DOWNLOADS {
            return Some(target.map_or(VisitError::NoAnswer, |rank| VisitError::NoLender(rank.epoch)));
        }
        let peers = self.holdings().map(|(_, holdings)| holdings.peers).max()?;
        let is_hopeless = self.wish == Wish::Saved && target.is_none() && self.is_surveyed();
        is_hopeless.then_some(match peers as usize {
            ..HOLDERS_TO_SAVE => VisitError::TooFewPeers { epoch, peers },
            _ => VisitError::NoneSavedYet { epoch, every: self.charter.checkpoint_every },
        })
    }

    fn on_message(&mut self, from: PeerId, message: Message, payload: Option<Payload>) -> Result<(), Refusal> {
        match (message, payload) {
            (Message::Chunk(ticket, Label::Piece { root, index, .. }), Some(chunk)) => {
                self.actions.push_back(Action::Send {
                    to: from.into(),
                    message: Message::Ack(ticket, true),
                    payload: None,
                });
                if let Some(download) = self.download.as_mut().filter(|download| download.seal.state_root() == root) {
                    let before = download.chunks.len();
                    download.put(from, index, chunk).then_some(()).ok_or(Refusal::WrongChunk)?;
                    if download.chunks.len() > before {
                        self.progress_at = self.now;
                    }
                }
            }
            (Message::Visit(visit), None) => match *visit {
                Visit::Catalogue(catalogue) => self.on_catalogue(from, catalogue)?,
                Visit::Loan(seal) => self.on_loan(from, seal)?,
                Visit::Recalled(root) => {
                    self.download
                        .iter_mut()
                        .filter(|ours| ours.seal.state_root() == root)
                        .for_each(|ours| ours.remove(from));
                }
                Visit::Inquire(_) | Visit::Borrow(_) | Visit::Order(..) => {}
            },
            _ => {}
        }
        if let Some(download) = &mut self.download {
            let (root, chunks) = (download.seal.state_root(), download.order(from));
            if !chunks.is_empty() {
                self.say(from, Visit::Order(root, chunks));
            }
        }
        Ok(())
    }

    fn on_catalogue(&mut self, from: PeerId, catalogue: Catalogue) -> Result<(), Refusal> {
        for address in
            catalogue.addresses.into_iter().take(MAX_ADDRESSES.min(MAX_ADDRESSES_KEPT - self.addresses.len()))
        {
            self.addresses.entry(address).or_insert(self.now);
        }
        if let Some(seal) = catalogue.seal.map(|seal| seal.check(&self.charter, &*self.verifier)).transpose()?
            && seal.rank() > self.tip.rank()
        {
            self.tip = seal;
        }
        let Some(holdings) = catalogue.holdings.filter(|holdings| holdings.tip <= self.tip.rank()) else {
            return Ok(());
        };
        if holdings.checkpoints.len() > MAX_CARD_CHECKPOINTS {
            return Err(Refusal::Malformed);
        }
        self.first_answer_at.get_or_insert(self.now);
        self.sources.entry(from).and_modify(|source| source.holdings = Some(holdings));
        self.borrow(from);
        Ok(())
    }

    /// Asks a peer for a loan the moment that it has said what it has, because in a quick run that does not last.
    fn borrow(&mut self, from: PeerId) {
        let rank = match &self.download {
            Some(download)
                if download.lenders().len() >= MAX_LENDERS || download.lenders().any(|peer| peer == from) =>
            {
                None
            }
            Some(download) => Some(download.seal.rank()),
            None => self.target().filter(|_| self.is_surveyed()),
        };
        let Some(rank) = rank.filter(|&rank| self.holders_of(rank).take(2 * MAX_LENDERS).any(|peer| peer == from))
        else {
            return;
        };
        if !self.borrowed.contains(&rank) {
            self.borrowed.truncate(MAX_BORROWED - 1);
            self.borrowed.push_front(rank);
        }
        let whatever_is_newest = self.wish == Wish::Newest && self.download.is_none();
        self.say(from, Visit::Borrow(Some(rank).filter(|_| !whatever_is_newest)));
    }

    fn on_loan(&mut self, from: PeerId, seal: Option<UncheckedSeal>) -> Result<(), Refusal> {
        let seal = seal.map(|seal| seal.check(&self.charter, &*self.verifier)).transpose()?;
        let seal = seal.unwrap_or_else(|| Seal::genesis(&self.charter));
        let rank = seal.rank();
        let is_newer = self.wish == Wish::Newest && self.borrowed.front().is_some_and(|&asked| rank > asked);
        if self.download.is_none() && (is_newer || self.borrowed.contains(&rank)) {
            self.download = Some(Download::new(seal, &self.wanted));
            self.downloads += 1;
            (self.progress_at, self.lent_at) = (self.now, self.now);
            // The others are asked at once, while they still have it.
            self.inquire_at = self.now;
        }
        self.download
            .iter_mut()
            .filter(|download| download.seal.rank() == rank)
            .for_each(|download| download.add(from));
        Ok(())
    }

    fn hang_up(&mut self, peer: PeerId) {
        self.actions.push_back(Action::Hangup(peer));
        self.forget(peer);
    }

    fn forget(&mut self, peer: PeerId) {
        self.sources.remove(&peer);
        self.download.iter_mut().for_each(|download| download.remove(peer));
    }

    fn say(&mut self, to: PeerId, visit: Visit) {
        self.actions.push_back(Action::Send { to: to.into(), message: Message::Visit(Box::new(visit)), payload: None });
    }
}
