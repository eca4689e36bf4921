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

/// How much a try for room writes at a time.
const BLOCK_BYTES: usize = 1 << 16;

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

/// Claims room in `folder` for a file that has no name, and writes and syncs that file.
fn try_writing(folder: &Path, bytes: u64) -> io::Result<()> {
    file::restore_folder(folder)?;
    let mut file = tempfile::tempfile_in(folder)?;
    let allocated = file.allocate(bytes);
    take_room(&mut file, bytes, allocated)?;
    file.sync_data()
}

/// Writes one byte if the room was `allocated`, and all of them if the file system cannot be asked for room ahead.
fn take_room(file: &mut impl Write, bytes: u64, allocated: io::Result<()>) -> io::Result<()> {
    match allocated.as_ref().map_err(io::Error::kind) {
        Ok(()) => file.write_all(&[0]),
        Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge) => allocated,
        Err(_) => {
            let mut block = vec![0; BLOCK_BYTES];
            (0..bytes).step_by(BLOCK_BYTES).try_for_each(|written| {
                // Zeros would take no room where files are compressed.
                rand::fill(&mut block[..]);
                file.write_all(&block[..(bytes - written).min(BLOCK_BYTES as u64) as usize])
            })
        }
    }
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

    #[test]
    fn a_file_system_that_cannot_be_asked_for_room_has_it_only_if_that_many_bytes_can_be_written() {
        let fits = |room, allocated| take_room(&mut &mut vec![0; room][..], 100_000, allocated).is_ok();
        assert_eq!([99_999, 100_000].map(|room| fits(room, Err(ErrorKind::Unsupported.into()))), [false, true]);
        assert!(fits(1, Ok(())) && !fits(100_000, Err(ErrorKind::QuotaExceeded.into())));
    }
}
