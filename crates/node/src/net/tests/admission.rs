//! Strangers, thieves and expelled volunteers who run whatever code they like, against honest hosts.

use futures::{AsyncReadExt, AsyncWriteExt};
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::Boxed;
use libp2p::core::upgrade::Version;
use libp2p::{Transport, kad, noise};
use swarmstep_trust::Revocation;
use swarmstep_trust::door::{Answer, Knock};

use super::rig::{invitation, organiser};
use super::*;
use crate::admission::{Doorway, errand};
use crate::net::NetEvent::Barred;
use crate::net::frame::Signal;
use crate::{Config, JoinError, Node, StartError, transport};

fn member(name: &str) -> Settings {
    Settings { public_address: Some(any_port()), ..settings_of(Identity::generate(), "ours", name, VERSION) }
}

fn revocation(run: &str, name: &str) -> Revocation {
    organiser(run).revoke(invitation("ours", name).volunteer().key)
}

async fn barred(host: &mut Host) -> JoinError {
    host.first(|event| if let Barred(error) = event { Some(error) } else { None }).await
}

/// Neither can get a message to the other, whoever dials.
async fn assert_shut_out(honest: &mut Host, hostile: &mut Host) {
    hostile.send(honest.contact(), 1, None);
    assert_eq!(hostile.news().await, Lost(honest.id));
    honest.send(hostile.contact(), 2, None);
    assert_eq!(honest.news().await, Lost(hostile.id));
    let witness = Host::with(member("witness")).await;
    witness.send(honest.contact(), 3, None);
    honest.expect(witness.id, 3).await;
}

#[test]
fn a_revoked_invitation_proves_no_right_to_vote() {
    use swarmstep_protocol::Passes;
    let (ada, mal) = (member("ada").admission, member("mal"));
    let proof = || ada.invitation(&mal.identity.key(), &mal.admission.own());
    let invitation = proof().unwrap();
    assert!(!ada.knows_revoked(invitation));
    ada.revoke(revocation("ours", "mal")).unwrap();
    assert!(proof().is_none() && ada.knows_revoked(invitation));
}

#[test]
fn a_pass_opens_a_detour_only_for_its_own_peer_and_until_it_is_revoked() {
    use swarmstep_protocol::Passes;
    let (ada, mal) = (member("ada").admission, member("mal"));
    let stranger = Identity::generate();
    let foreign = postcard::to_stdvec(&invitation("theirs", "eve").pass(stranger.key(), &stranger)).unwrap();
    assert_eq!([foreign, mal.admission.own(), Vec::new()].map(|pass| ada.member(&stranger.key(), &pass)), [None; 3]);
    let proof = || ada.member(&mal.identity.key(), &mal.admission.own());
    assert!(proof().is_some());
    ada.revoke(revocation("ours", "mal")).unwrap();
    assert!(proof().is_none());
}

#[tokio::test]
async fn a_stranger_gets_a_refusal_and_not_one_byte_more() {
    let (host, stranger) = (Host::with(member("ada")).await, Identity::generate());
    let foreign = invitation("theirs", "eve").pass(stranger.key(), &stranger);
    let owner = Identity::generate();
    let overheard = invitation("ours", "ben").pass(owner.key(), &owner);
    let knocks = [foreign, overheard].into_iter().flat_map(|pass| [Knock::Enter(pass.clone()), Knock::Charter(pass)]);
    for knock in knocks.chain([Knock::Deliver(revocation("theirs", "ada"))]) {
        let dialling = errand::dial(&mut transport::tcp(), host.address);
        let (_, _, answer, mut stream) = errand::knock(dialling, &stranger, VERSION, knock).await.unwrap();
        // What a peer that had been let in would say next.
        stream.write_all(b"\x13/multistream/1.0.0\n\x0d/mplex/6.7.0\n").await.unwrap();
        stream.close().await.unwrap();
        let mut more = Vec::new();
        let _ = stream.read_to_end(&mut more).await;
        assert_eq!((answer, more), (Answer::NotInvited, Vec::new()));
    }
    assert!(host.ask(|network| network.sessions.links.is_empty() && !network.admission.is_revoked()).await);
}

#[tokio::test]
async fn a_thief_who_knows_the_charter_and_shows_a_members_pass_is_shut_out_in_both_directions() {
    let mut honest = Host::with(member("ada")).await;
    let mut thief =
        Host::with(Settings { identity: Identity::generate(), public_address: None, ..member("ben") }).await;
    thief.greet(honest.address);
    assert_shut_out(&mut honest, &mut thief).await;
    let name = thief.ask(|network| *network.swarm.local_peer_id()).await;
    let routes = move |network: &mut Network| {
        let bucket = network.swarm.behaviour_mut().kademlia.kbucket(name).unwrap();
        bucket.iter().any(|entry| *entry.node.key.preimage() == name)
    };
    assert!(!honest.ask(routes).await);
    assert_eq!(thief.ask(|network| network.announced).await, None, "it was called back, or read a hello");
}

/// How many of `host`'s answers a plain Kademlia client gets.
async fn kademlia_answers(host: &Host, identity: &Identity, transport: Boxed<(libp2p::PeerId, StreamMuxerBox)>) -> u32 {
    let local = identity.keypair().public().to_peer_id();
    let mut kademlia = routing::kademlia(local, organiser("ours").charter().run().id);
    kademlia.add_address(&host.ask(|network| *network.swarm.local_peer_id()).await, multiaddr(host.address));
    let query = kademlia.get_closest_peers(vec![0; 32]);
    let mut swarm = Swarm::new(transport, kademlia, local, libp2p::swarm::Config::with_tokio_executor());
    loop {
        if let SwarmEvent::Behaviour(kad::Event::OutboundQueryProgressed { id, stats, .. }) =
            swarm.select_next_some().await
            && id == query
        {
            return stats.num_successes();
        }
    }
}

#[tokio::test]
async fn kademlia_answers_a_member_and_not_a_stranger_who_knows_its_name() {
    let (host, Settings { identity, admission, .. }) = (Host::with(member("ada")).await, member("ben"));
    let raw = || transport::tcp().upgrade(Version::V1Lazy);
    let stock = raw().authenticate(noise::Config::new(&identity.keypair()).unwrap());
    assert_eq!(kademlia_answers(&host, &identity, stock.multiplex(muxer::config()).boxed()).await, 0);
    let knocking = raw().authenticate(Doorway::new(&identity, admission));
    assert_eq!(kademlia_answers(&host, &identity, knocking.multiplex(muxer::config()).boxed()).await, 1);
}

#[tokio::test]
async fn a_revoked_volunteer_who_will_not_leave_is_cut_off_and_a_new_key_does_not_help() {
    let (mut honest, mut eve) = (Host::with(member("ada")).await, Host::with(member("eve")).await);
    eve.send(honest.contact(), 0, None);
    honest.expect(eve.id, 0).await;
    honest.order(|network| network.admission.revoke(revocation("ours", "eve")).unwrap());
    assert_eq!(honest.news().await, Lost(eve.id));
    assert_eq!(barred(&mut eve).await, JoinError::Revoked("eve".parse().unwrap()));
    // Her host does not leave, so it is the honest one that closes the connection.
    let key = eve.id.key;
    honest.until(move |network| network.admission.outstaying().iter().all(|(peer, _)| *peer != key)).await;
    assert_shut_out(&mut honest, &mut Host::with(member("eve")).await).await;
}

#[tokio::test]
async fn a_revocation_crosses_open_connections_and_reaches_those_who_come_later() {
    let mut hosts: Vec<Host> = Vec::new();
    for number in 0..4 {
        let mut host = Host::with(member("ada")).await;
        if let Some(last) = hosts.last() {
            host.greet(last.address);
            assert!(matches!(host.news().await, Met(_)), "host {number}");
        }
        hosts.push(host);
    }
    let knows = |network: &mut Network| network.admission.gate(|gate| gate.revocations().len() == 1);
    hosts[0].order(|network| network.admission.revoke(revocation("ours", "eve")).unwrap());
    hosts[3].until(knows).await;
    let (dialler, dialled) = (Host::with(member("ben")).await, Host::with(member("ben")).await);
    dialler.greet(hosts[3].address);
    dialler.until(knows).await;
    dialler.greet(dialled.address);
    dialled.until(knows).await;
}

#[tokio::test]
async fn a_member_who_forges_a_revocation_loses_its_connection_and_expels_nobody() {
    let (mut honest, forger) = (Host::with(member("ada")).await, Host::with(member("eve")).await);
    forger.send(honest.contact(), 0, None);
    honest.expect(forger.id, 0).await;
    forger.order(|network| {
        for link in network.sessions.links.keys().copied().collect::<Vec<_>>() {
            network.sessions.signal(link, Signal::Revocation(revocation("theirs", "ada")));
        }
    });
    assert_eq!(honest.news().await, Lost(forger.id));
    assert!(!honest.ask(|network| network.admission.is_revoked()).await);
}

#[tokio::test]
async fn a_peer_learns_whose_peer_it_was_that_left_before_it_came() {
    let (mut informant, gone) = (Host::with(member("ada")).await, Host::with(member("ben")).await);
    gone.send(informant.contact(), 0, None);
    informant.expect(gone.id, 0).await;
    let key = gone.id.key;
    gone.leave().await;
    let curious = Host::with(member("cleo")).await;
    curious.greet(informant.address);
    curious
        .until(move |network| network.admission.volunteer_of(&key).is_some_and(|it| it.name.as_str() == "ben"))
        .await;
}

#[tokio::test]
async fn another_version_is_named_to_a_newcomer_and_to_a_peer_that_has_the_run() {
    let mut newer = Host::with(settings_of(Identity::generate(), "ours", "ada", ONLY_NEWER)).await;
    let told = JoinError::Version { ours: swarmstep_protocol::VERSION, theirs: ONLY_NEWER };
    let home = tempfile::tempdir().unwrap();
    let mut newcomer = Config::new(home.path(), invitation("ours", "ben").with_peers([newer.address.into()]));
    let fetched = tokio::task::spawn_blocking(move || Node::charter(&mut newcomer)).await.unwrap();
    assert!(matches!(fetched, Err(StartError::Join(error)) if error == told));

    let mut older = Host::with(member("ben")).await;
    older.send(newer.contact(), 0, None);
    assert_eq!(barred(&mut older).await, told);
    // Merely being dialled by another version stops nobody.
    assert_eq!(newer.ask(|network| network.admission.only_other_version()).await, None);
    newer.send(older.contact(), 0, None);
    assert_eq!(newer.news().await, Lost(older.id));
}

#[tokio::test]
async fn a_strangers_claim_of_another_version_stops_nobody() {
    let stranger = Host::with(settings_of(Identity::generate(), "theirs", "eve", ONLY_NEWER)).await;
    let mut alone = Host::with(member("ada")).await;
    alone.send(stranger.contact(), 0, None);
    assert_eq!(alone.news().await, Lost(stranger.id));
    assert_eq!(alone.ask(|network| network.admission.only_other_version()).await, None);
}

#[tokio::test]
async fn a_peer_that_is_alone_looks_up_the_invitations_names_again() {
    let (mut alone, other) = (Host::with(member("ada")).await, Host::with(member("ben")).await);
    let place = format!("localhost:{}", other.address.port()).parse().unwrap();
    alone.order(move |network| network.look_for(vec![place]));
    assert_eq!(alone.news().await, Met(other.contact()));
}

#[tokio::test]
async fn a_peer_that_has_company_looks_up_its_invitations_name_again() {
    let (mut peer, mut company, named) = (Host::with(public()).await, Host::with(public()).await, Host::new().await);
    peer.send(company.contact(), 0, None);
    company.expect(peer.id, 0).await;
    peer.until(|network| !network.sessions.is_empty()).await;
    let name = format!("localhost:{}", named.address.port()).parse().unwrap();
    peer.order(|network| network.look_for(vec![name]));
    let mut has_met = false;
    // Each turn stands for a second.
    for _ in 0..120 {
        peer.order(Network::review_members);
        let met = peer.first(|event| (event == Met(named.contact())).then_some(()));
        has_met |= timeout(Duration::from_millis(20), met).await.is_ok();
    }
    assert!(has_met, "in two minutes it has not greeted the peer that the name leads to");
}
