//! Where each seal lies in the [log](super::seal_log), and which seals that lacks. It only reads the files.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use swarmstep_protocol::{Epoch, UncheckedSeal};
use swarmstep_tensor::Hash;

use super::seal_log::{HEADER_BYTES, KEEP_ALL_FILE, OLDER_SEALS_FILE, SEALS_FILE, next_record, read_record};

/// What a peer that does not keep all seals fetches of them in one life: those of thousands of epochs in a small swarm.
const MOST_FETCHED_BYTES: u64 = 16_000_000;
/// So many gaps are tried in turn. Nobody may have the seals of some.
const MAX_GAPS: usize = 64;

/// Where a record's header begins, doubled, and one more if it is in the older file.
#[derive(Clone, Copy)]
struct Place(u64);

pub(crate) struct SealIndex {
    folder: PathBuf,
    genesis: Hash,
    /// How far it has read the newer file. `None` if it has to begin again.
    read_to: Option<u64>,
    /// The length and the time of the older file, which change when the newer is put aside.
    older: Option<(u64, Option<SystemTime>)>,
    /// Each seal's record, by the start of its hash. This grows with the log, so it is kept small.
    places: HashMap<u64, Place>,
    /// The parents that are not there, each with its child's epoch.
    lacked: HashMap<Hash, Epoch>,
    first_epoch: Option<Epoch>,
    fetched_bytes: u64,
}

impl SealIndex {
    /// Reads nothing yet.
    pub(crate) fn new(folder: &Path, genesis: Hash) -> Self {
        let (older, places, lacked) = Default::default();
        Self {
            folder: folder.into(),
            genesis,
            read_to: None,
            older,
            places,
            lacked,
            first_epoch: None,
            fetched_bytes: 0,
        }
    }

    /// Reads what has been appended since the last call, and skips what is damaged.
    pub(crate) fn refresh(&mut self) -> io::Result<()> {
        let newer = File::open(self.folder.join(SEALS_FILE))?;
        let file_bytes = newer.metadata()?.len();
        let older = self.folder.join(OLDER_SEALS_FILE).metadata().ok().map(|it| (it.len(), it.modified().ok()));
        self.read_to =
            Some(match self.read_to.take().filter(|&read_to| read_to <= file_bytes && older == self.older) {
                Some(read_to) => self.read(newer, SEALS_FILE, read_to)?,
                None => {
                    let fetched_bytes = self.fetched_bytes;
                    *self = Self::new(&self.folder, self.genesis);
                    if let Ok(older) = File::open(self.folder.join(OLDER_SEALS_FILE)) {
                        self.read(older, OLDER_SEALS_FILE, 0)?;
                    }
                    let read_to = self.read(newer, SEALS_FILE, 0)?;
                    (self.fetched_bytes, self.older) = (fetched_bytes, older);
                    read_to
                }
            });
        Ok(())
    }

    /// Gives where the last sound record ends. One after it may still be being written.
    fn read(&mut self, mut file: File, name: &'static str, mut read_to: u64) -> io::Result<u64> {
        let mut rest = read_to..file.metadata()?.len();
        while let Some(record) = next_record(&mut file, rest.clone())? {
            rest.start = record.end;
            let Some(seals) = read_record(&mut file, &record)? else { continue };
            read_to = record.end;
            for seal in &seals {
                let (hash, (epoch, parent)) = (seal.proposal.hash(), seal.proposal.epoch_and_parent());
                self.places
                    .insert(hash.prefix(), Place(2 * (record.start - HEADER_BYTES) + u64::from(name != SEALS_FILE)));
                if self.lacked.remove(&hash).is_some() {
                    self.fetched_bytes += (record.end - record.start) / seals.len() as u64;
                }
                if parent != self.genesis && !self.places.contains_key(&parent.prefix()) {
                    self.lacked.insert(parent, epoch);
                }
                self.first_epoch = Some(self.first_epoch.map_or(epoch, |first| first.min(epoch)));
            }
        }
        Ok(read_to)
    }

    /// The last seal of each gap that is worth filling, newest first. Only a peer that keeps all seals wants those from
    /// before its first.
    pub(crate) fn gaps(&self) -> Vec<Hash> {
        let keeps_all = self.folder.join(KEEP_ALL_FILE).exists();
        let is_wanted = |child| keeps_all || self.fetched_bytes < MOST_FETCHED_BYTES && Some(child) > self.first_epoch;
        let mut gaps = Vec::from_iter(self.lacked.iter().map(|(seal, child)| (*child, *seal)));
        gaps.sort();
        gaps.into_iter().rev().filter(|(child, _)| is_wanted(*child)).map(|(_, seal)| seal).take(MAX_GAPS).collect()
    }

    /// The seal with this hash, if it can be read.
    pub(crate) fn find(&self, hash: Hash) -> Option<UncheckedSeal> {
        let Place(place) = *self.places.get(&hash.prefix())?;
        let mut file = File::open(self.folder.join(if place % 2 == 0 { SEALS_FILE } else { OLDER_SEALS_FILE })).ok()?;
        let rest = place / 2..file.metadata().ok()?.len();
        let record = next_record(&mut file, rest).ok()??;
        let seals = read_record(&mut file, &record).ok()??;
        seals.into_iter().find(|seal| seal.proposal.hash() == hash)
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_protocol::{Lineage, Seal};

    use super::*;
    use crate::disk::keep_all_seals;
    use crate::disk::seal_log::SealLog;
    use crate::fixtures::{charter, seal};

    /// The seals of epochs 0 to 9.
    fn chain() -> Vec<Seal> {
        let genesis = Seal::genesis(&charter());
        let lineage = Lineage::default().fork(genesis.round, genesis.rank());
        let next = |last: &Seal| Some(seal(last.epoch.0 + 1, &lineage, |body| body.parent = last.hash()));
        std::iter::successors(Some(genesis), next).take(10).collect()
    }

    #[test]
    fn gaps_shrink_as_their_seals_are_logged_and_only_a_peer_that_keeps_all_wants_those_before_its_first() {
        let (home, chain) = (tempfile::tempdir().unwrap(), chain());
        let (mut log, mut index) = (SealLog::open(home.path()).unwrap(), SealIndex::new(home.path(), chain[0].hash()));
        let mut gaps_after = |epochs: &[usize]| {
            log.append_all(epochs.iter().map(|&epoch| chain[epoch].unchecked())).unwrap();
            index.refresh().unwrap();
            Vec::from_iter(index.gaps().into_iter().map(|gap| chain.iter().position(|it| it.hash() == gap).unwrap()))
        };
        assert_eq!(gaps_after(&[3, 6, 9]), [8, 5]);
        assert_eq!(gaps_after(&[8]), [7, 5]);
        assert_eq!(gaps_after(&[7, 5, 4]), [0; 0]);
        keep_all_seals(home.path()).unwrap();
        assert_eq!(gaps_after(&[]), [2]);
        assert_eq!(gaps_after(&[2, 1]), [0; 0]);
    }

    #[test]
    fn seals_are_found_in_both_files_until_the_older_is_replaced() {
        let (home, chain) = (tempfile::tempdir().unwrap(), chain());
        let (mut log, mut index) = (SealLog::open(home.path()).unwrap(), SealIndex::new(home.path(), chain[0].hash()));
        log.full_bytes = 1;
        for seals in [&chain[1..4], &chain[4..6], &chain[6..9]] {
            log.append_all(seals.iter().map(Seal::unchecked)).unwrap();
            index.refresh().unwrap();
        }
        assert_eq!(Vec::from_iter((0..10).filter(|&at| index.find(chain[at].hash()).is_some())), [4, 5, 6, 7, 8]);
    }
}
