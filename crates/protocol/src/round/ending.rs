//! How a round ends at a decider: it votes, and if it leads the swarm's key it acts on the [`decision`].

use super::{Outcome, Round, Status};
use crate::commit::checkers::Verdict;
use crate::commit::decision::Ending;
use crate::commit::{decider, decision};
use crate::replica::{Rehearsal, Replica};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::payload::Manifest;
use crate::types::seal::UncheckedProposal;
use crate::wire::note::Refusal;

impl Round {
    /// The step that this peer, as a decider or a checker, should take in private. It takes none with an unsound update, and so never
    /// votes for one.
    pub fn to_rehearse(&self, cx: &Context, exchange: &Exchange) -> Option<Rehearsal> {
        if self.decider.is_none() && !self.checkers.include(self.seat) {
            return None;
        }
        let pending = self.decider.as_ref().and_then(|decider| decider.pending()?.update_root());
        let draft = self.draft.as_ref().map(|(root, _)| *root);
        let update =
            pending.into_iter().chain(draft).find(|&root| exchange.has_sound_update(cx, &self.parent, root))?;
        Some(Rehearsal { round: self.plan.id, update, twice: self.decider.is_some() && self.plan.deciders.len() == 1 })
    }

    /// As a checker, says what the draft leads to, or else how far it is from knowing that.
    pub(super) fn report_to_decider(&mut self, cx: &mut Context, replica: &Replica, exchange: &Exchange) {
        let Some((update, _)) = self.draft.as_ref().filter(|_| self.checkers.include(self.seat)) else { return };
        match replica.outcome(&self.parent, self.plan.id, Some(*update)) {
            Some(state) => self.checkers.report(cx, &self.plan, *update, state),
            // Nobody waits for one that is fetching a whole state.
            None if replica.is_ready() => self.checkers.report_download(cx, &self.plan, exchange.download(cx.now)),
            None => {}
        }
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
            decider.prompt(cx, plan, delegate.follower.leader(plan), rehearsed);
        }
        self.propose(cx, status, replica)
    }

    /// As the swarm's proposer, proposes a seal and drives its ballot on, or gives the round up.
    fn propose(&mut self, cx: &mut Context, status: &Status, replica: &Replica) -> Option<Outcome> {
        // At the limit it waits for an anchor, just as a round does that has yet to begin.
        let is_at_limit = cx.anchors.newest().is_at_limit(&self.parent);
        let is_running = self.is_running(cx) && !is_at_limit;
        let (plan, parent, decider, leader) =
            (&*self.plan, &self.parent, self.decider.as_mut()?, self.round_leader.as_ref()?);
        let own = leader.draft().and_then(|draft| replica.outcome(parent, plan.id, Some(draft.root)));
        let verdict =
            leader.draft().zip(own).map(|(draft, own)| self.checkers.verdict(cx, plan, leader, draft.root, own));
        let is_disputed = decider.is_free() && verdict == Some(Verdict::Disputed);
        if is_disputed {
            cx.refuse(None, Refusal::WrongStep);
        }
        let idle = self.delegate.as_ref().map_or(&[][..], |delegate| &delegate.passed_over);
        let roster =
            |unheard| decision::next_roster(cx, leader, plan, &status.info, parent.epoch.next(), unheard, idle);
        if decision::has_lost_quorum(cx, leader, plan) {
            return Some(Outcome::Regroup(roster(false)));
        }
        // Most deciders got another state, so its own will never be chosen. But it has voted for that, and every later
        // ballot of this round could take it up again.
        if is_disputed || own.zip(leader.rehearsed(plan)).is_some_and(|(own, agreed)| own != agreed) {
            let epoch = parent.epoch.next();
            let roster = decision::next_roster(cx, leader, plan, &status.info, epoch, false, self.seat.as_slice());
            return Some(Outcome::Regroup(roster));
        }
        // Only a proposer that is free knows that no seal has been chosen, so that regrouping by choice cannot fork.
        if decider.is_free() {
            let draft = leader.draft().filter(|_| !leader.awaits_stragglers() && verdict != Some(Verdict::Pending));
            let update = draft.and_then(|draft| {
                let state = replica.outcome(parent, plan.id, Some(draft.root)).or_else(|| leader.rehearsed(plan))?;
                // If most cannot take the step, the same contributions would be offered for as long as their tag is open.
                Some(match state.0.is_empty() {
                    true => Ending::Skip(parent.epoch.next()),
                    false => Ending::Update(draft.update.clone(), state.clone()),
                })
            });
            let update = update.or(leader.cannot_step().then(|| Ending::Skip(parent.epoch.next())));
            let upload = status.uplink.time_for(cx.charter.patience_bytes());
            if !is_running {
                if decision::is_outdated(cx, leader, plan)
                    || is_at_limit && decision::needs_upkeep(cx, leader, plan, upload)
                {
                    return Some(Outcome::Regroup(roster(false)));
                }
            } else if decision::predates_rollback(cx, leader, plan, parent) {
                return Some(Outcome::Regroup(roster(false)));
            } else if let Some(ending) = decision::skip_to(cx, leader, parent).map(Ending::Skip).or(update) {
                let roster = roster(matches!(ending, Ending::Skip(_)));
                let body = decision::body(cx, plan, parent, ending, roster);
                match decider::check(cx, plan, parent, UncheckedProposal::new(body)) {
                    Ok(proposal) => decider.propose(proposal),
                    Err(error) => cx.refuse(None, error),
                }
            } else if !decider.is_engaged()
                && (decision::may_restart(cx, leader, self.past.restarts)
                    || decision::is_anchored_by_guests(cx, plan)
                        && decision::may_restart(cx, leader, self.past.restarts_for_voters))
                && !leader.newcomers.may_soon_hear(cx)
                && (decision::should_regroup(cx, leader, plan, upload)
                    || decision::is_shut(cx, leader, plan)
                    || decision::guests_bring_quorum(cx, leader, plan)
                    || decision::needs_upkeep(cx, leader, plan, upload)
                    || decision::needs_new_infos(cx, leader, plan, upload))
            {
                return Some(Outcome::Regroup(roster(false)));
            }
        }
        decider.lead(cx, plan, parent);
        None
    }
}
