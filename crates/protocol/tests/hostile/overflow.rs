//! An update that is within the limit, and whose step overflows all the same, is given up.

use std::time::Duration;

use swarmstep_protocol::{Charter, Epoch, Work};

use crate::RECOVERY;
use crate::swarm::{Mishap, Steady, Swarm, charter, uniform};

const SPIKE: f32 = 1e20;
const SPIKED: Epoch = Epoch(3);

#[test]
fn an_epoch_whose_step_cannot_be_taken_is_skipped() {
    for peers in [1, 2, 4] {
        let mut swarm = Swarm::of(1, Charter { gradient_limit: 1e25, ..charter() }, peers, |_| Box::new(Steady));
        swarm.meddle = Box::new(|_, work| match work {
            Work::Gather { contribution, .. } if contribution.epoch == SPIKED => {
                Some(Mishap::Gives(Some(uniform(SPIKE * contribution.samples().0 as f32))))
            }
            Work::Step { update, .. } | Work::Rehearse { update, .. } => {
                update[0].peak().powi(2).is_infinite().then_some(Mishap::Gives(None))
            }
            _ => None,
        });
        assert!(swarm.closes(2, RECOVERY));
        assert!(swarm.closes(3, Duration::from_secs(30)), "{peers} peers are stuck");
        assert!(swarm.seals[&SPIKED].update.is_none() && swarm.refusals.is_empty(), "{:?}", swarm.refusals);
    }
}
