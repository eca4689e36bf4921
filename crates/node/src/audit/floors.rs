//! The floors that a folder knows of. Every later history descends from a floor unless an order has undone it, so they link
//! seals across a gap of any length.

use std::collections::BTreeMap;
use std::sync::Arc;

use swarmstep_protocol::{AnchorBody, Epoch, Rank, RoundId, Seal};

pub(super) struct Floors<'a> {
    /// By branch and epoch, each with the last era in which it was the floor.
    known: BTreeMap<(RoundId, Epoch), (Rank, u64)>,
    orders: Vec<&'a AnchorBody>,
}

impl<'a> Floors<'a> {
    pub fn new(seals: &[&Seal], anchors: &'a [Arc<AnchorBody>]) -> Self {
        let of_seals = seals.iter().map(|seal| (seal.floor, seal.eras.order));
        let mut floors = Vec::from_iter(of_seals.chain(anchors.iter().map(|it| (it.floor.rank, it.id.era))));
        floors.sort_by_key(|&(_, era)| era);
        let known = floors.into_iter().map(|(floor, era)| ((floor.branch, floor.epoch), (floor, era))).collect();
        Self { known, orders: anchors.iter().map(Arc::as_ref).filter(|it| it.is_order()).collect() }
    }

    /// Whether `seal` leads to a floor from which the `later` seal descends.
    pub fn link(&self, seal: &Seal, later: &Seal) -> bool {
        let branch = seal.lineage.branch();
        let Some((_, &(floor, era))) = self.known.range((branch, seal.epoch)..=(branch, Epoch(u64::MAX))).next() else {
            return false;
        };
        let since = Vec::from_iter(self.orders.iter().filter(|it| era < it.id.era && it.id.era <= later.eras.order));
        // A floor that is older than an order's whole trail is before all that the order kept. With no trail it kept nothing.
        // But a rollback that the peer has missed may have undone it first.
        let is_known = |rollback: u64| rollback <= era || since.iter().any(|it| it.id.era == rollback);
        let keeps = |order: &AnchorBody| {
            let is_older = order.floor.rank.epoch > floor.epoch && order.trail != Default::default();
            order
                .has_passed(floor)
                .unwrap_or(is_older && is_known(order.rollback) && is_known(order.floor.rank.rollback))
        };
        floor.epoch <= later.floor.epoch
            && (era == later.eras.order || since.iter().any(|it| it.id.era == later.eras.order))
            && since.iter().all(|order| keeps(order))
    }
}
