//! The address that the user has given as this peer's public one, and whether others really get through there.
//!
//! It is announced from the start, since the peer may have nobody to test it with. But a member with a dead address is
//! given work that the others cannot bring to it, so the address is withdrawn for as long as calls to it fail.

use std::net::SocketAddr;

use swarmstep_protocol::Scope;

use super::reach::{FAILURES_TO_GIVE_UP, FIRST_WAIT_SECONDS, PROOF_LASTS_SECONDS};

#[derive(Debug)]
pub(super) struct GivenAddress {
    pub address: SocketAddr,
    /// Whether any call has come through.
    pub has_worked: bool,
    attempts: u32,
    failures: u32,
    wait_seconds: u32,
}

impl GivenAddress {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, has_worked: false, attempts: 0, failures: 0, wait_seconds: 0 }
    }

    pub fn is_withdrawn(&self) -> bool {
        self.failures >= FAILURES_TO_GIVE_UP
    }

    /// Whether the member at `remote` should now be asked to call. A housemate's call may fail though everybody else's
    /// gets through, and no router or firewall is in the way on loopback.
    pub fn wants_call_from(&self, remote: SocketAddr) -> bool {
        let can_tell = match Scope::of(self.address.ip()) {
            Scope::Machine => false,
            scope => Scope::of(remote.ip()) == scope && remote.ip() != self.address.ip(),
        };
        can_tell && self.wait_seconds == 0
    }

    /// Notes that a call is being asked for, and says how many were before it.
    pub fn ask(&mut self) -> u32 {
        self.wait_seconds = if self.is_withdrawn() { PROOF_LASTS_SECONDS } else { FIRST_WAIT_SECONDS };
        self.attempts += 1;
        self.attempts - 1
    }

    /// Somebody has got through to this peer at `address`.
    pub fn dialled_at(&mut self, address: SocketAddr) {
        if address == self.address {
            (self.has_worked, self.failures, self.wait_seconds) = (true, 0, PROOF_LASTS_SECONDS);
        }
    }

    /// Says whether this is the failure that withdraws the address.
    pub fn call_failed(&mut self) -> bool {
        self.failures = self.failures.saturating_add(1);
        self.failures == FAILURES_TO_GIVE_UP
    }

    /// Says whether it was in use until now.
    pub fn withdraw(&mut self) -> bool {
        std::mem::replace(&mut self.failures, FAILURES_TO_GIVE_UP) < FAILURES_TO_GIVE_UP
    }

    pub fn pass_second(&mut self) {
        self.wait_seconds = self.wait_seconds.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(text: &str) -> SocketAddr {
        text.parse().unwrap()
    }

    #[test]
    fn only_a_member_outside_the_home_is_asked_to_call() {
        let given = GivenAddress::new(at("192.0.2.1:4001"));
        let asked =
            ["127.0.0.1:9", "192.168.0.7:9", "192.0.2.1:9", "192.0.2.2:9"].map(|it| given.wants_call_from(at(it)));
        assert_eq!(asked, [false, false, false, true]);
    }

    #[test]
    fn a_withdrawn_address_is_tested_again_and_returns_with_the_first_call() {
        let (mut given, helper) = (GivenAddress::new(at("192.0.2.1:4001")), at("192.0.2.2:9"));
        assert_eq!([(); 3].map(|()| given.call_failed()), [false, true, false]);
        given.ask();
        given.dialled_at(at("192.168.0.7:4001"));
        assert!(given.is_withdrawn() && !given.wants_call_from(helper));
        (0..PROOF_LASTS_SECONDS).for_each(|_| given.pass_second());
        assert!(given.wants_call_from(helper));
        given.dialled_at(given.address);
        assert!(!given.is_withdrawn());
    }
}
