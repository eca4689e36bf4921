//! Shares the pieces of one shard's work among the threads of the caller's pool.

use std::sync::Mutex;

/// Does `work` on each item, on up to so many threads. Which thread takes an item makes no difference to its bits.
pub(super) fn for_each<T>(threads: usize, items: impl ExactSizeIterator<Item = T> + Send, work: impl Fn(T) + Sync) {
    let (threads, queue) = (threads.min(items.len()), Mutex::new(items));
    let next = || queue.lock().expect("taking an item cannot panic").next();
    let drain = || std::iter::from_fn(next).for_each(&work);
    if threads <= 1 {
        return drain();
    }
    rayon::in_place_scope(|scope| {
        (1..threads).for_each(|_| scope.spawn(|_| drain()));
        drain();
    });
}
