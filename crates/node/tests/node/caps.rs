//! A volunteer's caps, on a running swarm.

use swarmstep_node::{Config, Node, StartError, StopError};

use crate::toy::{Toy, Volunteer, founder, newcomer};

#[test]
fn a_peer_leaves_at_its_monthly_cap_and_does_not_start_again_under_it() {
    const CAP_BYTES: u64 = 100_000;
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let first = Volunteer::start(founder(folders[0].path()));
    let capped =
        |cap| Config { max_monthly_bytes: Some(cap), ..newcomer(folders[1].path(), first.node.listen_address()) };
    for cap_bytes in [CAP_BYTES, 2 * CAP_BYTES] {
        let node = Node::start(capped(cap_bytes), Some(Toy), ()).unwrap();
        let handle = node.handle();
        assert!(matches!(node.wait(), Err(StopError::MonthlyCap(cap)) if cap.cap_bytes == cap_bytes));
        let traffic = handle.status().traffic;
        assert_eq!((traffic.sent_bytes + traffic.received_bytes, traffic.month_bytes), (CAP_BYTES, cap_bytes));
        assert!(matches!(Node::start(capped(cap_bytes), Some(Toy), ()), Err(StartError::MonthlyCap(_))));
    }
    first.leave();
}
