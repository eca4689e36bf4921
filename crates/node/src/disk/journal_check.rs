//! Checking that the updates which this life has stored are still there and unchanged.
//!
//! An update is of use only with all that come before it. So one that is added to a broken journal must not count as synced.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use swarmstep_protocol::Time;
use swarmstep_tensor::Hash;

/// The files are read through in turn, at this average pace.
const REREAD_BYTES_PER_S: f64 = 1e6;
/// Opening a file counts as reading so much.
const LEAST_BYTES: u64 = 10_000;
const PIECE_BYTES: u64 = 1 << 20;

struct Written {
    seal: Hash,
    path: PathBuf,
    /// Its length and its hash.
    digest: (u64, Hash),
}

#[derive(Default)]
pub(crate) struct JournalCheck {
    /// The next to be read is first.
    files: VecDeque<Written>,
    next_read_at: Time,
}

impl JournalCheck {
    /// Notes a file that has just been written. One that cannot be read back fails the next check.
    pub(crate) fn add(&mut self, seal: Hash, path: PathBuf) {
        self.forget(seal);
        self.files.push_back(Written { seal, digest: digest(&path).unwrap_or_default(), path });
    }

    pub(crate) fn forget(&mut self, seal: Hash) {
        self.files.retain(|file| file.seal != seal);
    }

    /// Fails, once, if a file is gone or has changed. The peer then stores its state whole, and begins a new journal.
    pub(crate) fn check(&mut self, now: Time) -> io::Result<()> {
        let Some(path) = self.find_broken(now) else { return Ok(()) };
        self.files.clear();
        Err(io::Error::other(format!("the earlier update {} is gone or damaged", path.display())))
    }

    fn find_broken(&mut self, now: Time) -> Option<PathBuf> {
        let is_whole = |file: &Written| fs::metadata(&file.path).is_ok_and(|it| it.len() == file.digest.0);
        if let Some(gone) = self.files.iter().find(|file| !is_whole(file)) {
            return Some(gone.path.clone());
        }
        for _ in 0..self.files.len() {
            let file = self.files.front().filter(|_| self.next_read_at <= now)?;
            if digest(&file.path).ok() != Some(file.digest) {
                return Some(file.path.clone());
            }
            let took = Duration::from_secs_f64(file.digest.0.max(LEAST_BYTES) as f64 / REREAD_BYTES_PER_S);
            self.next_read_at = self.next_read_at + took;
            self.files.rotate_left(1);
        }
        self.next_read_at = self.next_read_at.max(now);
        None
    }
}

fn digest(path: &Path) -> io::Result<(u64, Hash)> {
    let (mut file, mut bytes, mut hash) = (File::open(path)?, 0, Hash::default());
    loop {
        let mut piece = hash.0.to_vec();
        match (&mut file).take(PIECE_BYTES).read_to_end(&mut piece)? {
            0 => return Ok((bytes, hash)),
            read => (bytes, hash) = (bytes + read as u64, Hash::of(&piece)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue LOST 105")]
    fn an_update_that_rots_fails_the_very_next_check_however_long_the_journal_is() {
        let (folder, mut check) = (tempfile::tempdir().unwrap(), JournalCheck::default());
        for name in ["1", "2"] {
            fs::write(folder.path().join(name), vec![0; 2_000_000]).unwrap();
            check.add(Hash::of(name.as_bytes()), folder.path().join(name));
        }
        fs::write(folder.path().join("2"), vec![1; 2_000_000]).unwrap();
        let checked = check.check(Time::default() + Duration::from_secs(1));
        assert!(checked.is_err(), "known issue LOST 105: the reading has not got there yet");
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
