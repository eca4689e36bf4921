//! Verifies the chain of seals in a peer's folder, and says who contributed what. The folder is neither locked nor
//! changed, so its peer may be running.

mod scan;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use swarmstep_protocol::{Charter, Epoch, PeerKey, Samples, Seal, SealError};
use swarmstep_tensor::Hash;
use swarmstep_trust::Name;

use self::scan::{Log, Outline, Scan};
use crate::JoinError;
use crate::disk::{Dossier, FolderError, SealRecords, read_signed_charter, read_votes};
use crate::status::Ledger;

/// What a folder's seals prove.
#[derive(Debug)]
pub struct Audit {
    /// The run that the folder belongs to.
    pub charter: Arc<Charter>,
    /// Each distinct seal in the log but that of epoch 0, by epoch.
    pub entries: Vec<Entry>,
    /// The last of them that is kept.
    pub tip: Option<Seal>,
    /// How many samples each peer contributed to the kept seals. What was closed in the gaps is not in this.
    pub totals: BTreeMap<PeerKey, Samples>,
    /// The stretches of the peer's history of which it has no seals, oldest first.
    pub gaps: Vec<Gap>,
    /// What an unfinished write left at the end of the log.
    pub torn_bytes: u64,
    /// See [`names_in`]. The seals do not prove these.
    pub names: BTreeMap<PeerKey, Name>,
    log: Log,
}

/// One verified seal, which [`Audit::seal`] gives.
#[derive(Debug)]
pub struct Entry {
    outline: Outline,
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
    /// Before a gap that is too long for the seals after it to say which branch they came from.
    Unknown,
}

/// Seals that the peer never saw, since it caught up by fetching a later state.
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
}

/// How many samples each peer contributed to a seal.
pub fn samples_in(seal: &Seal) -> BTreeMap<PeerKey, Samples> {
    let mut samples = BTreeMap::<_, Samples>::new();
    for contribution in seal.update.iter().flat_map(|update| update.contributions()) {
        *samples.entry(contribution.contributor).or_default() += contribution.samples();
    }
    samples
}

impl Audit {
    /// Checks every seal in `folder` as a peer would, and every link whose two ends are there.
    pub fn of(folder: &Path) -> Result<Self, AuditError> {
        let signed = read_signed_charter(folder)?.ok_or_else(|| AuditError::NoCharter(folder.into()))?;
        let unreadable =
            |error| JoinError::if_organisers(folder).map_or(AuditError::Folder(error), AuditError::Misnamed);
        let (charter, records) = (signed.charter().clone(), SealRecords::open(folder).map_err(unreadable)?);
        let (torn_bytes, log) = (records.torn_bytes, Log { charter: signed, records });
        let Scan { outlines: mut newest_first, positions, tip, mut totals, .. } = log.scan()?;
        let (last, logged) = (log.read(&newest_first[tip])?, newest_first[tip].clone());
        newest_first.sort_unstable_by_key(|it| Reverse((it.rank.epoch, it.rank)));
        // Until a seal follows a rollback, only the order shows what has been undone.
        let order = read_votes(folder)?.1.into_iter().rfind(|anchor| anchor.body.is_order()).map(|it| it.body);
        let undone = order.filter(|it| it.rollback > last.eras.rollback && last.has_behind_it(it.floor.rank));
        let is_left = |seal: &&Outline| undone.as_ref().is_some_and(|it| seal.rank.epoch <= it.floor.rank.epoch);
        let tip = newest_first.iter().filter(is_left).find(|it| last.has_behind_it(it.rank)).unwrap_or(&logged);
        let (entries, gaps) = place(tip, &newest_first, |seal| positions.contains_key(seal))?;
        for entry in entries.iter().filter(|entry| entry.standing != Standing::Kept) {
            for (peer, Samples(samples)) in samples_in(&log.read(&entry.outline)?) {
                totals.entry(peer).and_modify(|total| *total -= u128::from(samples));
            }
        }
        let counted = totals.into_iter().filter(|&(_, total)| total > 0);
        let totals = counted.map(|(peer, total)| (peer, Samples(total.try_into().unwrap_or(u64::MAX)))).collect();
        let tip = Some(log.read(tip)?).filter(|tip| tip.epoch > Epoch(0));
        Ok(Self { charter, entries, tip, totals, gaps, torn_bytes, names: names_in(folder), log })
    }

    /// Reads an entry's seal from the log again. One without an update is a skip.
    pub fn seal(&self, entry: &Entry) -> Result<Seal, FolderError> {
        self.log.read(&entry.outline)
    }

    /// The seals on the peer's history.
    pub fn kept(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.standing == Standing::Kept)
    }

    /// How many updates the kept seals have, and how many lead to the last of them.
    pub fn epochs_seen_and_closed(&self) -> (u64, u64) {
        let seen = self.kept().filter(|entry| entry.outline.has_update).count();
        (seen as u64, self.tip.as_ref().map_or(0, |tip| tip.closed))
    }
}

/// The volunteer of each peer that the one in `folder` has met or heard of.
pub fn names_in(folder: &Path) -> BTreeMap<PeerKey, Name> {
    // The oldest passes are forgotten, but the ledger keeps its contributors' names.
    let mut names = Ledger::file(folder).read().map(|ledger| ledger.names()).unwrap_or_default();
    names.extend(Dossier::borrowed_from(folder).passes().into_iter().map(|pass| (pass.peer, pass.volunteer.name)));
    names
}

/// Walks back from `tip`: by hash where the parent is there, and by lineage across a gap.
fn place(
    tip: &Outline,
    newest_first: &[Outline],
    is_logged: impl Fn(&Hash) -> bool,
) -> Result<(Vec<Entry>, Vec<Gap>), AuditError> {
    let (mut entries, mut gaps, mut child) = (Vec::new(), Vec::new(), tip);
    for outline in newest_first {
        let (seal, next) = (outline.rank, child.rank);
        // A round seals once, so a second seal of one branch and epoch is a forgery.
        if (seal.epoch, seal.branch) == (next.epoch, next.branch) && seal != next {
            return Err(AuditError::Unlinked(seal.epoch));
        }
        let standing = if seal == tip.rank || seal.seal == child.parent {
            Standing::Kept
        } else if seal.epoch >= next.epoch || is_logged(&child.parent) {
            Standing::Abandoned
        } else if seal.epoch == Epoch(0) || child.descends_from(seal) {
            let closed = next.closed.checked_sub(seal.closed + u64::from(child.has_update));
            let closed = closed.filter(|_| seal.epoch.next() < next.epoch).ok_or(AuditError::Unlinked(next.epoch))?;
            gaps.push(Gap { after: seal.epoch, before: next.epoch, closed });
            Standing::Kept
        } else if child.lineage.reaches_back_to(seal.epoch) {
            Standing::Abandoned
        } else {
            Standing::Unknown
        };
        if standing == Standing::Kept {
            child = outline;
        }
        entries.extend((seal.epoch > Epoch(0)).then(|| Entry { outline: outline.clone(), standing }));
    }
    entries.reverse();
    gaps.reverse();
    Ok((entries, gaps))
}
