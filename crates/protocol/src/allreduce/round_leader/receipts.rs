//! The groups' receipts that the round leader has checked. They outlive their proposers.

use std::collections::BTreeMap;
use std::sync::Arc;

use swarmstep_tensor::Hash;

use crate::runtime::context::Context;
use crate::types::contribution::SampleSet;
use crate::types::ids::{InvitationId, PeerId, Seat};
use crate::types::plan::Plan;
use crate::types::receipt::{Receipt, ReceiptError, Terms};

/// How many of one proposer's receipts are remembered.
const RECEIPTS_PER_GROUP: usize = 3;
/// Beyond so many spans, the receipts of one invitation's proposers push its oldest out.
const SPANS_PER_INVITATION: usize = 1 << 18;

/// Oldest first.
#[derive(Default)]
pub(super) struct Receipts(Vec<Arc<Filed>>);

pub(super) struct Filed {
    pub proposer: PeerId,
    invitation: Option<InvitationId>,
    spans: usize,
    pub id: Hash,
    pub stamp: Hash,
    pub receipt: Receipt,
    /// Who has vouched for each chunk.
    pub senders: Vec<Seat>,
}

/// A contribution in one proposer's receipt whose samples another's has too.
pub(super) struct Overlap {
    pub proposer: PeerId,
    pub contribution: Hash,
    pub other: PeerId,
}

impl Receipts {
    pub fn file(&mut self, cx: &mut Context, plan: &Plan, terms: Terms, from: PeerId, receipt: Receipt) {
        let stamp = receipt.stamp();
        if self.get(stamp).is_some() {
            return;
        }
        if let Err(error) = receipt.check(terms) {
            return cx.refuse(Some(from), error);
        }
        let mut senders = vec![Seat(0); terms.chunks as usize];
        for voucher in &receipt.vouchers {
            let Some(seat) = plan.newest_seat(&voucher.owner) else {
                return cx.refuse(Some(from), ReceiptError::Unsigned);
            };
            voucher.sums.iter().for_each(|&(index, _)| senders[index as usize] = seat);
        }
        let theirs: Vec<usize> = (0..self.0.len()).filter(|&at| self.0[at].proposer == from).collect();
        if theirs.len() >= RECEIPTS_PER_GROUP {
            self.0.remove(theirs[0]);
        }
        let invitation = cx.invitation_of(from);
        let spans = receipt.contributions.iter().map(|contribution| contribution.spans.len()).sum();
        let mut kept = spans + self.0.iter().filter(|it| it.invitation == invitation).map(|it| it.spans).sum::<usize>();
        self.0.retain(|filed| {
            let goes = filed.invitation == invitation && kept > SPANS_PER_INVITATION;
            kept -= if goes { filed.spans } else { 0 };
            !goes
        });
        self.0.push(Arc::new(Filed { proposer: from, invitation, spans, id: receipt.id(), stamp, receipt, senders }));
    }

    pub fn get(&self, stamp: Hash) -> Option<&Filed> {
        self.iter().find(|filed| filed.stamp == stamp).map(|filed| &**filed)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Filed>> {
        self.0.iter()
    }

    /// What each proposer's `current` receipt shares with those before it.
    pub fn overlaps(&self, current: &[(PeerId, Option<Hash>)]) -> Vec<Overlap> {
        let (mut samples, mut first_with, mut overlaps) = (SampleSet::default(), BTreeMap::new(), Vec::new());
        for (proposer, filed) in current.iter().filter_map(|&(peer, stamp)| Some((peer, self.get(stamp?)?))) {
            for contribution in &filed.receipt.contributions {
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
