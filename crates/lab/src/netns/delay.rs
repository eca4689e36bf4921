//! Latency for kernels without netem: netfilter holds each packet until a thread here lets it go.
//!
//! Only a packet's number comes to the thread, and one verdict releases all that are due, so this is cheap.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use nix::libc;
use nix::sched::{CloneFlags, setns};
use nix::sys::socket::{
    AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, recv, send, setsockopt, socket, sockopt,
};

use super::namespace::Namespace;

/// Packets are noticed and released this often, which adds about this much to the delay and is taken off again.
const TICK: Duration = Duration::from_millis(1);
const MAX_HELD_PACKETS: u32 = 1 << 16;
const SOCKET_BUFFER_BYTES: usize = 64 << 20;
/// A packet's number comes after netlink's header, netfilter's, and that of the first attribute.
const NUMBER_AT: usize = 16 + 4 + 4;

/// Delays the packets of one netfilter queue, until it is dropped.
#[derive(Debug)]
pub(super) struct Delay {
    _queue: Arc<Queue>,
}

impl Delay {
    pub(super) fn start(namespace: &Namespace, number: u16, delay: Duration) -> io::Result<Self> {
        let namespace = File::open(format!("/proc/{}/ns/net", namespace.pid()))?;
        // A socket stays in the namespace where it was made, and the thread that went there ends.
        let opened =
            thread::spawn(move || setns(namespace, CloneFlags::CLONE_NEWNET).and_then(|()| Queue::open(number)));
        let queue = Arc::new(opened.join().expect("opening a socket does not panic")?);
        let weak = Arc::downgrade(&queue);
        thread::Builder::new()
            .name(format!("delay-{number}"))
            .spawn(move || hold(&weak, delay.saturating_sub(TICK)))?;
        Ok(Self { _queue: queue })
    }
}

fn hold(queue: &Weak<Queue>, delay: Duration) {
    let mut held = VecDeque::new();
    while let Some(queue) = queue.upgrade() {
        let newest = std::iter::from_fn(|| queue.arrival()).take(MAX_HELD_PACKETS as usize).last();
        let now = Instant::now();
        held.extend(newest.map(|packet| (now + delay, packet)));
        if let Some((_, packet)) = held.drain(..held.partition_point(|(due, _)| *due <= now)).next_back() {
            queue.release_up_to(packet).expect("the kernel takes a verdict");
        }
        thread::sleep(TICK);
    }
}

#[derive(Debug)]
struct Queue {
    socket: OwnedFd,
    number: u16,
}

impl Queue {
    fn open(number: u16) -> nix::Result<Self> {
        let socket =
            socket(AddressFamily::Netlink, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::NetlinkNetFilter)?;
        setsockopt(&socket, sockopt::RcvBufForce, &SOCKET_BUFFER_BYTES)?;
        let (queue, whole_bursts) = (Self { socket, number }, libc::NFQA_CFG_F_GSO.to_be_bytes());
        let settings: [(i32, &[u8]); 5] = [
            (libc::NFQA_CFG_CMD, &[libc::NFQNL_CFG_CMD_BIND as u8, 0, 0, 0]),
            (libc::NFQA_CFG_PARAMS, &[0, 0, 0, 0, libc::NFQNL_COPY_META as u8, 0, 0, 0]),
            (libc::NFQA_CFG_QUEUE_MAXLEN, &MAX_HELD_PACKETS.to_be_bytes()),
            (libc::NFQA_CFG_MASK, &whole_bursts),
            (libc::NFQA_CFG_FLAGS, &whole_bursts),
        ];
        queue.tell(libc::NFQNL_MSG_CONFIG, &settings)?;
        Ok(queue)
    }

    /// The number of the next packet that has arrived, if one has.
    fn arrival(&self) -> Option<[u8; 4]> {
        let mut message = [0; NUMBER_AT + 4];
        recv(self.socket.as_raw_fd(), &mut message, MsgFlags::MSG_DONTWAIT).ok()?;
        let is_packet = message[4..6] == kind(libc::NFQNL_MSG_PACKET);
        message.last_chunk().copied().filter(|_| is_packet)
    }

    fn release_up_to(&self, packet: [u8; 4]) -> nix::Result<()> {
        let verdict = [libc::NF_ACCEPT.to_be_bytes(), packet];
        self.tell(libc::NFQNL_MSG_VERDICT_BATCH, &[(libc::NFQA_VERDICT_HDR, verdict.as_flattened())])
    }

    /// Each attribute's length must be a multiple of four.
    fn tell(&self, request: i32, attributes: &[(i32, &[u8])]) -> nix::Result<()> {
        let flags = (libc::NLM_F_REQUEST as u16).to_ne_bytes();
        let mut message = [&[0; 4][..], &kind(request), &flags, &[0; 10], &self.number.to_be_bytes()].concat();
        for (name, value) in attributes {
            message.extend([4 + value.len() as u16, *name as u16].map(u16::to_ne_bytes).as_flattened());
            message.extend(*value);
        }
        let length = message.len() as u32;
        message[..4].copy_from_slice(&length.to_ne_bytes());
        send(self.socket.as_raw_fd(), &message, MsgFlags::empty()).map(drop)
    }
}

fn kind(message: i32) -> [u8; 2] {
    ((libc::NFNL_SUBSYS_QUEUE << 8 | message) as u16).to_ne_bytes()
}
