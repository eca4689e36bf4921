//! The run's reference: what the first trainer whose work was sealed said of its rows, its loss and its count.
//!
//! Every later trainer compares itself with that. The protocol never looks into it: python/swarmstep/peer/reference.py
//! names the parts. See journal/one-reference.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Course, Update};
use crate::types::bounded;
use crate::types::charter::Change;
use crate::types::ids::PeerKey;
use crate::types::roster::MAX_ROSTER;

/// One part of a reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferenceText(
    #[serde(deserialize_with = "bounded::list::<{ Reference::MAX_PART_BYTES }, _, _, _>")] pub Arc<[u8]>,
);

/// Parts by their numbers. Each is set once, and different trainers may set different ones: one with a stream has no rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference(pub [Option<ReferenceText>; Reference::PARTS]);

/// For each part that is on offer, its text and the trainers who have offered that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offers(pub(crate) [Option<Offer>; Reference::PARTS]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub text: ReferenceText,
    #[serde(deserialize_with = "bounded::list::<MAX_ROSTER, _, _, _>")]
    pub trainers: Vec<PeerKey>,
}

impl Reference {
    /// How many parts there may be.
    pub const PARTS: usize = 4;
    /// The longest part.
    pub const MAX_PART_BYTES: usize = 32 << 10;

    /// Whether it has no part.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }

    /// This, with the parts of `other` that it lacks.
    pub fn or(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|part| self.0[part].as_ref().or(other.0[part].as_ref()).cloned()))
    }

    /// What a packed seal has in place of its parent's. No trainer offers an empty text.
    pub(super) fn left_out() -> Self {
        Self(std::array::from_fn(|_| Some(ReferenceText(Arc::new([])))))
    }

    /// Whether it has all parts of `earlier`, unchanged.
    pub(super) fn includes(&self, earlier: &Self) -> bool {
        earlier.or(self) == *self
    }
}

impl Offers {
    /// One trainer's.
    pub(crate) fn of(trainer: PeerKey, reference: &Reference) -> Self {
        Self(reference.0.clone().map(|text| Some(Offer { text: text?, trainers: vec![trainer] })))
    }

    /// One text for each part that is not `sealed`. One that was chosen `before` stays for as long as anybody offers it.
    pub(crate) fn choose(all: &[&Self], before: &Self, sealed: &Reference) -> Self {
        Self(std::array::from_fn(|part| {
            let offers = || all.iter().filter_map(|it| it.0[part].as_ref()).filter(|_| sealed.0[part].is_none());
            let kept = before.0[part].as_ref().and_then(|before| offers().find(|it| it.text == before.text));
            let text = kept.or_else(|| offers().next())?.text.clone();
            let trainers = BTreeSet::from_iter(offers().filter(|it| it.text == text).flat_map(|it| &it.trainers));
            Some(Offer { text, trainers: trainers.into_iter().copied().take(MAX_ROSTER).collect() })
        }))
    }

    pub(crate) fn texts(&self) -> Reference {
        Reference(self.0.clone().map(|offer| Some(offer?.text)))
    }

    /// The parts that have been offered by a trainer whose work is in this update.
    pub(crate) fn sealed_with(&self, update: Option<&Update>) -> Reference {
        let contributions = update.into_iter().flat_map(Update::contributions);
        let contributors = BTreeSet::from_iter(contributions.map(|it| it.contributor));
        let counts = |offer: &Offer| offer.trainers.iter().any(|key| contributors.contains(key));
        Self(self.0.clone().map(|offer| offer.filter(counts))).texts()
    }
}

impl Course {
    /// A number that changes when the run's reference begins anew: whenever an amendment of the job, or of what a loss
    /// may do, comes into force. This is the one that holds after `closed` updates.
    pub fn edition(&self, closed: u64) -> usize {
        let renews =
            |change: &Change| matches!(change, Change::Job(_) | Change::BatchSize(_) | Change::LossTolerance(_));
        self.changes(closed.saturating_add(1)).filter(renews).count()
    }
}
