//! Sorts the messages that arrive.

use std::time::Duration;

use super::Peer;
use super::lender::Sources;
use crate::runtime::detour::Detours;
use crate::storage::Demand;
use crate::types::ids::{PeerId, RoundId};
use crate::types::payload::Payload;
use crate::types::time::ms;
use crate::wire::message::{Label, Lag, Message, Notice, Reserve, RoundMessage, Ticket, Visit, encoded_len};
use crate::wire::note::Refusal;

/// A message for another round waits this long for this peer to get there. Then one of the two is out of step.
const STRAY_LIFE: Duration = ms(500);
const MAX_STRAYS: usize = 256;
/// A peer is in one round at a time, so no sender needs many of those places.
const MAX_STRAYS_PER_SENDER: usize = 8;
/// What opens a round is small. A larger message is not kept, and its sender repeats it anyway.
const MAX_STRAY_BYTES: usize = 16 << 10;
/// With more than this of its own to upload, a peer leaves the serving to others.
const BUSY: Duration = ms(400);

impl Peer {
    /// Takes what has come over the connection to `from`.
    pub(super) fn on_received(&mut self, from: PeerId, message: Message, payload: Option<Payload>) {
        let (from, message, payload) = match message {
            Message::Taken(running_bytes) => return self.cx.detours.on_taken(from, running_bytes),
            Message::Ping(padding) => return Detours::on_ping(&mut self.cx, from, padding),
            Message::Envelope(envelope) => {
                let plan = self.round.as_ref().map_or(self.replica.tip().plan(), |round| &round.plan);
                let Some(inner) = Detours::on_envelope(&mut self.cx, plan, from, *envelope, payload) else { return };
                inner
            }
            _ => (from, message, payload),
        };
        match self.cx.trusts(from) {
            true => self.on_heard(from, message, payload),
            false => self.on_strangers_message(from, message, payload),
        }
    }

    /// Takes a message that its sender has the right to.
    pub(super) fn on_heard(&mut self, from: PeerId, message: Message, payload: Option<Payload>) {
        // Gossip alone must not keep two peers talking.
        if !matches!(message, Message::Addresses(_) | Message::Untested(_)) {
            self.lobby.gossip.on_heard(&mut self.cx, from);
        }
        self.on_message(from, message, payload);
    }

    pub(super) fn on_message(&mut self, from: PeerId, message: Message, payload: Option<Payload>) {
        let cx = &mut self.cx;
        if matches!(message, Message::Hail(_) | Message::Round(..)) && cx.trusts(from) {
            self.checkpoints.on_heard(cx, from);
        }
        match (message, payload) {
            (Message::Chunk(ticket, label), Some(payload)) => self.on_chunk(from, ticket, label, payload),
            (Message::Chunk(..), None) | (_, Some(_)) => cx.refuse(Some(from), Refusal::Malformed),
            (Message::Ack(ticket, kept), None) => match (self.uplink.acknowledged(cx, from, ticket), &mut self.round) {
                (Some(Label::Part(part)), Some(round)) => round.on_ack(cx, from, part, kept),
                (Some(Label::Piece { root, index, .. }), _) => self.exchange.on_delivered(root, index),
                _ => {}
            },
            (Message::Addresses(addresses), None) => self.lobby.on_told(cx, &addresses),
            (Message::Untested(list), None) => {
                list.into_iter().for_each(|(peer, address)| self.lobby.on_untested(cx, peer, address));
            }
            (Message::Knock | Message::Envelope(_) | Message::Taken(_) | Message::Ping(_) | Message::Pong(_), None) => {
            }
            (Message::Introduce(other), None) => self.punching.introduce(cx, from, other),
            (Message::Have(have), None) => self.exchange.on_have(cx, &self.uplink, from, *have),
            (Message::Request(request), None) => {
                let busy = self
                    .round
                    .as_ref()
                    .is_some_and(|round| round.backlog(cx, &self.uplink) > BUSY && !round.serves_first(cx.now));
                self.exchange.on_request(cx, &self.uplink, from, request, busy);
            }
            (Message::Decline(request), None) => self.exchange.on_decline(cx, &self.uplink, from, request),
            (Message::Busy(request), None) => self.exchange.on_busy(cx, &self.uplink, from, request),
            (Message::Spent(request), None) => self.exchange.on_spent(cx, &self.uplink, from, request),
            (Message::Round(round, message), None) => self.on_round_message(from, round, *message),
            (Message::Hail(hail), None) => self.on_hail(from, *hail),
            (Message::AskPapers(anchor, tip), None) => self.on_ask_papers(from, anchor, tip),
            (Message::AskSeal(hash), None) => self.on_ask_seal(from, hash),
            (Message::Offers(round, offers), None) => self.on_offers(from, round, *offers),
            (Message::Choice(question, choice), None) => self.on_choice(from, question, *choice),
            (Message::MissedSeal(seal), None) => self.on_missed_seal(from, seal),
            (Message::Anchoring(message), None) => self.on_anchoring(from, *message),
            (Message::Papers(papers), None) => self.on_papers(from, papers),
            (Message::Visit(visit), None) => self.on_visit(from, *visit),
            (Message::OfferCheckpoint(checkpoint), None) => {
                self.checkpoints.on_offer(cx, self.replica.tip(), &mut self.exchange, from, checkpoint);
            }
            (Message::AskCheckpoint { checkpoint, has_seal }, None) => {
                self.checkpoints.on_ask(cx, self.replica.tip(), &self.exchange, from, checkpoint, has_seal);
            }
            (Message::CopyCheckpoint(seal), None) => match seal.check(&cx.charter, cx.anchors.organiser(), &*cx.signer)
            {
                Ok(seal) => self.checkpoints.on_copy(cx, self.replica.tip(), &mut self.exchange, from, seal),
                Err(error) => cx.refuse(Some(from), error),
            },
        }
    }

    fn on_visit(&mut self, from: PeerId, visit: Visit) {
        let cx = &mut self.cx;
        let mut reserve = |request: Box<Reserve>, demand| {
            if let Err(reason) = self.checkpoints.on_reserve(cx, &mut self.exchange, from, *request, demand) {
                cx.refuse(Some(from), reason);
            }
        };
        match visit {
            Visit::Prepare(request) => reserve(request, Demand::Prepare),
            Visit::Reserve(request) => reserve(request, Demand::Reserve),
            Visit::Enact(request, copies) => reserve(request, Demand::Enact { copies }),
            Visit::Prepared(answer) => self.checkpoints.on_reserved(cx, from, answer, false),
            Visit::Reserved(answer) => self.checkpoints.on_reserved(cx, from, answer, true),
            visit => {
                let plan = self.round.as_ref().map_or(self.replica.tip().plan(), |round| &round.plan);
                let (replica, checkpoints, lobby) = (&self.replica, &self.checkpoints, &self.lobby);
                let (voter, has_open_vote) = (self.anchoring.voter(cx), self.anchoring.has_open_vote(cx));
                // One that cannot write its votes would hold up a warrant that named it.
                let voter = voter.filter(|_| self.anchoring.working_file(cx).is_some());
                let (reporters, rounds) = (self.anchoring.reporting_voters(cx), &self.anchoring.rounds);
                let awaits_claim = self.anchoring.awaits_claim(cx);
                let leader = Sources {
                    replica,
                    checkpoints,
                    lobby,
                    plan,
                    rounds,
                    voter,
                    has_open_vote,
                    awaits_claim,
                    reporters,
                };
                self.lender.on_visit(cx, &leader, from, visit);
            }
        }
    }

    fn on_chunk(&mut self, from: PeerId, ticket: Ticket, label: Label, payload: Payload) {
        let (may_sum, cx) = (self.may_sum(), &mut self.cx);
        if from != cx.me.id {
            self.uplink.capacity.on_chunk(cx, payload.bytes());
        }
        let kept = match label {
            Label::Part(_) if !may_sum => false,
            Label::Part(part) => {
                if from != cx.me.id {
                    self.uplink.took_part(cx.now, &part, payload.bytes());
                }
                self.round.as_mut().is_some_and(|round| round.on_part(cx, from, part, payload))
            }
            Label::Piece { root, index, .. } => {
                self.exchange.on_piece(cx, &self.uplink, from, root, index, &payload);
                true
            }
            Label::Filler => true,
            Label::Step { round: id, index } => {
                self.round.as_mut().is_some_and(|round| round.on_pushed(cx, from, (id, index), payload))
            }
        };
        cx.send(from.into(), Message::Ack(ticket, kept));
    }

    fn on_round_message(&mut self, from: PeerId, id: RoundId, message: RoundMessage) {
        // A round's anchor is often made before its farthest members have checked in.
        let is_late = matches!(message, RoundMessage::CheckIn(_) | RoundMessage::Tally(_))
            && from != self.cx.me.id
            && self.may_have_missed_anchors(from);
        match self.round.as_mut().filter(|round| round.plan.id == id) {
            Some(round) => {
                if let RoundMessage::Notice(notice) = &message
                    && round.leader() == from
                {
                    for &newcomer in notice.newcomers.iter().take(Notice::MAX_NEWCOMERS) {
                        self.exchange.offer(&self.cx, newcomer);
                    }
                }
                round.on_message(&mut self.cx, from, message);
                self.cx.wake_soon();
                if is_late && self.is_followed_by(from) {
                    self.send_anchors(from, self.desk.anchor_on_entry);
                }
            }
            None if from == self.cx.me.id => {}
            None if matches!(message, RoundMessage::CheckIn(_) | RoundMessage::Tally(_)) => {
                if encoded_len(&message) > MAX_STRAY_BYTES {
                    return self.hail(from.into(), true);
                }
                let theirs = self.strays.iter().filter(|(_, peer, ..)| *peer == from).count();
                let room = self.strays.len() < MAX_STRAYS && theirs < MAX_STRAYS_PER_SENDER;
                match self
                    .strays
                    .iter_mut()
                    .find(|(_, peer, round, kept)| (*peer, *round) == (from, id) && same_kind(kept, &message))
                {
                    Some((.., kept)) => *kept = message,
                    None if room => self.strays.push_back((self.cx.now, from, id, message)),
                    None => self.hail(from.into(), true),
                }
            }
            None => {}
        }
    }

    /// Delivers what was waiting for the round just entered.
    pub(super) fn deliver_strays(&mut self, entered: RoundId) {
        let (waiting, others) = std::mem::take(&mut self.strays).into_iter().partition(|stray| stray.2 == entered);
        self.strays = others;
        for (_, from, id, message) in waiting {
            self.on_round_message(from, id, message);
        }
    }

    /// Whether a straggler that a seal would wait for has just checked in to another round.
    pub(super) fn has_missed_straggler(&self) -> bool {
        let is_awaited = |message: &_| matches!(message, RoundMessage::CheckIn(it) if it.entry.lag > Some(Lag::Slow));
        self.strays.iter().any(|(.., message)| is_awaited(message))
    }

    /// Compares notes with those whose round this peer has not got to.
    pub(super) fn answer_strays(&mut self) {
        while let Some((_, from, ..)) = self.strays.pop_front_if(|(at, ..)| self.cx.now - *at >= STRAY_LIFE) {
            self.hail(from.into(), true);
        }
    }
}

fn same_kind(a: &RoundMessage, b: &RoundMessage) -> bool {
    std::mem::discriminant(a) == std::mem::discriminant(b)
}
