//! A member's real UDP socket behind a home's uplink, which spaces its packets out and holds them for a round trip.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use noq::udp::{RecvMeta, Transmit};
use noq::{AsyncUdpSocket, UdpSender};
use swarmstep_node::transport::{Datagrams, udp};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// With `batches`, packets that are sent together stay together, as from a server.
pub fn datagrams(mbit: f64, round_trip: Duration, batches: bool) -> Datagrams {
    Arc::new(move |address| {
        let (socket, (outbox, mut departures)) = (udp()(address)?, mpsc::unbounded_channel::<Departure>());
        let (mut sender, mut drained_at) = (socket.create_sender(), Instant::now());
        tokio::spawn(async move {
            while let Some(Departure { at, destination, stride, contents }) = departures.recv().await {
                for part in contents.chunks(if batches { contents.len() } else { stride }) {
                    drained_at = drained_at.max(at) + Duration::from_secs_f64(part.len() as f64 * 8e-6 / mbit);
                    if drained_at + round_trip > Instant::now() {
                        sleep_until(drained_at + round_trip).await;
                    }
                    let segment_size = (part.len() > stride).then_some(stride);
                    let transmit = Transmit { destination, ecn: None, contents: part, segment_size, src_ip: None };
                    std::future::poll_fn(|cx| sender.as_mut().poll_send(&transmit, cx)).await.unwrap();
                }
            }
        });
        Ok(Box::new(Socket(socket, Sender(outbox))))
    })
}

struct Departure {
    at: Instant,
    destination: SocketAddr,
    stride: usize,
    contents: Vec<u8>,
}

#[derive(Debug)]
struct Socket(Box<dyn AsyncUdpSocket>, Sender);

impl AsyncUdpSocket for Socket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(self.1.clone())
    }

    fn poll_recv(
        &mut self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        arrivals: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_recv(cx, buffers, arrivals)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    fn max_receive_segments(&self) -> NonZeroUsize {
        self.0.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.0.may_fragment()
    }
}

#[derive(Clone, Debug)]
struct Sender(mpsc::UnboundedSender<Departure>);

impl UdpSender for Sender {
    fn poll_send(self: Pin<&mut Self>, transmit: &Transmit<'_>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (destination, contents) = (transmit.destination, transmit.contents.to_vec());
        let stride = transmit.segment_size.unwrap_or(contents.len());
        let _ = self.0.send(Departure { at: Instant::now(), destination, stride, contents });
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        NonZeroUsize::new(32).unwrap()
    }
}
