//! Keepers send the deciders their chunks of the step unasked, shard by shard as they take it.
//!
//! Those chunks then travel while the other shards are stepped, and ahead of the spreading that fills every strong uplink.
//! Nothing rests on it: a decider keeps only the chunks that the draft names, and fetches whatever it lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use super::Round;
use crate::allreduce::keeper::Keeper;
use crate::runtime::context::Context;
use crate::transfer::{Exchange, Uplink};
use crate::types::ids::{Contact, PeerId, RoundId};
use crate::types::payload::Payload;
use crate::types::time::{Time, ms};
use crate::wire::message::Label;

/// A keeper pushes for no longer than this. After that the deciders get its chunks sooner from each other.
const PUSH_TIME: Duration = ms(600);
/// A decider that has the draft gathers pushed chunks for this long before it checks them.
const CHECKING_GAP: Duration = ms(20);

#[derive(Default)]
pub(super) struct Push {
    /// When this peer last took a shard's step.
    stepped_at: Time,
    /// The deciders in line, each with the chunks that it has yet to be sent.
    outgoing: Vec<(Contact, BTreeMap<u32, Payload>)>,
    /// What has been pushed to this peer, and has yet to be held against a draft.
    arrived: BTreeMap<u32, Payload>,
    /// Those of them that no preview has had.
    pub unseen: BTreeMap<u32, Payload>,
}

impl Push {
    /// Gives the update with this `root` those of the pushed chunks that it names.
    pub fn hand_over(&mut self, cx: &mut Context, exchange: &mut Exchange, root: Hash) {
        if !self.arrived.is_empty() {
            exchange.seed(cx, root, std::mem::take(&mut self.arrived).iter().map(|(index, chunk)| (*index, chunk)));
            cx.wake_soon();
        }
    }
}

impl Round {
    /// Whether the round's transfers are long enough for pushing to matter, and its keepers have the room.
    pub(super) fn has_pushes(&self) -> bool {
        self.timetable.has_room && !self.head_start().is_zero()
    }

    /// Queues this keeper's new chunks.
    pub(super) fn queue_pushes(&mut self, cx: &Context, keeper: &mut Keeper) {
        let fresh = std::mem::take(&mut keeper.fresh);
        if fresh.is_empty() || !self.has_pushes() {
            return;
        }
        if self.push.outgoing.is_empty() {
            let deciders = self.plan.deciders.iter().filter(|&&seat| Some(seat) != self.seat);
            self.push.outgoing = deciders.map(|&seat| (self.plan.contact(seat), BTreeMap::new())).collect();
        }
        self.push.outgoing.iter_mut().for_each(|(_, left)| left.extend(fresh.clone()));
        self.push.stepped_at = cx.now;
    }

    /// Sends one of those chunks, if any is left.
    pub fn push_chunk(&mut self, cx: &mut Context, uplink: &mut Uplink) -> bool {
        if self.draft.is_some() && cx.now - self.push.stepped_at >= PUSH_TIME {
            return false;
        }
        let is_open = |to: PeerId| !cx.was_lost(to) && uplink.is_open_to(cx, to);
        let mut open = self.push.outgoing.iter_mut().filter(|(to, left)| !left.is_empty() && is_open(to.id));
        let Some((to, (index, chunk))) = open.find_map(|(to, left)| Some((*to, left.pop_first()?))) else {
            return false;
        };
        uplink.send_to_anyone(cx, to, Label::Step { round: self.plan.id, index }, chunk);
        true
    }

    /// Takes a pushed chunk, if this peer is a decider and the sender is that chunk's keeper.
    pub fn on_pushed(
        &mut self,
        cx: &mut Context,
        from: PeerId,
        (round, index): (RoundId, u32),
        chunk: Payload,
    ) -> bool {
        let layout = self.delegate.as_ref().and_then(|delegate| delegate.layout.as_ref());
        let is_wanted = round == self.plan.id
            && self.decider.is_some()
            && index < cx.charter.model.gradient_chunks()
            && layout.is_some_and(|layout| self.plan.contact(layout.owner(index)).id == from)
            && cx.charter.fits(Stage::Update, index, &chunk);
        if is_wanted {
            self.push.unseen.insert(index, chunk.clone());
            self.push.arrived.insert(index, chunk);
            cx.wake_by(cx.now + CHECKING_GAP);
        }
        is_wanted
    }
}
