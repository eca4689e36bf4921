//! The high-water mark, in two copies.
//!
//! They are overwritten in place, one after the other. So a crash tears one at most, and a mark costs two syncs and
//! not four.

use std::path::{Path, PathBuf};

use swarmstep_protocol::Epoch;

use super::error::FolderError;
use super::file;

/// The two copies, in the order in which they are written.
pub const MARK_FILES: [&str; 2] = ["mark.0", "mark.1"];

pub(crate) struct Mark([PathBuf; 2]);

impl Mark {
    pub(super) fn of(folder: &Path) -> Self {
        Self(MARK_FILES.map(|name| folder.join(name)))
    }

    /// The higher of the intact copies; 0 only if there never was a mark. Either will do, since no epoch is told
    /// before both have it.
    pub(super) fn read(&self) -> Result<Epoch, FolderError> {
        let copies = self.0.each_ref().map(|path| file::read(path));
        let intact = copies.iter().flatten().flatten().filter_map(|bytes| file::verified(bytes));
        match (intact.map(u64::from_le_bytes).max(), copies) {
            (Some(epoch), _) => Ok(Epoch(epoch)),
            (None, [Err(error), _] | [_, Err(error)]) => Err(error),
            (None, [Ok(None), Ok(None)]) => Ok(Epoch(0)),
            (None, _) => Err(FolderError::MarkLost(self.0[0].with_file_name(""))),
        }
    }

    /// Makes both copies exist and say `epoch`.
    pub(super) fn repair(&self, epoch: Epoch) -> Result<(), FolderError> {
        let bytes = encode(epoch);
        for path in &self.0 {
            if file::read(path).ok().flatten().as_ref() != Some(&bytes) {
                file::overwrite(path, &bytes)?;
            }
        }
        Ok(())
    }

    pub(crate) fn write(&self, epoch: Epoch) -> Result<(), FolderError> {
        self.0.iter().try_for_each(|path| file::overwrite(path, &encode(epoch)))
    }
}

/// The mark of the peer in this folder, which may be running.
pub(crate) fn mark_of(folder: &Path) -> Option<Epoch> {
    Mark::of(folder).read().ok()
}

/// Always of one length, so that it can be overwritten.
fn encode(epoch: Epoch) -> Vec<u8> {
    file::checksummed(&epoch.0.to_le_bytes())
}
