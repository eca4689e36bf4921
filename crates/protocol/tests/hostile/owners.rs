//! Owners that sum wrongly, or not at all, lose their chunks. The swarm asserts that every adopted state is right.

use std::time::Duration;

use serde_json::json;
use swarmstep_protocol::Work;

use crate::swarm::{CHUNK_LEN, Mishap, PEERS, Steady, Swarm, charter, filled};
use crate::{RECOVERY, edited, settled};

#[test]
fn an_owner_whose_chunks_of_the_update_are_unsound_is_replaced() {
    for value in [1e30, 2.0 * charter().gradient_limit, f32::INFINITY, f32::NAN] {
        for owner in 0..PEERS {
            let mut swarm = settled(owner as u64);
            swarm.false_owner = Some((owner, value));
            assert!(swarm.closes(6, Duration::from_secs(30)), "peer {owner} stopped the run with {value}");
        }
    }
}

#[test]
fn an_owner_whose_chunks_of_a_groups_sum_would_bring_the_update_over_the_limit_is_replaced() {
    for owner in 0..PEERS {
        let mut swarm = settled(owner as u64);
        let enormous = filled(charter().gradient_limit * 100.0 * charter().target.0 as f32, CHUNK_LEN);
        swarm.meddle = Box::new(move |peer, work| match work {
            Work::Sum { columns, divisor: None, .. } if peer == owner => {
                Some(Mishap::Gives(Some(vec![enormous.clone(); columns.len()])))
            }
            _ => None,
        });
        assert!(swarm.closes(4, RECOVERY), "peer {owner} stopped the run");
    }
}

#[test]
fn an_owner_whose_sums_never_end_holds_the_others_up_only_once() {
    for is_second_round in [false, true] {
        for owner in 0..PEERS {
            let mut swarm = settled(owner as u64);
            swarm.meddle = Box::new(move |peer, work| {
                let hangs = matches!(work, Work::Sum { divisor, .. } if divisor.is_some() == is_second_round);
                (hangs && peer == owner).then_some(Mishap::Takes(Duration::MAX))
            });
            assert!(swarm.closes(10, Duration::from_secs(40)), "peer {owner}, second round: {is_second_round}");
        }
    }
}

#[test]
fn owners_that_all_sum_slowly_close_epochs() {
    for seconds in [5, 11] {
        let mut swarm = settled(0);
        let time = Duration::from_secs(seconds);
        swarm.meddle = Box::new(move |_, work| matches!(work, Work::Sum { .. }).then_some(Mishap::Takes(time)));
        assert!(swarm.closes(4, RECOVERY), "with sums of {seconds} s");
    }
}

#[test]
fn machines_that_all_take_a_minute_for_a_sum_or_a_step_close_epochs() {
    let kinds: [fn(&Work) -> bool; 2] =
        [|work| matches!(work, Work::Sum { .. }), |work| matches!(work, Work::Step { .. } | Work::Rehearse { .. })];
    for (kind, is_slow) in kinds.into_iter().enumerate() {
        for peers in [1, PEERS] {
            let mut swarm = Swarm::of(1, charter(), peers, |_| Box::new(Steady));
            swarm.meddle = Box::new(move |_, work| is_slow(work).then_some(Mishap::Takes(Duration::from_secs(60))));
            assert!(swarm.closes(2, Duration::from_secs(600)), "{peers} peers, kind {kind}");
        }
    }
}

#[test]
fn an_owner_that_takes_parts_and_never_reports_them_is_replaced() {
    let mut swarm = settled(0);
    swarm.tamper = Box::new(|sent| {
        let silent = edited(&sent, "/Round/1/CheckIn/entry/holding/inputs", |inputs| *inputs = json!([]));
        Some(silent.filter(|_| sent.from == 0).unwrap_or(sent))
    });
    assert!(swarm.closes(10, RECOVERY), "nobody is blamed for an input that is never complete");
}

#[test]
fn the_others_go_on_when_the_sums_of_the_only_dialable_peer_never_end() {
    let mut swarm = Swarm::new(0);
    (1..PEERS).for_each(|peer| swarm.hide(peer));
    assert!(swarm.closes(3, RECOVERY));
    swarm.meddle =
        Box::new(|peer, work| (peer == 0 && matches!(work, Work::Sum { .. })).then_some(Mishap::Takes(Duration::MAX)));
    assert!(swarm.closes(3, RECOVERY), "only a dialable peer can own chunks");
}
