//! What a peer tells an invited caller of where else to find the swarm.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use serde::{Deserialize, Serialize};
use swarmstep_protocol::Scope;
use swarmstep_trust::MAX_PLACES;

/// Nothing in it is proved.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    /// For how long its maker has been running.
    pub up_seconds: u32,
    /// Where its maker and the peers that it is connected with say that they can be dialled: volunteers in turn, and
    /// the oldest connection first.
    pub addresses: Vec<SocketAddr>,
}

impl Directory {
    /// Stands first for a maker that announces no address, so that another's is not taken for its own.
    pub(crate) const NO_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));

    /// Those that are of use to somebody who knows its maker at `maker`. A far peer cannot aim anybody at their own network.
    pub(crate) fn addresses_from(self, maker: SocketAddr) -> impl Iterator<Item = SocketAddr> {
        let is_usable = move |it: &SocketAddr| {
            it.port() != 0 && !it.ip().is_unspecified() && Scope::of(it.ip()) >= Scope::of(maker.ip())
        };
        self.addresses.into_iter().filter(is_usable).take(MAX_PLACES)
    }
}
