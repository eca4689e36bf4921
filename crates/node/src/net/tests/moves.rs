//! A dialable peer whose address changes while it runs. Relays stand for the addresses.

use super::*;

/// A peer that has learnt its address from a caller, who has gone.
async fn dialable() -> (Host, Relay) {
    let (mut peer, mut caller) = (Host::new().await, Host::with(public()).await);
    let door = Relay::to(peer.address, FAST).await;
    caller.greet(door.address);
    assert_eq!(peer.reachable().await, Some(door.address));
    caller.news().await;
    caller.leave().await;
    assert!(matches!(peer.news().await, Lost(_)));
    (peer, door)
}

/// Somebody with a session, who says that it dialled `door`.
async fn caller_at(door: &Relay) -> Host {
    let mut caller = Host::with(public()).await;
    caller.greet(door.address);
    assert!(matches!(caller.news().await, Met(_)));
    caller
}

fn nowhere() -> SocketAddr {
    ([127, 0, 0, 1], 1).into()
}

/// Has it dial its own address now, and gives what it announces when all that follows from that has ended.
async fn after_a_check(peer: &Host) -> Option<SocketAddr> {
    peer.until(|network| network.dials.is_empty()).await;
    peer.order(|network| network.check_own_address());
    peer.until(|network| network.dials.is_empty()).await;
    peer.ask(|network| network.announced).await
}

#[tokio::test]
async fn a_peer_meets_the_one_who_has_been_given_its_address() {
    let ((mut peer, door), heir) = (dialable().await, Host::with(public()).await);
    door.lead_to(heir.address);
    assert_eq!(peer.news().await, Met(heir.via(door.address)));
}

#[tokio::test]
async fn a_peer_calls_back_the_one_who_has_been_given_its_address() {
    let (peer, heir) = (Host::new().await, Host::new().await);
    let address = heir.address;
    peer.order(move |network| {
        network.reach.dialled_at(address);
        network.review_reach();
    });
    heir.greet(peer.address);
    heir.until(|network| !network.reach.is_untested()).await;
    assert_eq!(heir.ask(|network| network.announced).await, Some(address));
}

#[tokio::test]
async fn a_peer_with_nobody_to_dial_announces_the_address_that_it_has_moved_to() {
    let (peer, old) = dialable().await;
    assert_eq!(after_a_check(&peer).await, Some(old.address));
    old.lead_to(nowhere());
    assert_eq!(after_a_check(&peer).await, Some(old.address));
    let new = Relay::to(peer.address, FAST).await;
    let _caller = caller_at(&new).await;
    assert_eq!(after_a_check(&peer).await, Some(new.address));
}

#[tokio::test]
async fn a_caller_cannot_put_its_relay_in_place_of_an_address_that_works() {
    let (peer, door) = dialable().await;
    let _liar = caller_at(&Relay::to(peer.address, FAST).await).await;
    for _ in 0..2 {
        assert_eq!(after_a_check(&peer).await, Some(door.address));
    }
}

#[tokio::test]
async fn a_caller_cannot_have_its_relay_announced_against_the_word_of_another() {
    let (peer, old) = dialable().await;
    after_a_check(&peer).await;
    old.lead_to(nowhere());
    let (new, relay) = (Relay::to(peer.address, FAST).await, Relay::to(peer.address, FAST).await);
    let _callers = (caller_at(&new).await, caller_at(&relay).await);
    assert_ne!(after_a_check(&peer).await, Some(relay.address));
}

#[tokio::test]
async fn a_caller_cannot_have_an_address_announced_that_leads_elsewhere() {
    let (peer, old) = dialable().await;
    after_a_check(&peer).await;
    let (named, other) = (Relay::to(peer.address, FAST).await, Host::with(public()).await);
    let _liar = caller_at(&named).await;
    for target in [nowhere(), other.address] {
        named.lead_to(target);
        old.lead_to(nowhere());
        assert_eq!(after_a_check(&peer).await, Some(old.address));
    }
}

/// A peer whose own calls to its address never arrive, as behind a router with no hairpinning, and which is called only
/// at another. Gives what it announces, and that other address.
async fn called_elsewhere_without_hairpinning() -> (Option<SocketAddr>, SocketAddr) {
    let peer = Host::new().await;
    peer.order(|network| network.reach.dialled_at(nowhere()));
    let other = Relay::to(peer.address, FAST).await;
    let _caller = caller_at(&other).await;
    after_a_check(&peer).await;
    (after_a_check(&peer).await, other.address)
}

#[tokio::test]
async fn a_caller_cannot_put_its_relay_in_place_of_an_address_that_the_peer_cannot_check() {
    assert_eq!(called_elsewhere_without_hairpinning().await.0, Some(nowhere()));
}

/// To the peer this looks the same as the test above.
#[tokio::test]
#[should_panic(expected = "known issue LATE 45")]
async fn a_peer_with_nobody_to_dial_announces_its_new_address_without_hairpinning() {
    let (announced, new) = called_elsewhere_without_hairpinning().await;
    assert!(announced == Some(new), "known issue LATE 45: it keeps the old one");
}

/// A housemate's connection through the router outlasts the move, as one through a relay does.
#[tokio::test]
async fn a_peer_announces_its_new_address_though_a_connection_to_the_old_one_has_lasted() {
    let (peer, old) = dialable().await;
    let _housemate = caller_at(&old).await;
    assert_eq!(after_a_check(&peer).await, Some(old.address));
    old.lead_to(nowhere());
    let new = Relay::to(peer.address, FAST).await;
    let _caller = caller_at(&new).await;
    after_a_check(&peer).await;
    assert_eq!(after_a_check(&peer).await, Some(new.address));
}

#[tokio::test]
async fn one_failed_dial_does_not_outweigh_a_connection_to_the_address() {
    let (peer, door) = dialable().await;
    let _callers = (caller_at(&door).await, caller_at(&Relay::to(peer.address, FAST).await).await);
    for target in [peer.address, nowhere(), peer.address, nowhere()] {
        door.lead_to(target);
        assert_eq!(after_a_check(&peer).await, Some(door.address));
    }
}

#[tokio::test]
async fn without_hairpinning_a_peer_takes_the_address_at_which_two_volunteers_have_called() {
    let peer = Host::new().await;
    peer.order(|network| network.reach.dialled_at(nowhere()));
    let (new, mut callers) = (Relay::to(peer.address, FAST).await, Vec::new());
    for (name, announced) in [("ben", nowhere()), ("ben", nowhere()), ("cai", new.address)] {
        let settings = settings_of(Identity::generate(), "ours", name, VERSION);
        let mut caller = Host::with(Settings { public_address: Some(any_port()), ..settings }).await;
        caller.greet(new.address);
        assert!(matches!(caller.news().await, Met(_)));
        callers.push(caller);
        after_a_check(&peer).await;
        assert_eq!(after_a_check(&peer).await, Some(announced), "with {} callers", callers.len());
    }
}

#[tokio::test]
async fn a_peer_whose_usual_port_was_taken_answers_at_both_once_that_is_free() {
    // No other test has a socket at this address, so none can take the port.
    let holder = std::net::TcpListener::bind("127.0.13.1:0").unwrap();
    let usual = holder.local_addr().unwrap();
    let peer =
        Host::with(Settings { listen: (usual.ip(), 0).into(), former_ports: vec![usual.port()], ..settings() }).await;
    assert_ne!(peer.address, usual);
    drop(holder);
    peer.until(move |network| network.listen_address() == usual).await;
    for address in [usual, peer.address] {
        let mut caller = Host::new().await;
        caller.greet(address);
        assert!(matches!(caller.news().await, Met(contact) if contact.id == peer.id));
    }
}

#[tokio::test]
async fn a_peer_that_is_given_another_members_address_meets_that_member_and_gives_the_address_up() {
    let first = Host::with(public()).await;
    let mut second = Host::with(Settings { public_address: Some(first.address), ..settings() }).await;
    assert!(matches!(second.news().await, Met(contact) if contact.id == first.id));
    let given = first.address;
    second.until(move |network| network.announced != Some(given)).await;
}
