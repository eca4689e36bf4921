//! Getting a signed order's state onto three disks, before the order is put in force.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::Visitor;
use crate::client::download::Download;
use crate::types::anchor::Anchor;
use crate::types::branch::HOLDERS_TO_SAVE;
use crate::types::ids::{Epoch, PeerId};
use crate::types::time::Time;
use crate::wire::message::{Holdings, Reserve, Reserved, Visit};

/// It stops waiting for more copies once nobody has been making one for this long.
const PATIENCE: Duration = Reserve::ASK_EVERY.saturating_mul(4);

pub(super) struct Reserving {
    request: Reserve,
    asked_at: BTreeMap<PeerId, Time>,
    answers: BTreeMap<PeerId, Reserved>,
    /// When a copy was last said to be on its way.
    copying_at: Time,
}

impl Visitor {
    /// Begins to have the verified state copied, if it is the floor of this order. A recovery that keeps the old floor
    /// can go on from any state that the run reaches meanwhile, so that needs no reservation.
    pub fn reserve(&mut self, order: &Anchor) {
        let seal = self.download.as_ref().map(|download| &download.seal);
        let seal = seal.filter(|seal| seal.checkpoint() == order.body.floor && seal.epoch > Epoch(0));
        self.reserving = seal.map(|seal| Reserving {
            request: Reserve { order: order.clone(), seal: seal.unchecked(), is_from_holder: false },
            asked_at: BTreeMap::new(),
            answers: BTreeMap::new(),
            copying_at: self.survey.now,
        });
        self.survey.hurry();
    }

    /// How many peers have that state on their disks, once there are enough or no more are to be expected.
    pub fn copies(&self) -> Option<usize> {
        let has_waited = self.reserving.as_ref().is_none_or(|it| self.survey.now - it.copying_at > PATIENCE);
        let most = self.survey.peers_in_reach().clamp(1, HOLDERS_TO_SAVE);
        Some(self.keepers()).filter(|&keepers| keepers >= most || has_waited)
    }

    /// Fetches some chunks of the verified state once more, and this time keeps them. See [`Self::outcome`].
    pub fn fetch_again(&mut self, chunks: Range<u32>) {
        if let Some(done) = self.download.take() {
            let wanted = Vec::from_iter(chunks.clone());
            let again = self.download.insert(Download::new(done.seal.clone(), done.era, &wanted, true));
            again.bytes = if chunks.start == 0 { 0 } else { done.bytes };
            done.lenders().for_each(|lender| again.add(lender));
            self.progress_at = self.survey.now;
            self.survey.hurry();
        }
    }

    /// The lenders that have answered since the survey was renewed. Of an order's floor they must have more than the loan.
    pub(super) fn sure_lenders(&self) -> impl Iterator<Item = (PeerId, &Holdings)> {
        self.survey.answers().filter(|(peer, holdings)| {
            let lent = self.download.as_ref().filter(|it| it.lenders().any(|lender| lender == *peer));
            lent.is_some_and(|it| self.reserving.is_none() || holdings.has(it.seal.rank()))
        })
    }

    /// How many peers have the verified state on their disks. A lender that was not asked to reserve it keeps it while it lends it.
    pub(super) fn keepers(&self) -> usize {
        let mut keepers = BTreeSet::new();
        for (peer, holdings) in self.sure_lenders() {
            let is_stored = self.download.as_ref().is_some_and(|it| holdings.stored.contains(&it.seal.rank()));
            match self.reserving.as_ref().filter(|_| holdings.version >= Reserve::VERSION) {
                Some(it) => keepers.extend(it.answers.get(&peer).iter().flat_map(|it| it.keepers.iter().copied())),
                None => keepers.extend(is_stored.then_some(peer.key)),
            }
        }
        keepers.len()
    }

    /// From the delivery on, only those copies count that are reserved.
    pub(super) fn forget_prepared_copies(&mut self) {
        if let Some(reserving) = &mut self.reserving {
            (reserving.asked_at, reserving.answers) = Default::default();
        }
    }

    /// Follows up a peer's catalogue.
    pub(super) fn ask_to_reserve(&mut self, peer: PeerId) {
        let version = self.sure_lenders().find(|(lender, _)| *lender == peer).map_or(0, |(_, it)| it.version);
        let Some(reserving) = self.reserving.as_mut().filter(|_| version >= Reserve::VERSION) else { return };
        let now = self.survey.now;
        reserving.asked_at.retain(|_, at| now - *at < Reserve::ASK_EVERY);
        if reserving.asked_at.keys().all(|&asked| asked != peer) {
            reserving.asked_at.insert(peer, now);
            let request = Box::new(reserving.request.clone());
            let request = match self.order {
                _ if version < Reserve::PREPARING_VERSION => Visit::Reserve(request),
                Some((_, copies)) => Visit::Enact(request, copies),
                None => Visit::Prepare(request),
            };
            self.survey.say(peer, request);
        }
    }

    pub(super) fn on_reserved(&mut self, from: PeerId, answer: Reserved) {
        if let Some(reserving) = self.reserving.as_mut().filter(|it| it.request.order.body.id.era == answer.era) {
            if answer.is_copying {
                reserving.copying_at = self.survey.now;
            }
            reserving.answers.retain(|&peer, _| self.survey.is_in_touch(peer));
            reserving.answers.insert(from, answer);
        }
    }
}
