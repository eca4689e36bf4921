//! The floor that the old voters may have saved while a recovery was on its way to them.
//!
//! An order names the floor that the organiser knew of. If the overruled voters had a later one, that is the *late floor*.
//! Until the new voters' first anchor, a branch that has it outranks all others. It rules no branch out, so a recovery
//! goes on even if nobody has it. That is also why a peer's word for it will do: a liar can only make its branch win
//! while there is no quorum, as it can by calling that the longest.
//!
//! Such a word cannot have a checkpoint called saved. For that each peer keeps the one whose receipts it has seen itself.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{AnchorError, AnchorLog};
use crate::anchor::{Anchor, AnchorBody, AnchorId, Lock, Proof, Tier};
use crate::branch::{Checkpoint, Rank};
use crate::keys::Verifier;
use crate::seal::{Ballot, Seal};

/// The floor of an anchor or a lock that an order has overruled. The latest descends from all that its log has saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LateFloor {
    anchor: AnchorId,
    ballot: Ballot,
    pub(crate) floor: Rank,
}

/// A checkpoint that was saved late, and the last seal that is known to have it. A lineage forgets the first sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descent {
    checkpoint: Checkpoint,
    descendant: Rank,
}

impl Descent {
    /// Whether the seal of this rank has the checkpoint, by its branch alone. A branch has one seal for each epoch.
    pub(crate) fn leads_to(&self, seal: Rank) -> bool {
        seal.branch == self.descendant.branch && seal.epoch >= self.checkpoint.rank.epoch
    }

    /// Whether `seal` is known to have the checkpoint.
    pub fn is_behind(&self, seal: &Seal) -> bool {
        seal.has_behind_it(self.checkpoint.rank) || seal.has_behind_it(self.descendant) || self.leads_to(seal.rank())
    }
}

impl AnchorBody {
    /// What follows if this is the newest anchor of a peer that has `late` as [saved late](AnchorLog::late_saved). That
    /// outlasts the voters' anchors only on the branch of their head.
    pub fn late_descent(&self, late: Checkpoint) -> Option<Descent> {
        let is_between = self.floor.rank.epoch < late.rank.epoch && late.rank.epoch <= self.head.epoch;
        (is_between && self.id.era > 0 && !self.is_order())
            .then_some(Descent { checkpoint: late, descendant: self.head })
    }
}

impl AnchorLog {
    /// How a branch that ends in `seal` agrees with the newest anchor, and with the late floor.
    pub fn tier(&self, seal: &Seal) -> Tier {
        let (tier, late) = (self.newest().tier(seal), self.late_floor());
        let has_it = tier > Tier::BelowFloor && late.is_some_and(|late| seal.has_behind_it(late.floor));
        match tier {
            Tier::HasHead if has_it => Tier::HasLateFloorAndHead,
            _ if has_it => Tier::HasLateFloor,
            _ => tier,
        }
    }

    /// Whether a branch should wait for the anchored head. With the late floor, only a head beyond that can be better.
    pub(crate) fn lacks_head(&self, seal: &Seal) -> bool {
        match self.tier(seal) {
            Tier::HasLateFloor => self.late_floor().is_some_and(|late| late.floor.epoch < self.newest().head.epoch),
            tier => tier < Tier::HasHead,
        }
    }

    /// Whether a branch has the anchored head, and the late floor if there is one.
    pub(crate) fn has_head_and_late_floor(&self, seal: &Seal) -> bool {
        self.tier(seal) == if self.late_floor().is_some() { Tier::HasLateFloorAndHead } else { Tier::HasHead }
    }

    /// Orders the states that a peer might go on from.
    pub fn merit(&self, seal: &Seal) -> (Tier, Rank) {
        (self.tier(seal), seal.rank())
    }

    /// The late floor, while the newest anchor is a recovery that names an earlier one. A floor from before the last
    /// rollback is none: the organiser has undone it.
    pub(crate) fn late_floor(&self) -> Option<LateFloor> {
        let order = self.newest();
        let late = self.late.filter(|late| late.anchor.era >= order.rollback);
        late.filter(|late| order.is_order() && late.floor.epoch > order.floor.rank.epoch)
    }

    /// The checkpoint beyond a recovery's floor that this peer saw be saved, until the new voters move the floor or
    /// leave its branch.
    pub fn late_saved(&self) -> Option<Checkpoint> {
        self.late_saved
    }

    /// Whether the branch that ends in `tip` has that one.
    pub(crate) fn has_late_saved(&self, tip: &Seal) -> bool {
        self.late_saved.and(self.last_descent()).is_some_and(|descent| descent.is_behind(tip))
    }

    /// That one, or one that is in doubt, with the last head that is known to have it.
    fn last_descent(&self) -> Option<Descent> {
        let Some(late) = self.late_saved else { return self.descent };
        let known = self.newest().late_descent(late).or(self.descent.filter(|it| it.checkpoint == late));
        known.or(Some(Descent { checkpoint: late, descendant: late.rank }))
    }

    /// That one, or else what is [saved](Self::saved) in the anchored history.
    pub(crate) fn last_saved(&self) -> Option<Checkpoint> {
        self.late_saved.or(self.saved)
    }

    /// Keeps what was saved when `before` was the newest anchor, if the newest now has it or is a recovery that allows it.
    pub(in crate::anchor) fn carry_over_saved(&mut self, saved: Option<Checkpoint>, before: &AnchorBody) {
        let (Some(saved), newest) = (saved, self.newest()) else { return };
        // A recovery also tells of a rollback that this peer has missed.
        let allows_it = newest.is_order() && newest.rollback == before.rollback || newest.id == before.id;
        if newest.keeps(&saved) {
            self.saved = self.saved.max(Some(saved));
        } else if allows_it && before.keeps(&newest.floor) && saved.rank.epoch > newest.floor.rank.epoch {
            self.late_saved = Some(saved);
        }
    }

    /// [`accept`](Self::accept) for a peer that is at `tip`. The new voters may make anchors before three of them hold the
    /// late checkpoint. That is kept while the floor stays where it was, and `tip` shows that the head has not left it.
    /// If `tip` does not, it is in doubt, and is called saved to nobody.
    pub(crate) fn accept_at(
        &mut self,
        tip: &Seal,
        anchor: Anchor,
        verifier: &dyn Verifier,
    ) -> Result<bool, AnchorError> {
        let (late, descent) = (self.late_saved.filter(|_| self.has_late_saved(tip)), self.last_descent());
        let (floor, rollback) = (self.newest().floor, self.newest().rollback);
        let is_news = self.accept(anchor, verifier)?;
        if is_news && (self.newest().floor, self.newest().rollback) == (floor, rollback) {
            if !self.newest().is_order() {
                self.late_saved = late.filter(|_| self.is_with_head(tip));
            }
            self.descent = descent;
            self.confirm_late_saved(tip);
        }
        Ok(is_news)
    }

    /// Takes the checkpoint up again if an anchor has put it in doubt, and `tip` now shows that the head has it.
    pub(crate) fn confirm_late_saved(&mut self, tip: &Seal) {
        let Some(descent) = self.descent.filter(|_| self.late_saved.is_none()) else { return };
        let (newest, late) = (self.newest(), descent.checkpoint);
        let is_shown = descent.leads_to(newest.head) || descent.is_behind(tip) && self.is_with_head(tip);
        if is_shown && newest.late_descent(late).is_some() {
            self.late_saved = Some(late);
        }
    }

    fn is_with_head(&self, tip: &Seal) -> bool {
        tip.has_behind_it(self.newest().head) || tip.rank().branch == self.newest().head.branch
    }

    /// The latest that it knows of, if that is later than `theirs`. It may show that theirs was never saved.
    pub(crate) fn late_floor_after(&self, theirs: LateFloor) -> Option<LateFloor> {
        self.late.filter(|&ours| ours > theirs)
    }

    /// Takes a peer's word. True if it is news.
    pub(crate) fn hear_late_floor(&mut self, late: LateFloor) -> bool {
        let is_news = self.newest().is_order() && late.anchor.era < self.id().era && Some(late) > self.late;
        if is_news {
            self.late = Some(late);
        }
        is_news
    }

    /// Notes this peer's lock, if an order has overruled it. It may be an anchor that only its leader knows of.
    pub(in crate::anchor) fn overrule_lock(&mut self, lock: &Lock) {
        self.overrule(lock.body.clone(), lock.certificate.ballot);
    }

    /// The same for an anchor that the voters have made.
    pub(in crate::anchor) fn overrule_anchor(&mut self, anchor: &Anchor) {
        if let Proof::Votes(certificate) = &anchor.proof {
            self.overrule(anchor.body.clone(), certificate.ballot);
        }
    }

    /// What the vote file has is replaced by the order, so the late floor is written beside the handovers.
    fn overrule(&mut self, body: Arc<AnchorBody>, ballot: Ballot) {
        if self.hear_late_floor(LateFloor { anchor: body.id, ballot, floor: body.floor.rank }) {
            self.unwritten.push(Anchor { body, proof: Proof::Overruled(ballot) });
        }
    }

    /// Takes up what was so written, once the handovers are in the log.
    pub(super) fn restore_late_floor(&mut self, written: &[Anchor]) {
        for Anchor { body, proof } in written {
            if let Proof::Overruled(ballot) = *proof {
                self.hear_late_floor(LateFloor { anchor: body.id, ballot, floor: body.floor.rank });
            }
        }
    }
}
