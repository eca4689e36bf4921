//! Which link carries the messages for which peer, and when a peer counts as lost.
//!
//! Each side sends all its messages over one link, which keeps their order. If both dialled at once those may be two
//! links, and both are kept: closing one would lose what is under way on it. When either ends the session ends, and
//! the peer is lost. Links in no session are spare: Kademlia's, or a call back's. They end unannounced.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;

use libp2p::swarm::ConnectionId;
use swarmstep_protocol::{Contact, PeerId};
use tracing::{debug, warn};

use super::event::NetEvent;
use super::frame::Signal;
use super::lanes::Parcel;
use super::link::Link;
use super::stack::SPARE_CONNECTION_SECONDS;
use crate::tuning::{GREETING_SECONDS, IDLE_SECONDS};

/// Two dials that crossed have both ended by now.
const CROSSING_SECONDS: u32 = 10;

/// Seconds here are those in which this peer was awake, so that its own freeze is not held against others.
struct Session {
    sends_on: ConnectionId,
    receives_on: Option<ConnectionId>,
    idle_seconds: u32,
    greeting: Option<Greeting>,
}

struct Greeting {
    address: SocketAddr,
    silent_seconds: u32,
}

/// Messages that wait for a dial.
struct Waiting {
    address: SocketAddr,
    parcels: Vec<Parcel>,
    weight_bytes: u64,
}

pub(super) struct Sessions {
    pub links: BTreeMap<ConnectionId, Link>,
    /// Drained before any more input is taken, which bounds it.
    pub events: VecDeque<NetEvent>,
    /// Addresses whose greeting was cut off with its link, and should be dialled.
    pub regreet: Vec<SocketAddr>,
    sessions: HashMap<PeerId, Session>,
    waiting: HashMap<PeerId, Waiting>,
    max_queued_bytes: u64,
}

impl Sessions {
    pub(super) fn new(max_queued_bytes: u64) -> Self {
        Self {
            links: BTreeMap::new(),
            events: VecDeque::new(),
            regreet: Vec::new(),
            sessions: HashMap::new(),
            waiting: HashMap::new(),
            max_queued_bytes,
        }
    }

    /// Sends or queues a message. Gives the address to dial if it has to wait.
    pub(super) fn send(&mut self, to: Contact, parcel: Parcel) -> Option<SocketAddr> {
        if !self.sessions.contains_key(&to.id)
            && let Some(link) = self.spare_link(to)
        {
            self.begin(to.id, link);
        }
        if let Some(session) = self.sessions.get_mut(&to.id) {
            session.idle_seconds = 0;
            let link = session.sends_on;
            self.put(link, parcel);
            return None;
        }
        let Some(address) = to.address.or(self.waiting.get(&to.id).map(|waiting| waiting.address)) else {
            self.events.push_back(NetEvent::Lost(to.id));
            return None;
        };
        let waiting = self.waiting.entry(to.id).or_insert(Waiting { address, parcels: Vec::new(), weight_bytes: 0 });
        waiting.address = address;
        waiting.weight_bytes += parcel.frame.weight_bytes();
        waiting.parcels.push(parcel);
        if waiting.weight_bytes > self.max_queued_bytes {
            warn!(peer = ?to.id, "too many messages are waiting for a dial");
            self.lose(to.id);
            return None;
        }
        Some(address)
    }

    /// The newest link to a peer. An old one may close under a message at any moment, so it is the last resort.
    fn spare_link(&self, to: Contact) -> Option<ConnectionId> {
        let usable = |link: &Link| link.age_seconds < SPARE_CONNECTION_SECONDS / 2 || to.address.is_none();
        self.links.iter().rev().find(|(_, link)| link.peer() == Some(to.id) && usable(link)).map(|(id, _)| *id)
    }

    fn begin(&mut self, peer: PeerId, link: ConnectionId) {
        debug!(?peer, %link, "session begins");
        self.links[&link].lease.keep();
        self.sessions.insert(peer, Session { sends_on: link, receives_on: None, idle_seconds: 0, greeting: None });
    }

    pub(super) fn signal(&mut self, link: ConnectionId, signal: Signal) {
        self.put(link, signal.into());
    }

    fn put(&mut self, id: ConnectionId, parcel: Parcel) {
        if let Some(link) = self.links.get(&id)
            && link.send(parcel).is_err()
        {
            warn!(peer = ?link.key, "closing a connection: the peer does not take what is sent to it");
            self.close(id);
        }
    }

    /// Greets `address` over an open session. False if there is none.
    pub(super) fn greet(&mut self, address: SocketAddr) -> bool {
        let Some(session) = self.sessions.values_mut().find(|session| self.links[&session.sends_on].leads_to(address))
        else {
            return false;
        };
        if session.greeting.is_none() {
            session.greeting = Some(Greeting { address, silent_seconds: 0 });
            let link = session.sends_on;
            self.signal(link, Signal::Greet);
        }
        true
    }

    /// `peer` has answered a greeting.
    pub(super) fn welcomed(&mut self, peer: PeerId) {
        if let Some(greeting) = self.sessions.get_mut(&peer).and_then(|session| session.greeting.take()) {
            self.heard(peer);
            self.events.push_back(NetEvent::Met(Contact { id: peer, address: Some(greeting.address) }));
        }
    }

    /// `peer` has said hello on `link`, which was dialled to greet it if `greeted`.
    pub(super) fn introduce(&mut self, peer: PeerId, link: ConnectionId, greeted: Option<SocketAddr>) {
        let waiting = self.waiting.remove(&peer);
        if !self.sessions.contains_key(&peer) && (waiting.is_some() || greeted.is_some()) {
            self.begin(peer, link);
            self.signal(link, Signal::Keep);
        }
        for parcel in waiting.into_iter().flat_map(|waiting| waiting.parcels) {
            self.put(link, parcel);
        }
        if greeted.is_some() {
            self.events.push_back(NetEvent::Met(Contact { id: peer, address: greeted }));
        }
    }

    /// Whoever still waits for the dial of `address` was not there.
    pub(super) fn dial_ended(&mut self, address: SocketAddr) {
        let absent = self.waiting.extract_if(|_, waiting| waiting.address == address);
        self.events.extend(absent.map(|(peer, _)| NetEvent::Lost(peer)));
    }

    /// `peer` sends its messages on `link`.
    pub(super) fn receive_on(&mut self, peer: PeerId, link: ConnectionId) {
        if let Some(session) = self.sessions.get(&peer)
            && session.receives_on != Some(link)
        {
            let crossed = session.sends_on == link || self.links[&session.sends_on].age_seconds < CROSSING_SECONDS;
            if session.receives_on.is_some() || !crossed {
                // It has begun afresh, so it has given up the old session, though no word of that got here.
                self.end(peer, Some(link));
            }
        }
        if !self.sessions.contains_key(&peer) {
            self.begin(peer, link);
            for parcel in self.waiting.remove(&peer).into_iter().flat_map(|waiting| waiting.parcels) {
                self.put(link, parcel);
            }
        }
        if let Some(session) = self.sessions.get_mut(&peer)
            && session.receives_on.replace(link).is_none()
        {
            self.links[&link].lease.keep();
        }
        self.heard(peer);
    }

    pub(super) fn heard(&mut self, peer: PeerId) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.idle_seconds = 0;
            session.greeting.iter_mut().for_each(|greeting| greeting.silent_seconds = 0);
        }
    }

    /// Closes a link, and with it any session that it is part of.
    pub(super) fn close(&mut self, link: ConnectionId) {
        if let Some(peer) = self.links.remove(&link).and_then(|link| link.peer())
            && self.sessions.get(&peer).is_some_and(|it| it.sends_on == link || it.receives_on == Some(link))
        {
            self.lose(peer);
        }
    }

    pub(super) fn hang_up(&mut self, peer: PeerId) {
        self.lose(peer);
        self.links.retain(|_, link| link.peer() != Some(peer));
    }

    pub(super) fn hang_up_all(&mut self) {
        for peer in self.sessions.keys().chain(self.waiting.keys()).copied().collect::<Vec<_>>() {
            self.lose(peer);
        }
        self.links.clear();
    }

    fn lose(&mut self, peer: PeerId) {
        if self.waiting.remove(&peer).is_some() {
            self.events.push_back(NetEvent::Lost(peer));
        }
        self.end(peer, None);
    }

    fn end(&mut self, peer: PeerId, spared: Option<ConnectionId>) {
        let Some(session) = self.sessions.remove(&peer) else { return };
        debug!(?peer, "session ends");
        for link in [Some(session.sends_on), session.receives_on].into_iter().filter(|link| *link != spared).flatten() {
            self.links.remove(&link);
        }
        self.regreet.extend(session.greeting.map(|greeting| greeting.address));
        self.events.push_back(NetEvent::Lost(peer));
    }

    pub(super) fn pass_second(&mut self) {
        self.links.values_mut().for_each(|link| link.age_seconds = link.age_seconds.saturating_add(1));
        let mut over = Vec::new();
        for (peer, session) in &mut self.sessions {
            session.idle_seconds += 1;
            session.greeting.iter_mut().for_each(|greeting| greeting.silent_seconds += 1);
            let unanswered = session.greeting.as_ref().is_some_and(|it| it.silent_seconds > GREETING_SECONDS);
            if unanswered || session.idle_seconds > IDLE_SECONDS {
                over.push(*peer);
            }
        }
        over.into_iter().for_each(|peer| self.hang_up(peer));
    }

    /// Lets every session's last messages drain, after which the other side ends it.
    pub(super) fn finish_all(&mut self) {
        for session in self.sessions.values() {
            self.links.get_mut(&session.sends_on).map(Link::finish);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.sessions.is_empty()
    }
}
