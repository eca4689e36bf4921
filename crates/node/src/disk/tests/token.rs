//! A restart needs no claim, and a reboot, a snapshot or a copy does.

use std::fs;
use std::path::{Path, PathBuf};

use swarmstep_protocol::VoteFile;
use tempfile::{TempDir, tempdir};

use super::open;
use crate::disk::permit::{OFFER_FILE, offer, take_offer};
use crate::disk::token::Tokens;
use crate::disk::{VOTES_FILE, claim, file, make_founder, vouch, withdraw_claim};

struct Founder(TempDir);

impl Founder {
    fn new() -> Self {
        let founder = Self(tempdir().unwrap());
        open(&founder.path()).unwrap();
        make_founder(&founder.path()).unwrap();
        founder
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("peer")
    }
}

impl Drop for Founder {
    fn drop(&mut self) {
        withdraw_claim(&self.path()).unwrap();
    }
}

/// Starts a peer that votes once, as sure of its disk as it was told, and says how sure that was.
fn live(folder: &Path) -> bool {
    let mut folder = open(folder).unwrap();
    folder.votes.write(&VoteFile::founders(), &[], folder.found.is_claimed).unwrap();
    folder.found.is_claimed
}

fn number(folder: &Path) -> u64 {
    u64::from_le_bytes(*fs::read(folder.join(VOTES_FILE)).unwrap().last_chunk().unwrap())
}

/// Whether a start on a disk that has this number would need no claim.
fn is_vouched(number: u64) -> bool {
    Tokens::take(number).vouch()
}

fn exists(number: u64) -> bool {
    Path::new(&format!("/dev/shm/swarmstep-{number:x}")).exists()
}

#[test]
fn restarts_need_no_claim_and_a_reboot_does_however_often_the_peer_then_restarts() {
    let founder = Founder::new();
    let folder = founder.path();
    assert!(open(&folder).unwrap().found.is_claimed && live(&folder) && live(&folder));
    withdraw_claim(&folder).unwrap();
    assert!(!live(&folder) && !live(&folder));
    assert!(vouch(&folder).unwrap() && live(&folder) && live(&folder));
}

#[test]
fn no_earlier_vote_file_has_a_token_and_none_has_once_the_peer_needs_none() {
    let founder = Founder::new();
    let folder = founder.path();
    let mut numbers = Vec::new();
    for _ in 0..3 {
        numbers.push(number(&folder));
        assert!(live(&folder));
    }
    assert!(!numbers.iter().copied().any(exists));
    let last = number(&folder);
    open(&folder).unwrap().votes.write(&VoteFile::founders(), &[], false).unwrap();
    assert!(!exists(last) && !exists(number(&folder)));
}

#[test]
fn a_kill_in_mid_write_leaves_a_token_for_the_file_on_the_disk_and_its_start_removes_the_other() {
    for was_renamed in [false, true] {
        let (mut tokens, mut numbers) = (Tokens::none(), Vec::new());
        for outcome in [Ok(()), Err("killed")] {
            let write = |number| {
                numbers.push(number);
                outcome
            };
            assert_eq!(tokens.pass_on(true, write), outcome);
        }
        drop(tokens);
        let (on_disk, other) = (numbers[usize::from(was_renamed)], numbers[usize::from(!was_renamed)]);
        assert!(is_vouched(on_disk) && !exists(other));
        Tokens::take(on_disk).give_up();
    }
}

#[test]
fn a_write_that_fails_costs_no_token() {
    let founder = Founder::new();
    let (folder, obstacle) = (founder.path(), founder.path().join(VOTES_FILE).with_extension(file::UNFINISHED));
    let mut running = open(&folder).unwrap();
    fs::create_dir(&obstacle).unwrap();
    assert!((0..2).all(|_| running.votes.write(&VoteFile::founders(), &[], true).is_err()));
    fs::remove_dir(&obstacle).unwrap();
    running.votes.write(&VoteFile::founders(), &[], true).unwrap();
    drop(running);
    assert!(live(&folder));
}

#[test]
fn a_life_on_an_old_disk_never_counts_up_to_the_newest_files_token() {
    let founder = Founder::new();
    let old = number(&founder.path());
    assert!((0..3).all(|_| live(&founder.path())));
    let mut tokens = Tokens::take(old);
    for _ in 0..5 {
        tokens.pass_on(false, |number| if exists(number) { Err(number) } else { Ok(()) }).unwrap();
    }
}

#[test]
fn a_clone_of_the_disk_has_no_token_while_its_original_runs() {
    let founder = Founder::new();
    let running = open(&founder.path()).unwrap();
    assert!(!is_vouched(number(&founder.path())));
    drop(running);
    assert!(live(&founder.path()));
}

#[test]
fn a_copy_has_no_token_and_leaves_its_original_none_once_it_has_run_or_is_claimed() {
    for is_claimed in [false, true] {
        let founder = Founder::new();
        let (folder, copy) = (founder.path(), founder.0.path().join("copy"));
        assert!(std::process::Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
        assert!(!is_claimed || claim(&copy).unwrap());
        assert!(!live(&copy) && !exists(number(&folder)));
    }
}

#[test]
fn a_snapshot_brings_no_claim_of_a_running_peer_back() {
    let founder = Founder::new();
    fs::write(founder.path().join(OFFER_FILE), []).unwrap();
    live(&founder.path());
    assert!(!take_offer(&founder.path()));
}

#[test]
fn a_claim_that_comes_while_the_peer_starts_is_not_lost() {
    let founder = Founder::new();
    let folder = founder.path();
    std::thread::scope(|scope| {
        let claimer = scope.spawn(|| offer(&folder).unwrap());
        while !folder.join(OFFER_FILE).exists() {
            std::thread::yield_now();
        }
        live(&folder);
        let mut is_taken = false;
        while !claimer.is_finished() {
            is_taken |= take_offer(&folder);
            std::thread::yield_now();
        }
        assert_eq!((claimer.join().unwrap(), is_taken), (true, true));
    });
}
