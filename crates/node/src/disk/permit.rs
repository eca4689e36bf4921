//! A user's word that a folder is the newest of its peer's. It is good for one life, and no snapshot of a disk has it.
//!
//! For a peer that has yet to start, the folder names a token in the machine's memory, which the start uses up. A peer
//! that is running takes only a file that has appeared since its start.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use super::error::FolderError;
use super::file;

/// The name of the token.
pub(super) const PERMIT_FILE: &str = "claimed";
pub(super) const OFFER_FILE: &str = "claimed.now";
/// A running peer is given this long to take an offer.
const OFFER_PATIENCE: Duration = Duration::from_secs(10);

/// Gives the word for the folder's next start. False if this machine has no memory in which to keep it.
pub(super) fn grant(folder: &Path) -> Result<bool, FolderError> {
    take(folder);
    let number: u64 = rand::random();
    file::write(&folder.join(PERMIT_FILE), number.to_string().as_bytes())?;
    Ok(token::make(number))
}

/// At a start: whether the folder had a permit, which is now gone for good.
pub(super) fn take(folder: &Path) -> bool {
    take_offer(folder);
    let path = folder.join(PERMIT_FILE);
    let Ok(text) = fs::read_to_string(&path) else { return false };
    let _ = fs::remove_file(path);
    text.parse().is_ok_and(token::use_up)
}

/// Gives the word to the folder's running peer. False if that has not taken it.
pub(super) fn offer(folder: &Path) -> Result<bool, FolderError> {
    let (path, began) = (folder.join(OFFER_FILE), Instant::now());
    file::write(&path, &[])?;
    while path.exists() && began.elapsed() < OFFER_PATIENCE {
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(!take_offer(folder))
}

/// Whether there was an offer, which is now gone.
pub(crate) fn take_offer(folder: &Path) -> bool {
    fs::remove_file(folder.join(OFFER_FILE)).is_ok()
}

/// An empty object of shared memory, which lasts until the machine restarts.
#[cfg(unix)]
mod token {
    use rustix::shm;

    fn name(number: u64) -> String {
        format!("/swarmstep-{number:x}")
    }

    pub fn make(number: u64) -> bool {
        let flags = shm::OFlags::CREATE | shm::OFlags::EXCL | shm::OFlags::RDWR;
        shm::open(name(number), flags, shm::Mode::RUSR | shm::Mode::WUSR).is_ok()
    }

    pub fn use_up(number: u64) -> bool {
        shm::unlink(name(number)).is_ok()
    }
}

/// Windows keeps no shared memory once its maker has ended.
#[cfg(not(unix))]
mod token {
    pub fn make(_: u64) -> bool {
        false
    }

    pub fn use_up(_: u64) -> bool {
        false
    }
}
