//! A peer that cannot go on says what it waits for.

use std::time::Duration;

use swarmstep_protocol::Charter;

use crate::histories::Paced;
use crate::known_issues::wait;
use crate::swarm::{PEERS, Swarm, charter};
use crate::{RECOVERY, others};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn before_the_first_save_a_peer_that_is_back_without_a_state_says_what_it_waits_for() {
    let mut swarm = Swarm::of(0, Charter { checkpoint_every: 1000, ..charter() }, PEERS, |_| {
        Box::new(Paced(Duration::from_millis(200)))
    });
    assert!(swarm.closes(10, RECOVERY));
    others(1).for_each(|index| swarm.freeze(index, 100 * MINUTE));
    // So is the disk of a peer that is no holder.
    swarm.disk(1).states.clear();
    swarm.disk(1).updates.clear();
    swarm.reboot(1);
    wait(&mut swarm, MINUTE);
    let told = swarm.peer(1).snapshot();
    assert!(told.held.is_none() && swarm.disk(1).mark.0 >= 9);
    assert!(told.assurance.waits.is_some(), "after a minute it names no wait");
}
