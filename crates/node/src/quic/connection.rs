//! A QUIC connection as libp2p's swarm takes it.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use futures::{AsyncRead, AsyncWrite, FutureExt};
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent};
use noq::{Connecting, RecvStream, SendStream};
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

use super::breaker::Guarded;
use super::prospects::{Failure, Prospects};
use super::{WINDOW_BYTES, controller, watchdog};
use crate::admission::Presence;
use crate::transport::Socket;

type Joined = Guarded<Compat<tokio::io::Join<RecvStream, SendStream>>>;
pub(super) type WeakConnection = Weak<Guarded<noq::Connection>>;
type Opening = Option<BoxFuture<'static, io::Result<Joined>>>;

/// A connection whose handshake has ended.
#[derive(Clone)]
pub(super) struct Connection(Arc<Guarded<noq::Connection>>);

impl Connection {
    pub(super) async fn establish(handshake: Guarded<Connecting>) -> io::Result<Self> {
        let breaker = handshake.breaker.clone();
        let connection = breaker.guard(handshake.finish().await??);
        connection.with(controller::introduce)?;
        Ok(Self(Arc::new(connection)))
    }

    pub(super) fn downgrade(&self) -> WeakConnection {
        Arc::downgrade(&self.0)
    }

    pub(super) fn with<R>(&self, call: impl FnOnce(&noq::Connection) -> R) -> io::Result<R> {
        self.0.with(call)
    }

    /// What this end writes on a stream of its own goes first. A link's chunks go back along the other end's.
    pub(super) async fn open(&self) -> io::Result<Joined> {
        let streams = self.0.breaker.guard(self.0.wait(noq::Connection::open_bi).await??);
        streams.with(|(send, _)| send.set_priority(1))??;
        streams.consume(|streams| self.join(streams))
    }

    pub(super) async fn accept(&self) -> io::Result<Joined> {
        Ok(self.join(self.0.wait(noq::Connection::accept_bi).await??))
    }

    fn join(&self, (send, receive): (SendStream, RecvStream)) -> Joined {
        self.0.breaker.guard(tokio::io::join(receive, send).compat())
    }

    pub(super) async fn closed(&self) {
        let _ = self.0.wait(|connection| connection.closed().boxed()).await;
    }

    pub(super) fn close(&self) {
        let _ = self.with(|connection| connection.close(0u8.into(), b""));
    }
}

/// The connection closes when the swarm and every stream have let go of this.
struct Held {
    connection: Connection,
    presence: OnceLock<Presence>,
}

impl Drop for Held {
    fn drop(&mut self) {
        self.connection.close();
    }
}

pub(crate) struct Muxer {
    held: Arc<Held>,
    inbound: Opening,
    outbound: Opening,
}

impl Muxer {
    /// Ties the connection to `socket`. If this end dialled, it says where to note that UDP has failed, and for whom.
    pub(super) fn new(connection: Connection, socket: impl Socket, dial: Option<(Arc<Prospects>, SocketAddr)>) -> Self {
        let on_failure = move || dial.iter().for_each(|(prospects, to)| prospects.on_failure(*to, Failure::Broken));
        tokio::spawn(watchdog::watch(connection.clone(), socket, on_failure));
        Self::unwatched(connection)
    }

    pub(super) fn unwatched(connection: Connection) -> Self {
        Self { held: Arc::new(Held { connection, presence: OnceLock::new() }), inbound: None, outbound: None }
    }

    pub(super) fn admit(self, presence: Presence) -> Self {
        self.held.presence.get_or_init(|| presence);
        let _ = self.held.connection.with(|connection| connection.set_receive_window(WINDOW_BYTES.into()));
        self
    }
}

fn poll_opening<F: Future<Output = io::Result<Joined>> + Send + 'static>(
    held: &Arc<Held>,
    opening: &mut Opening,
    cx: &mut Context<'_>,
    open: fn(Connection) -> F,
) -> Poll<io::Result<Substream>> {
    let stream = ready!(opening.get_or_insert_with(|| open(held.connection.clone()).boxed()).poll_unpin(cx));
    *opening = None;
    Poll::Ready(Ok(Substream { stream: stream?, _held: held.clone() }))
}

impl StreamMuxer for Muxer {
    type Substream = Substream;
    type Error = io::Error;

    fn poll_inbound(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<Substream>> {
        let Self { held, inbound, .. } = self.get_mut();
        poll_opening(held, inbound, cx, |connection| async move { connection.accept().await })
    }

    fn poll_outbound(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<Substream>> {
        let Self { held, outbound, .. } = self.get_mut();
        poll_opening(held, outbound, cx, |connection| async move { connection.open().await })
    }

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<StreamMuxerEvent>> {
        Poll::Pending
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

pub(crate) struct Substream {
    stream: Joined,
    _held: Arc<Held>,
}

impl AsyncRead for Substream {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Substream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_close(cx)
    }
}
