//! The vote file, and the log of handovers beside it.

use swarmstep_protocol::{Anchor, AnchorBody, AnchorId, AnchorLog, PeerKey, Proof, VoteFile};

use super::super::votes::HANDOVERS_FILE;
use super::*;

/// Writes the vote file, after the handovers with these numbers.
fn write(home: &Path, numbers: &[u64]) {
    let first = AnchorLog::new(&charter("ours"), PeerKey([0; 32])).anchor().clone();
    let handover = |&number| {
        let body = AnchorBody { id: AnchorId { era: 0, number }, ..AnchorBody::clone(&first.body) };
        Anchor { body: body.into(), ..first.clone() }
    };
    open(home)
        .unwrap()
        .votes
        .write(&VoteFile::founders(), &Vec::from_iter(numbers.iter().map(handover)), false)
        .unwrap();
}

fn handovers(home: &Path) -> Vec<u64> {
    open(home).unwrap().found.handovers.iter().map(|handover| handover.body.id.number).collect()
}

#[test]
fn handovers_come_back_in_the_order_written_also_those_that_were_written_twice() {
    let home = tempdir().unwrap();
    assert_eq!(read_votes(home.path()).unwrap(), (None, Vec::new()));
    [&[1, 2][..], &[], &[2, 3]].into_iter().for_each(|numbers| write(home.path(), numbers));
    assert_eq!(handovers(home.path()), [1, 2, 2, 3]);
    assert_eq!(open(home.path()).unwrap().found.votes, Some(VoteFile::founders()));
}

#[test]
fn a_handover_is_written_once_however_often_its_vote_file_fails() {
    let home = tempdir().unwrap();
    let (mut folder, obstacle) = (open(home.path()).unwrap(), home.path().join("votes.unfinished"));
    fs::create_dir(&obstacle).unwrap();
    assert!((0..3).all(|_| folder.votes.write(&VoteFile::founders(), &[overruled()], false).is_err()));
    fs::remove_dir(obstacle).unwrap();
    folder.votes.write(&VoteFile::founders(), &[overruled()], false).unwrap();
    assert_eq!(read_votes(home.path()).unwrap().1, [overruled()]);
}

#[test]
fn a_torn_last_handover_is_dropped_and_written_over() {
    let home = tempdir().unwrap();
    write(home.path(), &[1, 2]);
    let path = home.path().join(HANDOVERS_FILE);
    let whole = fs::read(&path).unwrap();
    let second = whole.len() / 2;
    for kept in [second + 1, second + 4, second + 40, whole.len() - 1] {
        for filler in [Vec::new(), vec![0; whole.len()], vec![0xFF; whole.len()]] {
            let torn = [&whole[..kept], &filler].concat();
            if !torn.starts_with(&whole) {
                fs::write(&path, torn).unwrap();
                assert_eq!(handovers(home.path()), [1]);
                write(home.path(), &[3]);
                assert_eq!((handovers(home.path()), fs::read(&path).unwrap().len()), (vec![1, 3], whole.len()));
            }
        }
    }
}

#[test]
fn no_handover_is_believed_after_a_damaged_one() {
    let home = tempdir().unwrap();
    write(home.path(), &[1, 2, 3]);
    edit(&home.path().join(HANDOVERS_FILE), |bytes| {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
    });
    assert_eq!(handovers(home.path()), [1]);
    write(home.path(), &[2]);
    assert_eq!(handovers(home.path()), [1, 2]);
}

fn overruled() -> Anchor {
    let first = AnchorLog::new(&charter("ours"), PeerKey([0; 32])).anchor().clone();
    Anchor { proof: Proof::Overruled(Ballot(1)), ..first }
}

fn warrant() -> Anchor {
    let log = AnchorLog::new(&charter("ours"), PeerKey([0; 32]));
    Anchor { proof: Proof::Warrant(log.draft_warrant(1, [], log.voters().clone()).into()), ..log.anchor().clone() }
}

fn format(home: &Path) -> u8 {
    fs::read(home.join("charter")).unwrap()["swarmstep format ".len()] - b'0'
}

#[test]
fn a_folder_of_format_3_or_4_is_raised_to_5_before_it_holds_a_warrant() {
    for old in [3, 4] {
        let home = tempdir().unwrap();
        write(home.path(), &[1]);
        edit(&home.path().join("charter"), |bytes| bytes["swarmstep format ".len()] = b'0' + old);
        let write_warrant = || open(home.path()).unwrap().votes.write(&VoteFile::founders(), &[warrant()], false);
        let obstacle = home.path().join("charter.unfinished");
        fs::create_dir(&obstacle).unwrap();
        assert!(write_warrant().is_err());
        assert_eq!((format(home.path()), handovers(home.path())), (old, vec![1]));
        fs::remove_dir(obstacle).unwrap();
        write_warrant().unwrap();
        assert_eq!((format(home.path()), handovers(home.path())), (5, vec![1, 0]));
        assert_eq!(read_charter(home.path()).unwrap(), Some(charter("ours")));
    }
}

#[test]
fn a_folder_with_an_overruled_anchor_opens_and_keeps_its_vote_and_the_later_handovers() {
    let home = tempdir().unwrap();
    open(home.path()).unwrap().votes.write(&VoteFile::founders(), &[overruled()], false).unwrap();
    write(home.path(), &[1]);
    assert_eq!(handovers(home.path()), [0, 1]);
    assert_eq!(open(home.path()).unwrap().found.votes, Some(VoteFile::founders()));
}

#[test]
fn a_folder_with_an_intact_record_of_an_unknown_kind_is_refused() {
    let home = tempdir().unwrap();
    write(home.path(), &[1]);
    let record = file::checksummed(&(overruled().body, u8::MAX >> 1));
    let framed = [&(record.len() as u32).to_le_bytes()[..], &record].concat();
    edit(&home.path().join(HANDOVERS_FILE), |bytes| bytes.extend(framed));
    assert!(matches!(survey(home.path(), "ours"), Err(FolderError::AnotherVersion(_))));
}

#[test]
fn a_vote_file_that_is_torn_or_has_any_byte_changed_counts_as_lost() {
    let home = tempdir().unwrap();
    write(home.path(), &[1]);
    let path = home.path().join(VOTES_FILE);
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() {
        for damaged in [whole[..at].to_vec(), [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat()] {
            fs::write(&path, damaged).unwrap();
            let (file, handovers) = read_votes(home.path()).unwrap();
            assert_eq!((file, handovers.len()), (None, 1));
        }
    }
}

#[test]
fn the_vote_file_is_not_written_if_its_handovers_cannot_be() {
    let home = tempdir().unwrap();
    let mut votes = open(home.path()).unwrap().votes;
    fs::create_dir(home.path().join(HANDOVERS_FILE)).unwrap();
    let handover = AnchorLog::new(&charter("ours"), PeerKey([0; 32])).anchor().clone();
    assert!(votes.write(&VoteFile::founders(), &[handover], false).is_err());
    assert!(!home.path().join(VOTES_FILE).exists());
}

#[test]
fn a_founder_that_has_lost_its_votes_to_damage_is_not_given_the_first_file_again() {
    let home = tempdir().unwrap();
    fs::write(home.path().join(VOTES_FILE), b"damaged").unwrap();
    make_founder(home.path()).unwrap();
    assert_eq!(read_votes(home.path()).unwrap().0, None);
}

/// A place for shell commands, with a voter's folder in it that is named `peer`.
#[cfg(target_os = "linux")]
struct Shell(tempfile::TempDir, VoteFile);

#[cfg(target_os = "linux")]
impl Shell {
    fn new(is_alone: bool) -> Self {
        // Nothing but a running peer makes the file of one voter among several.
        let mut bytes = postcard::to_stdvec(&VoteFile::founders()).unwrap();
        let flag = bytes.iter().position(|&byte| byte == 1).unwrap();
        bytes[flag] = is_alone.into();
        let shell = Self(tempdir().unwrap(), postcard::from_bytes(&bytes).unwrap());
        assert_eq!(shell.1.is_only_voters(), is_alone);
        shell.vote();
        shell
    }

    fn vote(&self) {
        open(&self.0.path().join("peer")).unwrap().votes.write(&self.1, &[], false).unwrap();
    }

    fn run(&self, line: &str) {
        assert!(std::process::Command::new("sh").args(["-c", line]).current_dir(&self.0).status().unwrap().success());
    }

    fn has_vote(&self, folder: &str) -> bool {
        let found = open(&self.0.path().join(folder)).unwrap().found.votes.unwrap();
        assert!(found == self.1 || found == self.1.clone().copied());
        found == self.1
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_copied_folder_has_no_vote_until_it_is_claimed() {
    for line in ["cp -r peer copy", "cp -a peer copy", "mkdir copy && tar -cC peer . | tar -xC copy"] {
        let shell = Shell::new(false);
        shell.run(line);
        assert!(shell.has_vote("peer") && !shell.has_vote("copy"), "{line}");
        assert!(claim(&shell.0.path().join("copy")).unwrap() && shell.has_vote("copy"), "{line}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn old_files_that_are_put_back_over_their_own_folder_have_no_vote() {
    let lines =
        ["cp -a old/. peer", "cp -a old/votes peer", "tar -cC old . | tar -xC peer", "rm -r peer && mv old peer"];
    // A file system may give every second file the same number.
    for (line, writes) in lines.into_iter().flat_map(|line| [(line, 1), (line, 2)]) {
        let shell = Shell::new(false);
        // Times of birth are as coarse as the kernel's tick.
        shell.run("cp -a peer old && sleep 0.02");
        (0..writes).for_each(|_| shell.vote());
        shell.run(line);
        assert!(!shell.has_vote("peer"), "{line}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn an_old_vote_file_that_is_put_back_by_a_hard_link_has_no_vote() {
    let shell = Shell::new(false);
    shell.run("cp -al peer old");
    shell.vote();
    shell.run("ln -f old/votes peer/votes");
    assert!(!shell.has_vote("peer"), "the old file is taken for the true one");
}

#[test]
#[cfg(target_os = "linux")]
fn a_folder_that_is_started_again_renamed_or_looked_at_keeps_its_vote() {
    for is_alone in [false, true] {
        let shell = Shell::new(is_alone);
        assert!(shell.has_vote("peer") && shell.has_vote("peer"));
        shell.run("mkdir elsewhere && mv peer elsewhere/moved && du -s . && ls -lR >/dev/null");
        assert!(shell.has_vote("elsewhere/moved") && !claim(&shell.0.path().join("elsewhere/moved")).unwrap());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn once_the_founders_new_folder_is_copied_neither_it_nor_the_copy_has_the_vote() {
    // Some file systems record no read for a copy that they make themselves.
    for line in ["cp -a --reflink=never new copy", "mkdir copy && tar --atime-preserve -cC new . | tar -xC copy"] {
        let shell = Shell::new(true);
        let new = shell.0.path().join("new");
        identity(&new).unwrap();
        assert_eq!(make_portable_founder(&new).unwrap(), shell.has_vote("new"));
        shell.run(&format!("sleep 0.02 && {line}"));
        assert!(!shell.has_vote("new") && !shell.has_vote("copy"), "{line}");
        assert!(claim(&shell.0.path().join("copy")).unwrap());
        assert!(!shell.has_vote("new") && shell.has_vote("copy"), "{line}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_only_voters_folder_loses_its_vote_to_a_copy_that_is_as_new_as_itself() {
    let shell = Shell::new(true);
    let records_reads = super::super::place::Witness::post(shell.0.path()).is_some();
    shell.run("cp -a peer backup");
    shell.vote();
    assert!(shell.has_vote("peer") && !shell.has_vote("backup"));
    shell.run("cp -a --reflink=never peer copy");
    assert_eq!((shell.has_vote("peer"), shell.has_vote("copy")), (!records_reads, false));
}

#[test]
#[cfg(target_os = "linux")]
fn a_copy_by_hard_links_that_is_claimed_keeps_its_vote_when_the_original_is_deleted() {
    let shell = Shell::new(true);
    shell.run("sleep 0.02 && cp -al peer copy");
    assert!(claim(&shell.0.path().join("copy")).unwrap());
    shell.run("sleep 0.02 && rm -r peer");
    assert!(shell.has_vote("copy"));
}

/// Whether the original and its copy both have the vote, once the copy has been made by `line`, and claimed.
#[cfg(target_os = "linux")]
fn both_vote(is_alone: bool, line: &str) -> bool {
    let shell = Shell::new(is_alone);
    shell.run(line);
    assert!(claim(&shell.0.path().join("copy")).unwrap() && shell.has_vote("copy"));
    shell.has_vote("peer")
}

/// Such an original has the bytes and the times that it would have had with no copy.
#[test]
#[cfg(target_os = "linux")]
fn a_folder_that_was_copied_without_a_trace_keeps_its_vote_beside_the_claimed_copy() {
    assert!(both_vote(true, "mkdir copy && tar --atime-preserve=system -cC peer . | tar -xC copy"));
    assert!(both_vote(false, "cp -a peer copy"));
}

/// A backup is byte for byte a folder that was moved.
#[test]
#[cfg(target_os = "linux")]
fn an_old_backup_has_no_vote_unless_its_user_claims_it() {
    let shell = Shell::new(true);
    shell.run("cp -a peer backup");
    shell.vote();
    assert!(!shell.has_vote("backup"));
    assert!(claim(&shell.0.path().join("backup")).unwrap() && shell.has_vote("backup"));
}

#[test]
#[cfg(target_os = "linux")]
fn a_vote_file_that_was_moved_aside_and_is_moved_back_has_no_vote() {
    let shell = Shell::new(false);
    shell.run("mv peer/votes aside");
    shell.vote();
    shell.run("mv aside peer/votes");
    assert!(!shell.has_vote("peer"), "the old file is taken for the true one");
}

#[test]
#[cfg(target_os = "linux")]
fn an_old_vote_file_that_is_put_back_by_a_hard_link_and_then_touched_has_no_vote() {
    let shell = Shell::new(false);
    shell.run("cp -al peer old");
    shell.vote();
    shell.run("ln -f old/votes peer/votes && touch peer/votes");
    assert!(!shell.has_vote("peer"), "the old file is taken for the true one");
}

#[test]
#[cfg(target_os = "linux")]
fn a_note_of_the_newest_vote_file_that_a_power_cut_has_left_old_or_torn_takes_no_vote_away() {
    for line in ["cp old-note peer/votes.place", "truncate -s 9 peer/votes.place", "rm peer/votes.place"] {
        let shell = Shell::new(false);
        // Times of birth are as coarse as the kernel's tick.
        shell.run("cp peer/votes.place old-note && sleep 0.02");
        shell.vote();
        shell.run(line);
        assert!(shell.has_vote("peer"), "{line}");
    }
}
