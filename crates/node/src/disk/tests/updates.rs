//! A holder's stored updates.

use super::*;

/// A seal, and the folder's one update file, which is that seal's.
fn store(home: &Path) -> (Seal, std::path::PathBuf) {
    let seal = Seal::genesis(&charter("ours"));
    open(home).unwrap().updates.store(&seal, pages()).unwrap();
    (seal, update_files(home).unwrap().remove(0))
}

fn listed(home: &Path) -> usize {
    open(home).unwrap().found.updates.len()
}

fn load(home: &Path, seal: &Seal) -> Option<Vec<Chunk>> {
    let update = open(home).unwrap().updates.load(&charter("ours"), seal).ok()?;
    Some(update.into_iter().map(|chunk| chunk.decode()).collect())
}

#[test]
fn an_update_that_is_stored_twice_is_listed_once_loaded_and_deleted() {
    let home = tempdir().unwrap();
    store(home.path());
    let (seal, _) = store(home.path());
    assert_eq!((listed(home.path()), load(home.path(), &seal)), (1, Some(state())));
    open(home.path()).unwrap().updates.delete(seal.hash()).unwrap();
    assert_eq!((listed(home.path()), load(home.path(), &seal)), (0, None));
}

#[test]
fn a_torn_update_never_loads_and_is_cleared_away_if_its_seal_is_torn() {
    let home = tempdir().unwrap();
    let (seal, file) = store(home.path());
    let whole = fs::read(&file).unwrap();
    let header_bytes = whole.len() - charter("ours").gradient_bytes() as usize;
    for kept in [0, 3, 4, header_bytes - 1, header_bytes, header_bytes + 1, whole.len() - 1] {
        fs::write(&file, &whole[..kept]).unwrap();
        assert_eq!(load(home.path(), &seal), None, "{kept}");
        assert_eq!((listed(home.path()) == 1, file.exists()), (kept >= header_bytes, kept >= header_bytes), "{kept}");
    }
}

#[test]
fn a_damaged_seal_is_cleared_away_and_a_damaged_chunk_comes_back_with_another_hash() {
    let home = tempdir().unwrap();
    // The last byte of the length, and one of the seal.
    for at in [3, 50] {
        let (_, file) = store(home.path());
        edit(&file, |bytes| bytes[at] ^= 0x80);
        assert_eq!((listed(home.path()), file.exists()), (0, false));
    }
    let (seal, file) = store(home.path());
    edit(&file, |bytes| *bytes.last_mut().unwrap() ^= 1);
    assert_ne!(Chunk::root(&load(home.path(), &seal).unwrap()), Chunk::root(&state()));
}

#[test]
fn fragments_and_updates_under_another_seals_name_are_cleared_away() {
    let home = tempdir().unwrap();
    let (_, file) = store(home.path());
    let another_seals = format!("000000000007-{}.update", swarmstep_tensor::Hash::of(b"other"));
    for copy in [file.with_extension(UNFINISHED), file.with_file_name(another_seals)] {
        fs::copy(&file, copy).unwrap();
    }
    assert_eq!((listed(home.path()), fs::read_dir(file.parent().unwrap()).unwrap().count()), (1, 1));
}

#[cfg(unix)]
#[test]
fn an_update_is_not_taken_for_gone_while_its_disk_is_unplugged() {
    let drives = tempdir().unwrap();
    let [home, unplugged] = ["home", "unplugged"].map(|name| drives.path().join(name));
    fs::create_dir(&home).unwrap();
    let (seal, file) = store(&home);
    let folder = open(&home).unwrap();
    let failure = || folder.updates.load(&charter("ours"), &seal).err().map(|error| error.kind());
    fs::rename(&home, &unplugged).unwrap();
    assert_eq!(failure(), Some(std::io::ErrorKind::Other));
    fs::rename(&unplugged, &home).unwrap();
    assert_eq!(failure(), None);
    fs::remove_dir_all(file.parent().unwrap()).unwrap();
    assert_eq!(failure(), Some(std::io::ErrorKind::NotFound));
}

#[test]
#[cfg(unix)]
fn an_update_that_is_not_found_at_the_start_is_looked_for_a_while_longer() {
    for (misses, is_found) in [(7, true), (8, false)] {
        let home = tempdir().unwrap();
        let (file, away) = (store(home.path()).1, home.path().join("away"));
        fs::rename(&file, &away).unwrap();
        std::os::unix::fs::symlink("nowhere", &file).unwrap();
        let mut unreadable = open(home.path()).unwrap().unreadable;
        (0..misses).for_each(|_| _ = unreadable.reread());
        assert_eq!(unreadable.highest_epoch().is_some(), is_found, "after {misses} misses");
        fs::rename(&away, &file).unwrap();
        assert_eq!(unreadable.reread().is_some_and(|(_, updates)| updates.len() == 1), is_found);
    }
}
