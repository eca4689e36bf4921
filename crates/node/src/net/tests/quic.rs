//! Which of QUIC and TCP carries a connection, and how each notices the other's end.

use tokio::runtime::Handle;

use super::*;
use crate::caps::Meter;
use crate::transport;

const CHUNK_BYTES: u64 = 4 * CHUNK_VALUES as u64;

/// A host whose UDP goes through a meter, which can count it and block it.
async fn metered(udp: transport::Datagrams) -> (Host, Arc<Meter>) {
    let meter = Meter::new(None);
    (Host::with(Settings { datagrams: Some(meter.wrap_datagrams(udp)), ..public() }).await, meter)
}

/// Two hosts with a session over QUIC, and the meter of the second, which runs on `runtime`. A dial gives QUIC half a
/// second, which a starved machine may miss.
async fn pair(runtime: &Handle) -> (Host, Host, Arc<Meter>) {
    pair_over(runtime, transport::udp()).await
}

/// The same, with the second's UDP given.
pub(super) async fn pair_over(runtime: &Handle, udp: transport::Datagrams) -> (Host, Host, Arc<Meter>) {
    for _ in 0..3 {
        let (a, (mut b, udp)) = (Host::with(public()).await, runtime.spawn(metered(udp.clone())).await.unwrap());
        a.send(b.contact(), 0, Some(full_chunk()));
        b.expect(a.id, 0).await;
        if udp.received_bytes() > CHUNK_BYTES {
            return (a, b, udp);
        }
    }
    panic!("no chunk went by UDP");
}

#[tokio::test]
async fn chunks_go_by_udp_in_both_directions() {
    let (mut a, b, udp) = pair(&Handle::current()).await;
    b.send(a.without_address(), 1, Some(full_chunk()));
    a.expect(b.id, 1).await;
    assert!(udp.sent_bytes() > CHUNK_BYTES);
}

#[tokio::test]
async fn tcp_carries_them_if_either_end_has_no_udp() {
    for blocked in 0..2 {
        let ((a, near), (mut b, far)) = (metered(transport::udp()).await, metered(transport::udp()).await);
        [&near, &far][blocked].allow(0);
        a.send(b.contact(), 0, Some(full_chunk()));
        b.expect(a.id, 0).await;
    }
}

#[tokio::test]
async fn when_udp_stops_getting_through_the_peer_is_lost_and_then_reached_by_tcp() {
    let (mut a, mut b, udp) = pair(&Handle::current()).await;
    udp.allow(0);
    a.send(b.contact(), 1, None);
    assert_eq!((a.news().await, b.news().await), (Lost(b.id), Lost(a.id)));
    // As a firewall does that lets the first packets of each flow pass.
    udp.allow(udp.moved_bytes() + CHUNK_BYTES / 2);
    a.send(b.contact(), 2, Some(full_chunk()));
    b.expect(a.id, 2).await;
}

#[tokio::test]
async fn a_peer_whose_process_ends_without_a_word_by_udp_is_lost() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (mut a, b, udp) = pair(runtime.handle()).await;
    udp.allow(0);
    runtime.shutdown_background();
    // An idle session would last longer than a test waits.
    assert_eq!(a.news().await, Lost(b.id));
}

#[tokio::test]
async fn a_peer_whose_port_leads_to_a_housemate_by_udp_is_reached_by_the_second_dial() {
    let (mut a, b) = (Host::with(public()).await, Host::with(public()).await);
    let outside = Relay::to(b.address, FAST).await.address;
    let _housemate =
        Host::with(Settings { datagrams: Some(Arc::new(move |_| transport::udp()(outside))), ..public() }).await;
    for _ in 0..2 {
        a.greet(outside);
        a.until(|network| network.dials.is_empty()).await;
    }
    assert_eq!(a.news().await, Met(b.via(outside)));
}
