//! The network's promises, on loopback.

mod admission;
mod allowance;
mod copies;
mod costs;
mod crowding;
mod moves;
mod quic;
mod quic_panics;
pub(super) mod rig;
mod scouting;
mod strangers;

use std::time::Duration;

use libp2p::kad::KBucketKey;
use swarmstep_tensor::Chunk;

use self::rig::{CHUNK_VALUES, FAST, Host, Path, Relay, any_port, full_chunk, settings, settings_of};
use super::NetEvent::{Found, Heard, Lost, Met, Received};
use super::*;
use crate::tuning::IDLE_SECONDS;

/// What a peer says that speaks the next version, and no older one.
const ONLY_NEWER: u32 = swarmstep_protocol::VERSION + 1;

/// Two hosts with a session, whose connection runs through a relay.
async fn relayed(near: Settings) -> (Host, Host, Relay) {
    let (a, mut b) = (Host::with(near).await, Host::with(public()).await);
    let relay = Relay::to(b.address, FAST).await;
    a.send(b.via(relay.address), 0, None);
    b.expect(a.id, 0).await;
    (a, b, relay)
}

/// A host that asks for no call back, so that a test's connections are the only ones.
fn public() -> Settings {
    Settings { public_address: Some(any_port()), ..settings() }
}

/// An address that accepts connections and never says a word.
fn mute() -> (std::net::TcpListener, SocketAddr) {
    let listener = std::net::TcpListener::bind(any_port()).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

#[tokio::test]
async fn a_chunk_arrives_whole_is_counted_and_can_be_answered_without_an_address() {
    let sender = settings();
    let counters = sender.counters.clone();
    let (mut a, mut b) = (Host::with(sender).await, Host::new().await);
    a.send(b.contact(), 7, Some(full_chunk()));
    assert_eq!(b.news().await, Received { from: a.id, body: vec![7, 0, 0, 0], chunk: Some(full_chunk().into()) });
    assert_eq!(counters.sent_bytes(Traffic::Gradient), 9 + 4 + 4 * CHUNK_VALUES as u64);
    b.send(a.without_address(), 8, None);
    a.expect(b.id, 8).await;
}

#[tokio::test]
async fn peers_that_dial_each_other_at_once_lose_nothing_and_keep_the_order() {
    for _ in 0..10 {
        let (mut a, mut b) = (Host::new().await, Host::new().await);
        let a_id = a.id;
        for number in 0..200 {
            let chunk = (number % 20 == 0).then(full_chunk);
            a.send(b.contact(), number, chunk.clone());
            b.send(a.contact(), number, chunk);
        }
        for (sender, receiver) in [(b.id, &mut a), (a_id, &mut b)] {
            let mut awaited: Vec<u32> = (0..200).collect();
            while !awaited.is_empty() {
                let Received { from, body, .. } = receiver.news().await else { panic!("the session ended") };
                let place = awaited.iter().position(|number| body == number.to_le_bytes()).unwrap();
                let has_chunk = |number: &u32| number.is_multiple_of(20);
                let may_overtake = !has_chunk(&awaited.remove(place)) && awaited[..place].iter().all(has_chunk);
                assert!(from == sender && (place == 0 || may_overtake));
            }
        }
    }
}

#[tokio::test]
async fn a_message_overtakes_chunks_and_a_chunk_overtakes_no_message() {
    for datagrams in [Some(crate::transport::udp()), None] {
        let (a, mut b) = (Host::with(Settings { datagrams, ..public() }).await, Host::with(public()).await);
        let (to, chunk) = (b.contact(), Coded::from(full_chunk()));
        a.order(move |network| {
            network.send(to, vec![0; 16 * CHUNK_VALUES], None, Traffic::Control, Lane::Prompt);
            (0..400).for_each(|_| network.send(to, vec![1], Some(chunk.clone()), Traffic::Gradient, Lane::Bulk));
            network.send(to, vec![2], None, Traffic::Control, Lane::Prompt);
        });
        let mut kinds = Vec::new();
        while let Received { body, .. } = b.news().await
            && body != [2]
        {
            kinds.push(body[0]);
        }
        assert!(kinds[0] == 0 && kinds.len() < 200, "{kinds:?}");
    }
}

#[tokio::test]
async fn a_message_that_cannot_be_sent_raises_lost() {
    let (mut a, b, stranger) = (Host::new().await, Host::new().await, Host::new().await);
    let (_listener, silent) = mute();
    let another_life = Contact { id: PeerId { incarnation: !b.id.incarnation, ..b.id }, ..b.contact() };
    let refusing = mute().1;
    for to in
        [b.without_address(), b.via(refusing), b.via(silent), b.via(stranger.address), b.via(a.address), another_life]
    {
        a.send(to, 0, None);
        assert_eq!(a.news().await, Lost(to.id));
    }
}

#[tokio::test]
async fn a_greeting_is_answered_each_time_but_not_by_oneself_or_by_another_run() {
    let (mut a, b) = (Host::new().await, Host::new().await);
    let foreign = Host::with(settings_of(Identity::generate(), "theirs", "ada", VERSION)).await;
    let mirror = Relay::to(a.address, FAST).await;
    for address in [a.address, mirror.address, foreign.address] {
        a.greet(address);
    }
    a.until(|network| network.dials.is_empty()).await;
    for _ in 0..3 {
        a.greet(b.address);
        assert_eq!(a.news().await, Met(b.contact()));
    }
}

#[tokio::test]
async fn a_leaving_peers_last_messages_arrive_before_it_is_lost() {
    let (a, mut b, _relay) = relayed(settings()).await;
    let leaver = a.id;
    (1..5).for_each(|number| a.send(b.contact(), number, Some(full_chunk())));
    a.leave().await;
    for number in 1..5 {
        b.expect(leaver, number).await;
    }
    assert_eq!(b.news().await, Lost(leaver));
}

#[tokio::test]
async fn a_restarted_peer_replaces_its_stale_connection() {
    let first_life = public();
    let identity = first_life.identity.clone();
    let (old, mut b, relay) = relayed(first_life).await;
    relay.cut();
    let mut new = Host::with(settings_of(identity, "ours", "ada", VERSION)).await;
    new.send(b.contact(), 1, None);
    assert_eq!(b.news().await, Lost(old.id));
    b.expect(new.id, 1).await;
    b.send(new.without_address(), 2, None);
    new.expect(b.id, 2).await;
}

#[tokio::test]
async fn after_a_hangup_that_the_other_side_never_saw_both_use_the_new_connection() {
    let (mut a, mut b, relay) = relayed(public()).await;
    relay.cut();
    let silent = b.id;
    a.order(move |network| network.hang_up(silent));
    assert_eq!(a.news().await, Lost(b.id));
    a.send(b.contact(), 1, None);
    assert_eq!(b.news().await, Lost(a.id));
    b.expect(a.id, 1).await;
    b.send(a.without_address(), 2, None);
    a.expect(b.id, 2).await;
}

#[tokio::test]
async fn a_queue_that_overflows_loses_the_peer() {
    let (mut a, b, relay) = relayed(Settings { max_queued_bytes: 4 << 20, ..public() }).await;
    relay.cut();
    (0..17).for_each(|number| a.send(b.without_address(), number, Some(full_chunk())));
    assert_eq!(a.news().await, Lost(b.id));
}

#[tokio::test]
async fn an_oversized_chunk_ends_the_session() {
    let (mut a, mut b, _relay) = relayed(settings()).await;
    a.send(b.contact(), 1, Some(Chunk::from_values(vec![0.0; CHUNK_VALUES + 1])));
    assert_eq!(b.news().await, Lost(a.id));
    assert_eq!(a.news().await, Lost(b.id));
}

#[tokio::test]
async fn a_slow_chunk_is_heard_before_it_is_whole() {
    let (a, mut b) = (Host::new().await, Host::new().await);
    let relay = Relay::to(b.address, Path { bits_per_second: 1e6, ..FAST }).await;
    a.send(b.via(relay.address), 0, Some(full_chunk()));
    assert_eq!(b.first(|event| matches!(event, Heard(_) | Received { .. }).then_some(event)).await, Heard(a.id));
}

#[tokio::test]
async fn an_idle_session_ends_on_both_sides() {
    let (mut a, mut b, _relay) = relayed(settings()).await;
    a.order(|network| (0..=IDLE_SECONDS).for_each(|_| network.sessions.pass_second()));
    assert_eq!(a.news().await, Lost(b.id));
    assert_eq!(b.news().await, Lost(a.id));
}

#[tokio::test]
async fn spare_connections_close_unannounced_and_the_session_stays() {
    let (mut a, mut b) = (Host::new().await, Host::new().await);
    a.greet(b.address);
    assert_eq!(a.news().await, Met(b.contact()));
    // The call back is a second connection.
    a.reachable().await;
    a.until(|network| network.sessions.links.len() == 1).await;
    b.send(a.without_address(), 0, None);
    a.expect(b.id, 0).await;
    a.send(b.without_address(), 1, None);
    b.expect(a.id, 1).await;
}

#[tokio::test]
async fn a_peer_finds_out_that_it_can_be_dialled_and_again_after_a_move() {
    let (mut a, mut b) = (Host::new().await, Host::new().await);
    a.greet(b.address);
    assert_eq!(b.reachable().await, Some(b.address));
    assert_eq!(a.reachable().await, Some(a.address));
    a.until(|network| network.sessions.links.values().any(|link| link.hello.is_some_and(|it| it.address.is_some())))
        .await;
    a.order(|network| {
        network.swarm.remove_listener(network.listener.unwrap());
        network.listen(any_port()).unwrap();
        network.begin_afresh();
    });
    assert_eq!(a.reachable().await, None);
    let found = a.reachable().await;
    assert_eq!(found, Some(a.ask(|network| network.listen_address()).await));
    assert_ne!(found, Some(a.address));
}

#[tokio::test]
async fn a_caller_that_has_yet_to_be_called_back_says_where_it_may_be_listening() {
    let (a, mut b) = (Host::new().await, Host::new().await);
    a.greet(b.address);
    let untested = b.first(|event| matches!(event, NetEvent::Untested(..)).then_some(event)).await;
    assert_eq!(untested, NetEvent::Untested(a.id, a.address));
}

#[tokio::test]
async fn a_peer_that_cannot_be_called_back_never_claims_an_address() {
    let (mut a, b) = (Host::new().await, Host::new().await);
    // As behind a NAT, its port as seen from outside leads to somebody else.
    let neighbour = Host::new().await;
    let port = neighbour.address.port();
    a.order(move |network| network.listen_address.set_port(port));
    a.greet(b.address);
    assert_eq!(a.news().await, Met(b.contact()));
    neighbour.until(|network| network.announced.is_some()).await;
    b.until(|network| network.dials.is_empty()).await;
    b.send(a.without_address(), 0, None);
    a.expect(b.id, 0).await;
    assert_eq!(a.ask(|network| (network.announced, network.reach.is_untested())).await, (None, false));
}

#[tokio::test]
async fn a_lookup_finds_the_closest_peer_among_strangers() {
    let first = Host::with(public()).await;
    let mut hosts = Vec::new();
    for _ in 0..24 {
        let mut host = Host::new().await;
        host.greet(first.address);
        host.reachable().await;
        host.until(|network| network.swarm.behaviour().kademlia.iter_queries().count() == 0).await;
        hosts.push(host);
    }
    let mut seeker = Host::new().await;
    seeker.greet(first.address);
    seeker.news().await;
    for key in (0..5).map(|index| Hash::of(&[index])) {
        let mut distances = Vec::new();
        for host in &hosts {
            let peer = host.ask(|network| *network.swarm.local_peer_id()).await;
            distances.push((KBucketKey::new(key.0.to_vec()).distance(&KBucketKey::from(peer)), host.address));
        }
        let closest = distances.into_iter().min().unwrap().1;
        seeker.order(move |network| network.look_up(key));
        seeker.first(|event| matches!(event, Found(found) if found.contains(&closest)).then_some(())).await;
    }
}

/// Word from the receiver would wait in its router's queue, and in the sender's.
#[tokio::test]
async fn chunks_flow_without_a_word_from_their_receiver() {
    let (a, mut b, relay) = relayed(public()).await;
    relay.cut_replies();
    (1..20).for_each(|number| a.send(b.without_address(), number, Some(full_chunk())));
    for number in 1..20 {
        b.expect(a.id, number).await;
    }
}

/// A multiplexer that stopped reading while it could not write would stall here.
#[tokio::test]
async fn a_path_that_is_full_in_both_directions_keeps_moving() {
    let (mut a, mut b) = (Host::with(public()).await, Host::with(public()).await);
    let relay = Relay::to(b.address, Path { delay: Duration::from_millis(150), bits_per_second: 100e6 }).await;
    a.send(b.via(relay.address), 0, None);
    b.expect(a.id, 0).await;
    let chunk = full_chunk();
    for number in 0..700 {
        a.send(b.without_address(), number, Some(chunk.clone()));
        b.send(a.without_address(), number, Some(chunk.clone()));
    }
    for number in 0..700 {
        a.expect(b.id, number).await;
        b.expect(a.id, number).await;
    }
}
