//! Verifies the chain of seals in a peer's folder, and says who contributed what. The folder is neither locked nor
//! changed, so its peer may be running.

mod floors;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use swarmstep_protocol::{AnchorBody, Charter, Epoch, PeerKey, Samples, Seal, SealError};
use swarmstep_tensor::Hash;
use swarmstep_trust::Name;

use self::floors::Floors;
use crate::disk::{Dossier, FolderError, SEALS_FILE, read_seals, read_signed_charter, read_votes};
use crate::status::Ledger;
use crate::{Ed25519Verifier, JoinError};

/// What a folder's seals prove.
#[derive(Debug)]
pub struct Audit {
    /// The run that the folder belongs to.
    pub charter: Arc<Charter>,
    /// Each distinct seal in the log but that of epoch 0, by epoch.
    pub entries: Vec<Entry>,
    /// The stretches of the peer's history of which it has no seals, oldest first.
    pub gaps: Vec<Gap>,
    /// What an unfinished write left at the end of the log.
    pub torn_bytes: u64,
    /// See [`names_in`]. The seals do not prove these.
    pub names: BTreeMap<PeerKey, Name>,
}

/// One verified seal.
#[derive(Debug)]
pub struct Entry {
    /// The seal. One without an update is a skip.
    pub seal: Seal,
    /// Whether it counts.
    pub standing: Standing,
}

/// Where a seal lies in relation to the history that the peer was last on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// On it.
    Kept,
    /// On a branch that the peer has left.
    Abandoned,
    /// Before a gap that is too long for the seals after it to say which branch they came from, and not known to lead to a floor.
    Unknown,
}

/// Seals that the peer has passed over by fetching a later state, and has not fetched since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The epoch of the kept seal before it, or 0.
    pub after: Epoch,
    /// The epoch of the kept seal after it.
    pub before: Epoch,
    /// How many epochs were closed in it.
    pub closed: u64,
}

/// Why a folder fails its audit.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// No peer has run in it.
    #[error("{0} is not a peer's folder: it has no charter")]
    NoCharter(PathBuf),
    /// It is the organiser's.
    #[error(transparent)]
    Misnamed(JoinError),
    /// A file cannot be read, or its charter is damaged.
    #[error(transparent)]
    Folder(#[from] FolderError),
    /// The bytes of this record of the log, counted from 1, have changed since they were written.
    #[error("record {0} of the chain is damaged, or has been tampered with")]
    Damaged(usize),
    /// This record of the log, counted from 1, is no valid seal of the run.
    #[error("record {0} of the chain is not to be believed: {1}")]
    Invalid(usize, SealError),
    /// The seal of this epoch is valid by itself, but not as the successor of the one before it.
    #[error("the chain breaks at epoch {0}: its seal does not follow from the one before")]
    Unlinked(Epoch),
    /// The vote file is of a later era than the log of handovers.
    #[error("handovers.log is damaged: it lacks an order, which may have undone epochs. Use another peer's folder")]
    LacksOrder,
}

impl Entry {
    /// How many samples each peer contributed to it.
    pub fn samples(&self) -> BTreeMap<PeerKey, Samples> {
        let mut samples = BTreeMap::<_, Samples>::new();
        for contribution in self.seal.update.iter().flat_map(|update| update.contributions()) {
            *samples.entry(contribution.contributor).or_default() += contribution.samples();
        }
        samples
    }
}

impl Audit {
    /// Checks every seal in `folder` as a peer would, and every link whose two ends are there.
    pub fn of(folder: &Path) -> Result<Self, AuditError> {
        let signed = read_signed_charter(folder)?.ok_or_else(|| AuditError::NoCharter(folder.into()))?;
        if let Some(error) = JoinError::if_organisers(folder).filter(|_| !folder.join(SEALS_FILE).exists()) {
            return Err(AuditError::Misnamed(error));
        }
        let charter = signed.charter().clone();
        let genesis = Seal::genesis(&charter);
        let (logged, torn_bytes) = read_seals(folder)?;
        let mut seals = HashMap::from([(genesis.hash(), genesis.clone())]);
        let (mut tip, mut parents) = (genesis.clone(), HashSet::new());
        for (number, record) in (1..).zip(logged) {
            let unchecked = record.map_err(|error| match error {
                FolderError::Damaged(_) => AuditError::Damaged(number),
                other => other.into(),
            })?;
            let seal = signed.check(unchecked, &Ed25519Verifier).map_err(|error| AuditError::Invalid(number, error))?;
            let fills_gap = seals.insert(seal.hash(), seal.clone()).is_none() && parents.contains(&seal.hash());
            parents.insert(seal.parent);
            // A peer that restarts logs the seals from its stored state on again, and has not thereby left those after them.
            // That state may be older than the tip's lineage.
            let is_replayed = seal.epoch < tip.epoch && !tip.lineage.reaches_back_to(seal.epoch);
            if !fills_gap && !is_replayed && !tip.descends_from(seal.rank()) {
                tip = seal;
            }
        }
        let mut newest_first: Vec<&Seal> = seals.values().collect();
        newest_first.sort_by_key(|seal| Reverse((seal.epoch, seal.rank())));
        for seal in newest_first.iter().rev() {
            if seals.get(&seal.parent).is_some_and(|parent| seal.check_follows(parent, charter.staleness).is_err()) {
                return Err(AuditError::Unlinked(seal.epoch));
            }
        }
        // Until a seal follows a rollback, only the order shows what has been undone.
        let (votes, handovers) = read_votes(folder)?;
        let anchors = Vec::from_iter(handovers.into_iter().map(|anchor| anchor.body));
        let order = anchors.iter().rfind(|it| it.is_order());
        let era = votes.as_ref().and_then(|file| file.newest()).map_or(0, |newest| newest.body.id.era);
        (era <= order.as_ref().map_or(0, |it| it.id.era)).then_some(()).ok_or(AuditError::LacksOrder)?;
        let floors = Floors::new(&newest_first, &anchors);
        let (mut entries, mut gaps) = place(&tip, &newest_first, &seals, &floors)?;
        let undoes =
            |it: &AnchorBody| it.is_order() && (it.floor.rank.rollback..it.rollback).contains(&tip.eras.rollback);
        if let Some(order) = anchors.iter().rfind(|it| undoes(it)) {
            let last =
                entries.iter().rfind(|it| it.standing == Standing::Kept && it.seal.epoch <= order.floor.rank.epoch);
            let tip = seals.get(&order.floor.rank.seal).or(last.map(|it| &it.seal)).unwrap_or(&genesis);
            (entries, gaps) = place(tip, &newest_first, &seals, &floors)?;
        }
        Ok(Self { charter, entries, gaps, torn_bytes, names: names_in(folder) })
    }

    /// The seals on the peer's history.
    pub fn kept(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.standing == Standing::Kept)
    }

    /// How many updates the kept seals have, and how many lead to the last of them.
    pub fn epochs_seen_and_closed(&self) -> (u64, u64) {
        let seen = self.kept().filter(|entry| entry.seal.update.is_some()).count();
        (seen as u64, self.kept().last().map_or(0, |tip| tip.seal.closed))
    }

    /// How many updates it has the seals of, and cannot place.
    pub fn epochs_unknown(&self) -> u64 {
        self.entries.iter().filter(|it| it.standing == Standing::Unknown && it.seal.update.is_some()).count() as u64
    }

    /// How many samples each peer contributed to the kept seals. What was closed in the gaps is not in this.
    pub fn totals(&self) -> BTreeMap<PeerKey, Samples> {
        let mut totals = BTreeMap::<_, Samples>::new();
        for (peer, samples) in self.kept().flat_map(Entry::samples) {
            *totals.entry(peer).or_default() += samples;
        }
        totals
    }
}

/// The volunteer of each peer that the one in `folder` has met or heard of.
pub fn names_in(folder: &Path) -> BTreeMap<PeerKey, Name> {
    // The oldest passes are forgotten, but the ledger keeps its contributors' names.
    let mut names = Ledger::file(folder).read().map(|ledger| ledger.names()).unwrap_or_default();
    names.extend(Dossier::borrowed_from(folder).passes().into_iter().map(|pass| (pass.peer, pass.volunteer.name)));
    names
}

/// Walks back from `tip`: by hash where the parent is there, and across a gap by lineage, or else by the floors.
fn place(
    tip: &Seal,
    newest_first: &[&Seal],
    seals: &HashMap<Hash, Seal>,
    floors: &Floors,
) -> Result<(Vec<Entry>, Vec<Gap>), AuditError> {
    let (mut entries, mut gaps, mut child) = (Vec::new(), Vec::new(), tip);
    for &seal in newest_first {
        // A round seals once, so a second seal of one branch and epoch is a forgery.
        if (seal.epoch, seal.lineage.branch()) == (child.epoch, child.lineage.branch()) && seal.hash() != child.hash() {
            return Err(AuditError::Unlinked(seal.epoch));
        }
        let standing = if seal.hash() == tip.hash() || seal.hash() == child.parent {
            Standing::Kept
        } else if seal.epoch >= child.epoch || seals.contains_key(&child.parent) {
            Standing::Abandoned
        } else if seal.epoch == Epoch(0)
            || child.descends_from(seal.rank())
            || !child.lineage.reaches_back_to(seal.epoch) && floors.link(seal, child)
        {
            let closed = child.closed.checked_sub(seal.closed + u64::from(child.update.is_some()));
            let closed = closed.filter(|_| seal.epoch.next() < child.epoch).ok_or(AuditError::Unlinked(child.epoch))?;
            gaps.push(Gap { after: seal.epoch, before: child.epoch, closed });
            Standing::Kept
        } else if child.lineage.reaches_back_to(seal.epoch) {
            Standing::Abandoned
        } else {
            Standing::Unknown
        };
        if standing == Standing::Kept {
            child = seal;
        }
        entries.extend((seal.epoch > Epoch(0)).then(|| Entry { seal: seal.clone(), standing }));
    }
    entries.reverse();
    gaps.reverse();
    Ok((entries, gaps))
}
