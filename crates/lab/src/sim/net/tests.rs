//! The network raises the events that the protocol's contract promises.

use swarmstep_protocol::Message;

use super::*;
use crate::fuzz::tests::small_case;
use crate::scenario::{Class, Scenario};

/// Machines 25 ms from the middle, so a round trip takes 0.1 s. The last cannot be dialled.
struct Bench {
    net: Network,
    now: Duration,
}

fn id(machine: usize, incarnation: u64) -> PeerId {
    PeerId { incarnation, key: PeerKey(Hash::of_value("key", &machine).0) }
}

impl Bench {
    fn new(dialable: usize) -> Self {
        let class = |name, count, reachable| Class { reachable, latency_ms: 25.0, ..Class::new(name, count, 1.0) };
        let classes = vec![class("open", dialable, true), class("nat", 1, false)];
        let mut enrolled = Scenario { classes, ..small_case().scenario }.enrol();
        enrolled.iter_mut().for_each(|peer| peer.bootstrap = peer.index == 0);
        let keys: Vec<_> = (0..=dialable).map(|machine| id(machine, 0).key).collect();
        let mut bench = Self { net: Network::new(&enrolled, &keys, 0), now: Duration::ZERO };
        (0..=dialable).for_each(|machine| bench.net.attach(bench.now, machine, id(machine, 0)));
        bench.run(1.0);
        bench
    }

    fn ping(&mut self, from: usize, to: usize, dials: bool) {
        let to = Contact { id: id(to, 0), address: dials.then(|| self.net.address(to)) };
        let message = Message::decode(&[0; 1024]).expect("zeros are some small message, and any will do");
        self.net.send(self.now, from, to, Letter { message, payload: None });
    }

    /// The events of the next so many seconds, each with how long after now it came.
    fn run(&mut self, seconds: f64) -> Vec<(f64, usize, Event)> {
        let (start, until) = (self.now, self.now + Duration::from_secs_f64(seconds));
        let mut events = Vec::new();
        loop {
            let machines = 0..self.net.hosts.len();
            for machine in machines.clone() {
                while let Some(polled) = self.net.adapter(machine).poll(self.now).transpose() {
                    match polled {
                        Ok(event) => events.push(((self.now - start).as_secs_f64(), machine, event)),
                        Err(chore) => self.net.attend(self.now, machine, chore),
                    }
                }
                self.net.carry(self.now, machine, |_, _| {});
            }
            machines.clone().for_each(|machine| self.net.adapter(machine).read_inbox());
            let (at, machine) = machines.map(|machine| (self.net.adapter(machine).next_at(), machine)).min().unwrap();
            self.now = at.min(until);
            if self.now == until {
                return events;
            }
            if let Err(chore) = self.net.adapter(machine).step(self.now) {
                self.net.attend(self.now, machine, chore);
            }
        }
    }

    /// The messages and losses of the next so many seconds, to a twentieth of a second.
    fn story(&mut self, seconds: f64) -> String {
        let told = self.run(seconds).into_iter().filter_map(|(at_s, machine, event)| match event {
            Event::Received { .. } => Some(format!("{machine} receives at {:.2}", (at_s * 20.0).round() / 20.0)),
            Event::Lost(_) => Some(format!("{machine} loses at {:.2}", (at_s * 20.0).round() / 20.0)),
            _ => None,
        });
        told.collect::<Vec<_>>().join(", ")
    }

    fn connected() -> Self {
        let mut bench = Self::new(1);
        bench.ping(1, 0, true);
        assert_eq!(bench.story(2.0), "0 receives at 0.35");
        bench
    }

    fn found(&mut self, asker: usize, key: Hash) -> Vec<SocketAddr> {
        self.net.look_up(self.now, asker, key);
        let found = |(_, _, event)| if let Event::Found(found) = event { found } else { Vec::new() };
        let later = self.run(20.0).into_iter().filter(|(at_s, ..)| *at_s > 0.0);
        later.flat_map(found).collect()
    }
}

#[test]
fn an_undialable_peer_is_reached_only_over_a_connection_that_it_opened() {
    let mut bench = Bench::new(1);
    bench.ping(0, 1, false);
    bench.ping(0, 1, true);
    assert_eq!(bench.story(10.0), "0 loses at 0.00, 0 loses at 5.00");
    let mut bench = Bench::connected();
    bench.ping(0, 1, false);
    assert_eq!(bench.story(10.0), "1 receives at 0.05");
}

#[test]
fn a_kill_resets_connections_refuses_dials_and_a_successor_gets_none_of_its_messages() {
    let mut bench = Bench::connected();
    bench.net.detach(bench.now, 0, false);
    assert_eq!(bench.story(1.0), "1 loses at 0.05");
    bench.ping(1, 0, true);
    assert_eq!(bench.story(1.0), "1 loses at 0.10");
    bench.net.attach(bench.now, 0, id(0, 1));
    bench.ping(1, 0, true);
    assert_eq!(bench.story(1.0), "1 loses at 0.30");
}

#[test]
fn a_frozen_peer_is_silent_and_gets_its_messages_when_it_wakes() {
    let mut bench = Bench::connected();
    bench.net.freeze(bench.now, 0, true);
    bench.ping(1, 0, true);
    assert_eq!(bench.story(30.0), "");
    bench.net.freeze(bench.now, 0, false);
    assert_eq!(bench.story(1.0), "0 receives at 0.05");
}

#[test]
fn an_idle_connection_closes() {
    let mut bench = Bench::connected();
    assert_eq!(bench.story(80.0), "");
    assert_eq!(bench.story(20.0).matches("loses").count(), 2);
}

#[test]
fn those_who_knew_a_peer_learn_of_its_move_only_when_it_dials_them() {
    let mut bench = Bench::connected();
    bench.run(20.0);
    bench.net.readdress(bench.now, 1);
    bench.ping(0, 1, false);
    bench.ping(1, 0, true);
    assert_eq!(bench.story(30.0), "1 loses at 0.00, 0 loses at 0.25, 0 receives at 0.35");
}

#[test]
fn a_greeting_is_answered_over_an_open_connection_and_closes_a_silent_one() {
    let mut bench = Bench::connected();
    bench.net.greet(bench.now, 1, bench.net.address(0));
    assert!(matches!(bench.run(0.15)[..], [(_, 1, Event::Met(_))]));
    bench.net.freeze(bench.now, 0, true);
    bench.net.greet(bench.now, 1, bench.net.address(0));
    assert_eq!(bench.story(30.0), "1 loses at 10.00");
}

#[test]
fn a_lookup_finds_the_closest_peers_but_none_across_a_cut_or_without_an_acquaintance() {
    let (mut bench, key) = (Bench::new(60), Hash::of(b"key"));
    assert_eq!(bench.found(60, key), []);
    for machine in 1..=60 {
        bench.net.greet(bench.now, machine, bench.net.address(0));
        bench.run(0.3);
    }
    bench.run(5.0);
    let mut closest: Vec<usize> = (0..60).collect();
    closest.sort_by_key(|&machine| Hash(id(machine, 0).key.0).prefix() ^ key.prefix());
    let addresses: Vec<_> = closest.iter().map(|&machine| bench.net.address(machine)).collect();
    let sent_before = bench.net.sent_bytes(60);
    assert_eq!(bench.found(60, key), addresses[..8]);
    assert!(bench.net.sent_bytes(60) > sent_before);

    let mut partitions = Partitions::default();
    [60, closest[0]].into_iter().for_each(|machine| partitions.cut(machine, 0, 0, false));
    bench.net.partition(bench.now, partitions);
    assert_eq!(bench.found(60, key), [addresses[0]]);
}
