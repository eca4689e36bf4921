//! A user's word that a folder is the newest of its peer's. It is good for one start, so that no later snapshot has it.

use std::fs;
use std::path::Path;

use super::error::FolderError;
use super::file;

const PERMIT_FILE: &str = "claimed";
const TEXT: &str = "No later copy of this folder has run. Its peer deletes this file as it starts.\n";

pub(super) fn grant(folder: &Path) -> Result<(), FolderError> {
    file::write(&folder.join(PERMIT_FILE), TEXT.as_bytes())
}

/// Whether the folder had a permit, which is now gone for good.
pub(super) fn take(folder: &Path) -> bool {
    let path = folder.join(PERMIT_FILE);
    fs::remove_file(&path).and_then(|()| file::sync_name(&path)).is_ok()
}
