//! A round that is given up in mid-average: its survivors' gradients are not lost with it (promise 3).

use swarmstep_protocol::Traffic;

use crate::swarm::{PEERS, id};
use crate::{RECOVERY, running, strike};

#[test]
fn a_contribution_outlives_its_aborted_round_and_counts_in_the_next() {
    for survivor in 0..PEERS {
        let mut swarm = running(survivor as u64);
        strike(&mut swarm, |swarm, letter| {
            let is_sending = letter.from == survivor && letter.message.traffic() == Traffic::Gradient;
            is_sending.then(|| (0..PEERS).filter(|&it| it != survivor).for_each(|it| swarm.freeze(it, 2 * RECOVERY)))
        });
        let offer = swarm.offers.iter().rfind(|offer| offer.contributor == id(survivor).key).unwrap().clone();
        assert!(swarm.run(RECOVERY, |swarm| swarm.seals.contains_key(&offer.epoch), |_, _| {}));

        let seal = &swarm.seals[&offer.epoch];
        assert_eq!(seal.deciders, [id(survivor)], "the round was not given up");
        assert!(seal.update.as_ref().unwrap().contributions().any(|counted| *counted == offer), "{offer:?} was lost");
    }
}
