//! Peers behind one router. Many routers will not let a machine inside dial their own outside address, so a peer
//! that has a forwarded port must tell those in its house, and nobody else, where it is on the inside.
//!
//! They cannot know of each other, but somebody outside sees both calls come from one address, and passes the word.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use libp2p::swarm::ConnectionId;
use swarmstep_protocol::Scope;

use super::link::Link;

const MAX_SHORTCUTS: usize = 64;

/// The links to other peers that come from the same public IP address as `link`.
pub(super) fn of<'a>(
    links: &'a BTreeMap<ConnectionId, Link>,
    link: &'a Link,
) -> impl Iterator<Item = (ConnectionId, &'a Link)> {
    let ip = Some(link.remote.ip()).filter(|ip| Scope::of(*ip) == Scope::World);
    let shares = move |other: &Link| Some(other.remote.ip()) == ip && other.key != link.key && other.peer().is_some();
    links.iter().filter(move |(_, other)| shares(other)).map(|(id, other)| (*id, other))
}

/// What to dial in place of a housemate's public address. Whoever answers there must still prove who it is.
#[derive(Default)]
pub(super) struct Shortcuts(BTreeMap<SocketAddr, Shortcut>);

struct Shortcut {
    inside: SocketAddr,
    /// The two may share a router and no network, as on a guests' Wi-Fi. So after a failure the other way is tried.
    preferred: bool,
}

impl Shortcuts {
    pub(super) fn learn(&mut self, outside: SocketAddr, inside: SocketAddr) {
        if Scope::of(inside.ip()) == Scope::Site && self.0.get(&outside).is_none_or(|known| known.inside != inside) {
            if self.0.len() >= MAX_SHORTCUTS {
                self.0.pop_first();
            }
            self.0.insert(outside, Shortcut { inside, preferred: true });
        }
    }

    pub(super) fn way_to(&self, address: SocketAddr) -> SocketAddr {
        self.0.get(&address).filter(|shortcut| shortcut.preferred).map_or(address, |shortcut| shortcut.inside)
    }

    /// A dial of `address`, made at `way`, was not answered.
    pub(super) fn failed(&mut self, address: SocketAddr, way: SocketAddr) {
        if let Some(shortcut) = self.0.get_mut(&address) {
            shortcut.preferred = way != shortcut.inside;
        }
    }
}
