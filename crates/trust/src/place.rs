//! Where an invitation says that a peer is.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The most peers that one invitation or notice names.
pub const MAX_PLACES: usize = 16;
const MAX_HOST_BYTES: usize = 253;

/// A host name or an IP address, and a port: `peer.example.org:4001`, `192.0.2.1:4001` or `[2001:db8::1]:4001`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Place(String);

/// Why a text is not a [`Place`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum PlaceError {
    #[error("a peer's address is a host name or an IP address and a port, such as peer.example.org:4001")]
    Malformed,
    #[error("a peer can listen at this address, but nobody can dial it: give the machine's name or its own address")]
    Unspecified,
}

impl Place {
    /// As a resolver takes it.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The address, if no name has to be looked up.
    pub fn address(&self) -> Option<SocketAddr> {
        self.0.parse().ok()
    }
}

impl From<SocketAddr> for Place {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl TryFrom<String> for Place {
    type Error = PlaceError;

    fn try_from(text: String) -> Result<Self, PlaceError> {
        let (host, port) = text.rsplit_once(':').ok_or(PlaceError::Malformed)?;
        let is_name = (1..=MAX_HOST_BYTES).contains(&host.len())
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        let is_port = port.len() <= 5 && port.parse::<u16>().is_ok_and(|port| port != 0);
        (is_port && (is_name || text.parse::<SocketAddr>().is_ok())).then_some(Self(text)).ok_or(PlaceError::Malformed)
    }
}

impl FromStr for Place {
    type Err = PlaceError;

    fn from_str(text: &str) -> Result<Self, PlaceError> {
        let place = Self::try_from(text.to_owned())?;
        let is_unspecified = place.address().is_some_and(|address| address.ip().is_unspecified());
        if is_unspecified { Err(PlaceError::Unspecified) } else { Ok(place) }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
