//! What a peer has learnt about other members: revocations, and whose peers are whose. The swarm can tell it all again,
//! so damage is skipped.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use swarmstep_trust::{Pass, Revocation};
use tracing::warn;

use super::error::FolderError;
use super::file;

pub(crate) struct Dossier {
    revocations: PathBuf,
    passes: PathBuf,
}

impl Dossier {
    pub(crate) fn of(folder: &Path) -> Self {
        Self { revocations: folder.join("revocations"), passes: folder.join("passes") }
    }

    pub(crate) fn revocations(&self) -> Vec<Revocation> {
        read(&self.revocations)
    }

    pub(crate) fn passes(&self) -> Vec<Pass> {
        read(&self.passes)
    }

    pub(crate) fn write_revocations(&self, revocations: &[Revocation]) -> Result<(), FolderError> {
        file::write(&self.revocations, &file::checksummed(&revocations))
    }

    pub(crate) fn write_passes(&self, passes: &[Pass]) -> Result<(), FolderError> {
        file::write(&self.passes, &file::checksummed(&passes))
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Vec<T> {
    let whole = |bytes: Vec<u8>| file::verified(&bytes).ok_or_else(|| FolderError::Damaged(path.into()));
    file::read(path).and_then(|bytes| bytes.map_or(Ok(Vec::new()), whole)).unwrap_or_else(|_| {
        warn!("{} cannot be read; other peers will supply what it held", path.display());
        Vec::new()
    })
}
