//! What a visitor believes of checkpoints beyond a recovery's floor, until the new voters move it.
//!
//! The overruled anchors would prove nothing: the founder can sign another log, and overruled voters can go on signing.
//! So it goes by the voters whom the organiser has named, and by what each saw for itself before the order came.

use std::collections::{BTreeMap, BTreeSet};

use super::Visitor;
use crate::anchor::AnchorId;
use crate::branch::Rank;
use crate::seal::Seal;

/// So many invitations must agree, so that no member can have a state of its own called saved.
const WITNESSES: usize = 2;

impl Visitor {
    /// Whether the floor is still the one that a recovery has named.
    pub(super) fn is_at_recovery(&self) -> bool {
        let (order, newest) = (self.survey.anchors.first(), self.survey.anchors.newest());
        order.is_order() && !order.is_rollback() && newest.floor == order.floor
    }

    pub(super) fn is_beyond_recovery(&self, state: &Rank) -> bool {
        self.is_at_recovery() && state.epoch > self.survey.anchors.newest().floor.rank.epoch
    }

    /// Whether a peer whose newest anchor is `theirs` would know if a rollback, or the new voters, had given one up.
    fn is_informed(&self, theirs: AnchorId) -> bool {
        let newest = self.survey.anchors.newest();
        let oldest = match newest.is_order() {
            true => AnchorId { era: newest.rollback, number: 0 },
            false => AnchorId { number: 1, ..newest.id },
        };
        (oldest..=newest.id).contains(&theirs)
    }

    /// Those that anybody says may have been saved. That is enough to warn of them.
    pub(super) fn late_floors(&self) -> impl Iterator<Item = Rank> {
        let said = self.survey.holdings().filter(|(_, it)| self.is_informed(it.anchor));
        let said = said.flat_map(|(_, it)| it.late_floor.into_iter().chain(it.saved.map(|saved| saved.rank)));
        let is_informed = self.disk.anchors.last().is_some_and(|newest| self.is_informed(newest.body.id));
        let own = self.disk.saved.filter(|_| is_informed).map(|saved| saved.rank);
        said.chain(own).filter(|rank| self.is_beyond_recovery(rank))
    }

    /// The newest that enough of the recovery's voters, or its own disk, saw be saved. An order goes by the anchors alone.
    pub(super) fn late_saved(&self) -> Option<Rank> {
        if !self.is_at_recovery() || self.is_for_order() {
            return None;
        }
        let (log, mut witnesses) = (&self.survey.anchors, BTreeMap::<Rank, BTreeSet<_>>::new());
        let informed =
            self.survey.holdings().filter(|(_, it)| it.anchor.era == log.id().era && self.is_informed(it.anchor));
        for (peer, holdings) in informed {
            // One that has come since the order, or has lost its folder, may have been shown any log before it.
            let file = holdings.voter.as_ref().map(|(voter, _)| voter.file);
            let voter = log.first().voters.as_ref()?.get(&peer.key).filter(|voter| Some(voter.file) == file);
            if let Some((voter, saved)) = voter.zip(holdings.saved) {
                witnesses.entry(saved.rank).or_default().insert(voter.invitation);
            }
        }
        let agreed = witnesses.into_iter().filter(|(_, by)| by.len() >= WITNESSES).map(|(rank, _)| rank);
        let is_up_to_date = self.disk.anchors.last().is_some_and(|newest| *newest.body == *log.newest());
        let own = self.disk.saved.filter(|_| is_up_to_date).map(|saved| saved.rank);
        agreed.chain(own).filter(|rank| self.is_beyond_recovery(rank)).max()
    }

    /// Whether such a checkpoint, which is being downloaded, will still do. An anchor may have given it up.
    pub(super) fn is_late_still_right(&self, seal: &Seal) -> bool {
        let anchor = self.survey.anchors.newest();
        let is_same_order = anchor.is_order() && self.download.as_ref().is_some_and(|it| it.era == anchor.id.era);
        is_same_order || self.late_saved() == Some(seal.rank()) || anchor.has_passed(seal.rank()) == Some(true)
    }
}
