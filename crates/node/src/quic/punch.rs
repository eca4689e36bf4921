//! A transport for two peers behind NATs, who have been told where the other is and dial at the same time.
//!
//! Each dial opens its own router for the other's packets. That of the lower key becomes the connection. It has no TCP
//! socket beside it, so a peer that is killed only falls silent.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::{DialOpts, ListenerId, Transport, TransportError, TransportEvent};
use libp2p::identity::{PublicKey, ed25519};
use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, PeerId};
use swarmstep_protocol::PeerKey;

use super::connection::{Connection, Muxer};
use super::pairing::Name;
use super::{Quic, identify};
use crate::admission::Doorway;
use crate::keys::key_of;
use crate::transport::socket_address;

pub(crate) struct Punch {
    pub quic: Arc<Quic>,
    pub doorway: Doorway,
}

impl Punch {
    /// What to dial for the peer with this `key`, whose datagrams come from `address`. `None` if that is no key.
    pub(crate) fn multiaddr(key: PeerKey, address: SocketAddr) -> Option<Multiaddr> {
        let peer = PublicKey::from(ed25519::PublicKey::try_from_bytes(&key.0).ok()?).to_peer_id();
        Some(Multiaddr::from(address.ip()).with(Protocol::Udp(address.port())).with(Protocol::P2p(peer)))
    }

    /// The reverse. `None` for any other kind of address.
    pub(crate) fn target(address: &Multiaddr) -> Option<(PeerKey, SocketAddr)> {
        let [_, Protocol::Udp(_), Protocol::P2p(peer)] = Vec::from_iter(address)[..] else { return None };
        key_of(&peer).zip(socket_address(address))
    }
}

async fn punch(quic: &Quic, doorway: Doorway, key: PeerKey, address: SocketAddr) -> io::Result<(PeerId, Muxer)> {
    let (dial, is_dialler) = (quic.dial(address).ok_or(io::ErrorKind::Unsupported)?, quic.identity.key() < key);
    let connection = match is_dialler {
        true => Connection::establish(dial).await?,
        false => quic.pairing.claim(Name::Key(key)).await.ok_or(io::ErrorKind::TimedOut)?,
    };
    let (peer, _) = Some(identify(&connection)?).filter(|(_, shown)| *shown == key).ok_or(io::ErrorKind::NotFound)?;
    let muxer = Muxer::unwatched(connection.clone());
    let presence = match is_dialler {
        true => doorway.knock(key, connection.open().await?).await?,
        false => doorway.answer(key, connection.accept().await?).await?,
    };
    Ok((peer, muxer.admit(presence)))
}

impl Transport for Punch {
    type Output = (PeerId, StreamMuxerBox);
    type Error = io::Error;
    type ListenerUpgrade = Self::Dial;
    type Dial = BoxFuture<'static, io::Result<Self::Output>>;

    fn listen_on(&mut self, _: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        Err(TransportError::MultiaddrNotSupported(address))
    }

    fn remove_listener(&mut self, _: ListenerId) -> bool {
        false
    }

    fn dial(&mut self, address: Multiaddr, _: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        let (key, address) = Self::target(&address).ok_or(TransportError::MultiaddrNotSupported(address))?;
        let (quic, doorway) = (self.quic.clone(), self.doorway.clone());
        let boxed = |(peer, muxer)| (peer, StreamMuxerBox::new(muxer));
        Ok(async move { punch(&quic, doorway, key, address).await.map(boxed) }.boxed())
    }

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        Poll::Pending
    }
}
