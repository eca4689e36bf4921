//! QUIC, which carries a connection wherever UDP gets through.
//!
//! Every dial is made by TCP and by QUIC at once, to the same port. TCP decides whether anybody is there, so a peer that
//! counts as dialable can be reached by those who have no UDP, and a call back never passes a NAT as a reply. If QUIC
//! answers too, the dialler names that connection on the TCP socket, and knocks over QUIC. The socket then stays open and
//! idle, since the kernel closes it for a process that is killed, and nothing does that for QUIC. Only a [`Punch`] does
//! without TCP.

mod acknowledgements;
mod breaker;
mod budget;
mod connection;
mod controller;
mod losses;
mod pairing;
mod prospects;
mod punch;
mod race;
mod sightings;
mod stamps;
#[cfg(test)]
mod tests;
mod tls;
mod watchdog;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{AsyncReadExt, AsyncWriteExt};
use libp2p::PeerId;
use libp2p::identity::PublicKey;
use noq::{ClientConfig, Connecting, Endpoint, EndpointConfig, ServerConfig, TransportConfig};
use swarmstep_protocol::PeerKey;
use tracing::{debug, warn};

pub(crate) use self::breaker::without_poisoning;
use self::breaker::{Breaker, Guarded};
use self::connection::{Connection, Muxer};
use self::controller::Controllers;
use self::pairing::{Name, Pairing, Tag, tag_of};
use self::prospects::{Failure, Prospects};
pub(crate) use self::punch::Punch;
pub(crate) use self::race::Race;
use self::sightings::Sightings;
use self::stamps::Stamps;
use crate::admission::Doorway;
use crate::keys::Identity;
use crate::patience::within;
use crate::transport::{Datagrams, Socket};
use crate::tuning::{HANDSHAKE_TIMEOUT, MAX_STREAMS};

/// Setting this to 0 leaves everything to TCP, for a network that lets UDP through but throttles it.
// TCP alone takes about 60% of the processor time. That is not the default because TCP fills the router's queue, punches no
// holes, and closed no second epoch at 1% of lost packets. Set it on such a network, or for a large lab. See journal/quic.md.
const SWITCH: &str = "SWARMSTEP_QUIC";
/// What one stream may have on its way or unread: enough for 300 Mbit/s at a round trip of 110 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// The same for a whole connection. It is more, so that a full stream of chunks holds up no other.
const WINDOW_BYTES: u32 = STREAM_WINDOW_BYTES + (1 << 20);
/// And for one whose other end has yet to be admitted.
const STRANGERS_WINDOW_BYTES: u32 = 16 << 10;
/// Until one has been measured. A lost handshake is sent again after three of these, in time to be preferred to TCP.
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(50);
/// Many routers forget a UDP flow after 30 s.
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(10);

/// One node's QUIC endpoint.
pub(crate) struct Quic {
    identity: Identity,
    datagrams: Option<Datagrams>,
    endpoint: OnceLock<Arc<Guarded<Endpoint>>>,
    pairing: Pairing,
    prospects: Arc<Prospects>,
    pub sightings: Sightings,
}

/// A dial by QUIC that has been answered.
pub(crate) struct Answered {
    address: SocketAddr,
    connection: Connection,
}

impl Quic {
    /// Until it has been [opened](Self::open), and always without `datagrams`, all is left to TCP.
    pub(crate) fn new(identity: &Identity, datagrams: Option<Datagrams>) -> Arc<Self> {
        let datagrams = datagrams.filter(|_| std::env::var_os(SWITCH).is_none_or(|value| value != "0"));
        let (endpoint, pairing, prospects, sightings) = Default::default();
        Arc::new(Self { identity: identity.clone(), datagrams, endpoint, pairing, prospects, sightings })
    }

    /// Takes the UDP port of the same number as the TCP port at `address`.
    pub(crate) fn open(&self, address: SocketAddr) {
        let Some(bind) = &self.datagrams else { return };
        let (config, breaker) = (EndpointConfig::default(), Breaker::default());
        match bind(address).and_then(|socket| node_endpoint(&self.identity, config, socket, breaker.clone())) {
            Ok(endpoint) => {
                self.pairing.answer_calls(self.endpoint.get_or_init(|| breaker.guard(endpoint).into()).clone())
            }
            Err(error) => warn!("using only TCP, since UDP port {} cannot be opened: {error}", address.port()),
        }
    }

    /// Sends the first packet of a dial, unless that is known to be of no use.
    fn dial(&self, address: SocketAddr) -> Option<Guarded<Connecting>> {
        let endpoint = self.endpoint.get().filter(|_| self.prospects.is_worth_trying(address))?;
        let own = endpoint.with(Endpoint::local_addr).ok()?.ok()?.ip();
        let is_alike = own.is_ipv4() == address.is_ipv4() && own.is_loopback() == address.ip().is_loopback();
        let dial = || endpoint.with(|endpoint| endpoint.connect(address, "peer")).ok()?.ok();
        (own.is_unspecified() || is_alike).then(dial)?.map(|dial| endpoint.breaker.guard(dial))
    }

    /// Waits a little for the answer, now that TCP has had one.
    async fn answer_to(&self, address: SocketAddr, dial: Guarded<Connecting>) -> Option<Answered> {
        let mut answer = Box::pin(Connection::establish(dial));
        let Ok(outcome) = within(self.prospects.patience(address), &mut answer).await else {
            debug!(%address, "no answer by UDP");
            self.prospects.on_failure(address, Failure::Unanswered);
            // A busy peer answers late, and that shows as well as any answer that UDP gets through.
            let prospects = self.prospects.clone();
            tokio::spawn(async move {
                if within(HANDSHAKE_TIMEOUT, answer).await.is_ok() {
                    prospects.on_answer(address);
                }
            });
            return None;
        };
        // So does a refusal, by one that is overloaded.
        let connection = outcome.inspect_err(|_| self.prospects.on_answer(address)).ok()?;
        // A peer dials itself only to learn where TCP leads.
        identify(&connection).ok().filter(|(_, key)| *key != self.identity.key())?;
        self.prospects.on_answer(address);
        Some(Answered { address, connection })
    }

    /// The dialler's part, once `socket` has been agreed to stand for a QUIC connection.
    pub(crate) async fn enter(
        &self,
        doorway: Doorway,
        mut socket: impl Socket,
        Answered { address, connection }: Answered,
    ) -> io::Result<(PeerId, Muxer)> {
        let (peer, key) = identify(&connection)?;
        socket.write_all(&tag_of(&connection)?).await?;
        socket.flush().await?;
        // UDP may lead to another machine than TCP does, and only TCP will say so. So the watch begins now.
        let muxer = Muxer::new(connection.clone(), socket, Some((self.prospects.clone(), address)));
        let presence = doorway.knock(key, connection.open().await?).await?;
        self.sightings.add(key, &connection);
        Ok((peer, muxer.admit(presence)))
    }

    /// The listener's part.
    pub(crate) async fn receive(&self, doorway: Doorway, mut socket: impl Socket) -> io::Result<(PeerId, Muxer)> {
        let mut tag = Tag::default();
        socket.read_exact(&mut tag).await?;
        let Ok(Some(connection)) = within(pairing::CLAIM_PATIENCE, self.pairing.claim(Name::Tag(tag))).await else {
            // A router may give this port's UDP to a housemate that has called the dialler, and only its TCP to this peer.
            socket.write_all(&[watchdog::UDP_HAS_FAILED]).await?;
            // Closing with its ping unread would reset the socket, and could take that word with it.
            futures::io::copy(socket.take(STRANGERS_WINDOW_BYTES.into()), &mut futures::io::sink()).await?;
            return Err(io::ErrorKind::NotFound.into());
        };
        let (peer, key) = identify(&connection)?;
        let muxer = Muxer::new(connection.clone(), socket, None);
        let presence = doorway.answer(key, connection.accept().await?).await?;
        self.sightings.add(key, &connection);
        Ok((peer, muxer.admit(presence)))
    }
}

impl Drop for Quic {
    fn drop(&mut self) {
        self.endpoint.get().inspect(|endpoint| _ = endpoint.with(|endpoint| endpoint.close(0u8.into(), b"")));
    }
}

fn identify(connection: &Connection) -> io::Result<(PeerId, PeerKey)> {
    let key = connection.with(tls::key_of)?.ok_or(io::ErrorKind::Unsupported)?;
    Ok((PublicKey::from(key.clone()).to_peer_id(), PeerKey(key.to_bytes())))
}

fn transport_config() -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams((MAX_STREAMS as u32).into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window(STRANGERS_WINDOW_BYTES.into())
        .send_window(WINDOW_BYTES.into())
        .initial_rtt(FIRST_ROUND_TRIP)
        .keep_alive_interval(Some(KEEP_ALIVE_EVERY))
        // The sessions time silence, and do not hold this peer's own sleep against others.
        .max_idle_timeout(None);
    config
}

/// An endpoint whose connections share one budget. Each must be [introduced](controller::introduce) to its controller.
fn node_endpoint(
    identity: &Identity,
    mut config: EndpointConfig,
    socket: Box<dyn noq::AsyncUdpSocket>,
    breaker: Breaker,
) -> io::Result<Endpoint> {
    let (mut transport, stamps) = (transport_config(), Stamps::new());
    let socket = stamps.fit(&mut config, socket);
    transport.ack_frequency_config(Some(acknowledgements::frequency()));
    transport.congestion_controller_factory(Controllers::start(stamps));
    endpoint(identity, config, socket, transport, breaker)
}

fn endpoint(
    identity: &Identity,
    config: EndpointConfig,
    socket: Box<dyn noq::AsyncUdpSocket>,
    transport: TransportConfig,
    breaker: Breaker,
) -> io::Result<Endpoint> {
    let ((client, server), transport) = (tls::configs(identity), Arc::new(transport));
    let (mut client, mut server) = (ClientConfig::new(Arc::new(client)), ServerConfig::with_crypto(Arc::new(server)));
    client.transport_config(transport.clone());
    // A peer whose address has changed must dial afresh, since that is how it learns the new one.
    server.transport_config(transport).migration(false);
    server.max_incoming(pairing::MAX_CALLS).incoming_buffer_size(STRANGERS_WINDOW_BYTES.into());
    let endpoint = Endpoint::new_with_abstract_socket(config, Some(server), socket, Arc::new(breaker))?;
    endpoint.set_default_client_config(client);
    Ok(endpoint)
}
