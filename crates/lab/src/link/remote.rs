//! Carries the emulated network's connections between hosts.
//!
//! Nodes see the same loopback addresses as on one machine. Beneath those, each peer has a real port on its host, and a
//! connection opens with the two addresses that it stands for.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::{RcvBuf, RcvBufForce, SndBuf, SndBufForce};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::router::Route;

/// What the buffers are sized for when neither end is limited.
const BYTES_PER_S_MAX: u64 = 125_000_000;

/// Where a peer really is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Berth {
    /// Its host's address, and its own port there.
    pub address: SocketAddrV4,
    /// The longest real round trip at which its connections must keep up with their emulated rates.
    pub round_trip_ms: u16,
}

impl Berth {
    /// Never 0, since no peer has port 0.
    pub(super) fn pack(self) -> u64 {
        u64::from(self.address.ip().to_bits()) << 32
            | u64::from(self.address.port()) << 16
            | u64::from(self.round_trip_ms)
    }

    pub(super) fn unpack(bits: u64) -> Option<Self> {
        let address = SocketAddrV4::new(Ipv4Addr::from_bits((bits >> 32) as u32), (bits >> 16) as u16);
        (bits != 0).then_some(Self { address, round_trip_ms: bits as u16 })
    }
}

/// Connects to a peer's berth, and says which address is calling which.
pub(super) async fn call(berth: Berth, from: Ipv4Addr, to: Ipv4Addr) -> io::Result<TcpStream> {
    let mut socket = TcpStream::connect(berth.address).await?;
    socket.set_nodelay(true)?;
    socket.write_all([from.octets(), to.octets()].as_flattened()).await?;
    Ok(socket)
}

/// Which address is calling which.
pub(super) async fn answer(socket: &mut TcpStream) -> io::Result<(Ipv4Addr, Ipv4Addr)> {
    Ok((socket.read_u32().await?.into(), socket.read_u32().await?.into()))
}

/// Gives a socket the buffers that it has on one machine, and room for what is in flight on the real network.
pub(super) fn size_buffers(socket: &TcpStream, route: &Route, berth: Berth, least_bytes: usize) -> io::Result<()> {
    let (near, far) = (route.router.row(), route.far());
    let bytes = |rates: [Option<u64>; 2]| {
        let bytes_per_s = rates.into_iter().flatten().fold(BYTES_PER_S_MAX, u64::min);
        least_bytes + (bytes_per_s as f64 * Duration::from_millis(berth.round_trip_ms.into()).as_secs_f64()) as usize
    };
    let send_bytes = bytes([near.up_bytes_per_s(), far.down_bytes_per_s()]);
    let receive_bytes = bytes([far.up_bytes_per_s(), near.down_bytes_per_s()]);
    // Only root may pass the system's limits. Anybody else gets as much as those allow.
    setsockopt(socket, SndBufForce, &send_bytes).or_else(|_| setsockopt(socket, SndBuf, &send_bytes))?;
    Ok(setsockopt(socket, RcvBufForce, &receive_bytes).or_else(|_| setsockopt(socket, RcvBuf, &receive_bytes))?)
}
