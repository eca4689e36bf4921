//! The last resort of a holder whose disk stays full while nothing is saved.
//!
//! Otherwise only a save lets it delete anything, and the next save may need this very disk. It never deletes a checkpoint
//! that it has signed for, unless a later saved one has superseded that. Room that another program has taken is waited for
//! only while the others can save meanwhile.

use std::time::Duration;

use super::Checkpoints;
use crate::runtime::context::Context;
use crate::types::anchor::Voter;
use crate::types::branch::{HOLDERS_TO_SAVE, Rank};
use crate::types::plan::Plan;
use crate::types::seal::Seal;

/// Voters who had a checkpoint in common would have saved it in this time.
const STUCK_AFTER: Duration = Duration::from_secs(30);

impl Checkpoints {
    /// Whether its disk has been full for too long with no new floor, though anchors are made or wait for its vote.
    pub(super) fn is_stuck(&self, cx: &Context) -> bool {
        self.full_since.is_some_and(|(since, _)| cx.since(since) >= STUCK_AFTER)
    }

    /// Deletes what a holder that is stuck needs least.
    pub(super) fn relieve(&mut self, cx: &mut Context, tip: &Seal, plan: &Plan) {
        let floor = cx.anchors.newest().floor.rank;
        let is_full = self.is_lastingly_full(cx) || self.is_full(cx) && self.holds_up_saving(cx, tip, plan);
        let counts = is_full && (cx.anchors.age(cx.now).is_some() || self.cannot_vote);
        self.full_since = counts.then(|| self.full_since.filter(|(_, old)| *old == floor).unwrap_or((cx.now, floor)));
        if !self.is_stuck(cx) || self.is_writing() || self.is_reading() || !(self.is_in_touch || self.cannot_vote) {
            return;
        }
        self.room.give_up_waiting();
        let (bases, due) = (self.bases_beyond(floor, tip), self.last_due.as_ref().map(|seal| seal.rank()));
        let may_go = |rank: &Rank| {
            *rank != floor && Some(*rank) != self.proposed_floor && !self.lent.contains(rank) && self.can_delete(*rank)
        };
        let unsaved = self.unsaved(cx, tip).filter(|rank| self.is_in_touch && Some(*rank) != due);
        let mut unsaved = Vec::from_iter(unsaved.filter(may_go));
        unsaved.sort_by_key(|&rank| tip.descends_from(rank));
        let older = self.older_by_worth(cx).into_iter().rev().filter(|rank| self.is_optional(*rank) && may_go(rank));
        let first = unsaved.iter().copied().chain(older).find(|rank| !bases.contains(rank));
        let spent = match first {
            Some(rank) => vec![rank],
            None if self.is_in_touch && self.is_journal_outrun(cx, tip) => {
                let unsavable =
                    self.stored.iter().filter(|(_, it)| !it.is_savable(&self.records)).map(|(&rank, _)| rank);
                let unsavable = unsavable.filter(|&rank| !self.may_have_been_saved(rank) && may_go(&rank));
                let spent = unsavable.chain(unsaved).collect();
                self.journal.clear(cx);
                spent
            }
            None => return,
        };
        self.delete(cx, |_, stored| spent.contains(&stored.seal.rank()));
        spent.into_iter().for_each(|rank| self.journal.on_lost(rank));
    }

    /// Whether there are epochs to save, and the other voters in `plan` cannot do that without this disk.
    fn holds_up_saving(&self, cx: &Context, tip: &Seal, plan: &Plan) -> bool {
        let voters = cx.anchors.voters();
        let is_sound = |voter: &&Voter| plan.info_of(&voter.peer).is_some_and(|info| !info.disk_failed);
        let others = voters.list().iter().filter(|voter| voter.peer != cx.me.id.key).filter(is_sound).count();
        let needed = if self.cannot_vote { voters.quorum().max(HOLDERS_TO_SAVE) } else { HOLDERS_TO_SAVE };
        voters.can_save() && others < needed && tip.epoch > cx.anchors.newest().floor.rank.epoch
    }

    /// Whether another voter's disk has more of `tip`'s history, so that this one is not the last to have any of it.
    fn is_journal_outrun(&self, cx: &Context, tip: &Seal) -> bool {
        let mut own = self.stored.keys().copied().chain(self.journal.ranks());
        own.all(|rank| rank.closed < cx.anchors.newest().synced.closed || !tip.has_behind_it(rank))
    }
}
