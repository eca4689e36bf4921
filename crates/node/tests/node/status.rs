//! What a node says of itself, beside what its seals say.

use std::collections::BTreeMap;

use swarmstep_node::Ed25519Verifier;
use swarmstep_node::Status;
use swarmstep_node::disk::read_seals;
use swarmstep_node::status::Phase;

use crate::toy::{Volunteer, charter, founder, newcomer, status_when};

#[test]
fn the_status_agrees_with_the_seals_and_outlives_a_restart() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let first = Volunteer::start(founder(folders[0].path()));
    let second = Volunteer::start(newcomer(folders[1].path(), first.node.listen_address()));
    let (handle, swarm) = (second.node.handle(), first.node.listen_address());
    let live = status_when(&handle, |status| {
        status.contributor_count == 2 && status.traffic.expected_monthly_bytes.is_some() && status.peers_online == 2
    });
    assert!(live.trains && live.traffic.sent_bytes > live.run.update_bytes && live.traffic.received_bytes > 0);
    assert!(live.history.iter().any(|record| record.duration_s.is_some()));
    second.leave();

    let left = handle.status();
    assert_eq!(left.phase, Phase::Stopped);
    let mut samples = BTreeMap::<String, u64>::new();
    for seal in read_seals(folders[1].path()).unwrap().0 {
        let seal = seal.unwrap().check(&charter("toy"), &Ed25519Verifier).unwrap();
        for contribution in seal.update.iter().flat_map(|update| update.contributions()) {
            *samples.entry(contribution.contributor.to_string()).or_default() += contribution.samples().0;
        }
    }
    assert_eq!(
        left.contributors.iter().map(|share| (share.peer.clone(), share.samples)).collect::<BTreeMap<_, _>>(),
        samples
    );
    assert_eq!(left.samples_counted, samples[&left.peer]);
    let kept = Status::from_folder(folders[1].path()).unwrap();
    assert_eq!((&kept.history, kept.traffic.month_bytes), (&left.history, left.traffic.month_bytes));

    let second = Volunteer::start(newcomer(folders[1].path(), swarm));
    let back = status_when(&second.node.handle(), |status| status.samples_counted > left.samples_counted);
    assert_eq!(back.history[0], left.history[0]);
    assert!(back.traffic.month_bytes > left.traffic.month_bytes);
    second.leave();
    first.leave();
}
