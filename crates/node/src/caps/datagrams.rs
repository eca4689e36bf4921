//! Holds a node's UDP socket to its [`Meter`].

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use noq::udp::{RecvMeta, Transmit};
use noq::{AsyncUdpSocket, UdpSender};

use super::meter::{Meter, Pause};
use crate::transport::Datagrams;

const PACKET_BYTES: usize = 1500;

impl Meter {
    /// The same sockets, going through this meter. Beyond the allowance they lose every datagram.
    pub(crate) fn wrap_datagrams(self: &Arc<Self>, bind: Datagrams) -> Datagrams {
        let meter = self.clone();
        Arc::new(move |address| Ok(Box::new(Metered { socket: bind(address)?, meter: meter.clone() })))
    }
}

#[derive(Debug)]
struct Metered {
    socket: Box<dyn AsyncUdpSocket>,
    meter: Arc<Meter>,
}

impl AsyncUdpSocket for Metered {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(Sender { sender: self.socket.create_sender(), meter: self.meter.clone(), pause: Pause::default() })
    }

    fn poll_recv(
        &mut self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        arrivals: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(self.socket.poll_recv(cx, buffers, arrivals))?;
        let bytes = arrivals[..count].iter().map(|arrival| arrival.len).sum();
        let granted = self.meter.grant(bytes).unwrap_or(0);
        self.meter.count_received(granted);
        Poll::Ready(Ok(if granted == bytes { count } else { 0 }))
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

/// Each connection has one.
#[derive(Debug)]
struct Sender {
    sender: Pin<Box<dyn UdpSender>>,
    meter: Arc<Meter>,
    pause: Pause,
}

impl UdpSender for Sender {
    fn poll_send(mut self: Pin<&mut Self>, transmit: &Transmit<'_>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.pause.poll(cx));
        let granted = self.meter.grant(transmit.contents.len()).unwrap_or(0);
        if granted == transmit.contents.len() {
            ready!(self.sender.as_mut().poll_send(transmit, cx))?;
        }
        // A remainder that is too small for a datagram is used up all the same, or the cap would never be reached.
        self.pause = self.meter.count_sent(granted);
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        let turn = NonZeroUsize::new(self.meter.turn_bytes() / PACKET_BYTES).unwrap_or(NonZeroUsize::MIN);
        self.sender.max_transmit_segments().min(turn)
    }
}
