//! The addresses at which the swarm was last seen, one to a line, and the port at which it last saw this peer. They
//! are only hints, so damage is skipped.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use super::error::FolderError;
use super::file;

const USUAL_PORT: &str = "port";
const SPARE_PORT: &str = "spare-port";

pub(crate) struct Addresses(PathBuf);

impl Addresses {
    pub(crate) fn of(folder: &Path) -> Self {
        Self(folder.join("addresses"))
    }

    fn port_in(&self, file: &str) -> Option<u16> {
        std::fs::read_to_string(self.0.with_file_name(file)).ok()?.trim().parse().ok()
    }

    /// The usual port, and then the one that it had when that was taken.
    pub(crate) fn ports(&self) -> Vec<u16> {
        let Some(usual) = self.port_in(USUAL_PORT) else { return Vec::new() };
        [usual].into_iter().chain(self.port_in(SPARE_PORT)).collect()
    }

    /// A peer that comes back on another port is lost to all who remember it, and to a router that forwards to it. So
    /// only one that the user has chosen replaces the usual one.
    pub(crate) fn keep_port(&self, port: u16, is_chosen: bool) {
        let is_usual = is_chosen || self.port_in(USUAL_PORT).is_none_or(|usual| usual == port);
        let name = if is_usual { USUAL_PORT } else { SPARE_PORT };
        if self.port_in(name) != Some(port)
            && let Err(error) = file::write(&self.0.with_file_name(name), format!("{port}\n").as_bytes())
        {
            tracing::warn!("cannot note this peer's port: {error}");
        }
    }

    pub(crate) fn read(&self) -> Vec<SocketAddr> {
        let bytes = std::fs::read(&self.0).unwrap_or_default();
        String::from_utf8_lossy(&bytes).lines().filter_map(|line| line.parse().ok()).collect()
    }

    pub(crate) fn write(&self, addresses: &[SocketAddr]) -> Result<(), FolderError> {
        file::write(&self.0, addresses.iter().map(|address| format!("{address}\n")).collect::<String>().as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_chosen_port_replaces_the_usual_one() {
        let folder = tempfile::tempdir().unwrap();
        let addresses = Addresses::of(folder.path());
        addresses.keep_port(4001, false);
        addresses.keep_port(36639, false);
        assert_eq!(addresses.ports(), [4001, 36639]);
        addresses.keep_port(5001, true);
        assert_eq!(addresses.ports()[0], 5001);
    }
}
