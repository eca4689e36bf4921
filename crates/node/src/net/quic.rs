//! QUIC in place of TCP, Noise and yamux, under the same addresses.

use std::pin::Pin;
use std::task::{Context, Poll};

use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::{Boxed, DialOpts, ListenerId, TransportError, TransportEvent};
use libp2p::identity::Keypair;
use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, PeerId, Transport, quic};

pub(super) fn transport(keypair: &Keypair) -> Boxed<(PeerId, StreamMuxerBox)> {
    let quic = Quic(quic::tokio::Transport::new(quic::Config::new(keypair)));
    quic.map(|(peer, connection), _| (peer, StreamMuxerBox::new(connection))).boxed()
}

struct Quic(quic::tokio::Transport);

fn over_udp(address: Multiaddr) -> Multiaddr {
    let parts = address.iter().flat_map(|part| match part {
        Protocol::Tcp(port) => vec![Protocol::Udp(port), Protocol::QuicV1],
        other => vec![other],
    });
    parts.collect()
}

fn over_tcp(address: Multiaddr) -> Multiaddr {
    let parts = address.iter().filter(|part| *part != Protocol::QuicV1);
    parts.map(|part| if let Protocol::Udp(port) = part { Protocol::Tcp(port) } else { part }).collect()
}

impl Transport for Quic {
    type Output = (PeerId, quic::Connection);
    type Error = quic::Error;
    type ListenerUpgrade = quic::Connecting;
    type Dial = <quic::tokio::Transport as Transport>::Dial;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<quic::Error>> {
        self.0.listen_on(id, over_udp(address))
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.0.remove_listener(id)
    }

    fn dial(&mut self, address: Multiaddr, options: DialOpts) -> Result<Self::Dial, TransportError<quic::Error>> {
        self.0.dial(over_udp(address), options)
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<TransportEvent<quic::Connecting, quic::Error>> {
        Pin::new(&mut self.0).poll(cx).map(|event| match event {
            TransportEvent::NewAddress { listener_id, listen_addr } => {
                TransportEvent::NewAddress { listener_id, listen_addr: over_tcp(listen_addr) }
            }
            TransportEvent::Incoming { listener_id, upgrade, local_addr, send_back_addr } => {
                let (local_addr, send_back_addr) = (over_tcp(local_addr), over_tcp(send_back_addr));
                TransportEvent::Incoming { listener_id, upgrade, local_addr, send_back_addr }
            }
            other => other,
        })
    }
}
