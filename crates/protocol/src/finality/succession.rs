//! What leaders and voters ask of any next list of voters, so that nobody can decide alone.

use crate::runtime::context::Context;
use crate::types::anchor::{Stewardship, Voters};
use crate::types::plan::Plan;

/// Whether the voters may hand over to a list of this size and stewardship, in the round of `plan`.
pub(super) fn is_lawful(cx: &Context, plan: &Plan, next: &Voters) -> bool {
    if !cx.charter.speaks_3003() {
        return next.stewardship() == Stewardship::Warrants;
    }
    let old = cx.anchors.voters();
    // Only the organiser makes two voters, by a revocation or a recovery. The steward of two could decide alone.
    let becomes_two = next.list().len() == 2 && old.list().len() != 2 && !old.has_revoked(&*cx.passes);
    let is_pin_sound = next.pinned().is_none_or(|it| it.is_in(plan) || old.pinned() == Some(it));
    !becomes_two && is_pin_sound && *next == next.with_steward(cx.charter.clauses.steward, next.pinned().is_some())
}
