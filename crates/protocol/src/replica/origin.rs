//! Where a replica's state comes from, and whether it may take one that it has downloaded. `runtime/witnesses.rs` has the rule.

use std::collections::VecDeque;
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::{ABANDON_AFTER, Replica};
use crate::runtime::context::Context;
use crate::types::anchor::Guard;
use crate::types::branch::Rank;
use crate::types::chain::Chain;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};

/// More seals than a voter can pass between the proposal of an anchor and its vote.
const MAX_PASSED: usize = 512;
/// While anchors come, a download waits this long for the next before the voters are asked.
const NEXT_ANCHOR: Duration = ms(1500);

#[derive(Default)]
#[cfg_attr(test, derive(Clone))]
pub(super) struct Origin {
    /// The seals that lead to the state by hash, each with when it was reached. The last is the state's own. None is
    /// older than a state that was taken without witnesses.
    passed: VecDeque<(Hash, Time)>,
    /// Whether the state was stepped to from one that had witnesses.
    is_witnessed: bool,
    /// The last anchored head that was seen in the chain. The newest anchor may name a seal that has yet to arrive.
    anchored: Option<Hash>,
    /// Since when a whole download has been waiting for witnesses.
    doubted_since: Option<Time>,
    /// The last seal that was given up for want of them.
    refused: Option<Hash>,
}

impl Origin {
    /// Notes that the state is now that of the last of these seals, each of which follows from the one before.
    pub fn pass(&mut self, now: Time, seals: &[Seal]) {
        let is_linked = |seal: &Seal| self.passed.back().is_some_and(|(last, _)| *last == seal.parent);
        let from = seals.iter().position(is_linked).unwrap_or_else(|| {
            self.passed.clear();
            0
        });
        self.passed.extend(seals[from..].iter().map(|seal| (seal.hash(), now)));
        self.passed.drain(..self.passed.len().saturating_sub(MAX_PASSED));
        self.doubted_since = None;
    }

    /// Notes that the state was read from the disk.
    pub fn resume_at(&mut self, now: Time, seal: &Seal) {
        match self.passed.iter().rposition(|(passed, _)| *passed == seal.hash()) {
            Some(at) => self.passed.truncate(at + 1),
            None => self.begin_at(now, seal),
        }
    }

    /// Notes that the state was taken with no witness.
    fn begin_at(&mut self, now: Time, seal: &Seal) {
        *self = Self { passed: [(seal.hash(), now)].into(), anchored: self.anchored, ..Self::default() };
    }
}

impl Replica {
    /// Whether its state is this seal's, or descends from that by hash.
    pub fn has_passed(&self, seal: Hash) -> bool {
        self.position().is_some() && self.origin.passed.iter().rev().any(|(passed, _)| *passed == seal)
    }

    /// Whether its state has been this seal's at some time since `then`.
    pub fn has_held_since(&self, seal: Hash, then: Time) -> bool {
        let passed = &self.origin.passed;
        let at = passed.iter().rposition(|(passed, _)| *passed == seal).filter(|_| self.position().is_some());
        at.is_some_and(|at| passed.get(at + 1).is_none_or(|(_, left_at)| *left_at >= then))
    }

    /// The seal of its state, if it can be a witness to that. It still can once a false seal's step has used that up.
    pub fn witnessed(&self) -> Option<Rank> {
        self.position().or(self.spent.as_ref()).filter(|_| self.origin.is_witnessed).map(|seal| seal.rank())
    }

    /// Whether the voters should be asked about the state that it is downloading.
    pub fn needs_witnesses(&self, cx: &Context) -> bool {
        let is_late = self.origin.doubted_since.is_some_and(|at| cx.now - at >= NEXT_ANCHOR);
        let is_open = |target: &Seal| !self.is_anchored(cx, target);
        self.target.as_ref().is_some_and(is_open) && (is_late || cx.anchors.age(cx.now).is_none())
    }

    pub(super) fn note_anchor(&mut self, cx: &Context) {
        let head = cx.anchors.newest().head.seal;
        if self.origin.anchored != Some(head) && self.chain.get(head).is_some() {
            self.origin.anchored = Some(head);
        }
        self.origin.is_witnessed = self.origin.is_witnessed
            || self.has_passed(head)
            || self.position().is_some_and(|own| self.has_witnesses(cx, own));
    }

    /// Whether `later` is `seal`, or follows from it in the chain.
    fn leads_to(&self, seal: &Seal, later: Hash) -> bool {
        seal.hash() == later || self.chain.after(seal.hash()).is_some_and(|it| it.iter().any(|it| it.hash() == later))
    }

    fn is_anchored(&self, cx: &Context, seal: &Seal) -> bool {
        let anchor = cx.anchors.newest();
        let mut named = [anchor.head.seal, anchor.floor.rank.seal].into_iter().chain(self.origin.anchored);
        seal.epoch.0 == 0 || named.any(|named| self.leads_to(seal, named))
    }

    fn has_witnesses(&self, cx: &Context, seal: &Seal) -> bool {
        let witnesses = cx.witnesses.held(cx).filter(|held| self.leads_to(seal, held.seal)).count();
        witnesses >= 2 || witnesses == 1 && cx.witnesses.guard(cx) == Some(Guard::One)
    }

    /// Whether the downloaded state of `seal` may be held. If so, notes where it comes from.
    pub(super) fn admits(&mut self, cx: &Context, seal: &Seal) -> bool {
        if self.is_anchored(cx, seal) || self.has_witnesses(cx, seal) {
            self.origin.pass(cx.now, self.chain.up_to(seal.hash()));
            self.origin.is_witnessed = true;
        } else if cx.witnesses.guard(cx) == Some(Guard::Off) {
            self.origin.begin_at(cx.now, seal);
        } else {
            self.origin.doubted_since.get_or_insert(cx.now);
            return false;
        }
        true
    }

    /// Gives up a download that no witness has come for, unless an anchor may still come. True if it does.
    pub(super) fn refuse_unwitnessed(&mut self, cx: &Context) -> bool {
        self.origin.doubted_since.take_if(|_| self.target.is_none());
        let is_late = |at: &mut Time| cx.since(*at) > ABANDON_AFTER && cx.anchors.age(cx.now).is_none();
        let refuses = self.carry.is_none() && self.origin.doubted_since.take_if(is_late).is_some();
        if refuses {
            self.origin.refused = self.target.as_ref().map(|target| target.hash());
            let tip = self.tip().clone();
            self.abandon(cx);
            self.decline(cx, &tip);
        }
        refuses
    }

    /// Whether a voter should stay away from a branch, since it could neither step to its tip nor take that state. The
    /// voters must make an anchor without it, and it would draw them out of their round again and again.
    pub fn shuns(&self, cx: &Context, theirs: &Chain) -> bool {
        let (guard, tip) = (cx.witnesses.known_guard(cx), theirs.tip());
        let Some(own) = self.position().filter(|_| guard > Guard::Off && cx.anchors.age(cx.now).is_none()) else {
            return false;
        };
        let has = |seal: Hash| theirs.get(seal).is_some();
        // This goes by rank, as their states may be older than these seals. It only decides what is worth downloading.
        let is_shared = |held: &Rank| self.has_passed(held.seal) || own.has_behind_it(*held);
        let witnesses = cx.witnesses.held(cx).filter(|held| !is_shared(held) && tip.descends_from(*held));
        let head = cx.anchors.newest().head;
        // The seals that come with a download may not reach back to the head.
        let has_head = self.has_passed(head.seal) || self.origin.is_witnessed && own.has_behind_it(head);
        let may_step = has(own.hash()) && !self.origin.refused.is_some_and(has);
        // A voter that lacks the head must look for it, wherever that is.
        !may_step && witnesses.count() < guard as usize && has_head
    }
}
