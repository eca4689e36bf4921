//! Owners that sum wrongly, or not at all, lose their chunks. The swarm asserts that every adopted state is right.

use std::time::Duration;

use swarmstep_protocol::Work;

use crate::swarm::{CHUNK_LEN, Mishap, PEERS, charter, filled};
use crate::{RECOVERY, settled};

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
