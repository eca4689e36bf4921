//! Copying a checkpoint to a new holder, when one of the old has left.

use std::sync::Arc;
use std::time::Duration;

use super::Checkpoints;
use crate::branch::{Checkpoint, Rank};
use crate::context::Context;
use crate::ids::{Contact, PeerId};
use crate::message::Message;
use crate::payload::Payload;
use crate::plan::Plan;
use crate::seal::Seal;
use crate::time::{Time, ms};
use crate::transfer::Exchange;

/// A copy is given up, by either side, when nothing has moved for this long. The next round starts it again.
const COPY_PATIENCE: Duration = ms(15_000);

#[derive(Default)]
pub(super) struct Copies {
    /// A checkpoint that this peer is to pass on, and to whom.
    passing: Option<(Rank, Vec<Contact>)>,
    /// One that it has read from the disk for that, and when.
    serving: Option<(Seal, Time)>,
    /// One that it is fetching.
    fetching: Option<Seal>,
}

impl Copies {
    /// What it needs read from the disk.
    pub fn wants(&self) -> Option<Rank> {
        self.passing.as_ref().map(|(rank, _)| *rank)
    }

    pub fn on_loaded(
        &mut self,
        cx: &mut Context,
        exchange: &mut Exchange,
        rank: Rank,
        loaded: Option<&(Seal, Arc<[Payload]>)>,
    ) {
        let passing = self.passing.take_if(|(passing, _)| *passing == rank);
        let Some(((_, recruits), (seal, state))) = passing.zip(loaded) else { return };
        exchange.want(cx, seal.state_root(), &seal.state, false);
        exchange.seed(cx, seal.state_root(), (0..).zip(state.iter()));
        recruits.into_iter().for_each(|recruit| cx.send(recruit, Message::CopyCheckpoint(seal.unchecked())));
        self.serving = Some((seal.clone(), cx.now));
    }
}

impl Checkpoints {
    /// Offers its newest checkpoint to the holders who lack it, unless a newer one is held or just being stored.
    pub(super) fn recruit(&mut self, cx: &Context, tip: &Seal, plan: &Plan) {
        let Some(&own) = self.listed(cx, tip).first() else { return };
        let is_newer = |other: &Checkpoint| *other > own && tip.descends_from(other.rank);
        let is_due = tip.update.is_some() && tip.closed.is_multiple_of(cx.charter.checkpoint_every);
        if is_due && plan.term == 0 || plan.elders().flat_map(|card| &card.checkpoints).any(is_newer) {
            return;
        }
        let lacks = |holder: &&Contact| plan.card_of(&holder.id.key).is_some_and(|it| !it.checkpoints.contains(&own));
        let holders = self.holders.iter().flat_map(|(_, holders)| holders);
        let recruits: Vec<Contact> = holders.filter(|holder| holder.id != cx.me.id).filter(lacks).copied().collect();
        self.copies.passing = (!recruits.is_empty()).then_some((own.rank, recruits));
    }

    /// A holder asks this peer to become one too.
    pub fn on_copy(&mut self, cx: &mut Context, tip: &Seal, exchange: &mut Exchange, from: PeerId, seal: Seal) {
        let (floor, name) = (cx.anchors.newest().floor, seal.checkpoint());
        let current = name == floor || name > floor && tip.may_be_saved(&name);
        let held = self.stored.get(&seal.rank()).is_some_and(|stored| stored.checkpoint);
        let free = self.copies.fetching.as_ref().is_none_or(|fetching| fetching.rank() <= seal.rank());
        if current && !held && free {
            exchange.want(cx, seal.state_root(), &seal.state, true);
            exchange.introduce(cx, seal.state_root(), [from.into()]);
            self.copies.fetching = Some(seal);
        }
    }

    pub(super) fn advance_copies(&mut self, cx: &mut Context, exchange: &mut Exchange) {
        self.copies.passing.take_if(|(rank, _)| !self.stored.contains_key(rank));
        self.copies.serving.take_if(|(_, since)| cx.since(*since) > COPY_PATIENCE);
        self.copies.serving.iter().for_each(|(seal, _)| exchange.keep(seal.state_root()));
        let Some(seal) = self.copies.fetching.take() else { return };
        exchange.want(cx, seal.state_root(), &seal.state, true);
        if cx.one_state {
            exchange.shelve(seal.state_root());
        }
        match exchange.whole(seal.state_root()) {
            Some(state) => self.store(cx, &seal, state, true),
            None if exchange.stalled_for(cx, seal.state_root()) < COPY_PATIENCE => self.copies.fetching = Some(seal),
            None => {}
        }
    }
}
