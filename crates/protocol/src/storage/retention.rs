//! When a checkpoint may be deleted. What that goes by is in the [`records`](super::records).

use std::collections::BTreeSet;

use super::{Checkpoints, Stored};
use crate::format::checkpoint_record::Record;
use crate::runtime::context::Context;
use crate::types::anchor::{AnchorBody, Tier};
use crate::types::branch::{Checkpoint, Rank};
use crate::types::seal::{Foldable, Seal};
use crate::wire::message::Report;

/// Checkpoints pile up while no quorum backs a peer, since it may then delete none. It stores no more than so many beyond
/// the floor on its branch, and three times as many on all.
const MAX_UNSAVED: usize = 8;
/// It keeps no more older checkpoints than so many. Each has its seal in memory and a record in the vote file, which is
/// written with every vote.
const MAX_OLDER: usize = 1024;

impl Checkpoints {
    fn record(&self, rank: Rank) -> Option<Record> {
        self.records.get(&rank.seal).copied()
    }

    /// Whether an anchor may have named it, and nothing has made it safe to delete since.
    pub(super) fn may_have_been_saved(&self, rank: Rank) -> bool {
        matches!(self.record(rank), Some(Record::MaybeSaved | Record::SetAside))
    }

    /// Whether an order that may yet come has it as its floor.
    pub(super) fn is_reserved(&self, rank: Rank) -> bool {
        matches!(self.record(rank), Some(Record::Reserved { .. }))
            || self.reservation.as_ref().is_some_and(|it| it.is_of(rank))
    }

    /// Whether it is kept only while there is room for it.
    pub(super) fn is_optional(&self, rank: Rank) -> bool {
        matches!(self.record(rank), Some(Record::Superseded | Record::Undone | Record::Spare))
    }

    /// Those checkpoints, oldest first.
    pub(super) fn optional(&self) -> impl DoubleEndedIterator<Item = Rank> {
        self.checkpoints().filter(|&rank| self.is_optional(rank))
    }

    /// How much more its user allows it to keep of what it could do without.
    pub(super) fn unused_history_bytes(&self, cx: &Context) -> u64 {
        self.history_bytes.saturating_sub(self.optional().count() as u64 * self.file_bytes(cx))
    }

    /// The states on the disk that a visitor is most likely to want, and then the others, each newest first.
    pub fn by_interest(&self, cx: &Context) -> Vec<Rank> {
        let past = BTreeSet::from_iter(cx.anchors.newest().past.iter().map(|past| past.seal));
        let mut all = Vec::from_iter(self.on_disk().rev());
        all.sort_by_cached_key(|&rank| self.is_optional(rank) && !past.contains(&rank.seal));
        all
    }

    /// Whether a log that old disks have forked may have saved it.
    fn is_in_doubt(&self, rank: Rank) -> bool {
        matches!(self.record(rank), Some(Record::Unnamed { had_quorum: true, .. }))
    }

    /// Whether it is known never to have been saved, or may yet be saved on `tip`'s branch. One from a lost branch that
    /// had a quorum is neither: if old disks have forked the log, it may be saved in the other.
    fn is_unsaved(&self, tip: &Seal, rank: Rank) -> bool {
        match self.record(rank) {
            Some(Record::Unnamed { had_quorum: true, .. }) => tip.descends_from(rank),
            Some(record) => matches!(record, Record::Unnamed { .. }),
            None => false,
        }
    }

    /// The floor and the later checkpoints that are unsaved, oldest first.
    pub(super) fn unsaved<'a>(&'a self, cx: &Context, tip: &'a Seal) -> impl Iterator<Item = Rank> + use<'a> {
        let floor = cx.anchors.newest().floor.rank;
        let savable = self.stored.range(floor..).filter(|(_, it)| it.is_savable(&self.records)).map(|(&rank, _)| rank);
        savable.filter(move |&rank| rank == floor || self.is_unsaved(tip, rank))
    }

    /// Whether it may store another checkpoint on `tip`'s branch.
    pub(super) fn has_room(&self, cx: &Context, tip: &Seal) -> bool {
        let ours = self.unsaved(cx, tip).filter(|&rank| tip.descends_from(rank));
        ours.count() <= MAX_UNSAVED && self.has_any_room(cx, tip)
    }

    /// Whether it is within the limit for all branches together.
    pub(super) fn has_any_room(&self, cx: &Context, tip: &Seal) -> bool {
        // What is sealed in an earlier era never counts as unsaved, and a proposer can go on naming one.
        let is_bounded = tip.eras.order >= cx.anchors.id().era
            || self.stored.range(cx.anchors.newest().floor.rank..).count() <= 3 * MAX_UNSAVED;
        is_bounded && self.unsaved(cx, tip).count() <= 3 * MAX_UNSAVED
    }

    /// Gives up the oldest checkpoints beyond the floor until there is room for `tip`'s. Holders that filled up at different
    /// times would otherwise never again have one in common. The peer must be backed, so that its floor is the newest.
    /// It has then signed a receipt for no later checkpoint but the `pinned`. Those that it reports to the leader stay
    /// too, or a slow disk would lose each checkpoint to its queue of writes before an anchor could name it.
    pub(super) fn make_room(&mut self, cx: &mut Context, tip: &Seal, pinned: Option<Checkpoint>) {
        let reported = self.newest_and_floor(cx, tip, Report::MAX_HOLDS - 1);
        let named = reported.into_iter().chain([cx.anchors.newest().floor]).chain(pinned).map(|it| it.rank);
        let named = named.chain(self.proposed_floor);
        let kept: Vec<Rank> = named.chain(self.journal.base()).chain(self.lent.iter().copied()).collect();
        for oldest in
            self.unsaved(cx, tip).filter(|rank| *rank < tip.rank() && !kept.contains(rank)).collect::<Vec<_>>()
        {
            if self.has_room(cx, tip) || !self.can_delete(oldest) {
                continue;
            }
            let bytes = self.file_bytes(cx);
            if self.unused_history_bytes(cx) >= bytes
                && self.can_spare(cx, bytes)
                && self.optional().count() < MAX_OLDER
            {
                self.records.insert(oldest.seal, Record::Spare);
            } else {
                self.delete(cx, |_, stored| stored.seal.rank() == oldest);
            }
        }
    }

    /// Deletes what the newest anchor leaves no use for, if that has three holders' receipts. It must be fresh, and on
    /// this peer's branch: an order may have overruled an older one. `pinned` may be named by the next.
    pub(super) fn delete_superseded(&mut self, cx: &mut Context, tip: &Seal, pinned: Option<Checkpoint>, holds: bool) {
        let anchor = cx.anchors.anchor().clone();
        if !anchor.saves() {
            return;
        }
        let mut kept = self.needed(&anchor.body, tip);
        kept.extend(pinned.map(|pinned| pinned.rank).into_iter().chain(self.journal.base().filter(|_| holds)));
        kept.extend(&self.lent);
        // Two branches that halt by a skip each make a checkpoint of one state. The other's file is a copy of what is saved.
        let is_twin = |seal: &&Foldable| {
            (seal.rank().epoch, seal.state_root()) == (anchor.body.floor.rank.epoch, anchor.body.floor.state)
        };
        kept.extend(
            self.stored
                .values()
                .map(|stored| &stored.seal)
                .filter(is_twin)
                .map(|seal| seal.rank())
                .filter(|&rank| rank != anchor.body.floor.rank),
        );
        // This disk may be the only one to lead beyond the floor, even if it is no longer a holder's or is writing a newer base.
        let bases = self.bases_beyond(anchor.body.floor.rank, tip);
        kept.extend(&bases);
        let mut kept = BTreeSet::from_iter(kept);
        // A forked log, or an order that has yet to come here, may have saved one that the floor rules out.
        for stored in self.stored.values().filter(|it| it.checkpoint && !kept.contains(&it.seal.rank())) {
            if let Some(record @ Record::Unnamed { .. }) = self.records.get_mut(&stored.seal.hash())
                && !anchor.body.keeps(&stored.seal.checkpoint())
            {
                *record = Record::Spare;
            }
        }
        kept.extend(self.worth_keeping(cx, &kept));
        self.delete(cx, |_, stored| stored.checkpoint && !kept.contains(&stored.seal.rank()));
        if !holds {
            let spent = bases.into_iter().fold(anchor.body.floor.rank, Rank::min);
            self.journal.delete(cx, |_, update| update.rank() <= spent);
            self.journal.base().into_iter().for_each(|base| self.journal.on_lost(base));
        }
    }

    /// Deletes the states that are no checkpoints, once the saved floor has passed them and their journals. Otherwise
    /// only a later state replaces them, and a full disk takes none.
    pub(super) fn delete_spent_bases(&mut self, cx: &mut Context) {
        let (anchor, floor) = (cx.anchors.anchor(), cx.anchors.newest().floor.rank);
        if !anchor.saves() || floor.rollback != anchor.body.rollback {
            return;
        }
        let is_spent = |Stored { seal, checkpoint, .. }: &Stored| {
            let is_passed = || seal.rank() < floor && self.journal.after(seal).all(|update| update.rank() <= floor);
            let is_used = self.journal.base() == Some(seal.rank()) || self.lent.contains(&seal.rank());
            !checkpoint
                && is_passed()
                && !is_used
                && !self.may_have_been_saved(seal.rank())
                && !self.is_in_doubt(seal.rank())
        };
        let spent: Vec<Rank> = self.stored.iter().filter(|(_, it)| is_spent(it)).map(|(&rank, _)| rank).collect();
        self.delete(cx, |_, stored| spent.contains(&stored.seal.rank()));
    }

    fn checkpoints(&self) -> impl DoubleEndedIterator<Item = Rank> {
        self.stored.iter().filter(|(_, it)| it.checkpoint).map(|(&rank, _)| rank)
    }

    /// The floor, and those that may be the next or may have been saved.
    fn needed(&self, anchor: &AnchorBody, tip: &Seal) -> Vec<Rank> {
        let floor = anchor.floor.rank;
        // Whatever branch this peer is on, the voters may be on another by now, and have saved a checkpoint of that.
        let is_next = |rank: Rank| {
            let is_allowed = || anchor.tier(&self.stored[&rank].seal) > Tier::BelowFloor;
            rank > floor
                && self.record(rank) != Some(Record::Spare)
                && (is_allowed() || tip.descends_from(rank) || !tip.lineage.reaches_back_to(rank.epoch))
        };
        let is_needed = |&it: &Rank| it == floor || is_next(it) || self.may_have_been_saved(it) || self.is_in_doubt(it);
        self.checkpoints().filter(|it| is_needed(it) || self.is_reserved(*it)).collect()
    }

    /// As many older checkpoints as its user allows, and as the disk has room for beside the states that are `needed`.
    fn worth_keeping(&self, cx: &Context, needed: &BTreeSet<Rank>) -> Vec<Rank> {
        let staying = self.stored.iter().filter(|(rank, it)| !it.checkpoint || needed.contains(rank)).count();
        let room = self.room_for_older(cx, staying + usize::from(self.awaits_reserved()));
        let history_bytes = if is_on_trial(cx.anchors.newest()) { u64::MAX } else { self.history_bytes };
        let most = (history_bytes / self.file_bytes(cx)).min(MAX_OLDER as u64) as usize;
        self.older_by_worth(cx).into_iter().take(most).filter(|rank| !needed.contains(rank)).take(room).collect()
    }

    /// The past floors and the optional checkpoints, those first that it gives up last.
    pub(super) fn older_by_worth(&self, cx: &Context) -> Vec<Rank> {
        let anchor = cx.anchors.newest();
        let saved = self.checkpoints().filter(|&rank| self.record(rank) == Some(Record::Superseded));
        let past =
            anchor.past_by_lifetime(saved).filter_map(|past| self.checkpoints().find(|rank| rank.seal == past.seal));
        let undone = self.checkpoints().rfind(|&rank| self.record(rank) == Some(Record::Undone));
        let (first, last) = if is_on_trial(anchor) { (undone, None) } else { (None, undone) };
        let best = Vec::from_iter(first.into_iter().chain(past).chain(last));
        let others = self.optional().rev().filter(|rank| !best.contains(rank));
        let (spare, saved): (Vec<_>, _) = others.partition(|&rank| self.record(rank) == Some(Record::Spare));
        [best, saved, spare].concat()
    }
}

/// A rollback may have been a mistake. So until the run has saved something new, only a lack of room deletes any checkpoint.
fn is_on_trial(anchor: &AnchorBody) -> bool {
    anchor.floor.rank.rollback != anchor.rollback
}
