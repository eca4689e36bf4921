//! Callers who try to use up a peer's room for newcomers.

use futures::future::join_all;
use swarmstep_trust::door::Knock;
use tokio::net::TcpStream;

use super::rig::{invitation, organiser};
use super::*;
use crate::admission::errand;
use crate::transport;

#[tokio::test]
async fn a_revoked_volunteer_that_keeps_delivering_its_own_revocation_keeps_no_newcomer_out() {
    let (host, mut transport) = (Host::with(public()).await, transport::tcp());
    let (proof, courier) = (organiser("ours").revoke(invitation("ours", "mal").volunteer().key), Identity::generate());
    let (newcomer, mut is_served) = (invitation("ours", "eve"), true);
    // A call is kept for two seconds. Should a slow machine let them lapse, the next burst tries again.
    for _ in 0..20 {
        let call =
            |_| errand::knock(errand::dial(&mut transport, host.address), &courier, VERSION, Knock::Deliver(proof));
        let _held = join_all((0..80).map(call)).await;
        is_served = errand::fetch_charter(errand::dial(&mut transport, host.address), VERSION, &newcomer).await.is_ok();
        if !is_served {
            break;
        }
    }
    assert!(is_served, "the newcomer gets no charter");
}

#[tokio::test]
async fn idle_sockets_keep_no_newcomer_out_even_from_its_own_address() {
    let (host, mut transport) = (Host::with(public()).await, transport::tcp());
    let mut idle = Vec::new();
    for _ in 0..520 {
        idle.push(TcpStream::connect(host.address).await.unwrap());
    }
    let newcomer = invitation("ours", "eve");
    errand::fetch_charter(errand::dial(&mut transport, host.address), VERSION, &newcomer).await.unwrap();
}

#[tokio::test]
async fn a_crowd_from_one_address_that_keeps_calling_ends_no_handshake_that_is_well_under_way() {
    let (host, mut transport) = (Host::with(public()).await, transport::tcp());
    let socket = errand::dial(&mut transport, host.address).await.unwrap();
    // Each of these stands for an honest caller whose next bytes are still on their way.
    let mut crowd = Vec::new();
    for _ in 0..600 {
        crowd.push(TcpStream::connect(host.address).await.unwrap());
    }
    let newcomer = invitation("ours", "eve");
    errand::fetch_charter(Box::pin(async { Ok(socket) }), VERSION, &newcomer).await.unwrap();
}
