//! Peers and routers that run miniupnpd.

use swarmstep_lab::netns::{Nat, Router};

use crate::swarm::{PORT, Swarm, Way, at};

const UPNP: Way = Way { upnp: true, port: PORT, also_knows: None, public_address: None };

#[test]
fn each_peer_in_a_house_has_a_port_opened_unless_forbidden_and_closes_it_on_leaving() {
    let Some(mut swarm) = Swarm::found() else { return };
    let mut home = swarm.home(Nat::Symmetric);
    home.serve_upnp(swarm.folder()).unwrap();
    let [first, second, forbidden] = [(); 3].map(|()| home.host().unwrap());
    swarm.join("forbidden", &forbidden, Way { upnp: false, ..UPNP }, None);
    swarm.help("first", &first, Some(at(&home.outside)));
    swarm.train_together();
    swarm.join("second", &second, UPNP, Some((home.outside.ip, PORT + 1).into()));
    swarm.train_together();
    assert_eq!(home.upnp_forwards().unwrap(), 2);
    swarm.leave("first");
    assert_eq!(home.upnp_forwards().unwrap(), 1);
    swarm.leave("second");
    assert_eq!(home.upnp_forwards().unwrap(), 0);
}

#[test]
fn a_port_that_the_router_grants_is_not_believed_if_no_call_comes_through_it() {
    let Some(mut swarm) = Swarm::found() else { return };
    let mut walled = swarm.home(Nat::PortPreserving);
    walled.outside.run("nft add rule inet router passing iif wan ct state new counter drop").unwrap();
    let mut carrier = Router::carrier(swarm.internet.host().unwrap(), Nat::PortPreserving).unwrap();
    let mut nested = Router::home(carrier.host().unwrap(), Nat::PortPreserving).unwrap();
    let [behind_wall, behind_two] = [&mut walled, &mut nested].map(|home| {
        home.serve_upnp(swarm.folder()).unwrap();
        home.host().unwrap()
    });
    swarm.join("walled", &behind_wall, UPNP, None);
    swarm.join("double", &behind_two, UPNP, None);
    swarm.train_until(|| !walled.outside.run("nft list chain inet router passing").unwrap().contains("packets 0"));
    swarm.train_together();
    assert_eq!((walled.upnp_forwards().unwrap(), nested.upnp_forwards().unwrap()), (1, 0));
}

#[test]
fn a_router_without_upnp_opens_a_port_by_pcp_unless_forbidden_and_closes_it_on_leaving() {
    let Some(mut swarm) = Swarm::found() else { return };
    let mut home = swarm.home(Nat::Symmetric);
    home.serve_pcp(swarm.folder()).unwrap();
    let [first, forbidden] = [(); 2].map(|()| home.host().unwrap());
    let requests =
        format!("nft 'add rule inet router own ip saddr {} udp dport {{ 1900, 5351 }} counter'", forbidden.ip);
    home.outside.run(&requests).unwrap();
    swarm.join("forbidden", &forbidden, Way { upnp: false, ..UPNP }, None);
    swarm.join("first", &first, UPNP, Some(at(&home.outside)));
    swarm.train_together();
    assert_eq!(home.upnp_forwards().unwrap(), 1);
    swarm.leave("first");
    assert_eq!(home.upnp_forwards().unwrap(), 0);
    assert!(home.outside.run("nft list chain inet router own").unwrap().contains("packets 0"));
}

#[test]
fn volunteers_are_found_dialable_though_a_proxy_hides_their_addresses_from_the_first_peer() {
    for behind_router in [false, true] {
        let Some(mut swarm) = Swarm::found() else { return };
        let proxy = "chain calls { type nat hook input priority 100; iif wan snat to 172.17.0.1; }";
        swarm.founder.run(&format!("nft 'table ip proxy {{ {proxy}; }}'")).unwrap();
        let mut home = swarm.home(Nat::PortPreserving);
        home.serve_upnp(swarm.folder()).unwrap();
        let host = if behind_router { home.host() } else { swarm.internet.host() }.unwrap();
        let address = at(if behind_router { &home.outside } else { &host });
        swarm.join("ada", &host, Way { upnp: behind_router, ..UPNP }, Some(address));
        swarm.train_together();
    }
}

#[test]
fn the_peer_that_invitations_name_comes_back_from_an_empty_disk_behind_its_router() {
    let Some(mut swarm) = Swarm::found_to_go_on_alone() else { return };
    let (mut home, mut other_home) = (swarm.home(Nat::PortPreserving), swarm.home(Nat::PortPreserving));
    home.serve_upnp(swarm.folder()).unwrap();
    let (host, other, place) = (home.host().unwrap(), other_home.host().unwrap(), at(&home.outside));
    swarm.join("ada", &host, UPNP, Some(place));
    swarm.train_together();
    swarm.named = Some(place);
    swarm.join("ben", &other, Way::default(), None);
    swarm.train_together();
    swarm.leave("ada");
    assert_eq!(home.upnp_forwards().unwrap(), 0);

    swarm.join("emptied", &host, UPNP, Some(place));
    swarm.train_together();
    swarm.leave("emptied");
    assert_eq!(home.upnp_forwards().unwrap(), 0);
}
