//! How a peer knows the organiser's folder for what it is, and what the organiser's commands need of a peer's folder.

use std::net::SocketAddr;
use std::path::Path;

use swarmstep_trust::{Invitation, Revocation, SignedCharter};

use super::{Addresses, Dossier, FolderError, Survey};

/// The file that holds the organiser's secret key.
pub const KEY_FILE: &str = "organiser.key";
/// Where, in the organiser's folder, the first peer's is made.
pub const FIRST_PEER_FOLDER: &str = "first-peer";

/// Makes a folder from which a peer can start, although there is no swarm yet to give it the charter.
pub fn prepare_peer(folder: &Path, charter: &SignedCharter, invitation: &Invitation) -> Result<(), FolderError> {
    Survey::of(folder, invitation.run())?.occupy(charter, invitation).map(drop)
}

/// Where the peer of a folder last saw others.
pub fn known_addresses(folder: &Path) -> Vec<SocketAddr> {
    Addresses::of(folder).read()
}

/// The revocations that it has.
pub fn known_revocations(folder: &Path) -> Vec<Revocation> {
    Dossier::borrowed_from(folder).revocations()
}
