//! Counts the batches that were computed and went into no epoch, by their reasons.

use std::ops::{Add, Index};

use serde::{Deserialize, Serialize};

use crate::types::anchor::AnchorBody;
use crate::types::branch::{Lineage, Rank};
use crate::types::chain::Chain;
use crate::types::contribution::{Contribution, Unsound};
use crate::types::ids::{Epoch, PeerKey};
use crate::types::seal::{Seal, Update};
use crate::types::unproved::{KnownFloor, Unproved};

/// For so many epochs a peer waits for the seals that it has jumped over.
const FETCHING_EPOCHS: u64 = 3;
/// Of a longer branch that is abandoned, only the batches of the last so many seals are counted.
const MAX_SEALED: usize = 4096;

/// Why a batch went into no epoch. A trainer finds most of these itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DropReason {
    /// Its gradient or its loss was NaN or infinite.
    NotFinite,
    /// Its gradient was over the charter's limit.
    TooLarge,
    /// The loop had computed no gradient.
    NoGradient,
    /// A loss scaler overflowed, or may have left the gradient scaled.
    Scaler,
    /// The loop had changed the parameters.
    ParametersChanged,
    /// The sampler could not tell which rows it had.
    RowsUnknown,
    /// Its losses were weighed as parts of one batch and were not, or the other way round.
    MixedLosses,
    /// An error or an interrupt cut its step short, or the wait before it.
    Interrupted,
    /// The epoch had its rows or its very gradient already.
    Repeated,
    /// Its epoch closed without it.
    MissedEpoch,
    /// This peer is a stranger, and the batch is larger than its share of an epoch, or has rows that were not dealt to it.
    NotDealt,
}

impl DropReason {
    /// Every reason.
    pub const ALL: [Self; 11] = [
        Self::NotFinite,
        Self::TooLarge,
        Self::NoGradient,
        Self::Scaler,
        Self::ParametersChanged,
        Self::RowsUnknown,
        Self::MixedLosses,
        Self::Interrupted,
        Self::Repeated,
        Self::MissedEpoch,
        Self::NotDealt,
    ];
}

impl From<Unsound> for DropReason {
    fn from(unsound: Unsound) -> Self {
        match unsound {
            Unsound::NotFinite => Self::NotFinite,
            Unsound::TooLarge => Self::TooLarge,
        }
    }
}

/// How many batches were dropped for each reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Drops([u64; DropReason::ALL.len()]);

impl Drops {
    /// Counts one more.
    pub fn count(&mut self, reason: DropReason) {
        self.0[reason as usize] += 1;
    }

    /// How many there are in all.
    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }
}

impl Index<DropReason> for Drops {
    type Output = u64;

    fn index(&self, reason: DropReason) -> &u64 {
        &self.0[reason as usize]
    }
}

impl Add for Drops {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }
}

/// The batches that wait for their epochs' seals.
#[derive(Default)]
pub(crate) struct Unsealed {
    waiting: Vec<Waiting>,
    /// The last epoch that it has heard begin to close.
    closing: Epoch,
    /// The seals that are not yet final, with how many of its batches each has.
    sealed: Vec<(Rank, usize)>,
    /// The last seal whose state was held.
    sealed_on: Option<(Rank, Lineage, KnownFloor)>,
    /// Those from before a gap that may be on a branch which it has left.
    unproved: Unproved<usize>,
}

struct Waiting {
    tag: Epoch,
    /// One of its sample ids.
    sample: u64,
    is_offered: bool,
    /// Whether it had been offered when its epoch began to close.
    was_in_time: bool,
    /// The epoch to which this peer has jumped without the seal of `tag`.
    jumped_to: Option<Epoch>,
}

impl Waiting {
    fn is_in(&self, contribution: &Contribution) -> bool {
        contribution.epoch == self.tag && has_sample(contribution, self.sample)
    }
}

impl Unsealed {
    pub fn push(&mut self, tag: Epoch, sample: u64) {
        self.waiting.push(Waiting { tag, sample, is_offered: false, was_in_time: false, jumped_to: None });
    }

    pub fn on_offered(&mut self, offer: &Contribution) {
        self.waiting.iter_mut().for_each(|batch| batch.is_offered |= batch.is_in(offer));
    }

    pub fn on_closing(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.closing, epoch) != epoch {
            self.waiting
                .iter_mut()
                .filter(|batch| batch.tag == epoch)
                .for_each(|batch| batch.was_in_time = batch.is_offered);
        }
    }

    /// Forgets the batches that the trainer has taken out of a contribution, and so has counted itself.
    pub fn forget_left_out(&mut self, cut: &Contribution, revised: &Contribution) {
        self.waiting.retain(|batch| !batch.is_in(cut) || batch.is_in(revised));
    }

    /// Counts the batches of a sum that will not be offered.
    pub fn give_up(&mut self, sum: &Contribution, reason: DropReason, drops: &mut Drops) {
        self.waiting.extract_if(.., |batch| batch.is_in(sum)).for_each(|_| drops.count(reason));
    }

    /// Forgets the batches that can no longer count once peer `me` is at the chain's tip, and counts those that did not.
    /// Those of a sum that is being gathered `aside` are left for later, since the trainer may yet count some itself.
    ///
    /// An offer to an epoch that it has jumped over waits for that seal. After a long absence nobody may have the seal.
    /// The offer is then taken to have counted only if the peer heard the epoch begin to close.
    pub fn settle(&mut self, chain: &Chain, me: PeerKey, aside: Option<&Contribution>, drops: &mut Drops) {
        let tip = chain.tip().epoch;
        let open = tip.next()..=tip.next().next();
        let is_due = |batch: &mut Waiting| {
            let is_unknown = batch.is_offered && batch.tag < chain.first().epoch;
            let awaits_seal = is_unknown && tip.0.abs_diff(batch.jumped_to.get_or_insert(tip).0) < FETCHING_EPOCHS;
            !(open.contains(&batch.tag) || aside.is_some_and(|sum| batch.is_in(sum)) || awaits_seal)
        };
        for batches in Vec::from_iter(self.waiting.extract_if(.., is_due)).chunk_by(|one, other| one.tag == other.tag) {
            let seal = chain.at(batches[0].tag);
            let all = seal.into_iter().flat_map(|seal| &seal.update).flat_map(Update::contributions);
            let own = Vec::from_iter(all.filter(|one| one.contributor == me));
            let has_counted = |batch: &&Waiting| {
                own.iter().any(|one| batch.is_in(one)) || batch.was_in_time && batch.tag < chain.first().epoch
            };
            let counted = batches.iter().filter(has_counted).count();
            (counted..batches.len()).for_each(|_| drops.count(DropReason::MissedEpoch));
            self.sealed.extend(seal.filter(|_| counted > 0).map(|seal| (seal.rank(), counted)));
        }
    }

    /// Counts the batches that were sealed, and that the state which is `held` lacks. The chain's tip would not do, since
    /// one whose state never comes is given up.
    pub fn count_lost(&mut self, anchor: &AnchorBody, held: &Seal, drops: &mut Drops) {
        if self.sealed_on.as_ref().is_none_or(|(last, ..)| *last != held.rank()) {
            self.count_long_abandoned(anchor, held, drops);
            self.count_abandoned(held, drops);
        }
    }

    /// As [`count_abandoned`](Self::count_abandoned), for a parting so long ago that the lineage has forgotten it.
    fn count_long_abandoned(&mut self, anchor: &AnchorBody, tip: &Seal, drops: &mut Drops) {
        let before = self.sealed_on.replace((tip.rank(), tip.lineage.clone(), KnownFloor::of(tip)));
        let Some((old, lineage, floor)) = before.filter(|(old, ..)| old.rollback == tip.rank().rollback) else {
            return;
        };
        if let Some(kept) = anchor.kept_after_long_parting(old, &lineage, tip) {
            let left = self.sealed.extract_if(.., |(seal, _)| seal.closed > kept);
            left.flat_map(|(_, batches)| 0..batches).for_each(|_| drops.count(DropReason::MissedEpoch));
        }
        if lineage.last_shared(old, tip.rank(), &tip.lineage).is_some() {
            return;
        }
        let is_forgotten = |seal: Rank| seal.epoch <= old.epoch && !tip.lineage.reaches_back_to(seal.epoch);
        let unproved = self.sealed.extract_if(.., |(seal, _)| is_forgotten(*seal) && !floor.proves(*seal, tip, anchor));
        self.unproved.insert(unproved.collect(), tip);
    }

    /// Counts the batches that a seal from a gap shows to be on a branch which it has left.
    pub fn on_earlier_seal(&mut self, seal: &Seal, drops: &mut Drops) {
        let [_, lost] = self.unproved.judge(seal);
        (0..lost.into_iter().sum()).for_each(|_: usize| drops.count(DropReason::MissedEpoch));
    }

    /// Counts the batches that were sealed on a branch which it has left, unless the organiser has undone that.
    fn count_abandoned(&mut self, tip: &Seal, drops: &mut Drops) {
        self.sealed.retain(|&(seal, batches)| {
            let is_left = match seal.closed > tip.closed {
                // Or else the state has yet to get there.
                true => seal.epoch <= tip.epoch,
                false => tip.lineage.branch_of(seal.closed).is_some_and(|it| it != seal.branch),
            };
            if is_left && seal.rollback == tip.rank().rollback {
                (0..batches).for_each(|_| drops.count(DropReason::MissedEpoch));
            }
            !is_left && seal.closed > tip.floor.closed
        });
        self.sealed.drain(..self.sealed.len().saturating_sub(MAX_SEALED));
    }
}

fn has_sample(contribution: &Contribution, sample: u64) -> bool {
    let at = contribution.spans.partition_point(|span| span.samples.end <= sample);
    contribution.spans.get(at).is_some_and(|span| span.samples.contains(&sample))
}
