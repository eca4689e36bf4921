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
    let mut moved_bytes = 0;
    for cap_bytes in [CAP_BYTES, 2 * CAP_BYTES] {
        let node = Node::start(capped(cap_bytes), Some(Toy), ()).unwrap();
        let handle = node.handle();
        assert!(matches!(node.wait(), Err(StopError::MonthlyCap(cap)) if cap.cap_bytes == cap_bytes));
        let traffic = handle.status().traffic;
        moved_bytes += traffic.sent_bytes + traffic.received_bytes;
        assert_eq!(traffic.month_bytes, moved_bytes);
        assert!((cap_bytes / 20 * 19..=cap_bytes).contains(&moved_bytes), "{moved_bytes}");
        assert!(matches!(Node::start(capped(cap_bytes), Some(Toy), ()), Err(StartError::MonthlyCap(_))));
    }
    first.leave();
}
