//! An update that is within the limit, and whose step overflows all the same, is given up.

use std::time::Duration;

use swarmstep_protocol::{Charter, Epoch, Work};

use crate::swarm::{Mishap, Steady, Swarm, charter, uniform};
use crate::{RECOVERY, settled};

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

/// The faulty machine proposes about one round in four. If it had the best uplink it would propose them all.
#[test]
fn no_epoch_is_skipped_because_the_proposer_alone_cannot_take_the_step() {
    let mut swarm = settled(0);
    swarm.meddle = Box::new(|peer, work| match work {
        Work::Step { .. } | Work::Rehearse { .. } if peer == 0 => Some(Mishap::Gives(None)),
        Work::Step { .. } | Work::Rehearse { .. } => Some(Mishap::Takes(Duration::from_millis(300))),
        _ => None,
    });
    assert!(swarm.closes(20, RECOVERY));
    assert_eq!(skips(&swarm), 0);
}

#[test]
fn a_sole_decider_whose_step_fails_once_tries_again() {
    let mut swarm = Swarm::of(1, charter(), 1, |_| Box::new(Steady));
    let mut has_failed = false;
    swarm.meddle = Box::new(move |_, work| match work {
        Work::Step { .. } if !std::mem::replace(&mut has_failed, true) => Some(Mishap::Gives(None)),
        Work::Rehearse { .. } => Some(Mishap::Takes(Duration::from_millis(300))),
        _ => None,
    });
    assert!(swarm.closes(2, RECOVERY));
    assert_eq!(skips(&swarm), 0);
}

fn skips(swarm: &Swarm) -> usize {
    swarm.history.values().filter(|seal| seal.epoch > Epoch(0) && seal.update.is_none()).count()
}
