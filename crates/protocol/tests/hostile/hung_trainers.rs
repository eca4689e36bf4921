//! A trainer whose samples cannot leave it, because a job of its own never ends, is not waited for.

use std::time::Duration;

use swarmstep_protocol::{Charter, Samples, Staleness, Work};

use crate::RECOVERY;
use crate::swarm::{Mishap, Steady, Swarm, charter};

const PEERS: usize = 8;

/// Has one kind of job hang at each peer in turn, and gives each swarm once the others have closed three more epochs.
fn outlive(hangs: fn(&Work) -> bool) -> impl Iterator<Item = (usize, Swarm)> {
    (0..PEERS).map(move |victim| {
        let charter = Charter { target: Samples(1024), staleness: Staleness::One, ..charter() };
        let mut swarm = Swarm::of(victim as u64, charter, PEERS, |_| Box::new(Steady));
        assert!(swarm.closes(2, RECOVERY));
        let goal = swarm.closed() + 4;
        swarm.meddle =
            Box::new(move |peer, work| (peer == victim && hangs(work)).then_some(Mishap::Takes(Duration::MAX)));
        let closed = swarm.run(RECOVERY, |swarm| swarm.seals.values().any(|seal| seal.closed >= goal), |_, _| {});
        assert!(closed, "peer {victim} stopped the run");
        (victim, swarm)
    })
}

#[test]
fn a_trainer_whose_mark_is_never_synced_holds_nobody_up_and_says_so() {
    for (victim, swarm) in outlive(|work| matches!(work, Work::Mark(_))) {
        assert!(swarm.peer(victim).snapshot().cannot_mark);
    }
}

#[test]
fn a_trainer_whose_accumulator_is_never_gathered_holds_nobody_up() {
    outlive(|work| matches!(work, Work::Gather { .. })).for_each(drop);
}

#[test]
fn trainers_whose_marks_are_all_slow_close_epochs() {
    let mut swarm = Swarm::new(0);
    assert!(swarm.closes(2, RECOVERY));
    swarm.meddle = Box::new(|_, work| matches!(work, Work::Mark(_)).then_some(Mishap::Takes(Duration::from_secs(15))));
    assert!(swarm.closes(5, RECOVERY));
}
