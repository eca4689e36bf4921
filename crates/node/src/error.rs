//! Why a node does not start, or does not go on.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use bytesize::ByteSize;
use swarmstep_protocol::Epoch;
use swarmstep_tensor::ModelError;
use swarmstep_trust::door::Pace;
use swarmstep_trust::{Name, Place, TextError};

use crate::caps::MonthlyCap;
use crate::disk::FIRST_PEER_FOLDER;
use crate::disk::FolderError;

/// Why a peer cannot be part of the swarm. Each message is one line that tells the user what to do.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum JoinError {
    #[error("no invitation was given, and {0} holds none: ask the run's organiser for one")]
    NoInvitation(PathBuf),
    #[error("{0} is the organiser's folder, and this takes a peer's: name one such as {peer}", peer = .0.join(FIRST_PEER_FOLDER).display())]
    OrganisersFolder(PathBuf),
    #[error(transparent)]
    Unreadable(#[from] TextError),
    #[error("the invitation is for another run than the charter: ask the organiser for an invitation to this one")]
    AnotherCharter,
    #[error(
        "no peer of the swarm answers (tried: {}): check this machine's connection and firewall, or ask the \
         organiser for an invitation that names peers who are online, or any volunteer whose peer can be dialled for \
         its address, to give with --peer (`peers` in Python)",
        listed(.0)
    )]
    NoRoute(Vec<Place>),
    #[error("the peers that answer are not in the run that this invitation is for: ask the organiser for a new one")]
    WrongInvitation,
    #[error("this invitation counts from epoch {from}, and the run is at epoch {}: {}", .pace.epoch, come_back(*.from, *.pace))]
    Early { from: Epoch, pace: Pace },
    /// Only ever on the organiser's signature.
    #[error("the organiser has revoked {0}'s invitation: ask for a new one if you think that this is a mistake")]
    Revoked(Name),
    #[error(
        "the swarm speaks version {theirs} of the protocol, and this program version {ours}: install {} swarmstep, \
         the one that the organiser uses, and start it on the same folder",
        if .theirs > .ours { "a newer" } else { "an older" }
    )]
    Version { ours: u32, theirs: u32 },
    /// Only ever on the signature of this peer's own key.
    #[error(
        "another copy of this peer's folder is running already: give this machine a new folder, with the same invitation"
    )]
    Copy,
}

fn listed(places: &[Place]) -> String {
    if places.is_empty() {
        "none is named".into()
    } else {
        places.iter().map(Place::as_str).collect::<Vec<_>>().join(", ")
    }
}

/// Why a node did not start. Each message is one line for the user.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum StartError {
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Join(#[from] JoinError),
    #[error("cannot listen at {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("the run's model cannot be trained: {0}")]
    Model(ModelError),
    #[error("this run has local steps, and this trainer only computes gradients")]
    LocalSteps,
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
    /// It has left in good order.
    #[error(transparent)]
    Join(#[from] JoinError),
    #[error("the peer's {0} thread panicked")]
    Panicked(&'static str),
    #[error("the peer's {0} thread has stopped keeping up with its work")]
    Backlog(&'static str),
    #[error("what the peer had moved to its disk cannot be read back ({0}): start it again")]
    Unreadable(io::ErrorKind),
    #[error(transparent)]
    MonthlyCap(#[from] MonthlyCap),
    #[error(
        "this peer cannot write down how much it has moved, so its monthly cap would not hold: free some space on its \
         folder's disk, or check it, and start it again"
    )]
    Uncounted,
    #[error(transparent)]
    LinkTooSlow(#[from] SlowLink),
}

/// The link cannot keep up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this link is too slow to keep up with the run: it has downloaded at most {}/s, and an update every epoch takes \
     {}/s. Pause other downloads, or join from a faster link",
    ByteSize(*bytes_per_s).display().si(),
    ByteSize(*needed_bytes_per_s).display().si()
)]
pub struct SlowLink {
    /// The best that it did.
    pub bytes_per_s: u64,
    /// The least that would do.
    pub needed_bytes_per_s: u64,
}

fn come_back(from: Epoch, pace: Pace) -> String {
    let Some(epoch_time) = pace.epoch_time else { return "start again when it has got there".into() };
    let minutes = (from.0.saturating_sub(pace.epoch.0) as f64 * epoch_time.as_secs_f64() / 60.0).ceil();
    let wait = match minutes {
        ..=1.0 => "a minute".into(),
        ..=120.0 => format!("{minutes} minutes"),
        ..=2880.0 => format!("{:.0} hours", minutes / 60.0),
        _ => format!("{:.0} days", minutes / 1440.0),
    };
    format!("at its present pace, start again in about {wait}")
}
