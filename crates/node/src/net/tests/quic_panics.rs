//! A panic in the QUIC library, which a socket brings about here while the library holds one of its locks.

use std::io::{self, IoSliceMut};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use noq::udp::{RecvMeta, Transmit};
use noq::{AsyncUdpSocket, UdpSender};

use super::*;
use crate::transport;

/// What the socket next does with a panic. A connection's task sends, and the endpoint's task receives.
#[derive(Debug, Default)]
struct Faults {
    sending: AtomicBool,
    receiving: AtomicBool,
}

#[derive(Debug)]
struct Faulty<T>(T, Arc<Faults>);

impl AsyncUdpSocket for Faulty<Box<dyn AsyncUdpSocket>> {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(Faulty(self.0.create_sender(), self.1.clone()))
    }

    fn poll_recv(
        &mut self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        arrivals: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        assert!(!self.1.receiving.swap(false, Relaxed), "a planted fault");
        self.0.poll_recv(cx, buffers, arrivals)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    fn max_receive_segments(&self) -> std::num::NonZeroUsize {
        self.0.max_receive_segments()
    }
}

impl UdpSender for Faulty<Pin<Box<dyn UdpSender>>> {
    fn poll_send(mut self: Pin<&mut Self>, transmit: &Transmit<'_>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        assert!(!self.1.sending.swap(false, Relaxed), "a planted fault");
        self.0.as_mut().poll_send(transmit, cx)
    }
}

/// A stranger's call sets the `fault` off. The peer loses a member that it had by QUIC, and then has it by TCP.
async fn outlives(fault: fn(&Faults) -> &AtomicBool) {
    let faults = Arc::<Faults>::default();
    let planted = faults.clone();
    let datagrams: transport::Datagrams =
        Arc::new(move |at| Ok(Box::new(Faulty(transport::udp()(at)?, planted.clone()))));
    let (mut member, mut peer, _) = quic::pair_over(&tokio::runtime::Handle::current(), datagrams).await;
    let stranger = Host::with(settings_of(Identity::generate(), "theirs", "eve", VERSION)).await;

    fault(&faults).store(true, Relaxed);
    stranger.greet(peer.address);
    assert_eq!((peer.news().await, member.news().await), (Lost(member.id), Lost(peer.id)));
    assert!(!fault(&faults).load(Relaxed));

    member.send(peer.contact(), 1, Some(full_chunk()));
    peer.expect(member.id, 1).await;
    let mut other = Host::with(public()).await;
    peer.send(other.contact(), 2, Some(full_chunk()));
    other.expect(peer.id, 2).await;
    peer.leave().await;
}

#[tokio::test]
async fn a_peer_outlives_a_panic_in_a_connections_task() {
    outlives(|faults| &faults.sending).await;
}

#[tokio::test]
async fn a_peer_outlives_a_panic_in_the_endpoints_task() {
    outlives(|faults| &faults.receiving).await;
}
