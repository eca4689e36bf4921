//! Several streams over one connection, with flow control left to TCP: libp2p's mplex, and how it lets go of things.
//!
//! yamux has a window of its own, which cannot be set. It stays at one chunk a round trip once a home router's queue
//! has made that trip a few times as long as when yamux timed it (journal/kernel-links.md).

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::future::Ready;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, FutureExt};
use libp2p::core::UpgradeInfo;
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent, StreamMuxerExt};
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade};
use libp2p_mplex::Multiplex;

use super::short_frames::{MAX_FRAME_BYTES, ShortFrames};
use crate::tuning::MAX_STREAMS;

/// With more than this waiting on any stream, the socket is not read.
const MAX_UNREAD_FRAMES: usize = 4;

pub(super) fn config() -> Config {
    let mut config = libp2p_mplex::Config::new();
    config.set_max_num_streams(MAX_STREAMS).set_max_buffer_size(MAX_UNREAD_FRAMES);
    config.set_split_send_size(MAX_FRAME_BYTES);
    Config(config)
}

/// mplex, over [`ShortFrames`].
#[derive(Clone)]
pub(super) struct Config(libp2p_mplex::Config);

impl UpgradeInfo for Config {
    type Info = <libp2p_mplex::Config as UpgradeInfo>::Info;
    type InfoIter = <libp2p_mplex::Config as UpgradeInfo>::InfoIter;

    fn protocol_info(&self) -> Self::InfoIter {
        self.0.protocol_info()
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> InboundConnectionUpgrade<S> for Config {
    type Output = Multiplex<ShortFrames<S>>;
    type Error = io::Error;
    type Future = Ready<io::Result<Self::Output>>;

    fn upgrade_inbound(self, socket: S, info: Self::Info) -> Self::Future {
        self.0.upgrade_inbound(ShortFrames::new(socket), info)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> OutboundConnectionUpgrade<S> for Config {
    type Output = Multiplex<ShortFrames<S>>;
    type Error = io::Error;
    type Future = Ready<io::Result<Self::Output>>;

    fn upgrade_outbound(self, socket: S, info: Self::Info) -> Self::Future {
        self.0.upgrade_outbound(ShortFrames::new(socket), info)
    }
}

/// A multiplexer that closes by letting go of its socket. It would otherwise flush, which never ends if the other side is
/// frozen, and that is just when connections are closed.
pub(super) struct Muxer<M>(pub M);

impl<M: StreamMuxer<Substream: Unpin> + Unpin> StreamMuxer for Muxer<M> {
    type Substream = Substream<M::Substream>;
    type Error = M::Error;

    fn poll_inbound(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<Self::Substream, M::Error>> {
        self.0.poll_inbound_unpin(cx).map_ok(Substream)
    }

    fn poll_outbound(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<Self::Substream, M::Error>> {
        self.0.poll_outbound_unpin(cx).map_ok(Substream)
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<StreamMuxerEvent, M::Error>> {
        self.0.poll_unpin(cx)
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Result<(), M::Error>> {
        Poll::Ready(Ok(()))
    }
}

/// A stream that can be dropped at any moment without harm to its connection.
pub(super) struct Substream<S: AsyncRead + Unpin>(S);

impl<S: AsyncRead + Unpin> Drop for Substream<S> {
    fn drop(&mut self) {
        // If this is the stream that the socket waits for, mplex would wait for ever unless a new frame is taken.
        let mut scrap = [0; MAX_FRAME_BYTES];
        for _ in 0..=MAX_UNREAD_FRAMES {
            let Some(Ok(1..)) = self.0.read(&mut scrap).now_or_never() else { break };
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Substream<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Substream<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_close(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use futures::AsyncWriteExt;
    use tokio::task::unconstrained;
    use tokio_util::compat::TokioAsyncReadCompatExt;

    use super::*;

    #[tokio::test]
    async fn a_stream_that_is_dropped_unread_does_not_hold_up_the_others() {
        let (near, far) = tokio::io::duplex(1 << 20);
        let mut near = Muxer(config().upgrade_outbound(near.compat(), "").await.unwrap());
        let mut far = Muxer(config().upgrade_inbound(far.compat(), "").await.unwrap());
        let mut flood = poll_fn(|cx| near.poll_outbound_unpin(cx)).await.unwrap();
        flood.write_all(&[0; 8 * MAX_FRAME_BYTES]).await.unwrap();
        let mut second = poll_fn(|cx| near.poll_outbound_unpin(cx)).await.unwrap();
        second.flush().await.unwrap();

        let unread = poll_fn(|cx| far.poll_inbound_unpin(cx)).await.unwrap();
        for _ in 0..8 {
            assert!(poll_fn(|cx| far.poll_inbound_unpin(cx)).now_or_never().is_none());
        }
        drop(unread);
        let next = tokio::time::timeout(Duration::from_secs(20), poll_fn(|cx| far.poll_inbound_unpin(cx)));
        next.await.expect("the second stream arrives").unwrap();
    }

    /// How many bytes a peer with frames of this length can leave on streams that are not read.
    async fn left_unread(frame_bytes: usize) -> usize {
        let (near, far) = tokio::io::duplex(2 * frame_bytes);
        let mut patched = libp2p_mplex::Config::new();
        patched.set_split_send_size(frame_bytes);
        let mut near = patched.upgrade_outbound(near.compat(), "").await.unwrap();
        let mut far = config().upgrade_inbound(far.compat(), "").await.unwrap();
        let (frame, mut bytes, mut opened_there, mut opened_here) = (vec![0; frame_bytes], 0, Vec::new(), Vec::new());
        for _ in 0..MAX_STREAMS {
            let mut stream = poll_fn(|cx| near.poll_outbound_unpin(cx)).await.unwrap();
            for _ in 0..MAX_UNREAD_FRAMES {
                stream.write_all(&frame).await.unwrap();
                stream.flush().await.unwrap();
                while let Some(opened) = unconstrained(poll_fn(|cx| far.poll_inbound_unpin(cx))).now_or_never() {
                    let Ok(opened) = opened else { return bytes };
                    opened_there.push(opened);
                }
                bytes += frame_bytes;
            }
            opened_here.push(stream);
        }
        bytes
    }

    #[tokio::test]
    async fn a_connection_holds_only_a_few_megabytes_that_nobody_reads() {
        assert_eq!(left_unread(MAX_FRAME_BYTES).await, MAX_STREAMS * MAX_UNREAD_FRAMES * MAX_FRAME_BYTES);
        let bytes = left_unread(1 << 20).await;
        assert!(bytes < 5 << 20, "{bytes} bytes");
    }
}
