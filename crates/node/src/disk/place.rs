//! Where a file is, in terms that a restart or a rename leaves alone and that no copy of it has.
//!
//! Paths and device numbers will not do, since they change. Nor will modification times, which `cp -a`, rsync and tar
//! put back. A file's number and its time of birth are the file system's own. A snapshot of a whole disk keeps them too.

use std::fs::{self, File, FileTimes, Metadata};
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::file;

/// The place of the vote file that was written last.
pub(super) const NEWEST_FILE: &str = "votes.place";
/// A file that no peer reads. If something has, the folder has probably been copied.
const WITNESS_FILE: &str = "witness";
const WITNESS_TEXT: &str = "The time at which this file was last read shows whether its folder has been copied.\n";

/// What the file system says of one file. Each part is `None` where it keeps no such thing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Place {
    number: Option<u64>,
    /// Numbers are used again, and files that are put back over others keep the others' numbers.
    born: Option<SystemTime>,
    /// A copy by hard links shares the file, but not the folder.
    folder_born: Option<SystemTime>,
}

impl Place {
    pub(super) fn of(file: &File, folder: &Path) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let (born, folder_born) = (metadata.created().ok(), fs::metadata(folder)?.created().ok());
        // Windows gives a file the time of birth of the one that it replaces.
        Ok(Self { number: number(file, &metadata)?, born: born.filter(|_| cfg!(unix)), folder_born })
    }

    /// Notes that the folder's newest vote file is here, once that is synced. The note needs no sync and may fail, since
    /// an old or damaged one accuses no file.
    pub(super) fn note_as_newest(&self, folder: &Path) {
        let note = File::options().write(true).create(true).truncate(false).open(folder.join(NEWEST_FILE));
        let bytes = file::checksummed(self);
        let _ = note.and_then(|mut note| note.write_all(&bytes).and_then(|()| note.set_len(bytes.len() as u64)));
    }

    /// Whether this very folder has had a later vote file. One that was moved aside and back is still in its place.
    pub(super) fn is_superseded(&self, folder: &Path) -> bool {
        let newest = fs::read(folder.join(NEWEST_FILE)).ok().and_then(|bytes| file::verified::<Self>(&bytes));
        newest.is_some_and(|newest| {
            newest != *self && newest.folder_born == self.folder_born && self.born.is_some() && newest.born >= self.born
        })
    }

    /// Empties a note that would accuse this new file, if its writer were killed before the next. That is so if the file
    /// before it was born within the same tick of the file system's clock.
    pub(super) fn drop_note_of_twin(&self, folder: &Path) -> io::Result<()> {
        if self.is_superseded(folder) { File::create(folder.join(NEWEST_FILE))?.sync_all() } else { Ok(()) }
    }

    /// Whether the file system keeps anything by which a copy could differ.
    pub(super) fn is_telling(&self) -> bool {
        self.number.is_some() || self.born.is_some() || self.folder_born.is_some()
    }
}

/// A file system with no table of inodes, such as FAT, makes new numbers up at each mount.
#[cfg(unix)]
fn number(file: &File, metadata: &Metadata) -> io::Result<Option<u64>> {
    use std::os::unix::fs::MetadataExt;
    Ok((rustix::fs::fstatvfs(file)?.f_files > 0).then_some(metadata.ino()))
}

#[cfg(windows)]
fn number(file: &File, _: &Metadata) -> io::Result<Option<u64>> {
    Ok(Some(winapi_util::file::information(file)?.file_index()))
}

/// When a folder's witness was last read, and when that time was last set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Witness {
    read: SystemTime,
    changed: (i64, i64),
}

impl Witness {
    /// Sees that `folder` has an unread one. `None` if its file system does not record reads.
    pub(super) fn post(folder: &Path) -> Option<Self> {
        Self::of(folder).filter(|witness| witness.read == SystemTime::UNIX_EPOCH).or_else(|| {
            let posted = Self::renew(folder);
            if posted.is_none() {
                Self::dismiss(folder);
            }
            posted
        })
    }

    fn renew(folder: &Path) -> Option<Self> {
        let (path, never) = (folder.join(WITNESS_FILE), FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH));
        let mut file = File::create(&path).ok()?;
        file.write_all(WITNESS_TEXT.as_bytes()).and_then(|()| file.set_times(never)).ok()?;
        fs::read(&path).ok()?;
        Self::of(folder).filter(|trial| trial.read != SystemTime::UNIX_EPOCH)?;
        file.set_times(never).and_then(|()| file.sync_all()).ok()?;
        Self::of(folder)
    }

    #[cfg(unix)]
    pub(super) fn of(folder: &Path) -> Option<Self> {
        use std::os::unix::fs::MetadataExt;
        let metadata = fs::metadata(folder.join(WITNESS_FILE)).ok()?;
        Some(Self { read: metadata.accessed().ok()?, changed: (metadata.ctime(), metadata.ctime_nsec()) })
    }

    /// Windows records a read only some time later, if at all.
    #[cfg(not(unix))]
    pub(super) fn of(_: &Path) -> Option<Self> {
        None
    }

    pub(super) fn dismiss(folder: &Path) {
        let _ = fs::remove_file(folder.join(WITNESS_FILE));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_note_is_left_to_accuse_a_file_that_was_born_in_the_same_second_as_the_one_before() {
        let home = tempfile::tempdir().unwrap();
        let [before, new] =
            [1, 2].map(|it| Place { number: Some(it), born: Some(SystemTime::UNIX_EPOCH), folder_born: None });
        before.note_as_newest(home.path());
        assert!(new.is_superseded(home.path()));
        new.drop_note_of_twin(home.path()).unwrap();
        assert!(!new.is_superseded(home.path()));
        new.note_as_newest(home.path());
        assert!(before.is_superseded(home.path()));
    }
}
