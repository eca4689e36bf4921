//! Counts the bytes on a node's sockets, and paces those that it writes.

use std::io;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{AsyncRead, AsyncWrite, FutureExt};
use libp2p::core::Transport;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::transport::{RawTransport, Socket};

/// One write takes this much of the capped link's time at most, so that connections take short turns.
const TURN: Duration = Duration::from_millis(10);
const MIN_TURN_BYTES: usize = 1024;
/// Time left unused is made up for only this far back. It covers a late timer, which on Windows is 16 ms.
const SLACK: Duration = Duration::from_millis(25);

/// What all of a node's sockets share.
#[derive(Debug)]
pub(crate) struct Meter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    /// Sockets fail once the two add up to this.
    allowed_bytes: AtomicU64,
    pace: Option<Pace>,
}

#[derive(Debug)]
struct Pace {
    bytes_per_s: f64,
    /// When all that has been written would have left at this speed.
    free_at: Mutex<Instant>,
}

impl Pace {
    fn turn_bytes(&self) -> usize {
        MIN_TURN_BYTES.max((self.bytes_per_s * TURN.as_secs_f64()) as usize)
    }

    /// Books the time for what a connection has written, and says until when that connection must wait. Paying
    /// afterwards lets a quiet connection's heartbeat pass the bulk of the others.
    fn charge(&self, bytes: usize) -> Option<Instant> {
        let now = Instant::now();
        let mut free_at = self.free_at.lock().expect("adding cannot panic");
        *free_at = now.checked_sub(SLACK).unwrap_or(now).max(*free_at);
        *free_at += Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        (*free_at > now).then_some(*free_at)
    }
}

impl Meter {
    pub(crate) fn new(max_upload_bytes_per_s: Option<NonZeroU64>) -> Arc<Self> {
        let pace = |cap: NonZeroU64| Pace { bytes_per_s: cap.get() as f64, free_at: Mutex::new(Instant::now()) };
        Arc::new(Self {
            sent_bytes: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
            allowed_bytes: AtomicU64::new(u64::MAX),
            pace: max_upload_bytes_per_s.map(pace),
        })
    }

    /// The same transport, with every socket going through this meter.
    pub(crate) fn wrap(self: &Arc<Self>, raw: RawTransport) -> RawTransport {
        let meter = self.clone();
        raw.map(move |socket, _| Box::new(Metered { socket, meter, pause: Pause::default() }) as Box<dyn Socket>)
            .boxed()
    }

    pub(crate) fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    pub(crate) fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Relaxed)
    }

    pub(crate) fn moved_bytes(&self) -> u64 {
        self.sent_bytes() + self.received_bytes()
    }

    /// Sets how much may have been moved, counted from the node's start.
    pub(crate) fn allow(&self, moved_bytes: u64) {
        self.allowed_bytes.store(moved_bytes, Relaxed);
    }

    /// The most that one write may take.
    pub(super) fn turn_bytes(&self) -> usize {
        self.pace.as_ref().map_or(usize::MAX, Pace::turn_bytes)
    }

    pub(super) fn count_sent(&self, bytes: usize) -> Pause {
        self.sent_bytes.fetch_add(bytes as u64, Relaxed);
        Pause(self.pace.as_ref().and_then(|pace| pace.charge(bytes)).map(|until| Box::pin(sleep_until(until))))
    }

    pub(super) fn count_received(&self, bytes: usize) {
        self.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// How many of `wanted` bytes may still be moved.
    pub(super) fn grant(&self, wanted: usize) -> io::Result<usize> {
        match self.allowed_bytes.load(Relaxed).saturating_sub(self.moved_bytes()) {
            0 => Err(io::ErrorKind::QuotaExceeded.into()),
            left => Ok(left.min(wanted as u64) as usize),
        }
    }
}

/// How long a connection must wait before it sends again.
#[derive(Debug, Default)]
pub(super) struct Pause(Option<Pin<Box<Sleep>>>);

impl Pause {
    pub(super) fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if let Some(sleep) = &mut self.0 {
            ready!(sleep.poll_unpin(cx));
        }
        self.0 = None;
        Poll::Ready(())
    }
}

struct Metered<S> {
    socket: S,
    meter: Arc<Meter>,
    pause: Pause,
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let granted = self.meter.grant(buffer.len())?;
        let read = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer[..granted]))?;
        self.meter.count_received(read);
        Poll::Ready(Ok(read))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { socket, meter, pause } = &mut *self;
        ready!(pause.poll(cx));
        let granted = meter.grant(bytes.len())?.min(meter.turn_bytes());
        let written = ready!(Pin::new(socket).poll_write(cx, &bytes[..granted]))?;
        *pause = meter.count_sent(written);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_close(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::io::{AsyncReadExt, AsyncWriteExt, repeat, sink};

    use super::*;

    fn metered<S>(socket: S, meter: &Arc<Meter>) -> Metered<S> {
        Metered { socket, meter: meter.clone(), pause: Pause::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_capped_speed_evenly() {
        let (meter, began) = (Meter::new(NonZeroU64::new(100_000)), Instant::now());
        let upload = async |_| {
            metered(sink(), &meter).write_all(&[0; 200_000]).await.unwrap();
            began.elapsed().as_secs_f64()
        };
        let took_s = join_all((0..5).map(upload)).await;
        assert!(took_s.iter().all(|took_s| (9.8..10.1).contains(took_s)), "{took_s:?}");
        assert_eq!(meter.sent_bytes(), 1_000_000);
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_spell_buys_no_burst() {
        let meter = Meter::new(NonZeroU64::new(100_000));
        tokio::time::sleep(Duration::from_secs(60)).await;
        let began = Instant::now();
        metered(sink(), &meter).write_all(&[0; 100_000]).await.unwrap();
        assert!(began.elapsed() > Duration::from_millis(950));
    }

    #[tokio::test]
    async fn not_one_byte_passes_beyond_the_allowance() {
        let meter = Meter::new(None);
        meter.allow(1500);
        metered(sink(), &meter).write_all(&[0; 1000]).await.unwrap();
        assert!(metered(repeat(0), &meter).read_exact(&mut [0; 1000]).await.is_err());
        assert!(metered(sink(), &meter).write_all(&[0]).await.is_err());
        assert_eq!((meter.sent_bytes(), meter.received_bytes()), (1000, 500));
    }
}
