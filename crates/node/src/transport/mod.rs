//! The raw transports: plain byte streams and datagrams, on top of which a node lays encryption and multiplexing.

mod tcp;
mod udp;

use std::net::{IpAddr, SocketAddr};

use futures::{AsyncRead, AsyncWrite};
use libp2p::Multiaddr;
use libp2p::core::Transport;
use libp2p::core::transport::Boxed;
use libp2p::multiaddr::Protocol;

pub use self::udp::{Datagrams, udp};

/// An unencrypted connection.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

/// A transport for addresses such as `/ip4/192.0.2.1/tcp/4001`.
///
/// Its `listen_on` must fail at once if the port is taken, and it must report the true IP address of whoever dials
/// in, since that is where the dialler is called back.
pub type RawTransport = Boxed<Box<dyn Socket>>;

/// Hides a transport's type.
pub fn boxed<T>(transport: T) -> RawTransport
where
    T: Transport<Output: Socket, Error: Send + Sync, Dial: Send, ListenerUpgrade: Send> + Send + Unpin + 'static,
{
    transport.map(|socket, _| Box::new(socket) as Box<dyn Socket>).boxed()
}

/// TCP without Nagle's delay, since a round is a chain of small messages.
pub fn tcp() -> RawTransport {
    boxed(tcp::Tcp::default())
}

/// A TCP address as libp2p writes it.
pub fn multiaddr(address: SocketAddr) -> Multiaddr {
    Multiaddr::from(address.ip()).with(Protocol::Tcp(address.port()))
}

/// The TCP or UDP address that `address` begins with. A dialled address may go on with `/p2p/...`.
pub fn socket_address(address: &Multiaddr) -> Option<SocketAddr> {
    let mut parts = address.iter();
    let ip = match parts.next()? {
        Protocol::Ip4(ip) => IpAddr::V4(ip),
        Protocol::Ip6(ip) => ip.to_canonical(),
        _ => return None,
    };
    let (Protocol::Tcp(port) | Protocol::Udp(port)) = parts.next()? else { return None };
    Some(SocketAddr::new(ip, port))
}
