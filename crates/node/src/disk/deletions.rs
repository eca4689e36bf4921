//! Trying again to delete the files that a peer has given up and forgotten.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use swarmstep_tensor::Hash;
use tracing::warn;

/// Further files stay until the next start finds them.
const MAX_FAILED: usize = 4096;

/// The seals whose files could not be deleted.
#[derive(Clone, Default)]
pub(crate) struct Deletions(Arc<Mutex<BTreeSet<Hash>>>);

impl Deletions {
    /// Takes the result of a first try.
    pub(crate) fn note(&self, what: &str, seal: Hash, deleted: io::Result<()>) {
        if let Err(error) = deleted {
            warn!("cannot delete {what}: {error}");
            let mut failed = self.lock();
            if failed.len() < MAX_FAILED {
                failed.insert(seal);
            }
        }
    }

    /// Call this before that seal's file is written anew.
    pub(crate) fn cancel(&self, seal: Hash) {
        self.lock().remove(&seal);
    }

    pub(crate) fn retry(&self, delete: impl Fn(Hash) -> io::Result<()>) {
        let mut failed = self.lock();
        // Each try lists the folder, so after one failure the rest wait. The start is random, so that none blocks the others.
        let mut seals = Vec::from_iter(failed.iter().copied());
        seals.rotate_left(rand::random_range(0..failed.len().max(1)));
        seals.into_iter().take_while(|&seal| delete(seal).is_ok()).for_each(|seal| _ = failed.remove(&seal));
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<Hash>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn a_failed_deletion_is_repeated_until_it_works_unless_the_file_is_written_anew() {
        let (deletions, seals) = (Deletions::default(), [b"1", b"2", b"3"].map(|name| Hash::of(name)));
        seals.into_iter().for_each(|seal| deletions.note("a state", seal, Err(io::ErrorKind::Other.into())));
        deletions.retry(|_| Err(io::ErrorKind::Other.into()));
        deletions.cancel(seals[1]);
        let files = RefCell::new(BTreeSet::from(seals));
        deletions.retry(|seal| files.borrow_mut().take(&seal).map(drop).ok_or(io::ErrorKind::NotFound.into()));
        assert_eq!((files.take(), deletions.lock().len()), (BTreeSet::from([seals[1]]), 0));
    }
}
