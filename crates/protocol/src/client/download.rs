//! The chunks of one state, as a visitor gathers them from its lenders.

use std::collections::{BTreeMap, VecDeque};

use crate::types::ids::PeerId;
use crate::types::payload::Payload;
use crate::types::seal::Seal;

/// How many chunks are on order from each lender.
const WINDOW: usize = 6;

pub(super) struct Download {
    pub seal: Seal,
    /// That of the anchor by which the state was chosen.
    pub era: u64,
    /// Only chunks that match the seal, and none unless it `keeps` them.
    pub chunks: BTreeMap<u32, Payload>,
    keeps: bool,
    /// How much has been verified.
    pub bytes: u64,
    /// What is missing. An order moves a chunk to the back and not out, so what a dead or slow lender owes comes round
    /// to the others, and no order needs a timeout.
    missing: VecDeque<u32>,
    /// What each lender owes.
    lenders: BTreeMap<PeerId, Vec<u32>>,
}

impl Download {
    pub fn new(seal: Seal, era: u64, wanted: &[u32], keeps: bool) -> Self {
        let missing = wanted.iter().copied().collect();
        Self { seal, era, chunks: BTreeMap::new(), keeps, bytes: 0, missing, lenders: BTreeMap::new() }
    }

    pub fn is_done(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn lenders(&self) -> impl ExactSizeIterator<Item = PeerId> {
        self.lenders.keys().copied()
    }

    /// Takes on a lender that owes nothing.
    pub fn add(&mut self, lender: PeerId) {
        self.lenders.entry(lender).or_default();
    }

    pub fn keep_lenders(&mut self, which: impl Fn(PeerId) -> bool) {
        self.lenders.retain(|&lender, _| which(lender));
    }

    /// Keeps a chunk if it is missing. False if it is not the one that the seal names.
    pub fn put(&mut self, from: PeerId, index: u32, chunk: Payload) -> bool {
        if self.seal.state.0.get(index as usize) != Some(&chunk.hash()) {
            return false;
        }
        self.lenders.entry(from).and_modify(|owed| owed.retain(|&owed| owed != index));
        if let Some(at) = self.missing.iter().rposition(|&missing| missing == index) {
            self.missing.remove(at);
            self.bytes += chunk.bytes();
            self.chunks.extend(self.keeps.then_some((index, chunk)));
        }
        true
    }

    /// What more to order from a lender.
    pub fn order(&mut self, lender: PeerId) -> Vec<u32> {
        let Some(owed) = self.lenders.get_mut(&lender) else { return Vec::new() };
        let before = owed.len();
        for _ in 0..self.missing.len() {
            if owed.len() == WINDOW {
                break;
            }
            let index = self.missing[0];
            self.missing.rotate_left(1);
            if !owed.contains(&index) {
                owed.push(index);
            }
        }
        owed[before..].to_vec()
    }
}
