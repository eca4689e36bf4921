//! What is laid over the raw transport: Noise, admission, a multiplexer, and the libp2p swarm.

use std::sync::Arc;
use std::time::Duration;

use libp2p::connection_limits::{self, ConnectionLimits};
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::upgrade::Version;
use libp2p::swarm::{self, NetworkBehaviour};
use libp2p::{Swarm, Transport};

use super::handshakes::Handshakes;
use super::muxer::{self, Muxer};
use super::routing::{self, Kademlia};
use super::streams::Streams;
use crate::admission::{Admission, Doorway};
use crate::keys::Identity;
use crate::transport::RawTransport;
use crate::tuning::HANDSHAKE_TIMEOUT;

/// A connection that has carried no message closes this long after Kademlia last used it.
pub(super) const SPARE_CONNECTION_SECONDS: u32 = 10;

const MAX_CONNECTIONS: u32 = 2048;
/// Fewer than all, so that a crowd of callers cannot keep this peer from dialling.
const MAX_INBOUND_CONNECTIONS: u32 = 1536;
const MAX_HANDSHAKES_EACH_WAY: u32 = 512;
const MAX_CONNECTIONS_PER_PEER: u32 = 8;

#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
pub(super) struct Behaviour {
    limits: connection_limits::Behaviour,
    streams: Streams,
    pub kademlia: Kademlia,
}

pub(super) fn swarm(raw: RawTransport, identity: &Identity, admission: &Arc<Admission>) -> Swarm<Behaviour> {
    let local = identity.keypair().public().to_peer_id();
    // Each layer has one choice, so the dialler need not wait to hear it confirmed: three round trips saved.
    let transport = raw
        .upgrade(Version::V1Lazy)
        .authenticate(Doorway::new(identity, admission.clone()))
        .multiplex(muxer::config())
        .timeout(HANDSHAKE_TIMEOUT)
        .map(|(peer, muxer), _| (peer, StreamMuxerBox::new(Muxer(muxer))));
    let transport = Handshakes::at_most(MAX_HANDSHAKES_EACH_WAY as usize, Transport::boxed(transport));
    // macOS starts a process with room for 256 sockets, and Linux for 1,024. With fewer a peer only refuses some calls.
    let _ = rlimit::increase_nofile_limit(2 * u64::from(MAX_CONNECTIONS));
    let limits = ConnectionLimits::default()
        .with_max_established(Some(MAX_CONNECTIONS))
        .with_max_established_incoming(Some(MAX_INBOUND_CONNECTIONS))
        .with_max_established_per_peer(Some(MAX_CONNECTIONS_PER_PEER))
        // A handshake that has lost its place counts here until its task has run.
        .with_max_pending_incoming(Some(2 * MAX_HANDSHAKES_EACH_WAY))
        .with_max_pending_outgoing(Some(MAX_HANDSHAKES_EACH_WAY));
    let behaviour = Behaviour {
        limits: connection_limits::Behaviour::new(limits),
        streams: Streams::default(),
        kademlia: routing::kademlia(local, admission.run().id),
    };
    let config = swarm::Config::with_tokio_executor()
        .with_substream_upgrade_protocol_override(Version::V1Lazy)
        .with_idle_connection_timeout(Duration::from_secs(SPARE_CONNECTION_SECONDS.into()));
    Swarm::new(Transport::boxed(transport), behaviour, local, config)
}
