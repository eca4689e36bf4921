//! Tells the user when this peer's part in a large model's close is done, so that a slow epoch can be traced to its cause.

use super::Round;
use crate::allreduce::owner::Owner;
use crate::replica::Replica;
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::wire::note::{Milestone, Note};

impl Round {
    /// Notes each milestone that it has just passed. One whose work has to be done again is noted again.
    pub(super) fn note_milestones(&mut self, cx: &mut Context, replica: &Replica, exchange: &Exchange) {
        let (keeper, draft) = (self.delegate.as_ref().map(|it| &it.owner), self.draft.as_ref().map(|(root, _)| *root));
        for (milestone, was_passed) in Milestone::ALL.into_iter().zip(&mut self.milestones) {
            let (owner, sums) = (&self.member.owner, &self.member.sums);
            let is_passed = match milestone {
                Milestone::Asked => owner.has_set(),
                Milestone::Summed => owner.vouched().is_some(),
                Milestone::Fed => owner.vouched().is_some() && sums.has_started() && sums.left() == 0,
                Milestone::Gathered => keeper.is_some_and(|it| it.whole_inputs() >= self.plan.groups.len()),
                Milestone::Stepped => keeper.and_then(Owner::vouched).is_some(),
                Milestone::Drafted => draft.is_some(),
                Milestone::Fetched => draft.is_some_and(|root| exchange.whole(root).is_some()),
                Milestone::Rehearsed => draft.is_some() && replica.outcome(&self.parent, self.plan.id, draft).is_some(),
            };
            if !std::mem::replace(was_passed, is_passed) && is_passed {
                cx.note(Note::Passed { epoch: self.parent.epoch.next(), milestone });
            }
        }
    }
}
