//! A home and the peers that it sends to, in tokio's paused time: real QUIC over a network that is a few queues.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::FutureExt;
use noq::udp::{RecvMeta, Transmit};
use noq::{AsyncUdpSocket, Connection, Endpoint, UdpSender};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, Sleep, sleep};

use crate::keys::Identity;
use crate::quic::{WINDOW_BYTES, controller, endpoint, node_endpoint, transport_config};

/// The home's machines have the ports below this.
const FIRST_FAR_PORT: u16 = 100;

#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub up_mbit: f64,
    /// Of each receiver.
    pub down_mbit: f64,
    pub queue_ms: u64,
    /// To the first receiver. Each further one is 3 ms farther.
    pub round_trip_ms: u64,
    /// Each way.
    pub loss: f64,
    /// Packets that come home are late by up to this much, in order, as on Wi-Fi.
    pub jitter_ms: u64,
}

#[derive(Clone, Debug)]
pub struct World(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    line: Line,
    luck: StdRng,
    uplink_drained_at: Instant,
    /// The home's downlink, if it has a limit: its Mbit/s, and when it will have drained.
    downlink: Option<(f64, Instant)>,
    /// How much longer a full packet takes than a short one, beyond its time on the lines.
    bulk_delay: Duration,
    has_old_receivers: bool,
    inboxes: HashMap<u16, Inbox>,
    count: u64,
}

#[derive(Debug)]
struct Inbox {
    packets: BTreeMap<(Instant, u64), (u16, Vec<u8>)>,
    drained_at: Instant,
    reader: Option<Waker>,
}

fn address(port: u16) -> SocketAddr {
    ([192, 0, 2, 1], port).into()
}

impl World {
    pub fn new(line: Line) -> Self {
        let (luck, uplink_drained_at) = (StdRng::seed_from_u64(1), Instant::now());
        Self(Arc::new(Mutex::new(State {
            line,
            luck,
            uplink_drained_at,
            downlink: None,
            bulk_delay: Duration::ZERO,
            has_old_receivers: false,
            inboxes: HashMap::new(),
            count: 0,
        })))
    }

    /// A node in the home.
    pub fn peer(&self) -> Endpoint {
        self.node(1)
    }

    fn node(&self, port: u16) -> Endpoint {
        let (identity, config, socket) = self.plug_in(port);
        node_endpoint(&identity, config, socket, Default::default()).unwrap()
    }

    /// Another machine there, which uses Cubic as most TCP does.
    pub fn housemate(&self) -> Endpoint {
        self.machine(2)
    }

    /// Connects to a new receiver, which adds what it reads to `bytes`.
    pub async fn connect(&self, from: &Endpoint, bytes: &Arc<AtomicU64>) -> Connection {
        let port = self.free_port();
        let is_old = self.0.lock().unwrap().has_old_receivers;
        let (far, bytes) = (if is_old { self.machine(port) } else { self.node(port) }, bytes.clone());
        tokio::spawn(async move { drain(far.accept().await.unwrap().await.unwrap(), bytes).await });
        let near = from.connect(address(port), "peer").unwrap().await.unwrap();
        controller::introduce(&near);
        near
    }

    /// Connects to a new node. Gives the home's end and the far one.
    pub async fn link(&self, from: &Endpoint) -> (Connection, Connection) {
        let port = self.free_port();
        let far = self.node(port);
        let (near, far) =
            tokio::join!(from.connect(address(port), "peer").unwrap(), async { far.accept().await.unwrap().await });
        let (near, far) = (near.unwrap(), far.unwrap());
        [&near, &far].into_iter().for_each(controller::introduce);
        (near, far)
    }

    /// The far end of a connection between a housemate and a server, which both use Cubic. The housemate reads all.
    pub async fn server(&self) -> Connection {
        let far = self.machine(self.free_port());
        let near = self.housemate().connect(far.local_addr().unwrap(), "peer").unwrap();
        tokio::spawn(async { drain(near.await.unwrap(), Arc::default()).await });
        far.accept().await.unwrap().await.unwrap()
    }

    fn free_port(&self) -> u16 {
        (FIRST_FAR_PORT..).find(|port| !self.0.lock().unwrap().inboxes.contains_key(port)).unwrap()
    }

    /// As a link does that gathers packets, or must ask for room before it sends a long one.
    pub fn delay_bulk(&self, delay: Duration) {
        self.0.lock().unwrap().bulk_delay = delay;
    }

    /// Those that are connected from now on write no stamps, as before version 3003.
    pub fn use_old_receivers(&self) {
        self.0.lock().unwrap().has_old_receivers = true;
    }

    pub fn limit_downlink(&self, mbit: f64) {
        self.0.lock().unwrap().downlink = Some((mbit, Instant::now()));
    }

    /// How long a packet would wait in the home's router now.
    pub fn queue(&self) -> Duration {
        self.0.lock().unwrap().uplink_drained_at - Instant::now()
    }

    pub fn set_up_mbit(&self, up_mbit: f64) {
        self.0.lock().unwrap().line.up_mbit = up_mbit;
    }

    fn machine(&self, port: u16) -> Endpoint {
        let (identity, config, socket) = self.plug_in(port);
        endpoint(&identity, config, socket, transport_config(), Default::default()).unwrap()
    }

    fn plug_in(&self, port: u16) -> (Identity, noq::EndpointConfig, Box<dyn AsyncUdpSocket>) {
        let inbox = Inbox { packets: BTreeMap::new(), drained_at: Instant::now(), reader: None };
        self.0.lock().unwrap().inboxes.insert(port, inbox);
        let socket = Socket { plug: Plug { world: self.clone(), port }, timer: Box::pin(sleep(Duration::ZERO)) };
        let mut config = noq::EndpointConfig::default();
        config.rng_seed(Some([port as u8; 32]));
        (Identity::from_secret([port as u8; 32]), config, Box::new(socket))
    }
}

async fn drain(connection: Connection, bytes: Arc<AtomicU64>) {
    controller::introduce(&connection);
    connection.set_receive_window(WINDOW_BYTES.into());
    while let Ok((_, mut stream)) = connection.accept_bi().await {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(Some(count)) = stream.read(&mut buffer).await {
            bytes.fetch_add(count as u64, Relaxed);
        }
    }
}

impl State {
    fn carry(&mut self, from: u16, to: u16, packet: &[u8]) -> Option<()> {
        let (line, ms, now) = (self.line, Duration::from_millis, Instant::now());
        let pass = |drained_at: &mut Instant, at: Instant, mbit: f64| {
            (*drained_at <= at + ms(line.queue_ms)).then(|| {
                *drained_at = at.max(*drained_at) + Duration::from_secs_f64(packet.len() as f64 * 8e-6 / mbit);
                *drained_at
            })
        };
        let latency = ms(line.round_trip_ms + 3 * u64::from(from.max(to) - FIRST_FAR_PORT)) / 2;
        let inbox = self.inboxes.get_mut(&to)?;
        let due = if from < FIRST_FAR_PORT {
            let left_at = pass(&mut self.uplink_drained_at, now, line.up_mbit)?;
            let latency = latency + self.bulk_delay * u32::from(packet.len() > 1000);
            pass(&mut inbox.drained_at, left_at + latency, line.down_mbit)?
        } else {
            // One draw for each 20 ms, since it is the medium that is busy and not the packet that is unlucky.
            if inbox.drained_at + ms(20) < now {
                inbox.drained_at = now + ms(self.luck.random_range(0..=line.jitter_ms));
            }
            let at = inbox.drained_at.max(now);
            self.downlink.as_mut().map_or(Some(at), |(mbit, drained_at)| pass(drained_at, at, *mbit))? + latency
        };
        if !self.luck.random_bool(line.loss) {
            self.count += 1;
            inbox.packets.insert((due, self.count), (from, packet.to_vec()));
            inbox.reader.take()?.wake();
        }
        Some(())
    }
}

#[derive(Clone, Debug)]
struct Plug {
    world: World,
    port: u16,
}

impl UdpSender for Plug {
    fn poll_send(self: Pin<&mut Self>, transmit: &Transmit<'_>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        for packet in transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX)) {
            self.world.0.lock().unwrap().carry(self.port, transmit.destination.port(), packet);
        }
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        NonZeroUsize::new(64).unwrap()
    }
}

#[derive(Debug)]
struct Socket {
    plug: Plug,
    timer: Pin<Box<Sleep>>,
}

impl AsyncUdpSocket for Socket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(self.plug.clone())
    }

    fn poll_recv(
        &mut self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        arrivals: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut world = self.plug.world.0.lock().unwrap();
        let inbox = world.inboxes.get_mut(&self.plug.port).unwrap();
        inbox.reader = Some(cx.waker().clone());
        let Some(first) = inbox.packets.first_entry() else { return Poll::Pending };
        if first.key().0 > Instant::now() {
            self.timer.as_mut().reset(first.key().0);
            ready!(self.timer.poll_unpin(cx));
        }
        let ((from, packet), arrival) = (first.remove(), &mut arrivals[0]);
        buffers[0][..packet.len()].copy_from_slice(&packet);
        (arrival.addr, arrival.len, arrival.stride) = (address(from), packet.len(), packet.len());
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(address(self.plug.port))
    }

    fn may_fragment(&self) -> bool {
        false
    }
}
