//! The network's part in hole punching: telling two peers where the other is, and dialling when so told.

use std::net::SocketAddr;

use libp2p::swarm::ConnectionId;
use libp2p::swarm::dial_opts::DialOpts;
use swarmstep_protocol::{PeerId, PeerKey, Scope};
use tracing::debug;

use super::frame::Whereabouts;
use super::{NetEvent, Network};
use crate::quic::Punch;

/// A nominee is tested by a few hundred peers at the start of a run.
const MAX_PUNCHES: usize = 256;
/// Any member can name any address, so this bounds what it can have sent to a stranger.
const MAX_PUNCHES_PER_IP: usize = 4;

impl Network {
    /// Does nothing unless both have called on this peer by QUIC.
    pub(crate) fn introduce(&mut self, one: PeerId, other: PeerId) {
        let end = |peer: PeerId| {
            let (link, _) = self.sessions.links.iter().rev().find(|(_, link)| link.peer() == Some(peer))?;
            Some((*link, peer.key, self.quic.sightings.of(peer.key)?))
        };
        // A private address is of no use from outside, and is nobody's business there.
        if let (Some(one), Some(other)) = (end(one), end(other))
            && Scope::of(one.2.ip()) == Scope::of(other.2.ip())
        {
            for ((link, ..), (_, key, address)) in [(one, other), (other, one)] {
                self.tell(link, Whereabouts::Introduction { key, address });
            }
        }
    }

    /// Dials the peer that somebody at `introducer` sees at `address`, unless that is nearer than the introducer itself.
    pub(super) fn punch(&mut self, introducer: SocketAddr, key: PeerKey, address: SocketAddr) {
        let there = self.punches.values().filter(|other| other.ip() == address.ip());
        let is_allowed = Scope::of(address.ip()) >= Scope::of(introducer.ip())
            && !address.ip().is_multicast()
            && self.punches.len() < MAX_PUNCHES
            && there.clone().count() < MAX_PUNCHES_PER_IP
            && there.clone().all(|other| *other != address);
        let Some(target) = Punch::multiaddr(key, address).filter(|_| is_allowed) else { return };
        let options = DialOpts::unknown_peer_id().address(target).build();
        let connection = options.connection_id();
        if self.swarm.dial(options).inspect_err(|error| debug!(%address, %error, "no punch")).is_ok() {
            self.punches.insert(connection, address);
        }
    }

    /// Ends the punch that `connection` came from, if any: `answered` by a peer of this run, or not.
    pub(super) fn end_punch(&mut self, connection: ConnectionId, answered: Option<PeerId>) {
        if let Some((address, peer)) = self.punches.remove(&connection).zip(answered) {
            debug!(?peer, %address, "punched a hole");
            self.sessions.events.push_back(NetEvent::Punched(peer));
        }
    }
}
