//! Reserving the floor of an order that is signed and not yet in force, so that three disks have it when it is.
//!
//! The organiser's visitor asks the peers that have the state, and those ask the holders, since most peers cannot be dialled.
//! Each reads its copy back, and notes in its vote file that it is reserved. That lasts until the log has this order or a
//! later one: a peer may take the order, go off, and bring it back weeks later.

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

/// The work on one order's floor, while somebody asks for it.
pub(super) struct Reservation {
    order: Anchor,
    seal: Seal,
    /// When each last asked, and what it has been told since.
    askers: BTreeMap<PeerId, (Time, Option<Reserved>)>,
    /// Whether the file has been read back since the first request.
    is_read: bool,
    /// Whether the holders have yet to be sent the visitor's last request.
    is_to_pass_on: bool,
    /// What each holder last said, and when.
    answers: BTreeMap<PeerKey, (Time, Reserved)>,
}

impl Reservation {
    /// The order's era, if this is its floor.
    pub fn era_of(&self, rank: Rank) -> Option<u64> {
        (self.seal.rank() == rank).then_some(self.order.body.id.era)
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
        let (askers, answers) = Default::default();
        let new = Reservation { order, seal, askers, is_read: false, is_to_pass_on: false, answers };
        let reservation = self.reservation.get_or_insert(new);
        if reservation.askers.len() < MAX_ASKERS || reservation.askers.contains_key(&from) {
            reservation.askers.insert(from, (cx.now, None));
            reservation.is_to_pass_on |= !is_from_holder;
        }
        cx.wake_soon();
        Ok(())
    }

    /// See [`Visit::Reserved`].
    pub fn on_reserved(&mut self, cx: &mut Context, from: PeerId, answer: Reserved) {
        let is_asked = self.holders_and_spares(cx).iter().any(|it| it.id == from)
            || self.reservation.as_ref().is_some_and(|it| it.has_voter(from));
        if let Some(reservation) = self.reservation.as_mut().filter(|it| is_asked && it.order.body.id.era == answer.era)
        {
            reservation.answers.insert(from.key, (cx.now, answer));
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

    /// Gets the state onto this disk and the holders', and tells the askers. `synced` are the records that the disk has.
    pub fn advance_reservation(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        exchange: &mut Exchange,
        synced: Option<&Records>,
    ) {
        let Some(mut it) = self.reservation.take() else { return };
        it.askers.retain(|_, (at, _)| cx.now - *at < PATIENCE);
        it.answers.retain(|_, (at, _)| cx.now - *at < PATIENCE);
        if it.askers.is_empty() || it.order.body.id <= cx.anchors.id() {
            return;
        }
        let (rank, root, era) = (it.seal.rank(), it.seal.state_root(), it.order.body.id.era);
        it.is_read &= self.stored.get(&rank).is_some_and(|it| it.checkpoint && it.condition == Condition::Verified);
        let is_coming = !self.lacks(rank) || self.is_writable(cx) && self.obtain(cx, replica, exchange, &it.seal);
        exchange.keep(root);
        let may_ask = exchange.whole(root).is_some() && replica.tip().next_charter(&cx.charter).speaks_3001();
        if may_ask && std::mem::take(&mut it.is_to_pass_on) {
            let request = Reserve { order: it.order.clone(), seal: it.seal.unchecked(), is_from_holder: true };
            tell(cx, self.to_ask(cx, &it), &Message::Visit(Box::new(Visit::Reserve(Box::new(request)))));
        }

        let record = synced.and_then(|records| records.get(&rank.seal));
        let keeps = it.is_read && record.is_some_and(|it| [Record::SetAside, Record::Reserved { era }].contains(it));
        let others = it.answers.iter().filter(|(peer, (_, answer))| answer.keepers.contains(peer));
        let keepers = keeps.then_some(cx.me.id.key).into_iter().chain(others.map(|(&peer, _)| peer));
        let own = Reserved { era, keepers: keepers.take(MAX_VOTERS).collect(), is_copying: is_coming && !keeps };
        let holders = self.holders_and_spares(cx);
        let voters = Vec::from_iter(it.askers.keys().copied().filter(|&asker| it.has_voter(asker)));
        for (asker, (_, told)) in &mut it.askers {
            // Two holders that have asked each other must not keep each other's copies going for ever.
            let is_visitor = holders.iter().all(|holder| holder.id != *asker) && !voters.contains(asker);
            let is_copying = own.is_copying || is_visitor && it.answers.values().any(|(_, it)| it.is_copying);
            let answer = Reserved { is_copying, ..own.clone() };
            if told.replace(answer.clone()).as_ref() != Some(&answer) {
                cx.send((*asker).into(), Message::Visit(Box::new(Visit::Reserved(answer))));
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
            return true;
        }
        exchange.want_state(cx, seal, true);
        if cx.one_state {
            exchange.shelve(root);
        }
        exchange.stalled_for(cx, root) < PATIENCE
    }
}
