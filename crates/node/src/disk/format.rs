//! Raising a folder's format, so that an older program refuses the folder and does not take new files for damaged ones.

use std::io;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use swarmstep_protocol::UncheckedSeal;
use swarmstep_trust::SignedCharter;

use super::error::FolderError;
use super::file::{self, CHARTER_FILE};

/// Seals, states, updates and votes are written by different threads.
static RAISING: Mutex<()> = Mutex::new(());

/// Raises the folder to this format, if it has an older one.
pub fn raise(folder: &Path, format: u32) -> Result<(), FolderError> {
    let _alone = RAISING.lock().unwrap_or_else(PoisonError::into_inner);
    let path = folder.join(CHARTER_FILE);
    let raised = file::read(&path)?.and_then(|bytes| SignedCharter::raise_format(&bytes, format));
    raised.map_or(Ok(()), |bytes| file::write(&path, &bytes))
}

/// The same for the folder that has `entry` in it, with the kind of error that tells a full disk from a broken one.
pub(super) fn raise_around(entry: &Path, format: u32) -> io::Result<()> {
    raise(entry.parent().unwrap_or(entry), format).map_err(|error| match error {
        FolderError::Io { cause, .. } => cause,
        other => io::Error::other(other),
    })
}

/// The same, but only if older programs cannot read this seal.
pub(super) fn raise_for_seal(entry: &Path, seal: &UncheckedSeal) -> io::Result<()> {
    match seal.proposal.folder_format() {
        format @ 5.. => raise_around(entry, format),
        _ => Ok(()),
    }
}
