//! Which of the epochs that a peer has announced are backed, and which saved checkpoints they descend from.
//!
//! The protocol speaks of the peer's newest epoch at its last tick. A user may hold an older epoch, and may ask before
//! a peer that was frozen has ticked again.

use std::collections::VecDeque;
use std::time::Duration;

use swarmstep_protocol::{AnchorBody, Assurance, Checkpoint, Epoch, Rank, Seal};

use crate::clock::Moment;

/// A peer ticks four times a second. One that has not for this long was frozen, and the swarm may have left it behind.
const FROZEN: Duration = Duration::from_secs(2);
/// A user whose epoch is older than so many saved checkpoints is told of none.
const MAX_SAVED: usize = 1024;

#[derive(Default)]
pub(super) struct Backing {
    announced: Option<Seal>,
    /// While it has a quorum: the epoch at which that began, and when it was last seen to be so.
    backed: Option<(Epoch, Moment)>,
    assurance: Assurance,
    saved: VecDeque<Checkpoint>,
    /// The newest anchor. All of `saved` is in its history.
    anchor: Option<AnchorBody>,
}

impl Backing {
    pub(super) fn announce(&mut self, now: Moment, seal: &Seal, assurance: Assurance) {
        self.announced = Some(seal.clone());
        self.look(now, assurance);
    }

    pub(super) fn look(&mut self, now: Moment, assurance: Assurance) {
        let since = match self.backed {
            // It may have been frozen just after it worked this assurance out.
            Some((_, at)) if is_old(at, now) => None,
            Some((since, _)) => Some(since),
            None => self.announced.as_ref().map(|seal| seal.epoch),
        };
        self.backed = since.filter(|_| assurance.has_quorum).map(|since| (since, now));
        self.assurance = assurance;
        // Only the organiser takes one back. The peer then knows of none for a while, but those that the order keeps are saved.
        while self.saved.pop_back_if(|known| assurance.saved.is_some_and(|saved| *known > saved)).is_some() {}
        self.saved.extend(assurance.saved.filter(|saved| self.saved.back() != Some(saved)));
        self.saved.drain(..self.saved.len().saturating_sub(MAX_SAVED));
    }

    /// Forgets the saved checkpoints that an order may have given up. A peer that was away hears of the order together
    /// with later checkpoints, so it never sees the newest one fall.
    pub(super) fn follow(&mut self, anchor: &AnchorBody) {
        if self.anchor.as_ref().is_some_and(|last| last.id.era != anchor.id.era) {
            self.saved.retain(|saved| anchor.has_passed(saved.rank) == Some(true));
        }
        if self.anchor.as_ref().is_none_or(|last| last.id != anchor.id) {
            self.anchor = Some(anchor.clone());
        }
    }

    pub(super) fn end(&mut self) {
        self.backed = None;
    }

    pub(super) fn announced(&self) -> Option<&Seal> {
        self.announced.as_ref()
    }

    /// The newest backed epoch up to `seal`, if the peer has had a quorum ever since it was at `seal`.
    pub(super) fn backed_up_to(&self, now: Moment, seal: &Seal) -> Option<Epoch> {
        let has_quorum = self.backed.is_some_and(|(since, at)| seal.epoch >= since && !is_old(at, now));
        let newest = self.announced.as_ref().filter(|newest| has_quorum && newest.has_behind_it(seal.rank()))?;
        self.assurance.backed_in(newest).map(|epoch| epoch.min(seal.epoch))
    }

    /// Whether a checkpoint is known to be saved that is later than the announced epoch.
    pub(super) fn knows_of_later_save(&self) -> bool {
        self.assurance.saved.zip(self.announced.as_ref()).is_some_and(|(saved, seal)| saved.rank.epoch > seal.epoch)
    }

    /// The newest saved checkpoint that is `seal`'s state, or comes before it in its history.
    pub(super) fn saved_before(&self, seal: &Seal) -> Option<Epoch> {
        // A seal remembers only so much of its history, but all that was saved before its floor is part of that,
        // unless an order has given the floor up. The checkpoints of the new history may then rank below it.
        let anchor = self.anchor.as_ref()?;
        let has_floor = seal.eras.order == anchor.id.era || anchor.has_passed(seal.floor) == Some(true);
        let mut ranks = self.saved.iter().map(|saved| saved.rank);
        let has_it = |&rank: &Rank| has_floor && rank <= seal.floor || seal.has_behind_it(rank);
        ranks.rfind(has_it).map(|rank| rank.epoch)
    }
}

fn is_old(at: Moment, now: Moment) -> bool {
    now.since(at) > FROZEN
}
