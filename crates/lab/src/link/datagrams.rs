//! A UDP socket as seen through the emulated link. Its datagrams share the router's two queues with the streams.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::OptionFuture;
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::{RcvBuf, RcvBufForce};
use noq::udp::{RecvMeta, Transmit};
use noq::{AsyncUdpSocket, UdpSender};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use swarmstep_node::transport::Datagrams;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::burst::{Burst, DelayLine};
use super::router::{Direction, EARLY, Route, Router};

/// So many full datagrams fit in one real one.
const BURST_DATAGRAMS_MAX: NonZeroUsize = NonZeroUsize::new(32).unwrap();
/// A burst arrives all at once, so it takes no longer than this on the slower link, lest that look like a queue.
const BURST_TIME: Duration = Duration::from_millis(2);
/// Bursts that wait to be read, or to be taken to the router. More are lost, as with a real socket.
const WAITING_BURSTS_MAX: usize = 4096;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// How long a NAT lets replies in, as Linux's does.
const NAT_MEMORY: Duration = Duration::from_secs(30);

/// Sockets on the peer's own address, whatever address they are asked for. They follow the peer when it moves, and send
/// nothing outside the lab.
pub fn datagrams(router: Arc<Router>) -> Datagrams {
    Arc::new(move |asked| {
        let (outbox, departures) = mpsc::channel(WAITING_BURSTS_MAX);
        let (arrivals, inbox) = mpsc::channel(WAITING_BURSTS_MAX);
        let carrier = Carrier::bind(router.clone(), asked.port())?;
        let address = SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), carrier.address.port());
        tokio::spawn(carrier.run(departures, arrivals));
        Ok(Box::new(Socket { address, outbox: Sender(outbox), inbox }))
    })
}

#[derive(Debug)]
struct Socket {
    address: SocketAddr,
    outbox: Sender,
    inbox: mpsc::Receiver<Burst>,
}

impl AsyncUdpSocket for Socket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(self.outbox.clone())
    }

    fn poll_recv(
        &mut self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        arrivals: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        // As many at once as the kernel would give.
        let mut bursts = Vec::new();
        if ready!(self.inbox.poll_recv_many(cx, &mut bursts, buffers.len().min(arrivals.len()))) == 0 {
            return Poll::Ready(Err(io::ErrorKind::NetworkDown.into()));
        }
        for ((burst, buffer), arrival) in bursts.iter().zip(buffers).zip(arrivals) {
            let bytes = burst.contents().len().min(buffer.len());
            buffer[..bytes].copy_from_slice(&burst.contents()[..bytes]);
            (arrival.addr, arrival.len, arrival.stride) = (burst.from().into(), bytes, burst.stride());
        }
        Poll::Ready(Ok(bursts.len()))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }

    fn max_receive_segments(&self) -> NonZeroUsize {
        BURST_DATAGRAMS_MAX
    }

    fn may_fragment(&self) -> bool {
        false
    }
}

/// Datagrams that have been sent, end to end, and have yet to reach the router.
#[derive(Debug)]
struct Departure {
    to: SocketAddrV4,
    stride: usize,
    contents: Vec<u8>,
}

#[derive(Clone, Debug)]
struct Sender(mpsc::Sender<Departure>);

impl UdpSender for Sender {
    fn poll_send(self: Pin<&mut Self>, transmit: &Transmit<'_>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let SocketAddr::V4(to) = transmit.destination {
            let stride = transmit.segment_size.unwrap_or(transmit.contents.len()).max(1);
            let _ = self.0.try_send(Departure { to, stride, contents: transmit.contents.to_vec() });
        }
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        BURST_DATAGRAMS_MAX
    }
}

/// Carries a socket's datagrams while the peer is at one address.
struct Carrier {
    router: Arc<Router>,
    address: SocketAddrV4,
    socket: UdpSocket,
    leaving: DelayLine,
    arriving: DelayLine,
    /// When a datagram was last sent to each address.
    sent_to: FxHashMap<SocketAddrV4, Instant>,
    luck: ChaCha8Rng,
}

impl Carrier {
    fn bind(router: Arc<Router>, port: u16) -> io::Result<Self> {
        let ip = router.ip();
        let socket = std::net::UdpSocket::bind(router.real_address().unwrap_or(SocketAddrV4::new(ip, port)))?;
        socket.set_nonblocking(true)?;
        // Only root may pass the system's limit. Anybody else gets as much as that allows.
        setsockopt(&socket, RcvBufForce, &SOCKET_BUFFER_BYTES)
            .or_else(|_| setsockopt(&socket, RcvBuf, &SOCKET_BUFFER_BYTES))?;
        let address = SocketAddrV4::new(ip, if port == 0 { socket.local_addr()?.port() } else { port });
        let (leaving, arriving, sent_to) = Default::default();
        let luck = ChaCha8Rng::seed_from_u64(ip.to_bits().into());
        Ok(Self { router, address, socket: UdpSocket::from_std(socket)?, leaving, arriving, sent_to, luck })
    }

    /// Ends when the socket is dropped.
    async fn run(mut self, mut departures: mpsc::Receiver<Departure>, arrivals: mpsc::Sender<Burst>) -> io::Result<()> {
        loop {
            let (router, address) = (self.router.clone(), self.address);
            tokio::select! {
                biased;
                () = arrivals.closed() => return Ok(()),
                () = router.until(|| router.ip() != *address.ip()) => {}
                () = self.carry(&mut departures, &arrivals) => {}
            }
            self = Self::bind(router, address.port())?;
        }
    }

    async fn carry(mut self, departures: &mut mpsc::Receiver<Departure>, arrivals: &mpsc::Sender<Burst>) {
        let (mut buffer, mut departed) = (vec![0; 1 << 16], Vec::new());
        loop {
            let due = self.leaving.first_due().into_iter().chain(self.arriving.first_due()).min();
            tokio::select! {
                1.. = departures.recv_many(&mut departed, WAITING_BURSTS_MAX) => {}
                _ = self.socket.readable() => {}
                Some(()) = OptionFuture::from(due.map(|due| self.router.pace(due, None))) => {}
            }
            // Whatever woke it, it does all that there is to do.
            let now = Instant::now();
            departed.drain(..).for_each(|departure| self.queue_up(now, &departure));
            for _ in 0..WAITING_BURSTS_MAX {
                let Ok(bytes) = self.socket.try_recv(&mut buffer) else { break };
                self.queue_down(now, &buffer[..bytes]);
            }
            while let Some(burst) = self.arriving.take(now + EARLY) {
                let _ = arrivals.try_send(burst);
            }
            while let Some(burst) = self.leaving.take(now + EARLY) {
                self.send(&burst).await;
            }
            tokio::task::consume_budget().await;
        }
    }

    /// The route to `far`, if nothing is in its way.
    fn route(&self, far: SocketAddrV4, direction: Direction) -> Option<Route> {
        self.router.route(*self.address.ip(), (*far.ip()).into()).filter(|route| route.passes(direction))
    }

    /// The sender holds datagrams for the whole way, and draws the losses of both links.
    fn queue_up(&mut self, now: Instant, Departure { to, stride, contents }: &Departure) {
        let Some(route) = self.route(*to, Direction::Up) else { return };
        let (near, far) = (route.router.row(), route.far());
        self.sent_to.insert(*to, now);
        let slower = near.up_bytes_per_s().into_iter().chain(far.down_bytes_per_s()).min();
        let together = slower.map_or(usize::MAX, |rate| (rate as f64 * BURST_TIME.as_secs_f64()) as usize / stride);
        let survival = (1.0 - near.loss()) * (1.0 - far.loss());
        for part in contents.chunks(stride * together.clamp(1, BURST_DATAGRAMS_MAX.get())) {
            let offer = |rate| self.router.uplink.offer(now, part.len(), rate);
            let Some(leaves_at) = near.up_bytes_per_s().map_or(Some(now), offer) else { return };
            near.counters.sent_bytes.fetch_add(part.len() as u64, Relaxed);
            let survivors: Vec<_> = part.chunks(*stride).filter(|_| self.luck.random_bool(survival)).collect();
            if let Some(burst) = Burst::new(self.address, *to, &survivors) {
                self.leaving.put(leaves_at + route.latency(), burst);
            }
        }
    }

    async fn send(&self, burst: &Burst) {
        // A closed laptop has no kernel to keep datagrams for it.
        if let Some(route) = self.route(burst.to(), Direction::Up).filter(|route| !route.far().is_frozen()) {
            let real_address = route.far().berth().map_or(burst.to(), |berth| berth.address);
            let _ = self.socket.send_to(burst.encoded(), real_address).await;
        }
    }

    fn queue_down(&mut self, now: Instant, bytes: &[u8]) {
        let Some(burst) = Burst::decode(bytes).filter(|burst| burst.to() == self.address) else { return };
        let row = self.router.row();
        let is_reply = self.sent_to.get(&burst.from()).is_some_and(|at| now - *at < NAT_MEMORY);
        let is_let_in = |route: Route| row.is_dialable() || is_reply && row.takes_replies_from(route.far());
        if self.route(burst.from(), Direction::Down).is_some_and(is_let_in) {
            let offer = |rate| self.router.downlink.offer(now, burst.contents().len(), rate);
            if let Some(due) = row.down_bytes_per_s().map_or(Some(now), offer) {
                self.arriving.put(due, burst);
            }
        }
    }
}
