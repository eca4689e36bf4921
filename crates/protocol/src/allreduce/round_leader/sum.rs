//! The second round's sum, from the groups' receipts to a draft of the update.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use swarmstep_tensor::Hash;

use super::receipts::{Filed, Receipts};
use crate::allreduce::reducer::{REPORT_PATIENCE, Reducer};
use crate::runtime::context::Context;
use crate::training::quota;
use crate::training::quota::Size;
use crate::transfer::Exchange;
use crate::types::contribution::{Contribution, SampleSet};
use crate::types::ids::{PeerId, Samples, Seat};
use crate::types::layout::Layout;
use crate::types::payload::Manifest;
use crate::types::plan::Plan;
use crate::types::receipt::Set;
use crate::types::seal::{Seal, Update};
use crate::types::time::Time;
use crate::types::timing::HEARTBEAT;
use crate::types::timing::SILENCE;

/// An update that the owners have summed.
#[derive(Clone)]
pub(crate) struct Draft {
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
    named: Vec<Arc<Filed>>,
    /// How often one of them has given way to a newer one for the same sum.
    pub renewals: u32,
    /// Since when the receipts at the owners have had the target.
    enough_at: Option<Time>,
    pub draft: Option<Draft>,
    drafted_at: Time,
    /// Since when each receipt's group has said that all its parts were taken.
    delivered_at: BTreeMap<Hash, Time>,
    /// The owners that have lacked each receipt's sum all the same.
    missed_by: BTreeMap<Hash, BTreeSet<Seat>>,
    /// The owners in each proposer's group who may be withholding sums that they have signed.
    withholders: BTreeMap<PeerId, BTreeSet<Seat>>,
}

impl Sum {
    pub fn new(cx: &Context, seat: Seat, layout: Option<&Layout>) -> Self {
        let reducer = Reducer::new(seat, layout);
        Self {
            receipts: Receipts::default(),
            reducer,
            named: Vec::new(),
            renewals: 0,
            enough_at: None,
            draft: None,
            drafted_at: cx.now,
            delivered_at: BTreeMap::new(),
            missed_by: BTreeMap::new(),
            withholders: BTreeMap::new(),
        }
    }

    /// Takes the chunks from an owner that vouched for them, and does not serve them, serves other bytes, or made them
    /// unsound.
    pub fn bar_barren_owners(&mut self, cx: &Context, parent: &Seal, exchange: &Exchange) {
        let Some(&Draft { root, .. }) = self.draft.as_ref() else { return };
        if let Some(update) = exchange.whole(root) {
            self.reducer.bar_owners_of(cx.charter.unsound_chunks(update, parent.closed + 1));
        } else if exchange.stalled_for(cx, root).min(cx.since(self.drafted_at)) > 2 * SILENCE {
            let missing = (0..cx.charter.model.gradient_chunks()).filter(|&index| !exchange.has(root, index));
            self.reducer.bar_owners_of(missing);
        }
    }

    /// Takes the chunks from the owners that do not report one of these receipts' sums. The swarm may need every one.
    /// Once two have lacked the same sum, those who should have sent it to them lose their chunks too. This peer is never
    /// replaced as an owner, so its own lack needs no second witness.
    pub fn bar_silent_owners(&mut self, cx: &Context, plan: &Plan, delivered: impl Iterator<Item = Hash>) {
        let mut accusers = BTreeMap::<Seat, BTreeSet<_>>::new();
        let delivered: Vec<Hash> = delivered.collect();
        self.delivered_at.retain(|stamp, _| delivered.contains(stamp));
        self.missed_by.retain(|&stamp, _| self.receipts.get(stamp).is_some());
        for filed in delivered.into_iter().filter_map(|stamp| self.receipts.get(stamp)) {
            // The group has waited for that long before it said so.
            let taken_for = cx.since(*self.delivered_at.entry(filed.stamp).or_insert(cx.now)) + REPORT_PATIENCE;
            let invitation = plan.info_of(&filed.proposer.key).and_then(|info| info.invitation);
            let lacking = self.reducer.lacking(cx, plan, filed.id, taken_for);
            let missed_by = self.missed_by.entry(filed.stamp).or_default();
            missed_by.extend(&lacking);
            if let Some(layout) = self.reducer.layout() {
                let is_believed = |owner: &&Seat| missed_by.len() > 1 || plan.contact(**owner).id == cx.me.id;
                let chunks = lacking.iter().filter(is_believed).flat_map(|&owner| layout.slice_of(owner));
                self.withholders.entry(filed.proposer).or_default().extend(chunks.map(|it| filed.senders[it as usize]));
            }
            for owner in lacking {
                accusers.entry(owner).or_default().insert(invitation);
            }
        }
        accusers.into_iter().for_each(|(owner, accusers)| self.reducer.bar_silent(plan, owner, &accusers));
    }

    /// Whom a group's proposer should take its chunks from.
    pub fn withholders(&self, proposer: PeerId) -> impl Iterator<Item = Seat> {
        self.withholders.get(&proposer).into_iter().flatten().copied()
    }

    /// Names a set if there is none, preferring the `current` receipts. A draft lapses with its set. One of fewer
    /// than so many `groups` waits a moment for the others, which have been uploaded and are most likely about to come.
    pub fn keep_named(&mut self, cx: &Context, current: impl Iterator<Item = Hash>, groups: usize) {
        let current: BTreeSet<Hash> = current.collect();
        if self.reducer.set().is_none() {
            self.draft = None;
            self.name(cx, &current, groups);
        }
        for named in self.named.iter_mut().filter(|named| !current.contains(&named.stamp)) {
            if let Some(newer) = self.receipts.iter().find(|it| it.id == named.id && current.contains(&it.stamp)) {
                (*named, self.renewals) = (newer.clone(), self.renewals.wrapping_add(1));
            }
        }
    }

    /// See [`Brief::senders`](crate::wire::message::Brief::senders).
    pub fn senders(&self, owner: Seat) -> Vec<Vec<Seat>> {
        let (Some(_), Some(layout)) = (self.reducer.set(), self.reducer.layout()) else { return Vec::new() };
        let Some(slice) = layout.slices().remove(&owner) else { return Vec::new() };
        self.named.iter().map(|filed| slice.iter().map(|&index| filed.senders[index as usize]).collect()).collect()
    }

    /// Drafts the update once every owner has vouched for the set, and gives the draft if it is new.
    pub fn try_draft(&mut self, cx: &Context) -> Option<&Draft> {
        if self.draft.is_some() {
            return None;
        }
        let (vouchers, manifest) = self.reducer.vouchers(cx)?;
        let groups = self.named.iter().map(|filed| filed.receipt.contributions.clone()).collect();
        self.drafted_at = cx.now;
        Some(self.draft.insert(Draft::new(Update { groups, vouchers }, manifest)))
    }

    /// Names a set if disjoint receipts with the target in them are at every owner (promise 2).
    fn name(&mut self, cx: &Context, current: &BTreeSet<Hash>, groups: usize) {
        let mut complete: Vec<_> = self.receipts.iter().filter(|filed| self.reducer.is_complete(filed.id)).collect();
        // Of two for the same sum that their groups no longer stand by, the newer names the owners that lasted.
        complete.reverse();
        complete.sort_by_key(|it| (!current.contains(&it.stamp), std::cmp::Reverse(it.receipt.contributions.len())));
        let mut samples = SampleSet::default();
        let joins = |filed: &&Arc<Filed>| {
            let contributions = &filed.receipt.contributions;
            samples.has_room_for(contributions, cx.charter.target) && samples.insert_all(contributions)
        };
        let mut disjoint: Vec<Arc<Filed>> = complete.into_iter().filter(joins).cloned().collect();
        self.enough_at = (samples.count() >= cx.charter.target).then(|| self.enough_at.unwrap_or(cx.now));
        if self.enough_at.is_some_and(|at| disjoint.len() >= groups || cx.now - at >= HEARTBEAT) {
            quota::trim(&mut disjoint, cx.charter.target, |filed| Size {
                samples: filed.receipt.contributions.iter().map(Contribution::effective_samples).sum(),
                batch: Samples(0),
            });
            // Keepers count on this order when they begin before the set is named.
            disjoint.sort_by_key(|filed| filed.id);
            self.named = disjoint;
            self.reducer.name(Some(Set::of_swarm(self.named.iter().map(|it| &it.receipt.contributions[..]))));
            self.reducer.fix();
        }
    }
}
