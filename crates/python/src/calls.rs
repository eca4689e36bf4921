//! Whom the node has dialled, by which a forked child can tell the node's sockets from the user's.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};

use libp2p::core::{ConnectedPoint, Transport};
use swarmstep_node::transport::{self, RawTransport};

/// Several times the connections that a peer keeps open.
const REMEMBERED: usize = 4096;

/// The addresses that have answered, the latest last.
#[derive(Clone, Default)]
pub struct Calls(Arc<Mutex<VecDeque<SocketAddr>>>);

impl Calls {
    /// The usual transport, with its calls noted here.
    pub fn transport(&self) -> RawTransport {
        let calls = self.clone();
        let note = move |socket, point| {
            if let ConnectedPoint::Dialer { address, .. } = point {
                transport::socket_address(&address).into_iter().for_each(|address| calls.note(address));
            }
            socket
        };
        transport::tcp().map(note).boxed()
    }

    fn note(&self, address: SocketAddr) {
        let mut addresses = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        addresses.retain(|known| *known != address);
        if addresses.len() == REMEMBERED {
            addresses.pop_front();
        }
        addresses.push_back(address);
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).iter().copied().collect()
    }
}
