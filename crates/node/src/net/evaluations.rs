//! Spreads the held-out losses that members report, by gossip.
//!
//! A peer keeps the newest signed report of a few volunteers. Each second it picks one link that lacks some, and sends
//! them. So it sends at most [`MAX_EVALUATORS`] signals a second, and none in a swarm without an evaluator.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Mutex, MutexGuard};

use libp2p::swarm::ConnectionId;
use rand::seq::IteratorRandom;
use swarmstep_protocol::{Rank, Signer, Verifier};
use swarmstep_tensor::Hash;
use swarmstep_trust::{Gate, Name, Run};

use super::Network;
pub(crate) use super::frame::Evaluation;
use super::frame::{Signal, SignedEvaluation};
use crate::Ed25519Verifier;

/// Of more volunteers, those count who have evaluated the newest states.
pub(crate) const MAX_EVALUATORS: usize = 8;
/// An evaluator that leaves tells so many links, since some of those may be leaving too.
const LAST_LINKS: usize = 16;

impl Evaluation {
    fn digest(&self, run: &Run) -> Hash {
        Hash::of_value("evaluation", &(run, self))
    }
}

impl SignedEvaluation {
    fn order(&self) -> (Rank, &Name) {
        (self.evaluation.rank, &self.pass.volunteer.name)
    }

    fn is_genuine(&self, gate: &Gate) -> bool {
        self.evaluation.loss.is_finite()
            && gate.judge(&self.pass.peer, &self.pass).is_ok()
            && Ed25519Verifier.verify(&self.pass.peer, &self.evaluation.digest(gate.run()), &self.signature)
    }
}

/// What the network shares with the user's thread and the status.
#[derive(Default)]
pub(crate) struct Evaluations(Mutex<State>);

#[derive(Default)]
struct State {
    /// This peer's own, until the network signs it.
    unsigned: Option<Evaluation>,
    has_reported: bool,
    /// Each with the links that have it.
    newest: BTreeMap<Name, (SignedEvaluation, HashSet<ConnectionId>)>,
}

impl Evaluations {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds this")
    }

    pub(crate) fn report(&self, evaluation: Evaluation) {
        let mut state = self.state();
        (state.unsigned, state.has_reported) = (Some(evaluation), true);
    }

    pub(crate) fn has_reported(&self) -> bool {
        self.state().has_reported
    }

    pub(crate) fn newest(&self) -> Vec<(Name, Evaluation)> {
        self.state().newest.iter().map(|(name, (signed, _))| (name.clone(), signed.evaluation)).collect()
    }
}

impl State {
    fn learn(&mut self, signed: SignedEvaluation, from: Option<ConnectionId>, gate: &Gate) {
        let name = signed.pass.volunteer.name.clone();
        let oldest = self.newest.values().min_by_key(|(known, _)| known.order());
        let rival = self.newest.get(&name).or(oldest.filter(|_| self.newest.len() == MAX_EVALUATORS));
        if rival.is_none_or(|(rival, _)| rival.order() < signed.order()) && signed.is_genuine(gate) {
            if let Some(replaced) = rival.map(|(rival, _)| rival.pass.volunteer.name.clone()) {
                self.newest.remove(&replaced);
            }
            self.newest.insert(name, (signed, from.into_iter().collect()));
        } else if let Some((_, told)) = self.newest.get_mut(&name).filter(|(known, _)| *known == signed) {
            told.extend(from);
        }
    }
}

impl Network {
    /// A peer that leaves has no later second in which to tell the other links.
    pub(super) fn spread_last_evaluations(&mut self) {
        if self.admission.evaluations.has_reported() {
            (0..LAST_LINKS).for_each(|_| self.spread_evaluations());
        }
    }

    /// Call each second.
    pub(super) fn spread_evaluations(&mut self) {
        let admission = self.admission.clone();
        let mut state = admission.evaluations.state();
        admission.gate(|gate| {
            state.newest.retain(|_, (signed, _)| gate.revocation_of(&signed.pass.volunteer.key).is_none());
            if let Some(evaluation) = state.unsigned.take() {
                let signature = self.identity.sign(&evaluation.digest(gate.run()));
                state.learn(SignedEvaluation { pass: admission.pass().clone(), evaluation, signature }, None, gate);
            }
        });
        let lacks_some = |link: &ConnectionId| state.newest.values().any(|(_, told)| !told.contains(link));
        let Some(link) = self.greeted_links().filter(lacks_some).choose(&mut rand::rng()) else { return };
        for (signed, told) in state.newest.values_mut() {
            told.retain(|link| self.sessions.links.contains_key(link));
            if told.insert(link) {
                self.sessions.signal(link, Signal::Evaluation(Box::new(signed.clone())));
            }
        }
    }

    pub(super) fn on_evaluation(&mut self, link: ConnectionId, signed: SignedEvaluation) {
        if self.admission.is_strangers(&signed.pass) {
            return;
        }
        let mut state = self.admission.evaluations.state();
        self.admission.gate(|gate| state.learn(signed, Some(link), gate));
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::rig::{invitation, organiser};
    use super::*;
    use crate::Identity;

    fn signed(run: &str, name: &str, closed: u64, loss: f32) -> SignedEvaluation {
        let (identity, invitation) = (Identity::generate(), invitation(run, name));
        let evaluation = Evaluation { rank: Rank { closed, ..Rank::default() }, loss };
        let signature = identity.sign(&evaluation.digest(&invitation.run()));
        SignedEvaluation { pass: invitation.pass(identity.key(), &identity), evaluation, signature }
    }

    fn kept(reports: impl IntoIterator<Item = SignedEvaluation>) -> Vec<u64> {
        let (mut state, mut gate) = (State::default(), Gate::new(invitation("ours", "ada").run()));
        gate.revoke(organiser("ours").revoke(invitation("ours", "revoked").volunteer().key)).unwrap();
        reports.into_iter().for_each(|report| state.learn(report, None, &gate));
        state.newest.values().map(|(signed, _)| signed.evaluation.rank.closed).collect()
    }

    #[test]
    fn the_newest_report_of_each_of_the_newest_evaluators_is_kept_in_whatever_order_they_come() {
        let reports = || (0..40).map(|closed| signed("ours", &format!("v{:02}", closed / 2), closed, 1.0));
        assert_eq!([kept(reports()), kept(reports().rev())], [[25, 27, 29, 31, 33, 35, 37, 39]; 2]);
    }

    #[test]
    fn only_a_members_own_word_of_a_finite_loss_is_kept() {
        let (mut changed, mut renamed) = (signed("ours", "ada", 2, 1.0), signed("ours", "ben", 3, 1.0));
        changed.evaluation.loss = 0.0;
        renamed.pass.volunteer.name = "ada".parse().unwrap();
        let others = [("theirs", "ada", 1.0), ("ours", "revoked", 1.0), ("ours", "ada", f32::NAN)];
        let others = others.map(|(run, name, loss)| signed(run, name, 4, loss));
        assert_eq!(kept([signed("ours", "ada", 1, 1.0), changed, renamed].into_iter().chain(others)), [1]);
    }

    #[test]
    fn a_report_has_under_500_bytes() {
        let report = Signal::Evaluation(Box::new(signed("ours", &"n".repeat(64), u64::MAX, 1.0)));
        assert!(postcard::to_stdvec(&report).unwrap().len() < 500);
    }
}
