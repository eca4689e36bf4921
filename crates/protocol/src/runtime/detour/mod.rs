//! Two peers that cannot connect talk by way of a third, the carrier. The roles above know nothing of it.
//!
//! A detour promises what a connection does: messages arrive once and in order, or both ends learn that some are gone.
//! The carrier is not trusted. Each envelope is signed and numbered, and shows by the receiver's own clock how old it
//! can be, so all that a carrier can do is to end the detour. [`ends`] has those rules, and this file the choice of
//! carriers and their work.

mod budget;
mod ends;
mod hops;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use self::budget::Budget;
use self::ends::{Detour, Pair};
use self::hops::Hops;
use super::context::Context;
use crate::types::ids::{Contact, InvitationId, PeerId};
use crate::types::payload::Payload;
use crate::types::plan::Plan;
use crate::types::time::{Time, ms};
use crate::types::timing::{HEARTBEAT, SILENCE};
use crate::wire::action::Action;
use crate::wire::message::{Enclosure, Envelope, MAX_MESSAGE_BYTES, Message, PING_BYTES, encoded_len};
use crate::wire::note::Refusal;

/// So many chunks may be on their way along one detour. The carrier's uplink may be slower than the sender's.
pub(crate) const CHUNKS_UNDER_WAY: usize = 4;
/// A peer that has owed an answer for this long is probed, and again as often. That leaves time for a second carrier
/// before it is taken for gone.
const PROBE_AFTER: Duration = HEARTBEAT;
/// Far enough below what a frame may hold that no hop's count makes it too long. The receiver would blame that hop.
const MAX_BODY_BYTES: usize = MAX_MESSAGE_BYTES / 2;
const REVIEW_EVERY: Duration = ms(200);
/// A detour on which nothing has come for this long is closed. Its pair is remembered for at least as long again.
const IDLE: Duration = ms(90_000);
/// The direct way is tried as soon as both ends have left it, and then this often.
const PING_EVERY: Duration = ms(15_000);

#[derive(Default)]
pub(crate) struct Detours {
    /// The peers that this one has lately probed, or had a detour with.
    pairs: BTreeMap<PeerId, Pair>,
    /// How many probes it has sent.
    probes: u64,
    reviewed_at: Time,
    hops: Hops,
    budget: Budget,
    /// The peers to which the way has changed, so that messages that were under way may be gone.
    pub interrupted: Vec<PeerId>,
}

impl Detours {
    fn to(&self, peer: PeerId) -> Option<&Detour> {
        self.pairs.get(&peer)?.detour.as_ref()
    }

    pub fn lead_to(&self, peer: PeerId) -> bool {
        self.to(peer).is_some()
    }

    /// The invitation that a peer showed when its detour opened.
    pub fn invitation_of(&self, peer: PeerId) -> Option<InvitationId> {
        self.to(peer).map(|detour| detour.invitation)
    }

    /// Whether that may vote. It is known only in an open run.
    pub fn has_vote(&self, peer: PeerId) -> bool {
        self.to(peer).is_some_and(|detour| detour.has_vote)
    }

    pub fn on_taken(&mut self, by: PeerId, running_bytes: u64) {
        self.hops.on_taken(by, running_bytes);
    }

    /// The connection to `peer` has gone or has been given up, and so has any detour to it or through it.
    pub fn on_lost(cx: &mut Context, peer: PeerId) {
        cx.detours.forget_connection(peer);
        Self::close(cx, peer);
    }

    fn forget_connection(&mut self, peer: PeerId) {
        self.hops.on_lost(peer);
        for (&behind, pair) in &mut self.pairs {
            if pair.detour.take_if(|detour| detour.carrier.id == peer).is_some() {
                self.interrupted.push(behind);
            }
        }
    }

    /// Probes the members that owe an answer, and looks after the detours that are open.
    pub fn advance(cx: &mut Context, plan: &Plan, closed: u64) {
        let now = cx.now;
        if now - cx.detours.reviewed_at < REVIEW_EVERY {
            return;
        }
        cx.detours.reviewed_at = now;
        cx.detours.budget.earn(&cx.charter, now, closed);
        cx.detours.pairs.retain(|_, pair| pair.detour.is_some() || now - pair.used_at < 2 * IDLE);
        let open = cx.detours.pairs.iter().filter(|(_, pair)| pair.detour.is_some());
        for (peer, used_at) in Vec::from_iter(open.map(|(&peer, pair)| (peer, pair.used_at))) {
            let is_revoked = cx.detours.invitation_of(peer).is_some_and(|it| cx.passes.knows_revoked(it));
            if is_revoked || now - used_at >= IDLE {
                Self::close(cx, peer);
            } else if let Some(to) = dialable(plan, peer) {
                Self::ping(cx, to);
            }
        }
        for (peer, mute_for) in cx.awaited() {
            let pair = cx.detours.pairs.get(&peer);
            let is_due = mute_for >= pair.map_or(PROBE_AFTER, Pair::patience)
                && pair.and_then(|pair| pair.probed_at).is_none_or(|at| now - at >= PROBE_AFTER);
            if is_due
                && dialable(plan, peer).is_some()
                && let Some(carrier) = choose_carrier(cx, plan, peer, pair.map_or(0, |pair| pair.probes))
            {
                Self::probe(cx, peer, carrier);
            }
        }
    }

    fn ping(cx: &mut Context, to: Contact) {
        let Some(pair) = cx.detours.pairs.get_mut(&to.id) else { return };
        let is_due = |detour: &&mut Detour| cx.now >= detour.ping_at && detour.is_settled(cx.now);
        let Some(detour) = pair.detour.as_mut().filter(is_due) else { return };
        let is_repeat = std::mem::replace(&mut detour.ping_at, cx.now + PING_EVERY) > detour.opened_at;
        // A full link opens detours too, and a knock is the quickest way out of those.
        if !pair.has_mended {
            return cx.act(Action::Send { to, message: Message::Knock, payload: None });
        }
        // The last one may be stuck in its connection, which tries again ever more rarely.
        if is_repeat {
            cx.act(Action::Hangup(to.id));
        }
        cx.act(Action::Send { to, message: Message::Ping(vec![0; PING_BYTES]), payload: None });
    }

    /// Answers on the connection, also while a detour is open.
    pub fn on_ping(cx: &mut Context, from: PeerId, padding: Vec<u8>) {
        cx.act(Action::Send { to: from.into(), message: Message::Pong(padding), payload: None });
    }

    /// Takes an envelope from the connection to `from`. Gives the message in it, if that is for this peer, and its sender.
    pub fn on_envelope(
        cx: &mut Context,
        plan: &Plan,
        from: PeerId,
        envelope: Envelope,
        payload: Option<Payload>,
    ) -> Option<(PeerId, Message, Option<Payload>)> {
        if hops::is_report_due(envelope.running_bytes, weight_bytes(&envelope, payload.as_ref())) {
            cx.send(from.into(), Message::Taken(envelope.running_bytes));
        }
        let (body, me) = (&envelope.body, cx.me.id);
        let carrier = if body.to == me { from } else { me };
        // The carrier checks it too, so that it neither passes junk on nor is blamed for it.
        let is_sound = [body.from, body.to].iter().all(|&end| end != carrier)
            && body.from != body.to
            && (body.to == me || body.from == from)
            && cx.signer.verify(&body.from.key, &body.digest(carrier, payload.as_ref()), &envelope.signature);
        if !is_sound {
            cx.refuse(Some(from), Refusal::Malformed);
        } else if body.to == me {
            return Self::receive(cx, from.into(), body).map(|inner| (body.from, inner, payload));
        } else {
            Self::carry(cx, plan, envelope, payload);
        }
        None
    }

    /// Passes an envelope on, over one hop. What it drops, the two ends find out by themselves.
    fn carry(cx: &mut Context, plan: &Plan, envelope: Envelope, payload: Option<Payload>) {
        let (from, receiver) = (envelope.body.from, envelope.body.to);
        // The sender has no say in what is dialled, and cannot have a dead address dialled again and again.
        let member = dialable(plan, receiver).filter(|_| !cx.was_lost_since(receiver, cx.now - SILENCE));
        let Some(to) = member.or(cx.has_heard_lately(receiver).then(|| receiver.into())) else { return };
        let ends = [from, receiver].map(|end| cx.passes.admitted_with(&end.key));
        let bytes = weight_bytes(&envelope, payload.as_ref());
        // A new detour is better off with a carrier that will last an epoch.
        let is_probe = matches!(envelope.body.contents, Enclosure::Probe);
        let needed = bytes + if is_probe { budget::epoch_bytes(&cx.charter) } else { 0 };
        if !cx.detours.lead_to(receiver)
            && cx.detours.budget.allows(&cx.charter, ends, needed)
            && Self::post(cx, to, envelope, payload)
        {
            cx.detours.budget.spend(ends, bytes);
        }
    }

    /// Sends an envelope over its next hop. False if it is too long, or there is no room for it.
    fn post(cx: &mut Context, to: Contact, envelope: Envelope, payload: Option<Payload>) -> bool {
        if encoded_len(&envelope.body) > MAX_BODY_BYTES {
            return false;
        }
        let bytes = weight_bytes(&envelope, payload.as_ref());
        let invitation = cx.passes.admitted_with(&to.id.key);
        let Some(running_bytes) = cx.detours.hops.admit(&cx.charter, to.id, invitation, bytes) else { return false };
        let message = Message::Envelope(Box::new(Envelope { running_bytes, ..envelope }));
        cx.act(Action::Send { to, message, payload });
        true
    }
}

fn weight_bytes(envelope: &Envelope, payload: Option<&Payload>) -> u64 {
    /// The signature, and about what a frame and its encryption add.
    const OVERHEAD_BYTES: u64 = 128;
    OVERHEAD_BYTES + encoded_len(&envelope.body) as u64 + payload.map_or(0, Payload::bytes)
}

fn dialable(plan: &Plan, peer: PeerId) -> Option<Contact> {
    plan.seat_of(peer).map(|seat| plan.contact(seat)).filter(|contact| contact.address.is_some())
}

/// A member that answers this peer directly: at first one of the strongest, and after that each in its turn.
fn choose_carrier(cx: &Context, plan: &Plan, peer: PeerId, probes: u64) -> Option<Contact> {
    let is_fit = |id| id != peer && id != cx.me.id && cx.is_answering(id, PROBE_AFTER) && !cx.detours.lead_to(id);
    let mut infos = Vec::from_iter(plan.trusted().filter(|info| is_fit(info.contact.id)));
    infos.sort_by_key(|info| Reverse(info.uplink));
    let best = infos.first()?.uplink.0;
    let strong = infos.iter().take_while(|info| info.uplink.0 >= best / 2).count() as u64;
    // Those who have lost the same peer spread over the carriers.
    let first = cx.me.id.incarnation.wrapping_add(peer.incarnation) % strong;
    Some(infos[((first + probes) % infos.len() as u64) as usize].contact)
}
