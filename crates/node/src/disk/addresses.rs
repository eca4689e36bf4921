//! The addresses at which the swarm was last seen, one to a line, and the port at which it last saw this peer. They
//! are only hints, so damage is skipped.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use super::error::FolderError;
use super::file;

pub(crate) struct Addresses(PathBuf);

impl Addresses {
    pub(crate) fn of(folder: &Path) -> Self {
        Self(folder.join("addresses"))
    }

    fn port_file(&self) -> PathBuf {
        self.0.with_file_name("port")
    }

    pub(crate) fn port(&self) -> Option<u16> {
        std::fs::read_to_string(self.port_file()).ok()?.trim().parse().ok()
    }

    /// A peer that comes back on another port is lost to all who remember it, and to a router that forwards to it.
    pub(crate) fn keep_port(&self, port: u16) {
        if self.port() != Some(port)
            && let Err(error) = file::write(&self.port_file(), format!("{port}\n").as_bytes())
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
