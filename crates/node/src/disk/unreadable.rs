//! The files of states and updates whose seals could not be read at the start. They may be sound, so they are tried again.

use std::io;
use std::path::PathBuf;

use swarmstep_protocol::{Epoch, StoredState, UncheckedSeal};
use swarmstep_tensor::checkpoint;

use super::file::{is_of, open_stored};
use super::states::read_header;
use super::updates::read_seal;

#[derive(Default)]
pub(crate) struct Unreadable {
    pub(super) states: Vec<PathBuf>,
    pub(super) updates: Vec<PathBuf>,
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
        let is_there = |error: io::Error| error.kind() != io::ErrorKind::NotFound;
        self.states.retain(|path| match open_stored(path).map_err(checkpoint::Error::Io).and_then(read_header) {
            Err(checkpoint::Error::Io(error)) => is_there(error),
            read => {
                stored.extend(read.ok().flatten().filter(|state| is_of(path, state.seal.proposal.hash())));
                false
            }
        });
        self.updates.retain(|path| match open_stored(path).and_then(|mut file| read_seal(&mut file)) {
            Err(error) => is_there(error),
            Ok(seal) => {
                seals.extend(seal.filter(|seal| is_of(path, seal.proposal.hash())));
                false
            }
        });
        (self.states.len() + self.updates.len() < before).then_some((stored, seals))
    }
}
