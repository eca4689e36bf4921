//! The real place of a peer whose lab spans many hosts.

use std::net::{Ipv4Addr, SocketAddrV4};

/// Where a peer really is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Berth {
    /// Its host's address, and its own port there.
    pub address: SocketAddrV4,
    /// The longest real round trip at which its connections must keep up with their emulated rates.
    pub round_trip_ms: u16,
}

impl Berth {
    /// Never 0, since no peer has port 0.
    pub(super) fn pack(self) -> u64 {
        u64::from(self.address.ip().to_bits()) << 32
            | u64::from(self.address.port()) << 16
            | u64::from(self.round_trip_ms)
    }

    pub(super) fn unpack(bits: u64) -> Option<Self> {
        let address = SocketAddrV4::new(Ipv4Addr::from_bits((bits >> 32) as u32), (bits >> 16) as u16);
        (bits != 0).then_some(Self { address, round_trip_ms: bits as u16 })
    }
}
