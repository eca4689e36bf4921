//! Reserves the port that all of a lab's peers listen on, each at its own address.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// Below the ports that Linux gives to outgoing connections, so that none can take a peer's while it is away.
const CANDIDATES: Range<u16> = 21000..22000;

/// Why there is no port.
#[derive(Debug, thiserror::Error)]
pub enum PortError {
    /// The one that was asked for is taken, or not allowed.
    #[error("cannot use port {0}: {1}")]
    Unusable(u16, io::Error),
    /// Every one that was tried is taken.
    #[error("every port from {} to {} is in use; name another with --port", CANDIDATES.start, CANDIDATES.end - 1)]
    NoneFree,
}

/// Labs use the same addresses and differ by port. Each holds its port on 127.0.0.1, where no peer lives, so that
/// the next lab passes it over.
pub(super) struct Port {
    pub number: u16,
    _held: TcpListener,
}

impl Port {
    pub(super) fn reserve(wanted: Option<u16>) -> Result<Self, PortError> {
        match wanted {
            Some(number) => Self::hold(number).map_err(|error| PortError::Unusable(number, error)),
            None => CANDIDATES.into_iter().find_map(|number| Self::hold(number).ok()).ok_or(PortError::NoneFree),
        }
    }

    fn hold(number: u16) -> io::Result<Self> {
        // The peers of a lab that was killed listen for a moment longer, each at its own address.
        drop(TcpListener::bind((Ipv4Addr::UNSPECIFIED, number))?);
        let held = TcpListener::bind((Ipv4Addr::LOCALHOST, number))?;
        Ok(Self { number: held.local_addr()?.port(), _held: held })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_not_free_while_a_killed_labs_peer_listens_on_it() {
        let peer = TcpListener::bind((Ipv4Addr::new(127, 0, 0, 2), 0)).unwrap();
        assert!(Port::hold(peer.local_addr().unwrap().port()).is_err());
    }
}
