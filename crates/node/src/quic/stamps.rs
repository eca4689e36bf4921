//! Says in each packet when the last one from its receiver came, so that the receiver can time the way out by itself.
//!
//! A round trip also grows when an acknowledgement is put off, when the other's uplink or this peer's downlink is full,
//! and when this peer reads its socket late. None of those is a reason to send less.
//!
//! QUIC has no place for the time, but a receiver chooses the id by which packets name its connection. This one's ids end
//! in [`BLANK`]. A sender that finds that in a packet writes the time over it, and the receiver puts it back before QUIC
//! checks the packet. A peer that knows nothing of this leaves the blank as it is, and its own ids have none.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use noq::udp::{RecvMeta, Transmit};
use noq::{AsyncUdpSocket, EndpointConfig, UdpSender};
use noq_proto::{ConnectionId, ConnectionIdGenerator, HashedConnectionIdGenerator, InvalidCid};
use rustc_hash::FxHashMap;

/// One packet in four billion to an older peer has these bytes there by chance, and is lost.
const BLANK: [u8; 4] = [0xb1, 0xa2, 0x7c, 0x5e];
/// The part of an id that is the library's own.
const ID_BYTES: usize = 8;
/// Set in the first byte of the handshake's packets, whose ids are elsewhere.
const LONG_HEADER: u8 = 0x80;
/// What ends a packet, and must not be written over: its authentication tag, or the token of a reset.
const TAG_BYTES: usize = 16;

/// Microseconds on some peer's clock. They wrap around, and only differences mean anything.
#[derive(Clone, Copy, Debug)]
struct Stamp(u32);

/// The last packet from one address.
#[derive(Clone, Copy, Debug, Default)]
struct Packet {
    came_at: Option<Stamp>,
    /// What it said, by its sender's clock.
    stamp: Option<Stamp>,
}

type Latest = Mutex<Packet>;

/// One endpoint's clock, and the last packets of those that it is connected to.
#[derive(Debug)]
pub(super) struct Stamps {
    origin: Instant,
    latest: Mutex<FxHashMap<(IpAddr, u16), Weak<Latest>>>,
}

impl Stamps {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self { origin: now(), latest: Mutex::default() })
    }

    /// Makes an endpoint with this `config` write and read stamps, if it is given the socket that is returned.
    pub(super) fn fit(
        self: &Arc<Self>,
        config: &mut EndpointConfig,
        socket: Box<dyn AsyncUdpSocket>,
    ) -> Box<dyn AsyncUdpSocket> {
        config.cid_generator(Arc::new(|| Box::new(Ids(HashedConnectionIdGenerator::new()))));
        Box::new(Socket { socket, stamps: self.clone() })
    }

    /// Keeps the stamps of packets from `address`, for as long as the way to it is held.
    pub(super) fn way_to(self: &Arc<Self>, address: SocketAddr) -> WayOut {
        let mut all = lock(&self.latest);
        all.retain(|_, latest| latest.strong_count() > 0);
        let entry = all.entry(key_of(address)).or_default();
        let latest = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&latest);
        WayOut { stamps: self.clone(), latest, least: None }
    }

    fn at(&self, time: Instant) -> Stamp {
        Stamp(time.saturating_duration_since(self.origin).as_micros() as u32)
    }
}

/// The way to one peer.
#[derive(Debug)]
pub(super) struct WayOut {
    stamps: Arc<Stamps>,
    latest: Arc<Latest>,
    /// How far its clock is ahead of a packet's time of sending, when one arrives that has met no queue.
    least: Option<u32>,
}

impl WayOut {
    /// For how long a packet that has just been acknowledged was held up on its way, if that is known.
    /// `base` is the round trip with no queue.
    ///
    /// That is no less than nothing and no more than the whole round trip was held up. A reading outside those bounds
    /// corrects `least`, which so follows clocks that drift or jump.
    pub(super) fn queue(&mut self, sent: Instant, base: Duration) -> Option<Duration> {
        let ahead = lock(&self.latest).stamp?.0.wrapping_sub(self.stamps.at(sent).0);
        // The stamp may be of a later packet than the acknowledgement, so the time is read after it.
        let most = now().saturating_duration_since(sent + base).as_micros().min(i32::MAX as u128) as i32;
        let queue = self.least.map_or(0, |least| (ahead.wrapping_sub(least) as i32).clamp(0, most)) as u32;
        self.least = Some(ahead.wrapping_sub(queue));
        Some(Duration::from_micros(queue.into()))
    }
}

fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds this")
}

fn key_of(address: SocketAddr) -> (IpAddr, u16) {
    (address.ip().to_canonical(), address.port())
}

/// Where a packet has its blank or its stamp, if it can have one.
fn place_in(packet: &mut [u8]) -> Option<&mut [u8; 4]> {
    let (first, rest) = packet.split_last_chunk_mut::<TAG_BYTES>()?.0.split_first_mut()?;
    rest.get_mut(ID_BYTES..)?.first_chunk_mut().filter(|_| *first & LONG_HEADER == 0)
}

struct Ids(HashedConnectionIdGenerator);

impl ConnectionIdGenerator for Ids {
    fn generate_cid(&mut self) -> ConnectionId {
        ConnectionId::new(&[&self.0.generate_cid()[..], &BLANK].concat())
    }

    fn validate(&self, id: ConnectionId) -> Result<(), InvalidCid> {
        self.0.validate(ConnectionId::new(id.get(..ID_BYTES).ok_or(InvalidCid)?))
    }

    fn cid_len(&self) -> usize {
        ID_BYTES + BLANK.len()
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

#[derive(Debug)]
struct Socket {
    socket: Box<dyn AsyncUdpSocket>,
    stamps: Arc<Stamps>,
}

impl AsyncUdpSocket for Socket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(Sender { sender: self.socket.create_sender(), stamps: self.stamps.clone() })
    }

    fn poll_recv(
        &mut self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        arrivals: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(self.socket.poll_recv(cx, buffers, arrivals))?;
        let (all, came_at) = (lock(&self.stamps.latest), Some(self.stamps.at(now())));
        for (buffer, arrival) in buffers.iter_mut().zip(&arrivals[..count]) {
            let mut stamp = None;
            for packet in buffer[..arrival.len].chunks_mut(arrival.stride.max(1)) {
                let written = place_in(packet).map(|place| std::mem::replace(place, BLANK));
                stamp = written.filter(|bytes| *bytes != BLANK).map(|bytes| Stamp(u32::from_le_bytes(bytes)));
            }
            if let Some(latest) = all.get(&key_of(arrival.addr)).and_then(Weak::upgrade) {
                *lock(&latest) = Packet { came_at, stamp };
            }
        }
        Poll::Ready(Ok(count))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_receive_segments(&self) -> NonZeroUsize {
        self.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}

#[derive(Debug)]
struct Sender {
    sender: Pin<Box<dyn UdpSender>>,
    stamps: Arc<Stamps>,
}

impl UdpSender for Sender {
    fn poll_send(mut self: Pin<&mut Self>, transmit: &Transmit<'_>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let latest = lock(&self.stamps.latest).get(&key_of(transmit.destination)).and_then(Weak::upgrade);
        let Some(Stamp(time)) = latest.and_then(|latest| lock(&latest).came_at) else {
            return self.sender.as_mut().poll_send(transmit, cx);
        };
        thread_local!(static COPY: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        COPY.with_borrow_mut(|contents| {
            transmit.contents.clone_into(contents);
            let places = contents.chunks_mut(transmit.segment_size.unwrap_or(usize::MAX).max(1)).filter_map(place_in);
            places.filter(|place| **place == BLANK).for_each(|place| *place = time.to_le_bytes());
            self.sender.as_mut().poll_send(&Transmit { contents, ..transmit.clone() }, cx)
        })
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        self.sender.max_transmit_segments()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_way_out_is_timed_whatever_the_way_back_takes_and_though_the_other_clock_wraps_or_jumps() {
        let (mut way, ms) = (Stamps::new().way_to(([192, 0, 2, 1], 1).into()), Duration::from_millis);
        let mut time = async |ahead_ms: u32, out_ms: u64, back_ms: u64| {
            let sent = now();
            tokio::time::advance(ms(25 + out_ms)).await;
            lock(&way.latest).stamp = Some(Stamp(way.stamps.at(now()).0.wrapping_add(ahead_ms.wrapping_mul(1000))));
            tokio::time::advance(ms(25 + back_ms)).await;
            way.queue(sent, ms(50)).unwrap().as_millis()
        };
        let soon_wraps = u32::MAX / 1000 - 100;
        assert_eq!(
            [time(soon_wraps, 0, 10).await, time(soon_wraps, 7, 90).await, time(soon_wraps, 30, 0).await],
            [0, 7, 30]
        );
        for jumped in [500_000, 20] {
            assert_eq!([time(jumped, 0, 0).await, time(jumped, 7, 90).await], [0, 7]);
        }
    }
}
