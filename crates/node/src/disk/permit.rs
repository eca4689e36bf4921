//! A user's word to a running peer that its folder is the newest. The peer takes only a file that has appeared since its
//! start, so no snapshot of a disk brings the word back.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use super::error::FolderError;
use super::file;

pub(super) const OFFER_FILE: &str = "claimed.now";
/// A running peer is given this long to take an offer.
const OFFER_PATIENCE: Duration = Duration::from_secs(10);

/// Gives the word to the folder's running peer. False if that has not taken it.
pub(super) fn offer(folder: &Path) -> Result<bool, FolderError> {
    let (path, began) = (folder.join(OFFER_FILE), Instant::now());
    file::write(&path, &[])?;
    while let Some(facts) = fs::metadata(&path).ok().filter(|_| began.elapsed() < OFFER_PATIENCE) {
        // The peer was starting, and could not tell this offer from an old one.
        if facts.len() > 0 {
            file::write(&path, &[])?;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(fs::remove_file(path).is_err())
}

/// For a peer that starts. If it removed the file, a `claim` that is under way would think its word taken.
pub(super) fn void_offer(folder: &Path) {
    let path = folder.join(OFFER_FILE);
    if path.exists() && fs::write(&path, "void").is_err() {
        let _ = fs::remove_file(path);
    }
}

/// Whether there was an offer, which is now gone.
pub(crate) fn take_offer(folder: &Path) -> bool {
    let path = folder.join(OFFER_FILE);
    fs::metadata(&path).is_ok_and(|facts| facts.len() == 0) && fs::remove_file(path).is_ok()
}
