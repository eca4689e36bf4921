//! A DHT like BitTorrent's, on loopback, for real peers in the lab and in tests.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};

use futures::executor::block_on;
use mainline::async_dht::AsyncDht;

const NODES: usize = 8;

/// It serves until it is dropped. Its sockets are bound to a loopback address, so nothing leaves the machine.
pub struct PrivateDht {
    nodes: Vec<SocketAddrV4>,
    _servers: Vec<AsyncDht>,
    _silent: UdpSocket,
}

impl PrivateDht {
    /// Starts its nodes, each on a thread.
    pub fn start() -> io::Result<Self> {
        // A node with nobody to bootstrap from takes every caller into its table, and soon names only clients that have
        // gone. So the first is given a socket that never answers.
        let silent = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        let first = [SocketAddrV4::new(Ipv4Addr::LOCALHOST, silent.local_addr()?.port())];
        let (mut nodes, mut servers) = (Vec::new(), Vec::new());
        for _ in 0..NODES {
            let mut builder = mainline::Dht::builder();
            builder.server_mode().bootstrap(if nodes.is_empty() { &first[..] } else { &nodes });
            let server = builder.bind_address(Ipv4Addr::LOCALHOST).port(0).build()?.as_async();
            nodes.push(block_on(server.info()).local_addr());
            servers.push(server);
        }
        Ok(Self { nodes, _servers: servers, _silent: silent })
    }

    /// Where its nodes listen.
    pub fn nodes(&self) -> &[SocketAddrV4] {
        &self.nodes
    }
}
