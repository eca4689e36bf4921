//! What a peer remembers about each checkpoint on its disk, so that it never deletes one that may have been saved.
//!
//! A holder need not hear that its checkpoint was saved, and the proofs of descent do not reach back for ever. So it
//! notes each fact while it can be had, and keeps the notes in its vote file. A checkpoint with no note may have been saved.

use super::{Checkpoints, Condition, Stored, has_holders};
use crate::format::checkpoint_record::{Record, Records, fork_record};
use crate::runtime::context::Context;
use crate::types::anchor::{AnchorBody, AnchorLog, Tier};
use crate::types::branch::{Checkpoint, Rank};
use crate::types::plan::Plan;
use crate::types::seal::{Foldable, Seal};
use crate::wire::note::Note;

/// Where a peer is.
pub(super) struct Outlook<'a> {
    pub tip: &'a Seal,
    /// That of its round, or else of its tip.
    pub plan: &'a Plan,
    /// The floor of its lock.
    pub pinned: Option<Checkpoint>,
    pub backed: bool,
}

impl Record {
    /// That of a checkpoint which is being stored. Voters whom an order has overruled may have saved one that was sealed
    /// in their era, however late it is copied.
    pub fn first(seal: &Seal, log: &AnchorLog, had_quorum: bool) -> Self {
        Self::Unnamed { era: seal.eras.order.min(log.id().era), had_quorum }
    }

    pub(super) fn is_reservation(self) -> bool {
        matches!(self, Self::Reserved { .. })
    }

    /// What is known of `seal` once the log and the peer are where they are now.
    fn next(self, seal: &Foldable, log: &AnchorLog, &Outlook { tip, plan, pinned, backed }: &Outlook) -> Self {
        let (anchor, name, order) = (log.newest(), seal.checkpoint(), log.first());
        if [Some(anchor.floor), log.saved(), pinned].contains(&Some(name)) {
            return Self::MaybeSaved;
        }
        if self == Self::Superseded {
            return self;
        }
        let in_tip = if tip.disowns(seal) { Some(false) } else { tip.descent_from(&name) };
        let is_before_floor = || {
            let by_tip = in_tip == Some(true) && tip.descent_from(&anchor.floor) == Some(true);
            let is_refuted = tip.disowns(seal) && tip.proves_descent_from(&anchor.floor);
            seal.epoch < anchor.floor.rank.epoch && (by_tip || log.has_passed(name.rank) && !is_refuted)
        };
        let is_undone = || {
            let is_later = seal.eras.rollback < order.rollback && seal.epoch > order.floor.rank.epoch;
            // Where its lineage has forgotten the order's floor, the anchors from before the order may still tell.
            let by_anchor = |old: &AnchorBody| {
                let is_on_log = old.has_passed(name.rank) == Some(true) || seal.descent_from(&old.floor) == Some(true);
                is_on_log && old.has_passed(order.floor.rank) == Some(true)
            };
            let descends = || seal.descent_from(&order.floor).or(log.overruled().map(by_anchor)) == Some(true);
            order.is_rollback() && is_later && descends()
        };
        // Those who sealed it went by anchors that this log lacks, and the next of those may have saved it.
        let is_of_other_log = || {
            seal.floor.epoch.0 > 0
                && anchor.tier(seal) == Tier::BelowFloor
                && anchor.has_passed(seal.floor) == Some(false)
        };
        let is_ruled_out = || anchor.tier(seal) == Tier::BelowFloor && anchor.tier(tip) > Tier::BelowFloor;
        // The tip may still be on its way to it.
        let is_abandoned = || match in_tip {
            Some(true) => false,
            _ if name < anchor.floor => !is_before_floor(),
            _ => in_tip == Some(false) && seal.descent_from(&tip.checkpoint()) != Some(true),
        };
        match self {
            _ if log.saved() == Some(anchor.floor) && is_before_floor() => Self::Superseded,
            Self::SetAside if backed && in_tip == Some(true) => Self::MaybeSaved,
            Self::SetAside | Self::Undone | Self::Spare => self,
            // The organiser has agreed to lose only what it was told of.
            Self::MaybeSaved if (seal.epoch > order.reached || log.was_order_partial()) && is_undone() => {
                Self::SetAside
            }
            _ if is_undone() => Self::Undone,
            Self::Unnamed { era, had_quorum } if era == anchor.id.era && !is_of_other_log() => Self::Unnamed {
                era,
                had_quorum: had_quorum || in_tip == Some(true) && log.voters().have_quorum_in(plan),
            },
            _ if (backed || is_ruled_out()) && is_abandoned() => Self::SetAside,
            _ => Self::MaybeSaved,
        }
    }
}

impl Checkpoints {
    /// What to write to the vote file.
    pub fn records(&self) -> &Records {
        &self.records
    }

    /// Takes up the records of the last life, before any new anchor is heard of.
    pub fn recall(&mut self, cx: &mut Context, records: Records, tip: &Seal, pinned: Option<Checkpoint>) {
        self.records = records;
        self.review(cx, &Outlook { tip, plan: tip.plan(), pinned, backed: false });
    }

    /// The checkpoints that are set aside, oldest first.
    pub fn set_aside(&self) -> impl Iterator<Item = Rank> {
        self.on_disk().filter(|rank| self.records.get(&rank.seal) == Some(&Record::SetAside))
    }

    /// Brings the records up to date. A state that can never be saved has none.
    pub(super) fn review(&mut self, cx: &mut Context, outlook: &Outlook) {
        let (before, mut records) = (&self.records, Vec::with_capacity(self.stored.len() + 1));
        let (key, fork) = fork_record(cx.anchors.id().era);
        let has_forked = self.has_conflict || before.get(&key) == Some(&fork);
        records.extend(has_forked.then_some((key, fork)));
        for Stored { seal, checkpoint, condition } in self.stored.values() {
            let asked = self.reservation.as_ref().and_then(|it| it.era_of(seal.rank()));
            let reserved = match before.get(&seal.hash()) {
                Some(Record::SetAside) => None,
                Some(&Record::Reserved { era }) => asked.max(Some(era)),
                _ => asked,
            };
            if let Some(era) = reserved.filter(|&era| era > cx.anchors.id().era) {
                records.push((seal.hash(), Record::Reserved { era }));
                continue;
            }
            // A run can halt just after a checkpoint that too few peers made, and no later one makes up for that.
            let is_last =
                outlook.tip.halt().is_some() && outlook.tip.closed == seal.rank().closed && cx.charter.speaks_3002();
            let was_last = before.get(&seal.hash()).is_some_and(|it| !it.is_reservation())
                || cx.anchors.saved() == Some(seal.checkpoint());
            // The state at which a peer left off can be a copy of a checkpoint too.
            if !(was_last || is_last || has_holders(seal)) || !(*checkpoint || seal.is_checkpoint()) {
                continue;
            }
            let is_new = matches!(condition, Condition::Writing(_)) || !checkpoint;
            let first = if is_new { Record::first(seal, &cx.anchors, false) } else { Record::MaybeSaved };
            let old = before.get(&seal.hash()).copied().unwrap_or(first);
            let new = match old.next(seal, &cx.anchors, outlook) {
                // The other log has had a quorum, and any state may have come from its peers.
                Record::Unnamed { era, .. } if has_forked => Record::Unnamed { era, had_quorum: true },
                new => new,
            };
            if new == Record::SetAside && old != new {
                cx.note(Note::SetAside { epoch: seal.epoch, state: seal.state_root() });
            }
            records.push((seal.hash(), new));
        }
        if records.len() != before.len() || records.iter().any(|(seal, record)| before.get(seal) != Some(record)) {
            self.records = Records::from_iter(records);
        }
    }
}
