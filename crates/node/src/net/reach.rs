//! Finding out whether this peer can be dialled, and where.
//!
//! The only proof is a connection that comes in, whose hello says which address was dialled. To get one, a peer asks
//! somebody that it has dialled to call it back.

use std::net::{IpAddr, SocketAddr};

use swarmstep_protocol::Scope;

use super::given_address::GivenAddress;

pub(super) const FIRST_WAIT_SECONDS: u32 = 2;
const LONGEST_WAIT_SECONDS: u32 = 300;
/// The same for a peer that has been dialable, since the swarm may depend on it.
const LONGEST_WAIT_ONCE_DIALLED_SECONDS: u32 = 15;
/// An address that nobody has dialled for this long is tested again: routers restart, and forget what they forwarded.
pub(super) const PROOF_LASTS_SECONDS: u32 = 20;
/// An address that once worked is given up only after so many call backs have failed, since the fault may be a helper's.
pub(super) const FAILURES_TO_GIVE_UP: u32 = 2;

/// A member's wider address counts for so long after its connection has ended.
const ABSENCE_SECONDS: u32 = 3;
/// The same for a housemate, who may be restarting, and would then show the world a roster of private addresses.
const HOUSEMATES_ABSENCE_SECONDS: u32 = 30;

#[derive(Debug, Default)]
pub(super) struct Reach {
    /// Where it has been dialled.
    address: Option<SocketAddr>,
    /// This takes the place of `address`, unless it is withdrawn.
    pub given: Option<GivenAddress>,
    has_declined: bool,
    /// How far the widest address at which it has ever been dialled carries.
    dialled_scope: Option<Scope>,
    /// How far the widest address of any member in touch carries. Others come from there, and cannot use a narrower one.
    swarm_scope: Option<Scope>,
    /// That is forgotten after so long, unless a member shows it again.
    swarm_scope_seconds: u32,
    /// Where this peer's own calls seem to come from, to the farthest of those that it has dialled.
    seen_as: Option<IpAddr>,
    /// Whether a call back to `seen_as` is still wanted.
    in_doubt: bool,
    attempts: u32,
    failures: u32,
    wait_seconds: u32,
    proof_age_seconds: u32,
}

impl Reach {
    pub(super) fn new(given: Option<SocketAddr>) -> Self {
        Self { given: given.map(GivenAddress::new), ..Self::default() }
    }

    /// For one that does not want to be dialled, and so never finds out whether it could be.
    pub(super) fn declined() -> Self {
        Self { has_declined: true, ..Self::default() }
    }

    /// What it announces.
    pub(super) fn address(&self) -> Option<SocketAddr> {
        self.standing_given().or(self.address).filter(|address| self.carries_far_enough(address.ip()))
    }

    /// The address, unless it was configured.
    pub(super) fn found(&self) -> Option<SocketAddr> {
        self.address().filter(|_| self.standing_given().is_none())
    }

    fn standing_given(&self) -> Option<SocketAddr> {
        let stands = |given: &&GivenAddress| !given.is_withdrawn() && self.carries_far_enough(given.address.ip());
        self.given.as_ref().filter(stands).map(|given| given.address)
    }

    fn carries_far_enough(&self, ip: IpAddr) -> bool {
        Some(Scope::of(ip)) >= self.swarm_scope
    }

    /// Whether it announces a given address at which nobody has ever got through.
    pub(super) fn is_unproved(&self) -> bool {
        self.standing_given().is_some() && self.given.as_ref().is_some_and(|given| !given.has_worked)
    }

    /// An address that it announces, and that may be another member's.
    pub(super) fn worth_dialling(&self) -> Option<SocketAddr> {
        self.found().or(self.address().filter(|_| self.is_unproved()))
    }

    /// Whether it has yet to find out for the first time if it can be dialled where it is now.
    pub(super) fn is_untested(&self) -> bool {
        let is_worth_testing = !self.has_declined && self.seen_as.is_none_or(|ip| self.carries_far_enough(ip));
        is_worth_testing && self.standing_given().or(self.address).is_none() && self.failures == 0
    }

    /// The member at the `remote` end of a connection says that it can be dialled at `address`.
    pub(super) fn member_is_at(&mut self, address: Option<SocketAddr>, remote: SocketAddr) {
        let scope = address.map(|address| Scope::of(address.ip()));
        if scope >= self.swarm_scope {
            let lasts = if scope > Some(Scope::of(remote.ip())) { HOUSEMATES_ABSENCE_SECONDS } else { ABSENCE_SECONDS };
            (self.swarm_scope, self.swarm_scope_seconds) = (scope, lasts.max(self.swarm_scope_seconds));
        }
    }

    /// Takes this for what is known, and counts attempts and failures from zero.
    fn settle(&mut self, address: Option<SocketAddr>, seen_as: Option<IpAddr>, in_doubt: bool) {
        let Self { given, has_declined, dialled_scope, swarm_scope, swarm_scope_seconds, .. } = std::mem::take(self);
        *self = Self {
            address,
            given,
            has_declined,
            dialled_scope,
            swarm_scope,
            swarm_scope_seconds,
            seen_as,
            in_doubt,
            ..Self::default()
        };
    }

    /// Whether it is known from farther away than at `ip`, or as far by IPv4, which more peers can dial than IPv6.
    fn has_better_than(&self, ip: IpAddr) -> bool {
        let is_preferred = |known: IpAddr| known.is_ipv4() && ip.is_ipv6() && Scope::of(known) == Scope::of(ip);
        self.seen_as.is_some_and(|known| Scope::of(known) > Scope::of(ip))
            || self.address.is_some_and(|address| is_preferred(address.ip()))
    }

    /// Somebody that this peer dialled sees the call coming from `ip`.
    pub(super) fn seen_as(&mut self, ip: IpAddr) {
        if self.has_declined || self.has_better_than(ip) || self.seen_as == Some(ip) {
            return;
        }
        let address = self.address.filter(|address| Scope::of(address.ip()) >= Scope::of(ip));
        let in_doubt = address.is_none_or(|address| address.ip() != ip && Scope::of(address.ip()) == Scope::of(ip));
        self.settle(address, Some(ip), in_doubt);
    }

    /// Somebody has got through at `address`.
    pub(super) fn dialled_at(&mut self, address: SocketAddr) {
        self.dialled_scope = self.dialled_scope.max(Some(Scope::of(address.ip())));
        if let Some(given) = &mut self.given {
            given.dialled_at(address);
        }
        if self.has_declined || self.has_better_than(address.ip()) {
            return;
        }
        let answers_doubt = self.in_doubt && self.seen_as == Some(address.ip());
        let is_no_worse = |old: SocketAddr| old == address || Scope::of(old.ip()) < Scope::of(address.ip());
        if answers_doubt || self.address.is_none_or(is_no_worse) {
            let seen_as = self.seen_as.map(|ip| if ip.is_ipv6() && address.is_ipv4() { address.ip() } else { ip });
            self.settle(Some(address), seen_as, false);
        }
    }

    /// Its address leads here no more, and `address` does.
    pub(super) fn moved_to(&mut self, address: SocketAddr) {
        let seen_as = self.seen_as.filter(|ip| *ip == address.ip());
        self.settle(Some(address), seen_as, false);
    }

    pub(super) fn call_back_failed(&mut self) {
        self.failures += u32::from(self.in_doubt);
        let has_moved = self.address.map(|address| address.ip()) != self.seen_as;
        if self.in_doubt && (has_moved || self.failures >= FAILURES_TO_GIVE_UP) {
            self.address = None;
        }
    }

    /// Asks for a call back at once, since something has changed that may decide it.
    pub(super) fn doubt(&mut self) {
        // An address that was proved from farther away than any helper is cannot be tested.
        let testable = |ip| self.address.is_none_or(|address| Scope::of(address.ip()) <= Scope::of(ip));
        if self.seen_as.is_some_and(testable) {
            self.settle(self.address, self.seen_as, true);
        }
    }

    /// If it is time to ask for a call back: the address by which the helper must know this peer.
    pub(super) fn wants_call_back(&self) -> Option<IpAddr> {
        let is_due = self.in_doubt && self.wait_seconds == 0 && self.standing_given().is_none();
        self.seen_as.filter(|ip| is_due && self.carries_far_enough(*ip))
    }

    /// Notes that a call back is being asked for, and says how many were before it.
    pub(super) fn ask(&mut self) -> u32 {
        // An address that is announced and dead keeps others out of the round, so that doubt cannot be left to stand.
        let doublings = if self.address.is_some() { 0 } else { self.attempts.min(16) };
        let was_dialable = self.dialled_scope >= self.seen_as.map(Scope::of);
        let longest = if was_dialable { LONGEST_WAIT_ONCE_DIALLED_SECONDS } else { LONGEST_WAIT_SECONDS };
        self.wait_seconds = (FIRST_WAIT_SECONDS << doublings).min(longest);
        self.attempts += 1;
        self.attempts - 1
    }

    pub(super) fn pass_second(&mut self) {
        if let Some(given) = &mut self.given {
            given.pass_second();
        }
        self.wait_seconds = self.wait_seconds.saturating_sub(1);
        self.swarm_scope_seconds = self.swarm_scope_seconds.saturating_sub(1);
        self.swarm_scope.take_if(|_| self.swarm_scope_seconds == 0);
        self.proof_age_seconds = self.proof_age_seconds.saturating_add(1);
        if !self.in_doubt && self.proof_age_seconds >= PROOF_LASTS_SECONDS {
            self.doubt();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(text: &str) -> SocketAddr {
        text.parse().unwrap()
    }

    #[test]
    fn a_call_from_the_same_site_proves_nothing_to_the_world() {
        let mut reach = Reach::new(None);
        reach.seen_as(at("192.0.2.1:9").ip());
        reach.dialled_at(at("192.168.0.7:4001"));
        assert_eq!(reach.address(), None);
        reach.dialled_at(at("192.0.2.1:4001"));
        assert_eq!((reach.address(), reach.wants_call_back()), (Some(at("192.0.2.1:4001")), None));
    }

    #[test]
    fn an_address_is_given_up_when_calls_come_from_another_and_none_gets_through() {
        let mut reach = Reach::new(None);
        reach.dialled_at(at("192.0.2.1:4001"));
        reach.call_back_failed();
        assert_eq!(reach.address(), Some(at("192.0.2.1:4001")));
        reach.seen_as(at("192.0.2.2:9").ip());
        assert_eq!(reach.wants_call_back(), Some(at("192.0.2.2:9").ip()));
        reach.call_back_failed();
        assert_eq!(reach.address(), None);
    }

    #[test]
    fn an_address_that_works_is_not_doubted_because_calls_by_ipv6_come_from_another() {
        let mut reach = Reach::new(None);
        reach.seen_as(at("192.0.2.1:9").ip());
        reach.dialled_at(at("192.0.2.1:4001"));
        reach.seen_as(at("[2001:db8::4]:9").ip());
        reach.call_back_failed();
        assert_eq!((reach.address(), reach.wants_call_back()), (Some(at("192.0.2.1:4001")), None));
    }

    #[test]
    fn a_peer_that_was_dialable_goes_on_asking_several_times_a_minute() {
        let mut reach = Reach::new(None);
        reach.seen_as(at("192.0.2.1:9").ip());
        reach.dialled_at(at("192.0.2.1:4001"));
        let asked = (0..600).filter(|_| {
            let asks = reach.wants_call_back().inspect(|_| _ = reach.ask()).is_some();
            reach.call_back_failed();
            reach.pass_second();
            asks
        });
        assert_eq!(asked.filter(|second| *second >= 540).count(), 4);
        assert_eq!(reach.address(), None);
    }

    #[test]
    fn a_peer_that_nobody_reaches_asks_ever_more_rarely() {
        let mut reach = Reach::new(None);
        reach.seen_as(at("192.0.2.1:9").ip());
        let asked = (0..100).filter(|_| {
            let asks = reach.wants_call_back().inspect(|_| _ = reach.ask()).is_some();
            reach.pass_second();
            asks
        });
        assert_eq!(asked.collect::<Vec<_>>(), [0, 2, 6, 14, 30, 62]);
    }

    #[test]
    fn a_home_address_is_dropped_as_soon_as_the_world_is_met() {
        for home in ["192.168.0.7:4001", "100.64.0.7:4001"] {
            let mut reach = Reach::new(None);
            reach.dialled_at(at(home));
            assert_eq!(reach.address(), Some(at(home)));
            reach.seen_as(at("192.0.2.1:9").ip());
            assert_eq!(reach.address(), None);
        }
    }

    #[test]
    fn a_home_address_is_dropped_as_soon_as_a_member_has_a_public_one() {
        let home = at("192.168.0.7:4001");
        for given in [None, Some(home)] {
            let mut reach = Reach::new(given);
            reach.dialled_at(home);
            reach.member_is_at(Some(at("192.168.0.2:4001")), at("192.168.0.2:9"));
            assert_eq!(reach.address(), Some(home));
            reach.member_is_at(Some(at("192.0.2.1:4001")), at("192.168.0.2:9"));
            reach.dialled_at(home);
            assert_eq!(reach.address(), None);
        }
    }

    #[test]
    fn and_is_back_once_that_member_has_gone() {
        for (remote, seconds) in [("192.0.2.1:9", 3), ("192.168.0.2:9", 30)] {
            let mut reach = Reach::new(None);
            reach.dialled_at(at("192.168.0.7:4001"));
            reach.member_is_at(Some(at("192.0.2.1:4001")), at(remote));
            let is_back = |_: &u32| {
                reach.pass_second();
                reach.address().is_some()
            };
            assert_eq!((1..100).find(is_back), Some(seconds));
        }
    }

    #[test]
    fn an_address_that_nobody_dials_is_tested_again_and_survives_one_bad_helper() {
        let mut reach = Reach::new(None);
        reach.seen_as(at("192.0.2.1:9").ip());
        for _ in 0..3 {
            reach.dialled_at(at("192.0.2.1:4001"));
            assert_eq!(reach.wants_call_back(), None);
            (0..PROOF_LASTS_SECONDS).for_each(|_| reach.pass_second());
            assert!(reach.wants_call_back().is_some());
            reach.call_back_failed();
            assert_eq!(reach.address(), Some(at("192.0.2.1:4001")));
        }
        reach.call_back_failed();
        assert_eq!(reach.address(), None);
    }
}
