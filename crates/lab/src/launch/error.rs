//! What can keep a real run from its end.

use std::io;
use std::path::PathBuf;

use super::capacity::Shortage;
use super::port::PortError;
use crate::folder::FolderError;
use crate::link::TooManyCuts;
use crate::scenario::{Attack, Deed};

/// Why a run was not played to its end. The first four come before anything is changed.
#[derive(Debug, thiserror::Error)]
pub enum LaunchError {
    /// The machine is too small.
    #[error(transparent)]
    Shortage(#[from] Shortage),
    /// The host is not one of the run's, or not in the same run as before.
    #[error(transparent)]
    Share(#[from] ShareError),
    /// The port is taken.
    #[error(transparent)]
    Port(#[from] PortError),
    /// The folder is taken.
    #[error(transparent)]
    Folder(#[from] FolderError),
    /// A peer's folder could not be made.
    #[error(transparent)]
    Enrolling(#[from] swarmstep_node::disk::FolderError),
    /// The scenario asks more of the links than they can do.
    #[error(transparent)]
    Partitions(#[from] TooManyCuts),
    /// The kernel's links stay as they were built.
    #[error("`{0}` can only be played on emulated links")]
    NeedsEmulation(Deed),
    /// The lab's DHT is on one machine's loopback.
    #[error("`rendezvous` can only be played on one host's emulated links, or in the simulator")]
    NoRendezvous,
    /// The lab cannot do this to a real process.
    #[error("`{0}` can only be played in the simulator: use `swarmstep lab sim`")]
    NeedsSimulator(Deed),
    /// A real process runs the volunteers' own code, which has no lies in it.
    #[error("real processes can attack only by `noise` and `flip`: play `{0}` with `swarmstep lab sim`")]
    AttackNeedsSimulator(Attack),
    /// The stand-in only computes gradients.
    #[error("the stand-in takes no local steps: play this scenario with `lab sim`")]
    LocalSteps,
    /// Ctrl-C, or SIGTERM.
    #[error("interrupted; every peer is stopped, and the record so far is in {}", .0.display())]
    Interrupted(PathBuf),
    /// The operating system refused something.
    #[error("the run failed: {0}")]
    Io(#[from] io::Error),
}

/// Why a host cannot take its share.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ShareError {
    #[error("there is no place {0} among these hosts; the first is 0")]
    NoSuchPlace(usize),
    #[error("cannot find an IPv4 address for host {0}")]
    UnknownHost(String),
    #[error("there are too few ports from {0} on to give each enrolled peer one")]
    TooFewPorts(u16),
    #[error("{} has the same start time, but another scenario, list of hosts, lead or place", .0.display())]
    OtherTerms(PathBuf),
    #[error("this host has played its share to the end already")]
    Played,
}
