//! One machine's place on the network: its address, and what its process has open.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use swarmstep_node::tuning::TryRation;
use swarmstep_protocol::{Event, Message, Payload, PeerId, PeerKey};
use swarmstep_tensor::Hash;

use super::wire::StreamId;
use crate::scenario::{Enrolled, Punchability};
use crate::sim::agenda::Agenda;

const FIRST_IP: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();
const FIRST_PORT: u16 = 4000;

/// A message and the chunk that goes with it.
#[derive(Clone)]
pub struct Letter {
    pub message: Message,
    pub payload: Option<Payload>,
}

/// A dial that has neither failed nor succeeded yet.
pub struct Dial {
    /// Whether the protocol wants to hear who answers.
    pub greets: bool,
    /// Whether it follows an introduction. While it lasts, this machine's NAT lets the other's dial in.
    pub punches: bool,
    /// Whether nothing waits for it but an [`Action::Try`](swarmstep_protocol::Action::Try).
    pub is_try: bool,
}

/// What lasts only as long as a process.
pub struct Sockets {
    pub id: PeerId,
    /// Every end of a connection that it has not closed, by the stream that it writes to.
    pub ends: BTreeSet<StreamId>,
    /// Those that are open, oldest first. Messages go by the oldest.
    pub open: rustc_hash::FxHashMap<PeerId, Vec<StreamId>>,
    /// The last life of each key to which one was opened.
    pub lives: rustc_hash::FxHashMap<PeerKey, PeerId>,
    /// By address, and whether it punches. As in a node, a punch does not wait for a plain dial of the same address.
    pub dials: BTreeMap<(SocketAddr, bool), Dial>,
    /// Letters that wait for the dial of an address.
    pub unsent: BTreeMap<PeerId, (SocketAddr, Vec<Letter>)>,
    /// Whether it has met anybody from its present address.
    pub in_touch: bool,
    /// Where it believes that it can be dialled. Only with such an address does it answer Kademlia's queries.
    pub announced: Option<SocketAddr>,
    /// When its first call back will have failed, if it cannot be dialled and has asked for one.
    pub refuted_at: Option<Duration>,
    /// How many times longer than usual its handshakes may take.
    pub stretch: f64,
    pub ration: TryRation,
}

impl Sockets {
    pub fn new(id: PeerId) -> Self {
        Self {
            id,
            ends: BTreeSet::new(),
            open: rustc_hash::FxHashMap::default(),
            lives: rustc_hash::FxHashMap::default(),
            dials: BTreeMap::new(),
            unsent: BTreeMap::new(),
            in_touch: false,
            announced: None,
            refuted_at: None,
            stretch: 1.0,
            ration: TryRation::default(),
        }
    }
}

/// A timer. Those that name a process do not outlast it.
pub enum Due {
    Opening(PeerId),
    Timeout(StreamId),
    Unanswered(StreamId),
    DialledBack(PeerId),
    Refresh(PeerId),
    Found(PeerId, Vec<SocketAddr>),
    Rendezvous(PeerId, Box<super::rendezvous::Lookup>),
}

/// One machine.
pub struct Host {
    /// A new address is a new port, so every address tells which machine it was given to.
    pub address: SocketAddr,
    pub dialable: bool,
    pub punchability: Punchability,
    /// Whether it is told its address at the start, as those whom the invitation names are.
    pub named: bool,
    /// Its place in Kademlia's key space.
    pub place: u64,
    pub sockets: Option<Sockets>,
    pub agenda: Agenda<Due>,
    /// What its process has yet to be told.
    pub events: VecDeque<Event>,
}

impl Host {
    pub fn new(enrolled: &Enrolled, key: PeerKey) -> Self {
        Self {
            address: (Ipv4Addr::from_bits(FIRST_IP + enrolled.index as u32), FIRST_PORT).into(),
            dialable: enrolled.reachable,
            punchability: enrolled.punchability,
            named: enrolled.bootstrap,
            place: Hash(key.0).prefix(),
            sockets: None,
            agenda: Agenda::default(),
            events: VecDeque::new(),
        }
    }

    pub fn is(&self, id: PeerId) -> bool {
        self.sockets.as_ref().is_some_and(|sockets| sockets.id == id)
    }

    /// Where the hello of its process `id` says that it may be listening, while that has yet to find out.
    pub fn untested_address(&self, now: Duration, id: PeerId) -> Option<SocketAddr> {
        let sockets = self.sockets.as_ref().filter(|sockets| sockets.id == id && sockets.announced.is_none())?;
        sockets.refuted_at.is_none_or(|at| now < at).then_some(self.address)
    }

    /// Whether a punch by `other` gets through to this machine.
    pub fn has_hole_for(&self, other: &Self) -> bool {
        let dial = self.sockets.as_ref().and_then(|sockets| sockets.dials.get(&(other.address, true)));
        dial.is_some() && self.punchability.joins(other.punchability)
    }

    /// Whether a dial of `address` gets through to this machine.
    pub fn listens_at(&self, address: SocketAddr) -> bool {
        self.dialable && self.address == address
    }
}

/// The machine that has, or once had, this address.
pub fn machine_at(hosts: &[Host], address: SocketAddr) -> Option<usize> {
    let SocketAddr::V4(address) = address else { return None };
    Some(address.ip().to_bits().checked_sub(FIRST_IP)? as usize).filter(|&machine| machine < hosts.len())
}
