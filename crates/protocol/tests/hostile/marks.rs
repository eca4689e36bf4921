//! Marks and tallies that are far ahead, in a swarm with a quorum and in one without.

use std::time::Duration;

use serde_json::json;
use swarmstep_protocol::{Epoch, Wait};

use crate::forger::kind;
use crate::swarm::{PEERS, Swarm};
use crate::{RECOVERY, edited, settled};

/// A swarm whose voters cannot vote, and the highest epoch that it believes.
fn without_quorum(seed: u64) -> (Swarm, Epoch) {
    let mut swarm = settled(seed);
    swarm.tamper = Box::new(|letter| Some(letter).filter(|it| kind(&it.message) != "Anchoring.Report"));
    swarm.run(Duration::from_secs(30), |_| false, |_, _| {});
    let limit = swarm.peer(0).anchors().newest().epoch_limit();
    (swarm, limit)
}

fn assert_trains_on_far_below(swarm: &mut Swarm, limit: Epoch) {
    let goal = swarm.peer(0).snapshot().tip.closed + 20;
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(0).snapshot().tip.closed >= goal, |_, _| {}), "it has stopped");
    let highest = swarm.history.values().map(|seal| seal.epoch).max().unwrap();
    assert!(highest > Epoch(60_000), "the lie was never told");
    assert!(highest.0 + 65_536 < limit.0, "epoch {highest} leaves too little room below {limit}");
}

#[test]
fn a_mark_does_not_bring_a_swarm_without_a_quorum_to_its_limit_and_is_reached_once_there_is_one() {
    let (mut swarm, limit) = without_quorum(1);
    swarm.disk(1).mark = limit;
    swarm.reboot(1);
    assert_trains_on_far_below(&mut swarm, limit);
    assert!(matches!(swarm.peer(1).snapshot().assurance.waits, Some(Wait::Unanchored { .. })));

    swarm.tamper = Box::new(Some);
    let closed = swarm.peer(0).snapshot().tip.closed;
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() > closed, |_, _| {}));
    let is_at_mark = |swarm: &Swarm, index: usize| swarm.peer(index).snapshot().tip.epoch >= limit;
    assert!(is_at_mark(&swarm, 1));
    // The seal that it has just adopted may still be on its way to the others: from the proposer to the leader, and on.
    let last = swarm.peer(1).snapshot().tip;
    assert!(
        (0..PEERS).all(|index| is_at_mark(&swarm, index) || swarm.peer(index).snapshot().tip.hash() == last.parent)
    );
    let are_all_at_mark = |swarm: &Swarm| (0..PEERS).all(|index| is_at_mark(swarm, index));
    assert!(swarm.run(Duration::from_millis(20), are_all_at_mark, |_, _| {}));
}

#[test]
fn nor_does_a_false_tally() {
    let mut lies = 0;
    for seed in 1..5 {
        let (mut swarm, limit) = without_quorum(seed);
        swarm.tamper = Box::new(move |letter| {
            let forged = edited(&letter, "/Round/1/Tally/group/counts/mark", |mark| *mark = json!(limit));
            Some(forged.unwrap_or(letter)).filter(|it| kind(&it.message) != "Anchoring.Report")
        });
        if swarm.run(RECOVERY, |swarm| swarm.peer(0).snapshot().tip.epoch > Epoch(60_000), |_, _| {}) {
            assert_trains_on_far_below(&mut swarm, limit);
            lies += 1;
        }
    }
    assert!(lies > 0, "no tally went from one peer to another");
}

#[test]
fn a_mark_in_hails_moves_the_swarm_no_further_than_any_mark_and_the_peer_that_heard_it_answers() {
    let mut swarm = settled(1);
    let limit = swarm.peer(0).anchors().newest().epoch_limit();
    swarm.tamper = Box::new(move |letter| {
        let claim = |started: &mut serde_json::Value| *started = json!({ "mark": limit, "file": null });
        Some(edited(&letter, "/Hail/standing/info/started", claim).unwrap_or(letter))
    });
    for index in [1, 2, 3] {
        swarm.reboot(index);
        assert!(swarm.run(RECOVERY, |swarm| !swarm.peer(index).snapshot().is_held_back, |_, _| {}), "it still waits");
        assert!(swarm.closes(3, RECOVERY), "it has stopped");
    }
    let highest = swarm.history.values().map(|seal| seal.epoch).max().unwrap();
    assert!(highest >= limit, "the lie was never told");
    assert!(highest.0 < limit.0 + 1000, "those who heard of {limit} have driven the swarm to {highest}");
}
