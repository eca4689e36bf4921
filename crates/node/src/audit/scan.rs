//! One pass over a log of seals, which checks them on all cores and keeps only an outline of each. A month of a large
//! swarm's seals is tens of gigabytes.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use rayon::prelude::*;
use swarmstep_protocol::{Epoch, Lineage, PeerKey, Rank, Samples, Seal, SealError, Signature, Verifier};
use swarmstep_tensor::Hash;
use swarmstep_trust::SignedCharter;

use super::{AuditError, samples_in};
use crate::Ed25519Verifier;
use crate::disk::{FolderError, SealRecords};

/// So many records for each core are in memory at a time.
const RECORDS_PER_CORE: usize = 8;

/// A folder's seals, and the charter by which they are checked.
#[derive(Debug)]
pub(super) struct Log {
    pub charter: SignedCharter,
    pub records: SealRecords,
}

/// What it takes to place a verified seal in the history, and to find it again.
#[derive(Clone, Debug)]
pub(super) struct Outline {
    pub rank: Rank,
    pub parent: Hash,
    pub lineage: Arc<Lineage>,
    pub has_update: bool,
    /// Its record, and its place in that. The seal of epoch 0 needs none.
    place: Option<(usize, usize)>,
}

/// A log whose seals are all valid, and follow from their parents where those are there.
#[derive(Default)]
pub(super) struct Scan {
    /// Each distinct seal's, with that of epoch 0.
    pub outlines: Vec<Outline>,
    /// Where each is among those.
    pub positions: HashMap<Hash, usize>,
    /// The position of the seal that the peer was last at.
    pub tip: usize,
    /// Over all of them. The sums cannot overflow, so what does not count can be taken out again.
    pub totals: BTreeMap<PeerKey, u128>,
    /// The seals whose link to their parent has yet to be shown.
    unlinked: Vec<usize>,
}

/// For a seal that has the hash of a verified one.
struct AlreadyVerified;

impl Verifier for AlreadyVerified {
    fn verify(&self, _: &PeerKey, _: &Hash, _: &Signature) -> bool {
        true
    }
}

impl Log {
    pub fn scan(&self) -> Result<Scan, AuditError> {
        let (mut scan, mut seals, mut number) = (Scan::default(), vec![Seal::genesis(self.charter.charter())], 1);
        scan.enter(&seals[0], None, true);
        let (count, batch) = (self.records.count(), RECORDS_PER_CORE * rayon::current_num_threads());
        for start in (0..count).step_by(batch) {
            let checked: Vec<_> = (start..count.min(start + batch)).into_par_iter().map(|it| self.check(it)).collect();
            let mut places = Vec::new();
            for (index, record) in (start..).zip(checked) {
                let record = record.map_err(|error| match error {
                    FolderError::Damaged(_) => AuditError::Damaged(number),
                    other => other.into(),
                })?;
                for (within, seal) in record.into_iter().enumerate() {
                    seals.push(seal.map_err(|error| AuditError::Invalid(number, error))?);
                    places.push((index, within));
                    number += 1;
                }
            }
            let links: Vec<bool> = seals.par_windows(2).map(|pair| self.follows(&pair[1], &pair[0])).collect();
            for ((seal, place), is_linked) in seals[1..].iter().zip(places).zip(links) {
                scan.enter(seal, Some(place), is_linked);
            }
            seals.drain(..seals.len() - 1);
        }
        self.first_break(&scan)?.map_or(Ok(scan), |epoch| Err(AuditError::Unlinked(epoch)))
    }

    fn check(&self, record: usize) -> Result<Vec<Result<Seal, SealError>>, FolderError> {
        Ok(self.records.read(record)?.into_iter().map(|seal| self.charter.check(seal, &Ed25519Verifier)).collect())
    }

    fn follows(&self, seal: &Seal, parent: &Seal) -> bool {
        seal.check_follows(parent, self.charter.charter().staleness).is_ok()
    }

    /// Checks the links whose two ends are apart in the log, as after a restart or a change of branch.
    fn first_break(&self, scan: &Scan) -> Result<Option<Epoch>, FolderError> {
        let mut breaks = Vec::new();
        for child in scan.unlinked.iter().map(|&position| &scan.outlines[position]) {
            if let Some(&parent) = scan.positions.get(&child.parent)
                && !self.follows(&self.read(child)?, &self.read(&scan.outlines[parent])?)
            {
                breaks.push(child.rank.epoch);
            }
        }
        Ok(breaks.into_iter().min())
    }

    /// Reads a verified seal again.
    pub fn read(&self, outline: &Outline) -> Result<Seal, FolderError> {
        let Some((record, within)) = outline.place else { return Ok(Seal::genesis(self.charter.charter())) };
        let seal = self.records.read(record)?.into_iter().nth(within);
        let seal = seal.and_then(|seal| self.charter.check(seal, &AlreadyVerified).ok());
        seal.filter(|seal| seal.hash() == outline.rank.seal).ok_or_else(|| self.records.damage(record))
    }
}

impl Scan {
    fn enter(&mut self, seal: &Seal, place: Option<(usize, usize)>, is_linked: bool) {
        let position = *self.positions.entry(seal.hash()).or_insert(self.outlines.len());
        if position == self.outlines.len() {
            let same = self.outlines.last().map(|last| last.lineage.clone()).filter(|it| **it == seal.lineage);
            let lineage = same.unwrap_or_else(|| Arc::new(seal.lineage.clone()));
            let has_update = seal.update.is_some();
            self.outlines.push(Outline { rank: seal.rank(), parent: seal.parent, lineage, has_update, place });
            self.unlinked.extend((!is_linked).then_some(position));
            for (peer, Samples(samples)) in samples_in(seal) {
                *self.totals.entry(peer).or_default() += u128::from(samples);
            }
        }
        // A peer that restarts logs the seal of its stored state again, and has not thereby left those after it.
        if !self.outlines[self.tip].descends_from(seal.rank()) {
            self.tip = position;
        }
    }
}

impl Outline {
    pub fn descends_from(&self, seal: Rank) -> bool {
        self.lineage.includes(self.rank, seal)
    }
}
