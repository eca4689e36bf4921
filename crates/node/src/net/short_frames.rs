//! Refuses long frames before the multiplexer has read them.
//!
//! mplex keeps a few frames for each stream that is not being read, and takes frames of up to 1 MB, which cannot be set.
//! That would be 260 MB for one connection.
//!
//! It also keeps the encrypted frames beneath it as short. Nothing of one can be read until all of it has come, and
//! Noise would make them 64 kB. That takes seconds on a share of a thin link, in which its sender would seem silent.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};

/// The longest frame that a peer sends, or takes.
pub(super) const MAX_FRAME_BYTES: usize = 16 << 10;

/// Where in a frame the next byte belongs. A frame is a header and a length, both varints, and then its data.
#[derive(Clone, Copy)]
enum Place {
    Header,
    Length { so_far: usize, shift: u32 },
    Data { left: usize },
}

/// A socket that carries mplex's frames, and fails at the first that is too long.
pub(super) struct ShortFrames<S> {
    socket: S,
    /// `None` once it has failed.
    place: Option<Place>,
    unflushed_bytes: usize,
}

impl<S> ShortFrames<S> {
    pub(super) fn new(socket: S) -> Self {
        Self { socket, place: Some(Place::Header), unflushed_bytes: 0 }
    }
}

impl Place {
    /// The place after `bytes`, unless they begin a frame that is too long.
    fn after(mut self, mut bytes: &[u8]) -> Option<Self> {
        while let Some(&byte) = bytes.first() {
            let (is_last, mut taken) = (byte < 0x80, 1);
            self = match self {
                Self::Header if is_last => Self::Length { so_far: 0, shift: 0 },
                Self::Header => Self::Header,
                Self::Length { so_far, shift } => {
                    let so_far = so_far | usize::from(byte & 0x7f) << shift;
                    if so_far > MAX_FRAME_BYTES || !is_last && shift + 7 > MAX_FRAME_BYTES.ilog2() {
                        return None;
                    }
                    if is_last { Self::before(so_far) } else { Self::Length { so_far, shift: shift + 7 } }
                }
                Self::Data { left } => {
                    taken = left.min(bytes.len());
                    Self::before(left - taken)
                }
            };
            bytes = &bytes[taken..];
        }
        Some(self)
    }

    /// The place at which a frame has so many bytes of data left.
    fn before(left: usize) -> Self {
        if left == 0 { Self::Header } else { Self::Data { left } }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ShortFrames<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let count = ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.place = self.place.and_then(|place| place.after(&buffer[..count]));
        let too_long = || io::Error::new(io::ErrorKind::InvalidData, "the multiplexer's frame is too long");
        Poll::Ready(self.place.map(|_| count).ok_or_else(too_long))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ShortFrames<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if self.unflushed_bytes == MAX_FRAME_BYTES {
            ready!(self.as_mut().poll_flush(cx))?;
        }
        let room = bytes.len().min(MAX_FRAME_BYTES - self.unflushed_bytes);
        let count = ready!(Pin::new(&mut self.socket).poll_write(cx, &bytes[..room]))?;
        self.unflushed_bytes += count;
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
        self.unflushed_bytes = 0;
        Poll::Ready(Ok(()))
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_close(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its data looks like the lengths of long frames.
    fn frame(length: &[u8], data_bytes: usize) -> Vec<u8> {
        [&[0x82, 0x01], length, &vec![0xff; data_bytes]].concat()
    }

    fn is_taken(bytes: &[u8], piece: usize) -> bool {
        bytes.chunks(piece).try_fold(Place::Header, Place::after).is_some()
    }

    /// How many bytes were written between each flush and the next.
    struct Flushes(Vec<usize>);

    impl AsyncWrite for Flushes {
        fn poll_write(mut self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
            *self.0.last_mut().unwrap() += bytes.len();
            Poll::Ready(Ok(bytes.len()))
        }

        fn poll_flush(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            self.0.push(0);
            Poll::Ready(Ok(()))
        }

        fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    #[test]
    fn a_long_write_is_encrypted_in_short_pieces() {
        let mut socket = ShortFrames::new(Flushes(vec![0]));
        futures::executor::block_on(futures::AsyncWriteExt::write_all(&mut socket, &[0; 40 << 10])).unwrap();
        assert_eq!(socket.socket.0, [16 << 10, 16 << 10, 8 << 10]);
    }

    #[test]
    fn frames_are_told_apart_however_their_bytes_arrive() {
        let sound = [frame(&[0], 0), frame(&[0x80, 0x80, 1], 16 << 10), frame(&[127], 127), frame(&[0x80, 1], 128)];
        let sound = sound.concat();
        for piece in [1, 2, 3, 7, 1000, 1 << 20] {
            assert!(is_taken(&sound, piece));
            for length in [&[0x81, 0x80, 1][..], &[0x80, 0x80, 0x40], &[0x80; 20]] {
                assert!(!is_taken(&[&sound[..], &frame(length, 0)].concat(), piece));
            }
        }
    }
}
