//! Receipts: the signed evidence that every chunk of a sum was taken over the same set (promise 3).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::contribution::{Contribution, ContributionError, SampleSet};
use super::ids::{Epoch, PeerKey, Samples};
use super::keys::{Signature, Signer, Verifier};
use super::payload::Manifest;
use super::weight::Amount;

/// What a proposer tells the owners to sum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Set {
    /// The ids of contributions, or in the second round of group sums, in the order of summing.
    pub inputs: Vec<Hash>,
    /// In the second round, all the samples. Their weight, which the inputs' ids fix, makes the sum a mean.
    pub divisor: Option<Samples>,
}

impl Set {
    /// The set that a group sums.
    pub fn of_group(contributions: &[Contribution]) -> Self {
        Self { inputs: contributions.iter().map(Contribution::id).collect(), divisor: None }
    }

    /// The set that the second round sums.
    pub fn of_swarm<'a>(groups: impl Iterator<Item = &'a [Contribution]> + Clone) -> Self {
        let samples = groups.clone().flatten().map(Contribution::samples).sum();
        Self { inputs: groups.map(Receipt::id_of).collect(), divisor: Some(samples) }
    }

    /// The name of the set, and so of its sum.
    pub fn id(&self) -> Hash {
        Hash::of_value("set", self)
    }
}

/// An owner's signed word that summing a set gave these chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// Who summed.
    pub owner: PeerKey,
    /// The id of the set.
    pub set: Hash,
    /// Each chunk's index, and the hash of its sum.
    pub sums: Arc<[(u32, Hash)]>,
    /// The owner's, on the set and the sums.
    pub signature: Signature,
}

impl Voucher {
    pub(crate) fn sign(owner: PeerKey, set: Hash, sums: Arc<[(u32, Hash)]>, signer: &dyn Signer) -> Self {
        Self { owner, set, signature: signer.sign(&Self::digest(&set, &sums)), sums }
    }

    pub(crate) fn is_signed(&self, verifier: &dyn Verifier) -> bool {
        verifier.verify(&self.owner, &Self::digest(&self.set, &self.sums), &self.signature)
    }

    fn digest(set: &Hash, sums: &[(u32, Hash)]) -> Hash {
        Hash::of_value("voucher", &(set, sums))
    }
}

/// Why a sum's evidence does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    /// A contribution may not count.
    #[error(transparent)]
    Contribution(#[from] ContributionError),
    /// A chunk was summed over another set: the average would be partly mixed.
    #[error("a chunk was summed over another set")]
    MixedSets,
    /// A voucher's signature is wrong.
    #[error("a voucher is not signed by its owner")]
    Unsigned,
    /// A chunk has no sum, or two, or does not exist; or there is nothing to sum.
    #[error("the vouchers do not give every chunk one sum")]
    Incomplete,
}

/// The manifest of a set's sum, if the vouchers give each of its `chunks` one hash under that very set.
pub(crate) fn assemble(vouchers: &[Voucher], set: Hash, chunks: u32) -> Result<Manifest, ReceiptError> {
    let mut hashes = vec![None; chunks as usize];
    for voucher in vouchers {
        if voucher.set != set {
            return Err(ReceiptError::MixedSets);
        }
        for &(index, hash) in voucher.sums.iter() {
            let slot = hashes.get_mut(index as usize).ok_or(ReceiptError::Incomplete)?;
            if slot.replace(hash).is_some() {
                return Err(ReceiptError::Incomplete);
            }
        }
    }
    hashes.into_iter().collect::<Option<_>>().map(Manifest).ok_or(ReceiptError::Incomplete)
}

/// What a sum's evidence is checked against.
#[derive(Clone, Copy)]
pub(crate) struct Terms<'a> {
    pub epoch: Epoch,
    pub bases: &'a [Hash],
    pub chunks: u32,
    pub verifier: &'a dyn Verifier,
}

impl Terms<'_> {
    /// Checks tags, states, disjoint samples and vouchers, and gives the number of samples and the sum.
    pub(crate) fn check<'c>(
        self,
        contributions: impl Iterator<Item = &'c Contribution>,
        set: Hash,
        vouchers: &[Voucher],
    ) -> Result<(Samples, Manifest), ReceiptError> {
        let mut samples = SampleSet::default();
        for contribution in contributions {
            contribution.check(self.epoch, self.bases)?;
            samples.insert(contribution)?;
        }
        if samples.count() == Samples(0) || vouchers.len() > self.chunks as usize {
            return Err(ReceiptError::Incomplete);
        }
        let manifest = assemble(vouchers, set, self.chunks)?;
        if !vouchers.iter().all(|voucher| voucher.is_signed(self.verifier)) {
            return Err(ReceiptError::Unsigned);
        }
        Ok((samples.count(), manifest))
    }
}

/// A group's finished sum: whose contributions, which samples, and the chunk hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// In the order of summing.
    pub contributions: Vec<Contribution>,
    /// From the group's owners.
    pub vouchers: Vec<Voucher>,
}

impl Receipt {
    /// The name under which the sum's chunks are summed in the second round.
    pub fn id(&self) -> Hash {
        Self::id_of(&self.contributions)
    }

    /// Tells it from another receipt for the same sum, such as a group makes when an owner is replaced.
    pub(crate) fn stamp(&self) -> Hash {
        Hash::of_value("receipt stamp", &Vec::from_iter(self.vouchers.iter().map(|voucher| voucher.signature)))
    }

    fn id_of(contributions: &[Contribution]) -> Hash {
        Self::id_from(contributions.iter().map(Contribution::counted).sum(), Set::of_group(contributions).id())
    }

    /// The id that an owner works out from a part's label. One with a false count or weight gets an id that no set names.
    pub(crate) fn id_from(amount: Amount, set: Hash) -> Hash {
        amount.bind(Hash::of_value("receipt id", &(amount.samples, set)))
    }

    pub(crate) fn check(&self, terms: Terms) -> Result<(), ReceiptError> {
        terms.check(self.contributions.iter(), Set::of_group(&self.contributions).id(), &self.vouchers).map(drop)
    }
}
