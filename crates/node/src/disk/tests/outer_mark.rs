//! A folder that is restored or emptied gets its mark back from the copy outside it.

use std::fs;
use std::path::{Path, PathBuf};

use swarmstep_protocol::Epoch;
use tempfile::tempdir;

use super::{occupy, survey};
use crate::disk::{Folder, IDENTITY_FILE, MARK_FILES, make_founder, vouch};

fn start(folder: &Path, places: &[PathBuf]) -> Folder {
    let mut survey = survey(folder, "ours").unwrap();
    survey.mark_places = places.into();
    occupy(survey).unwrap()
}

/// Starts a peer's folder, marks an epoch if one is given, and says which mark it had found.
fn live(folder: &Path, places: &[PathBuf], epoch: Option<u64>) -> u64 {
    let folder = start(folder, places);
    if let Some(epoch) = epoch.map(Epoch) {
        folder.mark.write(epoch).unwrap();
        folder.outer_mark.write(epoch);
    }
    folder.found.mark.0
}

#[test]
fn a_folder_that_is_emptied_or_restored_to_any_path_keeps_its_mark_and_no_other_peer_gets_it() {
    let home = tempdir().unwrap();
    let [folder, backup, other, place] = ["peer", "backup", "other", "marks"].map(|name| home.path().join(name));
    let places = [place];
    live(&folder, &places, Some(10));
    fs::create_dir(&backup).unwrap();
    for name in MARK_FILES.into_iter().chain([IDENTITY_FILE]) {
        fs::copy(folder.join(name), backup.join(name)).unwrap();
    }
    live(&folder, &places, Some(151));
    assert_eq!(live(&backup, &places, None), 151);
    for _ in 0..2 {
        fs::remove_dir_all(&folder).unwrap();
        assert_eq!(live(&folder, &places, None), 151);
    }
    assert_eq!(live(&other, &places, None), 0);
}

#[test]
fn a_place_that_cannot_be_written_is_passed_over_and_stops_no_peer() {
    let home = tempdir().unwrap();
    let [folder, blocked, place] = ["peer", "a-file", "marks"].map(|name| home.path().join(name));
    fs::write(&blocked, "").unwrap();
    let places = [blocked, place];
    live(&folder, &places[..1], Some(7));
    assert_eq!(live(&folder, &places, None), 7);
    fs::remove_dir_all(&folder).unwrap();
    assert_eq!(live(&folder, &places, None), 7);
}

#[test]
fn a_token_is_false_once_the_peer_has_got_further_elsewhere() {
    let home = tempdir().unwrap();
    let [folder, moved, place] = ["peer", "moved", "marks"].map(|name| home.path().join(name));
    let places = [place];
    let is_claimed = || start(&folder, &places).found.is_claimed;
    assert!(!is_claimed() && !vouch(&folder).unwrap());
    make_founder(&folder).unwrap();
    assert!(is_claimed());
    fs::create_dir(&moved).unwrap();
    fs::copy(folder.join(IDENTITY_FILE), moved.join(IDENTITY_FILE)).unwrap();
    live(&moved, &places, Some(20));
    // The first of these starts repairs the mark.
    assert_eq!([is_claimed(), is_claimed()], [false, false]);
}
