//! How far an address carries.

use std::net::{IpAddr, Ipv4Addr};

/// From where an address can be dialled. One that works in the same room means nothing to a swarm that spans the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Loopback.
    Machine,
    /// A home's network, or a provider's behind its own NAT.
    Site,
    /// Anywhere.
    World,
}

impl Scope {
    /// The scope of `ip`.
    pub fn of(ip: IpAddr) -> Self {
        match ip {
            _ if ip.is_loopback() || ip.is_unspecified() => Self::Machine,
            IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() || is_carrier_grade(ip) => Self::Site,
            IpAddr::V6(ip) if ip.is_unique_local() || ip.is_unicast_link_local() => Self::Site,
            _ => Self::World,
        }
    }
}

/// 100.64.0.0/10, which RFC 6598 sets aside for providers' NATs.
fn is_carrier_grade(ip: Ipv4Addr) -> bool {
    matches!(ip.octets(), [100, 64..128, ..])
}
