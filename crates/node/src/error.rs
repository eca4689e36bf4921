//! Why a node does not start, or does not go on.

use std::io;
use std::net::SocketAddr;

use swarmstep_tensor::ModelError;

use crate::caps::MonthlyCap;
use crate::disk::FolderError;
use crate::status::SlowLink;

/// Why a node did not start. Each message is one line for the user.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum StartError {
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error("cannot listen at {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("the run's model cannot be trained: {0}")]
    Model(ModelError),
    #[error("the initial state is not the one that the run's charter names")]
    InitialState,
    #[error("cannot start the peer's threads: {0}")]
    Threads(io::Error),
    #[error(transparent)]
    MonthlyCap(#[from] MonthlyCap),
}

/// Why a node ended without having been asked to.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum StopError {
    #[error("the peer's {0} thread panicked")]
    Panicked(&'static str),
    #[error("the peer's {0} thread has stopped keeping up with its work")]
    Backlog(&'static str),
    #[error(transparent)]
    MonthlyCap(#[from] MonthlyCap),
    #[error(transparent)]
    LinkTooSlow(#[from] SlowLink),
}
