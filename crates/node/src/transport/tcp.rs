//! TCP for libp2p without `SO_REUSEPORT`. The stock transport sets that on listeners, so that two peers on one port
//! would both start and each get half of the other's calls.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Ready};
use libp2p::Multiaddr;
use libp2p::core::transport::{DialOpts, ListenerId, Transport, TransportError, TransportEvent};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Sleep, sleep};
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

use super::{multiaddr, socket_address};

const BACKLOG: u32 = 1024;
/// A process that is out of file descriptors would otherwise spin on the call that it cannot accept.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Tcp {
    listeners: Vec<Listener>,
    waker: Option<Waker>,
}

struct Listener {
    id: ListenerId,
    address: SocketAddr,
    /// `None` once it has been removed, until that is reported.
    socket: Option<TcpListener>,
    announced: bool,
    pause: Option<Pin<Box<Sleep>>>,
}

type Event = TransportEvent<Ready<io::Result<Compat<TcpStream>>>, io::Error>;

impl Transport for Tcp {
    type Output = Compat<TcpStream>;
    type Error = io::Error;
    type ListenerUpgrade = Ready<io::Result<Self::Output>>;
    type Dial = BoxFuture<'static, io::Result<Self::Output>>;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        let address = socket_address(&address).ok_or(TransportError::MultiaddrNotSupported(address))?;
        self.listeners.push(Listener::bind(id, address).map_err(TransportError::Other)?);
        self.waker.take().inspect(Waker::wake_by_ref);
        Ok(())
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.waker.take().inspect(Waker::wake_by_ref);
        self.listeners.iter_mut().find(|listener| listener.id == id).and_then(|found| found.socket.take()).is_some()
    }

    fn dial(&mut self, address: Multiaddr, _: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        let to = socket_address(&address).ok_or(TransportError::MultiaddrNotSupported(address))?;
        // A peer is called back at the address that it dials from, so that had better be the one that it listens on.
        let from = self.listeners.iter().filter(|listener| listener.socket.is_some()).map(|open| open.address.ip());
        let from = from
            .filter(|ip| !ip.is_unspecified())
            .find(|ip| ip.is_ipv4() == to.is_ipv4() && ip.is_loopback() == to.ip().is_loopback());
        Ok(async move {
            let socket = socket_for(to)?;
            if let Some(ip) = from {
                socket.bind(SocketAddr::new(ip, 0))?;
            }
            prepare(socket.connect(to).await?)
        }
        .boxed())
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Event> {
        for index in 0..self.listeners.len() {
            if let Poll::Ready(event) = self.listeners[index].poll(cx) {
                if self.listeners[index].socket.is_none() {
                    self.listeners.remove(index);
                }
                return Poll::Ready(event);
            }
        }
        self.waker = Some(cx.waker().clone());
        Poll::Pending
    }
}

impl Listener {
    fn bind(id: ListenerId, address: SocketAddr) -> io::Result<Self> {
        let socket = socket_for(address)?;
        socket.bind(address)?;
        let socket = socket.listen(BACKLOG)?;
        Ok(Self { id, address: socket.local_addr()?, socket: Some(socket), announced: false, pause: None })
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        let listener_id = self.id;
        let Some(socket) = &self.socket else {
            return Poll::Ready(TransportEvent::ListenerClosed { listener_id, reason: Ok(()) });
        };
        if !std::mem::replace(&mut self.announced, true) {
            return Poll::Ready(TransportEvent::NewAddress { listener_id, listen_addr: multiaddr(self.address) });
        }
        if let Some(pause) = &mut self.pause {
            ready!(pause.poll_unpin(cx));
            self.pause = None;
        }
        Poll::Ready(match ready!(socket.poll_accept(cx)) {
            Ok((stream, from)) => TransportEvent::Incoming {
                listener_id,
                upgrade: future::ready(prepare(stream)),
                local_addr: multiaddr(self.address),
                send_back_addr: multiaddr(from),
            },
            Err(error) => {
                self.pause = Some(Box::pin(sleep(PAUSE_AFTER_ERROR)));
                TransportEvent::ListenerError { listener_id, error }
            }
        })
    }
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // This lets a restarted peer have its port back at once. On Windows it would let a peer take a port in use.
    socket.set_reuseaddr(!cfg!(windows))?;
    Ok(socket)
}

fn prepare(stream: TcpStream) -> io::Result<Compat<TcpStream>> {
    stream.set_nodelay(true)?;
    // Cubic takes every lost packet for congestion, and BBR does not. Where it is not allowed, the default will do.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&stream).set_tcp_congestion(b"bbr");
    Ok(stream.compat())
}
