//! A peer's side of a visit: it says what it has, and keeps a state in memory for as long as its chunks are ordered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use swarmstep_tensor::Hash;

use crate::membership::lobby::Lobby;
use crate::replica::Replica;
use crate::runtime::context::Context;
use crate::runtime::recent_rounds::Rounds;
use crate::storage::Checkpoints;
use crate::transfer::Uplink;
use crate::types::anchor::{MAX_ORDERS_SHOWN, Voter};
use crate::types::branch::Rank;
use crate::types::chain::MAX_SENT;
use crate::types::ids::{PeerId, PeerKey, SealName};
use crate::types::payload::{Manifest, Payload};
use crate::types::plan::Plan;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::wire::action::{JobId, Work};
use crate::wire::message::{Borrow, Catalogue, Holdings, Label, Message, Sought, Visit};
use crate::wire::note::Refusal;
use crate::wire::version::VERSION;

/// Each loan may cost a whole state's memory.
const MAX_LOANS: usize = 2;
/// A loan ends when nothing of it has been ordered for this long, and gives way to another after a fifth of that.
const LOAN_LIFE: Duration = ms(10_000);
/// An uplink that is full for minutes still spares one chunk this often, so that the visitor does not give up.
const TRICKLE: Duration = ms(10_000);
const MAX_WAITING: usize = 16;
const MAX_ORDERS: usize = 64;
const FEW_ADDRESSES: usize = 12;
pub(crate) const MAX_ADDRESSES: usize = 76;
pub(crate) const MAX_STORED: usize = 128;
/// So many of those are states that visitors have sought, with so many for each epoch.
const MAX_SOUGHT: usize = 32;
const NEAREST: usize = 4;
/// Seals are large, so visitors are told of one loan this often at most.
const SEAL_GAP: Duration = ms(100);

struct Loan {
    seal: Seal,
    shelf: Shelf,
    used_at: Time,
    /// The visitors that have asked for it and not yet been told, each with the seals that it wants before this one.
    waiting: BTreeMap<PeerId, Vec<Seal>>,
}

enum Shelf {
    Loading(JobId),
    /// Matches the seal.
    Ready(Arc<[Payload]>),
}

#[derive(Default)]
pub(crate) struct Lender {
    loans: Vec<Loan>,
    orders: VecDeque<(PeerId, Hash, u32)>,
    /// Since when orders have waited without one being served.
    unserved_since: Time,
    next_loan_at: Time,
    /// The last to be sought is first.
    sought: Vec<Rank>,
    /// The last visitors to inquire, the newest first.
    visitors: VecDeque<PeerId>,
}

/// The peer that is visited.
pub(crate) struct Sources<'a> {
    pub replica: &'a Replica,
    pub checkpoints: &'a Checkpoints,
    pub lobby: &'a Lobby,
    /// The running round's, or else the tip's.
    pub plan: &'a Plan,
    pub rounds: &'a Rounds,
    pub voter: Option<Voter>,
    pub has_open_vote: bool,
    pub awaits_claim: bool,
    /// See [`Holdings::reporters`].
    pub reporters: Vec<PeerKey>,
}

impl Lender {
    /// A peer answers even while it waits after a start, since a visitor goes by the anchors and not by its word.
    pub fn on_visit(&mut self, cx: &mut Context, leader: &Sources, from: PeerId, visit: Visit) {
        match visit {
            Visit::Inquire { anchor, widely, orders } => {
                self.visitors.retain(|visitor| *visitor != from);
                self.visitors.push_front(from);
                self.visitors.truncate(MAX_WAITING);
                let (anchors, holdings) = (cx.anchors.news_for(anchor), leader.holdings(cx, &self.sought));
                let warrants = cx.anchors.warrants().iter().rev().take(MAX_ORDERS_SHOWN).filter(|_| orders);
                let warrants = warrants.cloned().collect();
                let orders = if orders { cx.anchors.orders_to_show() } else { Vec::new() };
                let catalogue =
                    Catalogue { anchors, orders, warrants, holdings, addresses: leader.addresses(cx, widely) };
                say(cx, from, Visit::Catalogue(Box::new(catalogue)));
            }
            Visit::Seek(sought) => self.seek(leader.checkpoints, sought),
            Visit::Borrow(borrow) => _ = self.lend(cx, leader, from, borrow),
            Visit::Order(root, chunks) => match self.loans.iter_mut().find(|loan| loan.seal.state_root() == root) {
                Some(loan) => {
                    loan.used_at = cx.now;
                    if self.orders.is_empty() {
                        self.unserved_since = cx.now;
                    }
                    let room = MAX_ORDERS - self.orders.len();
                    self.orders.extend(chunks.into_iter().take(room).map(|index| (from, root, index)));
                }
                None => say(cx, from, Visit::Recalled(root)),
            },
            Visit::AskHead(round) => {
                if let Some(round) = leader.rounds.get(round).filter(|_| cx.now >= self.next_loan_at) {
                    self.next_loan_at = cx.now + SEAL_GAP;
                    say(cx, from, Visit::Head(round.head.unchecked(), cx.anchors.amendments().clone()));
                }
            }
            Visit::AskAmendments => say(cx, from, Visit::Amendments(cx.anchors.amendments().clone())),
            Visit::Catalogue(_)
            | Visit::Amendments(_)
            | Visit::Head(..)
            | Visit::Loan(_)
            | Visit::Recalled(_)
            | Visit::Reserve(_)
            | Visit::Reserved(_)
            | Visit::Prepare(_)
            | Visit::Prepared(_)
            | Visit::Enact(..) => cx.refuse(Some(from), Refusal::Malformed),
        }
    }

    fn seek(&mut self, checkpoints: &Checkpoints, sought: Sought) {
        let mut found = Vec::from_iter(checkpoints.on_disk());
        match sought {
            Sought::Near(epoch) => found.sort_by_key(|rank| rank.epoch.0.abs_diff(epoch.0)),
            Sought::Seal(name) => found.retain(|rank| SealName::of(rank.seal) == name),
        }
        found.truncate(NEAREST);
        self.sought.retain(|rank| !found.contains(rank));
        self.sought.splice(..0, found);
        self.sought.truncate(MAX_SOUGHT);
    }

    /// Whether `peer` is a command that has lately asked what this one has.
    pub fn is_visitor(&self, peer: PeerId) -> bool {
        self.visitors.contains(&peer)
    }

    /// The states on loan.
    pub fn lent(&self) -> impl Iterator<Item = Rank> {
        self.loans.iter().map(|loan| loan.seal.rank())
    }

    fn lend(&mut self, cx: &mut Context, leader: &Sources, to: PeerId, borrow: Borrow) -> Option<()> {
        let held = leader.replica.held();
        let (rank, links) = match borrow {
            Borrow::Exactly(rank) => (rank, &[][..]),
            Borrow::Newest => (held?.seal.rank(), &[][..]),
            Borrow::NewestFrom(head) => {
                let (seal, history) = (&held?.seal, leader.replica.chain.up_to(held?.seal.hash()));
                let links = &history[history.iter().position(|seal| seal.rank() == head)?..history.len() - 1];
                // No inherited round begins at epoch 0.
                (seal.rank(), Some(links).filter(|it| it.len() < MAX_SENT && it.iter().all(|seal| seal.epoch.0 > 0))?)
            }
        };
        if !self.loans.iter().any(|loan| loan.seal.rank() == rank) {
            let held = held.filter(|held| held.seal.rank() == rank);
            let seal = held.map(|held| &held.seal).or(leader.checkpoints.seal_of(rank))?.clone();
            if self.loans.len() == MAX_LOANS {
                let idle = |loan: &Loan| loan.is_ready() && cx.now - loan.used_at > LOAN_LIFE / 5;
                self.loans.remove(self.loans.iter().position(idle)?);
            }
            let shelf = match held {
                Some(held) => Shelf::Ready(held.state.clone()),
                None => Shelf::Loading(cx.run(Work::Load(seal.clone()))),
            };
            self.loans.push(Loan { seal, shelf, used_at: cx.now, waiting: BTreeMap::new() });
        }
        let loan = self.loans.iter_mut().find(|loan| loan.seal.rank() == rank)?;
        loan.used_at = cx.now;
        if loan.waiting.len() < MAX_WAITING {
            loan.waiting.insert(to, links.to_vec());
        }
        cx.wake_soon();
        Some(())
    }

    pub fn on_finished(
        &mut self,
        cx: &mut Context,
        checkpoints: &mut Checkpoints,
        job: JobId,
        output: Option<&[Payload]>,
    ) {
        let Some(at) = self.loans.iter().position(|loan| matches!(loan.shelf, Shelf::Loading(ours) if ours == job))
        else {
            return;
        };
        let loan = &mut self.loans[at];
        match output.filter(|state| Manifest::of(state) == loan.seal.state) {
            Some(state) => (loan.shelf, loan.used_at) = (Shelf::Ready(state.into()), cx.now),
            None => checkpoints.on_bad_read(cx, self.loans.remove(at).seal.rank(), output),
        }
    }

    /// Ends the loans that nobody uses, and tells visitors of those that are ready.
    pub fn advance(&mut self, cx: &mut Context) {
        for loan in &mut self.loans {
            if self.orders.iter().any(|(_, root, _)| *root == loan.seal.state_root()) {
                loan.used_at = cx.now;
            }
        }
        self.loans.retain(|loan| !loan.is_ready() || cx.now - loan.used_at < LOAN_LIFE);
        for loan in self.loans.iter_mut().filter(|loan| loan.is_ready()) {
            if cx.now >= self.next_loan_at
                && let Some((visitor, links)) = loan.waiting.pop_first()
            {
                self.next_loan_at = cx.now + SEAL_GAP;
                let seals = links.iter().chain([&loan.seal]).filter(|seal| seal.epoch.0 > 0);
                say(cx, visitor, Visit::Loan(seals.map(Seal::unchecked).collect()));
            }
        }
    }

    /// Whether its next chunk should go ahead of the round's.
    pub fn is_starved(&self, cx: &Context) -> bool {
        !self.orders.is_empty() && cx.now - self.unserved_since >= TRICKLE
    }

    /// Sends one ordered chunk, if there is one whose visitor is taking them.
    pub fn serve(&mut self, cx: &mut Context, uplink: &mut Uplink) -> bool {
        let next = self.orders.iter().position(|(visitor, ..)| uplink.load_on(cx, *visitor).is_some());
        let Some((visitor, root, index)) = next.and_then(|at| self.orders.remove(at)) else { return false };
        self.unserved_since = cx.now;
        match self.loans.iter().find(|loan| loan.seal.state_root() == root).map(|loan| &loan.shelf) {
            Some(Shelf::Ready(state)) if (index as usize) < state.len() => {
                let label = Label::Piece { root, index, catching_up: true };
                uplink.send(cx, visitor.into(), label, state[index as usize].clone());
            }
            _ => say(cx, visitor, Visit::Recalled(root)),
        }
        true
    }

    pub fn lost(&mut self, peer: PeerId) {
        self.orders.retain(|(visitor, ..)| *visitor != peer);
    }
}

impl Loan {
    fn is_ready(&self) -> bool {
        matches!(self.shelf, Shelf::Ready(_))
    }
}

fn say(cx: &mut Context, to: PeerId, visit: Visit) {
    cx.send(to.into(), Message::Visit(Box::new(visit)));
}

impl Sources<'_> {
    /// As many of the states on the disk as a catalogue lists, newest first.
    fn stored(&self, cx: &Context, sought: &[Rank]) -> Vec<Rank> {
        let mut stored = self.checkpoints.by_interest(cx);
        stored.sort_by_cached_key(|rank| !sought.contains(rank));
        stored.truncate(MAX_STORED);
        stored.sort_by(|one, other| other.cmp(one));
        stored
    }

    fn holdings(&self, cx: &Context, sought: &[Rank]) -> Holdings {
        Holdings {
            anchor: cx.anchors.id(),
            is_fresh: cx.anchors.age(cx.now).is_some(),
            age: cx.anchors.age(cx.now).filter(|_| !self.awaits_claim).map(Into::into),
            has_open_vote: self.has_open_vote || self.awaits_claim,
            saved: cx.anchors.saved(),
            held: self.replica.position().map(|seal| cx.anchors.merit(seal)),
            is_reading: self.checkpoints.is_reading() && self.checkpoints.awaits_file().is_none(),
            stored: self.stored(cx, sought),
            mark: self.replica.mark.epoch(),
            version: VERSION,
            amendments: cx.anchors.amendments().list().len(),
            // An amendment that is on its way into a seal may let the run go on.
            halt: self
                .replica
                .tip()
                .halt()
                .filter(|_| self.replica.tip().course().amendments().includes(cx.anchors.amendments())),
            peers: self.plan.roster.0.len() as u32,
            // It casts no vote until its read has ended, so an order that named it might make no anchor.
            voter: self.voter.filter(|_| !self.checkpoints.has_hung()).map(|voter| (voter, cx.passes.own())),
            reporters: self.reporters.clone(),
        }
    }

    /// The holders' addresses and a few others. Asked `widely`, it adds a new draw each time from all that it knows: a
    /// peer that held a checkpoint long ago, or that is alone after a blackout, is in no present roster.
    fn addresses(&self, cx: &mut Context, widely: bool) -> Vec<SocketAddr> {
        // A peer that has just started is in a round of its own, and the holders are in its tip's.
        let plans = [self.plan, self.replica.tip().plan()];
        let holders = plans.into_iter().flat_map(|plan| cx.anchors.voters().holders(plan));
        let members = || plans.into_iter().flat_map(Plan::dialable);
        let infos = holders.chain(members().filter(|info| !info.checkpoints.is_empty())).chain(members());
        let mut seen = BTreeSet::new();
        let all = infos.filter_map(|info| info.contact.address).filter(|&address| seen.insert(address));
        let mut addresses: Vec<SocketAddr> = all.take(FEW_ADDRESSES).collect();
        if widely {
            let known = members().filter_map(|info| info.contact.address).chain(self.lobby.remembered());
            addresses.extend(known.sample(&mut cx.rng, MAX_ADDRESSES - FEW_ADDRESSES));
        }
        addresses
    }
}
