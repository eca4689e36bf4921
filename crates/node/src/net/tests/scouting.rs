//! Members who try to choose what an invitation names, or to keep its bearer out once it names them.

use futures::AsyncWriteExt;
use swarmstep_trust::MAX_ACQUAINTANCES;
use swarmstep_trust::door::Knock;
use tokio::net::{TcpListener, TcpStream};

use super::rig::invitation;
use super::*;
use crate::admission::{callers, errand};
use crate::net::reach::Reach;
use crate::{JoinError, join, scout, transport};

async fn host_of(name: &str, public_address: SocketAddr) -> Host {
    let settings = settings_of(Identity::generate(), "ours", name, VERSION);
    Host::with(Settings { public_address: Some(public_address), ..settings }).await
}

/// Returns once `to` would tell of `from`.
async fn connect(from: &Host, to: &mut Host) {
    from.send(to.contact(), 0, None);
    to.expect(from.id, 0).await;
    to.ask(Network::review_members).await;
}

/// What an invitation to `named` would name besides, if there were no hurry.
async fn chosen(named: SocketAddr, known: &[SocketAddr]) -> Vec<SocketAddr> {
    let mut found = Vec::new();
    scout::search(&invitation("ours", "eve").with_peers([named.into()]), known, &[], &mut found).await;
    scout::best(found).iter().map(|member| member.address).collect()
}

#[tokio::test]
async fn a_volunteer_whose_many_peers_answer_first_keeps_no_other_out_of_an_invitation() {
    let (mut named, ben, mut known) = (host_of("ada", any_port()).await, host_of("ben", any_port()).await, Vec::new());
    connect(&ben, &mut named).await;
    let mut crowd = Vec::new();
    for _ in 0..16 {
        let (mut seen, unseen) = (host_of("mal", any_port()).await, host_of("mal", any_port()).await);
        connect(&unseen, &mut seen).await;
        known.push(seen.address);
        crowd.extend([seen, unseen]);
    }
    let far = Relay::to(named.address, Path { delay: Duration::from_millis(200), ..FAST }).await;
    assert!(chosen(far.address, &known).await.contains(&ben.address));
}

#[tokio::test]
async fn a_members_relay_to_another_member_is_not_named_in_its_place() {
    let (mut named, ben) = (host_of("ada", any_port()).await, host_of("ben", any_port()).await);
    // A relay can make Ben seem to have run for longer, by asking him later.
    let relay = Relay::to(ben.address, Path { delay: Duration::from_millis(300), ..FAST }).await;
    let mal = host_of("mal", relay.address).await;
    connect(&ben, &mut named).await;
    connect(&mal, &mut named).await;
    assert_eq!(chosen(named.address, &[]).await, [ben.address]);
}

#[tokio::test]
async fn nor_is_its_relay_to_a_member_that_has_announced_no_address() {
    let mut named = host_of("ada", any_port()).await;
    let mut ben = Host::with(settings_of(Identity::generate(), "ours", "ben", VERSION)).await;
    ben.ask(|network| network.reach = Reach::declined()).await;
    let relay = Relay::to(ben.address, FAST).await;
    let mal = host_of("mal", relay.address).await;
    connect(&mal, &mut ben).await;
    connect(&mal, &mut named).await;
    assert!(!chosen(named.address, &[]).await.contains(&relay.address), "the relay is named");
}

/// A way to `target` that hangs up on so many calls first, and ends no later one unless it `closes`.
async fn way_to(target: SocketAddr, missed: usize, closes: bool) -> SocketAddr {
    let listener = TcpListener::bind(any_port()).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        for _ in 0..missed {
            drop(listener.accept().await);
        }
        while let Ok((mut near, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut far = TcpStream::connect(target).await.unwrap();
                let ((mut near_in, mut near_out), (mut far_in, mut far_out)) = (near.split(), far.split());
                tokio::select! {
                    _ = tokio::io::copy(&mut near_in, &mut far_out) => {}
                    _ = tokio::io::copy(&mut far_in, &mut near_out) => {}
                }
                if !closes {
                    std::future::pending::<()>().await;
                }
            });
        }
    });
    address
}

/// A newcomer's search, with one place besides that of an honest member who misses the first call.
async fn search_beside(hostile: SocketAddr) -> Result<(), JoinError> {
    let honest = Host::with(public()).await;
    let places = [hostile.into(), way_to(honest.address, 1, true).await.into()];
    join::fetch(transport::tcp(), &invitation("ours", "eve"), &places, Default::default(), Duration::from_secs(60))
        .await
        .map(drop)
}

#[tokio::test]
async fn a_named_member_that_never_finishes_the_charter_keeps_no_newcomer_out() {
    let mal = host_of("mal", any_port()).await;
    assert_eq!(search_beside(way_to(mal.address, 0, false).await).await, Ok(()));
}

#[tokio::test]
async fn a_named_member_that_claims_another_version_keeps_no_newcomer_out() {
    let mal = Host::with(settings_of(Identity::generate(), "ours", "mal", ONLY_NEWER)).await;
    assert_eq!(search_beside(mal.address).await, Ok(()));
}

#[tokio::test]
async fn nor_does_it_stop_a_peer_that_has_the_charter_and_has_yet_to_look_a_name_up_again() {
    let mal = Host::with(settings_of(Identity::generate(), "ours", "mal", ONLY_NEWER)).await;
    let (mut peer, honest) = (Host::new().await, Host::with(public()).await);
    peer.send(mal.contact(), 0, None);
    peer.until(|network| network.admission.only_other_version().is_some()).await;
    let name = format!("localhost:{}", honest.address.port()).parse().unwrap();
    peer.order(|network| network.look_for(vec![name]));
    let next = peer.first(|event| matches!(event, Met(_) | NetEvent::Barred(_)).then_some(event)).await;
    assert!(matches!(next, Met(_)), "{next:?}");
}

#[tokio::test]
async fn a_volunteer_with_the_oldest_connections_to_the_named_peer_keeps_no_other_out_of_an_invitation() {
    let (mut named, mut crowd) = (host_of("ada", any_port()).await, Vec::new());
    for _ in 0..16 {
        crowd.push(host_of("mal", any_port()).await);
        connect(crowd.last().unwrap(), &mut named).await;
    }
    let ben = host_of("ben", any_port()).await;
    connect(&ben, &mut named).await;
    assert!(chosen(named.address, &[]).await.contains(&ben.address), "Ben is hidden");
}

#[tokio::test]
async fn a_volunteer_who_makes_the_named_peer_forget_its_passes_keeps_no_other_out_of_its_directory() {
    let (mut named, mut crowd) = (host_of("ada", any_port()).await, Vec::new());
    for name in ["mal"; 16].into_iter().chain(["ben"]) {
        crowd.push(host_of(name, any_port()).await);
        connect(crowd.last().unwrap(), &mut named).await;
    }
    let (admission, mal) = (named.ask(|network| network.admission.clone()).await, invitation("ours", "mal"));
    let flood = move || {
        for identity in std::iter::repeat_with(Identity::generate).take(MAX_ACQUAINTANCES) {
            admission.volunteer_of(&identity.key());
            admission.hear_of(mal.pass(identity.key(), &identity));
        }
    };
    tokio::task::spawn_blocking(flood).await.unwrap();
    named.ask(Network::review_members).await;
    // The crowd's peers are honest, and would tell of Ben if they had met him by now.
    let mut tcp = transport::tcp();
    let (dialling, eve) = (errand::dial(&mut tcp, named.address), invitation("ours", "eve"));
    let (_, directory) = errand::fetch_directory(dialling, VERSION, &eve).await.unwrap();
    assert!(directory.addresses.contains(&crowd[16].address), "Ben is hidden");
}

#[tokio::test]
async fn a_named_member_does_not_end_the_search_while_a_host_name_cannot_be_looked_up() {
    let mal = Host::with(settings_of(Identity::generate(), "ours", "mal", ONLY_NEWER)).await;
    // No label may be this long, so no server is asked.
    let places = [mal.address.into(), format!("{}.invalid:1", "a".repeat(64)).parse().unwrap()];
    let (began, patience) = (tokio::time::Instant::now(), Duration::from_secs(2));
    join::fetch(transport::tcp(), &invitation("ours", "eve"), &places, Default::default(), patience).await.unwrap_err();
    assert!(began.elapsed() >= patience, "the name was not given its time");
}

/// Whether an emptied peer gets the charter from a member who makes so many `calls`, while the `stallers` send nothing.
#[cfg(target_os = "linux")]
async fn gets_the_charter_beside(stallers: u8, calls: usize) -> bool {
    // No other test listens on these hosts, so the port stays free.
    let listen =
        std::net::TcpListener::bind((std::net::Ipv4Addr::new(127, 0, 6, stallers), 0)).unwrap().local_addr().unwrap();
    let (own, honest) = (invitation("ours", "eve"), Host::with(public()).await);
    let call = async {
        let (mut tcp, mut held) = (transport::tcp(), Vec::new());
        for staller in 0..stallers {
            let identity = Identity::generate();
            let knock = Knock::Enter(invitation("ours", &format!("mal{staller}")).pass(identity.key(), &identity));
            let dialling = errand::dial(&mut tcp, listen);
            held.push(errand::knock(dialling, &identity, VERSION, knock).await.unwrap());
        }
        for _ in 0..calls {
            honest.greet(listen);
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    };
    tokio::select! {
        biased;
        _ = callers::await_charter(transport::tcp(), listen, VERSION, &own) => true,
        () = call => false,
    }
}

#[tokio::test]
#[cfg(target_os = "linux")] // Elsewhere loopback may have only one address.
async fn four_members_that_call_and_send_nothing_do_not_keep_the_charter_from_an_emptied_peer() {
    assert!(gets_the_charter_beside(3, 25).await, "three leave a place free");
    assert!(gets_the_charter_beside(4, 5).await, "they hold every place for a charter");
}

#[tokio::test]
#[cfg(target_os = "linux")] // Elsewhere loopback may have only one address.
async fn members_that_stall_in_long_charters_do_not_keep_out_one_that_is_long_too() {
    // More than the sockets hold, so that most of it has been read when a write ends.
    const LONG_BYTES: usize = 24 << 20;
    let listen = std::net::TcpListener::bind("127.0.6.5:0").unwrap().local_addr().unwrap();
    let (own, honest) = (invitation("ours", "eve"), Host::with(public()).await);
    let call = async {
        let (mut tcp, mut streams) = (transport::tcp(), Vec::new());
        for name in ["mal0", "mal1", "mal2", "mal3", "ada"] {
            let identity = Identity::generate();
            let knock = Knock::Enter(invitation("ours", name).pass(identity.key(), &identity));
            let (.., mut stream) =
                errand::knock(errand::dial(&mut tcp, listen), &identity, VERSION, knock).await.unwrap();
            assert!(stream.write_all(&vec![0; LONG_BYTES]).await.is_ok(), "{name} was hung up on");
            streams.push(stream);
        }
        let admission = honest.ask(|network| network.admission.clone()).await;
        callers::bring_charter(admission, streams.pop().unwrap()).await.unwrap();
        tokio::time::sleep(Duration::from_secs(30)).await;
    };
    tokio::select! {
        biased;
        _ = callers::await_charter(transport::tcp(), listen, VERSION, &own) => {}
        () = call => panic!("the charter was not taken"),
    }
}
