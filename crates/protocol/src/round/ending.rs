//! How a round ends at a decider: it votes, and if it leads the swarm's key it acts on the [`decision`].

use swarmstep_tensor::Hash;

use super::restart::Restart;
use super::{Outcome, Round, Status};
use crate::allreduce::round_leader::RoundLeader;
use crate::commit::checkers::{Checkers, Verdict};
use crate::commit::decision::Ending;
use crate::commit::{decider, decision};
use crate::replica::{Rehearsal, Replica};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::payload::Manifest;
use crate::types::plan::Plan;
use crate::types::seal::{Seal, UncheckedProposal};
use crate::wire::note::{Note, Refusal};
use crate::wire::reason::RestartReason;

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

    /// The update with which this peer, as one of several deciders, may begin that step before it has all of it.
    pub fn to_foresee(&self, cx: &Context, exchange: &Exchange) -> Option<Hash> {
        if !(cx.is_heavy() && self.decider.is_some() && self.plan.deciders.len() > 1) {
            return None;
        }
        self.draft.as_ref().map(|(root, _)| *root).or(self.preview.and(exchange.preview_root()))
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
        let outcome =
            |update| outcome(cx, replica, (plan, parent), (&self.checkers, self.round_leader.as_ref()), update);
        if let Some(state) = decider.pending().and_then(|proposal| outcome(proposal.update_root())) {
            decider.vote(cx, plan, state.root());
        }
        if let Some(seal) = decider.seal(plan) {
            return Some(Outcome::Sealed(seal));
        }
        let no_state = Manifest::of(&[]);
        let result = |root| {
            replica.outcome(parent, plan.id, Some(root)).or(replica.has_failed(plan.id, root).then_some(&no_state))
        };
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
        let epoch = parent.epoch.next();
        let own = leader
            .draft()
            .and_then(|draft| outcome(cx, replica, (plan, parent), (&self.checkers, Some(leader)), Some(draft.root)));
        let verdict =
            leader.draft().zip(own).map(|(draft, own)| self.checkers.verdict(cx, plan, leader, draft.root, own));
        let is_disputed = decider.is_free() && verdict == Some(Verdict::Disputed);
        if is_disputed {
            cx.refuse(None, Refusal::WrongStep);
        }
        let update = || {
            let draft = leader.draft().filter(|_| !leader.awaits_stragglers() && verdict != Some(Verdict::Pending))?;
            let state = own.or_else(|| leader.rehearsed(plan))?;
            // If most cannot take the step, the same contributions would be offered for as long as their tag is open.
            Some(match state.0.is_empty() {
                true => Ending::Skip(epoch),
                false => Ending::Update(draft.update.clone(), state.clone()),
            })
        };
        let ending = if decider.is_free() && is_running {
            let skip = decision::skip_to(cx, leader, parent).map(Ending::Skip);
            skip.or_else(update).or(leader.cannot_step().then_some(Ending::Skip(epoch)))
        } else {
            None
        };
        let restart = Restart {
            plan,
            parent,
            leader,
            decider,
            past: &self.past,
            upload: status.uplink.time_for(cx.charter.patience_bytes()),
            is_disputed,
            is_outvoted: own.zip(leader.rehearsed(plan)).is_some_and(|(own, agreed)| own != agreed),
            is_running,
            is_at_limit,
            has_ending: ending.is_some(),
        };
        let idle = self.delegate.as_ref().map_or(&[][..], |delegate| &delegate.passed_over);
        if let Some(reason) = restart.reason(cx) {
            cx.note(Note::Restarted { epoch, reason });
            let has_erred = matches!(reason, RestartReason::Disputed | RestartReason::Outvoted);
            let demoted = if has_erred { self.seat.as_slice() } else { idle };
            return Some(Outcome::Regroup(decision::next_roster(
                cx,
                leader,
                plan,
                &status.info,
                epoch,
                false,
                demoted,
            )));
        }
        if let Some(ending) = ending {
            let is_skip = matches!(ending, Ending::Skip(_));
            let roster = decision::next_roster(cx, leader, plan, &status.info, epoch, is_skip, idle);
            let body = decision::body(cx, plan, parent, ending, roster);
            match decider::check(cx, plan, parent, UncheckedProposal::new(body)) {
                Ok(proposal) => decider.propose(proposal),
                Err(error) => cx.refuse(None, error),
            }
        }
        decider.lead(cx, plan, parent);
        None
    }
}

/// The state that a decider gets with this update or with none. A sole decider whose own step hangs goes by its checkers.
fn outcome<'a>(
    cx: &Context,
    replica: &'a Replica,
    (plan, parent): (&Plan, &'a Seal),
    (checkers, leader): (&Checkers, Option<&'a RoundLeader>),
    update: Option<Hash>,
) -> Option<&'a Manifest> {
    replica.outcome(parent, plan.id, update).or_else(|| {
        let leader = leader.filter(|_| checkers.are_enough() && cx.is_step_overdue())?;
        update.map_or(Some(&parent.state), |update| checkers.agreed(leader, update))
    })
}
