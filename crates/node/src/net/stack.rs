//! What is laid over the raw transports: QUIC or else Noise and a multiplexer, admission, and the libp2p swarm.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use libp2p::connection_limits::{self, ConnectionLimits};
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade, UpgradeInfo, Version};
use libp2p::swarm::{self, NetworkBehaviour};
use libp2p::{PeerId, Swarm, Transport};
use multistream_select::{dialer_select_proto, listener_select_proto};

use super::handshakes::Handshakes;
use super::muxer::{self, Muxer};
use super::routing::{self, Kademlia};
use super::streams::Streams;
use crate::admission::{Admission, Doorway};
use crate::keys::Identity;
use crate::quic::{Answered, Punch, Quic, Race};
use crate::transport::{RawTransport, Socket};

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

/// What a dialler asks for in place of Noise, if its QUIC has been answered.
const QUIC: &str = "/swarmstep/quic";

/// Encrypts a connection, admits its other end, and gives it streams.
async fn upgrade(
    socket: Box<dyn Socket>,
    answered: Option<Answered>,
    is_dialler: bool,
    quic: Arc<Quic>,
    doorway: Doorway,
) -> io::Result<(PeerId, StreamMuxerBox)> {
    let (mplex, boxed) = (muxer::config(), |(peer, muxer)| (peer, StreamMuxerBox::new(muxer)));
    // The dialler offers one choice at each layer, so it need not wait to hear it confirmed: three round trips saved.
    let (peer, streams) = if let Some(answered) = answered {
        let (_, socket) = dialer_select_proto(socket, [QUIC], Version::V1Lazy).await?;
        return quic.enter(doorway, socket, answered).await.map(boxed);
    } else if is_dialler {
        let (name, socket) = dialer_select_proto(socket, doorway.protocol_info(), Version::V1Lazy).await?;
        let (peer, socket) = doorway.upgrade_outbound(socket, name).await?;
        let (name, socket) = dialer_select_proto(socket, mplex.protocol_info(), Version::V1Lazy).await?;
        (peer, StreamMuxerBox::new(Muxer(mplex.upgrade_outbound(socket, name).await?)))
    } else {
        let (name, socket) = listener_select_proto(socket, doorway.protocol_info().chain([QUIC])).await?;
        if name == QUIC {
            return quic.receive(doorway, socket).await.map(boxed);
        }
        let (peer, socket) = doorway.upgrade_inbound(socket, name).await?;
        let (name, socket) = listener_select_proto(socket, mplex.protocol_info()).await?;
        (peer, StreamMuxerBox::new(Muxer(mplex.upgrade_inbound(socket, name).await?)))
    };
    Ok((peer, streams))
}

pub(super) fn swarm(
    raw: RawTransport,
    quic: Arc<Quic>,
    identity: &Identity,
    admission: &Arc<Admission>,
) -> Swarm<Behaviour> {
    let (local, doorway) = (identity.keypair().public().to_peer_id(), Doorway::new(identity, admission.clone()));
    let punch = Punch { quic: quic.clone(), doorway: doorway.clone() };
    let transport = Race { raw, quic: quic.clone() }
        .and_then(|(socket, answered), point| upgrade(socket, answered, point.is_dialer(), quic, doorway));
    let transport = punch.or_transport(transport).map(|either, _| either.into_inner());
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
