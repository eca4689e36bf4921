//! A machine gets its steps wrong in the same way each time, and nobody is there to check them.

use swarmstep_protocol::Work;

use crate::RECOVERY;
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
