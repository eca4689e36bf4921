//! Real peers train together from behind the kernel's own NATs, in network namespaces.
#![cfg(target_os = "linux")]

mod peer;
mod punching;
mod swarm;
mod upnp;

use std::net::SocketAddr;
use std::time::Duration;

use swarmstep_lab::netns::{Nat, Router};

use self::swarm::{PORT, Swarm, Way, at};

#[test]
fn peers_behind_every_kind_of_nat_train_together_and_only_the_dialable_claim_to_be() {
    let Some(mut swarm) = Swarm::found() else { return };
    let public = swarm.internet.host().unwrap();
    swarm.join("public", &public, Way::default(), Some(at(&public)));

    let mut homes = [Nat::PortPreserving, Nat::Symmetric, Nat::Symmetric].map(|nat| swarm.home(nat));
    let [preserved, symmetric, forwarded] = homes.each_mut().map(|home| home.host().unwrap());
    homes[2].forward(PORT, &forwarded).unwrap();
    swarm.join("port-preserving", &preserved, Way::default(), None);
    swarm.join("symmetric", &symmetric, Way::default(), None);
    swarm.join("forwarded", &forwarded, Way::default(), Some(at(&homes[2].outside)));

    // Its own router forwards the port, and the provider's does not.
    let mut carrier = Router::carrier(swarm.internet.host().unwrap(), Nat::Symmetric).unwrap();
    let mut inner = Router::home(carrier.host().unwrap(), Nat::PortPreserving).unwrap();
    let nested = inner.host().unwrap();
    inner.forward(PORT, &nested).unwrap();
    swarm.join("double", &nested, Way::default(), None);

    swarm.train_together();
}

#[test]
fn peers_that_meet_behind_one_nat_keep_its_addresses_from_the_world() {
    let Some(mut swarm) = Swarm::found_to_go_on_alone() else { return };
    let mut home = swarm.home(Nat::PortPreserving);
    let (attic, cellar) = (home.host().unwrap(), home.host().unwrap());
    swarm.join("attic", &attic, Way { also_knows: Some(at(&cellar)), ..Way::default() }, None);
    swarm.join("cellar", &cellar, Way { also_knows: Some(at(&attic)), ..Way::default() }, None);
    swarm.train_together();

    // Whoever joins is handed the addresses that its informer knows, and writes them down.
    let mut other = swarm.home(Nat::PortPreserving);
    let stranger = other.host().unwrap();
    home.forward(PORT + 1, &attic).unwrap();
    swarm.leave("attic");
    let door = SocketAddr::from((home.outside.ip, PORT + 1));
    swarm.join("attic", &attic, Way { port: PORT + 1, also_knows: Some(at(&cellar)), ..Way::default() }, Some(door));
    swarm.train_together();
    swarm.leave("founder");
    swarm.join("stranger", &stranger, Way { also_knows: Some(door), ..Way::default() }, None);
    swarm.train_together();
    let remembered = swarm.remembered_by("stranger");
    assert!(remembered.contains(&door.to_string()) && !remembered.contains("192.168."), "{remembered}");
}

#[test]
fn a_peer_trains_with_a_dialable_housemate_though_their_router_turns_no_call_round() {
    let Some(mut swarm) = Swarm::found() else { return };
    let mut home = swarm.home(Nat::PortPreserving);
    let (server, laptop) = (home.host().unwrap(), home.host().unwrap());
    home.forward(PORT, &server).unwrap();
    swarm.join("server", &server, Way::default(), Some(at(&home.outside)));
    swarm.join("laptop", &laptop, Way::default(), None);
    swarm.train_together();
    // Now the laptop has nobody else.
    swarm.leave("founder");
    swarm.train_together();
}

/// The only dialable peer is in a home. Two trainers there can reach nobody else, and call it at its inside addresses.
fn train_beside_the_only_dialable_peer(is_address_given: bool) {
    let Some(mut swarm) = Swarm::found_to_go_on_alone() else { return };
    let (mut home, mut elsewhere) = (swarm.home(Nat::PortPreserving), swarm.home(Nat::PortPreserving));
    let (server, laptop, far) = (home.host().unwrap(), home.host().unwrap(), elsewhere.host().unwrap());
    let door = Some(at(&home.outside));
    home.forward(PORT, &server).unwrap();
    swarm.join("server", &server, Way { public_address: door.filter(|_| is_address_given), ..Way::default() }, door);
    swarm.join("far", &far, Way::default(), None);
    swarm.train_together();
    swarm.leave("founder");
    let loopback = Some(SocketAddr::from(([127, 0, 0, 1], PORT)));
    swarm.join("laptop", &laptop, Way { also_knows: Some(at(&server)), ..Way::default() }, None);
    swarm.join("same-machine", &server, Way { port: PORT + 1, also_knows: loopback, ..Way::default() }, None);
    swarm.train_together();
    let remembered = swarm.remembered_by("far");
    assert!(!remembered.contains("192.168.") && !remembered.contains("127."), "{remembered}");
}

#[test]
fn housemates_of_the_only_dialable_peer_announce_no_private_address() {
    train_beside_the_only_dialable_peer(false);
}

#[test]
fn housemates_neither_announce_a_private_address_nor_refute_a_given_public_one() {
    train_beside_the_only_dialable_peer(true);
}

#[test]
fn a_given_address_is_in_the_roster_only_while_calls_to_it_get_through() {
    let Some(mut swarm) = Swarm::found() else { return };
    let mut home = swarm.home(Nat::PortPreserving);
    let (desktop, door) = (home.host().unwrap(), Some(at(&home.outside)));
    swarm.join("desktop", &desktop, Way { public_address: door, ..Way::default() }, None);
    swarm.train_together();
    home.forward(PORT, &desktop).unwrap();
    swarm.expect_address("desktop", door);
    swarm.train_together();
}

#[test]
fn peers_go_on_when_their_routers_forget_and_give_up_an_address_that_no_longer_works() {
    let Some(mut swarm) = Swarm::found() else { return };
    let mut homes = [Nat::PortPreserving, Nat::Symmetric, Nat::PortPreserving].map(|nat| swarm.home(nat));
    let [preserved, symmetric, forwarded] = homes.each_mut().map(|home| home.host().unwrap());
    homes[2].forward(PORT, &forwarded).unwrap();
    homes.iter().for_each(|home| home.forget_after(Duration::from_secs(2)).unwrap());
    swarm.join("port-preserving", &preserved, Way::default(), None);
    swarm.join("symmetric", &symmetric, Way::default(), None);
    swarm.join("forwarded", &forwarded, Way::default(), Some(at(&homes[2].outside)));
    swarm.train_together();
    for _ in 0..3 {
        homes[..2].iter().for_each(|home| home.reset().unwrap());
        swarm.train_together();
    }
    homes[2].reset().unwrap();
    swarm.expect_address("forwarded", None);
    swarm.train_together();
}

#[test]
fn peers_find_each_other_after_a_restart_when_all_that_the_invitation_names_are_gone() {
    let Some(mut swarm) = Swarm::found_to_go_on_alone() else { return };
    let (public, mut home) = (swarm.internet.host().unwrap(), swarm.home(Nat::Symmetric));
    let hidden = home.host().unwrap();
    let any_port = Way { port: 0, ..Way::default() };
    swarm.join("public", &public, any_port, Some((public.ip, 0).into()));
    swarm.join("hidden", &hidden, any_port, None);
    let before = swarm.train_together();
    ["founder", "hidden", "public"].into_iter().for_each(|name| swarm.leave(name));

    swarm.join("hidden", &hidden, any_port, None);
    swarm.join("public", &public, any_port, Some((public.ip, 0).into()));
    assert!(swarm.train_together() > before);
}

#[test]
fn peers_without_udp_train_by_tcp_and_the_others_by_quic() {
    let Some(mut swarm) = Swarm::found() else { return };
    let mut homes = [(); 3].map(|()| swarm.home(Nat::PortPreserving));
    let [office, forwarded, ordinary] = homes.each_mut().map(|home| home.host().unwrap());
    homes[0].outside.run("nft add rule inet router passing meta l4proto udp drop").unwrap();
    let only_tcp = format!("nft add rule inet router by_hand tcp dport {PORT} dnat ip to {}", forwarded.ip);
    homes[1].outside.run(&only_tcp).unwrap();
    homes[2].outside.run("nft add rule inet router passing meta l4proto udp counter").unwrap();
    swarm.join("office", &office, Way::default(), None);
    swarm.join("forwarded", &forwarded, Way::default(), Some(at(&homes[1].outside)));
    swarm.join("ordinary", &ordinary, Way::default(), None);
    swarm.train_together();
    let counters = homes[2].outside.run("nft list chain inet router passing").unwrap();
    let udp_bytes = counters.split_whitespace().skip_while(|word| *word != "bytes").nth(1).unwrap();
    assert!(udp_bytes.parse::<usize>().unwrap() > peer::PARAMETERS, "{counters}");
}
