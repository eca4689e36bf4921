//! The files of states and updates whose seals could not be read at the start. They may be sound, so they are tried again.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use swarmstep_protocol::{Epoch, StoredState, UncheckedSeal};
use swarmstep_tensor::checkpoint;

use super::file::{is_of, open_stored};
use super::states::read_header;
use super::updates::read_seal;

/// A file is taken for gone once it has been looked for in vain so often, which takes about 15 s.
const MAX_MISSES: u32 = 8;

#[derive(Default)]
pub(crate) struct Unreadable {
    pub(super) states: Vec<PathBuf>,
    pub(super) updates: Vec<PathBuf>,
    misses: BTreeMap<PathBuf, u32>,
}

impl Unreadable {
    /// By their names.
    pub(crate) fn highest_epoch(&self) -> Option<Epoch> {
        let epoch = |path: &PathBuf| path.file_name()?.to_str()?.split('-').next()?.parse().ok();
        self.states.iter().chain(&self.updates).filter_map(epoch).max().map(Epoch)
    }

    /// Tries each again, and gives the seals that it has found. `None` if all are still unreadable.
    pub(crate) fn reread(&mut self) -> Option<(Vec<StoredState>, Vec<UncheckedSeal>)> {
        let (before, mut stored, mut seals) = (self.states.len() + self.updates.len(), Vec::new(), Vec::new());
        let mut may_be_there = |path: &PathBuf, error: io::Error| {
            let misses = self.misses.entry(path.clone()).or_default();
            *misses += u32::from(error.kind() == io::ErrorKind::NotFound);
            *misses < MAX_MISSES
        };
        self.states.retain(|path| match open_stored(path).map_err(checkpoint::Error::Io).and_then(read_header) {
            Err(checkpoint::Error::Io(error)) => may_be_there(path, error),
            read => {
                stored.extend(read.ok().flatten().filter(|state| is_of(path, state.seal.proposal.hash())));
                false
            }
        });
        self.updates.retain(|path| match open_stored(path).and_then(|mut file| read_seal(&mut file)) {
            Err(error) => may_be_there(path, error),
            Ok(seal) => {
                seals.extend(seal.filter(|seal| is_of(path, seal.proposal.hash())));
                false
            }
        });
        (self.states.len() + self.updates.len() < before).then_some((stored, seals))
    }
}
