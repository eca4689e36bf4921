//! Reserving the floor of an order that is signed and not yet in force, so that three disks have it when it is.
//!
//! The organiser's visitor asks the peers that have the state, and those ask the holders, since most peers cannot be dialled.
//! Each first *prepares* a copy and reads it back. That may take hours, and is forgotten if the visitor goes away.
//! Once enough have one, each notes in its vote file that it is *reserved*. That lasts until the log has this order or a
//! later one: a peer may take the order, go off, and bring it back weeks later. So from then on the peers do not count on the
//! visitor, and put the order in force themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::repair::tell;
use super::{Checkpoints, Condition};
use crate::format::checkpoint_record::{Record, Records};
use crate::replica::Replica;
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::anchor::{Anchor, AnchorError, AnchorId, MAX_VOTERS};
use crate::types::branch::{HOLDERS_TO_SAVE, Rank};
use crate::types::ids::{Contact, PeerId, PeerKey};
use crate::types::payload::Payload;
use crate::types::seal::Seal;
use crate::types::time::Time;
use crate::wire::message::{Message, Reserve, Reserved, Visit};
use crate::wire::note::Refusal;

/// A request, an answer or a stalled copy counts for this long.
const PATIENCE: Duration = Reserve::ASK_EVERY.saturating_mul(3);
const MAX_ASKERS: usize = 16;

/// A prepared state is kept for this long after the last request, and an order is pressed for this long after the first.
const LAPSES_AFTER: Duration = Duration::from_secs(60);

/// Which of [`Visit::Prepare`], [`Visit::Reserve`] and [`Visit::Enact`] a request is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Demand {
    Prepare,
    Reserve,
    Enact { copies: usize },
}

struct Asker {
    at: Time,
    /// Whether it wants the state reserved, and not just prepared.
    is_lasting: bool,
    /// What it has been told since it last asked.
    told: Option<Reserved>,
}

struct Answer {
    at: Time,
    is_lasting: bool,
    says: Reserved,
}

/// This peer is to take the order once `copies` have reserved its floor.
struct Enacting {
    copies: usize,
    until: Time,
    next_ask_at: Time,
}

/// The work on one order's floor, until it lapses.
pub(super) struct Reservation {
    order: Anchor,
    seal: Seal,
    askers: BTreeMap<PeerId, Asker>,
    asked_at: Time,
    /// Whether anybody has asked for more than a prepared copy.
    is_lasting: bool,
    enacting: Option<Enacting>,
    /// Whether the file has been read back since the first request.
    is_read: bool,
    /// Whether the holders have yet to be sent the last request.
    is_to_pass_on: bool,
    /// What each holder last said.
    answers: BTreeMap<PeerKey, Answer>,
}

impl Reservation {
    pub fn is_of(&self, rank: Rank) -> bool {
        self.seal.rank() == rank
    }

    /// The order's era, if this is its floor and is to be reserved.
    pub fn era_of(&self, rank: Rank) -> Option<u64> {
        (self.is_lasting && self.is_of(rank)).then_some(self.order.body.id.era)
    }

    /// The holders that have said that they keep the state, and if that `is_lasting` that they have reserved it.
    fn other_keepers(&self, is_lasting: bool) -> impl Iterator<Item = PeerKey> {
        let answers = self.answers.iter().filter(move |(_, it)| it.is_lasting || !is_lasting);
        answers.filter(|(peer, it)| it.says.keepers.contains(peer)).map(|(&peer, _)| peer)
    }

    fn has_voter(&self, peer: PeerId) -> bool {
        self.order.body.voters.iter().any(|voters| voters.get(&peer.key).is_some())
    }

    pub fn on_loaded(&mut self, cx: &Context, exchange: &mut Exchange, (seal, state): &(Seal, Arc<[Payload]>)) {
        if seal.rank() == self.seal.rank() {
            self.is_read = true;
            exchange.want_state(cx, seal, false);
            exchange.seed(cx, seal.state_root(), (0..).zip(state.iter()));
        }
    }
}

impl Checkpoints {
    /// See [`Visit::Reserve`]. An order that this peer would not take gets no answer.
    pub fn on_reserve(
        &mut self,
        cx: &mut Context,
        exchange: &mut Exchange,
        from: PeerId,
        Reserve { order, seal, is_from_holder }: Reserve,
        demand: Demand,
    ) -> Result<(), Refusal> {
        if !order.body.is_order() || !cx.anchors.is_by_organiser(&order, &*cx.signer) {
            return Err(AnchorError::Unsigned.into());
        }
        let is_outranked = self.reservation.as_ref().is_some_and(|it| it.order.body.id > order.body.id);
        if is_outranked || order.body.id <= cx.anchors.id() || cx.anchors.is_rival(&order) {
            return Ok(());
        }
        let seal = seal.check(&cx.charter, cx.anchors.organiser(), &*cx.signer)?;
        (seal.checkpoint() == order.body.floor).then_some(()).ok_or(Refusal::Malformed)?;
        if is_from_holder && self.lacks(seal.rank()) && self.is_writable(cx) {
            exchange.want_state(cx, &seal, true);
            exchange.introduce(cx, seal.state_root(), [from.into()]);
        }
        self.reservation.take_if(|it| it.order != order);
        if self.reservation.is_none() {
            // An older checkpoint may have to make room.
            self.tidied = AnchorId::default();
        }
        let reservation = self.reservation.get_or_insert(Reservation {
            order,
            seal,
            askers: BTreeMap::new(),
            asked_at: cx.now,
            is_lasting: false,
            enacting: None,
            is_read: false,
            is_to_pass_on: false,
            answers: BTreeMap::new(),
        });
        if reservation.askers.len() < MAX_ASKERS || reservation.askers.contains_key(&from) {
            let is_lasting = demand != Demand::Prepare;
            reservation.askers.insert(from, Asker { at: cx.now, is_lasting, told: None });
            reservation.asked_at = cx.now;
            reservation.is_lasting |= is_lasting;
            reservation.is_to_pass_on |= !is_from_holder;
            if let Demand::Enact { copies } = demand {
                reservation.enacting.get_or_insert(Enacting {
                    copies,
                    until: cx.now + LAPSES_AFTER,
                    next_ask_at: cx.now,
                });
            }
        }
        cx.wake_soon();
        Ok(())
    }

    /// Takes a [`Visit::Reserved`] if it `is_lasting`, and else a [`Visit::Prepared`].
    pub fn on_reserved(&mut self, cx: &mut Context, from: PeerId, answer: Reserved, is_lasting: bool) {
        let is_asked = self.holders_and_spares(cx).iter().any(|it| it.id == from)
            || self.reservation.as_ref().is_some_and(|it| it.has_voter(from));
        if let Some(reservation) = self.reservation.as_mut().filter(|it| is_asked && it.order.body.id.era == answer.era)
        {
            reservation.answers.insert(from.key, Answer { at: cx.now, is_lasting, says: answer });
            cx.wake_soon();
        }
    }

    /// Who is to copy the state. A peer that waits for a lost checkpoint has no holders, so it turns to the order's voters.
    fn to_ask(&self, cx: &Context, reservation: &Reservation) -> Vec<Contact> {
        let mut peers = self.holders_and_spares(cx);
        if peers.iter().filter(|it| cx.has_heard_lately(it.id)).count() < HOLDERS_TO_SAVE {
            let voters = BTreeSet::from_iter(cx.heard_lately().filter(|&peer| reservation.has_voter(peer)));
            peers.extend(voters.into_iter().take(HOLDERS_TO_SAVE).map(Contact::from));
        }
        peers
    }

    /// Whether a state is to be reserved that is not on the disk yet.
    pub(super) fn awaits_reserved(&self) -> bool {
        self.reservation.as_ref().is_some_and(|it| !self.stored.contains_key(&it.seal.rank()))
    }

    /// The reserved state, if its file is to be read back.
    pub(super) fn reserved_unread(&self) -> Option<Rank> {
        let rank = self.reservation.as_ref().filter(|it| !it.is_read)?.seal.rank();
        (!self.lacks(rank) && self.seal_of(rank).is_some()).then_some(rank)
    }

    /// Gets the state onto this disk and the holders', and tells the askers. `synced` are the records that the disk has,
    /// unless the vote file cannot be written.
    pub fn advance_reservation(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        exchange: &mut Exchange,
        synced: Option<&Records>,
    ) {
        let Some(mut it) = self.reservation.take() else { return };
        it.askers.retain(|_, asker| cx.now - asker.at < PATIENCE);
        it.answers.retain(|_, answer| cx.now - answer.at < PATIENCE);
        if cx.now - it.asked_at >= LAPSES_AFTER || it.order.body.id <= cx.anchors.id() {
            return;
        }
        let needed_copies = it.enacting.as_mut().filter(|enacting| cx.now < enacting.until).map(|enacting| {
            if cx.now >= enacting.next_ask_at {
                (enacting.next_ask_at, it.is_to_pass_on) = (cx.now + Reserve::ASK_EVERY, true);
            }
            enacting.copies
        });
        if it.askers.is_empty() && needed_copies.is_none() {
            return self.reservation = Some(Reservation { is_read: false, ..it });
        }
        let (rank, root, era) = (it.seal.rank(), it.seal.state_root(), it.order.body.id.era);
        it.is_read &= self.stored.get(&rank).is_some_and(|it| it.checkpoint && it.condition == Condition::Verified);
        let is_coming = !self.lacks(rank) || self.is_writable(cx) && self.obtain(cx, replica, exchange, &it.seal);
        exchange.keep(root);
        let charter = replica.tip().next_charter(&cx.charter);
        if exchange.whole(root).is_some() && charter.speaks_3001() && std::mem::take(&mut it.is_to_pass_on) {
            let request =
                Box::new(Reserve { order: it.order.clone(), seal: it.seal.unchecked(), is_from_holder: true });
            let request = match needed_copies {
                Some(copies) if charter.speaks_3002() => Visit::Enact(request, copies),
                None if charter.speaks_3002() && !it.is_lasting => Visit::Prepare(request),
                _ => Visit::Reserve(request),
            };
            tell(cx, self.to_ask(cx, &it), &Message::Visit(Box::new(request)));
        }

        let record = synced.and_then(|records| records.get(&rank.seal));
        let is_recorded = record.is_some_and(|it| [Record::SetAside, Record::Reserved { era }].contains(it));
        let [prepared, reserved] = [false, true].map(|is_lasting| {
            // One that cannot write its vote file could not reserve what it has prepared.
            let keeps = it.is_read && if is_lasting { is_recorded } else { synced.is_some() };
            let keepers = keeps.then_some(cx.me.id.key).into_iter().chain(it.other_keepers(is_lasting));
            Reserved { era, keepers: keepers.take(MAX_VOTERS).collect(), is_copying: is_coming && !keeps }
        });
        if needed_copies.is_some_and(|copies| reserved.keepers.len() >= copies.max(1)) {
            cx.send(cx.me, Message::order(it.order.clone()));
            it.enacting.iter_mut().for_each(|enacting| enacting.until = cx.now);
        }
        let holders = self.holders_and_spares(cx);
        let voters = Vec::from_iter(it.askers.keys().copied().filter(|&asker| it.has_voter(asker)));
        for (id, asker) in &mut it.askers {
            // Two holders that have asked each other must not keep each other's copies going for ever.
            let is_visitor = holders.iter().all(|holder| holder.id != *id) && !voters.contains(id);
            let mut answer = if asker.is_lasting { &reserved } else { &prepared }.clone();
            answer.is_copying |= is_visitor && it.answers.values().any(|it| it.says.is_copying);
            if asker.told.replace(answer.clone()).as_ref() != Some(&answer) {
                let answer = if asker.is_lasting { Visit::Reserved(answer) } else { Visit::Prepared(answer) };
                cx.send((*id).into(), Message::Visit(Box::new(answer)));
            }
        }
        self.reservation = Some(it);
    }

    /// Stores a state from memory, or goes on fetching it. False if that has stalled.
    fn obtain(&mut self, cx: &mut Context, replica: &Replica, exchange: &mut Exchange, seal: &Seal) -> bool {
        let root = seal.state_root();
        let held = replica.held().filter(|held| held.seal.state_root() == root).map(|held| &held.state);
        if let Some(state) = held.or(exchange.whole(root)) {
            self.store(cx, seal, state, true);
            // If the order never comes, this copy is not to be set aside: its lender has the original.
            self.records.entry(seal.hash()).or_insert(Record::Spare);
            return true;
        }
        exchange.want_state(cx, seal, true);
        if cx.one_state {
            exchange.shelve(root);
        }
        exchange.stalled_for(cx, root) < PATIENCE
    }
}
