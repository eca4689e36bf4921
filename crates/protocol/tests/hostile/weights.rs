//! Batches with weights. The swarm asserts that every state is exactly right, which takes the right divisor.

use std::time::Duration;

use swarmstep_protocol::{Charter, Computed, Epoch, Peer, Samples, Weight};

use crate::swarm::{Swarm, Trainer, charter};

/// Gives each batch of two samples one weight, or none.
struct Weighing(Option<f64>);

impl Trainer for Weighing {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        let weight = self.0.map(|weight| Weight::of_batch(weight).unwrap());
        (Duration::from_millis(400), Computed { weight, ..Computed::consecutive(first_sample, 2) })
    }
}

#[test]
fn weights_reach_the_mean_through_both_sums_while_peers_drop_out_and_the_target_counts_samples() {
    let trainer = |index: usize| -> Box<dyn Trainer> {
        Box::new(Weighing([None, Some(0.0), Some(0.25), Some(3.0), Some(1024.0)][index % 5]))
    };
    let target = Samples(600);
    let mut swarm = Swarm::of(1, Charter { target, ..charter() }, 70, trainer);
    for frozen in [4, 17, 33] {
        assert!(swarm.closes(2, Duration::from_secs(120)), "stalled after {} epochs", swarm.closed());
        swarm.freeze(frozen, Duration::from_secs(10));
    }
    let last = swarm.seals.values().filter_map(|seal| seal.update.as_ref()).next_back().unwrap();
    let amount: swarmstep_protocol::Amount = last.contributions().map(|it| it.amount()).sum();
    assert!(last.groups.len() > 1 && amount.samples >= target && amount.weight().get() > 10.0 * target.0 as f64);
}
