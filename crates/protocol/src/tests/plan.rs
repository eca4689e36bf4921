//! Who gets which role in a round.

use std::collections::BTreeSet;

use swarmstep_tensor::Hash;

use crate::fixtures::{info, peer, roster};
use crate::types::ids::Seat;
use crate::types::plan::Plan;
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
    let infos = (0..90).map(|index| info(index, index % 3 > 0, if index % 3 == 1 { 100 } else { 10_000 }));
    let roster = Roster::default().succeed(infos, Epoch(0));
    for plan in (0..20).map(|parent| plan(parent, &roster)) {
        let leaders = plan.groups.iter().flat_map(|group| &group.leaders);
        assert!(leaders.chain(&plan.deciders).chain(&plan.swarm_owners).all(|seat| seat.0 % 3 == 2));
        assert!(plan.groups.iter().all(|group| group.leaders.iter().all(|leader| group.seats.contains(leader))));
    }
}

#[test]
fn a_roster_that_nobody_can_dial_still_has_a_leader_and_a_decider() {
    let plan = plan(0, &Roster::default().succeed((0..5).map(|index| info(index, false, 0)), Epoch(0)));
    assert_eq!((plan.deciders.len(), plan.groups[0].leaders.len(), plan.swarm_owners.len()), (1, 1, 1));
}

#[test]
fn no_peer_stays_the_proposer() {
    let proposers: BTreeSet<_> = (0..40).map(|parent| plan(parent, &roster(40)).deciders[0]).collect();
    assert!(proposers.len() >= 15, "{proposers:?}");
}

#[test]
fn a_new_view_is_named_by_its_term_and_its_roster() {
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
fn the_round_leader_is_not_a_groups_leader_too() {
    let roster = roster(96);
    for plan in (0..100).map(|parent| plan(parent, &roster)) {
        assert!(plan.groups.iter().all(|group| group.leaders[0] != plan.deciders[0]));
    }
}

/// Twelve honest peers, and so many keys of one invitation that claim the largest uplink, from index `first` on.
fn with_liars(first: u32, keys: u32) -> impl Iterator<Item = PeerInfo> {
    let liar = |index| PeerInfo { invitation: Some(InvitationId(0)), ..info(index, true, u32::MAX) };
    (0..12).map(|index| info(index, true, 1000)).chain((first..first + keys).map(liar))
}

fn is_liar(plan: &Plan, seat: &Seat) -> bool {
    plan.info(*seat).invitation == Some(InvitationId(0))
}

#[test]
fn one_invitation_has_one_decider_however_many_keys_it_has_and_whatever_they_claim() {
    let roster = Roster::default().succeed(with_liars(100, 20), Epoch(0));
    for plan in (0..20).map(|parent| plan(parent, &roster)) {
        assert_eq!(plan.deciders.iter().filter(|seat| is_liar(&plan, seat)).count(), 1);
    }
}

#[test]
fn a_demoted_invitation_stands_last_with_new_keys_too_until_its_time_is_up() {
    let first = plan(0, &Roster::default().succeed(with_liars(100, 20), Epoch(0)));
    let mut roster = first.roster.demoting(&first.deciders[..1]);
    let mut leads = |nth: u32| {
        roster = roster.succeed(with_liars(100 + nth % 2 * 20, 20), Epoch(nth.into()));
        roster = postcard::from_bytes(&postcard::to_stdvec(&roster).unwrap()).unwrap();
        let plan = plan(nth as u8, &roster);
        [plan.deciders[0], plan.groups[0].leaders[0]].iter().any(|seat| is_liar(&plan, seat))
    };
    assert!((1..100).find(|&nth| leads(nth)).is_some_and(|nth| nth > 30));
}

#[test]
fn false_demotions_take_no_deciders_place_and_the_liar_who_then_fails_stands_last() {
    let fair = plan(0, &Roster::default().succeed(with_liars(100, 20), Epoch(0)));
    let frame = |member: &Member| Member {
        demoted_for: if member.info.invitation == Some(InvitationId(0)) { 0 } else { u8::MAX },
        ..member.clone()
    };
    let framed = plan(0, &Roster(fair.roster.0.iter().map(frame).collect()));
    assert_eq!(BTreeSet::from_iter(&framed.deciders), BTreeSet::from_iter(&fair.deciders));
    assert_eq!(framed.swarm_owners, fair.swarm_owners);

    let next = plan(1, &framed.roster.demoting(&framed.deciders[..1]).succeed(with_liars(100, 20), Epoch(1)));
    assert!(is_liar(&next, next.deciders.last().unwrap()));
}

#[test]
fn a_large_group_spreads_in_circles_that_each_have_strong_peers_and_keep_their_weak_ones() {
    let circles = |strong: u32, first: u32| {
        let infos =
            (first..130).map(|index| info(index, index % 2 == 0, if index > 130 - 2 * strong - 1 { 900 } else { 90 }));
        let plan = plan(0, &Roster::default().succeed_in_groups_of(130, infos, Epoch(0)));
        let peers =
            |circle: &Vec<Seat>| BTreeSet::from_iter(circle.iter().map(|&seat| plan.contact(seat).id.incarnation));
        assert!((first..130).all(|index| plan.circle_of(peer(index)).contains(&plan.seat_of(peer(index)).unwrap())));
        Vec::from_iter(plan.groups[0].circles.iter().map(peers))
    };
    let strong = |circle: &BTreeSet<u64>| circle.iter().filter(|&&index| index >= 106 && index % 2 == 0).count();
    assert_eq!(Vec::from_iter(circles(12, 0).iter().map(strong)), [6, 6]);
    assert!(circles(12, 5).iter().zip(circles(12, 0)).all(|(after, before)| after.is_subset(&before)));
    assert_eq!(circles(5, 0).len(), 1);
}
