//! UDP sockets, on which QUIC runs.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use noq::{AsyncUdpSocket, Runtime, TokioRuntime};

/// What arrives at 300 Mbit/s while the network's thread is busy for a tenth of a second.
const BUFFER_BYTES: usize = 4 << 20;

/// Opens the socket for datagrams at the address where a node listens for streams.
pub type Datagrams = Arc<dyn Fn(SocketAddr) -> io::Result<Box<dyn AsyncUdpSocket>> + Send + Sync>;

/// The operating system's own UDP.
pub fn udp() -> Datagrams {
    Arc::new(|address| {
        let socket = UdpSocket::bind(address)?;
        // A system that allows less only loses a few more packets.
        let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES);
        TokioRuntime.wrap_udp_socket(socket)
    })
}
