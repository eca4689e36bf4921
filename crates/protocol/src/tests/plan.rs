//! Who gets which role in a round.

use std::collections::BTreeSet;

use swarmstep_tensor::Hash;

use crate::fixtures::{card, peer, roster};
use crate::plan::Plan;
use crate::*;

fn plan(parent: u8, roster: &Roster) -> Plan {
    Plan::new(Hash([parent; 32]), 0, roster.clone())
}

#[test]
fn deciders_are_odd_in_number_and_seven_at_most() {
    assert_eq!([1, 2, 3, 4, 7, 8, 100].map(|size| plan(0, &roster(size)).deciders.len()), [1, 1, 3, 3, 7, 7, 7]);
}

#[test]
fn roles_go_to_strong_peers_that_can_be_dialled() {
    let cards = (0..90).map(|index| card(index, index % 3 > 0, if index % 3 == 1 { 100 } else { 10_000 }));
    let roster = Roster::default().succeed(cards, Epoch(0));
    for plan in (0..20).map(|parent| plan(parent, &roster)) {
        let hosts = plan.groups.iter().flat_map(|group| &group.hosts);
        assert!(hosts.chain(&plan.deciders).chain(&plan.swarm_owners).all(|seat| seat.0 % 3 == 2));
        assert!(plan.groups.iter().all(|group| group.hosts.iter().all(|host| group.seats.contains(host))));
    }
}

#[test]
fn a_roster_that_nobody_can_dial_still_has_a_host_and_a_decider() {
    let plan = plan(0, &Roster::default().succeed((0..5).map(|index| card(index, false, 0)), Epoch(0)));
    assert_eq!((plan.deciders.len(), plan.groups[0].hosts.len(), plan.swarm_owners.len()), (1, 1, 1));
}

#[test]
fn no_peer_stays_the_proposer() {
    let proposers: BTreeSet<_> = (0..40).map(|parent| plan(parent, &roster(40)).deciders[0]).collect();
    assert!(proposers.len() >= 15, "{proposers:?}");
}

#[test]
fn a_mustered_round_is_named_by_its_term_and_its_roster() {
    let id = |term, size| Plan::new(Hash::default(), term, roster(size)).id;
    assert_eq!(BTreeSet::from([id(0, 3), id(1, 3), id(2, 3), id(1, 4), id(1, 4)]).len(), 4);
}

#[test]
fn members_have_their_own_seats_and_newcomers_spread_over_the_groups() {
    let plan = plan(0, &roster(96));
    for id in (0..96).map(peer) {
        let seat = plan.seat_of(id).expect("it is in the roster");
        assert!(plan.contact(seat).id == id && plan.groups[plan.home_of(id) as usize].seats.contains(&seat));
    }
    assert_eq!(plan.seat_of(PeerId { incarnation: 1000, ..peer(0) }), None);
    assert_eq!((100..130).map(|index| plan.home_of(peer(index))).collect::<BTreeSet<_>>(), [0, 1, 2].into());
}

#[test]
fn the_swarm_keys_host_is_not_a_groups_host_too() {
    let roster = roster(96);
    for plan in (0..100).map(|parent| plan(parent, &roster)) {
        assert!(plan.groups.iter().all(|group| group.hosts[0] != plan.deciders[0]));
    }
}
