//! What is laid over the raw transport: Noise, admission, yamux, and the libp2p swarm.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use libp2p::connection_limits::{self, ConnectionLimits};
use libp2p::core::muxing::{StreamMuxer, StreamMuxerBox, StreamMuxerEvent, StreamMuxerExt};
use libp2p::core::upgrade::Version;
use libp2p::swarm::{self, NetworkBehaviour};
use libp2p::{Swarm, Transport, yamux};

use super::routing::{self, Kademlia};
use super::streams::Streams;
use crate::admission::{Admission, Doorway};
use crate::keys::Identity;
use crate::transport::RawTransport;

/// For a dial and its handshake together, and again for the hello.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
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
        .multiplex(yamux::Config::default())
        .timeout(HANDSHAKE_TIMEOUT)
        .map(|(peer, muxer), _| (peer, StreamMuxerBox::new(Abrupt(muxer))));
    // macOS starts a process with room for 256 sockets, and Linux for 1,024. With fewer a peer only refuses some calls.
    let _ = rlimit::increase_nofile_limit(2 * u64::from(MAX_CONNECTIONS));
    let limits = ConnectionLimits::default()
        .with_max_established(Some(MAX_CONNECTIONS))
        .with_max_established_incoming(Some(MAX_INBOUND_CONNECTIONS))
        .with_max_established_per_peer(Some(MAX_CONNECTIONS_PER_PEER))
        .with_max_pending_incoming(Some(MAX_HANDSHAKES_EACH_WAY))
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

/// A multiplexer that closes by dropping its socket. yamux would first flush, which never ends if the other side is
/// frozen, and that is just when connections are closed.
struct Abrupt<M>(M);

impl<M: StreamMuxer + Unpin> StreamMuxer for Abrupt<M> {
    type Substream = M::Substream;
    type Error = M::Error;

    fn poll_inbound(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<M::Substream, M::Error>> {
        self.0.poll_inbound_unpin(cx)
    }

    fn poll_outbound(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<M::Substream, M::Error>> {
        self.0.poll_outbound_unpin(cx)
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<StreamMuxerEvent, M::Error>> {
        self.0.poll_unpin(cx)
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Result<(), M::Error>> {
        Poll::Ready(Ok(()))
    }
}
