//! One peer's end of the emulated network: its two queues, its clock, and the routes to other peers.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::queue::Queue;
use super::table::{Row, Table};

/// Bytes that are due this soon go at once, since tokio's timers are no finer. The queue has charged for them anyway.
pub(super) const EARLY: Duration = Duration::from_millis(1);

/// A timer that is later than this counts against the machine.
const LATE: Duration = Duration::from_millis(50);

/// What all of one peer's connections share.
#[derive(Debug)]
pub struct Router {
    table: Arc<Table>,
    peer: usize,
    pub(super) uplink: Queue,
    pub(super) downlink: Queue,
    born: Instant,
    changes: watch::Sender<()>,
}

impl Router {
    /// The router of the peer with this index in the table.
    pub fn new(table: Arc<Table>, peer: usize) -> Arc<Self> {
        let (uplink, downlink) = (Queue::new(), Queue::new());
        Arc::new(Self { table, peer, uplink, downlink, born: Instant::now(), changes: watch::Sender::new(()) })
    }

    /// Has whatever is stalled look at the table again. Call it after a healing, a waking or a move: nothing polls.
    pub fn refresh(&self) {
        self.changes.send_replace(());
    }

    pub(super) fn ip(&self) -> Ipv4Addr {
        self.table.ip(self.peer)
    }

    pub(crate) fn row(&self) -> &Row {
        &self.table.rows()[self.peer]
    }

    /// The real address to listen on, if the peer's link has another for it.
    pub(super) fn real_address(&self) -> Option<SocketAddrV4> {
        let address = self.row().berth()?.address;
        // A host's name may mean loopback to that host alone, so only a lab that is all on loopback stays there.
        let is_local = self.table.rows().iter().filter_map(Row::berth).all(|berth| berth.address.ip().is_loopback());
        Some(if is_local { address } else { SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, address.port()) })
    }

    /// The route from one of this peer's addresses to `far_ip`, if that is in the lab.
    pub(super) fn route(self: &Arc<Self>, near_ip: Ipv4Addr, far_ip: IpAddr) -> Option<Route> {
        Some(Route { router: self.clone(), near_ip, far: self.table.owner(far_ip)?, far_ip })
    }

    /// Waits until something is true of the table.
    pub(super) async fn until(&self, condition: impl Fn() -> bool) {
        if !condition() {
            // The sender is in `self`, so the wait cannot fail.
            let _ = self.changes.subscribe().wait_for(|()| condition()).await;
        }
    }

    /// Waits until bytes are due, and counts it if the machine was too busy to wake us. Bulk bytes go on a `beat`,
    /// which all of a peer's connections share, so that they share wakeups too.
    pub(super) async fn pace(&self, due: Instant, beat: Option<Duration>) {
        if due <= Instant::now() + EARLY {
            return;
        }
        let wake_at =
            beat.map_or(due, |beat| self.born + beat * (due - self.born).as_nanos().div_ceil(beat.as_nanos()) as u32);
        let row = self.row();
        let naps = row.naps();
        sleep_until(wake_at).await;
        row.counters.timers.fetch_add(1, Relaxed);
        if wake_at.elapsed() > LATE && row.naps() == naps {
            row.counters.late_timers.fetch_add(1, Relaxed);
        }
    }
}

/// Which way bytes go, as this peer sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Direction {
    Up,
    Down,
}

/// The way between two addresses.
#[derive(Clone, Debug)]
pub(super) struct Route {
    pub(super) router: Arc<Router>,
    pub(super) near_ip: Ipv4Addr,
    far: usize,
    far_ip: IpAddr,
}

impl Route {
    pub(super) fn far(&self) -> &Row {
        &self.router.table.rows()[self.far]
    }

    /// One way.
    pub(super) fn latency(&self) -> Duration {
        self.router.row().latency() + self.far().latency()
    }

    /// Whether both peers are still at these addresses, and no partition is in the way.
    pub(super) fn passes(&self, direction: Direction) -> bool {
        let unmoved = self.router.ip() == self.near_ip && self.router.table.ip(self.far) == self.far_ip;
        unmoved
            && match direction {
                Direction::Up => self.router.row().reaches(self.far()),
                Direction::Down => self.far().reaches(self.router.row()),
            }
    }

    pub(super) async fn until_passable(&self, direction: Direction) {
        self.router.until(|| self.passes(direction)).await;
    }
}
