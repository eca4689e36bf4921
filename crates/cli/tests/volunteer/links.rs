//! Real peers on links that are capped, or too slow.

use std::io;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use libp2p::Transport;
use libp2p::futures::{AsyncRead, AsyncWrite, FutureExt};
use swarmstep_node::status::{Phase, Warning};
use swarmstep_node::transport::{self, RawTransport, Socket};
use swarmstep_node::{Config, Node, StopError};

use crate::program::eventually;
use crate::swarm::{Bowl, Swarm};

#[test]
fn a_capped_peer_stays_under_its_cap_plans_by_it_and_is_told_that_it_is_never_counted() {
    // A gradient takes it 4 s, and the others close an epoch in less than one.
    const CAP: u64 = 50_000;
    let mut swarm = Swarm::found("bowl");
    let ben = swarm.train(swarm.config("ben"));
    let began = Instant::now();
    let capped = swarm.train(Config { max_upload_bytes_per_s: NonZeroU64::new(CAP), ..swarm.config("cy") });
    let status = eventually("a warning", || Some(capped.status()).filter(|status| !status.warnings.is_empty()));
    assert!(status.traffic.sent_bytes as f64 <= CAP as f64 * (began.elapsed().as_secs_f64() + 0.2));
    let told = matches!(status.warnings[..], [Warning::UplinkTooSlow { bytes_per_s, .. }] if bytes_per_s < 2 * CAP);
    assert!(told, "{:?}", status.warnings);
    assert!(ben.status().samples_counted > 0 && ben.status().warnings.is_empty());
}

#[test]
fn a_peer_whose_link_cannot_carry_an_update_an_epoch_leaves_and_says_so() {
    const DOWNLINK_BYTES_PER_S: u64 = 40_000;
    // A swarm of one would go at the slow peer's pace, which could then keep up.
    let mut swarm = Swarm::found("bowl");
    let others = ["cy", "dee"].map(|name| swarm.train(swarm.config(name)));
    eventually("three at work", || others.iter().all(|peer| peer.status().samples_counted > 0).then_some(()));
    let config = Config {
        transport: Box::new(|| slow_downlink(DOWNLINK_BYTES_PER_S)),
        datagrams: None,
        slow_link_patience: Some(Duration::from_secs(18)),
        ..swarm.config("ben")
    };
    let node = Node::start(config, Some(Bowl), ()).unwrap();
    let peer = node.handle();
    eventually("a download", || peer.status().catch_up.filter(|catch_up| catch_up.done_bytes > 0));
    eventually("its end", || (peer.status().phase == Phase::Stopped).then_some(()));
    let Err(StopError::LinkTooSlow(slow)) = node.wait() else { panic!("it left for another reason") };
    assert!(slow.bytes_per_s < 2 * DOWNLINK_BYTES_PER_S && slow.bytes_per_s < slow.needed_bytes_per_s, "{slow}");
}

/// TCP whose sockets together read only so fast.
fn slow_downlink(bytes_per_s: u64) -> RawTransport {
    let free_at = Arc::new(Mutex::new(Instant::now()));
    transport::boxed(transport::tcp().map(move |socket, _| Slow { socket, bytes_per_s, free_at, pause: None }))
}

struct Slow {
    socket: Box<dyn Socket>,
    bytes_per_s: u64,
    free_at: Arc<Mutex<Instant>>,
    pause: Option<Pin<Box<tokio::time::Sleep>>>,
}

impl AsyncRead for Slow {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let Self { socket, bytes_per_s, free_at, pause } = &mut *self;
        if let Some(pause) = pause {
            ready!(pause.poll_unpin(cx));
        }
        let packet = buffer.len().min(1500);
        let read = ready!(Pin::new(socket).poll_read(cx, &mut buffer[..packet]))?;
        let mut free_at = free_at.lock().unwrap();
        *free_at = Instant::now().max(*free_at) + Duration::from_secs_f64(read as f64 / *bytes_per_s as f64);
        *pause = Some(Box::pin(tokio::time::sleep_until((*free_at).into())));
        Poll::Ready(Ok(read))
    }
}

impl AsyncWrite for Slow {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_close(cx)
    }
}
