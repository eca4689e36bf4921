//! A lone peer whose stored states cannot be read or written, or are damaged.

use std::fs;
use std::path::Path;

use swarmstep_node::disk::{state_files, update_files};
use swarmstep_node::status::Warning;
#[cfg(unix)]
use swarmstep_node::{disk::VOTES_FILE, status::Status, status::Wait, visit::read_stored};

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

#[cfg(unix)]
#[test]
fn a_peer_tells_no_epochs_while_its_states_and_updates_cannot_be_written() {
    let home = tempfile::tempdir().unwrap();
    let [folder, drive, unplugged] = ["peer", "drive", "unplugged"].map(|name| home.path().join(name));
    let config = founder(&folder);
    for name in ["states", "updates"] {
        fs::create_dir_all(drive.join(name)).unwrap();
        std::os::unix::fs::symlink(drive.join(name), folder.join(name)).unwrap();
    }
    let mut peer = Volunteer::start(config);
    peer.until(|seal| seal.closed >= 3);
    fs::rename(&drive, &unplugged).unwrap();
    let (node, is_stopped) = (peer.node.handle(), |status: &Status| status.warnings.contains(&Warning::CannotMark));
    let too_far = Some(node.status().epoch.unwrap_or(3) + 20);
    let stopped = status_when(&node, |status| is_stopped(status) || status.epoch > too_far);
    assert!(is_stopped(&stopped), "it has told 20 epochs that are on no disk");
    fs::rename(&unplugged, &drive).unwrap();
    status_when(&node, |status| status.epoch > stopped.epoch && !is_stopped(status));
    peer.leave();
}

#[cfg(unix)]
#[test]
fn a_peer_whose_folder_of_states_is_removed_makes_it_again() {
    let folder = tempfile::tempdir().unwrap();
    let mut peer = Volunteer::start(founder(folder.path()));
    peer.until(|seal| seal.closed >= 3);
    fs::rename(folder.path().join("states"), folder.path().join("removed")).unwrap();
    peer.until(|seal| seal.closed >= 6);
    peer.leave();
    assert!(!state_files(folder.path()).unwrap().is_empty());
}

#[cfg(unix)]
#[test]
fn an_offline_export_names_a_file_that_it_cannot_read_and_takes_no_older_state() {
    let folder = tempfile::tempdir().unwrap();
    let closed = train_and_leave(folder.path());
    for file in [state_files(folder.path()).unwrap().pop().unwrap(), folder.path().join(VOTES_FILE)] {
        fs::rename(&file, file.with_extension("aside")).unwrap();
        std::os::unix::fs::symlink(folder.path(), &file).unwrap();
        let said = read_stored(folder.path(), None).map(|it| it.seal.closed).map_err(|error| error.to_string());
        assert!(said.as_ref().is_err_and(|error| error.contains(file.to_str().unwrap())), "{said:?}");
        fs::rename(file.with_extension("aside"), &file).unwrap();
    }
    assert!(read_stored(folder.path(), None).unwrap().seal.closed >= closed);
}
