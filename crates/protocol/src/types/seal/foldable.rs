//! A seal that is kept as its bytes, in half the memory, while only its name is needed.

use std::ops::Deref;
use std::sync::OnceLock;

use swarmstep_tensor::Hash;

use super::{Facts, Proposal, Seal, UncheckedSeal};
use crate::types::branch::{Checkpoint, Rank};

/// It stands for the whole seal, which any use but of the methods here unfolds.
pub(crate) struct Foldable {
    name: Checkpoint,
    whole: OnceLock<Seal>,
    /// What it was when it was checked. This is there whenever `whole` is not.
    folded: Option<(Box<[u8]>, Facts)>,
}

impl From<Seal> for Foldable {
    fn from(seal: Seal) -> Self {
        Self { name: seal.checkpoint(), whole: seal.into(), folded: None }
    }
}

impl Foldable {
    pub fn fold(&mut self) {
        if let Some(seal) = self.whole.take().filter(|_| self.folded.is_none()) {
            let bytes = postcard::to_stdvec(&seal.unchecked()).expect("plain data always encodes");
            self.folded = Some((bytes.into(), seal.facts().clone()));
        }
    }

    #[cfg(test)]
    pub fn is_folded(&self) -> bool {
        self.whole.get().is_none()
    }

    pub fn whole(&self) -> &Seal {
        self.whole.get_or_init(|| {
            let (bytes, facts) = self.folded.as_ref().expect("it is whole until it is folded");
            let UncheckedSeal { proposal, ballot, votes } = postcard::from_bytes(bytes).expect("it was a sound seal");
            proposal.0.facts.get_or_init(|| Ok(facts.clone()));
            Seal { proposal: Proposal(proposal), ballot, votes }
        })
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.name
    }

    pub fn rank(&self) -> Rank {
        self.name.rank
    }

    pub fn hash(&self) -> Hash {
        self.name.rank.seal
    }

    pub fn state_root(&self) -> Hash {
        self.name.state
    }
}

impl Deref for Foldable {
    type Target = Seal;
    fn deref(&self) -> &Seal {
        self.whole()
    }
}
