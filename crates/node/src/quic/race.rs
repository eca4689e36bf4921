//! A transport that dials by TCP and by QUIC at once.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use libp2p::Multiaddr;
use libp2p::core::transport::{DialOpts, ListenerId, Transport, TransportError, TransportEvent};

use super::{Answered, Quic};
use crate::patience;
use crate::transport::{RawTransport, Socket, socket_address};

/// Gives the raw transport's sockets, and with one that was dialled the QUIC connection to the same address, if any.
pub(crate) struct Race {
    pub raw: RawTransport,
    pub quic: Arc<Quic>,
}

impl Transport for Race {
    type Output = (Box<dyn Socket>, Option<Answered>);
    type Error = io::Error;
    type ListenerUpgrade = Self::Dial;
    type Dial = BoxFuture<'static, io::Result<Self::Output>>;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        self.raw.listen_on(id, address)
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.raw.remove_listener(id)
    }

    fn dial(&mut self, address: Multiaddr, options: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        let (to, quic) = (socket_address(&address), self.quic.clone());
        let by_tcp = self.raw.dial(address, options)?;
        Ok(async move {
            // A connection by QUIC takes over twice the processor time, and one that comes too late is paid for twice.
            match to.filter(|_| !patience::is_overloaded()).and_then(|to| Some((to, quic.dial(to)?))) {
                Some((to, by_quic)) => Ok((by_tcp.await?, quic.answer_to(to, by_quic).await)),
                None => Ok((by_tcp.await?, None)),
            }
        }
        .boxed())
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        let event = Pin::new(&mut self.raw).poll(cx);
        event.map(|event| event.map_upgrade(|call| call.map_ok(|socket| (socket, None)).boxed()))
    }
}
