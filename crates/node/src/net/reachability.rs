//! The network's part in finding, announcing and helping others to find the address at which a peer can be dialled.

use std::net::{IpAddr, SocketAddr};

use libp2p::swarm::ConnectionId;
use swarmstep_protocol::Scope;
use tracing::{debug, warn};

use super::frame::{Hello, Signal, Whereabouts};
use super::link::Link;
use super::port_mapping::PortMapping;
use super::route::local_ip_towards;
use super::{NetEvent, Network, housemates};

impl Network {
    /// Whether the other end is believed on where this peer can be dialled. A stranger is only for want of a trusted peer
    /// that sees it from as far away.
    pub(super) fn is_witness(&self, link: &Link) -> bool {
        let is_trusted = |link: &Link| !self.admission.is_stranger(&link.key);
        let is_as_far = |other: &Link| {
            let is_outside =
                |hello: Hello| hello.seen.ip() != other.remote.ip() || Scope::of(hello.seen.ip()) < Scope::World;
            other.hello.is_some_and(is_outside) && Scope::of(other.remote.ip()) >= Scope::of(link.remote.ip())
        };
        is_trusted(link) || !self.sessions.links.values().any(|other| is_as_far(other) && is_trusted(other))
    }

    /// This peer's address, if it is of any use to somebody at `remote`.
    pub(super) fn address_for(&self, remote: SocketAddr) -> Option<SocketAddr> {
        self.announced.filter(|address| match (Scope::of(address.ip()), Scope::of(remote.ip())) {
            // A housemate gives its own address up for a wider one, so it is not told of one that may be a mistake.
            (own, theirs) if own > theirs => !self.is_unproved,
            (own, theirs) => own == Scope::World || theirs < Scope::World,
        })
    }

    /// The port at which calls from outside would come in.
    pub(super) fn outside_port(&self) -> u16 {
        self.mapped_address().unwrap_or(self.listen_address).port()
    }

    fn mapped_address(&self) -> Option<SocketAddr> {
        self.port_mapping.as_ref().and_then(|mapping| *mapping.outside.borrow())
    }

    /// This peer's IP address, given that a call to `dialled` was `seen` to come from somewhere. A helper behind a relay
    /// sees only that, so the router or the machine itself must tell.
    pub(super) fn own_ip(&self, seen: SocketAddr, dialled: SocketAddr) -> IpAddr {
        let known = || self.mapped_address().map(|outside| outside.ip()).or_else(|| local_ip_towards(dialled));
        let known = is_relayed(seen, dialled).then(known).flatten();
        known.filter(|ip| Scope::of(*ip) == Scope::World).unwrap_or(seen.ip())
    }

    /// The router has opened another port, or closed one.
    pub(super) fn on_port_changed(&mut self) {
        let calls = self.sessions.links.values().filter(|link| link.dialled && self.is_witness(link));
        let mut calls = calls.filter_map(|link| Some((link.hello?.seen, link.remote)));
        if let Some((seen, dialled)) = calls.find(|&(seen, dialled)| is_relayed(seen, dialled)) {
            self.reach.seen_as(self.own_ip(seen, dialled));
        }
        self.reach.doubt();
    }

    pub(super) fn pass_reachs_second(&mut self) {
        self.reach.pass_second();
        let witnesses = self.sessions.links.values().filter(|link| self.is_witness(link));
        for (hello, remote) in Vec::from_iter(witnesses.map(|link| (link.hello, link.remote))) {
            self.reach.member_is_at(hello.and_then(|hello| hello.address), remote);
        }
    }

    /// Announces any change in where this peer can be dialled, and asks for a call back if one is due.
    pub(super) fn review_reach(&mut self) {
        let address = self.reach.address();
        let is_unproved = self.reach.is_unproved();
        let has_moved = std::mem::replace(&mut self.announced, address) != address;
        if std::mem::replace(&mut self.is_unproved, is_unproved) != is_unproved || has_moved {
            for (link, remote) in self.sessions.links.iter().map(|(id, link)| (*id, link.remote)).collect::<Vec<_>>() {
                self.tell(link, Whereabouts::Address(self.address_for(remote)));
            }
        }
        if has_moved {
            debug!(?address, "reachable");
            if let Some(mapping) = &self.port_mapping {
                mapping.proved.send_replace(address.map(|it| it.port()));
            }
            let local = *self.swarm.local_peer_id();
            self.porch.serve(&mut self.swarm.behaviour_mut().kademlia, local, address.is_some());
            self.sessions.events.push_back(NetEvent::Reachable(address));
        }
        self.test_given_address();
        if let Some(ip) = self.reach.wants_call_back() {
            // A housemate's call may be turned round by the router, and so would prove nothing.
            let is_outside = |link: &Link| link.remote.ip() != ip || Scope::of(ip) < Scope::World;
            let sees_us =
                |link: &Link| link.hello.as_ref().is_some_and(|hello| self.own_ip(hello.seen, link.remote) == ip);
            // The newest first, since an old link may have died unnoticed.
            let helpers: Vec<_> = self
                .sessions
                .links
                .iter()
                .rev()
                .filter(|(_, it)| is_outside(it) && sees_us(it) && self.is_witness(it))
                .collect();
            if !helpers.is_empty() {
                let helper = *helpers[self.reach.ask() as usize % helpers.len()].0;
                self.tell(helper, Whereabouts::CallBack(SocketAddr::new(ip, self.outside_port())));
            }
        }
    }

    fn test_given_address(&mut self) {
        let Some(given) = self.reach.given.as_ref().filter(|_| self.admission.requires(3001)) else { return };
        let can_help =
            |link: &Link| link.hello.is_some() && given.wants_call_from(link.remote) && self.is_witness(link);
        let helpers: Vec<_> = self.sessions.links.iter().rev().filter(|(_, link)| can_help(link)).collect();
        if let Some(given) = self.reach.given.as_mut().filter(|_| !helpers.is_empty()) {
            let (helper, address) = (*helpers[given.ask() as usize % helpers.len()].0, given.address);
            self.tell(helper, Whereabouts::CallAt(address));
        }
    }

    fn call_back(&mut self, caller: ConnectionId, address: SocketAddr) {
        match self.dial_even_own(address) {
            Some(dial) => dial.caller = Some(caller),
            None => self.tell(caller, Whereabouts::CallBackFailed),
        }
    }

    pub(super) fn on_whereabouts(&mut self, id: ConnectionId, word: Whereabouts) {
        let is_witness = self.sessions.links.get(&id).is_some_and(|link| self.is_witness(link));
        let Some(Link { hello: Some(hello), remote, libp2p_peer, .. }) = self.sessions.links.get_mut(&id) else {
            return;
        };
        match word {
            Whereabouts::Address(address) => {
                hello.address = address;
                if is_witness {
                    self.reach.member_is_at(address, *remote);
                }
                self.porch.learn(&mut self.swarm.behaviour_mut().kademlia, *libp2p_peer, address);
                self.review_reach();
                self.introduce_housemates(id);
            }
            Whereabouts::CallBack(named) => {
                // The caller's own IP address wherever that can be seen, and never another in this peer's own network.
                let is_believed = is_relayed(*remote, hello.seen)
                    && self.announced.is_some_and(|own| own.ip() == hello.seen.ip())
                    && Scope::of(named.ip().to_canonical()) == Scope::World;
                let address = if is_believed { named } else { SocketAddr::new(remote.ip(), named.port()) };
                self.call_back(id, address);
            }
            Whereabouts::CallAt(address) => {
                // One at a time, and nobody from farther away can have a machine in this peer's own network dialled.
                let caller_scope = Scope::of(remote.ip()).max(Scope::of(hello.seen.ip()));
                let least_scope = self.announced.map_or(caller_scope, |own| caller_scope.max(Scope::of(own.ip())));
                if Scope::of(address.ip().to_canonical()) >= least_scope
                    && self.dials.values().all(|dial| dial.caller != Some(id))
                {
                    self.call_back(id, address);
                }
            }
            Whereabouts::CallBackFailed | Whereabouts::Housemate { .. } if !is_witness => {}
            Whereabouts::CallBackFailed => {
                if let Some(given) = &mut self.reach.given
                    && given.call_failed()
                {
                    let address = given.address;
                    warn!(
                        "others cannot dial the public address {address}, so it is not used: check it, and the router's forward"
                    );
                }
                self.reach.call_back_failed();
                self.review_reach();
            }
            Whereabouts::Introduction { key, address } => {
                let introducer = *remote;
                self.punch(introducer, key, address);
            }
            Whereabouts::HasHousemate => {
                let bound = Some(self.listen_address.ip()).filter(|ip| !ip.is_unspecified());
                if let Some(ip) = bound.or_else(|| local_ip_towards(*remote)).filter(|ip| Scope::of(*ip) == Scope::Site)
                {
                    self.tell(id, Whereabouts::Inside(SocketAddr::new(ip, self.listen_address.port())));
                }
            }
            Whereabouts::Inside(inside) => {
                let Some(outside) = hello.address.filter(|address| address.ip() == remote.ip()) else { return };
                let links = &self.sessions.links;
                for mate in housemates::of(links, &links[&id]).map(|(mate, _)| mate).collect::<Vec<_>>() {
                    self.tell(mate, Whereabouts::Housemate { outside, inside });
                }
            }
            Whereabouts::Housemate { outside, inside } => {
                if outside.ip() == hello.seen.ip() {
                    self.shortcuts.learn(outside, inside);
                }
            }
        }
    }

    /// If the peer on this link shares its router with others, asks the dialable ones among them where they are.
    pub(super) fn introduce_housemates(&mut self, id: ConnectionId) {
        let Some(link) = self.sessions.links.get(&id) else { return };
        let mut house: Vec<_> = housemates::of(&self.sessions.links, link).collect();
        house.extend((!house.is_empty()).then_some((id, link)));
        house.retain(|(_, link)| link.hello.as_ref().is_some_and(|hello| hello.address.is_some()));
        for dialable in house.into_iter().map(|(id, _)| id).collect::<Vec<_>>() {
            self.tell(dialable, Whereabouts::HasHousemate);
        }
    }

    pub(super) fn tell(&mut self, link: ConnectionId, word: Whereabouts) {
        self.sessions.signal(link, Signal::Whereabouts(word));
    }
}

/// Whether a call to the public address `dialled` has been passed on by a proxy, given where it was `seen` to come from.
fn is_relayed(seen: SocketAddr, dialled: SocketAddr) -> bool {
    Scope::of(dialled.ip()) == Scope::World && (Scope::of(seen.ip()) < Scope::World || seen.ip() == dialled.ip())
}

/// Waits until the router has opened another port, or closed one. Without port mapping that is never.
pub(super) async fn port_changed(mapping: &mut Option<PortMapping>) -> Option<()> {
    mapping.as_mut()?.outside.changed().await.ok()
}
