//! Confirmations: how a peer that has just started learns, with no quorum in reach, that it has all that was saved.
//!
//! To read the log takes fewer voters than to write it. A *blocking* set has a member of every set that could make an
//! anchor. So if each of them signs that its newest anchor is this one, and that a round's head descends from the floor
//! of that anchor and of its lock, then nothing else has been saved. A peer that the round lists knows that they signed
//! after it started. It may then answer and train. Its epochs are not backed, and saving waits for a quorum.
//!
//! A disk can go back to a snapshot unnoticed. So the signers must still be blocking without any one of them. A majority
//! need not spare those that have had a quorum since their own start.
//!
//! Voters cannot know of a warrant that they have missed. So those who are absent must be too few to have been given one.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::context::Context;
use super::recent_rounds::Rounds;
use crate::types::anchor::confirmation::{forgetful_in, would_know};
use crate::types::anchor::{AnchorLog, Confirmation, Knowledge};
use crate::types::branch::Rank;
use crate::types::ids::{Epoch, PeerKey, RoundId};
use crate::types::seal::Seal;
use crate::types::time::Time;
use crate::types::timing::{HEARTBEAT, SILENCE};

/// A voter repeats its confirmation this often, for members that came late.
const REPEAT_EVERY: Duration = SILENCE;

fn digest(log: &AnchorLog, round: RoundId, knowledge: &Knowledge) -> Hash {
    Hash::of_value("confirmation", &(log.handover(), round, knowledge))
}

struct Received {
    confirmation: Confirmation,
    /// Its round's head, if that round lists this life of this peer.
    head: Option<Rank>,
    /// The voters in its round that have lost their vote files.
    forgetful: Vec<PeerKey>,
    at: Time,
}

/// The last confirmation that a peer has of each voter.
#[derive(Default)]
pub(crate) struct Confirmations {
    received: BTreeMap<PeerKey, Received>,
    /// The last round that enough voters have confirmed. It may close epochs though all its members have just started.
    pub round: Option<RoundId>,
}

impl Confirmations {
    /// Signs this voter's confirmation of a round, unless it has just done so.
    pub fn sign(cx: &Context, round: RoundId, knowledge: Knowledge) -> Option<Confirmation> {
        let voter = cx.me.id.key;
        let is_due = |last: &Received| last.confirmation.round != round || cx.now - last.at >= REPEAT_EVERY;
        cx.confirmations.received.get(&voter).is_none_or(is_due).then(|| {
            let signature = cx.signer.sign(&digest(&cx.anchors, round, &knowledge));
            Confirmation { voter, round, knowledge, signature }
        })
    }

    /// Takes in a genuine confirmation of one of this peer's `rounds`. True if that should be passed on.
    pub fn receive(cx: &mut Context, rounds: &Rounds, confirmation: &Confirmation) -> bool {
        let Confirmation { voter, round, knowledge, signature } = confirmation;
        let is_voter = cx.anchors.voters().get(voter).is_some_and(|it| !cx.passes.knows_revoked(it.invitation));
        let last = cx.confirmations.received.get(voter).filter(|last| cx.now - last.at < HEARTBEAT);
        let is_echo = last.is_some_and(|last| !rounds.is_later(*round, last.confirmation.round));
        let Some(entered) = rounds.get(*round).filter(|_| is_voter && !is_echo) else { return false };
        if !cx.signer.verify(voter, &digest(&cx.anchors, *round, knowledge), signature) {
            return false;
        }
        let head = entered.plan.seat_of(cx.me.id).map(|_| entered.head.rank());
        let forgetful = forgetful_in(&cx.anchors, &entered.plan);
        let received = Received { confirmation: confirmation.clone(), head, forgetful: forgetful.clone(), at: cx.now };
        cx.confirmations.received.insert(*voter, received);
        if would_know(&cx.anchors, &cx.confirmations.known(|it| it.confirmation.round == *round), &forgetful) {
            cx.confirmations.round = Some(*round);
        }
        cx.wake_soon();
        true
    }

    pub fn on_new_anchor(&mut self) {
        self.received.clear();
    }

    /// If `seal` is known to have all that was saved before this peer started: the highest epoch that was anchored by then,
    /// and who says so.
    pub fn of_seal(&self, log: &AnchorLog, seal: &Seal) -> Option<(Epoch, Vec<PeerKey>)> {
        let known = self.known(|it| it.head.is_some_and(|head| seal.has_behind_it(head)));
        let reached = known.values().map(|it| it.reached).max()?;
        let forgetful = Vec::from_iter(known.keys().flat_map(|voter| self.received[voter].forgetful.iter().copied()));
        would_know(log, &known, &forgetful).then(|| (reached, known.into_keys().collect()))
    }

    fn known(&self, counts: impl Fn(&Received) -> bool) -> BTreeMap<PeerKey, &Knowledge> {
        let counted = self.received.iter().filter(|(_, it)| counts(it));
        counted.map(|(voter, it)| (*voter, &it.confirmation.knowledge)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, context, peer, roster};
    use crate::types::plan::Plan;

    #[test]
    fn a_new_round_is_confirmed_at_once_and_no_echo_is_passed_on() {
        let (mut cx, mut rounds, head) = (context(peer(0)), Rounds::default(), Seal::genesis(&CHARTER));
        let mut signed = Vec::new();
        for plan in [1, 2].map(|term| Plan::new(head.hash(), term, roster(3))) {
            let (round, knowledge) = (plan.id, Knowledge::of(&cx.anchors, None, &head, false).unwrap());
            rounds.enter(&cx, head.clone(), plan.into());
            let confirmation = Confirmations::sign(&cx, round, knowledge.clone()).expect("it is due");
            assert!(Confirmations::receive(&mut cx, &rounds, &confirmation));
            signed.push(confirmation);
            assert!(Confirmations::sign(&cx, round, knowledge).is_none());
            assert!(!signed.iter().any(|echo| Confirmations::receive(&mut cx, &rounds, echo)));
        }
    }
}
