//! Shares out work on a large model's chunks among a few cores.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::thread;

use swarmstep_tensor::Model;

/// The rest of the machine is the trainer's, and its owner's.
const MAX_THREADS: usize = 4;
/// One core gets through fewer parameters than this in a few hundredths of a second.
const PARAMETERS_PER_THREAD: u64 = 16 << 20;

/// The most threads that work on this model's chunks at once.
pub fn threads_for(model: &Model) -> usize {
    ((model.parameters() / PARAMETERS_PER_THREAD) as usize).clamp(1, MAX_THREADS)
}

/// Lets the network's thread go before this one and those that it starts, lest a peer that is summing seem dead.
pub(super) fn give_way() {
    // Elsewhere this would be the whole process's priority.
    #[cfg(target_os = "linux")]
    {
        thread_local!(static HAS_GIVEN_WAY: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
        if !HAS_GIVEN_WAY.replace(true) {
            // A third of the weight. With less, a trainer that fills the cores would hold up every sum.
            let _ = rustix::process::nice(5);
        }
    }
}

/// What `work` makes of each item and its index, in order. An item is dropped as soon as it has been worked on.
pub(super) fn map<T, U: Send>(
    model: &Model,
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    work: impl Fn(u32, T) -> U + Sync,
) -> Vec<U> {
    map_on(threads_here(model), items, work)
}

/// As many of [`threads_for`] as this machine has cores for.
pub(super) fn threads_here(model: &Model) -> usize {
    threads_for(model).min(thread::available_parallelism().map_or(1, usize::from))
}

fn map_on<T, U: Send>(
    threads: usize,
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    work: impl Fn(u32, T) -> U + Sync,
) -> Vec<U> {
    let (queue, results) = (Mutex::new((0..).zip(items).fuse()), Mutex::new(BTreeMap::new()));
    // A panic reaches the caller when the scope ends.
    let next = || queue.lock().ok()?.next();
    let drain = || {
        while let Some((index, item)) = next() {
            let result = work(index, item);
            results.lock().expect("storing a result cannot panic").insert(index, result);
        }
    };
    thread::scope(|scope| {
        for _ in 1..threads {
            // Without a helper it only takes longer.
            let _ = thread::Builder::new().spawn_scoped(scope, drain);
        }
        drain();
    });
    results.into_inner().expect("storing a result cannot panic").into_values().collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn several_threads_work_at_once_and_results_keep_their_order() {
        let together = Barrier::new(4);
        let work = |index, item| {
            together.wait();
            (index, item)
        };
        assert_eq!(map_on(4, 100..140, work), (0..40).zip(100..140).collect::<Vec<_>>());
    }
}
