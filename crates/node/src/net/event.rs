//! What the network tells the driver.

use std::net::SocketAddr;

use swarmstep_protocol::{Contact, PeerId};
use swarmstep_tensor::Coded;

use crate::JoinError;

/// The network's share of the protocol's [`Event`](swarmstep_protocol::Event)s, with messages still encoded.
#[derive(Debug, PartialEq)]
pub(crate) enum NetEvent {
    Received {
        from: PeerId,
        body: Vec<u8>,
        chunk: Option<Coded>,
    },
    Heard(PeerId),
    Met(Contact),
    Punched(PeerId),
    Lost(PeerId),
    Reachable(Option<SocketAddr>),
    Untested(PeerId, SocketAddr),
    Found(Vec<SocketAddr>),
    /// This peer has no place in the swarm, and should leave.
    Barred(JoinError),
}
