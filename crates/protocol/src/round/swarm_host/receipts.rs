//! The groups' receipts that the swarm key's host has checked. They outlive their proposers.

use std::collections::BTreeMap;

use swarmstep_tensor::Hash;

use crate::context::Context;
use crate::contribution::SampleSet;
use crate::ids::PeerId;
use crate::receipt::{Receipt, Terms};

/// How many of one proposer's receipts are remembered.
const RECEIPTS_PER_GROUP: usize = 3;

/// Oldest first, each with its proposer and its id.
#[derive(Default)]
pub(super) struct Receipts(Vec<(PeerId, Hash, Receipt)>);

/// A contribution in one proposer's receipt whose samples another's has too.
pub(super) struct Overlap {
    pub proposer: PeerId,
    pub contribution: Hash,
    pub other: PeerId,
}

impl Receipts {
    pub fn file(&mut self, cx: &mut Context, terms: Terms, from: PeerId, receipt: Receipt) {
        let id = receipt.id();
        if self.get(id).is_some() {
            return;
        }
        if let Err(error) = receipt.check(terms) {
            return cx.refuse(Some(from), error);
        }
        let theirs: Vec<usize> = (0..self.0.len()).filter(|&at| self.0[at].0 == from).collect();
        if theirs.len() >= RECEIPTS_PER_GROUP {
            self.0.remove(theirs[0]);
        }
        self.0.push((from, id, receipt));
    }

    pub fn get(&self, id: Hash) -> Option<&Receipt> {
        self.iter().find(|(known, _)| *known == id).map(|(_, receipt)| receipt)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Hash, &Receipt)> {
        self.0.iter().map(|(_, id, receipt)| (*id, receipt))
    }

    /// What each proposer's `current` receipt shares with those before it.
    pub fn overlaps(&self, current: &[(PeerId, Option<Hash>)]) -> Vec<Overlap> {
        let (mut samples, mut first_with, mut overlaps) = (SampleSet::default(), BTreeMap::new(), Vec::new());
        for (proposer, receipt) in current.iter().filter_map(|&(peer, id)| Some((peer, self.get(id?)?))) {
            for contribution in &receipt.contributions {
                let start = contribution.spans[0].samples.start;
                if samples.insert(contribution).is_ok() {
                    first_with.insert(start, proposer);
                } else {
                    let other = first_with.get(&start).copied().unwrap_or(proposer);
                    overlaps.push(Overlap { proposer, contribution: contribution.id(), other });
                }
            }
        }
        overlaps
    }
}
