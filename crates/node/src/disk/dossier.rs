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
    let whole = |bytes: Vec<u8>| file::verified(&bytes).ok_or_else(|| FolderError::Damaged(path.into()));
    file::read(path).and_then(|bytes| bytes.map_or(Ok(Vec::new()), whole)).unwrap_or_else(|_| {
        warn!("{} cannot be read; other peers will supply what it held", path.display());
        Vec::new()
    })
}
