//! What the network believes of an open run's strangers, and what it lets them take.

use super::rig::OPEN_RUN;
use super::*;
use crate::net::frame::{Signal, Whereabouts};
use crate::tuning::MAX_LINKS_PER_STRANGER;

/// It makes no lookup and asks for no call back.
async fn quiet(name: &str) -> Host {
    let settings = settings_of(Identity::generate(), OPEN_RUN, name, VERSION);
    Host::with(Settings { public_address: Some(any_port()), routing_wait_seconds: u32::MAX, ..settings }).await
}

async fn caller(name: &str, peer: &mut Host) -> Host {
    let caller = quiet(name).await;
    caller.send(peer.contact(), 0, None);
    peer.expect(caller.id, 0).await;
    caller
}

#[tokio::test]
async fn a_stranger_has_few_connections() {
    let (mut peer, mut machines) = (quiet("ada").await, Vec::new());
    for name in ["stranger"; MAX_LINKS_PER_STRANGER].into_iter().chain(["ben"; MAX_LINKS_PER_STRANGER + 1]) {
        machines.push(caller(name, &mut peer).await);
    }
    let mut one_more = quiet("stranger").await;
    one_more.send(peer.contact(), 0, None);
    assert_eq!(one_more.news().await, Lost(peer.id));
    caller("stranger-2", &mut peer).await;
}

#[tokio::test]
async fn a_stranger_cannot_talk_a_peer_out_of_its_address_while_a_trusted_one_is_there() {
    let mut peer = Host::with(settings_of(Identity::generate(), OPEN_RUN, "ada", VERSION)).await;
    let _ben = caller("ben", &mut peer).await;
    peer.until(|network| network.announced.is_some()).await;
    let stranger = caller("stranger", &mut peer).await;
    let (address, to) = (peer.address, peer.without_address());
    let key = stranger.id.key;
    peer.ask(move |network| {
        let (&id, link) = network.sessions.links.iter().find(|(_, link)| link.key == key).unwrap();
        let hello = frame::Hello { seen: ([192, 0, 2, 1], 9).into(), ..link.hello.unwrap() };
        network.on_hello(id, hello);
    })
    .await;
    stranger.order(move |network| {
        for link in Vec::from_iter(network.sessions.links.keys().copied()) {
            (0..10).for_each(|_| network.sessions.signal(link, Signal::Whereabouts(Whereabouts::CallBackFailed)));
        }
    });
    stranger.send(to, 1, None);
    peer.expect(stranger.id, 1).await;
    assert_eq!(peer.ask(|network| network.announced).await, Some(address));
}

#[tokio::test]
async fn a_strangers_evaluation_is_not_kept() {
    for (name, kept) in [("stranger", 0), ("ben", 1)] {
        let mut peer = quiet("ada").await;
        let (host, to) = (caller(name, &mut peer).await, peer.without_address());
        host.until(|network| network.greeted_links().next().is_some()).await;
        host.order(|network| {
            network.admission.evaluations.report(evaluations::Evaluation { rank: Default::default(), loss: 1.0 });
            network.spread_last_evaluations();
        });
        host.send(to, 1, None);
        peer.expect(host.id, 1).await;
        assert_eq!(peer.ask(|network| network.admission.evaluations.newest().len()).await, kept);
    }
}
