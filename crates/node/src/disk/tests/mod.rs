//! What a folder survives, and what it refuses.

use std::fs;
use std::path::Path;

use swarmstep_protocol::{Ballot, Charter, Contents, Epoch, Manifest, Samples, Seal, Staleness, UncheckedSeal};
use swarmstep_tensor::{Chunk, Codec, Model, checkpoint};
use swarmstep_trust::Organiser;
use tempfile::tempdir;

use super::*;

mod format;
mod outer_mark;
#[cfg(target_os = "linux")]
mod token;
mod updates;
mod votes;

fn state() -> Vec<Chunk> {
    Model::flat(1000, 0.1).with_chunk_len(256).cut(&(0..1000).map(|index| index as f32).collect::<Vec<_>>())
}

fn charter(name: &str) -> Charter {
    Charter {
        name: name.into(),
        model: Model::flat(1000, 0.1).with_chunk_len(256),
        initial_state: Manifest(state().iter().map(Chunk::hash).collect()),
        target: Samples(10),
        rows: None,
        staleness: Staleness::Zero,
        checkpoint_every: 5,
        gradient_limit: 1e6,
        codec: Codec::F32,
        founder: public_key([2; 32]),
        go_on_alone: false,
        clauses: Default::default(),
    }
}

fn organiser(run: &str) -> Organiser {
    Organiser::with_secret([1; 32], charter(run))
}

fn survey(path: &Path, run: &str) -> Result<Survey, FolderError> {
    Survey::of(path, organiser(run).charter().run())
}

fn occupy(survey: Survey) -> Result<Folder, FolderError> {
    survey.occupy(organiser("ours").charter(), &organiser("ours").invite(&"ada".parse().unwrap(), 0))
}

fn open(path: &Path) -> Result<Folder, FolderError> {
    occupy(survey(path, "ours")?)
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn seal_in(ballot: u64) -> UncheckedSeal {
    UncheckedSeal { ballot: Ballot(ballot), ..Seal::genesis(&charter("ours")).unchecked() }
}

fn logged(path: &Path) -> Vec<Option<u64>> {
    read_seals(path).unwrap().0.map(|seal| seal.ok().map(|seal| seal.ballot.0)).collect()
}

#[test]
fn a_folder_serves_one_peer_at_a_time_and_one_run_for_good() {
    let home = tempdir().unwrap();
    let folder = open(home.path()).unwrap();
    assert!(matches!(open(home.path()), Err(FolderError::InUse(_))));
    drop(folder);
    assert!(matches!(survey(home.path(), "theirs"), Err(FolderError::AnotherRun { .. })));
    assert_eq!(read_charter(home.path()).unwrap(), Some(charter("ours")));
}

#[test]
fn a_folder_is_free_once_its_peer_has_left_though_a_child_process_still_has_its_lock_open() {
    let home = tempdir().unwrap();
    let inherited = open(home.path()).unwrap().lock._file.0.try_clone().unwrap();
    assert!(open(home.path()).is_ok());
    drop(inherited);
}

#[test]
fn of_two_peers_that_race_for_a_new_folder_one_is_refused() {
    let home = tempdir().unwrap();
    let slow = survey(home.path(), "ours").unwrap();
    drop(open(home.path()).unwrap());
    assert!(matches!(occupy(slow), Err(FolderError::InUse(_))));
}

#[test]
fn an_identity_lasts_is_private_and_is_never_replaced() {
    let home = tempdir().unwrap();
    let (path, file) = (home.path().join("new"), home.path().join("new").join(IDENTITY_FILE));
    let key = identity(&path).unwrap();
    assert_eq!(survey(&path, "ours").unwrap().identity.key(), key);
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&fs::metadata(&file).unwrap()) & 0o777, 0o600);
    edit(&file, |bytes| bytes[3] ^= 1);
    assert!(matches!(open(&path), Err(FolderError::Damaged(_))));
}

#[test]
fn a_mark_survives_damage_to_either_copy_and_never_falls_to_zero() {
    let home = tempdir().unwrap();
    open(home.path()).unwrap().mark.write(Epoch(300)).unwrap();
    let copies = ["mark.0", "mark.1"].map(|name| home.path().join(name));
    for copy in &copies {
        edit(copy, |bytes| bytes[33] ^= 1);
        assert_eq!(open(home.path()).unwrap().found.mark, Epoch(300));
    }
    copies.iter().for_each(|copy| edit(copy, Vec::clear));
    assert!(matches!(open(home.path()), Err(FolderError::MarkLost(_))));
}

#[test]
fn a_copy_of_the_mark_that_a_crash_left_behind_is_brought_up_though_no_new_file_can_be_made() {
    let home = tempdir().unwrap();
    let [first, second] = MARK_FILES.map(|name| home.path().join(name));
    open(home.path()).unwrap().mark.write(Epoch(7)).unwrap();
    let old = fs::read(&second).unwrap();
    open(home.path()).unwrap().mark.write(Epoch(8)).unwrap();
    fs::write(&second, old).unwrap();
    fs::create_dir(second.with_extension(UNFINISHED)).unwrap();
    drop(open(home.path()).unwrap());
    assert_eq!(fs::read(first).unwrap(), fs::read(second).unwrap());
}

#[test]
fn the_seal_log_goes_on_after_a_tear_at_any_byte() {
    let home = tempdir().unwrap();
    let path = home.path().join("seals.log");
    let mut log = open(home.path()).unwrap().seals.unwrap();
    (1..=2).for_each(|ballot| log.append_all([seal_in(ballot)]).unwrap());
    let whole = fs::read(&path).unwrap();
    for kept in whole.len() / 2..whole.len() {
        for filler in [&[][..], &vec![0xAA; whole.len() - kept]] {
            fs::write(&path, [&whole[..kept], filler].concat()).unwrap();
            assert_eq!(logged(home.path()), [Some(1)]);
        }
    }
    open(home.path()).unwrap().seals.unwrap().append_all([seal_in(3)]).unwrap();
    assert_eq!(logged(home.path()), [Some(1), Some(3)]);
    edit(&path, |bytes| bytes[50] ^= 1);
    assert_eq!(logged(home.path()), [None, Some(3)]);
}

#[test]
fn so_it_does_after_a_tear_in_a_seal_that_is_much_longer_than_the_last() {
    for filler in [0, 0xAA] {
        let home = tempdir().unwrap();
        let path = home.path().join(SEALS_FILE);
        let append = |seal| open(home.path()).unwrap().seals.unwrap().append_all([seal]).unwrap();
        for ballot in 1..=2 {
            let whole = fs::read(&path).map_or(0, |bytes| bytes.len());
            let genesis = Seal::genesis(&charter("ours"));
            let body = swarmstep_protocol::Body {
                bases: vec![genesis.hash(); 100],
                ..swarmstep_protocol::Body::clone(&genesis)
            };
            append(UncheckedSeal { proposal: swarmstep_protocol::UncheckedProposal::new(body), ..seal_in(9) });
            edit(&path, |bytes| bytes[whole..].fill(filler));
            append(seal_in(ballot));
        }
        assert_eq!(logged(home.path()), [Some(1), Some(2)]);
        // An earlier release would have left the zeros there.
        edit(&path, |bytes| drop(bytes.splice(bytes.len() / 2..bytes.len() / 2, [0; 3000])));
        assert_eq!(logged(home.path()), [Some(1), Some(2)]);
    }
}

#[test]
fn a_folder_serves_one_volunteer_for_good_whatever_their_invitation() {
    let (home, organiser) = (tempdir().unwrap(), organiser("ours"));
    let occupy_as = |name: &str, serial| {
        survey(home.path(), "ours")?
            .occupy(organiser.charter(), &organiser.invite(&name.parse().unwrap(), serial))
            .map(drop)
    };
    occupy_as("ada", 0).unwrap();
    assert!(matches!(occupy_as("carl", 0), Err(FolderError::AnothersFolder { .. })));
    let carls = organiser.invite(&"carl".parse().unwrap(), 0);
    let kept = crate::disk::while_idle(home.path(), Some(&carls), || panic!("this would change ada's caps"));
    assert!(matches!(kept, Err(FolderError::AnothersFolder { .. })));
    occupy_as("ada", 1).unwrap();
}

#[test]
fn so_it_does_after_a_tear_in_seals_that_were_written_together() {
    let home = tempdir().unwrap();
    let path = home.path().join(SEALS_FILE);
    let mut log = open(home.path()).unwrap().seals.unwrap();
    log.append_all([seal_in(1)]).unwrap();
    let first = fs::read(&path).unwrap().len();
    log.append_all((2..=5).map(seal_in)).unwrap();
    assert_eq!(logged(home.path()), [1, 2, 3, 4, 5].map(Some));
    let whole = fs::read(&path).unwrap();
    // Their header is synced before them.
    for at in (first + 8..whole.len() - 100).step_by(7) {
        let hole = [&whole[..at], &[0xAA; 50], &whole[at + 50..]].concat();
        for torn in [whole[..at].to_vec(), [&whole[..at], &vec![0; whole.len() - at]].concat(), hole] {
            fs::write(&path, torn).unwrap();
            assert_eq!(logged(home.path()), [Some(1)]);
        }
    }
    open(home.path()).unwrap().seals.unwrap().append_all((6..=7).map(seal_in)).unwrap();
    assert_eq!(logged(home.path()), [1, 6, 7].map(Some));
}

#[test]
fn a_full_seal_log_makes_room_unless_the_folder_is_to_keep_them_all() {
    for (keeps_all, first) in [(false, 5), (true, 1)] {
        let home = tempdir().unwrap();
        let mut log = open(home.path()).unwrap().seals.unwrap();
        if keeps_all {
            keep_all_seals(home.path()).unwrap();
        }
        log.append_all([seal_in(1)]).unwrap();
        log.full_bytes = 2 * fs::metadata(home.path().join(SEALS_FILE)).unwrap().len();
        (2..=7).for_each(|ballot| log.append_all([seal_in(ballot)]).unwrap());
        assert_eq!(logged(home.path()), (first..=7).map(Some).collect::<Vec<_>>());
    }
}

#[test]
fn a_damaged_header_is_not_taken_for_the_end_of_the_seal_log() {
    let home = tempdir().unwrap();
    let mut log = open(home.path()).unwrap().seals.unwrap();
    (1..=3).for_each(|ballot| log.append_all([seal_in(ballot)]).unwrap());
    edit(&home.path().join(SEALS_FILE), |bytes| {
        let second = bytes.len() / 3;
        bytes[second] ^= 1;
    });
    open(home.path()).unwrap().seals.unwrap().append_all([seal_in(4)]).unwrap();
    assert_eq!(logged(home.path()), [Some(1), None, Some(3), Some(4)]);
}

#[test]
fn damage_that_reaches_beyond_the_last_seal_is_not_taken_for_a_torn_write_nor_cut_off() {
    let home = tempdir().unwrap();
    let mut log = open(home.path()).unwrap().seals.unwrap();
    (1..=4).for_each(|ballot| log.append_all([seal_in(ballot)]).unwrap());
    let (path, older) = (home.path().join(SEALS_FILE), home.path().join("older-seals.log"));
    let whole = fs::read(&path).unwrap();
    let record = whole.len() / 4;
    for kept in [0, 2 * record, 2 * record + 20, 3 * record - 1] {
        fs::write(&path, [&whole[..kept], &vec![0xAA; whole.len() - kept]].concat()).unwrap();
        assert_eq!(logged(home.path()).last(), Some(&None), "{kept}");
        open(home.path()).unwrap().seals.unwrap().append_all([seal_in(5)]).unwrap();
        assert!(logged(home.path()).ends_with(&[None, Some(5)]), "{kept}");
    }
    // A log is put aside only after a whole record.
    fs::write(&path, &whole[..record]).unwrap();
    fs::write(&older, &whole[..2 * record - 1]).unwrap();
    assert_eq!(logged(home.path()), [Some(1), None, Some(1)]);
}

#[test]
fn restarts_do_not_cut_damaged_seals_off_one_by_one() {
    let home = tempdir().unwrap();
    let mut log = open(home.path()).unwrap().seals.unwrap();
    (1..=4).for_each(|ballot| log.append_all([seal_in(ballot)]).unwrap());
    edit(&home.path().join(SEALS_FILE), |bytes| {
        let record = bytes.len() / 4;
        (1..4).for_each(|at| bytes[at * record + 50] ^= 1);
    });
    (0..3).for_each(|_| drop(open(home.path()).unwrap()));
    assert!(logged(home.path()).starts_with(&[Some(1), None]));
}

#[test]
fn a_stored_state_is_listed_loaded_and_deleted() {
    let (home, charter) = (tempdir().unwrap(), charter("ours"));
    let seal = Seal::genesis(&charter);
    for checkpoint in [false, true] {
        open(home.path()).unwrap().states.store(&charter.model, &seal, pages(), checkpoint).unwrap();
        let folder = open(home.path()).unwrap();
        let listed: Vec<_> =
            folder.found.stored.iter().map(|state| (state.seal.proposal.hash(), state.checkpoint)).collect();
        assert_eq!(listed, [(seal.hash(), checkpoint)]);
        assert_eq!(folder.states.load(&charter.model, &seal).unwrap(), state());
    }
    open(home.path()).unwrap().states.delete(seal.hash()).unwrap();
    assert!(state_files(home.path()).unwrap().is_empty());
}

#[test]
#[cfg(target_os = "linux")]
fn a_deleted_state_gives_its_room_back_though_a_chunk_of_it_stays_in_memory() {
    let (home, charter) = (tempdir().unwrap(), charter("ours"));
    let (seal, folder) = (Seal::genesis(&charter), open(home.path()).unwrap());
    folder.states.store(&charter.model, &seal, pages(), false).unwrap();
    // A step hands the chunks of frozen tensors on as they are.
    let frozen = folder.states.open_state(&charter.model, &seal).unwrap().remove(0);
    frozen.recall().unwrap();
    folder.states.delete(seal.hash()).unwrap();
    let states = home.path().canonicalize().unwrap().join(states::STATES_FOLDER);
    let mut open_files = fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| fs::read_link(it.ok()?.path()).ok());
    assert!(!open_files.any(|file| file.starts_with(&states)), "the file is still open");
}

#[test]
fn a_damaged_body_fails_to_load_and_a_damaged_header_is_cleared_away() {
    let (home, charter) = (tempdir().unwrap(), charter("ours"));
    let seal = Seal::genesis(&charter);
    open(home.path()).unwrap().states.store(&charter.model, &seal, pages(), true).unwrap();
    let file = state_files(home.path()).unwrap().remove(0);
    edit(&file, |bytes| *bytes.last_mut().unwrap() ^= 1);
    assert!(open(home.path()).unwrap().states.load(&charter.model, &seal).is_err());
    edit(&file, |bytes| bytes.truncate(100));
    fs::write(file.with_extension(file::UNFINISHED), b"half").unwrap();
    assert!(open(home.path()).unwrap().found.stored.is_empty());
    assert_eq!(fs::read_dir(file.parent().unwrap()).unwrap().count(), 0);
}

#[test]
fn an_intact_state_that_another_version_wrote_or_a_user_renamed_is_left_alone() {
    let (home, charter) = (tempdir().unwrap(), charter("ours"));
    open(home.path()).unwrap().states.store(&charter.model, &Seal::genesis(&charter), pages(), true).unwrap();
    let file = state_files(home.path()).unwrap().remove(0);
    fs::rename(&file, file.with_file_name("copy.safetensors")).unwrap();
    let metadata = [("swarmstep.seal".into(), hex::encode(file::checksummed(&"a seal of another form")))].into();
    checkpoint::write(&mut fs::File::create(&file).unwrap(), &charter.model, &state(), &metadata).unwrap();
    assert!(open(home.path()).unwrap().found.stored.is_empty());
    assert_eq!(state_files(home.path()).unwrap().len(), 2);
}

#[test]
fn first_weights_that_a_crash_left_unfinished_are_cleared_away() {
    let home = tempdir().unwrap();
    drop(open(home.path()).unwrap());
    let fragment = home.path().join("first-weights").with_extension(UNFINISHED);
    fs::write(&fragment, b"half").unwrap();
    open(home.path()).unwrap();
    assert!(!fragment.exists());
}

#[test]
fn a_write_that_fails_leaves_the_old_file_and_no_fragment() {
    let home = tempdir().unwrap();
    let path = home.path().join("file");
    file::write(&path, b"old").unwrap();
    let full = file::replace(&path, |file| {
        std::io::Write::write_all(file, b"ne")?;
        Err(std::io::Error::from(std::io::ErrorKind::StorageFull))
    });
    assert!(full.is_err());
    assert_eq!(fs::read(&path).unwrap(), b"old");
    assert_eq!(fs::read_dir(home.path()).unwrap().count(), 1);
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(32))]

    #[test]
    fn a_mangled_file_is_refused_or_gives_only_what_was_written(blows: [(proptest::sample::Index, u8); 3]) {
        let home = tempdir().unwrap();
        let mut folder = open(home.path()).unwrap();
        folder.mark.write(Epoch(300)).unwrap();
        (1..=3).for_each(|ballot| folder.seals.as_mut().unwrap().append_all([seal_in(ballot)]).unwrap());
        drop(folder);
        let mangle = |name: &str| {
            edit(&home.path().join(name), |bytes| blows.iter().for_each(|(place, byte)| *place.get_mut(bytes) = *byte));
        };
        let log = || fs::read(home.path().join(SEALS_FILE)).unwrap();
        let written = log();
        ["mark.0", SEALS_FILE].into_iter().for_each(mangle);
        let (mangled, record_bytes) = (log(), written.len() / 3);
        let records = written.chunks(record_bytes).zip(mangled.chunks(record_bytes)).zip(1..);
        let expected = records.map(|((before, after), ballot)| (before == after).then_some(ballot)).collect();
        assert_eq!(open(home.path()).unwrap().found.mark, Epoch(300));
        // Damaged records in a row may be reported as one, and at the end they pass for a torn tail.
        let outline = |mut records: Vec<Option<u64>>| {
            records.dedup_by(|a, b| a.is_none() && b.is_none());
            records.pop_if(|last| last.is_none());
            records
        };
        assert_eq!(outline(logged(home.path())), outline(expected));
        mangle("charter");
        assert!(read_charter(home.path()).ok().is_none_or(|read| read == Some(charter("ours"))));
    }
}

#[cfg(windows)]
#[test]
fn a_file_that_a_scanner_holds_for_a_moment_is_replaced_all_the_same() {
    use std::os::windows::fs::OpenOptionsExt;

    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("scanned");
    file::write(&path, b"old").unwrap();
    let mut scanner = Some(fs::OpenOptions::new().read(true).share_mode(0).open(&path).unwrap());
    let (new, mut attempts) = (folder.path().join("new"), 0);
    fs::write(&new, b"new").unwrap();
    let rename = || {
        attempts += 1;
        fs::rename(&new, &path).inspect_err(|_| scanner = None)
    };
    file::patiently(rename).unwrap();
    assert_eq!((attempts, fs::read(&path).unwrap()), (2, b"new".to_vec()));
}

fn pages() -> Vec<Page> {
    state().into_iter().map(Page::new).collect()
}

#[test]
fn an_encoded_chunk_comes_back_from_the_shelf_as_it_was() {
    let (coded, folder) = (Codec::Int8.encode(&state()[0], &[], 1), tempdir().unwrap());
    let page = Page::new(coded.clone());
    Shelf::new(folder.path().into()).put(&page).unwrap();
    assert!(page.is_shelved() && page.format() == coded.format());
    assert_eq!(page.recall().unwrap(), coded);
    assert!(!page.is_shelved());
}

#[cfg(unix)]
#[test]
fn no_two_peers_write_one_folder_though_its_lock_file_or_the_whole_of_it_is_deleted() {
    let home = tempfile::tempdir().unwrap();
    let path = home.path().join("peer");
    let first = open(&path).unwrap();
    std::fs::remove_file(path.join("lock")).unwrap();
    assert!(matches!(open(&path), Err(FolderError::InUse(_))));

    std::fs::remove_dir_all(&path).unwrap();
    let second = open(&path).unwrap();
    assert!(matches!(first.lock.renew(), Err(FolderError::InUse(_))));
    assert!(second.lock.renew().is_ok());
}

#[test]
fn a_stored_download_comes_back_as_far_as_its_file_goes() {
    let (folder, charter) = (tempdir().unwrap(), charter("ours"));
    let (path, seal) = (folder.path().join("state.download"), Seal::genesis(&charter));
    let pages = state().into_iter().enumerate().map(|(at, chunk)| (at != 1).then(|| Page::new(chunk)));
    store_download(folder.path(), &seal, pages.collect()).unwrap();
    assert_eq!(download_seal(folder.path()).unwrap().proposal.hash(), seal.hash());
    let intact = || {
        let chunks = load_download(folder.path(), &charter.model).unwrap().into_iter().zip(state());
        Vec::from_iter(chunks.map(|(read, chunk)| read.is_some_and(|it| it.hash() == chunk.hash())))
    };
    assert_eq!(intact(), [true, false, true, true]);
    edit(&path, |bytes| _ = bytes.pop());
    assert_eq!(intact(), [true, false, true, false]);
    edit(&path, |bytes| bytes[9] ^= 1);
    assert!(download_seal(folder.path()).is_none() && !path.exists());
}
