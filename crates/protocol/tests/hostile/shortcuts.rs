//! Newcomers to a run that has had many handovers.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{AnchorId, Peer};

use crate::RECOVERY;
use crate::known_issues::{crowd, wait};
use crate::swarm::{Letter, Swarm, charter};

pub const HANDOVERS: usize = 100;

/// Cuts the last of the running `peers` off and lets it back, until the voters have changed so many times.
pub fn age(swarm: &mut Swarm, peers: Range<usize>, handovers: usize) {
    for end in [peers.end - 1, peers.end].into_iter().cycle().take(handovers) {
        swarm.tamper = Box::new(move |it| Some(it).filter(|it| it.from < end && it.to < end));
        let voters = |swarm: &Swarm| swarm.peer(peers.start).anchors().voters().list().len();
        assert!(swarm.run(RECOVERY, |swarm| voters(swarm) == end - peers.start, |_, _| {}));
    }
}

/// Empties a peer's disk, and counts the anchors that it is sent until it is backed.
pub fn anchors_until_backed(swarm: &mut Swarm, index: usize) -> usize {
    swarm.restart(index, None);
    let mut fetched = BTreeSet::new();
    let count = |_: &mut Swarm, sent: &Letter| {
        let anchors = &json!(sent.message)["Anchoring"]["News"]["anchors"];
        fetched.extend(anchors.as_array().filter(|_| sent.to == index).into_iter().flatten().map(Value::to_string));
    };
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(index).snapshot().assurance.has_quorum, count));
    fetched.len()
}

fn old_run() -> Swarm {
    let mut swarm = crowd(0, charter(), 6, Duration::from_secs(1));
    age(&mut swarm, 0..6, HANDOVERS);
    swarm
}

fn gap(peer: &Peer) -> Option<AnchorId> {
    peer.anchors().gap_before().map(|oldest| oldest.id)
}

#[test]
fn a_peer_with_an_empty_disk_is_backed_before_it_has_fetched_every_handover() {
    let fetched = anchors_until_backed(&mut old_run(), 5);
    assert!(fetched < HANDOVERS, "it first took {fetched} anchors");
}

#[test]
fn the_shortcut_outlasts_the_founder_and_a_blackout() {
    let mut swarm = old_run();
    swarm.freeze(0, 100 * RECOVERY);
    (1..6).for_each(|index| swarm.reboot(index));
    assert!(swarm.closes(2, 3 * RECOVERY));
    assert!(anchors_until_backed(&mut swarm, 5) < HANDOVERS / 2);
}

#[test]
fn a_newcomer_fetches_what_it_passed_over_across_restarts_and_serves_it_to_one_that_was_long_away() {
    let mut swarm = old_run();
    swarm.restart(5, None);
    assert!(swarm.run(RECOVERY, |swarm| gap(swarm.peer(5)).is_some(), |_, _| {}));
    for _ in 0..HANDOVERS / 10 {
        let (Some(before), written) = (gap(swarm.peer(5)), swarm.disk(5).handovers.len()) else { break };
        assert!(swarm.run(RECOVERY, |swarm| gap(swarm.peer(5)) < Some(before), |_, _| {}));
        swarm.tamper = Box::new(|it| Some(it).filter(|it| json!(it.message)["Anchoring"]["Earlier"].is_null()));
        wait(&mut swarm, Duration::from_secs(10));
        assert!(swarm.disk(5).handovers.len() > written);
        swarm.reboot(5);
        assert!(gap(swarm.peer(5)) < Some(before) && swarm.peer(5).anchors().id() >= before);
        swarm.tamper = Box::new(Some);
    }
    assert_eq!(gap(swarm.peer(5)), None);

    // Peer 4 has only the first few handovers, and gets anchors from the newcomer alone.
    swarm.disk(4).handovers.truncate(3);
    swarm.reboot(4);
    let is_news = |it: &Letter| !json!(it.message)["Anchoring"]["News"].is_null();
    swarm.tamper = Box::new(move |it| Some(it).filter(|it| it.to != 4 || it.from == 5 || !is_news(it)));
    let goal = swarm.peer(5).anchors().id();
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(4).anchors().id() >= goal, |_, _| {}));
    assert!(swarm.notes.iter().all(|(_, note)| !matches!(note, swarmstep_protocol::Note::Conflict(_))));
}
