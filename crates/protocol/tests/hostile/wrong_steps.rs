//! A machine gets its steps wrong in the same way each time.

use std::time::Duration;

use swarmstep_protocol::{Manifest, Refusal, Work};

use crate::RECOVERY;
use crate::histories::Paced;
use crate::swarm::{Mishap, Steady, Swarm, charter, uniform};

#[test]
#[should_panic(expected = "known issue WRONG 163")]
fn a_lone_peer_seals_no_state_that_it_has_miscalculated_alike_twice() {
    let mut swarm = Swarm::of(1, charter(), 1, |_| Box::new(Steady));
    swarm.meddle = Box::new(|_, work| {
        matches!(work, Work::Step { .. } | Work::Rehearse { .. }).then(|| Mishap::Gives(Some(uniform(5.0))))
    });
    let has_sealed = swarm.run(RECOVERY, |swarm| swarm.history.values().any(|seal| seal.update.is_some()), |_, _| {});
    assert!(!has_sealed, "known issue WRONG 163: both of its results agree");
}

#[test]
fn nor_does_a_sole_decider_whose_checkers_are_seconds_behind_it() {
    let mut swarm = Swarm::of(1, charter(), 3, |_| Box::new(Paced(Duration::from_secs(6))));
    (1..3).for_each(|peer| swarm.hide(peer));
    assert!(swarm.closes(3, RECOVERY));
    let wrong = Manifest::of(&uniform(5.0));
    swarm.meddle = Box::new(|peer, work| {
        let mishap = if peer == 0 { Mishap::Gives(Some(uniform(5.0))) } else { Mishap::Takes(Duration::from_secs(4)) };
        matches!(work, Work::Step { .. } | Work::Rehearse { .. }).then_some(mishap)
    });
    assert!(!swarm.run(RECOVERY, |swarm| swarm.history.values().any(|seal| seal.state == wrong), |_, _| {}));
    assert!(swarm.refusals.contains(&(None, Refusal::WrongStep)));
}
