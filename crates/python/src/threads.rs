//! Passes over a large model's values, shared among a few threads.

use std::thread;

/// A thread is not worth starting for fewer values than this.
const VALUES_PER_THREAD: usize = 1 << 19;
/// The memory's speed is the limit, and a few threads reach it.
const MAX_THREADS: usize = 4;

/// Calls `work` on each of the `items`, which have so many `values` in all.
pub fn for_each<T: Send>(items: &mut [T], values: usize, work: impl Fn(&mut T) + Sync) {
    let threads = (values / VALUES_PER_THREAD).clamp(1, MAX_THREADS);
    let mut shares = items.chunks_mut(items.len().div_ceil(threads).max(1));
    let own = shares.next().unwrap_or_default();
    thread::scope(|scope| {
        shares.for_each(|share| _ = scope.spawn(|| share.iter_mut().for_each(&work)));
        own.iter_mut().for_each(&work);
    });
}

/// Copies the second slice of each pair into the first.
pub fn copy(mut pairs: Vec<(&mut [f32], &[f32])>) {
    let values = pairs.iter().map(|(_, from)| from.len()).sum();
    for_each(&mut pairs, values, |(into, from)| into.copy_from_slice(from));
}
