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
        // An order does not name the one before it. So the peer may have missed one, and only a trail that has the floor shows
        // that no order has undone it.
        floor.epoch <= later.floor.epoch
            && (era == later.eras.order || since.iter().any(|it| it.id.era == later.eras.order))
            && since.iter().all(|order| order.has_passed(floor) == Some(true))
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_protocol::{AnchorId, Lineage};
    use swarmstep_tensor::Hash;

    use super::*;
    use crate::fixtures::{charter, seal};

    /// Whether a floor at epoch 5 is linked across a gap in which an order was given, whose trail begins on this branch and epoch.
    fn is_linked(first_branch: u8, first_epoch: u64) -> bool {
        let on = |branch| Lineage::default().fork(RoundId(Hash([branch; 32])), Rank::default());
        let (own, ordered) = (seal(5, &on(1), |_| {}), seal(90, &on(9), |_| {}));
        let witness = seal(6, &on(1), |body| body.floor = own.rank());
        let later = seal(100, &on(9), |body| (body.floor, body.eras.order) = (ordered.rank(), 7));
        let trail = postcard::to_stdvec(&vec![([first_branch; 8], Epoch(first_epoch))]).unwrap();
        let order = AnchorBody {
            id: AnchorId { era: 7, number: 0 },
            floor: ordered.checkpoint(),
            trail: postcard::from_bytes(&trail).unwrap(),
            ..AnchorBody::genesis(&charter())
        };
        Floors::new(&[&witness, &later], &[Arc::new(order)]).link(&own, &later)
    }

    /// The order looks the same if a forced recovery before it has given that floor up.
    #[test]
    fn a_floor_that_is_older_than_the_last_orders_trail_links_nothing() {
        assert_eq!([is_linked(1, 40), is_linked(2, 40)], [true, false]);
    }
}
