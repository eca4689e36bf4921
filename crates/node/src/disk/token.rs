//! The token in a machine's memory that tells a restart from a disk that has gone back to a snapshot.
//!
//! Each vote file has a number, and the token is an empty object of shared memory that is named after the newest. The
//! next token is made before the next file is written, and the last is removed before that file's votes may leave. So
//! wherever a peer is killed, the file on its disk has a token, and no file has one that lacks a vote that was sent.
//! A reboot loses the token, and only a life that is sure of its disk makes one.

use super::lock::Locked;

/// The number of a folder's vote file, and the tokens that its peer holds.
pub(super) struct Tokens {
    number: u64,
    own: Option<Locked>,
    /// That of the file that is being written. After a write that failed, either file may be the disk's.
    next: Option<Locked>,
}

impl Tokens {
    /// For a folder that may be old. It must not count on from its own number, or it would reach that of a later file.
    pub fn none() -> Self {
        Self { number: rand::random(), own: None, next: None }
    }

    /// Takes the token of the vote file with this number, if there is one that no running peer holds.
    pub fn take(number: u64) -> Self {
        // A peer that was killed in mid-write has left two, and only the file that its disk has may go on.
        use_up(number.wrapping_sub(1));
        let Some(own) = memory::hold(number, false) else { return Self::none() };
        use_up(number.wrapping_add(1));
        Self { number, own: Some(own), next: None }
    }

    /// Whether the vote file is the newest that its peer has written.
    pub fn vouch(&self) -> bool {
        self.own.is_some()
    }

    /// Removes the token, since something else shows that the folder may not be the newest.
    pub fn give_up(&mut self) {
        self.own.iter().for_each(|_| memory::remove(self.number));
        *self = Self::none();
    }

    /// Has `write` put the vote file with the next number on the disk. That gets a token if it `is_vouched` for.
    pub fn pass_on<E>(&mut self, is_vouched: bool, write: impl FnOnce(u64) -> Result<(), E>) -> Result<(), E> {
        let number = self.number.wrapping_add(1);
        match is_vouched {
            true if self.next.is_none() => self.next = memory::hold(number, true),
            true => {}
            false => self.next.take().iter().for_each(|_| memory::remove(number)),
        }
        write(number)?;
        self.own.iter().for_each(|_| memory::remove(self.number));
        (self.number, self.own) = (number, self.next.take());
        Ok(())
    }
}

/// Removes a token, unless a running peer holds it.
fn use_up(number: u64) {
    memory::hold(number, false).iter().for_each(|_| memory::remove(number));
}

#[cfg(unix)]
mod memory {
    use std::fs::{File, TryLockError};
    use std::os::unix::fs::MetadataExt;

    use rustix::shm::{self, Mode, OFlags};

    use super::Locked;

    fn name(number: u64) -> String {
        format!("/swarmstep-{number:x}")
    }

    /// The lock, where there are such, keeps a clone of the disk from starting beside its original.
    pub fn hold(number: u64, is_new: bool) -> Option<Locked> {
        let open = |flags| shm::open(name(number), flags | OFlags::RDWR, Mode::RUSR | Mode::WUSR).ok();
        let file = File::from(open(if is_new { OFlags::CREATE | OFlags::EXCL } else { OFlags::empty() })?);
        // Any user of the machine can make an object of any name.
        let is_ours = file.metadata().ok()?.uid() == rustix::process::geteuid().as_raw();
        let is_free = is_ours && !matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        // Its last holder may have removed it just before it let go.
        (is_free && open(OFlags::empty()).is_some()).then(|| Locked(file))
    }

    pub fn remove(number: u64) {
        let _ = shm::unlink(name(number));
    }
}

/// Windows keeps no shared memory once its maker has ended.
#[cfg(not(unix))]
mod memory {
    pub fn hold(_: u64, _: bool) -> Option<super::Locked> {
        None
    }

    pub fn remove(_: u64) {}
}
