//! What the lab does to the folders of peers that are not running, and how it weighs those of peers that are.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use swarmstep_node::disk::{IDENTITY_FILE, MARK_FILES, SEALS_FILE, UNFINISHED, claim, state_files, update_files};
use swarmstep_tensor::{Chunk, Model, checkpoint};
use walkdir::{DirEntry, WalkDir};

use crate::record::Digest;

/// The lengths of all files beneath a folder. Its peer may delete one meanwhile, which then does not count.
pub(super) fn used_bytes(folder: &Path) -> u64 {
    let found = WalkDir::new(folder).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    found.filter(|metadata| metadata.is_file()).map(|metadata| metadata.len()).sum()
}

/// Empties a folder but for its identity. The invitation is handed over anew at each start.
pub(super) fn wipe(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else if entry.file_name() != IDENTITY_FILE {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// The files of the stored states and updates.
fn stored_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    Ok([state_files(folder)?, update_files(folder)?].concat())
}

/// Changes three bytes of each stored state and update. They lie past the header, so that only a hash can tell.
/// Adding one, unlike flipping a bit, is not undone by doing it twice.
pub(super) fn corrupt(folder: &Path) -> io::Result<()> {
    for path in stored_files(folder)? {
        let file = File::options().read(true).write(true).open(path)?;
        let length = file.metadata()?.len();
        for offset in (5..8).map(|eighths| length * eighths / 8).filter(|offset| *offset < length) {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0].wrapping_add(1)], offset)?;
        }
    }
    Ok(())
}

/// Leaves what a power cut in mid-write could, and worse: the first copy of the mark and the last seal cut short, a
/// fragment of a new state and update, and half of each stored one.
pub(super) fn tear(folder: &Path) -> io::Result<()> {
    let shorten = |path: &Path, keep: fn(u64) -> u64| match File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        file => file.and_then(|file| file.set_len(keep(file.metadata()?.len()))),
    };
    let [first_mark, second_mark] = MARK_FILES.map(|name| folder.join(name));
    // The first copy is overwritten only once there is a second.
    if second_mark.exists() {
        shorten(&first_mark, |bytes| bytes / 2)?;
    }
    shorten(&folder.join(SEALS_FILE), |bytes| bytes.saturating_sub(20))?;
    for path in stored_files(folder)? {
        shorten(&path, |bytes| bytes / 2)?;
        fs::copy(&path, path.with_extension(UNFINISHED))?;
    }
    Ok(())
}

/// All files beneath a folder, by their paths.
#[derive(Clone, Default)]
pub(super) struct Backup(Vec<(PathBuf, Vec<u8>)>);

impl Backup {
    pub(super) fn of(folder: &Path) -> io::Result<Self> {
        let entries = WalkDir::new(folder).into_iter().collect::<Result<Vec<_>, _>>()?;
        let files = entries.into_iter().filter(|entry| entry.file_type().is_file()).map(DirEntry::into_path);
        let read = |path: PathBuf| match fs::read(&path) {
            // A peer that has just been stopped may still finish renaming or deleting a file.
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            bytes => Some(bytes.map(|bytes| (path, bytes))),
        };
        files.filter_map(read).collect::<io::Result<_>>().map(Self)
    }

    /// Copies the files back. A snapshot of the disk would have left the vote file in its place, and a claim does the same.
    pub(super) fn restore(&self, folder: &Path, by_copy: bool) -> io::Result<()> {
        wipe(folder)?;
        self.0.iter().try_for_each(|(path, bytes)| {
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
            fs::write(path, bytes)
        })?;
        if by_copy { Ok(()) } else { claim(folder).map(drop).map_err(io::Error::other) }
    }
}

/// The file in which a peer has stored this state, if its bytes really have that hash.
pub(super) fn find_state(folder: &Path, model: &Model, state: Digest) -> Option<PathBuf> {
    let root = |path: &Path| {
        let stored = checkpoint::read(BufReader::new(File::open(path).ok()?), model).ok()?;
        Some(Digest(Chunk::root(&stored.state)))
    };
    state_files(folder).ok()?.into_iter().rev().find(|path| root(path) == Some(state))
}

/// Deletes the stored states and updates, which are nearly all of a folder's bytes.
pub(super) fn delete_states(folder: &Path) -> io::Result<()> {
    stored_files(folder)?.into_iter().try_for_each(fs::remove_file)
}

#[cfg(test)]
mod tests {
    use swarmstep_node::disk::identity;

    use super::*;
    use crate::scenario::PaddingOptimizer;
    use crate::standin::StandIn;

    /// A peer's folder with one stored state, and that state's root.
    fn folder(stand_in: &StandIn) -> (tempfile::TempDir, Digest) {
        let (folder, state) = (tempfile::tempdir().unwrap(), stand_in.initial_state());
        identity(folder.path()).unwrap();
        fs::create_dir(folder.path().join("states")).unwrap();
        let file = File::create(folder.path().join("states/0.safetensors")).unwrap();
        checkpoint::write(file, stand_in.model(), &state, &checkpoint::Metadata::new()).unwrap();
        let root = Digest(Chunk::root(&state));
        assert!(find_state(folder.path(), stand_in.model(), root).is_some());
        (folder, root)
    }

    #[test]
    fn a_stray_file_among_the_states_counts_as_used_disk() {
        let (folder, _) = folder(&StandIn::new(1, 0.0, PaddingOptimizer::Sgd));
        let before = used_bytes(folder.path());
        fs::write(folder.path().join("states/stray"), [0; 1000]).unwrap();
        assert_eq!(used_bytes(folder.path()), before + 1000);
    }

    #[test]
    fn a_wiped_folder_keeps_its_identity_and_nothing_else() {
        let (folder, _) = folder(&StandIn::new(1, 0.0, PaddingOptimizer::Sgd));
        let key = identity(folder.path()).unwrap();
        wipe(folder.path()).unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
        assert_eq!(identity(folder.path()).unwrap(), key);
    }

    #[test]
    fn a_restored_folder_has_its_old_files_and_no_newer_ones() {
        let stand_in = StandIn::new(1, 0.0, PaddingOptimizer::Sgd);
        let (folder, root) = folder(&stand_in);
        let nested = folder.path().join("any/depth/file");
        fs::create_dir_all(nested.parent().unwrap()).unwrap();
        fs::write(&nested, "old").unwrap();
        let backup = Backup::of(folder.path()).unwrap();
        fs::write(&nested, "new").unwrap();
        tear(folder.path()).unwrap();
        assert_eq!(find_state(folder.path(), stand_in.model(), root), None);
        backup.restore(folder.path(), false).unwrap();
        assert_eq!(fs::read(nested).unwrap(), b"old");
        assert!(find_state(folder.path(), stand_in.model(), root).is_some());
        assert_eq!(fs::read_dir(folder.path().join("states")).unwrap().count(), 1);
    }

    #[test]
    fn stored_updates_are_corrupted_torn_and_deleted_with_the_states() {
        let (folder, _) = folder(&StandIn::new(1, 0.0, PaddingOptimizer::Sgd));
        let update = folder.path().join("updates/1.update");
        fs::create_dir(update.parent().unwrap()).unwrap();
        fs::write(&update, [0; 8]).unwrap();
        corrupt(folder.path()).unwrap();
        assert_eq!(fs::read(&update).unwrap(), [0, 0, 0, 0, 0, 1, 1, 1]);
        tear(folder.path()).unwrap();
        assert_eq!(fs::read(&update).unwrap(), [0; 4]);
        delete_states(folder.path()).unwrap();
        assert!(!update.exists());
    }

    #[test]
    fn a_corrupted_state_keeps_its_header_and_stays_wrong_when_corrupted_again() {
        let stand_in = StandIn::new(1, 0.0, PaddingOptimizer::Sgd);
        let (folder, root) = folder(&stand_in);
        for _ in 0..2 {
            corrupt(folder.path()).unwrap();
            assert!(checkpoint::read_metadata(File::open(&state_files(folder.path()).unwrap()[0]).unwrap()).is_ok());
            assert_eq!(find_state(folder.path(), stand_in.model(), root), None);
        }
    }
}
