//! Timing is tested on lanes alone, in tokio's paused time, where it is exact. Everything else uses real sockets.

use std::future::poll_fn;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::{AsyncReadExt, AsyncWriteExt};
use libp2p::core::transport::{DialOpts, ListenerId, PortUse, TransportEvent};
use libp2p::core::{Endpoint, Transport};
use swarmstep_node::transport::{multiaddr, socket_address};
use tokio::time::{Instant, advance, sleep, timeout};

use super::lane::{Entrance, Exit, lane};
use super::router::Direction;
use super::*;
use crate::director::Partitions;
use crate::scenario::Link;

const SECOND: Duration = Duration::from_secs(1);

struct Network {
    table: Arc<Table>,
    routers: Vec<Arc<Router>>,
}

impl Network {
    fn new(links: &[Link]) -> Self {
        let table = Arc::new(Table::create(links.len()).unwrap());
        table.rows().iter().zip(links).for_each(|(row, link)| row.set_link(*link));
        Self { routers: (0..links.len()).map(|peer| Router::new(table.clone(), peer)).collect(), table }
    }

    fn change(&self, peer: usize, change: impl FnOnce(&Row)) {
        change(&self.table.rows()[peer]);
        self.routers.iter().for_each(|router| router.refresh());
    }

    fn lane(&self, near: usize, far: usize, direction: Direction) -> (Entrance, Exit) {
        lane(&self.routers[near].route(self.table.ip(near), self.table.ip(far).into()).unwrap(), direction)
    }

    /// Keeps a lane full, and counts what comes out.
    fn flood(&self, near: usize, far: usize, direction: Direction) -> Arc<AtomicUsize> {
        let (entrance, mut exit) = self.lane(near, far, direction);
        let bytes = Arc::new(AtomicUsize::new(0));
        let counted = bytes.clone();
        tokio::spawn(fill(entrance));
        tokio::spawn(async move {
            while let Some(segment) = exit.take().await {
                counted.fetch_add(segment.len(), Relaxed);
            }
        });
        bytes
    }

    async fn listen(&self, peer: usize) -> (LinkTransport, SocketAddr) {
        let mut transport = LinkTransport::new(self.routers[peer].clone());
        transport.listen_on(ListenerId::next(), "/ip4/0.0.0.0/tcp/0".parse().unwrap()).unwrap();
        let address = new_address(&mut transport).await;
        (transport, address)
    }

    async fn dial(&self, peer: usize, to: SocketAddr) -> std::io::Result<Connection> {
        let options = DialOpts { role: Endpoint::Dialer, port_use: PortUse::New };
        LinkTransport::new(self.routers[peer].clone()).dial(multiaddr(to), options).unwrap().await
    }

    async fn connect(&self, from: usize, to: usize) -> (Connection, Connection) {
        let (mut transport, address) = self.listen(to).await;
        let dialled = self.dial(from, address).await.unwrap();
        let (upgrade, far) = poll_fn(|cx| Pin::new(&mut transport).poll(cx)).await.into_incoming().unwrap();
        assert_eq!(socket_address(&far).unwrap().ip(), self.table.ip(from));
        (dialled, upgrade.await.unwrap())
    }
}

async fn fill(mut entrance: Entrance) {
    loop {
        entrance.put(vec![0; entrance.segment_bytes()]).await;
    }
}

async fn new_address(transport: &mut LinkTransport) -> SocketAddr {
    loop {
        let event = poll_fn(|cx| Pin::new(&mut *transport).poll(cx)).await;
        if let TransportEvent::NewAddress { listen_addr, .. } = event {
            return socket_address(&listen_addr).unwrap();
        }
    }
}

fn link(up_mbit: f64, down_mbit: f64, latency_ms: f64) -> Link {
    Link { up_mbit: Some(up_mbit), down_mbit: Some(down_mbit), latency_ms, loss_percent: 0.0 }
}

/// Checks each flood's rate to 2%, once the queues have settled.
async fn assert_rates(floods: &[Arc<AtomicUsize>], expected_mbit: f64) {
    sleep(2 * SECOND).await;
    floods.iter().for_each(|bytes| bytes.store(0, Relaxed));
    sleep(10 * SECOND).await;
    for bytes in floods {
        let mbit = bytes.load(Relaxed) as f64 * 8.0 / 1e6 / 10.0;
        assert!((mbit / expected_mbit - 1.0).abs() < 0.02, "{mbit} Mbit/s, not {expected_mbit}");
    }
}

async fn stays_pending(future: impl Future) -> bool {
    timeout(SECOND / 4, future).await.is_err()
}

async fn read_byte(connection: &mut Connection) -> Option<u8> {
    let mut byte = [0];
    (connection.read(&mut byte).await.unwrap() == 1).then_some(byte[0])
}

#[tokio::test(start_paused = true)]
async fn one_connection_gets_the_whole_rate_in_each_direction() {
    for mbit in [0.5, 10.0, 35.0, 300.0] {
        let network = Network::new(&[link(mbit, mbit, 60.0), link(500.0, 500.0, 60.0)]);
        assert_rates(&[network.flood(0, 1, Direction::Up), network.flood(0, 1, Direction::Down)], mbit).await;
    }
}

#[tokio::test(start_paused = true)]
async fn connections_share_one_uplink_evenly() {
    let network = Network::new(&[link(40.0, 300.0, 10.0), link(300.0, 300.0, 0.0), link(300.0, 300.0, 100.0)]);
    let floods: Vec<_> = (0..8).map(|index| network.flood(0, 1 + index % 2, Direction::Up)).collect();
    assert_rates(&floods, 5.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_does_not_read_holds_up_no_other_connection() {
    let network = Network::new(&[link(35.0, 300.0, 10.0); 3]);
    let (entrance, _never_read) = network.lane(0, 1, Direction::Up);
    tokio::spawn(fill(entrance));
    assert_rates(&[network.flood(0, 2, Direction::Up)], 35.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_short_message_takes_both_latencies_and_waits_behind_bulk_for_one_buffer() {
    let network = Network::new(&[link(10.0, 60.0, 25.0), link(10.0, 60.0, 15.0)]);
    let (mut entrance, mut exit) = network.lane(0, 1, Direction::Up);
    let mut time_message = async || {
        let sent = Instant::now();
        entrance.put(vec![0; 100]).await;
        exit.take().await;
        sent.elapsed().as_millis()
    };
    assert!((40..=41).contains(&time_message().await));
    (0..30).for_each(|_| drop(network.flood(0, 1, Direction::Up)));
    sleep(5 * SECOND).await;
    assert!((140..=175).contains(&time_message().await));
}

#[tokio::test(start_paused = true)]
async fn a_throttle_slows_connections_that_are_open() {
    let network = Network::new(&[link(100.0, 300.0, 5.0); 2]);
    let floods = [network.flood(0, 1, Direction::Up)];
    assert_rates(&floods, 100.0).await;
    network.change(0, |row| row.set_link(link(2.0, 10.0, 5.0)));
    assert_rates(&floods, 2.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_frozen_peer_banks_no_burst_and_only_other_stalls_count_as_late() {
    let network = Network::new(&[link(8.0, 8.0, 0.0); 2]);
    let (bytes, row) = (network.flood(0, 1, Direction::Up), &network.table.rows()[0]);
    sleep(SECOND).await;
    row.set_frozen(true);
    bytes.store(0, Relaxed);
    advance(60 * SECOND).await;
    row.set_frozen(false);
    sleep(SECOND).await;
    assert!((1_000_000..1_200_000).contains(&bytes.load(Relaxed)));
    assert_eq!(row.counters.late_timers.load(Relaxed), 0);
    advance(SECOND).await;
    sleep(SECOND).await;
    assert!(row.counters.late_timers.load(Relaxed) > 0);
}

#[test]
fn overlapping_and_one_way_partitions_block_what_the_director_says() {
    let (table, mut partitions) = (Table::create(6).unwrap(), Partitions::default());
    let rows = table.rows();
    let agree = |partitions: &Partitions| {
        for (peer, row) in rows.iter().enumerate() {
            let cuts = partitions.places(peer).map(|(partition, island, one_way)| Cut { partition, island, one_way });
            row.set_cuts(cuts).unwrap();
        }
        (0..36).all(|pair| rows[pair / 6].reaches(&rows[pair % 6]) == partitions.can_send(pair / 6, pair % 6))
    };
    let cuts = [(0, 0, 0), (1, 0, 0), (2, 0, 1), (1, 1, 0), (3, 1, 0), (4, 1, 1)];
    for (peer, partition, island) in cuts {
        partitions.cut(peer, partition, island, partition == 1);
        assert!(agree(&partitions));
    }
    for (peer, partition, _) in cuts {
        partitions.heal(peer, partition);
        assert!(agree(&partitions));
    }
}

#[tokio::test]
async fn bytes_arrive_whole_and_no_sooner_than_the_slower_end_allows() {
    for links in [[link(16.0, 500.0, 20.0), link(500.0, 500.0, 30.0)], [link(500.0, 9.0, 20.0), link(9.0, 16.0, 30.0)]]
    {
        let (network, began) = (Network::new(&links), Instant::now());
        let (mut sender, mut receiver) = network.connect(0, 1).await;
        let sent: Vec<u8> = (0..1_000_000).map(|index| (index % 251) as u8).collect();
        sender.write_all(&sent).await.unwrap();
        drop(sender);
        let mut received = Vec::new();
        receiver.read_to_end(&mut received).await.unwrap();
        assert!(received == sent);
        // A round trip to connect, the way there, and half a second at 16 Mbit/s.
        assert!(began.elapsed() >= Duration::from_millis(100 + 50 + 500));
        assert_eq!(network.table.rows()[0].counters.sent_bytes.load(Relaxed), 1_000_000);
    }
}

#[tokio::test]
async fn a_writer_blocks_when_nobody_reads() {
    let network = Network::new(&[link(100.0, 100.0, 0.0); 2]);
    let (mut sender, _receiver) = network.connect(0, 1).await;
    let mut blocks = 0;
    while !stays_pending(sender.write_all(&[0; 100_000])).await {
        blocks += 1;
        assert!(blocks < 50, "5 MB is more than two buffers and the kernel hold");
    }
}

#[tokio::test]
async fn dials_hang_on_an_undialable_or_frozen_peer_and_are_refused_by_an_absent_one() {
    let network = Network::new(&[Link::default(); 2]);
    let (listener, address) = network.listen(1).await;
    network.change(1, |row| row.set_dialable(false));
    assert!(stays_pending(network.dial(0, address)).await);
    network.connect(1, 0).await;
    network.change(1, |row| row.set_dialable(true));
    network.change(1, |row| row.set_frozen(true));
    let mut dial = Box::pin(network.dial(0, address));
    assert!(stays_pending(&mut dial).await);
    network.change(1, |row| row.set_frozen(false));
    dial.await.unwrap();
    drop(listener);
    assert_eq!(network.dial(0, address).await.unwrap_err().kind(), ErrorKind::ConnectionRefused);
}

#[tokio::test]
async fn a_partition_stalls_bytes_dials_and_closes_until_it_heals() {
    let network = Network::new(&[Link::default(); 2]);
    let (mut talker, mut hearer) = network.connect(0, 1).await;
    let (closer, mut waiter) = network.connect(0, 1).await;
    let (_listener, address) = network.listen(1).await;
    network.change(0, |row| row.set_cuts([Cut { partition: 3, island: 0, one_way: true }]).unwrap());
    talker.write_all(&[7]).await.unwrap();
    drop(closer);
    assert!(stays_pending(read_byte(&mut hearer)).await);
    assert!(stays_pending(read_byte(&mut waiter)).await);
    assert!(stays_pending(network.dial(0, address)).await);
    hearer.write_all(&[8]).await.unwrap();
    assert_eq!(read_byte(&mut talker).await, Some(8), "a one-way island still hears the rest");
    network.change(0, |row| row.set_cuts([]).unwrap());
    assert_eq!(read_byte(&mut hearer).await, Some(7));
    assert_eq!(read_byte(&mut waiter).await, None);
}

#[tokio::test]
async fn a_peer_that_moves_leaves_silence_behind_and_listens_at_its_new_address() {
    let network = Network::new(&[Link::default(); 2]);
    let (mut stayer, mut mover) = network.connect(0, 1).await;
    let (mut listener, old) = network.listen(1).await;
    network.change(1, Row::readdress);
    let new = new_address(&mut listener).await;
    assert_ne!(new.ip(), old.ip());
    stayer.write_all(&[1]).await.unwrap();
    assert!(stays_pending(read_byte(&mut mover)).await);
    drop(mover);
    assert!(stays_pending(read_byte(&mut stayer)).await);
    assert!(stays_pending(network.dial(0, old)).await);
    network.dial(0, new).await.unwrap();
}

/// A datagram socket on a peer's link.
struct Udp(Box<dyn noq::AsyncUdpSocket>);

impl Udp {
    fn of(network: &Network, peer: usize) -> (Self, SocketAddr) {
        let socket = datagrams(network.routers[peer].clone())(([0, 0, 0, 0], 0).into()).unwrap();
        let address = (network.table.ip(peer), socket.local_addr().unwrap().port()).into();
        (Self(socket), address)
    }

    /// Sends so many datagrams of 1,000 bytes, all of them `byte`.
    fn send(&self, destination: SocketAddr, byte: u8, count: usize) {
        let contents = &vec![byte; 1000 * count];
        let transmit = noq::udp::Transmit { destination, ecn: None, contents, segment_size: Some(1000), src_ip: None };
        let cx = &mut std::task::Context::from_waker(std::task::Waker::noop());
        assert!(self.0.create_sender().as_mut().poll_send(&transmit, cx).is_ready());
    }

    /// Where the next datagrams come from, their first byte, and how many they are.
    async fn receive(&mut self) -> (SocketAddr, u8, usize) {
        let (mut buffer, mut arrivals) = (vec![0; 1 << 16], [noq::udp::RecvMeta::default()]);
        let next = poll_fn(|cx| self.0.poll_recv(cx, &mut [std::io::IoSliceMut::new(&mut buffer)], &mut arrivals));
        timeout(60 * SECOND, next).await.unwrap().unwrap();
        (arrivals[0].addr, buffer[0], arrivals[0].len / arrivals[0].stride)
    }
}

/// How many of 1,000 datagrams that are sent at once get through.
async fn datagrams_through(links: [Link; 2]) -> usize {
    let network = Network::new(&links);
    let ((near, _), (mut far, to), mut count) = (Udp::of(&network, 0), Udp::of(&network, 1), 0);
    near.send(to, 1, 1000);
    while let (_, 1, more) = far.receive().await {
        count += more;
        // They have all been queued or lost by now, so whatever is sent next marks their end.
        network.change(0, |row| row.set_link(Link { latency_ms: 500.0, ..Link::default() }));
        network.change(1, |row| row.set_link(Link::default()));
        near.send(to, 0, 1);
    }
    count
}

#[tokio::test]
async fn datagrams_are_lost_on_both_links_and_by_a_full_queue() {
    let through = datagrams_through([Link { loss_percent: 10.0, ..Link::default() }; 2]).await;
    assert!((770..850).contains(&through), "{through}");
    let through = datagrams_through([link(8.0, 8.0, 0.0), Link::default()]).await;
    assert!((120..150).contains(&through), "{through}");
}

#[tokio::test]
async fn datagrams_pass_a_nat_only_as_replies_and_follow_a_peer_that_moves() {
    let network = Network::new(&[Link::default(); 3]);
    network.change(0, |row| row.set_dialable(false));
    let [(mut home, at_home), (mut friend, at_friend), (stranger, _)] = [0, 1, 2].map(|peer| Udp::of(&network, peer));
    stranger.send(at_home, 1, 1);
    home.send(at_friend, 2, 1);
    assert_eq!(friend.receive().await, (at_home, 2, 1));
    friend.send(at_home, 3, 1);
    assert_eq!(home.receive().await, (at_friend, 3, 1));
    network.change(0, Row::readdress);
    home.send(at_friend, 4, 1);
    assert_eq!(friend.receive().await, ((network.table.ip(0), at_home.port()).into(), 4, 1));
}
