//! A second thread for the network, which takes over some tasks while the first is busy.
//!
//! A task costs more there, since it wakes the first thread's tasks from afar. So the thread is made only when it is
//! first needed, and tasks come back when the load falls. The protocol and the links never move.

use std::cell::RefCell;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::task::Poll;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use cpu_time::ThreadTime;
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tracing::debug;

use super::Turns;

const THREAD: &str = "network-2";
/// A load is the mean over this long.
const PERIOD: Duration = Duration::from_millis(100);
/// Tasks move when the network takes this much of a core, and come back when both threads together take under the second.
/// This is processor time, so a peer that cannot get even one core stays on one thread, whose lateness the protocol sees.
const BUSY_PERCENT: u32 = 85;
const CALM_PERCENT: u32 = 80;

thread_local! {
    /// Set on both threads.
    static PAIR: RefCell<Option<Arc<Pair>>> = const { RefCell::new(None) };
}

struct Pair {
    first: Handle,
    second: OnceLock<Handle>,
    is_spread: AtomicBool,
    /// The second thread's load, and when it said so.
    report: Mutex<Option<(u32, Instant)>>,
}

/// Starts a task that may be moved between the threads, so it must not use what is local to one, such as `patience`.
pub(crate) fn spawn_movable(task: BoxFuture<'static, ()>) {
    match PAIR.with_borrow(Clone::clone) {
        Some(pair) => place(pair, task),
        None => drop(tokio::spawn(task)),
    }
}

fn place(pair: Arc<Pair>, mut task: BoxFuture<'static, ()>) {
    let is_spread = pair.is_spread.load(Relaxed);
    let runtime = pair.second.get().filter(|_| is_spread).unwrap_or(&pair.first).clone();
    runtime.spawn(async move {
        let must_move = poll_fn(|cx| match pair.is_spread.load(Relaxed) == is_spread {
            true => {
                // Its timers outlast its stay, so they too are the first thread's.
                let _home = pair.first.enter();
                task.poll_unpin(cx).map(|()| false)
            }
            false => Poll::Ready(true),
        });
        if must_move.await {
            place(pair, task);
        }
    });
}

/// The first thread's say over the second. Dropping it ends that thread and its tasks, and waits for that.
pub(super) struct Relief {
    pair: Arc<Pair>,
    gauge: Gauge,
    second: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Relief {
    pub(super) fn new(first: Handle) -> Self {
        let pair = Arc::new(Pair { first, second: OnceLock::new(), is_spread: false.into(), report: Mutex::default() });
        PAIR.set(Some(pair.clone()));
        Self { pair, gauge: Gauge::new(), second: None }
    }

    /// Looks at the load, if it is time to.
    pub(super) fn review(&mut self) {
        if self.gauge.since.elapsed() >= PERIOD {
            let (first, report) = (self.gauge.percent(), *self.pair.report.lock().expect("nothing panics with it"));
            self.spread(is_wanted(self.pair.is_spread.load(Relaxed), first, report));
        }
    }

    /// Each task moves when it is next woken.
    fn spread(&mut self, is_wanted: bool) {
        if is_wanted && self.second.is_none() && thread::available_parallelism().is_ok_and(|cores| cores.get() > 1) {
            self.second = self.start().inspect_err(|error| debug!("no second thread for the network: {error}")).ok();
        }
        self.pair.is_spread.store(is_wanted && self.second.is_some(), Relaxed);
    }

    fn start(&self) -> io::Result<(oneshot::Sender<()>, JoinHandle<()>)> {
        let (pair, (end, mut ended), (tell, told)) = (self.pair.clone(), oneshot::channel(), mpsc::sync_channel(1));
        let thread = thread::Builder::new().name(THREAD.into()).spawn(move || {
            let turns = match Turns::alone() {
                Ok(turns) => turns,
                Err(error) => return drop(tell.send(Err(error))),
            };
            pair.second.get_or_init(|| turns.runtime.handle().clone());
            PAIR.set(Some(pair.clone()));
            let _ = tell.send(Ok(()));
            turns.block_on(async {
                let mut gauge = Gauge::new();
                while tokio::time::timeout(PERIOD, &mut ended).await.is_err() {
                    *pair.report.lock().expect("nothing panics with it") = Some((gauge.percent(), Instant::now()));
                }
            });
        })?;
        told.recv().map_err(io::Error::other)??;
        Ok((end, thread))
    }
}

impl Drop for Relief {
    fn drop(&mut self) {
        PAIR.set(None);
        if let Some((end, thread)) = self.second.take() {
            drop(end);
            let _ = thread.join();
        }
    }
}

/// A second thread that is late gives its tasks back, since the protocol would take its delay for others' silence.
fn is_wanted(is_spread: bool, first_percent: u32, report: Option<(u32, Instant)>) -> bool {
    let (second_percent, is_late) = report.map_or((0, false), |(percent, at)| (percent, at.elapsed() > 2 * PERIOD));
    !is_late && first_percent + second_percent >= if is_spread { CALM_PERCENT } else { BUSY_PERCENT }
}

/// How much of a core its thread takes.
struct Gauge {
    since: Instant,
    used: Duration,
}

impl Gauge {
    fn new() -> Self {
        Self { since: Instant::now(), used: ThreadTime::try_now().map_or(Duration::ZERO, |time| time.as_duration()) }
    }

    /// Since the last call.
    fn percent(&mut self) -> u32 {
        let before = std::mem::replace(self, Self::new());
        (100.0 * self.used.saturating_sub(before.used).div_duration_f64(self.since - before.since)) as u32
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[test]
    fn tasks_leave_a_busy_thread_and_come_back_when_it_is_calm_or_the_second_is_late() {
        // The report is dated ahead, so that it is fresh however slowly this runs.
        let (fresh, late) = (Instant::now() + Duration::from_secs(3600), Instant::now() - 3 * PERIOD);
        assert_eq!([70, 95].map(|percent| is_wanted(false, percent, None)), [false, true]);
        assert_eq!([30, 52].map(|percent| is_wanted(true, 30, Some((percent, fresh)))), [false, true]);
        assert!(!is_wanted(true, 90, Some((90, late))));
    }

    #[test]
    fn a_task_moves_both_ways_with_its_messages_in_order_and_ends_with_the_second_thread() {
        let turns = Turns::alone().unwrap();
        let mut relief = Relief::new(turns.runtime.handle().clone());
        let has_two_cores = thread::available_parallelism().unwrap().get() > 1;
        let ((ask, mut asked), (answer, mut answers)) = (unbounded_channel(), unbounded_channel());
        let task = async move {
            while let Some(number) = asked.recv().await {
                tokio::time::sleep(Duration::from_micros(10)).await;
                answer.send((number, thread::current().name() == Some(THREAD))).unwrap();
            }
        };
        spawn_movable(task.boxed());
        turns.block_on(async {
            relief.spread(false);
            assert!(relief.second.is_none());
            for is_spread in [false, true, false, true] {
                relief.spread(is_spread);
                (0..10).for_each(|number| ask.send(number).unwrap());
                for number in 0..10 {
                    assert_eq!(answers.recv().await, Some((number, is_spread && has_two_cores)));
                }
            }
        });
        drop(relief);
        assert_eq!(ask.is_closed(), has_two_cores);
    }
}
