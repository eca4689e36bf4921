//! Keepers send the deciders their chunks of the step unasked, as soon as they have signed them.
//!
//! Those chunks then travel while the draft is being made, and ahead of the spreading that fills every strong uplink.
//! Nothing rests on it: a decider keeps only the chunks that the draft names, and fetches whatever it lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use super::Round;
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
    /// The set whose step this peer has last pushed, and when it began.
    began: Option<(Hash, Time)>,
    /// The deciders in line, each with the chunks that it has yet to be sent.
    outgoing: Vec<(Contact, Vec<(u32, Payload)>)>,
    /// What has been pushed to this peer, and has yet to be held against a draft.
    arrived: BTreeMap<u32, Payload>,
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
    /// Queues this keeper's chunks if they are new, in a round whose transfers are long enough for that to matter.
    pub(super) fn begin_push(&mut self, cx: &Context) {
        let owner = self.delegate.as_ref().map(|delegate| &delegate.owner).filter(|_| self.placement.is_some());
        let Some(sums) = owner.and_then(|owner| owner.sums()).filter(|_| !self.head_start().is_zero()) else { return };
        if self.push.began.is_none_or(|(set, _)| set != sums.set) {
            let deciders = self.plan.deciders.iter().filter(|&&seat| Some(seat) != self.seat);
            self.push.outgoing = deciders.map(|&seat| (self.plan.contact(seat), sums.chunks.clone())).collect();
            self.push.began = Some((sums.set, cx.now));
        }
    }

    /// Sends one of those chunks, if any is left.
    pub(super) fn push_chunk(&mut self, cx: &mut Context, uplink: &mut Uplink) -> bool {
        if self.push.began.is_none_or(|(_, at)| cx.now - at >= PUSH_TIME) {
            return false;
        }
        let is_open = |to: PeerId| !cx.was_lost(to) && uplink.is_open_to(cx, to);
        let mut open = self.push.outgoing.iter_mut().filter(|(to, _)| is_open(to.id));
        let Some((to, (index, chunk))) = open.find_map(|(to, left)| Some((*to, left.pop()?))) else { return false };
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
            self.push.arrived.insert(index, chunk);
            cx.wake_by(cx.now + CHECKING_GAP);
        }
        is_wanted
    }
}
