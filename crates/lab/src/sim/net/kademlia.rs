//! A model of Kademlia. Peers have real routing tables, so a lookup finds only what a chain of acquaintances leads
//! to. It is walked through in one go, and then charged the time and the bytes that its queries would have taken.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use swarmstep_node::tuning::{CLOSEST, HANDSHAKE_TIMEOUT, LOOKUP_TIMEOUT};

use super::connection::HANDSHAKE_BYTES;
use super::host::{Host, machine_at};
use super::wire::Wire;

const BUCKET_PEERS: usize = 20;
/// How many peers an answer has, and a lookup ends with.
const K: usize = CLOSEST.get();
/// How many queries are under way at once, until the lookup stops getting closer.
const ALPHA: usize = 3;
const QUERY_BYTES: u64 = 150;
const BYTES_PER_ANSWERED_PEER: u64 = 90;

/// What a lookup came to.
pub struct Walk {
    /// Those that answered, closest first.
    pub found: Vec<SocketAddr>,
    pub took: Duration,
    /// The machines that got a query.
    pub asked: Vec<usize>,
}

/// Every machine's routing table: addresses by their place in the key space.
pub struct Kademlia {
    tables: Vec<BTreeMap<u64, SocketAddr>>,
    /// For a while after its start, a machine keeps what it knows to itself.
    pub open: Vec<bool>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Unasked,
    Answered,
    Failed,
}

impl Kademlia {
    pub fn new(machines: usize) -> Self {
        Self { tables: vec![BTreeMap::new(); machines], open: vec![false; machines] }
    }

    /// A table does not outlast its process.
    pub fn forget(&mut self, machine: usize) {
        self.tables[machine].clear();
        self.open[machine] = false;
    }

    /// Two machines have been in touch. Each keeps the other if that one serves, if need be in another's place.
    pub fn acquaint(&mut self, hosts: &[Host], one: usize, other: usize) {
        for (machine, known) in [(one, &hosts[other]), (other, &hosts[one])] {
            let table = &mut self.tables[machine];
            let within = u64::MAX.checked_shr((hosts[machine].place ^ known.place).leading_zeros() + 1).unwrap_or(0);
            if known.sockets.as_ref().is_some_and(|sockets| sockets.announced.is_some())
                && table.insert(known.place, known.address).is_none()
            {
                let mut others = table.range(known.place & !within..=known.place | within).map(|(place, _)| *place);
                if others.clone().count() > BUCKET_PEERS {
                    let outgoing = others.find(|place| *place != known.place).expect("the bucket is full");
                    table.remove(&outgoing);
                }
            }
        }
    }

    /// Looks up the peers closest to `key`.
    pub fn walk<F>(&mut self, now: Duration, hosts: &[Host], wire: &mut Wire<F>, asker: usize, key: u64) -> Walk {
        let mut heard = BTreeMap::new();
        let mut walk = Walk { found: Vec::new(), took: Duration::ZERO, asked: Vec::new() };
        let mut answers = self.closest(asker, key);
        while walk.took < LOOKUP_TIMEOUT {
            let closest_before = heard.keys().next().copied();
            for lead in answers.drain(..).filter(|(distance, _)| distance ^ key != hosts[asker].place) {
                heard.entry(lead).or_insert(Standing::Unasked);
            }
            let width = if heard.keys().next().copied() == closest_before { K } else { ALPHA };
            let best = heard.iter_mut().filter(|(_, standing)| **standing != Standing::Failed).take(K);
            let mut times = Vec::new();
            for (&(distance, address), standing) in
                best.filter(|(_, standing)| **standing == Standing::Unasked).take(width)
            {
                let machine = machine_at(hosts, address).expect("tables hold only the addresses of machines");
                match query(now, hosts, wire, asker, machine, address) {
                    Ok(took) => {
                        let answer = self.closest(machine, key);
                        wire.charge(now, machine, asker, BYTES_PER_ANSWERED_PEER * answer.len() as u64);
                        answers.extend(answer);
                        self.acquaint(hosts, asker, machine);
                        walk.asked.push(machine);
                        times.push(took);
                        *standing = Standing::Answered;
                    }
                    Err(took) => {
                        self.tables[asker].retain(|&place, &mut known| (place, known) != (distance ^ key, address));
                        times.push(took);
                        *standing = Standing::Failed;
                    }
                }
            }
            // While it closes in, a lookup goes on with the first answer. In the end it waits for them all.
            let Some(took) = (if width == ALPHA { times.iter().min() } else { times.iter().max() }) else { break };
            walk.took = LOOKUP_TIMEOUT.min(walk.took + *took);
        }
        let answered = heard.into_iter().filter(|(_, standing)| *standing == Standing::Answered);
        walk.found = answered.map(|((_, address), _)| address).take(K).collect();
        walk
    }

    /// The peers closest to `key` in a machine's table, alive or not.
    pub fn known(&self, machine: usize, key: u64) -> Vec<SocketAddr> {
        self.closest(machine, key).into_iter().map(|(_, address)| address).collect()
    }

    /// The distances and addresses of the peers closest to `key` in a machine's table.
    fn closest(&self, machine: usize, key: u64) -> Vec<(u64, SocketAddr)> {
        let mut known: Vec<_> = self.tables[machine].iter().map(|(place, address)| (place ^ key, *address)).collect();
        known.sort_unstable_by_key(|(distance, _)| *distance);
        known.truncate(if self.open[machine] { K } else { 0 });
        known
    }
}

/// How long one query takes to be answered, or to fail.
fn query<F>(
    now: Duration,
    hosts: &[Host],
    wire: &mut Wire<F>,
    asker: usize,
    machine: usize,
    address: SocketAddr,
) -> Result<Duration, Duration> {
    if !hosts[machine].listens_at(address) || !wire.paths.pass(asker, machine) || !wire.paths.pass(machine, asker) {
        return Err(HANDSHAKE_TIMEOUT);
    }
    let round_trip = wire.delay(now, asker, machine) + wire.delay(now, machine, asker);
    let sockets = hosts[machine].sockets.as_ref().filter(|sockets| sockets.announced.is_some()).ok_or(round_trip)?;
    let connected = hosts[asker].sockets.as_ref().is_some_and(|own| own.open.contains_key(&sockets.id));
    let handshake: &[u64] = if connected { &[] } else { &HANDSHAKE_BYTES };
    wire.charge(now, asker, machine, QUERY_BYTES + handshake.iter().step_by(2).sum::<u64>());
    wire.charge(now, machine, asker, handshake.iter().skip(1).step_by(2).sum());
    Ok(round_trip * (1 + handshake.len() as u32 / 2))
}
