//! However many machines one invitation runs, together they take only so much of a peer's memory.

use std::collections::BTreeMap;

use swarmstep_protocol::MAX_MESSAGE_BYTES;

use super::*;
use crate::tuning::{MAX_LINKS_PER_INVITATION, QUEUE_SLACK_BYTES};

async fn machine_of(name: &str) -> Host {
    Host::with(Settings {
        public_address: Some(any_port()),
        ..settings_of(Identity::generate(), "ours", name, VERSION)
    })
    .await
}

/// Sends each of `names` so many frames at once, before any can be written. Gives which of them are lost by that.
async fn lost_to_a_burst(names: [&str; 3], count: u64, body_bytes: usize, chunk: Option<Chunk>) -> Vec<bool> {
    let (peer, mut machines) = (Host::with(Settings { max_queued_bytes: 100 << 20, ..public() }).await, Vec::new());
    for name in names {
        let mut machine = machine_of(name).await;
        peer.send(machine.contact(), 0, None);
        machine.expect(peer.id, 0).await;
        machines.push(machine);
    }
    let receivers: Vec<Contact> = machines.iter().map(Host::without_address).collect();
    peer.ask(move |network| {
        for &to in &receivers {
            let frame = || (vec![0; body_bytes], chunk.clone().map(Into::into));
            (0..count)
                .map(|_| frame())
                .for_each(|(body, chunk)| network.send(to, body, chunk, Traffic::Control, Lane::Prompt));
        }
        receivers.iter().map(|to| network.sessions.events.contains(&Lost(to.id))).collect()
    })
    .await
}

#[tokio::test]
async fn the_messages_that_wait_for_one_invitations_machines_share_one_limit() {
    let over_half = (QUEUE_SLACK_BYTES >> 20) * 2 / 3;
    assert_eq!(lost_to_a_burst(["mal", "mal", "ben"], over_half, 1 << 20, None).await, [false, true, false]);
}

#[tokio::test]
async fn the_chunks_that_wait_for_one_invitations_machines_share_one_limit() {
    let over_half = (60 << 20) / (CHUNK_VALUES * size_of::<f32>()) as u64;
    assert_eq!(lost_to_a_burst(["mal", "mal", "ben"], over_half, 4, Some(full_chunk())).await, [false, true, false]);
}

#[tokio::test]
async fn only_two_of_the_longest_messages_are_read_at_once_from_one_invitation() {
    let (mut peer, mut machines) = (Host::with(public()).await, Vec::new());
    let relay = Relay::to(peer.address, Path { bits_per_second: 1e6, ..FAST }).await;
    for _ in 0..4 {
        let (machine, to) = (machine_of("mal").await, peer.via(relay.address));
        machine.send(to, 0, None);
        peer.expect(machine.id, 0).await;
        machines.push(machine);
    }
    for machine in &machines {
        let to = peer.without_address();
        machine
            .order(move |network| network.send(to, vec![0; MAX_MESSAGE_BYTES], None, Traffic::Control, Lane::Prompt));
    }
    let mut heard = BTreeMap::<PeerId, u32>::new();
    while heard.values().all(|&times| times < 10) {
        *heard.entry(peer.first(|event| if let Heard(from) = event { Some(from) } else { None }).await).or_default() +=
            1;
    }
    assert!(heard.len() <= 2, "{} are being read", heard.len());
    // Its short messages do not wait for those.
    let other = machine_of("mal").await;
    other.send(peer.contact(), 1, None);
    peer.expect(other.id, 1).await;
}

#[tokio::test]
async fn one_invitation_cannot_take_every_connection() {
    // A lookup or a call back, from either side, would take places too.
    let quiet = |name| Settings {
        public_address: Some(any_port()),
        routing_wait_seconds: u32::MAX,
        ..settings_of(Identity::generate(), "ours", name, VERSION)
    };
    let (mut peer, mut machines) = (Host::with(quiet("ada")).await, Vec::new());
    for _ in 0..=MAX_LINKS_PER_INVITATION {
        let mut machine = Host::with(quiet("mal")).await;
        machine.send(peer.contact(), 0, None);
        if machines.len() < MAX_LINKS_PER_INVITATION {
            peer.expect(machine.id, 0).await;
        } else {
            assert_eq!(machine.news().await, Lost(peer.id));
        }
        machines.push(machine);
    }
    let ben = Host::with(quiet("ben")).await;
    ben.send(peer.contact(), 1, None);
    peer.expect(ben.id, 1).await;
}

#[tokio::test]
async fn a_dial_that_has_no_allowance_yet_outlives_a_change_of_this_peers_address() {
    let (a, mut b) = (Host::with(public()).await, Host::with(public()).await);
    let relay = Relay::to(b.address, Path { delay: Duration::from_millis(200), ..FAST }).await;
    a.send(b.via(relay.address), 0, None);
    a.until(|network| {
        let is_dialling = !network.sessions.links.is_empty();
        if is_dialling {
            network.stay_undialable();
            network.review_reach();
        }
        is_dialling
    })
    .await;
    b.expect(a.id, 0).await;
}
