//! The seal: the one record that commits an epoch, and the checks that every peer makes before it believes one.
//!
//! Promises 1 to 3 rest on [`UncheckedProposal::check`]: tags, staleness, disjoint samples, the target, and one set
//! for every chunk. Only that function makes a [`Proposal`], and only [`UncheckedSeal::check`] a [`Seal`].

mod ancestry;
mod packed;

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

pub use self::ancestry::Ancestry;
use self::packed::Changes;
pub use self::packed::{PackedProposal, PackedSeal};
use super::bounded;
use super::branch::{Checkpoint, Lineage, Rank};
use super::charter::{Charter, Staleness};
use super::contribution::{Contribution, Loss};
use super::ids::{Epoch, PeerId, RoundId, Samples};
use super::keys::{Signature, Verifier};
use super::payload::Manifest;
use super::plan::{MAX_DECIDERS, Plan};
use super::receipt::{ReceiptError, Set, Terms, Voucher};
use super::roster::{MAX_ROSTER, Roster};

const FIRST_BALLOTS: u64 = 1 << 20;
const BALLOTS_PER_MS: u64 = 16;

/// An epoch's update: the weighted mean gradient of these contributions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The contributions of each group, all in the order of summing.
    #[serde(deserialize_with = "bounded::list::<MAX_ROSTER, _, _, _>")]
    pub groups: Vec<Vec<Contribution>>,
    /// From the second round's owners.
    pub vouchers: Vec<Voucher>,
}

impl Update {
    /// Every contribution that counts.
    pub fn contributions(&self) -> impl Iterator<Item = &Contribution> {
        self.groups.iter().flatten()
    }

    /// The weighted mean loss of its batches, as far as their trainers reported one.
    pub fn mean_loss(&self) -> Option<f32> {
        Loss::mean(self.contributions().map(|contribution| (contribution.loss, contribution.weight()))).map(Loss::get)
    }

    /// Checks its evidence and its samples, and gives its chunks.
    pub(crate) fn check(&self, terms: Terms, target: Samples) -> Result<Manifest, SealError> {
        let set = Set::of_swarm(self.groups.iter().map(Vec::as_slice)).id();
        let (samples, manifest) = terms.check(self.contributions(), set, &self.vouchers)?;
        if samples < target {
            return Err(SealError::BelowTarget(samples));
        }
        Ok(manifest)
    }
}

/// What a seal says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    /// The epoch that it closes, or skips to.
    pub epoch: Epoch,
    /// How many updates lead to its state. With the charter, this fixes the step's hyperparameters.
    pub closed: u64,
    /// The hash of the seal before it; at epoch 0, the run's id.
    pub parent: Hash,
    /// The round that made it.
    pub round: RoundId,
    /// The branches that lead to it.
    pub lineage: Lineage,
    /// The checkpoints that lead to it.
    pub ancestry: Ancestry,
    /// Its round's deciders, of whom a majority must vote for it.
    pub deciders: Vec<PeerId>,
    /// The roots of the states that its gradients may be computed on, the parent's first.
    pub bases: Vec<Hash>,
    /// `None` for a skip seal and at epoch 0.
    pub update: Option<Update>,
    /// The state after the update.
    pub state: Manifest,
    /// Who is in for the next epoch.
    pub roster: Roster,
    /// The floor of the newest anchor that its proposer knew. It descends from that, even if its lineage has forgotten.
    pub floor: Rank,
    /// The orders that had come before that anchor.
    pub eras: Eras,
}

/// Which of the organiser's orders a seal's proposer knew of. Most runs have none, and then this takes one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<[u64; 2]>", into = "Option<[u64; 2]>")]
pub struct Eras {
    /// The era of the last order, or 0. No voter in an earlier one signs a receipt for the seal's state.
    pub order: u64,
    /// The era of the last rollback, or 0.
    pub rollback: u64,
}

impl From<Option<[u64; 2]>> for Eras {
    fn from(encoded: Option<[u64; 2]>) -> Self {
        let [order, rollback] = encoded.unwrap_or_default();
        Self { order, rollback }
    }
}

impl From<Eras> for Option<[u64; 2]> {
    fn from(eras: Eras) -> Self {
        (eras != Eras::default()).then_some([eras.order, eras.rollback])
    }
}

/// Why a seal is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The update's evidence does not hold.
    #[error(transparent)]
    Update(#[from] ReceiptError),
    /// The update has too few samples.
    #[error("an update has only {} samples", .0.0)]
    BelowTarget(Samples),
    /// A list has an impossible length or content.
    #[error("a seal is malformed")]
    Malformed,
    /// It lacks the signed votes of a majority of its deciders.
    #[error("a seal lacks a majority of its deciders' votes")]
    NoMajority,
    /// It does not follow from the seal that it names as its parent.
    #[error("a seal does not follow from its parent")]
    BrokenChain,
}

/// A body, and what is worked out from it once for all who share it.
#[derive(Serialize, Deserialize)]
struct Shared {
    body: Body,
    #[serde(skip)]
    hash: OnceLock<Hash>,
    #[serde(skip)]
    facts: OnceLock<Result<Facts, SealError>>,
    #[serde(skip)]
    plan: OnceLock<Arc<Plan>>,
    /// By itself, and as a change to its parent.
    #[serde(skip)]
    packed: [OnceLock<Arc<Changes>>; 2],
}

struct Facts {
    state: Hash,
    update: Option<(Hash, Manifest)>,
    is_checkpoint: bool,
}

/// A body as it arrives.
#[derive(Clone, Serialize, Deserialize)]
pub struct UncheckedProposal(Arc<Shared>);

impl UncheckedProposal {
    /// Wraps a body.
    pub fn new(body: Body) -> Self {
        let (hash, facts, plan, packed) = Default::default();
        Self(Arc::new(Shared { body, hash, facts, plan, packed }))
    }

    /// The hash that names it, and the seal that it may become.
    pub fn hash(&self) -> Hash {
        *self.0.hash.get_or_init(|| Hash::of_value("seal", &self.0.body))
    }

    /// Whether it has weights, which programs that know only folder formats 3 and 4 cannot read.
    pub fn needs_format_5(&self) -> bool {
        self.0.body.update.iter().flat_map(Update::contributions).any(|contribution| contribution.weight.is_some())
    }

    /// Checks all that can be checked without the votes or the parent.
    pub fn check(self, charter: &Charter, verifier: &dyn Verifier) -> Result<Proposal, SealError> {
        self.0.facts.get_or_init(|| self.facts(charter, verifier)).as_ref().map_err(|error| *error)?;
        Ok(Proposal(self))
    }

    fn facts(&self, charter: &Charter, verifier: &dyn Verifier) -> Result<Facts, SealError> {
        let body = &self.0.body;
        let most_bases = if charter.staleness == Staleness::One { 2 } else { 1 };
        let distinct = || body.deciders.iter().enumerate().all(|(at, id)| !body.deciders[..at].contains(id));
        if body.state.0.len() != charter.model.state_chunks() as usize
            || !(1..=most_bases).contains(&body.bases.len())
            || !(1..=MAX_DECIDERS).contains(&body.deciders.len())
            || !distinct()
            || body.closed > body.epoch.0
            || !body.lineage.is_well_formed()
            || !body.roster.is_well_formed()
        {
            return Err(SealError::Malformed);
        }
        let state = body.state.root();
        let Some(update) = &body.update else {
            let facts = Facts { state, update: None, is_checkpoint: false };
            return if body.bases[0] == state { Ok(facts) } else { Err(SealError::Malformed) };
        };
        let terms = Terms { epoch: body.epoch, bases: &body.bases, chunks: charter.model.gradient_chunks(), verifier };
        let manifest = update.check(terms, charter.target)?;
        let is_checkpoint = body.closed.is_multiple_of(charter.checkpoint_every);
        Ok(Facts { state, update: Some((manifest.root(), manifest)), is_checkpoint })
    }
}

impl fmt::Debug for UncheckedProposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {} ({:.8})", self.0.body.epoch, self.hash())
    }
}

/// A body that keeps every rule, and needs only votes to be a seal.
#[derive(Clone, Debug)]
pub struct Proposal(UncheckedProposal);

impl Deref for Proposal {
    type Target = Body;
    fn deref(&self) -> &Body {
        &self.0.0.body
    }
}

impl Proposal {
    /// The hash that names it.
    pub fn hash(&self) -> Hash {
        self.0.hash()
    }

    /// Where it stands.
    pub fn rank(&self) -> Rank {
        let Body { eras: Eras { rollback, .. }, closed, epoch, .. } = **self;
        Rank { rollback, closed, epoch, branch: self.lineage.branch(), seal: self.hash() }
    }

    /// The name of its state.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { rank: self.rank(), state: self.state_root() }
    }

    /// Whether the seal of this rank is this one or one of its ancestors. This goes by branch and epoch, so it is true
    /// of a forgery too. For a checkpoint that is to be stored, saved or deleted, ask [`Self::proves_descent_from`].
    pub fn descends_from(&self, seal: Rank) -> bool {
        self.lineage.includes(self.rank(), seal)
    }

    /// The same, but also true of the run's start and of its floor, which may be older than the lineage remembers.
    pub fn has_behind_it(&self, seal: Rank) -> bool {
        seal.epoch == Epoch(0) || self.floor == seal || self.descends_from(seal)
    }

    /// Whether hashes prove that `checkpoint` is this seal's own state or an ancestor's. False does not prove the
    /// opposite: a seal names only the checkpoints that its [`Ancestry`] has room for.
    pub fn proves_descent_from(&self, checkpoint: &Checkpoint) -> bool {
        self.checkpoint() == *checkpoint || self.ancestry.names(checkpoint)
    }

    /// Whether `checkpoint` is this seal's own state or an ancestor's: by its hash, or else by the id of its branch.
    /// `None` if the lineage has forgotten.
    pub(crate) fn descent_from(&self, checkpoint: &Checkpoint) -> Option<bool> {
        let rank = checkpoint.rank;
        let is_on_branch = rank.epoch < self.epoch && (rank.epoch == Epoch(0) || self.descends_from(rank));
        let is_behind = is_on_branch || self.proves_descent_from(checkpoint);
        (is_behind || self.lineage.reaches_back_to(rank.epoch)).then_some(is_behind)
    }

    /// Whether its ancestry names another checkpoint in the place of `other`'s.
    pub(crate) fn disowns(&self, other: &Proposal) -> bool {
        let has_place = other.facts().is_checkpoint && self.ancestry.reaches(other.closed);
        has_place && !self.proves_descent_from(&other.checkpoint())
    }

    /// Whether an anchor whose head this is may name `checkpoint` as a new floor.
    pub(crate) fn may_be_saved(&self, checkpoint: &Checkpoint) -> bool {
        self.proves_descent_from(checkpoint) && (self.facts().is_checkpoint || checkpoint.rank != self.rank())
    }

    /// The checkpoints that its children name.
    pub fn next_ancestry(&self) -> Ancestry {
        self.ancestry.next(self.floor, self.facts().is_checkpoint.then(|| self.checkpoint()))
    }

    /// The root of the state that it leads to.
    pub fn state_root(&self) -> Hash {
        self.facts().state
    }

    /// The root of its update.
    pub fn update_root(&self) -> Option<Hash> {
        self.facts().update.as_ref().map(|(root, _)| *root)
    }

    /// The chunks of its update.
    pub fn update_manifest(&self) -> Option<&Manifest> {
        self.facts().update.as_ref().map(|(_, manifest)| manifest)
    }

    /// The states that the next epoch's gradients may be computed on.
    pub fn next_bases(&self, staleness: Staleness) -> Vec<Hash> {
        let before = self.bases.first().filter(|_| staleness == Staleness::One && self.update.is_some());
        std::iter::once(self.state_root()).chain(before.copied()).collect()
    }

    /// Checks that it is a true successor of `parent`.
    pub fn check_follows(&self, parent: &Seal, staleness: Staleness) -> Result<(), SealError> {
        let counts = match self.update {
            Some(_) => self.epoch == parent.epoch.next() && self.closed.checked_sub(1) == Some(parent.closed),
            None => self.epoch > parent.epoch && self.closed == parent.closed,
        };
        let inherited = parent.plan();
        let decided = match self.round == inherited.id {
            true => {
                (&self.lineage, self.eras.rollback) == (&parent.lineage, parent.eras.rollback)
                    && self.deciders == inherited.decider_ids()
            }
            false => self.lineage.is_trimmed_from(&parent.lineage.fork(self.round, parent.rank())),
        };
        let follows = self.parent == parent.hash()
            && self.bases == parent.next_bases(staleness)
            && self.ancestry == parent.next_ancestry();
        if follows && counts && decided { Ok(()) } else { Err(SealError::BrokenChain) }
    }

    /// Its whole form.
    pub fn unchecked(&self) -> UncheckedProposal {
        self.0.clone()
    }

    fn facts(&self) -> &Facts {
        self.0.0.facts.get().and_then(|facts| facts.as_ref().ok()).expect("a proposal has been checked")
    }
}

/// A ballot, for a seal or for an anchor. Votes add up only within one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot(pub u64);

impl Ballot {
    /// The highest that is believed this long after ballots began from this one. Honest ones rise far more slowly, so
    /// there is always a higher one left, whatever a broken peer has asked for.
    pub(crate) fn limit_after(self, time: Duration) -> Self {
        Self(self.0.saturating_add(FIRST_BALLOTS + BALLOTS_PER_MS * time.as_millis() as u64))
    }

    /// What a decider signs to vote for a proposal in this ballot.
    pub fn digest(self, proposal: Hash) -> Hash {
        Hash::of_value("vote", &(self, proposal))
    }
}

/// A seal as it arrives, or as it is read from a disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UncheckedSeal {
    /// What it says.
    pub proposal: UncheckedProposal,
    /// The ballot in which it was chosen.
    pub ballot: Ballot,
    /// For each of its deciders in turn, that one's vote if it is known.
    #[serde(deserialize_with = "bounded::list::<MAX_DECIDERS, _, _, _>")]
    pub votes: Arc<[Option<Signature>]>,
}

impl UncheckedSeal {
    /// Checks all that can be checked without the parent.
    pub fn check(self, charter: &Charter, verifier: &dyn Verifier) -> Result<Seal, SealError> {
        if self.proposal.0.body.epoch == Epoch(0) {
            let genesis = Seal::genesis(charter);
            return if genesis.hash() == self.proposal.hash() { Ok(genesis) } else { Err(SealError::Malformed) };
        }
        let proposal = self.proposal.check(charter, verifier)?;
        let digest = self.ballot.digest(proposal.hash());
        let signed = |(decider, vote): &(&PeerId, &Option<Signature>)| {
            vote.as_ref().is_some_and(|vote| verifier.verify(&decider.key, &digest, vote))
        };
        let votes = proposal.deciders.iter().zip(self.votes.iter()).filter(signed).count();
        if self.votes.len() != proposal.deciders.len() || 2 * votes <= proposal.deciders.len() {
            return Err(SealError::NoMajority);
        }
        Ok(Seal { proposal, ballot: self.ballot, votes: self.votes })
    }
}

/// A proposal that a majority of its deciders has chosen. Peers apply nothing else.
#[derive(Clone, Debug)]
pub struct Seal {
    proposal: Proposal,
    ballot: Ballot,
    votes: Arc<[Option<Signature>]>,
}

impl Deref for Seal {
    type Target = Proposal;
    fn deref(&self) -> &Proposal {
        &self.proposal
    }
}

impl Seal {
    /// The seal of epoch 0, which follows from the charter alone. Its roster is empty.
    pub fn genesis(charter: &Charter) -> Self {
        let proposal = UncheckedProposal::new(Body {
            epoch: Epoch(0),
            closed: 0,
            parent: charter.id(),
            round: RoundId::default(),
            lineage: Lineage::default(),
            ancestry: Ancestry::default(),
            deciders: Vec::new(),
            bases: Vec::new(),
            update: None,
            state: charter.initial_state.clone(),
            roster: Roster::default(),
            floor: Rank::default(),
            eras: Eras::default(),
        });
        let state = charter.initial_state.root();
        proposal.0.facts.get_or_init(|| Ok(Facts { state, update: None, is_checkpoint: false }));
        Self { proposal: Proposal(proposal), ballot: Ballot(0), votes: Arc::new([]) }
    }

    /// Its whole form, in which it is stored.
    pub fn unchecked(&self) -> UncheckedSeal {
        UncheckedSeal { proposal: self.proposal.unchecked(), ballot: self.ballot, votes: self.votes.clone() }
    }

    /// The plan that its roster fixes for the next epoch.
    pub(crate) fn plan(&self) -> &Arc<Plan> {
        self.proposal.0.0.plan.get_or_init(|| Arc::new(Plan::new(self.hash(), 0, self.roster.clone())))
    }
}
