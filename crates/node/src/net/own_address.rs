//! Noticing that this peer's address has changed under it, even if it has nobody to dial.
//!
//! It dials its own address now and then. If a member answers there, the two have met, and call backs do the rest. If
//! the address used to lead to this peer and no longer does, the one that its callers name can take its place. Their
//! word alone is never enough, since a member can lie.

use std::net::SocketAddr;

use swarmstep_protocol::Scope;

use super::Network;
use super::reach::PROOF_LASTS_SECONDS;

/// What has come of dialling the address that this peer has found for itself.
#[derive(Default)]
pub(super) struct OwnAddress {
    address: Option<SocketAddr>,
    wait_seconds: u32,
    /// Behind a router that cannot be dialled from inside it never does, and a failure says nothing.
    has_led_here: bool,
    is_lost: bool,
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
        if address == own {
            self.own_address.has_led_here |= led_here;
            self.own_address.is_lost = self.own_address.has_led_here && !led_here;
            if let Some(successor) = self.successor_of(own) {
                self.dial(successor);
            }
        } else if led_here && self.successor_of(own) == Some(address) {
            self.reach.moved_to(address);
            self.own_address = OwnAddress { address: Some(address), has_led_here: true, ..OwnAddress::default() };
            self.review_reach();
        }
    }

    /// If `own` is lost: the other address that all callers from as far away say that they have dialled.
    fn successor_of(&self, own: SocketAddr) -> Option<SocketAddr> {
        let calls = self.sessions.links.values().filter(|link| !link.dialled).filter_map(|link| link.hello);
        let mut named = calls.map(|hello| hello.seen).filter(|seen| Scope::of(seen.ip()) >= Scope::of(own.ip()));
        named.next().filter(|first| self.own_address.is_lost && *first != own && named.all(|other| other == *first))
    }
}
