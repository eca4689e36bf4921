//! The first step of a dial, up to TCP's answer. Until then it has cost the other end nothing, so that is where a
//! [`Try`](swarmstep_protocol::Action::Try) is given up if too many are answered at once.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use futures::FutureExt;
use libp2p::Multiaddr;
use libp2p::core::transport::{DialOpts, ListenerId, Transport, TransportError, TransportEvent};
use tokio::time::Instant;

use crate::patience::{self, within};
use crate::transport::{RawTransport, socket_address};
use crate::tuning::{HANDSHAKE_TIMEOUT, TryRation};

/// The dials for which nothing waits but a try.
#[derive(Clone)]
pub(super) struct Tries(Arc<Mutex<State>>);

struct State {
    addresses: HashSet<SocketAddr>,
    ration: TryRation,
    origin: Instant,
}

impl Tries {
    pub(super) fn new() -> Self {
        let (addresses, ration) = Default::default();
        Self(Arc::new(Mutex::new(State { addresses, ration, origin: Instant::now() })))
    }

    pub(super) fn add(&self, address: SocketAddr) {
        self.state().addresses.insert(address);
    }

    /// Says whether it was one.
    pub(super) fn remove(&self, address: SocketAddr) -> bool {
        self.state().addresses.remove(&address)
    }

    fn may_go_on(&self) -> bool {
        let State { ration, origin, .. } = &mut *self.state();
        ration.take(origin.elapsed(), patience::stretch())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds this")
    }
}

pub(super) struct Trying {
    pub raw: RawTransport,
    pub tries: Tries,
}

impl Transport for Trying {
    type Output = <RawTransport as Transport>::Output;
    type Error = io::Error;
    type ListenerUpgrade = <RawTransport as Transport>::ListenerUpgrade;
    type Dial = <RawTransport as Transport>::Dial;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        self.raw.listen_on(id, address)
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.raw.remove_listener(id)
    }

    fn dial(&mut self, address: Multiaddr, options: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        let (to, tries) = (socket_address(&address), self.tries.clone());
        let dial = self.raw.dial(address, options)?;
        Ok(async move {
            let answer = within(HANDSHAKE_TIMEOUT, dial).await;
            let is_try = to.is_some_and(|to| tries.remove(to));
            let socket = answer??;
            if is_try && !tries.may_go_on() { Err(io::ErrorKind::ResourceBusy.into()) } else { Ok(socket) }
        }
        .boxed())
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        Pin::new(&mut self.raw).poll(cx)
    }
}
