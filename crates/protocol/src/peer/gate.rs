//! What a stranger may say in an open run. All its messages pass here, and each kind is listed, so a new kind needs a decision.
//!
//! A stranger may ask, pass on what proves itself, and offer its own gradient. All else is dropped: so a seal, a roster, a
//! sum or a vote reaches a peer only over a trusted peer's connection. See journal/two-tiers.md.

use swarmstep_tensor::Stage;

use super::Peer;
use crate::types::ids::PeerId;
use crate::types::payload::Payload;
use crate::wire::action::Action;
use crate::wire::message::{AnchorMessage, Label, Level, Message, Read, Request, RoundMessage, Urgency, Visit};

/// A stranger that has been served so many updates in one round goes to the back of the queue.
const UPDATES_IN_A_ROUND: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Right {
    /// Only a trusted peer may say it.
    None,
    /// It is checked by hash or signature, or is only about its sender.
    Tell,
    /// It costs an answer.
    Ask,
}

fn right_to(message: &Message) -> Right {
    match message {
        // A stranger's hail says nothing of the run. See `on_strangers_hail`.
        Message::Hail(_) | Message::AskPapers(..) | Message::AskSeal(_) | Message::Introduce(_) => Right::Ask,
        Message::Papers(_) | Message::Addresses(_) | Message::Untested(_) => Right::None,
        Message::CopyCheckpoint(_) | Message::OfferCheckpoint(_) | Message::AskCheckpoint { .. } => Right::None,
        Message::Offers(..) | Message::Choice(..) => Right::None,
        // It is taken only if a known seal names its hash.
        Message::MissedSeal(_) => Right::Tell,
        Message::Ack(..) | Message::Have(_) | Message::Request(_) => Right::Tell,
        Message::Decline(_) | Message::Busy(_) | Message::Spent(_) | Message::Knock | Message::Pong(_) => Right::Tell,
        // These belong to the connection, and what is in an envelope comes here by itself.
        Message::Envelope(_) | Message::Taken(_) | Message::Ping(_) => Right::None,
        Message::Chunk(_, label) => match label {
            Label::Part(part) if part.level == Level::Group => Right::Tell,
            Label::Piece { .. } | Label::Filler => Right::Tell,
            Label::Part(_) | Label::Step { .. } => Right::None,
        },
        Message::Round(_, message) => right_in_round(message),
        Message::Anchoring(message) => right_on_anchors(message),
        Message::Visit(visit) => right_as_visitor(visit),
    }
}

fn right_in_round(message: &RoundMessage) -> Right {
    use RoundMessage::*;
    match message {
        // The group's leader believes little of these. See `allreduce/group_leader/strangers.rs`.
        CheckIn(_) | Means(_) => Right::Tell,
        Notice(_) | Tally(_) | Brief(_) | Redirect(..) | Draft(_) | Bequest(_) | Rehearsed(..) | Paxos(_) => {
            Right::None
        }
        Keeping(_) | Norm(..) | Census(_) | Standard(_) | Fetching(_) | Preview(_) => Right::None,
        GroupMeans(_) | Schedule(_) | Revised(_) | Late(_) => Right::None,
    }
}

fn right_on_anchors(message: &AnchorMessage) -> Right {
    use AnchorMessage::*;
    match message {
        Ask(_) | AskEarlier(_) | AskJob(_) | Testimony(_) | Read(_, self::Read::Ask(_)) => Right::Ask,
        // These are signed. The organiser's commands bring them, and call without a vote.
        News(_) | Warrant(_) | Amendments(_) | Job(_) | Nonce(_) => Right::Tell,
        Earlier(_) | Report(_) | Call(_) | Resigned(_) | Confirmation(_) | Read(..) | InDoubt => Right::None,
    }
}

fn right_as_visitor(visit: &Visit) -> Right {
    use Visit::*;
    match visit {
        Inquire { .. } | Borrow(_) | Order(..) | AskHead(_) | AskAmendments | Seek(_) => Right::Ask,
        // Each has an order that the organiser has signed.
        Reserve(request) | Prepare(request) | Enact(request, _) if !request.is_from_holder => Right::Tell,
        Reserve(_) | Prepare(_) | Enact(..) | Reserved(_) | Prepared(_) => Right::None,
        Catalogue(_) | Loan(_) | Recalled(_) | Head(..) | Amendments(_) => Right::None,
    }
}

/// No stranger is a decider, and one that `has_had` its share waits for everybody else.
fn demote(request: &mut Request, has_had: bool) {
    request.urgency = request.urgency.max(if has_had { Urgency::Computing } else { Urgency::Seeding });
    if has_had && !request.catching_up {
        (request.urgency, request.worth, request.insists) = (Urgency::Following, 0, false);
    }
}

impl Peer {
    pub(super) fn on_strangers_message(&mut self, from: PeerId, mut message: Message, payload: Option<Payload>) {
        let (cx, right) = (&mut self.cx, right_to(&message));
        let Some(invitation) = cx.invitation_of(from).filter(|_| right != Right::None) else { return };
        let is_seated = self.round.as_ref().is_some_and(|round| round.plan.seat_of(from).is_some());
        let account = cx.strangers.of(invitation);
        if !(is_seated || account.hears(cx.now, from.key)) || right == Right::Ask && !account.may_ask(cx.now) {
            return;
        }
        match &mut message {
            Message::Request(request) => {
                demote(request, account.served_bytes > UPDATES_IN_A_ROUND * cx.charter.bytes(Stage::Update))
            }
            // An anchor's age is only the sender's word.
            Message::Anchoring(message) => {
                if let AnchorMessage::News(news) = &mut **message {
                    news.age = None;
                }
            }
            _ => {}
        }
        let before = cx.actions.len();
        self.on_heard(from, message, payload);
        if right == Right::Ask {
            let bytes =
                |action: &Action| if let Action::Send { message, .. } = action { message.encoded_len() } else { 0 };
            let answered: usize = self.cx.actions.iter().skip(before).map(bytes).sum();
            self.cx.strangers.of(invitation).on_answered(self.cx.now, answered as u64);
        }
    }
}
