//! Keeping other peers out of a folder. The operating system lets go of a lock when its process dies, however it dies.

use std::fs::{File, OpenOptions, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use super::error::FolderError;

const LOCK_FILE: &str = "lock";

/// The folder is this peer's until this is dropped.
pub(crate) struct Lock {
    pub(super) _file: Locked,
    path: PathBuf,
    /// Users delete lock files, so the folder itself is locked too where that can be done.
    folder: Mutex<Option<Locked>>,
}

pub(super) struct Locked(pub(super) File);

impl Drop for Locked {
    /// Closing the file is not enough: a child process has a copy of it from its fork until its exec.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub(super) fn lock(folder: &Path, create: bool) -> Result<Lock, FolderError> {
    let (whole, path) = (lock_folder(folder)?, folder.join(LOCK_FILE));
    let file = OpenOptions::new().write(true).create(create).truncate(false).open(&path);
    let file = file.map_err(FolderError::at(&path))?;
    match file.try_lock() {
        Ok(()) => Ok(Lock { _file: Locked(file), path: folder.into(), folder: Mutex::new(whole) }),
        Err(TryLockError::WouldBlock) => Err(FolderError::InUse(folder.into())),
        Err(TryLockError::Error(cause)) => Err(FolderError::Io { path, cause }),
    }
}

/// `None` where a folder cannot be locked: on some network mounts, and on Windows.
fn lock_folder(path: &Path) -> Result<Option<Locked>, FolderError> {
    let Ok(folder) = File::open(path) else { return Ok(None) };
    match folder.try_lock() {
        Ok(()) => Ok(Some(Locked(folder))),
        Err(TryLockError::WouldBlock) => Err(FolderError::InUse(path.into())),
        Err(TryLockError::Error(_)) => Ok(None),
    }
}

/// Whether no peer runs in this very folder. It holds a free lock for a moment, so a peer that starts just then is refused.
pub fn is_idle(folder: &Path) -> bool {
    let is_held = |file| matches!(Locked(file).0.try_lock_shared(), Err(TryLockError::WouldBlock));
    let has_file = match File::open(folder.join(LOCK_FILE)) {
        Ok(file) => !is_linked_into(&file, folder) && is_held(file),
        Err(error) => error.kind() != std::io::ErrorKind::NotFound,
    };
    !has_file && !File::open(folder).is_ok_and(is_held)
}

/// A copy by hard links shares the lock file with its original, and is younger than that file.
#[cfg(unix)]
fn is_linked_into(file: &File, folder: &Path) -> bool {
    let (Ok(file), Ok(folder)) = (file.metadata(), folder.metadata()) else { return false };
    std::os::unix::fs::MetadataExt::nlink(&file) > 1 && file.created().ok() < folder.created().ok()
}

#[cfg(not(unix))]
fn is_linked_into(_: &File, _: &Path) -> bool {
    false
}

impl Lock {
    /// A peer writes by path. So if its folder has been replaced, it locks the new one, and fails while another peer has that.
    pub(crate) fn renew(&self) -> Result<(), FolderError> {
        let mut folder = self.folder.lock().unwrap_or_else(PoisonError::into_inner);
        if folder.as_ref().is_some_and(|folder| is_replaced(&folder.0, &self.path))
            && let Some(new) = lock_folder(&self.path)?
        {
            *folder = Some(new);
        }
        Ok(())
    }
}

#[cfg(unix)]
fn is_replaced(open: &File, path: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;
    let [open, named] = [open.metadata(), path.metadata()].map(|it| it.ok().map(|it| (it.dev(), it.ino())));
    open != named
}

#[cfg(not(unix))]
fn is_replaced(_: &File, _: &Path) -> bool {
    false
}
