//! The libp2p behaviour that opens one stream in each direction on every connection, and hands them over.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::channel::oneshot;
use libp2p::core::Endpoint;
use libp2p::core::transport::PortUse;
use libp2p::core::upgrade::ReadyUpgrade;
use libp2p::swarm::handler::ConnectionEvent;
use libp2p::swarm::{
    CloseConnection, ConnectionDenied, ConnectionHandler, ConnectionHandlerEvent, ConnectionId, FromSwarm,
    NetworkBehaviour, SubstreamProtocol, ToSwarm,
};
use libp2p::{Multiaddr, PeerId, Stream, StreamProtocol};

/// The version and the run are compared at admission and not here, so that a refusal can give its reason.
const PROTOCOL: StreamProtocol = StreamProtocol::new("/swarmstep");

/// A connection that has just been authenticated.
#[derive(Debug)]
pub(super) struct Opened {
    pub connection: ConnectionId,
    pub peer: PeerId,
    pub remote: Multiaddr,
    /// Where it came in; `None` if this peer dialled.
    pub listener: Option<Multiaddr>,
    pub inbound: oneshot::Receiver<Stream>,
    pub outbound: oneshot::Receiver<Stream>,
    pub lease: Lease,
    /// Ends when the swarm has let go of the connection. Its streams are not told, and keep the socket open.
    pub released: oneshot::Receiver<Infallible>,
}

/// Dropping this closes the connection.
#[derive(Debug)]
pub(super) struct Lease {
    kept: Arc<AtomicBool>,
    _held: oneshot::Sender<Infallible>,
}

impl Lease {
    /// Keeps the connection open even when Kademlia has no more use for it.
    pub(super) fn keep(&self) {
        self.kept.store(true, Relaxed);
    }
}

/// The swarm polls its behaviour after each call, so this needs no waker.
#[derive(Default)]
pub(super) struct Streams(VecDeque<ToSwarm<Opened, Infallible>>);

impl Streams {
    fn open(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        remote: &Multiaddr,
        listener: Option<&Multiaddr>,
    ) -> Handler {
        let (inbound_sender, inbound) = oneshot::channel();
        let (outbound_sender, outbound) = oneshot::channel();
        let (held, lease_ended) = oneshot::channel();
        let (open, released) = oneshot::channel();
        let kept = Arc::<AtomicBool>::default();
        let lease = Lease { kept: kept.clone(), _held: held };
        let (remote, listener) = (remote.clone(), listener.cloned());
        self.0.push_back(ToSwarm::GenerateEvent(Opened {
            connection,
            peer,
            remote,
            listener,
            inbound,
            outbound,
            lease,
            released,
        }));
        Handler {
            inbound: Some(inbound_sender),
            outbound: Some(outbound_sender),
            requested: false,
            kept,
            lease_ended: Some(lease_ended),
            _open: open,
        }
    }
}

impl NetworkBehaviour for Streams {
    type ConnectionHandler = Handler;
    type ToSwarm = Opened;

    fn handle_established_inbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        listener: &Multiaddr,
        remote: &Multiaddr,
    ) -> Result<Handler, ConnectionDenied> {
        Ok(self.open(connection, peer, remote, Some(listener)))
    }

    fn handle_established_outbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        remote: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<Handler, ConnectionDenied> {
        Ok(self.open(connection, peer, remote, None))
    }

    fn on_swarm_event(&mut self, _: FromSwarm) {}

    fn on_connection_handler_event(&mut self, peer_id: PeerId, connection: ConnectionId, _: LeaseEnded) {
        self.0.push_back(ToSwarm::CloseConnection { peer_id, connection: CloseConnection::One(connection) });
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Opened, Infallible>> {
        self.0.pop_front().map_or(Poll::Pending, Poll::Ready)
    }
}

#[derive(Debug)]
pub(super) struct LeaseEnded;

pub(super) struct Handler {
    inbound: Option<oneshot::Sender<Stream>>,
    outbound: Option<oneshot::Sender<Stream>>,
    requested: bool,
    kept: Arc<AtomicBool>,
    lease_ended: Option<oneshot::Receiver<Infallible>>,
    _open: oneshot::Sender<Infallible>,
}

type Upgrade = ReadyUpgrade<StreamProtocol>;

impl ConnectionHandler for Handler {
    type FromBehaviour = Infallible;
    type ToBehaviour = LeaseEnded;
    type InboundProtocol = Upgrade;
    type OutboundProtocol = Upgrade;
    type InboundOpenInfo = ();
    type OutboundOpenInfo = ();

    fn listen_protocol(&self) -> SubstreamProtocol<Upgrade> {
        SubstreamProtocol::new(ReadyUpgrade::new(PROTOCOL), ())
    }

    fn connection_keep_alive(&self) -> bool {
        self.kept.load(Relaxed)
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<ConnectionHandlerEvent<Upgrade, (), LeaseEnded>> {
        if !std::mem::replace(&mut self.requested, true) {
            return Poll::Ready(ConnectionHandlerEvent::OutboundSubstreamRequest { protocol: self.listen_protocol() });
        }
        match self.lease_ended.take_if(|ended| ended.poll_unpin(cx).is_ready()) {
            Some(_) => Poll::Ready(ConnectionHandlerEvent::NotifyBehaviour(LeaseEnded)),
            None => Poll::Pending,
        }
    }

    fn on_behaviour_event(&mut self, never: Infallible) {
        match never {}
    }

    fn on_connection_event(&mut self, event: ConnectionEvent<Upgrade, Upgrade>) {
        let (taker, mut stream) = match event {
            ConnectionEvent::FullyNegotiatedInbound(opened) => (self.inbound.take(), opened.protocol),
            ConnectionEvent::FullyNegotiatedOutbound(opened) => (self.outbound.take(), opened.protocol),
            ConnectionEvent::DialUpgradeError(_) => return self.outbound = None,
            _ => return,
        };
        stream.ignore_for_keep_alive();
        // A second inbound stream, or one that nobody waits for any more, is dropped.
        if let Some(taker) = taker {
            let _ = taker.send(stream);
        }
    }
}
