//! Noticing that this peer's address has changed under it, even if it has nobody to dial.
//!
//! It dials its own address now and then. If a member answers there, the two have met, and call backs do the rest. If
//! the address used to lead to this peer and no longer does, the one that its callers name can take its place. Where
//! this peer cannot check that, it takes the word of two volunteers, since one can lie.

use std::collections::HashSet;
use std::net::SocketAddr;

use libp2p::swarm::ConnectionId;
use swarmstep_protocol::Scope;

use super::Network;
use super::reach::{FAILURES_TO_GIVE_UP, PROOF_LASTS_SECONDS};

/// What has come of dialling the address that this peer has found for itself.
#[derive(Default)]
pub(super) struct OwnAddress {
    address: Option<SocketAddr>,
    wait_seconds: u32,
    /// Behind a router that cannot be dialled from inside it never does, and a failure says nothing.
    has_led_here: bool,
    /// How many dials in a row have not led here, and the newest link at the first of them.
    failures: u32,
    newest_before: Option<ConnectionId>,
}

impl Network {
    /// Call each second.
    pub(super) fn review_own_address(&mut self) {
        self.own_address.wait_seconds = self.own_address.wait_seconds.saturating_sub(1);
        if self.own_address.wait_seconds == 0 || self.own_address.address != self.reach.worth_dialling() {
            self.check_own_address();
        }
    }

    pub(super) fn check_own_address(&mut self) {
        let address = self.reach.worth_dialling();
        if self.own_address.address != address {
            self.own_address = OwnAddress { address, ..OwnAddress::default() };
        }
        self.own_address.wait_seconds = PROOF_LASTS_SECONDS;
        if let Some(dial) = address.and_then(|address| self.dial_even_own(address)) {
            dial.greets = true;
        }
    }

    /// A dial of `address` itself, and not of a shortcut to it, has ended.
    pub(super) fn on_dialled(&mut self, address: SocketAddr, led_here: bool) {
        let Some(own) = self.reach.found().filter(|own| self.own_address.address == Some(*own)) else { return };
        if address != own {
            if led_here && self.successor_of(own) == Some(address) {
                self.move_to(address, true);
            }
            return;
        }
        let known = &mut self.own_address;
        known.has_led_here |= led_here;
        known.failures = if led_here { 0 } else { known.failures.saturating_add(1) };
        if known.failures == 1 {
            known.newest_before = self.sessions.links.keys().next_back().copied();
        }
        match self.successor_of(own) {
            Some(successor) if self.own_address.has_led_here => _ = self.dial(successor),
            Some(successor) if self.is_attested(successor, own) => self.move_to(successor, false),
            _ => {}
        }
    }

    fn move_to(&mut self, address: SocketAddr, has_led_here: bool) {
        self.reach.moved_to(address);
        self.own_address = OwnAddress { address: Some(address), has_led_here, ..OwnAddress::default() };
        self.review_reach();
    }

    /// If `own` does not lead here: the other address that all callers from as far away say that they have dialled.
    fn successor_of(&self, own: SocketAddr) -> Option<SocketAddr> {
        let OwnAddress { has_led_here, failures, newest_before, .. } = self.own_address;
        // A housemate's connection never leaves the router, and so outlasts the address that it was made to.
        let is_outdated = |id| has_led_here && failures >= FAILURES_TO_GIVE_UP && Some(id) <= newest_before;
        let calls = self.sessions.links.iter().filter(|(_, link)| !link.dialled && self.is_witness(link));
        let named = calls.filter_map(|(&id, link)| Some(link.hello?.seen).filter(|&it| it != own || !is_outdated(id)));
        let mut named = named.filter(|seen| Scope::of(seen.ip()) >= Scope::of(own.ip()));
        named.next().filter(|first| failures > 0 && *first != own && named.all(|other| other == *first))
    }

    /// Whether two volunteers have called at `successor` since `own` was taken. One of the other IP version may well
    /// work beside that.
    fn is_attested(&self, successor: SocketAddr, own: SocketAddr) -> bool {
        let volunteers = self.admission.all_present();
        let new = self.sessions.links.iter().filter(|(id, _)| Some(**id) > self.own_address.newest_before);
        let there = new
            .map(|(_, link)| link)
            .filter(|link| self.is_witness(link))
            .filter(|link| !link.dialled && link.hello.is_some_and(|hello| hello.seen == successor));
        successor.is_ipv4() == own.is_ipv4()
            && there.filter_map(|link| volunteers.get(&link.key)).collect::<HashSet<_>>().len() >= 2
    }
}
