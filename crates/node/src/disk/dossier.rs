//! What a peer has learnt about other members: revocations, and whose peers are whose. The swarm can tell it all again,
//! so damage is skipped.

use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmstep_trust::{Pass, Revocation};
use tracing::warn;

use super::error::FolderError;
use super::file;

pub(crate) struct Dossier {
    revocations: PathBuf,
    passes: PathBuf,
    is_own: bool,
}

impl Dossier {
    pub(crate) fn of(folder: &Path) -> Self {
        Self { revocations: folder.join("revocations"), passes: folder.join("passes"), is_own: true }
    }

    /// For one who does not hold the folder's lock: writes are dropped, lest they undo those of its peer.
    pub(crate) fn borrowed_from(folder: &Path) -> Self {
        Self { is_own: false, ..Self::of(folder) }
    }

    pub(crate) fn revocations(&self) -> Vec<Revocation> {
        read(&self.revocations)
    }

    /// The same, but a file that cannot be read just now is an error. It may have the only copy of a revocation.
    pub(crate) fn try_revocations(&self) -> Result<Vec<Revocation>, FolderError> {
        try_read(&self.revocations)
    }

    pub(crate) fn passes(&self) -> Vec<Pass> {
        read(&self.passes)
    }

    pub(crate) fn write_revocations(&self, revocations: &[Revocation]) -> Result<(), FolderError> {
        self.write(&self.revocations, &revocations)
    }

    pub(crate) fn write_passes(&self, passes: &[Pass]) -> Result<(), FolderError> {
        self.write(&self.passes, &passes)
    }

    fn write(&self, path: &Path, value: &impl Serialize) -> Result<(), FolderError> {
        if self.is_own { file::write(path, &file::checksummed(value)) } else { Ok(()) }
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Vec<T> {
    try_read(path).unwrap_or_else(|_| skip(path))
}

fn try_read<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>, FolderError> {
    Ok(file::read(path)?.map_or(Vec::new(), |bytes| file::verified(&bytes).unwrap_or_else(|| skip(path))))
}

fn skip<T>(path: &Path) -> Vec<T> {
    warn!("{} cannot be read; other peers will supply what it held", path.display());
    Vec::new()
}
