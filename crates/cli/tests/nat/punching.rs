//! Peers that punch holes through the kernel's NATs.

use swarmstep_lab::netns::Nat;

use crate::swarm::{Swarm, Way};

#[test]
fn peers_behind_nats_sum_for_each_other_but_only_while_every_member_can_reach_them() {
    let Some(mut swarm) = Swarm::found_to_go_on_alone() else { return };
    // Nobody punches while the dialable uplinks suffice.
    swarm.founder.run("tc qdisc add dev wan root tbf rate 16mbit burst 16kb limit 240kb").unwrap();
    let mut homes = [Nat::PortPreserving, Nat::PortPreserving, Nat::Symmetric].map(|nat| swarm.home(nat));
    let [one, other, symmetric] = homes.each_mut().map(|home| home.host().unwrap());
    let quota =
        format!("nft add rule inet router passing ip saddr {} quota over 2 mbytes counter", homes[1].outside.ip);
    homes[0].outside.run(&quota).unwrap();
    swarm.join("one", &one, Way::default(), None);
    swarm.join("other", &other, Way::default(), None);
    swarm.train_until(|| !homes[0].outside.run("nft list chain inet router passing").unwrap().contains("packets 0"));
    swarm.train_with_hubs(true);

    swarm.join("symmetric", &symmetric, Way::default(), None);
    swarm.train_with_hubs(false);
    swarm.leave("symmetric");
    swarm.train_with_hubs(true);

    homes[0].shut_out([homes[1].outside.ip].into_iter()).unwrap();
    swarm.train_with_hubs(false);
}
