//! The network: ordered messages to the peers of one run, over libp2p.

mod allowance;
pub(crate) mod bare;
mod copies;
mod dials;
pub(crate) mod evaluations;
mod event;
mod frame;
mod given_address;
mod handshakes;
mod housemates;
mod intake;
mod introductions;
mod lanes;
mod link;
mod members;
mod muxer;
mod own_address;
mod port_mapping;
mod reach;
mod reachability;
mod route;
mod routing;
pub(crate) mod row_digests;
mod sessions;
mod short_frames;
pub(crate) mod shortages;
mod stack;
mod streams;
mod taken_port;
#[cfg(test)]
mod tests;
mod tries;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{OptionFuture, join};
use libp2p::core::transport::ListenerId;
use libp2p::swarm::{ConnectionId, SwarmEvent};
use libp2p::{Swarm, Transport, TransportError};
use swarmstep_protocol::{Contact, Lane, PeerId, Traffic};
use swarmstep_tensor::{Coded, Hash};
use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior, interval, timeout};

use self::allowance::Allowances;
use self::dials::Dial;
pub(crate) use self::event::NetEvent;
use self::frame::Frame;
pub(crate) use self::frame::VERSION;
use self::housemates::Shortcuts;
use self::lanes::Parcel;
use self::link::Report;
use self::members::Members;
use self::own_address::OwnAddress;
pub(crate) use self::port_mapping::PortMapping;
use self::reach::Reach;
use self::routing::Porch;
use self::sessions::Sessions;
use self::stack::Behaviour;
use self::taken_port::TakenPort;
use self::tries::{Tries, Trying};
use crate::Counters;
use crate::admission::Admission;
use crate::clock::Clock;
use crate::keys::Identity;
use crate::quic::Quic;
use crate::transport::{Datagrams, RawTransport, multiaddr};
use crate::tuning::WITNESSES;

/// How many frames may have been read and not yet handled. The protocol takes no more at each of its turns.
const MAX_REPORTS: usize = 128;
/// How long a leaving peer waits for its last messages to be taken.
const FAREWELL: Duration = Duration::from_secs(1);

pub(crate) struct Settings {
    pub identity: Identity,
    pub incarnation: u64,
    pub admission: Arc<Admission>,
    pub listen: SocketAddr,
    pub public_address: Option<SocketAddr>,
    /// The ports of earlier lives. If it may choose, it takes the first that is free, and the very first once that is.
    pub former_ports: Vec<u16>,
    pub upnp: bool,
    pub datagrams: Option<Datagrams>,
    /// How long after the start it first uses Kademlia, unless it needs it sooner.
    pub routing_wait_seconds: u32,
    pub max_chunk_values: usize,
    /// When one invitation's machines fall this far behind on what is sent to them, the next that is sent more is lost.
    pub max_queued_bytes: u64,
    pub counters: Arc<Counters>,
    pub clock: Clock,
}

pub(crate) struct Network {
    swarm: Swarm<Behaviour>,
    admission: Arc<Admission>,
    members: Members,
    identity: Identity,
    has_warned_of_copy: bool,
    incarnation: u64,
    listener: Option<ListenerId>,
    listen_address: SocketAddr,
    /// Its usual port, while something else has that.
    taken_port: Option<TakenPort>,
    /// The port that it took meanwhile, and still listens on.
    spare_port: Option<u16>,
    sessions: Sessions,
    dials: HashMap<SocketAddr, Dial>,
    tries: Tries,
    quic: Arc<Quic>,
    /// Where each punch that is under way is aimed.
    punches: HashMap<ConnectionId, SocketAddr>,
    reach: Reach,
    own_address: OwnAddress,
    porch: Porch,
    port_mapping: Option<PortMapping>,
    shortcuts: Shortcuts,
    /// The address that the protocol and the other peers were last told.
    announced: Option<SocketAddr>,
    /// Whether that is a given address at which nobody had got through.
    is_unproved: bool,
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
        let allowances = Arc::new(Allowances::new(admission.clone(), max_queued_bytes));
        let quic = Quic::new(&identity, settings.datagrams);
        let tries = Tries::new();
        let raw = Transport::boxed(Trying { raw, tries: tries.clone() });
        let mut network = Self {
            swarm: stack::swarm(raw, quic.clone(), &identity, &admission),
            admission,
            members: Members::default(),
            identity,
            has_warned_of_copy: false,
            incarnation,
            listener: None,
            listen_address: listen,
            taken_port: None,
            spare_port: None,
            sessions: Sessions::new(max_queued_bytes),
            dials: HashMap::new(),
            tries,
            quic,
            punches: HashMap::new(),
            reach: Reach::default(),
            own_address: OwnAddress::default(),
            porch: Porch::new(settings.routing_wait_seconds),
            port_mapping: None,
            shortcuts: Shortcuts::default(),
            announced: None,
            is_unproved: false,
            shared: link::Shared { reports: sender, counters: settings.counters, max_chunk_values, allowances },
            reports,
            seconds,
            clock: settings.clock,
        };
        let former = if listen.port() == 0 { &settings.former_ports[..] } else { &[] };
        if former.iter().all(|&port| network.listen(SocketAddr::new(listen.ip(), port)).is_err()) {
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
        let port = network.listen_address.port();
        if let Some(&usual) = former.first().filter(|&&usual| usual != port) {
            tracing::warn!(
                "this peer's usual port, {usual}, is taken: it uses {port}, and {usual} too once that is free"
            );
            network.taken_port = Some(TakenPort::new(SocketAddr::new(listen.ip(), usual)));
            network.spare_port = Some(port);
        }
        network.quic.open(network.listen_address);
        network.reach = Reach::new(settings.public_address.map(|public| match public.port() {
            0 => SocketAddr::new(public.ip(), network.listen_address.port()),
            _ => public,
        }));
        if settings.upnp {
            let fixed_port = network.reach.address().map(|given| given.port());
            network.port_mapping = PortMapping::start(network.listen_address, fixed_port, network.identity.key());
        }
        network.review_reach();
        Ok(network)
    }

    fn listen(&mut self, address: SocketAddr) -> io::Result<()> {
        self.listener = Some(self.swarm.listen_on(multiaddr(address)).map_err(|error| match error {
            TransportError::Other(error) => error,
            TransportError::MultiaddrNotSupported(_) => io::ErrorKind::Unsupported.into(),
        })?);
        self.listen_address = address;
        Ok(())
    }

    /// Invitations, other peers' folders and the router's forward all name that port.
    fn regain_usual_port(&mut self) {
        if self.taken_port.as_mut().and_then(TakenPort::pass_second).is_some_and(|usual| self.listen(usual).is_ok()) {
            self.taken_port = None;
            // The router's port stays as it is if others have been told of it.
            if self.port_mapping.is_some() && self.announced.is_none() && self.reach.given.is_none() {
                self.port_mapping = PortMapping::start(self.listen_address, None, self.identity.key());
            }
            self.reach.doubt();
        }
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
        self.punches.clear();
        self.reach = Reach::default();
        self.review_reach();
        witnesses.into_iter().for_each(|witness| _ = self.dial(witness));
    }

    pub(crate) fn send(&mut self, to: Contact, body: Vec<u8>, chunk: Option<Coded>, traffic: Traffic, lane: Lane) {
        if let Some(address) = self.sessions.send(to, Parcel { frame: Frame::Message { body, chunk }, traffic, lane }) {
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

    /// See [`Action::Try`](swarmstep_protocol::Action::Try).
    pub(crate) fn try_address(&mut self, address: SocketAddr) {
        let is_only_try = self.dials.get(&address).is_none_or(|dial| self.tries.remove(dial.way));
        self.greet(address);
        if let Some(dial) = self.dials.get(&address).filter(|_| is_only_try) {
            self.tries.add(dial.way);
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
                if let NetEvent::Met(Contact { address: Some(address), .. }) = event {
                    self.answered_at(address);
                }
                return event;
            }
            while let Some(address) = self.sessions.regreet.pop() {
                self.greet(address);
            }
            tokio::select! {
                event = self.swarm.select_next_some() => self.on_swarm_event(event),
                Some((link, report)) = self.reports.recv() => self.on_report(link, report),
                Some(()) = reachability::port_changed(&mut self.port_mapping) => self.on_port_changed(),
                () = self.admission.news.notified() => self.spread_revocations(),
                () = self.admission.row_digests.changed.notified() => self.send_row_digests(),
                _ = self.seconds.tick() => {
                    self.regain_usual_port();
                    self.review_members();
                    self.review_row_digests();
                    self.spread_evaluations();
                    self.spread_shortages();
                    self.review_probes();
                    self.sessions.pass_second();
                    self.pass_reachs_second();
                    self.porch.pass_second(&mut self.swarm.behaviour_mut().kademlia);
                    self.review_reach();
                    self.review_own_address();
                }
            }
        }
    }

    /// Gives the messages that are under way a moment to arrive, and the router a moment to close its port.
    pub(crate) async fn close(mut self) {
        self.spread_last_evaluations();
        let closed = OptionFuture::from(self.port_mapping.take().map(PortMapping::close));
        let drained = async {
            while !self.sessions.is_empty() {
                self.sessions.finish_all();
                self.next().await;
            }
        };
        let _ = timeout(FAREWELL, join(drained, closed)).await;
    }
}
