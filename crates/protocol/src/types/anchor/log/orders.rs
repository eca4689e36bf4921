//! Which of the organiser's orders a log takes. An order lists the orders and warrants that it supersedes, and a log takes
//! it only if its own last one is listed. Otherwise the two conflict, whichever era is higher.
//!
//! So no peer leaves saved work for an order whose signer had not seen what led to that work, and no clock is read.

use std::collections::BTreeSet;
use std::sync::Arc;

use swarmstep_tensor::Hash;

use super::AnchorLog;
use crate::types::anchor::{Anchor, AnchorBody, Proof, Warrant};
use crate::types::charter::Amendments;
use crate::types::keys::{Signature, Verifier};

/// An order lists the highest so many ids. A peer whose last order or warrant is older still reports a conflict.
pub(crate) const MAX_SUPERSEDED: usize = 1024;
/// How many conflicting orders a peer keeps, to show them to visitors.
const MAX_RIVALS: usize = 6;
/// The most anchors that [`AnchorLog::orders_to_show`] gives.
pub(crate) const MAX_ORDERS_SHOWN: usize = MAX_RIVALS + 2;

fn digest(body: &AnchorBody, supersedes: &[u64]) -> Hash {
    Hash::of_value("order", &(body, supersedes))
}

fn digest_under(body: &AnchorBody, supersedes: &[u64], amendments: &Amendments) -> Hash {
    Hash::of_value("order under amendments", &(body, supersedes, amendments))
}

impl Anchor {
    /// The order that says `body`, and supersedes the orders and warrants with these ids. `sign` is the organiser's key.
    pub fn order(body: AnchorBody, supersedes: &BTreeSet<u64>, sign: impl FnOnce(&Hash) -> Signature) -> Self {
        Self::order_under(body, supersedes, &Amendments::default(), sign)
    }

    /// The same, and it says that these `amendments` count. Only peers of version 3003 can read one that has any.
    pub fn order_under(
        body: AnchorBody,
        supersedes: &BTreeSet<u64>,
        amendments: &Amendments,
        sign: impl FnOnce(&Hash) -> Signature,
    ) -> Self {
        let supersedes = Arc::from_iter(supersedes.iter().rev().take(MAX_SUPERSEDED).copied());
        let proof = if amendments.list().is_empty() {
            Proof::Order { signature: sign(&digest(&body, &supersedes)), supersedes }
        } else {
            let signature = sign(&digest_under(&body, &supersedes, amendments));
            Proof::OrderUnder { supersedes, amendments: amendments.clone().into(), signature }
        };
        Self { body: body.into(), proof }
    }

    /// If it is an order that says which amendments count, those.
    pub fn ordered_amendments(&self) -> Option<&Amendments> {
        if let Proof::OrderUnder { amendments, .. } = &self.proof { Some(amendments) } else { None }
    }

    fn listed_ids(&self) -> Option<&[u64]> {
        match &self.proof {
            Proof::Order { supersedes, .. } | Proof::OrderUnder { supersedes, .. } => Some(supersedes),
            _ => None,
        }
    }

    /// If it rests on the organiser's signature, the id of that: an order's era, or the id of the warrant that it needed.
    pub(crate) fn signed_id(&self) -> Option<u64> {
        let warrant = self.warrant().map(|warrant| warrant.id).filter(|&id| id != Warrant::BY_STEWARD);
        warrant.or(self.body.is_order().then_some(self.body.id.era))
    }

    /// That id, and those that it lists.
    pub fn signed_ids(&self) -> impl Iterator<Item = u64> {
        self.listed_ids().unwrap_or_default().iter().copied().chain(self.signed_id())
    }

    /// Whether this, the first anchor of a log, is the order of `era` or comes after it. 0 is the charter's era.
    pub fn follows_era(&self, era: u64) -> bool {
        let has_no_list = matches!(self.proof, Proof::Organiser(_));
        era == 0 || has_no_list && era <= self.body.id.era || self.signed_ids().any(|id| id == era)
    }

    /// Whether this order replaces a log that rests on `earlier`. One with no list replaces only its own kind.
    fn supersedes(&self, earlier: &Self) -> bool {
        match (self.listed_ids(), earlier.signed_id()) {
            (_, None) => true,
            (Some(supersedes), Some(id)) => supersedes.contains(&id),
            _ => matches!(earlier.proof, Proof::Organiser(_)) && earlier.body.id.era < self.body.id.era,
        }
    }
}

impl AnchorLog {
    /// The anchors of this log that rest on the organiser's signature, oldest first.
    fn by_organiser(&self) -> impl DoubleEndedIterator<Item = &Anchor> {
        self.handovers.iter().chain([&self.newest]).filter(|anchor| anchor.signed_id().is_some())
    }

    /// The last of those, which an order must supersede.
    pub(super) fn last_by_organiser(&self) -> Option<&Anchor> {
        self.by_organiser().next_back()
    }

    /// Whether the last order left out so many of the voters that they could have gone on saving without word of it.
    pub(crate) fn was_order_partial(&self) -> bool {
        self.was_order_partial
    }

    /// The ids of all the orders and warrants that it knows the organiser to have signed.
    pub fn signed_ids(&self) -> BTreeSet<u64> {
        let unused = self.warrants.iter().map(|warrant| warrant.id).filter(|&id| id != Warrant::BY_STEWARD);
        self.by_organiser().flat_map(Anchor::signed_ids).chain(unused).collect()
    }

    /// Whether an anchor is an order, or was made under a warrant, that the organiser has signed.
    pub(crate) fn is_by_organiser(&self, anchor: &Anchor, verifier: &dyn Verifier) -> bool {
        let (digest, signature) = match (&anchor.proof, anchor.body.is_order()) {
            (Proof::Organiser(signature), true) => (anchor.body.hash(), signature),
            (Proof::Order { supersedes, signature }, true) => (digest(&anchor.body, supersedes), signature),
            (Proof::OrderUnder { supersedes, amendments, signature }, true) => {
                (digest_under(&anchor.body, supersedes, amendments), signature)
            }
            (Proof::Warranted(_, warrant), false) => (warrant.digest(), &warrant.signature),
            _ => return false,
        };
        verifier.verify(&self.organiser, &digest, signature)
    }

    /// Whether an anchor of another era, if the organiser has signed for it, shows a second log: the later of the two
    /// orders does not supersede the other log.
    pub(crate) fn is_rival(&self, theirs: &Anchor) -> bool {
        let (era, first) = (theirs.body.id.era, &self.handovers[0]);
        let is_left_out = || self.last_by_organiser().is_some_and(|ours| !theirs.supersedes(ours));
        // A warrant's signature does not cover the era of the anchor that carries it.
        let is_own = || theirs.signed_id().is_some_and(|id| self.signed_ids().contains(&id));
        era > first.body.id.era && theirs.body.is_order() && is_left_out()
            || era < first.body.id.era && !first.supersedes(theirs) && !is_own()
    }

    /// Remembers a genuine rival until an order supersedes it.
    pub(super) fn keep_rival(&mut self, rival: Anchor) {
        if self.rivals.len() < MAX_RIVALS && self.rivals.iter().all(|known| known.signed_id() != rival.signed_id()) {
            self.rivals.push(rival);
        }
    }

    pub(super) fn forget_rivals_superseded_by(&mut self, order: &Anchor) {
        self.rivals.retain(|rival| !order.supersedes(rival) && rival.body != order.body);
    }

    /// What an order would have to supersede, in this log and in those that it conflicts with.
    pub(crate) fn orders_to_show(&self) -> Vec<Anchor> {
        let mut own = self.by_organiser();
        own.next().into_iter().chain(own.next_back()).chain(&self.rivals).cloned().collect()
    }
}
