//! A decider: one of the handful of peers that agree on a round's seal.
//!
//! It votes only for a proposal that it has checked, whose whole update it holds, and whose step it has taken in
//! private with the result that the proposal names. So a sealed update is held by a majority of the deciders, and the
//! state that a seal names has been worked out by as many, or twice by a sole one.

use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use rand::RngExt;
use swarmstep_tensor::Hash;

use super::paxos::{Acceptor, Phase, Proposer};
use crate::runtime::context::Context;
use crate::types::ids::{Contact, PeerId};
use crate::types::keys::Signature;
use crate::types::payload::Manifest;
use crate::types::plan::Plan;
use crate::types::seal::{Ballot, PackedProposal, Proposal, Seal, SealError, UncheckedProposal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::wire::message::{Paxos, RoundMessage};
use crate::wire::note::Refusal;

/// Deciders that have not answered are asked again this often.
const REPEAT: Duration = ms(1500);
/// A proposer that has not proposed this long after a decider was ready is slow to fetch the draft.
const PROMPT_AFTER: Duration = ms(500);
/// A ballot that has not succeeded in this long is given up for a new one: the only holder of its value may be gone.
const BALLOT_LIFE: Duration = ms(6000);

pub(crate) struct Decider {
    seated_at: Time,
    acceptor: Acceptor<Proposal>,
    /// What it has been asked to vote for, and by whom.
    pending: Option<(Ballot, Proposal, Contact)>,
    proposer: Proposer<Proposal, Signature>,
    /// The proposer's ballot and phase as last seen, when that began, and when its messages were last sent.
    phase: (Ballot, Discriminant<Phase<Proposal, Signature>>),
    phase_at: Time,
    sent_at: Option<Time>,
    backoff: Duration,
    /// When to tell the proposer what the draft leads to.
    prompt_at: Option<Time>,
}

impl Decider {
    pub fn new(now: Time, place: usize, size: usize) -> Self {
        let proposer = Proposer::new(place, size);
        let phase = (proposer.ballot, discriminant(&proposer.phase));
        Self {
            seated_at: now,
            acceptor: Acceptor::new(),
            pending: None,
            proposer,
            phase,
            phase_at: now,
            sent_at: None,
            backoff: Duration::ZERO,
            prompt_at: None,
        }
    }

    pub fn on_message(&mut self, cx: &mut Context, plan: &Plan, parent: &Seal, from: PeerId, message: Paxos) {
        let Some(place) = plan.deciders.iter().position(|&seat| plan.contact(seat).id == from) else { return };
        let sender = plan.contact(plan.deciders[place]);
        let ceiling = Ballot(0).limit_after(cx.now - self.seated_at);
        let owns = |ballot: Ballot| ballot <= ceiling && ballot.0 % plan.deciders.len() as u64 == place as u64;
        let open = |cx: &Context, packed: PackedProposal| check(cx, plan, parent, packed.unpack(Some(parent))?);
        let answer = match message {
            Paxos::Prepare(ballot) if owns(ballot) => match self.acceptor.prepare(ballot) {
                Ok(vote) => {
                    // It can no longer vote in an earlier ballot, whose update may have gone with its proposer.
                    self.pending.take_if(|(asked_in, ..)| *asked_in < ballot);
                    Paxos::Promise(ballot, vote.map(|(ballot, value)| (*ballot, value.packed(Some(parent)))))
                }
                Err(promised) => Paxos::Reject(promised),
            },
            Paxos::Accept(ballot, proposal) if owns(ballot) => match open(cx, proposal) {
                Err(error) => return cx.refuse(Some(from), error),
                Ok(proposal) => match self.acceptor.prepare(ballot) {
                    Ok(_) => return self.pending = Some((ballot, proposal, sender)),
                    Err(promised) => Paxos::Reject(promised),
                },
            },
            Paxos::Prepare(_) | Paxos::Accept(..) => return cx.refuse(Some(from), Refusal::Malformed),
            Paxos::Promise(ballot, vote) => {
                return match vote.map(|(voted, value)| Ok((voted, open(cx, value)?))).transpose() {
                    Ok(vote) => self.proposer.on_promise(place, ballot, vote),
                    Err::<_, SealError>(error) => cx.refuse(Some(from), error),
                };
            }
            Paxos::Vote(ballot, vote) => {
                if let Phase::Proposing { value, .. } = &self.proposer.phase
                    && cx.signer.verify(&from.key, &ballot.digest(value.hash()), &vote)
                {
                    self.proposer.on_vote(place, ballot, vote);
                }
                return;
            }
            Paxos::Reject(promised) => {
                self.backoff = ms(cx.rng.random_range(100..800));
                return self.proposer.on_reject(promised.min(ceiling));
            }
        };
        cx.send_in(plan.id, sender, RoundMessage::Paxos(answer));
    }

    /// The proposal that awaits its vote.
    pub fn pending(&self) -> Option<&Proposal> {
        self.pending.as_ref().map(|(_, proposal, _)| proposal)
    }

    /// What it has voted for, whose update it must go on holding.
    pub fn accepted(&self) -> Option<&Proposal> {
        self.acceptor.accepted()
    }

    /// Votes for the pending proposal, given the root of the state that this peer gets by following it.
    pub fn vote(&mut self, cx: &mut Context, plan: &Plan, outcome: Hash) {
        let Some((ballot, proposal, proposer)) = self.pending.take() else { return };
        if outcome != proposal.state_root() {
            return cx.refuse(Some(proposer.id), Refusal::WrongStep);
        }
        let digest = ballot.digest(proposal.hash());
        let answer = match self.acceptor.accept(ballot, proposal) {
            Ok(()) => Paxos::Vote(ballot, cx.signer.sign(&digest)),
            Err(promised) => Paxos::Reject(promised),
        };
        cx.send_in(plan.id, proposer, RoundMessage::Paxos(answer));
    }

    /// Tells a proposer that is slow to propose what the draft leads to, so that it need not wait for its own copy.
    pub fn prompt(&mut self, cx: &mut Context, plan: &Plan, proposer: Contact, rehearsed: Option<(Hash, &Manifest)>) {
        let Some((update, state)) = rehearsed.filter(|_| !self.is_engaged()) else { return self.prompt_at = None };
        if *self.prompt_at.get_or_insert(cx.now + PROMPT_AFTER) <= cx.now {
            self.prompt_at = Some(cx.now + REPEAT);
            cx.send_in(plan.id, proposer, RoundMessage::Rehearsed(update, state.clone()));
        }
    }

    pub fn is_free(&self) -> bool {
        matches!(self.proposer.phase, Phase::Free)
    }

    pub fn is_proposing(&self) -> bool {
        matches!(self.proposer.phase, Phase::Proposing { .. })
    }

    /// Whether any seal may be on its way, as far as this decider knows.
    pub fn is_engaged(&self) -> bool {
        self.is_proposing() || self.pending.is_some() || self.accepted().is_some()
    }

    pub fn propose(&mut self, proposal: Proposal) {
        self.proposer.propose(proposal);
    }

    /// As the swarm's proposer, drives the ballot on.
    pub fn lead(&mut self, cx: &mut Context, plan: &Plan, parent: &Seal) {
        self.note_phase(cx.now);
        let ballot_life =
            || BALLOT_LIFE + 2 * cx.longest_head_of_line(plan.deciders.iter().map(|&seat| plan.contact(seat).id));
        let life = if matches!(self.proposer.phase, Phase::Idle) { self.backoff } else { ballot_life() };
        if !self.is_free() && cx.since(self.phase_at) >= life {
            self.proposer.begin();
            self.note_phase(cx.now);
        }
        if self.sent_at.is_some_and(|at| cx.now - at < REPEAT) {
            return;
        }
        self.sent_at = Some(cx.now);
        let ballot = self.proposer.ballot;
        for (place, &seat) in plan.deciders.iter().enumerate() {
            let message = match &self.proposer.phase {
                Phase::Preparing { promised, .. } if !promised.contains(&place) => Paxos::Prepare(ballot),
                Phase::Proposing { value, votes } if !votes.contains_key(&place) => {
                    Paxos::Accept(ballot, value.packed(Some(parent)))
                }
                _ => continue,
            };
            cx.send_in(plan.id, plan.contact(seat), RoundMessage::Paxos(message));
        }
    }

    fn note_phase(&mut self, now: Time) {
        let phase = (self.proposer.ballot, discriminant(&self.proposer.phase));
        if phase != self.phase {
            (self.phase, self.phase_at, self.sent_at) = (phase, now, None);
        }
    }

    /// The seal, once a majority has voted for this decider's proposal.
    pub fn seal(&self, plan: &Plan) -> Option<UncheckedSeal> {
        let (proposal, votes) = self.proposer.chosen()?;
        let votes = (0..plan.deciders.len()).map(|place| votes.get(&place).copied()).collect();
        Some(UncheckedSeal { proposal: proposal.unchecked(), ballot: self.proposer.ballot, votes })
    }
}

/// Checks that a proposal keeps every rule and belongs to this round.
pub(crate) fn check(
    cx: &Context,
    plan: &Plan,
    parent: &Seal,
    proposal: UncheckedProposal,
) -> Result<Proposal, SealError> {
    let proposal = proposal.check(&cx.charter, cx.anchors.organiser(), &*cx.signer)?;
    proposal.check_follows(parent, cx.charter.staleness)?;
    let ours = proposal.round == plan.id && proposal.deciders == plan.decider_ids();
    if ours { Ok(proposal) } else { Err(SealError::BrokenChain) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, chunks, closing, context, roster};

    #[test]
    fn a_decider_stops_waiting_to_vote_in_a_ballot_once_it_has_promised_a_later_one() {
        let parent = Seal::genesis(&CHARTER);
        let plan = Plan::new(parent.hash(), 1, roster(3));
        let ids = plan.decider_ids();
        let mut cx = context(ids[2]);
        let mut decider = Decider::new(cx.now, 2, 3);
        let proposal = check(&cx, &plan, &parent, UncheckedProposal::new(closing(&parent, 1, &chunks(1.0)))).unwrap();
        cx.now = cx.now + BALLOT_LIFE;
        let mut is_engaged_after = |from: usize, message| {
            decider.on_message(&mut cx, &plan, &parent, ids[from], message);
            decider.is_engaged()
        };
        assert!(is_engaged_after(0, Paxos::Accept(Ballot(0), proposal.packed(Some(&parent)))));
        assert!(is_engaged_after(0, Paxos::Prepare(Ballot(0))));
        assert!(!is_engaged_after(1, Paxos::Prepare(Ballot(1))));
    }
}
