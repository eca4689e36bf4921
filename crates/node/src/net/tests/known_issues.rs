//! Bugs that are still open. Each test fails in its last assertion, and its file in `journal/bugs` says why.

use tokio::time::timeout;

use super::*;

#[tokio::test]
#[should_panic(expected = "known issue LATE 2")]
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
    assert!(has_met, "known issue LATE 2: in two minutes it has not greeted the peer that the name leads to");
}

#[tokio::test]
#[should_panic(expected = "known issue LATE 10")]
async fn a_second_copy_of_a_folder_does_not_unseat_the_one_that_is_running() {
    let settings = public();
    let copied =
        Settings { public_address: Some(any_port()), ..settings_of(settings.identity.clone(), "ours", "ada", VERSION) };
    let (first, copy, mut other) = (Host::with(settings).await, Host::with(copied).await, Host::with(public()).await);
    first.send(other.contact(), 0, None);
    other.expect(first.id, 0).await;
    copy.send(other.contact(), 1, None);
    let news = timeout(Duration::from_secs(60), other.news()).await;
    assert!(news != Ok(Lost(first.id)), "known issue LATE 10: a live peer is dropped for its copy");
}
