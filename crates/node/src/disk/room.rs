//! Whether the disk has room for a state. A peer marks, and so tells, no epoch that it could not store.
//!
//! The mark itself is overwritten in place, which even a full disk allows. Peers whose disks are all full would otherwise
//! go on telling epochs that are on none of them.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use fs4::FileExt;
use swarmstep_protocol::Space;

use super::error::FolderError;
use super::seal_log::{OLDER_SEALS_FILE, SEALS_FILE};
use super::states::{STATES_FOLDER, state_files};
use super::updates::{UPDATES_FOLDER, update_files};
use super::votes::{HANDOVERS_FILE, VOTES_FILE};
use super::{file, first_weights};

/// How much a try for room writes at a time.
const BLOCK_BYTES: usize = 1 << 16;
/// No state or update takes the last so many bytes, which the next vote file needs.
const VOTE_BYTES: u64 = 1 << 16;
/// The peer's own files that take more room as it runs, beside the states and updates.
const GROWING_FILES: [&str; 6] =
    [SEALS_FILE, OLDER_SEALS_FILE, VOTES_FILE, HANDOVERS_FILE, "history", first_weights::FILE];

pub(crate) struct Room {
    folder: PathBuf,
    /// How much a state's file takes. Until one has been seen, its header is left out.
    state_bytes: AtomicU64,
    /// Whether a write has failed, and no room has been found since.
    is_doubted: AtomicBool,
    /// Whether the last try for room ran into a quota, which the free space does not show.
    is_over_quota: AtomicBool,
}

impl Room {
    pub(crate) fn new(folder: &Path, state_bytes: u64) -> Self {
        Self {
            folder: folder.into(),
            state_bytes: state_bytes.into(),
            is_doubted: false.into(),
            is_over_quota: false.into(),
        }
    }

    /// Takes the news that a state or an update could not be written.
    pub(crate) fn doubt(&self) {
        self.is_doubted.store(true, Relaxed);
    }

    /// See [`Event::Space`](swarmstep_protocol::Event::Space).
    pub(crate) fn space(&self) -> Option<Space> {
        let newest = state_files(&self.folder).unwrap_or_default().into_iter().rfind(|path| file::is_of_a_seal(path));
        if let Some(newest) = newest.and_then(|path| path.metadata().ok()) {
            self.state_bytes.fetch_max(newest.len(), Relaxed);
        }
        let is_over_quota = self.is_over_quota.load(Relaxed);
        let free_bytes = if is_over_quota { 0 } else { self.free_bytes(STATES_FOLDER)? };
        // These come after the free space, so that updates which are deleted meanwhile do not count twice.
        let updates = update_files(&self.folder).unwrap_or_default();
        let logs = GROWING_FILES.iter().map(|name| self.folder.join(name)).chain(updates);
        let log_bytes = logs.filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum();
        Some(Space { free_bytes, state_bytes: self.state_bytes.load(Relaxed), log_bytes, is_over_quota })
    }

    /// `None` if the file system does not say. The folder of that `name` may be a link to another disk, or be gone.
    fn free_bytes(&self, name: &str) -> Option<u64> {
        let stats = fs4::statvfs(self.folder.join(name)).or_else(|_| fs4::statvfs(&self.folder)).ok()?;
        (stats.total_space() > 0).then(|| stats.available_space().saturating_sub(VOTE_BYTES))
    }

    fn fits(&self, name: &str, bytes: u64) -> io::Result<()> {
        if self.free_bytes(name).is_some_and(|free| free < bytes) { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// Fails if a state would leave no room for a vote.
    pub(crate) fn fits_state(&self) -> io::Result<()> {
        self.fits(STATES_FOLDER, self.state_bytes.load(Relaxed))
    }

    /// The same for an update of so many bytes.
    pub(crate) fn fits_update(&self, bytes: u64) -> io::Result<()> {
        self.fits(UPDATES_FOLDER, bytes)
    }

    /// Fails if a state would not fit, or if writes still fail. A file system that does not say is taken to have room.
    pub(crate) fn check(&self) -> Result<(), FolderError> {
        self.check_by(try_writing)
    }

    fn check_by(&self, try_writing: impl Fn(&Path, u64) -> io::Result<()>) -> Result<(), FolderError> {
        self.fits_state().map_err(FolderError::at(&self.folder))?;
        // A quota or a failing disk shows only in a write. That takes the room from others for a moment, so it is not routine.
        if self.is_doubted.swap(false, Relaxed) {
            for (name, bytes) in [(STATES_FOLDER, self.state_bytes.load(Relaxed)), (UPDATES_FOLDER, 1)] {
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
        let free_bytes = || room.space().map(|space| space.free_bytes);
        room.doubt();
        assert!(room.check_by(|_, _| Err(ErrorKind::QuotaExceeded.into())).is_err());
        assert_eq!(free_bytes(), Some(0));
        // Any other failure must not cost a holder its older checkpoints.
        assert!(room.check_by(|_, _| Err(ErrorKind::Other.into())).is_err());
        assert!(free_bytes() > Some(1000));
        assert!(room.check_by(|_, _| Err(ErrorKind::QuotaExceeded.into())).is_err());
        assert!(room.check().is_ok() && free_bytes() > Some(1000));
    }

    #[test]
    fn a_file_system_that_cannot_be_asked_for_room_has_it_only_if_that_many_bytes_can_be_written() {
        let fits = |room, allocated| take_room(&mut &mut vec![0; room][..], 100_000, allocated).is_ok();
        assert_eq!([99_999, 100_000].map(|room| fits(room, Err(ErrorKind::Unsupported.into()))), [false, true]);
        assert!(fits(1, Ok(())) && !fits(100_000, Err(ErrorKind::QuotaExceeded.into())));
    }
}
