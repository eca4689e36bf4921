//! The second round's sum, from the groups' receipts to a draft of the update.

use std::collections::BTreeSet;

use swarmstep_tensor::Hash;

use super::receipts::Receipts;
use crate::context::{Context, SILENCE};
use crate::contribution::SampleSet;
use crate::ids::Seat;
use crate::layout::Layout;
use crate::payload::Manifest;
use crate::receipt::{Receipt, Set};
use crate::round::reducer::Reducer;
use crate::seal::Update;
use crate::time::Time;
use crate::transfer::Exchange;

/// An update that the owners have summed.
#[derive(Clone)]
pub(in crate::round) struct Draft {
    pub update: Update,
    pub manifest: Manifest,
    pub root: Hash,
}

impl Draft {
    pub fn new(update: Update, manifest: Manifest) -> Self {
        Self { update, root: manifest.root(), manifest }
    }
}

pub(super) struct Sum {
    pub receipts: Receipts,
    pub reducer: Reducer,
    /// The receipts in the named set.
    named: Vec<Receipt>,
    pub draft: Option<Draft>,
    drafted_at: Time,
}

impl Sum {
    pub fn new(cx: &Context, seat: Seat, layout: Option<&Layout>) -> Self {
        let reducer = Reducer::new(seat, layout);
        Self { receipts: Receipts::default(), reducer, named: Vec::new(), draft: None, drafted_at: cx.now }
    }

    /// Takes the chunks from an owner that vouched for them, and does not serve them, serves other bytes, or made them
    /// unsound.
    pub fn bar_barren_owners(&mut self, cx: &Context, exchange: &Exchange) {
        let Some(&Draft { root, .. }) = self.draft.as_ref() else { return };
        if let Some(update) = exchange.whole(root) {
            self.reducer.bar_owners_of(cx.charter.unsound_chunks(update));
        } else if exchange.stalled_for(cx, root).min(cx.since(self.drafted_at)) > 2 * SILENCE {
            let missing = (0..cx.charter.model.gradient_chunks()).filter(|&index| !exchange.has(root, index));
            self.reducer.bar_owners_of(missing);
        }
    }

    /// Names a set if there is none, preferring the `current` receipts. A draft lapses with its set.
    pub fn keep_named(&mut self, cx: &Context, current: impl Iterator<Item = Hash>) {
        if self.reducer.set().is_none() {
            self.draft = None;
            self.name(cx, &current.collect());
        }
    }

    /// Drafts the update once every owner has vouched for the set, and gives the draft if it is new.
    pub fn try_draft(&mut self, cx: &Context) -> Option<&Draft> {
        if self.draft.is_some() {
            return None;
        }
        let (vouchers, manifest) = self.reducer.vouchers(cx)?;
        let groups = self.named.iter().map(|receipt| receipt.contributions.clone()).collect();
        self.drafted_at = cx.now;
        Some(self.draft.insert(Draft::new(Update { groups, vouchers }, manifest)))
    }

    /// Names a set if disjoint receipts with the target in them are at every owner (promise 2).
    fn name(&mut self, cx: &Context, current: &BTreeSet<Hash>) {
        let mut complete: Vec<_> = self.receipts.iter().filter(|(id, _)| self.reducer.is_complete(*id)).collect();
        complete.sort_by_key(|(id, receipt)| (!current.contains(id), std::cmp::Reverse(receipt.contributions.len())));
        let mut samples = SampleSet::default();
        let complete = complete.into_iter().map(|(_, receipt)| receipt);
        let joins = |Receipt { contributions, .. }: &&Receipt| {
            samples.has_room_for(contributions, cx.charter.target) && samples.insert_all(contributions)
        };
        let disjoint: Vec<&Receipt> = complete.filter(joins).collect();
        if samples.count() >= cx.charter.target {
            self.named = disjoint.into_iter().cloned().collect();
            self.reducer.name(Some(Set::of_swarm(self.named.iter().map(|receipt| &receipt.contributions[..]))));
            self.reducer.fix();
        }
    }
}
