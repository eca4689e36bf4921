//! Knocks and answers on a stream.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite, AsyncWriteExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmstep_trust::door::{self, Progress};

pub(super) async fn write(
    stream: &mut (impl AsyncWrite + Unpin),
    version: u32,
    value: &impl Serialize,
) -> io::Result<()> {
    stream.write_all(&door::encode(version, value)).await?;
    stream.flush().await
}

/// Gives the sender's version too.
pub(super) async fn read<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(u32, T)> {
    let mut bytes = Vec::new();
    poll_fn(|cx| poll_read(stream, &mut bytes, cx)).await
}

/// As [`read`], with `bytes` holding what has arrived so far.
pub(super) fn poll_read<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    bytes: &mut Vec<u8>,
    cx: &mut Context<'_>,
) -> Poll<io::Result<(u32, T)>> {
    loop {
        let mut more = match door::decode(bytes).map_err(io::Error::other)? {
            Progress::Whole(version, value) => return Poll::Ready(Ok((version, value))),
            Progress::Needs(count) => vec![0; count],
        };
        match ready!(Pin::new(&mut *stream).poll_read(cx, &mut more))? {
            0 => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
            count => bytes.extend(&more[..count]),
        }
    }
}
