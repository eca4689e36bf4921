//! Datagrams that cross the emulated network together, and the line in which they wait for their time.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use tokio::time::Instant;

/// Two addresses with their ports, and the length of each datagram but the last.
const HEADER_BYTES: usize = 14;

/// A few datagrams from one address to another, as one real datagram. That saves system calls, and its header lets it
/// travel between hosts.
#[derive(Debug)]
pub(super) struct Burst(Vec<u8>);

impl Burst {
    /// All of `datagrams` but the last must be as long as the first. `None` if there are none.
    pub(super) fn new(from: SocketAddrV4, to: SocketAddrV4, datagrams: &[&[u8]]) -> Option<Self> {
        let stride = datagrams.first()?.len();
        let mut bytes = Vec::with_capacity(HEADER_BYTES + stride * datagrams.len());
        for address in [from, to] {
            bytes.extend(address.ip().octets());
            bytes.extend(address.port().to_be_bytes());
        }
        bytes.extend((stride as u16).to_be_bytes());
        datagrams.iter().for_each(|datagram| bytes.extend_from_slice(datagram));
        Some(Self(bytes))
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        (bytes.len() > HEADER_BYTES).then(|| Self(bytes.to_vec())).filter(|burst| burst.stride() > 0)
    }

    pub(super) fn encoded(&self) -> &[u8] {
        &self.0
    }

    pub(super) fn from(&self) -> SocketAddrV4 {
        self.address_at(0)
    }

    pub(super) fn to(&self) -> SocketAddrV4 {
        self.address_at(6)
    }

    pub(super) fn stride(&self) -> usize {
        self.number_at(12).into()
    }

    /// The datagrams, end to end.
    pub(super) fn contents(&self) -> &[u8] {
        &self.0[HEADER_BYTES..]
    }

    fn address_at(&self, at: usize) -> SocketAddrV4 {
        let ip: [u8; 4] = std::array::from_fn(|index| self.0[at + index]);
        SocketAddrV4::new(Ipv4Addr::from(ip), self.number_at(at + 4))
    }

    fn number_at(&self, at: usize) -> u16 {
        u16::from_be_bytes([self.0[at], self.0[at + 1]])
    }
}

/// Bursts by when they are due, and then in the order in which they came.
#[derive(Default)]
pub(super) struct DelayLine {
    bursts: BTreeMap<(Instant, u64), Burst>,
    count: u64,
}

impl DelayLine {
    pub(super) fn put(&mut self, due: Instant, burst: Burst) {
        self.count += 1;
        self.bursts.insert((due, self.count), burst);
    }

    pub(super) fn first_due(&self) -> Option<Instant> {
        self.bursts.first_key_value().map(|((due, _), _)| *due)
    }

    /// The first, if it is due by then.
    pub(super) fn take(&mut self, by: Instant) -> Option<Burst> {
        self.bursts.first_entry().filter(|first| first.key().0 <= by).map(|first| first.remove())
    }
}
