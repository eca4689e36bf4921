//! The network: ordered messages to the peers of one run, over libp2p.

mod event;
mod frame;
mod housemates;
mod link;
mod members;
mod muxer;
mod reach;
mod reachability;
mod route;
mod routing;
mod sessions;
mod stack;
mod streams;
#[cfg(test)]
mod tests;
mod upnp;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{OptionFuture, join};
use libp2p::core::transport::ListenerId;
use libp2p::swarm::dial_opts::DialOpts;
use libp2p::swarm::{ConnectionId, DialError, SwarmEvent};
use libp2p::{Swarm, TransportError};
use swarmstep_protocol::{Contact, PeerId, Traffic};
use swarmstep_tensor::{Coded, Hash};
use swarmstep_trust::Gate;
use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior, interval, timeout};
use tracing::{debug, warn};

pub(crate) use self::event::NetEvent;
pub(crate) use self::frame::VERSION;
use self::frame::{Frame, Hello, Signal, Whereabouts};
use self::housemates::Shortcuts;
use self::link::{Link, Report};
use self::members::Members;
use self::reach::Reach;
use self::routing::Porch;
use self::sessions::Sessions;
use self::stack::{Behaviour, BehaviourEvent};
use self::streams::Opened;
use self::upnp::Upnp;
use crate::Counters;
use crate::admission::Admission;
use crate::clock::Clock;
use crate::keys::{Identity, key_of};
use crate::transport::{RawTransport, multiaddr, socket_address};
use crate::tuning::WITNESSES;

/// How many frames may have been read and not yet handled.
const MAX_REPORTS: usize = 32;
/// How long a leaving peer waits for its last messages to be taken.
const FAREWELL: Duration = Duration::from_secs(1);

pub(crate) struct Settings {
    pub identity: Identity,
    pub incarnation: u64,
    pub admission: Arc<Admission>,
    pub listen: SocketAddr,
    pub public_address: Option<SocketAddr>,
    /// The port of its last life, which it takes again if it may choose and that is free.
    pub former_port: Option<u16>,
    pub upnp: bool,
    /// How long after the start it first uses Kademlia, unless it needs it sooner.
    pub routing_wait_seconds: u32,
    pub max_chunk_values: usize,
    /// A peer that falls this far behind on what is sent to it is lost.
    pub max_queued_bytes: u64,
    pub counters: Arc<Counters>,
    pub clock: Clock,
}

/// A dial, from its start to the other end's hello.
struct Dial {
    connection: ConnectionId,
    /// The address, or a shortcut to it.
    way: SocketAddr,
    greets: bool,
    /// The link over which a call back to this address was asked for.
    caller: Option<ConnectionId>,
}

pub(crate) struct Network {
    swarm: Swarm<Behaviour>,
    admission: Arc<Admission>,
    members: Members,
    incarnation: u64,
    listener: Option<ListenerId>,
    listen_address: SocketAddr,
    sessions: Sessions,
    dials: HashMap<SocketAddr, Dial>,
    reach: Reach,
    porch: Porch,
    upnp: Option<Upnp>,
    shortcuts: Shortcuts,
    /// The address that the protocol and the other peers were last told.
    announced: Option<SocketAddr>,
    shared: link::Shared,
    reports: mpsc::Receiver<(ConnectionId, Report)>,
    seconds: Interval,
    clock: Clock,
}

impl Network {
    /// Fails if it cannot listen.
    pub(crate) async fn start(raw: RawTransport, settings: Settings) -> io::Result<Self> {
        let Settings { identity, incarnation, admission, listen, max_chunk_values, max_queued_bytes, .. } = settings;
        let (sender, reports) = mpsc::channel(MAX_REPORTS);
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut network = Self {
            swarm: stack::swarm(raw, &identity, &admission),
            admission,
            members: Members::default(),
            incarnation,
            listener: None,
            listen_address: listen,
            sessions: Sessions::new(max_queued_bytes),
            dials: HashMap::new(),
            reach: Reach::default(),
            porch: Porch::new(settings.routing_wait_seconds),
            upnp: None,
            shortcuts: Shortcuts::default(),
            announced: None,
            shared: link::Shared { reports: sender, counters: settings.counters, max_chunk_values, max_queued_bytes },
            reports,
            seconds,
            clock: settings.clock,
        };
        let former = settings.former_port.filter(|_| listen.port() == 0).map(|port| SocketAddr::new(listen.ip(), port));
        if former.is_none_or(|former| network.listen(former).is_err()) {
            network.listen(listen)?;
        }
        while network.listen_address.port() == 0 {
            match network.swarm.select_next_some().await {
                SwarmEvent::ListenerClosed { reason, .. } => {
                    return reason.and(Err(io::ErrorKind::NotConnected.into()));
                }
                event => network.on_swarm_event(event),
            }
        }
        network.reach = Reach::new(settings.public_address.map(|public| match public.port() {
            0 => SocketAddr::new(public.ip(), network.listen_address.port()),
            _ => public,
        }));
        if settings.upnp {
            network.upnp = Upnp::start(network.listen_address, network.reach.address().map(|given| given.port()));
        }
        network.review_reach();
        Ok(network)
    }

    fn listen(&mut self, address: SocketAddr) -> io::Result<()> {
        self.listen_address = address;
        self.listener = Some(self.swarm.listen_on(multiaddr(address)).map_err(|error| match error {
            TransportError::Other(error) => error,
            TransportError::MultiaddrNotSupported(_) => io::ErrorKind::Unsupported.into(),
        })?);
        Ok(())
    }

    /// Asks for no call back, and so tells nobody of an address at which to dial it.
    pub(crate) fn stay_undialable(&mut self) {
        self.reach = Reach::declined();
    }

    pub(crate) fn listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Gives up the connections and the address that a move has made worthless.
    fn begin_afresh(&mut self) {
        let known = self.sessions.links.values().filter_map(|link| link.hello?.address);
        let witnesses: Vec<_> = known.take(WITNESSES).collect();
        self.sessions.hang_up_all();
        self.dials.clear();
        self.reach = Reach::default();
        self.review_reach();
        witnesses.into_iter().for_each(|witness| _ = self.dial(witness));
    }

    pub(crate) fn send(&mut self, to: Contact, body: Vec<u8>, chunk: Option<Coded>, traffic: Traffic) {
        if let Some(address) = self.sessions.send(to, (Frame::Message { body, chunk }, traffic)) {
            self.dial(address);
        }
    }

    pub(crate) fn greet(&mut self, address: SocketAddr) {
        if !self.sessions.greet(address)
            && let Some(dial) = self.dial(address)
        {
            dial.greets = true;
        }
    }

    pub(crate) fn hang_up(&mut self, peer: PeerId) {
        self.sessions.hang_up(peer);
    }

    pub(crate) fn look_up(&mut self, key: Hash) {
        self.porch.open(&mut self.swarm.behaviour_mut().kademlia);
        let known = routing::look_up(&mut self.swarm.behaviour_mut().kademlia, key);
        self.found(known);
    }

    /// Waits for the next event. Nothing is lost if the future is dropped.
    pub(crate) async fn next(&mut self) -> NetEvent {
        loop {
            if let Some(event) = self.sessions.events.pop_front() {
                return event;
            }
            while let Some(address) = self.sessions.regreet.pop() {
                self.greet(address);
            }
            tokio::select! {
                event = self.swarm.select_next_some() => self.on_swarm_event(event),
                Some((link, report)) = self.reports.recv() => self.on_report(link, report),
                Some(()) = reachability::port_changed(&mut self.upnp) => self.reach.doubt(),
                () = self.admission.news.notified() => self.spread_revocations(),
                _ = self.seconds.tick() => {
                    self.review_members();
                    self.sessions.pass_second();
                    self.reach.pass_second();
                    self.porch.pass_second(&mut self.swarm.behaviour_mut().kademlia);
                    self.review_reach();
                }
            }
        }
    }

    /// Gives the messages that are under way a moment to arrive, and the router a moment to close its port.
    pub(crate) async fn close(mut self) {
        let closed = OptionFuture::from(self.upnp.take().map(Upnp::close));
        let drained = async {
            while !self.sessions.is_empty() {
                self.sessions.finish_all();
                self.next().await;
            }
        };
        let _ = timeout(FAREWELL, join(drained, closed)).await;
    }

    /// The one dial of `address`, begun now if need be. `None` if it has failed already.
    fn dial(&mut self, address: SocketAddr) -> Option<&mut Dial> {
        if !self.dials.contains_key(&address) {
            let way = self.shortcuts.way_to(address);
            let options = DialOpts::unknown_peer_id().address(multiaddr(way)).allocate_new_port().build();
            let connection = options.connection_id();
            let is_own = address == self.listen_address || Some(address) == self.announced;
            if is_own || self.swarm.dial(options).inspect_err(|error| debug!(%address, %error, "no dial")).is_err() {
                self.sessions.dial_ended(address);
                return None;
            }
            self.dials.insert(address, Dial { connection, way, greets: false, caller: None });
        }
        self.dials.get_mut(&address)
    }

    /// Ends the dial that `connection` came from, if any: `answered` by a peer of this run, or not.
    fn end_dial(&mut self, connection: ConnectionId, answered: Option<PeerId>) {
        let dial = self.dials.extract_if(|_, dial| dial.connection == connection).next();
        if let Some(peer) = answered {
            let greeted = dial.as_ref().filter(|(_, dial)| dial.greets).map(|(address, _)| *address);
            self.sessions.introduce(peer, connection, greeted);
        }
        let Some((address, dial)) = dial else { return };
        self.sessions.dial_ended(address);
        if answered.is_none() {
            self.shortcuts.failed(address, dial.way);
        }
        if let Some(caller) = dial.caller
            && self.sessions.links.get(&caller).is_some_and(|link| link.peer() != answered)
        {
            self.tell(caller, Whereabouts::CallBackFailed);
        }
    }

    fn on_swarm_event(&mut self, event: SwarmEvent<BehaviourEvent>) {
        match event {
            SwarmEvent::Behaviour(BehaviourEvent::Streams(opened)) => self.on_opened(opened),
            SwarmEvent::Behaviour(BehaviourEvent::Kademlia(event)) => {
                let outcome = routing::digest(&mut self.swarm.behaviour_mut().kademlia, event);
                self.shared.counters.count_dht_requests(self.clock.now(), outcome.requests);
                self.found(outcome.found);
            }
            SwarmEvent::OutgoingConnectionError { connection_id, peer_id, error } => {
                debug!(link = %connection_id, %error, "a dial failed");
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
            called.port() != here.port() || (called.ip() != here.ip() && !here.ip().is_unspecified())
        });
        let (Some(key), Some(seen), false) = (key_of(&opened.peer), socket_address(&opened.remote), outdated) else {
            return self.end_dial(connection, None);
        };
        debug!(link = %connection, peer = ?key, remote = %seen, dialled = opened.listener.is_none(), "connected");
        let (revocations, incarnation) = (self.admission.gate(Gate::summary), self.incarnation);
        let hello = Hello { revocations, incarnation, address: self.address_for(seen), seen };
        self.sessions.links.insert(connection, Link::start(opened, key, hello, &self.shared));
    }

    fn on_report(&mut self, id: ConnectionId, report: Report) {
        let Some(link) = self.sessions.links.get_mut(&id) else { return };
        match (report, link.peer()) {
            (Report::Hello(hello), _) => {
                link.hello = Some(hello);
                self.porch.learn(&mut self.swarm.behaviour_mut().kademlia, link.libp2p_peer, hello.address);
                if link.dialled {
                    self.reach.seen_as(hello.seen.ip())
                } else {
                    self.reach.dialled_at(hello.seen)
                }
                let peer = link.peer();
                self.compare_revocations(id, hello.revocations);
                self.review_reach();
                self.introduce_housemates(id);
                self.end_dial(id, peer.filter(|_| self.sessions.links.contains_key(&id)));
            }
            (Report::Ended(error), _) => {
                if error.is_refusal() {
                    warn!("refused the peer at {}: {error}", link.remote);
                } else {
                    debug!(link = %id, peer = ?link.key, %error, "disconnected");
                }
                self.sessions.close(id);
                self.end_dial(id, None);
            }
            (Report::Heard, Some(from)) => {
                self.sessions.heard(from);
                self.sessions.events.push_back(NetEvent::Heard(from));
            }
            (Report::Frame(Frame::Message { body, chunk }), Some(from)) => {
                self.sessions.receive_on(from, id);
                self.sessions.events.push_back(NetEvent::Received { from, body, chunk });
            }
            (Report::Frame(Frame::Signal(signal)), Some(from)) => self.on_signal(id, from, signal),
            (Report::Heard | Report::Frame(_), None) => {}
        }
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
            Signal::Pass(pass) => self.admission.hear_of(*pass),
            Signal::Keep => self.sessions.receive_on(from, id),
            Signal::Greet => {
                self.sessions.receive_on(from, id);
                self.sessions.signal(id, Signal::Welcome);
            }
            Signal::Welcome => self.sessions.welcomed(from),
            Signal::Whereabouts(word) => self.on_whereabouts(id, word),
        }
    }

    fn found(&mut self, addresses: Vec<SocketAddr>) {
        if !addresses.is_empty() {
            self.sessions.events.push_back(NetEvent::Found(addresses));
        }
    }
}
