//! Carries the emulated network's connections between hosts.
//!
//! Nodes see the same loopback addresses as on one machine. Beneath those, each peer has a real port on its host, and a
//! connection opens with the two addresses that it stands for.

use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::{RcvBuf, RcvBufForce, SndBuf, SndBufForce};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::berth::Berth;
use super::router::Route;

/// What the buffers are sized for when neither end is limited.
const BYTES_PER_S_MAX: u64 = 125_000_000;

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
