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
    while path.exists() && began.elapsed() < OFFER_PATIENCE {
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(!take_offer(folder))
}

/// Whether there was an offer, which is now gone.
pub(crate) fn take_offer(folder: &Path) -> bool {
    fs::remove_file(folder.join(OFFER_FILE)).is_ok()
}
