//! Two lives of one key at a time.

use swarmstep_protocol::Signer;

use super::*;
use crate::JoinError;
use crate::net::frame::Signal;

/// Two hosts with one key. The first has been running for longer.
async fn original_and_copy() -> (Host, Host) {
    let settings = public();
    let (identity, clock) = (settings.identity.clone(), settings.clock);
    let original = Host::with(settings).await;
    original.until(move |_| clock.now().0 > Duration::from_secs(1)).await;
    let copied = Settings { public_address: Some(any_port()), ..settings_of(identity, "ours", "ada", VERSION) };
    (original, Host::with(copied).await)
}

/// Sends again whenever it is hung up on, as a peer would: a proof that comes late no longer shows who is older.
async fn send_until_barred(host: &mut Host, to: Contact) -> JoinError {
    for _ in 0..10 {
        host.send(to, 1, None);
        let ended = host.first(|event| matches!(event, Lost(_) | NetEvent::Barred(_)).then_some(event)).await;
        if let NetEvent::Barred(error) = ended {
            return error;
        }
    }
    panic!("it was never barred")
}

#[tokio::test]
async fn a_second_copy_of_a_folder_does_not_unseat_the_one_that_is_running() {
    let ((first, mut copy), mut other) = (original_and_copy().await, Host::with(public()).await);
    first.send(other.contact(), 0, None);
    other.expect(first.id, 0).await;
    let to = other.contact();
    tokio::select! {
        news = other.news() => panic!("the copy has got through: {news:?}"),
        error = send_until_barred(&mut copy, to) => assert_eq!(error, JoinError::Copy),
    }
    other.until(|network| network.sessions.links.values().all(|link| link.doubt.is_none())).await;
    first.send(other.contact(), 2, None);
    other.expect(first.id, 2).await;
}

#[tokio::test]
async fn the_original_takes_the_place_of_a_copy_that_somebody_has_met_first() {
    let ((mut original, mut copy), mut other) = (original_and_copy().await, Host::with(public()).await);
    copy.send(other.contact(), 0, None);
    other.expect(copy.id, 0).await;
    original.send(other.contact(), 1, None);
    tokio::select! {
        biased;
        ended = original.first(|event| matches!(event, Lost(_) | NetEvent::Barred(_)).then_some(event)) => {
            panic!("the original is shut out: {ended:?}")
        }
        news = other.news() => assert_eq!(news, Lost(copy.id)),
    }
    other.expect(original.id, 1).await;
    original.until(|network| network.has_warned_of_copy).await;
    assert_eq!(send_until_barred(&mut copy, other.contact()).await, JoinError::Copy);
    other.send(original.contact(), 2, None);
    let next = original.first(|event| matches!(event, Received { .. } | NetEvent::Barred(_)).then_some(event)).await;
    assert!(matches!(next, Received { .. }), "{next:?}");
}

#[tokio::test]
async fn no_member_can_make_a_peer_believe_that_it_is_a_copy() {
    let (mut victim, liar) = (Host::with(public()).await, Host::with(public()).await);
    liar.send(victim.contact(), 0, None);
    victim.expect(liar.id, 0).await;
    let other = victim.id.incarnation;
    liar.order(move |network| {
        let link = *network.sessions.links.keys().next().unwrap();
        let signature = network.identity.sign(&Hash::of_value("sign of life", &(other, u64::MAX)));
        network.sessions.signal(link, Signal::Alive { other, up_ms: u64::MAX, signature });
    });
    liar.send(victim.contact(), 1, None);
    let next = victim.first(|event| matches!(event, Received { .. } | NetEvent::Barred(_)).then_some(event)).await;
    assert!(matches!(next, Received { .. }), "{next:?}");
}

#[tokio::test]
async fn a_peer_that_restarts_after_a_crash_that_closed_no_connection_is_not_taken_for_a_copy() {
    let ((before, mut after), mut other) = (original_and_copy().await, Host::with(public()).await);
    let relay = Relay::to(other.address, FAST).await;
    before.send(other.via(relay.address), 0, None);
    other.expect(before.id, 0).await;
    relay.cut();
    after.send(other.contact(), 1, None);
    assert_eq!(other.news().await, Lost(before.id));
    other.expect(after.id, 1).await;
    other.send(after.without_address(), 2, None);
    let next = after.first(|event| matches!(event, Received { .. } | NetEvent::Barred(_)).then_some(event)).await;
    assert!(matches!(next, Received { .. }), "{next:?}");
}

#[tokio::test]
async fn a_true_sign_of_life_that_was_meant_for_another_life_makes_nobody_leave() {
    let ((original, mut later), liar) = (original_and_copy().await, Host::with(public()).await);
    liar.send(later.contact(), 0, None);
    later.expect(liar.id, 0).await;
    let meant_for = later.id.incarnation ^ 1;
    let digest = Hash::of_value("sign of life", &(meant_for, u64::MAX));
    let signature = original.ask(move |network| network.identity.sign(&digest)).await;
    for other in [meant_for, later.id.incarnation] {
        liar.order(move |network| {
            let link = *network.sessions.links.keys().next().unwrap();
            network.sessions.signal(link, Signal::Alive { other, up_ms: u64::MAX, signature });
        });
    }
    liar.send(later.contact(), 1, None);
    let next = later.first(|event| matches!(event, Received { .. } | NetEvent::Barred(_)).then_some(event)).await;
    assert!(matches!(next, Received { .. }), "{next:?}");
}
