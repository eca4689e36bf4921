//! Listening and dialling on the emulated network, as a libp2p transport.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::future::{BoxFuture, Ready, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use libp2p::Multiaddr;
use libp2p::core::transport::{DialOpts, ListenerId, Transport, TransportError, TransportEvent};
use swarmstep_node::transport::{multiaddr, socket_address};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use super::connection::Connection;
use super::remote;
use super::router::{Direction, Route, Router};

/// Linux gives up on an unanswered dial after about this long.
const DIAL_TIMEOUT: Duration = Duration::from_secs(127);

/// The lanes hold what is in flight, so the kernel needs little. Left alone it would take megabytes a connection.
const SOCKET_BUFFER_BYTES: u32 = 128 << 10;

const BACKLOG: u32 = 1024;

type Event = TransportEvent<Ready<io::Result<Connection>>, io::Error>;

/// An incoming connection, and the address that it seems to come from.
type Call = (Route, TcpStream, SocketAddr);

/// Stands in for libp2p's TCP transport. It listens on one port of the peer's own address, whatever address it is
/// asked for, follows the peer when that moves, and dials nothing outside the lab.
pub struct LinkTransport {
    router: Arc<Router>,
    listener: Option<Listener>,
    events: VecDeque<Event>,
    waker: Option<Waker>,
}

struct Listener {
    id: ListenerId,
    ip: Ipv4Addr,
    port: u16,
    socket: TcpListener,
    /// Those that were accepted, and have yet to say who they are.
    calls: FuturesUnordered<BoxFuture<'static, io::Result<Call>>>,
    moved: BoxFuture<'static, ()>,
}

impl Listener {
    fn address(&self) -> Multiaddr {
        multiaddr((self.ip, self.port).into())
    }
}

impl LinkTransport {
    /// A transport whose connections all go through this router.
    pub fn new(router: Arc<Router>) -> Self {
        Self { router, listener: None, events: VecDeque::new(), waker: None }
    }

    fn listen(&mut self, id: ListenerId, port: u16) -> io::Result<()> {
        let (router, ip) = (self.router.clone(), self.router.ip());
        let real_address = router.real_address();
        // Buffers that are fixed before the handshake would cap the window for good.
        let socket = if real_address.is_some() { TcpSocket::new_v4()? } else { socket()? };
        socket.set_reuseaddr(true)?;
        socket.bind(real_address.map_or((ip, port).into(), SocketAddr::V4))?;
        let port = if port == 0 { socket.local_addr()?.port() } else { port };
        let moved = async move { router.until(|| router.ip() != ip).await }.boxed();
        let listener =
            Listener { id, ip, port, socket: socket.listen(BACKLOG)?, calls: FuturesUnordered::new(), moved };
        self.tell(Event::NewAddress { listener_id: id, listen_addr: listener.address() });
        self.listener = Some(listener);
        Ok(())
    }

    fn follow_move(&mut self) {
        let Some(old) = self.listener.take() else { return };
        self.tell(Event::AddressExpired { listener_id: old.id, listen_addr: old.address() });
        // On many hosts the new address has the same real port.
        drop(old.socket);
        if let Err(error) = self.listen(old.id, old.port) {
            self.tell(Event::ListenerClosed { listener_id: old.id, reason: Err(error) });
        }
    }

    fn tell(&mut self, event: Event) {
        self.events.push_back(event);
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Transport for LinkTransport {
    type Output = Connection;
    type Error = io::Error;
    type ListenerUpgrade = Ready<io::Result<Connection>>;
    type Dial = BoxFuture<'static, io::Result<Connection>>;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        match socket_address(&address) {
            Some(asked) if self.listener.is_none() => self.listen(id, asked.port()).map_err(TransportError::Other),
            _ => Err(TransportError::MultiaddrNotSupported(address)),
        }
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        let removed = self.listener.take_if(|listener| listener.id == id).is_some();
        if removed {
            self.tell(Event::ListenerClosed { listener_id: id, reason: Ok(()) });
        }
        removed
    }

    fn dial(&mut self, address: Multiaddr, _: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        let Some(to) = socket_address(&address) else { return Err(TransportError::MultiaddrNotSupported(address)) };
        let route = self.router.route(self.router.ip(), to.ip());
        let route = route.ok_or_else(|| TransportError::Other(io::ErrorKind::NetworkUnreachable.into()))?;
        Ok(async move { timeout(DIAL_TIMEOUT, dial(route, to)).await? }.boxed())
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Event> {
        let this = &mut *self;
        loop {
            if let Some(event) = this.events.pop_front() {
                return Poll::Ready(event);
            }
            this.waker = Some(cx.waker().clone());
            let Some(listener) = &mut this.listener else { return Poll::Pending };
            if listener.moved.poll_unpin(cx).is_ready() {
                this.follow_move();
                continue;
            }
            if let Poll::Ready(Some(call)) = listener.calls.poll_next_unpin(cx) {
                let Ok((route, socket, from)) = call else { continue };
                return Poll::Ready(Event::Incoming {
                    listener_id: listener.id,
                    upgrade: ready(Connection::new(route, socket)),
                    local_addr: listener.address(),
                    send_back_addr: multiaddr(from),
                });
            }
            match ready!(listener.socket.poll_accept(cx)) {
                Ok((socket, from)) if listener.calls.len() < BACKLOG as usize => {
                    listener.calls.push(answer(this.router.clone(), listener.ip, socket, from).boxed());
                }
                Ok(_) => {}
                Err(error) => return Poll::Ready(Event::ListenerError { listener_id: listener.id, error }),
            }
        }
    }
}

/// Finds out which peer of the lab is calling `own_ip`.
async fn answer(
    router: Arc<Router>,
    own_ip: Ipv4Addr,
    mut socket: TcpStream,
    mut from: SocketAddr,
) -> io::Result<Call> {
    let berth = router.row().berth();
    if berth.is_some() {
        let (caller, called) = timeout(DIAL_TIMEOUT, remote::answer(&mut socket)).await??;
        if called != own_ip {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        from.set_ip(caller.into());
    }
    let route = router.route(own_ip, from.ip()).ok_or(io::ErrorKind::NetworkUnreachable)?;
    berth.map_or(Ok(()), |berth| remote::size_buffers(&socket, &route, berth, SOCKET_BUFFER_BYTES as usize))?;
    Ok((route, socket, from))
}

/// Hangs for as long as a real handshake would go unanswered, then takes a round trip, even to be refused.
async fn dial(route: Route, to: SocketAddr) -> io::Result<Connection> {
    let answered = || route.far().answers_dials() && route.passes(Direction::Up) && route.passes(Direction::Down);
    loop {
        route.router.until(answered).await;
        sleep(2 * route.latency()).await;
        if answered() {
            break;
        }
    }
    if let (Some(berth), SocketAddr::V4(to)) = (route.far().berth(), to) {
        let socket = remote::call(berth, route.near_ip, *to.ip()).await?;
        remote::size_buffers(&socket, &route, berth, SOCKET_BUFFER_BYTES as usize)?;
        return Connection::new(route, socket);
    }
    let socket = socket()?;
    socket.bind((route.near_ip, 0).into())?;
    Connection::new(route, socket.connect(to).await?)
}

fn socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    Ok(socket)
}
