//! Nodes train to identical states, and take up again where they left off.

use std::collections::HashSet;
use std::path::Path;

use swarmstep_node::disk::{read_seals, state_files};
use swarmstep_node::{Batch, Config, Ed25519Verifier, Node, Status, StopError, Trainer};
use swarmstep_protocol::{Note, Seal};
use tempfile::tempdir;

use crate::toy::{PATIENCE, Sum, Volunteer, config, founder, invitation, newcomer, organiser};

fn swarm(home: &Path, size: usize) -> Vec<Volunteer> {
    let first = Volunteer::start(founder(&home.join("0")));
    let address = first.node.listen_address();
    let others = (1..size).map(|index| Volunteer::start(newcomer(&home.join(index.to_string()), address)));
    std::iter::once(first).chain(others).collect()
}

/// A newcomer that comes back with its own invitation, which now names no address.
fn returning(folder: &Path) -> Config {
    Config { invitation: Some(invitation("toy", "ben")), ..config(folder) }
}

fn contributors(seal: &Seal) -> usize {
    let contributions = seal.update.iter().flat_map(|update| update.contributions());
    contributions.map(|contribution| contribution.contributor).collect::<HashSet<_>>().len()
}

/// Waits for an epoch to which all contribute, and checks that three epochs later all hold the same state.
fn agree(peers: &mut [Volunteer]) {
    let size = peers.len();
    let closed = peers[0].until(|seal| contributors(seal) == size).0.closed + 3;
    let ends: Vec<_> = peers.iter_mut().map(|peer| peer.until(|seal| seal.closed >= closed)).collect();
    for (seal, state) in &ends {
        assert_eq!((seal.hash(), state), (ends[0].0.hash(), &ends[0].1));
    }
}

#[test]
fn one_peer_trains_alone_logs_its_seals_and_resumes_from_its_own_disk() {
    let home = tempdir().unwrap();
    let mut peer = Volunteer::start(founder(home.path()));
    let (key, (reached, _)) = (peer.node.id().key, peer.until(|seal| seal.closed >= 3));
    peer.leave();
    let checked = |seal: Result<swarmstep_protocol::UncheckedSeal, _>| {
        organiser("toy").charter().check(seal.ok()?, &Ed25519Verifier).ok()
    };
    assert!(read_seals(home.path()).unwrap().0.filter_map(checked).any(|seal| seal.hash() == reached.hash()));

    let mut peer = Volunteer::start(config(home.path()));
    assert_eq!(peer.node.id().key, key);
    let (resumed, _) = peer.until(|_| true);
    assert!(resumed.epoch >= reached.epoch && resumed.closed >= reached.closed);
    peer.until(|seal| seal.closed >= resumed.closed + 2);
    peer.leave();
}

#[test]
fn two_peers_train_to_identical_states_and_one_goes_on_without_the_founder() {
    let home = tempdir().unwrap();
    let mut peers = swarm(home.path(), 2);
    agree(&mut peers);
    peers.remove(0).leave();
    let alone = peers[0].until(|seal| contributors(seal) == 1).0;
    peers[0].until(|seal| seal.closed >= alone.closed + 3);
    peers.into_iter().for_each(Volunteer::leave);
}

#[test]
fn three_peers_train_to_identical_states_and_save_a_checkpoint() {
    let home = tempdir().unwrap();
    let mut peers = swarm(home.path(), 3);
    agree(&mut peers);
    let deadline = std::time::Instant::now() + PATIENCE;
    while !peers.iter().flat_map(|peer| peer.notes.try_iter()).any(|note| matches!(note, Note::Saved { .. })) {
        assert!(std::time::Instant::now() < deadline, "no checkpoint was saved");
        peers[0].until(|_| true);
    }
    for index in 0..3 {
        assert!(!state_files(&home.path().join(index.to_string())).unwrap().is_empty());
    }
    peers.into_iter().for_each(Volunteer::leave);
}

#[test]
fn a_peer_that_returns_with_damaged_states_catches_up_from_the_others() {
    let home = tempdir().unwrap();
    let mut peers = swarm(home.path(), 3);
    agree(&mut peers);
    peers.pop().unwrap().leave();
    let folder = home.path().join("2");
    for file in state_files(&folder).unwrap() {
        let mut bytes = std::fs::read(&file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(file, bytes).unwrap();
    }
    peers[0].until(|seal| contributors(seal) == 2);
    // It is given no address, so it must remember where the swarm was.
    peers.push(Volunteer::start(returning(&folder)));
    agree(&mut peers);
    peers.into_iter().for_each(Volunteer::leave);
}

#[test]
fn peers_with_room_for_one_state_step_it_in_place_and_one_that_was_away_catches_up() {
    let home = tempdir().unwrap();
    let start = |config| Volunteer::start(Config { one_state: true, ..config });
    let mut peers = vec![start(founder(&home.path().join("0")))];
    let address = peers[0].node.listen_address();
    peers.extend(["1", "2"].map(|name| start(newcomer(&home.path().join(name), address))));
    agree(&mut peers);
    peers.pop().unwrap().leave();
    // For longer than anyone keeps the updates.
    let left_at = peers[0].until(|seal| contributors(seal) == 2).0.closed;
    peers[0].until(|seal| seal.closed >= left_at + 12);
    peers.push(start(returning(&home.path().join("2"))));
    agree(&mut peers);
    peers.into_iter().for_each(Volunteer::leave);
}

#[test]
fn a_trainer_that_panics_stops_its_node() {
    struct Broken;
    impl Trainer for Broken {
        type Gradient = Sum;
        fn compute(&mut self, _: Batch) -> (swarmstep_node::Computed, Sum) {
            panic!("out of video memory")
        }
    }
    let home = tempdir().unwrap();
    let node = Node::start(founder(home.path()), Some(Broken), ()).unwrap();
    assert!(matches!(node.wait(), Err(StopError::Panicked("trainer"))));
    let cause = Status::from_folder(home.path()).and_then(|status| status.stopped_because);
    assert_eq!(cause, Some(StopError::Panicked("trainer").to_string()), "its writes were not finished");
}
