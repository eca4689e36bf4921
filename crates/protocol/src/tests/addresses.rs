//! Which addresses a peer tries, writes down and passes on.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use swarmstep_tensor::Hash;

use crate::fixtures::{context, info, peer, roster};
use crate::membership::address_book::AddressBook;
use crate::membership::lobby::Lobby;
use crate::runtime::context::Context;
use crate::types::plan::Plan;
use crate::types::roster::Roster;
use crate::types::time::ms;
use crate::wire::message::MAX_UNTESTED;
use crate::{Action, Contact, Epoch, Message, PeerId, Time};

fn plan(size: u32) -> Arc<Plan> {
    Arc::new(Plan::new(Hash::default(), size, roster(size)))
}

fn address(index: u32) -> SocketAddr {
    info(index, true, 0).contact.address.unwrap()
}

/// Whom a survivor greets in 35 s, after the roster has shrunk from 160 peers to `heads`.
fn greeted_by(survivor: u32, heads: u32) -> BTreeSet<SocketAddr> {
    let (mut cx, left) = (context(peer(survivor)), plan(heads));
    let mut lobby = Lobby::new(&cx, &[]);
    lobby.share(&mut cx, &plan(160));
    lobby.share(&mut cx, &left);
    for _ in 0..140 {
        cx.set_time(cx.now + ms(250));
        lobby.probe(&mut cx, &left, Some(heads));
    }
    let called = |action: &Action| if let Action::Greet(at) | Action::Try(at) = action { Some(*at) } else { None };
    cx.actions.iter().filter_map(called).collect()
}

#[test]
fn survivors_greet_everyone_who_has_left_well_within_a_minute() {
    for heads in [1, 4, 16, 60] {
        let greeted: BTreeSet<_> = (0..heads).flat_map(|survivor| greeted_by(survivor, heads)).collect();
        assert_eq!(greeted, (heads..160).map(address).collect(), "{heads} survivors");
    }
    assert!(greeted_by(0, 60).len() < 50, "many survivors share the work");
}

#[test]
fn a_peer_that_is_alone_soon_greets_again_the_address_from_its_invitation_that_last_answered() {
    for me in 200..210 {
        let (mut cx, left) = (context(peer(me)), plan(1));
        let mut lobby = Lobby::new(&cx, &[address(170)]);
        lobby.share(&mut cx, &plan(160));
        lobby.share(&mut cx, &left);
        lobby.on_met(cx.now, info(170, true, 0).contact);
        for _ in 0..56 {
            cx.set_time(cx.now + ms(250));
            lobby.probe(&mut cx, &left, Some(1));
        }
        assert!(
            cx.actions
                .iter()
                .any(|action| matches!(action, Action::Greet(at) | Action::Try(at) if *at == address(170))),
            "{me}"
        );
    }
}

#[test]
fn a_peer_that_has_met_nobody_since_its_start_soon_greets_its_invitations_address_however_many_it_remembers() {
    for me in 200..210 {
        let (mut cx, alone) = (context(peer(me)), plan(1));
        let mut lobby = Lobby::new(&cx, &Vec::from_iter((1..40).map(address)));
        for _ in 0..56 {
            cx.set_time(cx.now + ms(250));
            lobby.probe(&mut cx, &alone, Some(1));
        }
        assert!(
            cx.actions.iter().any(|action| matches!(action, Action::Greet(at) | Action::Try(at) if *at == address(1))),
            "{me}"
        );
    }
}

/// Lets a second pass. Gives what is then told to whom, and what is written down.
fn share(
    lobby: &mut Lobby,
    cx: &mut Context,
    plan: &Arc<Plan>,
) -> (BTreeMap<PeerId, Vec<SocketAddr>>, Vec<SocketAddr>) {
    cx.set_time(cx.now + ms(1000));
    lobby.share(cx, plan);
    let (mut told, mut written) = Default::default();
    for action in cx.actions.drain(..) {
        match action {
            Action::Send { to, message: Message::Addresses(news), .. } => _ = BTreeMap::insert(&mut told, to.id, news),
            Action::Remember(addresses) => written = addresses,
            _ => {}
        }
    }
    (told, written)
}

#[test]
fn a_new_address_is_written_down_and_told_once_to_each_neighbour_and_again_after_a_lost_connection() {
    let (mut cx, plan) = (context(peer(0)), plan(4));
    let mut lobby = Lobby::new(&cx, &[address(1)]);
    [1, 2].into_iter().for_each(|index| lobby.gossip.on_heard(&mut cx, peer(index)));
    assert!(share(&mut lobby, &mut cx, &plan).0.is_empty(), "the roster says it all");

    lobby.on_told(&mut cx, &[address(3), address(9)]);
    let (told, written) = share(&mut lobby, &mut cx, &plan);
    assert_eq!(told, [1, 2].map(|index| (peer(index), vec![address(9)])).into());
    assert!(written.contains(&address(9)));

    lobby.on_told(&mut cx, &[address(9)]);
    assert_eq!(share(&mut lobby, &mut cx, &plan), Default::default());

    lobby.gossip.on_lost(peer(2));
    lobby.gossip.on_heard(&mut cx, peer(2));
    assert_eq!(share(&mut lobby, &mut cx, &plan).0, [(peer(2), vec![address(9)])].into());
}

#[test]
fn a_swarm_with_many_addresses_does_not_gossip() {
    let (mut cx, plan) = (context(peer(0)), plan(200));
    let mut lobby = Lobby::new(&cx, &[address(300)]);
    lobby.gossip.on_heard(&mut cx, peer(1));
    assert!(share(&mut lobby, &mut cx, &plan).0.is_empty());
}

#[test]
fn a_peer_without_a_roster_passes_addresses_on_unless_it_knows_many() {
    let nobody = Arc::new(Plan::new(Hash::default(), 0, Roster::default()));
    for (known, tells) in [(3, true), (30, false)] {
        let (mut cx, addresses) = (context(peer(0)), (2..2 + known).map(address).collect::<Vec<_>>());
        let mut lobby = Lobby::new(&cx, &[]);
        lobby.gossip.on_heard(&mut cx, peer(1));
        lobby.on_told(&mut cx, &addresses);
        let (told, written) = share(&mut lobby, &mut cx, &nobody);
        assert_eq!((told.contains_key(&peer(1)), written.contains(&address(2))), (tells, tells), "{known} known");
    }
}

fn written(lobby: &mut Lobby, cx: &mut Context, plan: &Arc<Plan>) -> BTreeSet<SocketAddr> {
    share(lobby, cx, plan).1.into_iter().filter(|address| !plan.addresses.contains(address)).collect()
}

#[test]
fn an_untested_address_is_kept_until_a_roster_says_that_its_peer_cannot_be_dialled() {
    let (mut cx, plan) = (context(peer(0)), plan(4));
    let mut lobby = Lobby::new(&cx, &[]);
    lobby.gossip.on_heard(&mut cx, peer(1));
    share(&mut lobby, &mut cx, &plan);
    [8, 9].into_iter().for_each(|index| lobby.on_untested(&mut cx, peer(index), address(index)));
    let (told, kept) = share(&mut lobby, &mut cx, &plan);
    assert!(told.is_empty(), "it is not passed on as one that works");
    assert!(kept.contains(&address(8)) && kept.contains(&address(9)));

    let next =
        Arc::new(Plan::new(Hash::default(), 9, plan.roster.succeed([info(0, true, 1), info(8, false, 1)], Epoch(1))));
    let kept = written(&mut lobby, &mut cx, &next);
    assert!(!kept.contains(&address(8)) && kept.contains(&address(9)));
    lobby.on_untested(&mut cx, peer(8), address(8));
    assert!(!written(&mut lobby, &mut cx, &next).contains(&address(8)), "late gossip does not bring it back");
}

#[test]
fn a_crowd_of_untested_addresses_does_not_fill_the_book() {
    let (mut cx, plan) = (context(peer(0)), plan(4));
    let mut lobby = Lobby::new(&cx, &[]);
    share(&mut lobby, &mut cx, &plan);
    (10..200).for_each(|index| lobby.on_untested(&mut cx, peer(index), address(index)));
    assert_eq!(written(&mut lobby, &mut cx, &plan).len(), MAX_UNTESTED);
}

#[test]
fn a_peer_on_the_internet_keeps_no_private_address_until_it_is_answered_at_one() {
    let [world, home, mate] = ["192.0.2.1:1", "192.168.1.2:1", "192.168.1.3:1"].map(|it| it.parse().unwrap());
    let mut book = AddressBook::new(Time::default(), 0, &[world]);
    book.add(Time::default(), mate, None);
    assert!(!book.may_try(Time::default(), mate, ms(0)));
    assert_eq!(Vec::from_iter(book.newest(9)), [world]);
    book.add_met(Time::default(), Contact { id: peer(1), address: Some(home) });
    book.add(Time::default(), mate, None);
    assert_eq!(book.len(), 3);
}
