//! Bugs that are still open. Each test fails in its last assertion, and its file in `journal/bugs` says why.

use std::time::Duration;

use swarmstep_node::{Config, Node};
use tempfile::tempdir;

use crate::toy::{Toy, Volunteer, founder, invitation, invited, newcomer, until_voters};

#[test]
#[should_panic(expected = "known issue HANG 6")]
fn the_peer_that_invitations_name_comes_back_from_an_empty_disk() {
    let home = tempdir().unwrap();
    // No other test listens on this host, so none can answer in the first peer's place.
    let (host, folder) = (([127, 0, 0, 6], 0).into(), home.path().join("ben"));
    let first =
        Volunteer::start(Config { listen: host, public_address: Some(host), ..founder(&home.path().join("first")) });
    let named = first.node.listen_address();
    let ben = Volunteer::start(newcomer(&folder, named));
    until_voters(&[&folder], 2);
    first.leave();

    let emptied = invited(&home.path().join("emptied"), invitation("toy", "ada").with_peers([named.into()]));
    let config = Config { listen: named, search_patience: Duration::from_secs(10), ..emptied };
    let failure = Node::start(config, None::<Toy>, ()).err();
    ben.leave();
    assert!(failure.is_none(), "known issue HANG 6: a member runs and knows its address, and yet: {failure:?}");
}
