//! What the network makes of all that comes in: libp2p's events, and its links' reports.

use std::net::SocketAddr;

use libp2p::swarm::{ConnectionId, DialError, SwarmEvent};
use swarmstep_protocol::PeerId;
use swarmstep_trust::Gate;
use tracing::{debug, warn};

use super::frame::{Frame, Hello, Signal};
use super::link::{Link, Report};
use super::stack::BehaviourEvent;
use super::streams::Opened;
use super::{NetEvent, Network, routing};
use crate::keys::key_of;
use crate::transport::socket_address;

impl Network {
    pub(super) fn on_swarm_event(&mut self, event: SwarmEvent<BehaviourEvent>) {
        match event {
            SwarmEvent::Behaviour(BehaviourEvent::Streams(opened)) => self.on_opened(opened),
            SwarmEvent::Behaviour(BehaviourEvent::Kademlia(event)) => {
                let outcome = routing::digest(&mut self.swarm.behaviour_mut().kademlia, event);
                self.shared.counters.count_dht_requests(self.clock.now(), outcome.requests);
                self.found(outcome.found);
            }
            SwarmEvent::OutgoingConnectionError { connection_id, peer_id, error } => {
                debug!(link = %connection_id, %error, "a dial failed");
                if matches!(error, DialError::LocalPeerId { .. }) {
                    self.dial_led_here(connection_id);
                }
                if let (Some(peer), DialError::Transport(_) | DialError::WrongPeerId { .. }) = (peer_id, error) {
                    self.swarm.behaviour_mut().kademlia.remove_peer(&peer);
                }
                self.end_dial(connection_id, None);
            }
            SwarmEvent::NewListenAddr { listener_id, address } if Some(listener_id) == self.listener => {
                socket_address(&address).inspect(|address| self.listen_address.set_port(address.port()));
                self.porch.on_listening(&mut self.swarm.behaviour_mut().kademlia);
            }
            SwarmEvent::ExpiredListenAddr { listener_id, .. } if Some(listener_id) == self.listener => {
                self.begin_afresh()
            }
            SwarmEvent::ListenerError { error, .. } => warn!("cannot accept a connection: {error}"),
            // A link notices for itself that its connection has closed, once it has read all that arrived.
            _ => {}
        }
    }

    fn on_opened(&mut self, opened: Opened) {
        let (connection, here) = (opened.connection, self.listen_address);
        // A call that came in before a move must not pass for proof of the old address.
        let outdated = opened.listener.as_ref().and_then(socket_address).is_some_and(|called| {
            ![Some(here.port()), self.spare_port].contains(&Some(called.port()))
                || (called.ip() != here.ip() && !here.ip().is_unspecified())
        });
        let (Some(key), Some(seen), false) = (key_of(&opened.peer), socket_address(&opened.remote), outdated) else {
            return self.end_dial(connection, None);
        };
        debug!(link = %connection, peer = ?key, remote = %seen, dialled = opened.listener.is_none(), "connected");
        let (revocations, incarnation) = (self.admission.gate(Gate::summary), self.incarnation);
        let untested_port = self.reach.is_untested().then(|| self.outside_port());
        let hello = Hello {
            revocations,
            incarnation,
            up_ms: self.up_ms(),
            address: self.address_for(seen),
            untested_port,
            seen,
        };
        match Link::start(opened, key, hello, &self.shared) {
            Some(link) => _ = self.sessions.links.insert(connection, link),
            None => {
                debug!(link = %connection, peer = ?key, "its invitation has all the connections that it may");
                self.end_dial(connection, None);
            }
        }
    }

    pub(super) fn on_report(&mut self, id: ConnectionId, report: Report) {
        let Some(link) = self.sessions.links.get_mut(&id) else { return };
        match (report, link.peer()) {
            (Report::Hello(hello, pause), _) => self.doubt_hello(id, hello, pause),
            (Report::Ended(error), _) => {
                if error.is_refusal() {
                    warn!("refused the peer at {}: {error}", link.remote);
                } else {
                    debug!(link = %id, peer = ?link.key, %error, "disconnected");
                }
                self.sessions.close(id);
                self.end_dial(id, None);
                self.review_doubts();
            }
            (Report::Heard, Some(from)) => {
                self.sessions.heard(from);
                self.sessions.events.push_back(NetEvent::Heard(from));
            }
            (Report::Frame(Frame::Message { body, chunk }, _room), Some(from)) => {
                self.sessions.receive_on(from, id);
                self.sessions.events.push_back(NetEvent::Received { from, body, chunk });
            }
            (Report::Frame(Frame::Signal(signal), _), Some(from)) => self.on_signal(id, from, signal),
            (Report::Heard | Report::Frame(..), None) => {}
        }
    }

    pub(super) fn on_hello(&mut self, id: ConnectionId, hello: Hello) {
        let Some(link) = self.sessions.links.get_mut(&id) else { return };
        link.hello = Some(hello);
        self.porch.learn(&mut self.swarm.behaviour_mut().kademlia, link.libp2p_peer, hello.address);
        let link = &self.sessions.links[&id];
        if self.is_witness(link) {
            self.reach.member_is_at(hello.address, link.remote);
            if link.dialled {
                self.reach.seen_as(self.own_ip(hello.seen, link.remote))
            } else {
                self.reach.dialled_at(hello.seen)
            }
        }
        let peer = link.peer();
        if let Some((peer, port)) = peer.zip(hello.untested_port).filter(|_| !link.dialled) {
            self.sessions.events.push_back(NetEvent::Untested(peer, (link.remote.ip(), port).into()));
        }
        self.compare_revocations(id, hello.revocations);
        self.review_reach();
        self.introduce_housemates(id);
        self.end_dial(id, peer.filter(|_| self.sessions.links.contains_key(&id)));
    }

    fn on_signal(&mut self, id: ConnectionId, from: PeerId, signal: Signal) {
        let Some(Link { remote, .. }) = self.sessions.links.get(&id) else { return };
        match signal {
            Signal::Hello(_) => {
                warn!("refused the peer at {remote}: it said hello twice");
                self.sessions.close(id);
            }
            Signal::Revocation(revocation) => self.on_revocation(id, revocation),
            Signal::WhoIs(peers) => self.on_who_is(id, &peers),
            Signal::Pass(_) if self.admission.is_stranger(&from.key) => {}
            Signal::Pass(pass) => self.admission.hear_of(*pass),
            Signal::Evaluation(signed) => self.on_evaluation(id, *signed),
            Signal::Shortage(signed) => self.on_shortage(id, *signed),
            Signal::Keep => self.sessions.receive_on(from, id),
            Signal::Greet => {
                self.sessions.receive_on(from, id);
                self.sessions.signal(id, Signal::Welcome);
            }
            Signal::Welcome => self.sessions.welcomed(from),
            Signal::Probe { other } => self.on_probe(id, other),
            Signal::Alive { other, up_ms, signature } => self.on_alive(from, other, up_ms, signature),
            Signal::Whereabouts(word) => self.on_whereabouts(id, word),
            Signal::Rows(signal) => self.on_row_signal(id, from.key, signal),
        }
    }

    pub(super) fn found(&mut self, addresses: Vec<SocketAddr>) {
        if !addresses.is_empty() {
            self.sessions.events.push_back(NetEvent::Found(addresses));
        }
    }
}
