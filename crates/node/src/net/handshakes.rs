//! Bounds the time that a handshake may take, and the number of callers', so that idle ones lose their places to new ones.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use libp2p::Multiaddr;
use libp2p::core::transport::{Boxed, DialOpts, ListenerId, Transport, TransportError, TransportEvent};

use crate::admission::pool::{Pool, WhenFair, source_of};
use crate::patience::within;
use crate::quic::Punch;
use crate::transport::socket_address;
use crate::tuning::{ANSWERED_TIMEOUT, HANDSHAKE_TIMEOUT};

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

async fn in_time<T>(limit: Duration, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    within(limit, handshake).await?
}

impl<T: 'static> Transport for Handshakes<T> {
    type Output = T;
    type Error = io::Error;
    type ListenerUpgrade = BoxFuture<'static, io::Result<T>>;
    type Dial = Self::ListenerUpgrade;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        self.transport.listen_on(id, address)
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.transport.remove_listener(id)
    }

    fn dial(&mut self, address: Multiaddr, options: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        let limit = if Punch::target(&address).is_some() { HANDSHAKE_TIMEOUT } else { ANSWERED_TIMEOUT };
        Ok(in_time(limit, self.transport.dial(address, options)?).boxed())
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        let event = ready!(Pin::new(&mut self.transport).poll(cx));
        let caller = match &event {
            TransportEvent::Incoming { send_back_addr, .. } => socket_address(send_back_addr),
            _ => None,
        };
        let source = caller.map_or(Ipv4Addr::UNSPECIFIED.into(), |caller| source_of(caller.ip()));
        Poll::Ready(event.map_upgrade(|handshake| {
            let placed = self.pool.admit(source, in_time(HANDSHAKE_TIMEOUT, handshake));
            async { async { placed?.await }.await.ok_or(io::ErrorKind::ResourceBusy)? }.boxed()
        }))
    }
}
