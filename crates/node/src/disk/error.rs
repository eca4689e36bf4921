//! What can be wrong with a folder.

use std::io;
use std::path::{Path, PathBuf};

use swarmstep_tensor::Hash;

/// Why a folder, or a file in it, cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum FolderError {
    #[error("the folder {0} is in use by another peer: give this one its own, with --dir DIR or in Python folder=DIR")]
    InUse(PathBuf),
    /// See [`vouch`](super::vouch).
    #[error("this machine cannot keep a claim until the next start: start the peer in {}, and claim it again while it runs", .0.display())]
    NoMemoryForClaim(PathBuf),
    #[error("the folder {folder} belongs to another run ({name}, {run:.8}): give this run a folder of its own")]
    AnotherRun { folder: PathBuf, name: String, run: Hash },
    #[error("{0} is there already, and would be written over: move it, or name a new or empty folder")]
    Foreign(PathBuf),
    #[error("{0} is an invitation to another run, whose folder this is: give this run a folder of its own")]
    AnotherRunsInvitation(PathBuf),
    #[error(
        "{folder} is the folder of \"{name}\", whose credit would pass to this invitation: give each volunteer a folder of \
         their own, with --dir, or `folder=` in Python"
    )]
    AnothersFolder { folder: PathBuf, name: String },
    #[error(
        "the folder {0} was made by another version of swarmstep, whose files this one cannot read. Nothing in it has \
         been changed: go on with that version, or export the model with it and begin a new run from those weights"
    )]
    AnotherVersion(PathBuf),
    #[error(
        "the folder {0} was made by another version of swarmstep, whose runs this one cannot join. Nothing in it has \
         been changed. Take the state out of a peer's folder with `swarmstep export state.safetensors --dir FOLDER \
         --offline --optimizer`, and give that file to `swarmstep init` as `weights`: the new run goes on at its epoch"
    )]
    OldFormat(PathBuf),
    #[error("{0} is damaged: restore it, or use a new folder")]
    Damaged(PathBuf),
    #[error("both copies of the epoch mark in {0} are damaged: use a new folder")]
    MarkLost(PathBuf),
    #[error("cannot use {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
}

impl FolderError {
    /// For `map_err`: says which file an error is about.
    pub(super) fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { path: path.into(), cause }
    }
}
