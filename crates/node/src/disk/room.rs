//! Whether the disk has room for a state. A peer marks, and so tells, no epoch that it could not store.
//!
//! The mark itself is overwritten in place, which even a full disk allows. Peers whose disks are all full would otherwise
//! go on telling epochs that are on none of them.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fs4::FileExt;

use super::error::FolderError;

pub(crate) struct Room {
    folder: PathBuf,
    state_bytes: u64,
    /// Whether a write has failed, and no room has been found since.
    is_doubted: AtomicBool,
}

impl Room {
    pub(crate) fn new(folder: &Path, state_bytes: u64) -> Self {
        Self { folder: folder.into(), state_bytes, is_doubted: false.into() }
    }

    /// Takes the news that a state or an update could not be written.
    pub(crate) fn doubt(&self) {
        self.is_doubted.store(true, Relaxed);
    }

    /// Fails if a state would not fit. A file system that does not say is taken to have room.
    pub(crate) fn check(&self) -> Result<(), FolderError> {
        let is_short = |stats: fs4::FsStats| stats.total_space() > 0 && stats.available_space() < self.state_bytes;
        if fs4::statvfs(&self.folder).is_ok_and(is_short) {
            return Err(FolderError::at(&self.folder)(ErrorKind::StorageFull.into()));
        }
        // A quota shows only when the room is asked for. That takes it from other writes for a moment, so it is not routine.
        if self.is_doubted.swap(false, Relaxed)
            && let Err(error) = tempfile::tempfile_in(&self.folder).and_then(|file| file.allocate(self.state_bytes))
            && matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        {
            self.doubt();
            return Err(FolderError::at(&self.folder)(error));
        }
        Ok(())
    }
}
