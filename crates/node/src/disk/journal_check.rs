//! Checking that the last state and the updates which this life has stored are still there and unchanged.
//!
//! An update is of use only with all that come before it. So one that is added to a broken journal must not count as synced.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use swarmstep_protocol::Time;
use swarmstep_tensor::Hash;

use super::states::forget_cached;

/// A state of up to this size is read through at every check, and so are updates that together are no larger.
const ALWAYS_READ_BYTES: u64 = 16_000_000;
/// A longer journal's files are read through in turn, at this average pace.
const REREAD_BYTES_PER_S: f64 = 1e6;
/// Opening a file counts as reading so much.
const LEAST_BYTES: u64 = 100_000;
const PIECE_BYTES: u64 = 1 << 20;

#[derive(Clone, PartialEq)]
struct Written {
    seal: Hash,
    path: PathBuf,
    bytes: u64,
    modified: Option<SystemTime>,
    /// A large state has none. The protocol has that read through now and then.
    digest: Option<Hash>,
}

impl Written {
    /// A file that has just been written. One that cannot be read back fails the next check.
    fn new(seal: Hash, path: PathBuf, most_read_bytes: u64) -> Self {
        let (bytes, modified) = stamp(&path).unwrap_or_default();
        let digest = (bytes <= most_read_bytes).then(|| digest(&path).unwrap_or_default());
        Self { seal, path, bytes, modified, digest }
    }

    /// It is read if something has written to it, or if `rereads`.
    fn is_sound(&self, rereads: bool) -> bool {
        let Some((bytes, modified)) = stamp(&self.path) else { return false };
        let is_touched = modified != self.modified;
        bytes == self.bytes
            && match self.digest {
                Some(hash) if is_touched || rereads => digest(&self.path).ok() == Some(hash),
                _ => !is_touched,
            }
    }
}

/// The state that was last stored. Another thread writes and deletes that.
#[derive(Clone, Default)]
pub(crate) struct Base(Arc<Mutex<Option<Written>>>);

impl Base {
    pub(crate) fn set(&self, seal: Hash, path: PathBuf) {
        let written = Written::new(seal, path, ALWAYS_READ_BYTES);
        *self.lock() = Some(written);
    }

    /// Call this before that state's file is deleted or replaced.
    pub(crate) fn forget(&self, seal: Hash) {
        self.lock().take_if(|file| file.seal == seal);
    }

    fn take_if_broken(&self) -> Option<PathBuf> {
        let checked = self.lock().clone();
        let broken = checked.filter(|file| !file.is_sound(true))?;
        self.lock().take_if(|file| *file == broken).map(|file| file.path)
    }

    fn lock(&self) -> MutexGuard<'_, Option<Written>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
pub(crate) struct JournalCheck {
    base: Base,
    /// The updates. The next to be read is first.
    files: VecDeque<Written>,
    next_read_at: Time,
}

impl JournalCheck {
    pub(crate) fn base(&self) -> Base {
        self.base.clone()
    }

    /// Notes an update that has just been written.
    pub(crate) fn add(&mut self, seal: Hash, path: PathBuf) {
        self.forget(seal);
        self.files.push_back(Written::new(seal, path, u64::MAX));
    }

    pub(crate) fn forget(&mut self, seal: Hash) {
        self.files.retain(|file| file.seal != seal);
    }

    /// Fails, once, if a file is gone or has changed. The peer then stores its state whole, and begins a new journal.
    pub(crate) fn check(&mut self, now: Time) -> io::Result<()> {
        let update = self.find_broken(now).map(|path| ("update", path));
        let Some((kind, path)) = update.or(self.base.take_if_broken().map(|path| ("state", path))) else {
            return Ok(());
        };
        self.files.clear();
        Err(io::Error::other(format!("the earlier {kind} {} is gone or damaged", path.display())))
    }

    fn find_broken(&mut self, now: Time) -> Option<PathBuf> {
        let is_short = self.files.iter().map(|file| file.bytes.max(LEAST_BYTES)).sum::<u64>() <= ALWAYS_READ_BYTES;
        if let Some(broken) = self.files.iter().find(|file| !file.is_sound(is_short)) {
            return Some(broken.path.clone());
        }
        for _ in 0..if is_short { 0 } else { self.files.len() } {
            let file = self.files.front().filter(|_| self.next_read_at <= now)?;
            if !file.is_sound(true) {
                return Some(file.path.clone());
            }
            let took = Duration::from_secs_f64(file.bytes.max(LEAST_BYTES) as f64 / REREAD_BYTES_PER_S);
            self.next_read_at = self.next_read_at + took;
            self.files.rotate_left(1);
        }
        self.next_read_at = self.next_read_at.max(now);
        None
    }
}

/// A file's length, and when it was last written.
fn stamp(path: &Path) -> Option<(u64, Option<SystemTime>)> {
    fs::metadata(path).ok().map(|it| (it.len(), it.modified().ok()))
}

fn digest(path: &Path) -> io::Result<Hash> {
    let (mut file, mut hash) = (File::open(path)?, Hash::default());
    forget_cached(&file);
    loop {
        let mut piece = hash.0.to_vec();
        match (&mut file).take(PIECE_BYTES).read_to_end(&mut piece)? {
            0 => return Ok(hash),
            _ => hash = Hash::of(&piece),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the very next check finds a change in file number `harmed` of a state and two updates, of so many bytes each.
    /// Rot `is_silent`: it leaves the file's time as it was.
    fn finds_at_once(bytes: usize, harmed: usize, is_silent: bool) -> bool {
        let (folder, mut check) = (tempfile::tempdir().unwrap(), JournalCheck::default());
        let paths = ["state", "1", "2"].map(|name| folder.path().join(name));
        let write = |path: &Path, value, seconds: u64| {
            fs::write(path, vec![value; bytes]).unwrap();
            let file = File::options().write(true).open(path).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000 + seconds)).unwrap();
        };
        paths.iter().for_each(|path| write(path, 0, 0));
        check.base().set(Hash::of(b"state"), paths[0].clone());
        check.add(Hash::of(b"1"), paths[1].clone());
        check.add(Hash::of(b"2"), paths[2].clone());
        assert!(check.check(Time::default()).is_ok());
        write(&paths[harmed], 1, if is_silent { 0 } else { 10 });
        check.check(Time::default() + Duration::from_secs(1)).is_err()
    }

    #[test]
    fn rot_in_a_journal_of_some_megabytes_fails_the_very_next_check() {
        assert!((0..3).all(|harmed| finds_at_once(2_000_000, harmed, true)));
    }

    #[test]
    fn so_does_a_write_to_a_journal_of_any_size() {
        assert!([0, 2].into_iter().all(|harmed| finds_at_once(17_000_000, harmed, false)));
    }

    #[test]
    #[should_panic(expected = "known issue LOST 105")]
    fn so_does_rot_in_a_journal_of_any_size() {
        assert!(finds_at_once(9_000_000, 2, true), "known issue LOST 105: the reading has not got there yet");
    }

    #[test]
    fn an_update_that_is_deleted_or_rots_fails_one_check_unless_the_peer_has_deleted_it() {
        let folder = tempfile::tempdir().unwrap();
        let (mut check, mut now) = (JournalCheck::default(), Time::default());
        let harms: [fn(&Path) -> io::Result<()>; 2] = [|path| fs::remove_file(path), |path| fs::write(path, "updatd")];
        let mut passes = |check: &mut JournalCheck| {
            now = now + Duration::from_secs(1);
            check.check(now).is_ok()
        };
        for harm in harms {
            for name in ["1", "2", "3"] {
                fs::write(folder.path().join(name), "update").unwrap();
                check.add(Hash::of(name.as_bytes()), folder.path().join(name));
            }
            check.forget(Hash::of(b"1"));
            harm(&folder.path().join("1")).unwrap();
            assert!(passes(&mut check));
            harm(&folder.path().join("2")).unwrap();
            assert_eq!([passes(&mut check), passes(&mut check)], [false, true]);
        }
    }
}
