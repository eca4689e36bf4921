//! A node that cannot start says why in one line, and leaves the disk as it was.

use std::net::TcpListener;

use swarmstep_node::{Config, Node, StartError};
use tempfile::tempdir;

use crate::toy::{Toy, Volunteer, config, founder, invitation, invited, model};

fn refusal(config: Config) -> StartError {
    let error = Node::start(config, None::<Toy>, ()).err().expect("it started");
    assert_eq!(error.to_string().lines().count(), 1);
    error
}

#[test]
fn a_port_in_use_is_refused_before_the_folder_is_made() {
    let home = tempdir().unwrap();
    let stranger = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = Volunteer::start(founder(&home.path().join("first")));
    for listen in [stranger.local_addr().unwrap(), peer.node.listen_address()] {
        let folder = home.path().join("second");
        assert!(matches!(refusal(Config { listen, ..config(&folder) }), StartError::Listen { .. }));
        assert!(!folder.exists());
    }
    peer.leave();
}

#[test]
fn a_wrong_initial_state_is_refused_before_the_folder_is_made() {
    let home = tempdir().unwrap();
    let (folder, initial_state) = (home.path().join("new"), Some(model().cut(&[2.0; 1000])));
    assert!(matches!(refusal(Config { initial_state, ..config(&folder) }), StartError::InitialState));
    assert!(!folder.exists());
}

#[test]
fn a_folder_that_is_in_use_or_of_another_run_is_refused() {
    let home = tempdir().unwrap();
    let peer = Volunteer::start(founder(home.path()));
    assert!(refusal(config(home.path())).to_string().contains("in use by another peer: give this one its own"));
    peer.leave();
    let foreign = invited(home.path(), invitation("other", "ada"));
    assert!(refusal(foreign).to_string().contains("belongs to another run (toy"));
}
