//! The simulated network: it carries out the protocol's network actions, and raises the events that a real node would.
//! Its timeouts are the real node's own, from [`swarmstep_node::tuning`].

mod adapter;
mod connection;
mod host;
mod kademlia;
mod paths;
mod rendezvous;
#[cfg(test)]
mod tests;
mod wire;

use std::net::SocketAddr;
use std::time::Duration;

pub use adapter::{Adapter, Chore};
use connection::{Ends, Frame, OwnEnds};
pub use host::Letter;
use host::{Due, Host, Sockets};
use kademlia::Kademlia;
use swarmstep_node::tuning::{HANDSHAKE_TIMEOUT, OPENING_SECONDS, QUEUE_SLACK_BYTES, REFRESH_EVERY, WITNESSES};
use swarmstep_protocol::rendezvous::{RECORDS, Record};
use swarmstep_protocol::{Contact, Event, PeerId, PeerKey};
use swarmstep_tensor::Hash;
use wire::Wire;

use crate::director::Partitions;
use crate::report::PeerLoad;
use crate::scenario::{Enrolled, Link};

/// What a message costs beyond its own bytes: a frame's header, and those of its first packet.
const FRAME_BYTES: u64 = 9 + PACKET_HEADER_BYTES;
/// Ethernet's 18, IPv4's 20, UDP's 8, and QUIC's 34 with its tag and a stream frame's header. Acknowledgements are free.
const PACKET_HEADER_BYTES: u64 = 18 + 20 + 8 + 34;
/// What is left for a stream in QUIC's largest datagram, of 1,452 bytes.
const PACKET_CAPACITY_BYTES: u64 = 1452 - 34;
/// What a connection still carries in the moment that a leaving peer waits for its last messages.
const FAREWELL_BYTES: u64 = 128 << 10;
/// How many round trips after its first contact a peer has been called back, and knows that it can be dialled.
const CALL_BACK_ROUND_TRIPS: u32 = 3;

/// The links, connections and routing tables of all machines, which are named by their index in the enrolment.
pub struct Network {
    wire: Wire<Frame>,
    hosts: Vec<Host>,
    ends: Ends,
    kademlia: Kademlia,
    /// What the public DHT holds.
    records: [Record; RECORDS],
    /// A peer that falls this far behind on what is sent to it is lost.
    unsent_bytes_max: u64,
    /// For each Kademlia query, the machines that sent and served it, since the caller last looked.
    pub queried: Vec<usize>,
    /// How many connections have been opened by punching.
    pub holes: u64,
}

impl Network {
    pub fn new(machines: &[Enrolled], keys: &[PeerKey], state_bytes: u64) -> Self {
        Self {
            wire: Wire::new(&machines.iter().map(|machine| machine.link).collect::<Vec<_>>()),
            hosts: machines.iter().zip(keys).map(|(machine, key)| Host::new(machine, *key)).collect(),
            ends: Ends(machines.iter().map(|_| OwnEnds::new()).collect()),
            kademlia: Kademlia::new(machines.len()),
            records: Default::default(),
            unsent_bytes_max: 2 * state_bytes + QUEUE_SLACK_BYTES,
            queried: Vec::new(),
            holes: 0,
        }
    }

    pub fn allow_overtaking(&mut self, overtaking: bool) {
        self.wire.paths.overtaking = overtaking;
    }

    pub fn address(&self, machine: usize) -> SocketAddr {
        self.hosts[machine].address
    }

    /// All that a machine has put on its uplink.
    pub fn sent_bytes(&self, machine: usize) -> u64 {
        self.wire.ports[machine].sent_bytes
    }

    /// Nothing that one machine sends reaches another in less than this.
    pub fn lookahead(&self) -> Duration {
        self.wire.paths.lookahead
    }

    pub fn adapter(&mut self, machine: usize) -> Adapter<'_> {
        self.adapters()(machine).expect("there is such a machine")
    }

    /// Hands out the machines' adapters in order. Each call skips so many, and gives the next.
    pub fn adapters<'a>(&'a mut self) -> impl FnMut(usize) -> Option<Adapter<'a>> {
        let (mut hosts, mut ports, mut ends) =
            (self.hosts.iter_mut(), self.wire.ports.iter_mut(), self.ends.0.iter_mut());
        let (paths, unsent_bytes_max) = (&self.wire.paths, self.unsent_bytes_max);
        move |skip| {
            Some(Adapter {
                host: hosts.nth(skip)?,
                port: ports.nth(skip)?,
                ends: ends.nth(skip)?,
                paths,
                unsent_bytes_max,
            })
        }
    }

    /// Takes what a machine has sent to the others, and says by when each of those must run.
    pub fn carry(&mut self, now: Duration, machine: usize, wake: impl FnMut(usize, Duration)) {
        self.wire.carry(now, machine, wake);
    }

    /// A machine's load since this was last asked.
    pub fn take_load(&mut self, machine: usize) -> PeerLoad {
        let connections = self.hosts[machine].sockets.as_ref().map_or(0, |sockets| sockets.open.len());
        std::mem::replace(&mut self.wire.ports[machine].load, PeerLoad { connections, ..PeerLoad::default() })
    }

    /// Counts the connections that are open now toward each machine's `late_connections`.
    pub fn count_late_connections(&mut self) {
        for (host, port) in self.hosts.iter().zip(&mut self.wire.ports) {
            let open = host.sockets.as_ref().map_or(0, |sockets| sockets.open.len());
            port.load.late_connections = port.load.late_connections.max(open);
        }
    }

    /// A machine that has no process gets a new key.
    pub fn rekey(&mut self, machine: usize, key: PeerKey) {
        self.hosts[machine].place = Hash(key.0).prefix();
    }

    /// A process starts on a machine that has none.
    pub fn attach(&mut self, now: Duration, machine: usize, id: PeerId) {
        self.hosts[machine].sockets = Some(Sockets::new(id));
        let wait = Duration::from_millis(Hash::of_value("opening", &id).prefix() % (1000 * u64::from(OPENING_SECONDS)));
        self.hosts[machine].agenda.add(now + wait, Due::Opening(id));
        self.hosts[machine].agenda.add(now + REFRESH_EVERY, Due::Refresh(id));
        if self.hosts[machine].named {
            self.announce(machine);
        }
    }

    /// A machine's process ends, and its connections are reset: at once, unless it has left of its own accord.
    pub fn detach(&mut self, now: Duration, machine: usize, has_left: bool) {
        for end in self.hosts[machine].sockets.take().into_iter().flat_map(|sockets| sockets.ends) {
            // Only TCP tells of a kill, and a punched connection has none.
            if !has_left && self.ends[end].is_punched {
                self.sever(end);
            }
            self.close_after(now, end, if has_left { FAREWELL_BYTES } else { 0 });
        }
        self.hosts[machine].events.clear();
        self.kademlia.forget(machine);
    }

    /// Gives the machines that have to run now.
    pub fn freeze(&mut self, now: Duration, machine: usize, frozen: bool) -> Vec<usize> {
        self.wire.reroute(now, |paths| paths.frozen[machine] = frozen)
    }

    /// Gives the machines that have to run now.
    pub fn partition(&mut self, now: Duration, partitions: Partitions) -> Vec<usize> {
        self.wire.reroute(now, |paths| paths.partitions = partitions)
    }

    pub fn throttle(&mut self, machine: usize, link: &Link) {
        self.wire.paths.throttle(machine, link);
    }

    /// A machine moves. It gives up its connections, whose other ends hear nothing, and dials a few peers anew.
    pub fn readdress(&mut self, now: Duration, machine: usize) {
        let host = &mut self.hosts[machine];
        host.address.set_port(host.address.port().wrapping_add(1));
        host.named = false;
        let Some(sockets) = &mut host.sockets else { return };
        (sockets.in_touch, sockets.refuted_at) = (false, None);
        host.events.extend(sockets.announced.take().map(|_| Event::Reachable(None)));
        let ends = sockets.ends.clone();
        let known: Vec<_> = ends.iter().filter_map(|&end| self.sever(end)).collect();
        ends.into_iter().for_each(|end| self.close(now, end));
        known.into_iter().take(WITNESSES).for_each(|address| self.dial(now, machine, address, false));
    }

    pub fn send(&mut self, now: Duration, machine: usize, to: Contact, letter: Letter) {
        if let Err(chore) = self.adapter(machine).send(now, to, letter) {
            self.attend(now, machine, chore);
        }
    }

    /// Does what a machine could not do by itself.
    pub fn attend(&mut self, now: Duration, machine: usize, chore: Chore) {
        match chore {
            Chore::Send(to, letter) => self.send_unconnected(now, machine, to, *letter),
            Chore::Close(end) => self.close(now, end),
            Chore::Receive(end, frame) => self.receive(now, end, frame),
            Chore::Due(due) => self.ring(now, machine, due),
        }
    }

    fn send_unconnected(&mut self, now: Duration, machine: usize, to: Contact, letter: Letter) {
        let sockets = self.sockets(machine);
        if let Some((_, letters)) = sockets.unsent.get_mut(&to.id) {
            letters.push(letter);
        } else if let Some(address) = to.address {
            sockets.unsent.insert(to.id, (address, vec![letter]));
            self.dial(now, machine, address, false);
        } else {
            self.hosts[machine].events.push_back(Event::Lost(to.id));
        }
    }

    pub fn hang_up(&mut self, now: Duration, machine: usize, id: PeerId) {
        if let Some(end) = self.sockets(machine).open.get(&id).map(|open| open[0]) {
            self.close(now, end);
        } else if self.sockets(machine).unsent.remove(&id).is_some() {
            self.hosts[machine].events.push_back(Event::Lost(id));
        }
    }

    /// Gives the closest peers in the machine's own table at once, and later those that the lookup finds.
    pub fn look_up(&mut self, now: Duration, machine: usize, key: Hash) {
        self.open_table(now, machine);
        let (id, known) = (self.sockets(machine).id, self.kademlia.known(machine, key.prefix()));
        let walk = self.walk(now, machine, key.prefix());
        for (at, found) in [(now, known), (now + walk.took, walk.found)] {
            if !found.is_empty() {
                self.hosts[machine].agenda.add(at, Due::Found(id, found));
            }
        }
    }

    fn ring(&mut self, now: Duration, machine: usize, due: Due) {
        match due {
            Due::Opening(id) if self.hosts[machine].is(id) => self.open_table(now, machine),
            Due::Timeout(end) => self.time_out(now, end),
            Due::Unanswered(end) => self.miss_welcome(now, end),
            Due::DialledBack(id) if self.hosts[machine].is(id) => {
                if self.hosts[machine].dialable && self.sockets(machine).in_touch {
                    self.announce(machine);
                }
                self.walk(now, machine, self.hosts[machine].place);
            }
            Due::Refresh(id) if self.hosts[machine].is(id) => {
                self.hosts[machine].agenda.add(now + REFRESH_EVERY, Due::Refresh(id));
                if !self.wire.paths.frozen[machine] {
                    self.walk(now, machine, self.hosts[machine].place);
                }
            }
            Due::Rendezvous(id, lookup) if self.hosts[machine].is(id) => self.end_lookup(machine, *lookup),
            Due::Found(id, found) if self.hosts[machine].is(id) => {
                self.hosts[machine].events.push_back(Event::Found(found));
            }
            _ => {}
        }
    }

    fn sockets(&mut self, machine: usize) -> &mut Sockets {
        self.hosts[machine].sockets.as_mut().expect("only a machine with a process uses the network")
    }

    /// A machine has opened a connection to another.
    fn meet(&mut self, now: Duration, machine: usize, other: usize) {
        let open = self.sockets(machine).open.len();
        let load = &mut self.wire.ports[machine].load;
        load.connections = load.connections.max(open);
        self.kademlia.acquaint(&self.hosts, machine, other);
        let sockets = self.sockets(machine);
        if !std::mem::replace(&mut sockets.in_touch, true) {
            let id = sockets.id;
            let round_trip = self.wire.delay(now, machine, other) + self.wire.delay(now, other, machine);
            self.hosts[machine].agenda.add(now + CALL_BACK_ROUND_TRIPS * round_trip, Due::DialledBack(id));
            self.sockets(machine).refuted_at = Some(now + round_trip + HANDSHAKE_TIMEOUT);
        }
    }

    fn announce(&mut self, machine: usize) {
        let address = self.hosts[machine].address;
        if self.sockets(machine).announced.replace(address) != Some(address) {
            for other in self.tell_address(machine, address) {
                self.kademlia.acquaint(&self.hosts, machine, other);
            }
            self.hosts[machine].events.push_back(Event::Reachable(Some(address)));
        }
    }

    fn open_table(&mut self, now: Duration, machine: usize) {
        if !std::mem::replace(&mut self.kademlia.open[machine], true) && !self.wire.paths.frozen[machine] {
            self.walk(now, machine, self.hosts[machine].place);
        }
    }

    fn walk(&mut self, now: Duration, machine: usize, key: u64) -> kademlia::Walk {
        let walk = self.kademlia.walk(now, &self.hosts, &mut self.wire, machine, key);
        self.queried.extend(walk.asked.iter().flat_map(|&asked| [machine, asked]));
        walk
    }
}

impl Letter {
    /// With the headers of the packets that they fill.
    fn tensor_bytes(&self) -> u64 {
        self.payload.as_ref().map_or(0, |chunk| in_packets(chunk.bytes()))
    }

    /// What it costs on a link, with its chunk at a real one's size.
    pub fn wire_bytes(&self) -> u64 {
        FRAME_BYTES + in_packets(self.message.encoded_len() as u64) + self.tensor_bytes()
    }
}

/// So many bytes, and the headers of every packet after the first.
fn in_packets(bytes: u64) -> u64 {
    bytes + bytes / PACKET_CAPACITY_BYTES * PACKET_HEADER_BYTES
}
