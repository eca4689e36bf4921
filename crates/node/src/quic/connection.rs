//! A QUIC connection as libp2p's swarm takes it.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use futures::{AsyncRead, AsyncWrite, FutureExt};
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent};
use noq::{Connection, ConnectionError, RecvStream, SendStream};
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

use super::prospects::{Failure, Prospects};
use super::{WINDOW_BYTES, watchdog};
use crate::admission::Presence;
use crate::transport::Socket;

type Halves = (SendStream, RecvStream);
type Joined = Compat<tokio::io::Join<RecvStream, SendStream>>;
type Opening = Option<BoxFuture<'static, Result<Halves, ConnectionError>>>;

pub(super) fn join((send, receive): Halves) -> Joined {
    tokio::io::join(receive, send).compat()
}

/// The connection closes when the swarm and every stream have let go of this.
struct Held {
    connection: Connection,
    presence: OnceLock<Presence>,
}

impl Drop for Held {
    fn drop(&mut self) {
        self.connection.close(0u8.into(), b"");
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
        self.held.connection.set_receive_window(WINDOW_BYTES.into());
        self
    }
}

fn poll_opening<F: Future<Output = Result<Halves, ConnectionError>> + Send + 'static>(
    held: &Arc<Held>,
    opening: &mut Opening,
    cx: &mut Context<'_>,
    open: fn(Connection) -> F,
) -> Poll<io::Result<Substream>> {
    let halves = ready!(opening.get_or_insert_with(|| open(held.connection.clone()).boxed()).poll_unpin(cx));
    *opening = None;
    Poll::Ready(Ok(Substream { stream: join(halves?), _held: held.clone() }))
}

impl StreamMuxer for Muxer {
    type Substream = Substream;
    type Error = io::Error;

    fn poll_inbound(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<Substream>> {
        let Self { held, inbound, .. } = self.get_mut();
        poll_opening(held, inbound, cx, |connection| async move { connection.accept_bi().await })
    }

    fn poll_outbound(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<Substream>> {
        let Self { held, outbound, .. } = self.get_mut();
        poll_opening(held, outbound, cx, |connection| async move { connection.open_bi().await })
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
