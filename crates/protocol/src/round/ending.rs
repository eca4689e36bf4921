//! How a round ends at a decider: it votes, and if it hosts the swarm's key it acts on the [`verdict`].

use swarmstep_tensor::Stage;

use super::verdict::{self, Ending};
use super::{Outcome, Round, Status, decider};
use crate::context::Context;
use crate::payload::Manifest;
use crate::replica::{Rehearsal, Replica};
use crate::seal::UncheckedProposal;
use crate::transfer::Exchange;

impl Round {
    /// The step that this peer, as a decider, should take in private. It takes none with an unsound update, and so never
    /// votes for one.
    pub fn to_rehearse(&self, cx: &Context, exchange: &Exchange) -> Option<Rehearsal> {
        let pending = self.decider.as_ref()?.pending().and_then(|proposal| proposal.update_root());
        let draft = self.draft.as_ref().map(|(root, _)| *root);
        let update = pending.into_iter().chain(draft).find(|&root| exchange.has_sound_update(cx, root))?;
        Some(Rehearsal { round: self.plan.id, update, twice: self.plan.deciders.len() == 1 })
    }

    /// Votes, and as the swarm's proposer proposes.
    pub(super) fn decide(&mut self, cx: &mut Context, status: &Status, replica: &Replica) -> Option<Outcome> {
        let (plan, parent, decider) = (&*self.plan, &self.parent, self.decider.as_mut()?);
        let outcome = |update| replica.outcome(parent, plan.id, update);
        if let Some(state) = decider.pending().and_then(|proposal| outcome(proposal.update_root())) {
            decider.vote(cx, plan, state.root());
        }
        if let Some(seal) = decider.seal(plan) {
            return Some(Outcome::Sealed(seal));
        }
        let no_state = Manifest::of(&[]);
        let result = |root| outcome(Some(root)).or(replica.has_failed(plan.id, root).then_some(&no_state));
        let rehearsed = self.draft.as_ref().and_then(|&(root, _)| Some((root, result(root)?)));
        if let Some(delegate) = &self.delegate {
            decider.prompt(cx, plan, delegate.follower.host(plan), rehearsed);
        }
        self.propose(cx, status, replica)
    }

    /// As the swarm's proposer, proposes a seal and drives its ballot on, or gives the round up.
    fn propose(&mut self, cx: &mut Context, status: &Status, replica: &Replica) -> Option<Outcome> {
        // At the limit it waits for an anchor, just as a round does that has yet to begin.
        let is_at_limit = cx.anchors.newest().is_at_limit(&self.parent);
        let is_running = self.is_running(cx) && !is_at_limit;
        let (plan, parent, decider, host) =
            (&*self.plan, &self.parent, self.decider.as_mut()?, self.swarm_host.as_ref()?);
        let idle = self.delegate.as_ref().map_or(&[][..], |delegate| &delegate.passed_over);
        let roster = |unheard| verdict::next_roster(cx, host, plan, &status.card, parent.epoch.next(), unheard, idle);
        if verdict::has_lost_quorum(cx, host, plan) {
            return Some(Outcome::Regroup(roster(false)));
        }
        // Only a proposer that is free knows that no seal has been chosen, so that regrouping by choice cannot fork.
        if decider.is_free() {
            let draft = host.draft().filter(|_| !host.awaits_stragglers());
            let update = draft.and_then(|draft| {
                let state = replica.outcome(parent, plan.id, Some(draft.root)).or_else(|| host.rehearsed(plan))?;
                // If most cannot take the step, the same contributions would be offered for as long as their tag is open.
                Some(match state.0.is_empty() {
                    true => Ending::Skip(parent.epoch.next()),
                    false => Ending::Update(draft.update.clone(), state.clone()),
                })
            });
            let upload = status.uplink.time_for(cx.charter.bytes(Stage::Contribution));
            if !is_running {
                if verdict::is_outdated(cx, host, plan) || is_at_limit && verdict::needs_upkeep(cx, host, plan, upload)
                {
                    return Some(Outcome::Regroup(roster(false)));
                }
            } else if verdict::predates_rollback(cx, host, plan, parent) {
                return Some(Outcome::Regroup(roster(false)));
            } else if let Some(ending) = verdict::skip_to(cx, host, parent).map(Ending::Skip).or(update) {
                let roster = roster(matches!(ending, Ending::Skip(_)));
                let body = verdict::body(cx, plan, parent, ending, roster);
                match decider::check(cx, plan, parent, UncheckedProposal::new(body)) {
                    Ok(proposal) => decider.propose(proposal),
                    Err(error) => cx.refuse(None, error),
                }
            } else if !decider.is_engaged()
                && (verdict::may_restart(cx, host, self.past.restarts)
                    || verdict::is_anchored_by_guests(cx, plan)
                        && verdict::may_restart(cx, host, self.past.restarts_for_voters))
                && !host.newcomers.may_soon_hear(cx)
                && (verdict::should_regroup(cx, host, plan, upload)
                    || verdict::is_shut(cx, host, plan)
                    || verdict::guests_bring_quorum(cx, host, plan)
                    || verdict::needs_upkeep(cx, host, plan, upload)
                    || verdict::needs_new_cards(cx, host, plan, upload)
                    || verdict::must_show_all_are_back(cx, host, plan, parent))
            {
                return Some(Outcome::Regroup(roster(false)));
            }
        }
        decider.lead(cx, plan, parent);
        None
    }
}
