//! Bounds the handshakes of those who call, so that idle callers lose their places to new ones.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use libp2p::Multiaddr;
use libp2p::core::transport::{Boxed, DialOpts, ListenerId, Transport, TransportError, TransportEvent};

use crate::admission::pool::{Pool, WhenFair, source_of};
use crate::transport::socket_address;

/// A transport whose incoming handshakes share a [`Pool`], by the addresses that they come from.
pub(super) struct Handshakes<T> {
    transport: Boxed<T>,
    pool: Pool<IpAddr>,
}

impl<T> Handshakes<T> {
    pub(super) fn at_most(count: usize, transport: Boxed<T>) -> Self {
        Self { transport, pool: Pool::new(count, WhenFair::Evict) }
    }
}

impl<T: 'static> Transport for Handshakes<T> {
    type Output = T;
    type Error = io::Error;
    type ListenerUpgrade = BoxFuture<'static, io::Result<T>>;
    type Dial = <Boxed<T> as Transport>::Dial;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        self.transport.listen_on(id, address)
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.transport.remove_listener(id)
    }

    fn dial(&mut self, address: Multiaddr, options: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        self.transport.dial(address, options)
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        let event = ready!(Pin::new(&mut self.transport).poll(cx));
        let caller = match &event {
            TransportEvent::Incoming { send_back_addr, .. } => socket_address(send_back_addr),
            _ => None,
        };
        let source = caller.map_or(Ipv4Addr::UNSPECIFIED.into(), |caller| source_of(caller.ip()));
        Poll::Ready(event.map_upgrade(|handshake| {
            let placed = self.pool.admit(source, handshake);
            async { async { placed?.await }.await.ok_or(io::ErrorKind::ResourceBusy)? }.boxed()
        }))
    }
}
