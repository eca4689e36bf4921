//! Whether the disk has room for a state. A peer marks, and so tells, no epoch that it could not store.
//!
//! The mark itself is overwritten in place, which even a full disk allows. Peers whose disks are all full would otherwise
//! go on telling epochs that are on none of them.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fs4::FileExt;

use super::error::FolderError;
use super::file;
use super::states::{STATES_FOLDER, state_files};
use super::updates::UPDATES_FOLDER;

pub(crate) struct Room {
    folder: PathBuf,
    state_bytes: u64,
    /// Whether a write has failed, and no room has been found since.
    is_doubted: AtomicBool,
    /// Whether the last try for room ran into a quota, which the free space does not show.
    is_over_quota: AtomicBool,
}

impl Room {
    pub(crate) fn new(folder: &Path, state_bytes: u64) -> Self {
        Self { folder: folder.into(), state_bytes, is_doubted: false.into(), is_over_quota: false.into() }
    }

    /// Takes the news that a state or an update could not be written.
    pub(crate) fn doubt(&self) {
        self.is_doubted.store(true, Relaxed);
    }

    /// See [`Event::Capacity`](swarmstep_protocol::Event::Capacity). No state may be written or deleted meanwhile.
    pub(crate) fn capacity(&self) -> Option<u64> {
        let sizes = state_files(&self.folder).ok()?.into_iter().map(|path| Some(path.metadata().ok()?.len()));
        let taken: u64 = sizes.sum::<Option<u64>>()?;
        if self.is_over_quota.load(Relaxed) {
            return Some(taken);
        }
        let stats = fs4::statvfs(self.folder.join(STATES_FOLDER)).ok().filter(|stats| stats.total_space() > 0)?;
        Some(stats.available_space().saturating_add(taken))
    }

    /// Fails if a state would not fit, or if writes still fail. A file system that does not say is taken to have room.
    pub(crate) fn check(&self) -> Result<(), FolderError> {
        self.check_by(try_writing)
    }

    fn check_by(&self, try_writing: impl Fn(&Path, u64) -> io::Result<()>) -> Result<(), FolderError> {
        let is_short = |stats: fs4::FsStats| stats.total_space() > 0 && stats.available_space() < self.state_bytes;
        if fs4::statvfs(&self.folder).is_ok_and(is_short) {
            return Err(FolderError::at(&self.folder)(ErrorKind::StorageFull.into()));
        }
        // A quota or a failing disk shows only in a write. That takes the room from others for a moment, so it is not routine.
        if self.is_doubted.swap(false, Relaxed) {
            for (name, bytes) in [(STATES_FOLDER, self.state_bytes), (UPDATES_FOLDER, 1)] {
                let folder = self.folder.join(name);
                let tried = try_writing(&folder, bytes);
                self.is_over_quota
                    .store(tried.as_ref().is_err_and(|it| it.kind() == ErrorKind::QuotaExceeded), Relaxed);
                tried.map_err(FolderError::at(&folder)).inspect_err(|_| self.doubt())?;
            }
        }
        Ok(())
    }
}

/// Claims room in `folder` for a file that has no name, and writes and syncs its first byte.
fn try_writing(folder: &Path, bytes: u64) -> io::Result<()> {
    file::restore_folder(folder)?;
    let mut file = tempfile::tempfile_in(folder)?;
    // Not every file system can be asked for room ahead.
    if let Err(error) = file.allocate(bytes)
        && matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
    {
        return Err(error);
    }
    file.write_all(&[0])?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_over_its_quota_has_no_room_for_further_states_until_a_write_works() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join(STATES_FOLDER)).unwrap();
        let room = Room::new(folder.path(), 1000);
        room.doubt();
        assert!(room.check_by(|_, _| Err(ErrorKind::QuotaExceeded.into())).is_err());
        assert_eq!(room.capacity(), Some(0));
        // Any other failure must not cost a holder its older checkpoints.
        assert!(room.check_by(|_, _| Err(ErrorKind::Other.into())).is_err());
        assert!(room.capacity() > Some(1000));
        assert!(room.check_by(|_, _| Err(ErrorKind::QuotaExceeded.into())).is_err());
        assert!(room.check().is_ok() && room.capacity() > Some(1000));
    }
}
