//! A bounded number of tasks for callers, shared so that no one source can keep the others out.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};

use futures::future::{AbortHandle, abortable};

/// What a full pool does with a caller whose source has no less than its share.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum WhenFair {
    /// Ends a task of the greediest source all the same. For short tasks, whose sources cost nothing to share.
    Evict,
    /// Refuses it. For long tasks, which would never finish in a crowd that kept ending them.
    Refuse,
}

/// When it is full, a new task takes the place of the one of median age among those of the sources that have most.
///
/// So the older half finish however fast callers come, and a new task is safe for a while however long old ones linger.
/// If the oldest went, a crowd that calls again whenever it is hung up on would never finish any.
#[derive(Clone)]
pub(crate) struct Pool<Source>(Arc<Mutex<Tasks<Source>>>);

struct Tasks<Source> {
    capacity: usize,
    when_fair: WhenFair,
    /// Each source's by their numbers. No source here is without one.
    running: BTreeMap<Source, BTreeMap<u64, AbortHandle>>,
    count: usize,
    next_number: u64,
}

/// A task's place, which is free again once this is dropped.
struct Slot<Source: Copy + Ord>(Pool<Source>, Source, u64);

impl<Source: Copy + Ord> Drop for Slot<Source> {
    fn drop(&mut self) {
        self.0.tasks().end(self.1, self.2);
    }
}

impl<Source: Copy + Ord> Pool<Source> {
    pub(crate) fn new(capacity: usize, when_fair: WhenFair) -> Self {
        Self(Arc::new(Mutex::new(Tasks { capacity, when_fair, running: BTreeMap::new(), count: 0, next_number: 0 })))
    }

    fn tasks(&self) -> MutexGuard<'_, Tasks<Source>> {
        self.0.lock().expect("nothing panics while it holds this")
    }

    /// Gives `task` a place now, unless it is refused. What is returned yields `None` if it loses that place.
    pub(crate) fn admit<F: Future>(
        &self,
        source: Source,
        task: F,
    ) -> Option<impl Future<Output = Option<F::Output>> + use<Source, F>> {
        let (task, handle) = abortable(task);
        let number = self.tasks().begin(source, handle)?;
        let slot = Slot(self.clone(), source, number);
        Some(async move {
            let _slot = slot;
            task.await.ok()
        })
    }
}

impl<Source: Copy + Ord> Tasks<Source> {
    fn begin(&mut self, source: Source, handle: AbortHandle) -> Option<u64> {
        if self.count >= self.capacity {
            let wanted = 1 + self.running.get(&source).map_or(0, BTreeMap::len);
            let share = |holder: Source, held: usize| if holder == source { wanted } else { held };
            let most = self.running.iter().map(|(&holder, tasks)| share(holder, tasks.len())).max()?;
            if most <= wanted && self.when_fair == WhenFair::Refuse {
                return None;
            }
            let greediest = self.running.iter().filter(|(holder, tasks)| share(**holder, tasks.len()) == most);
            let mut theirs: Vec<_> =
                greediest.flat_map(|(&holder, tasks)| tasks.keys().map(move |&number| (number, holder))).collect();
            let middle = theirs.len() / 2;
            let (number, holder) = *theirs.select_nth_unstable(middle).1;
            self.end(holder, number);
        }
        (self.count, self.next_number) = (self.count + 1, self.next_number + 1);
        self.running.entry(source).or_default().insert(self.next_number, handle);
        Some(self.next_number)
    }

    fn end(&mut self, source: Source, number: u64) {
        let Some(tasks) = self.running.get_mut(&source) else { return };
        if let Some(handle) = tasks.remove(&number) {
            handle.abort();
            self.count -= 1;
        }
        if tasks.is_empty() {
            self.running.remove(&source);
        }
    }
}

/// The source that a call from `ip` counts for. One customer may have a whole /48 of IPv6.
pub(crate) fn source_of(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V4(_) => ip,
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & u128::MAX << 80).into(),
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Which of these callers, one to a letter, still have a place in a pool of four after the last has come.
    fn kept(when_fair: WhenFair, callers: &str) -> String {
        let pool = Pool::new(4, when_fair);
        let tasks: Vec<_> = callers.chars().map(|source| pool.admit(source, async move { source })).collect();
        let kept = tasks.into_iter().map(|task| task.and_then(|task| task.now_or_never()?).unwrap_or('-')).collect();
        assert!(pool.tasks().count == 0 && pool.tasks().running.is_empty());
        kept
    }

    #[test]
    fn a_greedy_source_loses_its_own_places_and_takes_nobody_elses() {
        assert_eq!(kept(WhenFair::Evict, "abbbbbbc"), "ab----bc");
        assert_eq!(kept(WhenFair::Refuse, "abbbbbbc"), "ab-b---c");
    }

    #[test]
    fn among_equals_the_middle_one_goes_or_else_the_newest_is_refused() {
        assert_eq!(kept(WhenFair::Evict, "abcde"), "ab-de");
        assert_eq!(kept(WhenFair::Refuse, "abcde"), "abcd-");
    }

    #[test]
    fn the_addresses_of_one_ipv6_site_are_one_source() {
        let [one, same, other] =
            ["2001:db8:1:1::1", "2001:db8:1:2::2", "2001:db8:2::1"].map(|ip| source_of(ip.parse().unwrap()));
        assert!(one == same && one != other);
    }
}
