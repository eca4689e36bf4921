//! Bytes on their way: every machine's [`Port`], and the little that involves two of them at once.

mod port;

use std::time::Duration;

use swarmstep_protocol::Lane;

pub use port::{Arrival, Port, Slot};

use super::paths::{Paths, Way};
use crate::scenario::Link;

/// One end of a connection: the stream that it writes, and the one that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId {
    port: u32,
    pub slot: Slot,
}

impl StreamId {
    pub fn machine(self) -> usize {
        self.port as usize
    }
}

/// Every link and stream. `F` is a frame: something that is written and comes out whole.
pub struct Wire<F> {
    pub ports: Vec<Port<F>>,
    pub paths: Paths,
}

impl<F> Wire<F> {
    pub fn new(links: &[Link]) -> Self {
        Self { ports: (0..links.len()).map(Port::new).collect(), paths: Paths::new(links) }
    }

    /// Changes who can reach whom. Bytes that were held up go on if they now can. Gives the ports that have any.
    pub fn reroute(&mut self, now: Duration, change: impl FnOnce(&mut Paths)) -> Vec<usize> {
        change(&mut self.paths);
        (0..self.ports.len()).filter(|&port| self.ports[port].retry_stalled(now)).collect()
    }

    /// How long a small packet sent now would take.
    pub fn delay(&self, now: Duration, from: usize, to: usize) -> Duration {
        self.paths.latency(from, to) + self.ports[from].queued(now, Way::Up) + self.ports[to].queued(now, Way::Down)
    }

    /// Takes the time for bytes that belong to no stream from both links.
    pub fn charge(&mut self, now: Duration, from: usize, to: usize, bytes: u64) {
        [from, to].into_iter().for_each(|port| self.ports[port].load.bytes += bytes);
        self.ports[from].queue(&self.paths, now, Way::Up, bytes);
        self.ports[to].queue(&self.paths, now, Way::Down, bytes);
    }

    /// Gives the two ends of a new connection.
    pub fn connect(&mut self, one: usize, other: usize) -> (StreamId, StreamId) {
        let ends = (self.ports[one].open(), self.ports[other].open());
        self.ports[one].point(ends.0.slot, ends.1);
        self.ports[other].point(ends.1.slot, ends.0);
        ends
    }

    pub fn port(&mut self, id: StreamId) -> &mut Port<F> {
        &mut self.ports[id.machine()]
    }

    /// The frame goes behind all others.
    pub fn write(&mut self, now: Duration, id: StreamId, bytes: u64, frame: F) {
        self.ports[id.machine()].write(&self.paths, now, id.slot, (bytes, Lane::Bulk), frame);
    }

    /// Takes what a port has posted to the others, and says by when each of those must look at it.
    pub fn carry(&mut self, now: Duration, from: usize, mut wake: impl FnMut(usize, Duration)) {
        let mut posts = std::mem::take(&mut self.ports[from].outbox);
        for mut post in posts.drain(..) {
            post.at = post.at.max(now);
            wake(post.to.machine(), post.at);
            self.ports[post.to.machine()].inbox.push(post);
        }
        self.ports[from].outbox = posts;
    }
}

#[cfg(test)]
mod tests;
