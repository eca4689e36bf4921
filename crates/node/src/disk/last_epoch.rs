//! The last epoch that a peer announced before it left, for showing while it is not running.
//!
//! The file is there only from a leaving to the next start, so it is never older than something that the peer has told.
//! The mark would not do: it may be ahead of what was announced, or be written and not synced.

use std::path::Path;
use std::{fs, io};

use tracing::warn;

use super::error::FolderError;
use super::{Jotting, file};

const FILE: &str = "last-epoch";

pub(crate) fn read(folder: &Path) -> Option<u64> {
    Jotting::new(folder, FILE).read()
}

pub(crate) fn write(folder: &Path, epoch: u64) {
    Jotting::new(folder, FILE).write(&epoch);
}

/// To be called before the peer announces anything.
pub(super) fn forget(folder: &Path) -> Result<(), FolderError> {
    let path = folder.join(FILE);
    match fs::remove_file(&path) {
        // A peer whose disk takes no syncs still starts, and its mark holds it back.
        Ok(()) => file::sync_name(&path).unwrap_or_else(|error| warn!("cannot sync {}: {error}", folder.display())),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
        Err(cause) => return Err(FolderError::Io { path, cause }),
    }
    Ok(())
}
