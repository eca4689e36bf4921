//! A lone peer that starts again, and whose stored states cannot be read or are damaged.

use std::fs;
use std::path::Path;

use swarmstep_node::disk::{state_files, update_files};
use swarmstep_node::status::{Wait, Warning};

use crate::toy::{Volunteer, founder, status_when};

/// Gives how many updates it has made, at least.
fn train_and_leave(folder: &Path) -> u64 {
    let mut peer = Volunteer::start(founder(folder));
    let (seal, _) = peer.until(|seal| seal.closed >= 5);
    peer.leave();
    seal.closed
}

#[cfg(unix)]
#[test]
fn a_peer_waits_for_states_that_it_cannot_read_and_goes_on_from_them_once_it_can() {
    let folder = tempfile::tempdir().unwrap();
    let closed = train_and_leave(folder.path());
    let files = state_files(folder.path()).unwrap();
    for file in &files {
        fs::rename(file, file.with_extension("aside")).unwrap();
        // It can be opened, and not read.
        std::os::unix::fs::symlink(folder.path(), file).unwrap();
    }
    let mut peer = Volunteer::start(founder(folder.path()));
    let status = status_when(&peer.node.handle(), |status| status.epoch.is_some() || status.waits_for.is_some());
    assert!(matches!(status.waits_for, Some(Wait::Disk { epoch }) if epoch >= closed), "{status:?}");
    files.iter().for_each(|file| fs::rename(file.with_extension("aside"), file).unwrap());
    assert!(peer.until(|_| true).0.closed >= closed);
    peer.leave();
}

#[test]
fn a_peer_whose_states_are_all_damaged_says_that_the_run_has_begun_again() {
    let folder = tempfile::tempdir().unwrap();
    train_and_leave(folder.path());
    for file in [state_files(folder.path()).unwrap(), update_files(folder.path()).unwrap()].concat() {
        let mut bytes = fs::read(&file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
    }
    let peer = Volunteer::start(founder(folder.path()));
    let has_warned = |warning: &Warning| matches!(warning, Warning::WentBack { kept: 0, .. });
    status_when(&peer.node.handle(), |status| status.warnings.iter().any(has_warned));
    peer.leave();
}
