//! The seal: the one record that commits an epoch, and the checks that every peer makes before it believes one.
//!
//! Promises 1 to 3 rest on [`UncheckedProposal::check`]: tags, staleness, disjoint samples, the target, and one set
//! for every chunk. Only that function makes a [`Proposal`], and only [`UncheckedSeal::check`] a [`Seal`].

mod ancestry;
mod course;
mod foldable;
mod leases;
mod packed;
mod reference;

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

pub use self::ancestry::Ancestry;
pub use self::course::{Course, Onset};
pub(crate) use self::foldable::Foldable;
pub use self::leases::Leases;
pub(crate) use self::leases::{LeaseTerms, SetLeases, seats_by_key};
use self::packed::Changes;
pub use self::packed::{PackedProposal, PackedSeal};
pub use self::reference::{Offers, Reference, ReferenceText};
use super::bounded;
use super::branch::{Checkpoint, Lineage, Rank};
use super::charter::{AmendmentError, Charter, Halt, Staleness};
use super::contribution::{Contribution, Loss};
use super::ids::{Epoch, PeerId, PeerKey, RoundId, Samples};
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
    /// How many updates lead to its state. With the charter and its course, this fixes the step's hyperparameters.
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
    /// The orders that had come before that anchor, the amendments, and the unused rows.
    pub eras: Eras,
}

/// Which of the organiser's orders and amendments a seal's proposer knew of, and whatever else not every seal has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredEras", into = "StoredEras")]
pub struct Eras {
    /// The era of the last order, or 0. No voter in an earlier one signs a receipt for the seal's state.
    pub order: u64,
    /// The era of the last rollback, or 0.
    pub rollback: u64,
    /// The amendments.
    pub course: Course,
    /// The rows that are unused, from version 3003 on, if the data set is gone through in passes.
    pub leases: Option<Leases>,
    /// What trainers compare themselves with, from version 3004 on.
    pub reference: Reference,
}

/// The end of a seal as it is stored and signed. The first two variants are how earlier releases encode optional eras.
#[derive(Serialize, Deserialize)]
enum StoredEras {
    Nothing,
    Orders([u64; 2]),
    WithCourse([u64; 2], Course),
    WithLeases([u64; 2], Course, Leases),
    WithReference([u64; 2], Course, Option<Leases>, Reference),
}

impl From<StoredEras> for Eras {
    fn from(stored: StoredEras) -> Self {
        match stored {
            StoredEras::Nothing => Self::default(),
            StoredEras::Orders([order, rollback]) => Self { order, rollback, ..Self::default() },
            StoredEras::WithCourse([order, rollback], course) => Self { order, rollback, course, ..Self::default() },
            StoredEras::WithLeases([order, rollback], course, leases) => {
                Self { order, rollback, course, leases: Some(leases), ..Self::default() }
            }
            StoredEras::WithReference([order, rollback], course, leases, reference) => {
                Self { order, rollback, course, leases, reference }
            }
        }
    }
}

impl From<Eras> for StoredEras {
    fn from(Eras { order, rollback, course, leases, reference }: Eras) -> Self {
        match ([order, rollback], leases) {
            (eras, leases) if !reference.is_empty() => Self::WithReference(eras, course, leases, reference),
            (eras, Some(leases)) => Self::WithLeases(eras, course, leases),
            (eras, None) if course != Course::default() => Self::WithCourse(eras, course),
            ([0, 0], None) => Self::Nothing,
            (eras, None) => Self::Orders(eras),
        }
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
    /// Its amendments are forged or impossible.
    #[error(transparent)]
    Amendments(#[from] AmendmentError),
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
    /// That of its update, and that of the next.
    #[serde(skip)]
    charters: [OnceLock<Arc<Charter>>; 2],
    /// Whether its leases follow from its parent's.
    #[serde(skip)]
    has_next_leases: OnceLock<bool>,
    /// By itself, and as a change to its parent.
    #[serde(skip)]
    packed: [OnceLock<Arc<Changes>>; 2],
}

#[derive(Clone)]
struct Facts {
    state: Hash,
    update: Option<(Hash, Manifest)>,
    /// See [`Proposal::checkpoint_number`].
    checkpoint_number: Option<u64>,
}

/// A body as it arrives.
#[derive(Clone, Serialize, Deserialize)]
pub struct UncheckedProposal(Arc<Shared>);

impl UncheckedProposal {
    /// Wraps a body.
    pub fn new(body: Body) -> Self {
        let (hash, facts, plan, charters, has_next_leases, packed) = Default::default();
        Self(Arc::new(Shared { body, hash, facts, plan, charters, has_next_leases, packed }))
    }

    /// The hash that names it, and the seal that it may become.
    pub fn hash(&self) -> Hash {
        *self.0.hash.get_or_init(|| Hash::of_value("seal", &self.0.body))
    }

    /// The epoch and the parent that it claims.
    pub fn epoch_and_parent(&self) -> (Epoch, Hash) {
        (self.0.body.epoch, self.0.body.parent)
    }

    /// The oldest format of a folder that can hold it. Weights and courses came with 5, leases with 8, and a reference with 9.
    pub fn folder_format(&self) -> u32 {
        let Body { update, eras: Eras { course, leases, reference, .. }, .. } = &self.0.body;
        if !reference.is_empty() {
            return 9;
        }
        if leases.is_some() {
            return course.amendments().folder_format().max(8);
        }
        let has_weights = update.iter().flat_map(Update::contributions).any(|it| it.weight.is_some());
        if has_weights || *course != Course::default() { course.amendments().folder_format() } else { 3 }
    }

    /// Checks all that can be checked without the votes or the parent.
    pub fn check(self, charter: &Charter, organiser: &PeerKey, verifier: &dyn Verifier) -> Result<Proposal, SealError> {
        self.0.facts.get_or_init(|| self.facts(charter, organiser, verifier)).as_ref().map_err(|error| *error)?;
        Ok(Proposal(self))
    }

    fn facts(&self, charter: &Charter, organiser: &PeerKey, verifier: &dyn Verifier) -> Result<Facts, SealError> {
        let (body, course) = (&self.0.body, &self.0.body.eras.course);
        course.amendments().check(charter, organiser, verifier)?;
        let most_bases = if charter.staleness == Staleness::One { 2 } else { 1 };
        let distinct = || body.deciders.iter().enumerate().all(|(at, id)| !body.deciders[..at].contains(id));
        if body.state.0.len() != charter.model.state_chunks() as usize
            || !(1..=most_bases).contains(&body.bases.len())
            || !(1..=MAX_DECIDERS).contains(&body.deciders.len())
            || !distinct()
            || body.closed > body.epoch.0
            || !body.lineage.is_well_formed()
            || !body.roster.is_well_formed()
            || !course.is_well_formed(charter, body.epoch, body.closed)
        {
            return Err(SealError::Malformed);
        }
        let (state, settings) = (body.state.root(), course.settings(charter, body.closed));
        let leases = body.eras.leases.as_ref();
        if leases.map(Leases::terms) != LeaseTerms::in_seal(charter, course, body.closed)
            || leases.is_some_and(|leases| !leases.are_well_formed(&body.roster))
            || !body.eras.reference.is_empty() && settings.version < 3004
        {
            return Err(SealError::Malformed);
        }
        let is_last = course.halt().is_some() && body.closed > 0 && !body.ancestry.reaches(body.closed);
        let is_due = body.update.is_some() && body.closed.is_multiple_of(settings.checkpoint_every);
        let checkpoint_number = is_last.then_some(0).or(is_due.then_some(body.closed / settings.checkpoint_every));
        let Some(update) = &body.update else {
            let facts = Facts { state, update: None, checkpoint_number };
            return if body.bases[0] == state { Ok(facts) } else { Err(SealError::Malformed) };
        };
        let terms = Terms { epoch: body.epoch, bases: &body.bases, chunks: charter.model.gradient_chunks(), verifier };
        let manifest = update.check(terms, settings.target)?;
        Ok(Facts { state, update: Some((manifest.root(), manifest)), checkpoint_number })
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

    /// The amendments in its history.
    pub fn course(&self) -> &Course {
        &self.eras.course
    }

    /// See [`Course::edition`].
    pub fn edition(&self) -> usize {
        self.course().edition(self.closed)
    }

    /// The reference of a child with this edition and update, whose proposer has chosen these offers.
    pub(crate) fn next_reference(&self, edition: usize, update: Option<&Update>, offers: &Offers) -> Reference {
        if edition == self.edition() {
            self.eras.reference.or(&offers.sealed_with(update))
        } else {
            Reference::default()
        }
    }

    fn has_next_reference(&self, parent: &Proposal) -> bool {
        let (own, before) = (&self.eras.reference, &parent.eras.reference);
        own.is_empty() && before.is_empty()
            || if self.edition() == parent.edition() { own.includes(before) } else { own.is_empty() }
    }

    /// Why no update may follow it, if none may.
    pub fn halt(&self) -> Option<Halt> {
        self.course().halt()
    }

    /// The run's charter, given in any form, with the settings of this seal's own update.
    pub fn charter(&self, charter: &Arc<Charter>) -> Arc<Charter> {
        self.0.0.charters[0].get_or_init(|| self.course().charter(charter, self.closed)).clone()
    }

    /// The same with those of the epoch after it.
    pub fn next_charter(&self, charter: &Arc<Charter>) -> Arc<Charter> {
        self.0.0.charters[1].get_or_init(|| self.course().charter(charter, self.closed.saturating_add(1))).clone()
    }

    /// Whether its state is a checkpoint.
    pub fn is_checkpoint(&self) -> bool {
        self.checkpoint_number().is_some()
    }

    /// If so, how many intervals lead to it. That is 0 where the run halts, so that no slow disk leaves that state out.
    pub(crate) fn checkpoint_number(&self) -> Option<u64> {
        self.facts().checkpoint_number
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
        let has_place = other.is_checkpoint() && self.ancestry.reaches(other.closed);
        has_place && !self.proves_descent_from(&other.checkpoint())
    }

    /// Whether an anchor whose head this is may name `checkpoint` as a new floor.
    pub(crate) fn may_be_saved(&self, checkpoint: &Checkpoint) -> bool {
        self.proves_descent_from(checkpoint) && (self.is_checkpoint() || checkpoint.rank != self.rank())
    }

    /// The checkpoints that its children name.
    pub fn next_ancestry(&self) -> Ancestry {
        self.ancestry.next(self.floor, self.is_checkpoint().then(|| self.checkpoint()))
    }

    /// The leases of a child with this update and roster.
    pub(crate) fn next_leases(&self, terms: LeaseTerms, update: Option<&Update>, roster: &Roster) -> Leases {
        Leases::next(terms, self.eras.leases.as_ref().map(|leases| (leases, &self.roster)), update, roster)
    }

    /// Whether its leases are those that follow from `parent`, which must be the seal that it names.
    fn has_next_leases(&self, parent: &Proposal) -> bool {
        let follows =
            |leases: &Leases| *leases == parent.next_leases(leases.terms(), self.update.as_ref(), &self.roster);
        *self.0.0.has_next_leases.get_or_init(|| self.eras.leases.as_ref().is_none_or(follows))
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
            && self.ancestry == parent.next_ancestry()
            && self.course().follows(parent.course(), self.epoch, self.closed)
            && self.has_next_leases(parent)
            && self.has_next_reference(parent)
            && (self.update.is_none() || parent.halt().is_none());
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
    pub fn check(self, charter: &Charter, organiser: &PeerKey, verifier: &dyn Verifier) -> Result<Seal, SealError> {
        if self.proposal.0.body.epoch == Epoch(0) {
            let genesis = Seal::genesis(charter);
            return if genesis.hash() == self.proposal.hash() { Ok(genesis) } else { Err(SealError::Malformed) };
        }
        let proposal = self.proposal.check(charter, organiser, verifier)?;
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
    /// The contributions whose losses and weights say something of the run: if that `is_open`, only trusted members'.
    pub fn believed(&self, is_open: bool) -> impl Iterator<Item = &Contribution> {
        let trusted = self.roster.0.iter().filter(|member| is_open && !member.info.is_stranger());
        let trusted = BTreeSet::from_iter(trusted.map(|member| member.info.contact.id.key));
        let all = self.update.iter().flat_map(Update::contributions);
        all.filter(move |contribution| !is_open || trusted.contains(&contribution.contributor))
    }

    /// The weighted mean loss of the [`believed`](Self::believed) batches, as far as their trainers reported one.
    pub fn mean_loss(&self, is_open: bool) -> Option<f32> {
        Loss::mean(self.believed(is_open).map(|contribution| (contribution.loss, contribution.weight()))).map(Loss::get)
    }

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
        proposal.0.facts.get_or_init(|| Ok(Facts { state, update: None, checkpoint_number: None }));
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
