//! The note that a peer has seen its run closed for good. The others have left, so nobody could tell it again.

use std::path::Path;

use super::Jotting;

pub(super) const FILE: &str = "run-closed";

/// Whether the peer of `folder` has seen the run closed, and was needed no longer.
pub fn is_run_closed(folder: &Path) -> bool {
    Jotting::new(folder, FILE).read() == Some(true)
}

pub(crate) fn note(folder: &Path) {
    Jotting::new(folder, FILE).write(&true);
}
