//! The simulated network: it carries out the protocol's network actions, and raises the events that a real node would.
//! Its constants are the real node's.

mod connection;
mod host;
mod kademlia;
mod paths;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use connection::{End, Frame};
pub use host::Letter;
use host::{Host, Sockets};
use kademlia::Kademlia;
use slotmap::SecondaryMap;
use swarmstep_protocol::{Contact, Event, PeerId, PeerKey};
use swarmstep_tensor::Hash;
use wire::{StreamId, Wire};

use super::agenda::Agenda;
use crate::director::Partitions;
use crate::report::PeerLoad;
use crate::scenario::{Enrolled, Link};

/// What a message costs beyond its own bytes: a frame's header, yamux's, and a Noise record's.
const FRAME_BYTES: u64 = 9 + RECORD_BYTES;
const RECORD_BYTES: u64 = 12 + 18;
/// A long message needs another header and record after this many bytes.
const RECORD_CAPACITY_BYTES: u64 = 16 << 10;
/// What a connection still carries in the moment that a leaving peer waits for its last messages.
const FAREWELL_BYTES: u64 = 128 << 10;
/// A connection's queue may hold this much on top of two whole states.
const QUEUE_SLACK_BYTES: u64 = 64 << 20;
/// How many round trips after its first contact a peer has been called back, and knows that it can be dialled.
const CALL_BACK_ROUND_TRIPS: u32 = 3;
/// How many old acquaintances a peer dials when it has moved.
const WITNESSES: usize = 3;
/// How often a peer looks itself up, which keeps it in its neighbours' tables.
const REFRESH_EVERY: Duration = Duration::from_secs(600);

/// A peer fills its table at a random moment within this long of its start.
const OPENING_MS: u64 = 20_000;

enum Due {
    Opening(usize, PeerId),
    Timeout(StreamId),
    Unanswered(StreamId),
    DialledBack(usize, PeerId),
    Refresh(usize, PeerId),
    Found(usize, PeerId, Vec<SocketAddr>),
}

/// The links, connections and routing tables of all machines, which are named by their index in the enrolment.
pub struct Network {
    wire: Wire<Frame>,
    hosts: Vec<Host>,
    ends: SecondaryMap<StreamId, End>,
    kademlia: Kademlia,
    agenda: Agenda<Due>,
    events: VecDeque<(usize, Event)>,
    /// A peer that falls this far behind on what is sent to it is lost.
    unsent_bytes_max: u64,
    /// For each Kademlia query, the machines that sent and served it, since the caller last looked.
    pub queried: Vec<usize>,
}

impl Network {
    pub fn new(machines: &[Enrolled], keys: &[PeerKey], state_bytes: u64) -> Self {
        Self {
            wire: Wire::new(&machines.iter().map(|machine| machine.link).collect::<Vec<_>>()),
            hosts: machines.iter().zip(keys).map(|(machine, key)| Host::new(machine, *key)).collect(),
            ends: SecondaryMap::new(),
            kademlia: Kademlia::new(machines.len()),
            agenda: Agenda::default(),
            events: VecDeque::new(),
            unsent_bytes_max: 2 * state_bytes + QUEUE_SLACK_BYTES,
            queried: Vec::new(),
        }
    }

    pub fn address(&self, machine: usize) -> SocketAddr {
        self.hosts[machine].address
    }

    /// All that a machine has put on its uplink.
    pub fn sent_bytes(&self, machine: usize) -> u64 {
        self.wire.sent_bytes(machine)
    }

    /// A machine's load since this was last asked.
    pub fn take_load(&mut self, machine: usize) -> PeerLoad {
        let connections = self.hosts[machine].sockets.as_ref().map_or(0, |sockets| sockets.open.len());
        std::mem::replace(self.wire.load(machine), PeerLoad { connections, ..PeerLoad::default() })
    }

    /// A process starts on a machine that has none.
    pub fn attach(&mut self, now: Duration, machine: usize, id: PeerId) {
        self.hosts[machine].sockets = Some(Sockets::new(id));
        let wait = Duration::from_millis(Hash::of_value("opening", &id).prefix() % OPENING_MS);
        self.agenda.add(now + wait, Due::Opening(machine, id));
        self.agenda.add(now + REFRESH_EVERY, Due::Refresh(machine, id));
        if self.hosts[machine].named {
            self.announce(machine);
        }
    }

    /// A machine's process ends, and its connections are reset: at once, unless it has left of its own accord.
    pub fn detach(&mut self, now: Duration, machine: usize, has_left: bool) {
        for end in self.hosts[machine].sockets.take().into_iter().flat_map(|sockets| sockets.ends) {
            self.close_after(now, end, if has_left { FAREWELL_BYTES } else { 0 });
        }
        self.events.retain(|(to, _)| *to != machine);
        self.kademlia.forget(machine);
    }

    pub fn freeze(&mut self, now: Duration, machine: usize, frozen: bool) {
        self.wire.reroute(now, |paths| paths.frozen[machine] = frozen);
    }

    pub fn partition(&mut self, now: Duration, partitions: Partitions) {
        self.wire.reroute(now, |paths| paths.partitions = partitions);
    }

    pub fn throttle(&mut self, machine: usize, link: &Link) {
        self.wire.throttle(machine, link);
    }

    /// A machine moves. It gives up its connections, whose other ends hear nothing, and dials a few peers anew.
    pub fn readdress(&mut self, now: Duration, machine: usize) {
        let host = &mut self.hosts[machine];
        host.address.set_port(host.address.port().wrapping_add(1));
        host.named = false;
        let Some(sockets) = &mut host.sockets else { return };
        sockets.in_touch = false;
        self.events.extend(sockets.announced.take().map(|_| (machine, Event::Reachable(None))));
        let ends = sockets.ends.clone();
        let known: Vec<_> = ends.iter().filter_map(|&end| self.sever(end)).collect();
        ends.into_iter().for_each(|end| self.close(now, end));
        known.into_iter().take(WITNESSES).for_each(|address| self.dial(now, machine, address, false));
    }

    pub fn send(&mut self, now: Duration, machine: usize, to: Contact, letter: Letter) {
        let sockets = self.sockets(machine);
        if let Some(end) = sockets.open.get(&to.id).map(|open| open[0]) {
            self.write(now, end, letter);
            if self.wire.unsent_bytes(end) > self.unsent_bytes_max {
                self.close(now, end);
            }
        } else if let Some((_, letters)) = sockets.unsent.get_mut(&to.id) {
            letters.push(letter);
        } else if let Some(address) = to.address {
            sockets.unsent.insert(to.id, (address, vec![letter]));
            self.dial(now, machine, address, false);
        } else {
            self.events.push_back((machine, Event::Lost(to.id)));
        }
    }

    pub fn hang_up(&mut self, now: Duration, machine: usize, id: PeerId) {
        if let Some(end) = self.sockets(machine).open.get(&id).map(|open| open[0]) {
            self.close(now, end);
        } else if self.sockets(machine).unsent.remove(&id).is_some() {
            self.events.push_back((machine, Event::Lost(id)));
        }
    }

    /// Gives the closest peers in the machine's own table at once, and later those that the lookup finds.
    pub fn look_up(&mut self, now: Duration, machine: usize, key: Hash) {
        self.open_table(now, machine);
        let (id, known) = (self.sockets(machine).id, self.kademlia.known(machine, key.prefix()));
        let walk = self.walk(now, machine, key.prefix());
        for (at, found) in [(now, known), (now + walk.took, walk.found)] {
            if !found.is_empty() {
                self.agenda.add(at, Due::Found(machine, id, found));
            }
        }
    }

    pub fn next_at(&self) -> Duration {
        self.wire.next_at().min(self.agenda.next_at())
    }

    /// Does the one thing that is due at [`next_at`](Self::next_at), which is `now`.
    pub fn step(&mut self, now: Duration) {
        if self.wire.next_at() <= now {
            return self.wire.step(now);
        }
        match self.agenda.pop() {
            Some(Due::Opening(machine, id)) if self.hosts[machine].is(id) => self.open_table(now, machine),
            Some(Due::Timeout(end)) => self.time_out(now, end),
            Some(Due::Unanswered(end)) => self.miss_welcome(now, end),
            Some(Due::DialledBack(machine, id)) if self.hosts[machine].is(id) => {
                if self.hosts[machine].dialable && self.sockets(machine).in_touch {
                    self.announce(machine);
                }
                self.walk(now, machine, self.hosts[machine].place);
            }
            Some(Due::Refresh(machine, id)) if self.hosts[machine].is(id) => {
                self.agenda.add(now + REFRESH_EVERY, Due::Refresh(machine, id));
                if !self.wire.paths().frozen[machine] {
                    self.walk(now, machine, self.hosts[machine].place);
                }
            }
            Some(Due::Found(machine, id, found)) if self.hosts[machine].is(id) => {
                self.events.push_back((machine, Event::Found(found)));
            }
            _ => {}
        }
    }

    /// The next event for a machine's process.
    pub fn poll(&mut self, now: Duration) -> Option<(usize, Event)> {
        while self.events.is_empty() {
            let (stream, arrival) = self.wire.poll()?;
            self.receive(now, stream, arrival);
        }
        self.events.pop_front()
    }

    fn sockets(&mut self, machine: usize) -> &mut Sockets {
        self.hosts[machine].sockets.as_mut().expect("only a machine with a process uses the network")
    }

    fn write(&mut self, now: Duration, end: StreamId, letter: Letter) {
        self.ends[end].touch(now);
        self.wire.count_tensor(end, letter.tensor_bytes());
        self.wire.write(now, end, letter.wire_bytes(), Frame::Letter(Box::new(letter)));
    }

    /// A machine has opened a connection to another.
    fn meet(&mut self, now: Duration, machine: usize, other: usize) {
        let open = self.sockets(machine).open.len();
        let load = self.wire.load(machine);
        load.connections = load.connections.max(open);
        self.kademlia.acquaint(&self.hosts, machine, other);
        let sockets = self.sockets(machine);
        if !std::mem::replace(&mut sockets.in_touch, true) {
            let id = sockets.id;
            let round_trip = self.wire.delay(now, machine, other) + self.wire.delay(now, other, machine);
            self.agenda.add(now + CALL_BACK_ROUND_TRIPS * round_trip, Due::DialledBack(machine, id));
        }
    }

    fn announce(&mut self, machine: usize) {
        let address = self.hosts[machine].address;
        if self.sockets(machine).announced.replace(address) != Some(address) {
            for other in self.tell_address(machine, address) {
                self.kademlia.acquaint(&self.hosts, machine, other);
            }
            self.events.push_back((machine, Event::Reachable(Some(address))));
        }
    }

    fn open_table(&mut self, now: Duration, machine: usize) {
        if !std::mem::replace(&mut self.kademlia.open[machine], true) && !self.wire.paths().frozen[machine] {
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
    fn tensor_bytes(&self) -> u64 {
        self.payload.as_ref().map_or(0, |chunk| chunk.value_count() * size_of::<f32>()) as u64
    }

    /// What it costs on a link, with its chunk at a real one's size.
    pub fn wire_bytes(&self) -> u64 {
        let bytes = self.message.encoded_len() as u64 + self.tensor_bytes();
        FRAME_BYTES + bytes + bytes / RECORD_CAPACITY_BYTES * RECORD_BYTES
    }
}
