//! The two ends of a detour: how they open and close it, and what each believes of what the carrier brings.

use std::time::Duration;

use super::{Detours, PROBE_AFTER};
use crate::runtime::context::Context;
use crate::types::ids::{Contact, InvitationId, PeerId};
use crate::types::payload::Payload;
use crate::types::time::Time;
use crate::types::timing::SILENCE;
use crate::wire::action::Action;
use crate::wire::message::{Enclosure, Envelope, EnvelopeBody, Message, Stamp};

/// An envelope that may be older than this is no sign of life, and ends its detour.
const MAX_AGE: Duration = SILENCE;
/// Another peer's clock is taken to run no slower than this, beside this peer's.
const SLOWEST_CLOCK: f64 = 0.999;
/// A peer keeps track of no more others than this because they ask for it, and of a quarter as many for one invitation.
/// Strangers may fill only half of those places.
const MAX_PAIRS: usize = 512;

/// What outlasts a detour, for far longer than any envelope is believed.
#[derive(Default)]
pub(super) struct Pair {
    pub detour: Option<Detour>,
    /// Whether it has had a detour since the direct way last worked.
    is_broken: bool,
    /// Whether the direct way has ever ended its detour. If it has one again, that way may pass only small packets.
    pub has_mended: bool,
    invitation: Option<InvitationId>,
    /// The last detours that this peer and the other have opened. None is opened twice.
    ours: u64,
    theirs: u64,
    pub probes: u64,
    pub probed_at: Option<Time>,
    pub used_at: Time,
}

impl Pair {
    /// How long the other may owe an answer before it is probed.
    pub fn patience(&self) -> Duration {
        match self.detour {
            // Nothing is heard of a chunk until all of it has made both hops.
            Some(_) => 2 * PROBE_AFTER,
            None if self.is_broken => Duration::ZERO,
            None => PROBE_AFTER,
        }
    }
}

pub(super) struct Detour {
    id: u64,
    pub carrier: Contact,
    pub invitation: InvitationId,
    pub has_vote: bool,
    pub opened_at: Time,
    pub ping_at: Time,
    /// How many messages have gone each way.
    sent: u64,
    received: u64,
    /// A reading of the other's clock, and when it came.
    clock: (Stamp, Time),
}

impl Detour {
    /// Whether the other end has opened it too, or has had the time to. It hangs up as it does, on any new connection too.
    pub fn is_settled(&self, now: Time) -> bool {
        self.received > 0 || now - self.opened_at >= PROBE_AFTER
    }

    /// What the other's clock has surely passed. A carrier that holds readings back only makes this peer's words look older.
    fn their_clock(&self, now: Time) -> Stamp {
        let (stamp, at) = self.clock;
        Stamp(stamp.0.saturating_add((now - at).mul_f64(SLOWEST_CLOCK).as_micros() as u64))
    }
}

impl Detours {
    pub(super) fn probe(cx: &mut Context, peer: PeerId, carrier: Contact) {
        cx.detours.probes += 1;
        // The last bit keeps the two peers' numbers apart.
        let id = 2 * cx.detours.probes + u64::from(cx.me.id < peer);
        let pair = cx.detours.pairs.entry(peer).or_default();
        (pair.probes, pair.probed_at, pair.used_at) = (pair.probes + 1, Some(cx.now), cx.now);
        Self::write(cx, carrier, peer, id, Stamp::default(), Enclosure::Probe, None);
    }

    /// Sends a message along the detour to `peer`, which must be open.
    pub fn send(cx: &mut Context, peer: PeerId, message: &Message, payload: Option<Payload>) {
        let Some(detour) = cx.detours.pairs.get_mut(&peer).and_then(|pair| pair.detour.as_mut()) else { return };
        let (carrier, id, after, bytes) = (detour.carrier, detour.id, detour.their_clock(cx.now), message.encode());
        let contents = Enclosure::Message { number: detour.sent, traffic: message.traffic(), bytes };
        detour.sent += 1;
        if !Self::write(cx, carrier, peer, id, after, contents, payload) {
            Self::close(cx, peer);
        }
    }

    /// A message, or a part of one, has come from `peer` itself. If that shows that no detour is needed, it is told so in
    /// the same way.
    pub fn on_direct(cx: &mut Context, peer: PeerId, message: Option<&Message>) {
        let Some(pair) = cx.detours.pairs.get_mut(&peer) else { return };
        // A path may drop only large packets, and only one way. A pong shows that they pass both ways, and any other
        // message that its sender knocks or has left the detour.
        if pair.detour.is_some() && message.map_or(pair.has_mended, |it| matches!(it, Message::Ping(_))) {
            return;
        }
        pair.is_broken = false;
        if pair.detour.take().is_some() {
            pair.has_mended = true;
            cx.detours.interrupted.push(peer);
            cx.send(peer.into(), Message::Knock);
        }
    }

    /// Gives up the detour to `peer`, if there is one, and tells it so.
    pub(super) fn close(cx: &mut Context, peer: PeerId) {
        if let Some(detour) = Self::end(cx, peer) {
            Self::write(cx, detour.carrier, peer, detour.id, Stamp::default(), Enclosure::Close, None);
        }
    }

    fn end(cx: &mut Context, peer: PeerId) -> Option<Detour> {
        let pair = cx.detours.pairs.get_mut(&peer)?;
        let detour = pair.detour.take()?;
        pair.used_at = cx.now;
        cx.detours.interrupted.push(peer);
        Some(detour)
    }

    fn write(
        cx: &mut Context,
        carrier: Contact,
        to: PeerId,
        detour: u64,
        after: Stamp,
        contents: Enclosure,
        payload: Option<Payload>,
    ) -> bool {
        let sent = Stamp(cx.now.0.as_micros() as u64);
        let body = EnvelopeBody { from: cx.me.id, to, detour, sent, after, contents };
        let signature = cx.signer.sign(&body.digest(carrier.id, payload.as_ref()));
        Self::post(cx, carrier, Envelope { body, signature, running_bytes: 0 }, payload)
    }

    /// Takes a genuine envelope that is for this peer, and gives the message in it if that is the next one, and fresh.
    pub(super) fn receive(cx: &mut Context, carrier: Contact, body: &EnvelopeBody) -> Option<Message> {
        let (peer, id) = (body.from, body.detour);
        let age = cx.now.0.checked_sub(Duration::from_micros(body.after.0)).filter(|&age| age <= MAX_AGE);
        let pair = cx.detours.pairs.get(&peer);
        let open = cx.detours.to(peer);
        let is_current = open.is_some_and(|detour| (detour.id, detour.carrier.id) == (id, carrier.id));
        let is_ours = id % 2 == u64::from(cx.me.id < peer);
        match &body.contents {
            // A probe may be old, so it changes nothing here. If its sender has just been heard, it is only impatient.
            Enclosure::Probe => {
                if pair.is_some_and(|pair| pair.is_broken) || cx.was_lost(peer) || cx.silence_of(peer) >= PROBE_AFTER {
                    Self::write(cx, carrier, peer, id, body.sent, Enclosure::Offer(cx.passes.own()), None);
                }
            }
            Enclosure::Offer(pass) => {
                let is_needed = |pair: &Pair| cx.mute_for(peer).is_some_and(|time| time >= pair.patience());
                if age.is_some()
                    && is_ours
                    && pair.is_some_and(|pair| id > pair.ours && is_needed(pair))
                    && let Some(pair) = Self::open(cx, carrier, body, pass)
                {
                    pair.ours = id;
                    Self::write(cx, carrier, peer, id, body.sent, Enclosure::Accept(cx.passes.own()), None);
                }
            }
            Enclosure::Accept(pass) => {
                // If each has opened one at the same time, both keep that of the lower id.
                let is_rival =
                    |own: &Detour| own.id % 2 != id % 2 && own.received == 0 && cx.now - own.opened_at < MAX_AGE;
                let keeps_own = cx.me.id < peer && open.is_some_and(is_rival);
                if age.is_some()
                    && !is_ours
                    && !keeps_own
                    && pair.is_none_or(|pair| id > pair.theirs)
                    && let Some(pair) = Self::open(cx, carrier, body, pass)
                {
                    pair.theirs = id;
                }
            }
            Enclosure::Message { number, bytes, .. } if is_current => {
                return Self::read(cx, body, *number, bytes, age);
            }
            Enclosure::Message { .. } => _ = Self::write(cx, carrier, peer, id, body.sent, Enclosure::Close, None),
            Enclosure::Close if is_current => _ = Self::end(cx, peer),
            Enclosure::Close => {}
        }
        None
    }

    /// Sends all that is for the writer of `body` through `carrier` from now on, if its pass is good and there is room.
    fn open<'a>(cx: &'a mut Context, carrier: Contact, body: &EnvelopeBody, pass: &[u8]) -> Option<&'a mut Pair> {
        let (peer, now, pairs) = (body.from, cx.now, &cx.detours.pairs);
        let invitation = cx.passes.member(&peer.key, pass)?;
        let has_vote = cx.charter.is_open() && cx.passes.invitation(&peer.key, pass).is_some();
        let alike = pairs.values().filter(|pair| pair.invitation == Some(invitation)).count();
        let (most, most_alike) =
            if cx.charter.is_open() && !has_vote { (MAX_PAIRS / 2, 2) } else { (MAX_PAIRS, MAX_PAIRS / 4) };
        if !pairs.contains_key(&peer) && (pairs.len() >= most || alike >= most_alike) {
            return None;
        }
        // A key has one life at a time, here as on connections. The life is only its own word.
        for life in Vec::from_iter(pairs.keys().copied().filter(|&life| life.key == peer.key && life != peer)) {
            Self::close(cx, life);
        }
        // What is stuck on the direct way must not arrive after what is sent now.
        cx.act(Action::Hangup(peer));
        cx.heard(peer);
        cx.detours.forget_connection(peer);
        cx.detours.interrupted.push(peer);
        let (id, clock) = (body.detour, (body.sent, now));
        let pair = cx.detours.pairs.entry(peer).or_default();
        pair.detour = Some(Detour {
            id,
            carrier,
            invitation,
            has_vote,
            opened_at: now,
            ping_at: now,
            sent: 0,
            received: 0,
            clock,
        });
        (pair.is_broken, pair.invitation, pair.used_at) = (true, Some(invitation), now);
        Some(pair)
    }

    /// Takes a message of the open detour. `age` is `None` if it may be too old.
    fn read(
        cx: &mut Context,
        body: &EnvelopeBody,
        number: u64,
        bytes: &[u8],
        age: Option<Duration>,
    ) -> Option<Message> {
        let pair = cx.detours.pairs.get_mut(&body.from)?;
        let detour = pair.detour.as_mut().filter(|detour| number >= detour.received)?;
        let is_next = number == detour.received && !cx.passes.knows_revoked(detour.invitation);
        let message = Message::decode(bytes).ok().filter(|inner| is_next && !inner.is_of_one_hop());
        let Some((mut message, age)) = message.zip(age) else {
            Self::close(cx, body.from);
            return None;
        };
        detour.received += 1;
        detour.clock = (body.sent.max(detour.their_clock(cx.now)), cx.now);
        pair.used_at = cx.now;
        cx.heard(body.from);
        message.make_older(age);
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, info, peer};
    use crate::types::time::ms;

    #[test]
    fn the_direct_way_is_not_tried_while_the_other_end_has_yet_to_hang_up() {
        let knocks = |received, millis| {
            let (mut cx, to) = (context(peer(0)), info(1, true, 0));
            let (now, invitation) = (cx.now, to.invitation.unwrap());
            cx.detours.pairs.entry(peer(1)).or_default().detour = Some(Detour {
                id: 2,
                carrier: peer(2).into(),
                invitation,
                has_vote: false,
                opened_at: now,
                ping_at: now,
                sent: 0,
                received,
                clock: (Stamp::default(), now),
            });
            cx.now = now + ms(millis);
            Detours::ping(&mut cx, to.contact);
            cx.actions.iter().any(|action| matches!(action, Action::Send { message: Message::Knock, .. }))
        };
        assert_eq!([knocks(0, 200), knocks(1, 200), knocks(0, 1000)], [false, true, true]);
    }
}
