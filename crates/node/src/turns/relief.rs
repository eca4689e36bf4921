//! A second thread for the network, which takes over some tasks while the first is busy.
//!
//! A task costs more there, since it wakes the first thread's tasks from afar. So the thread is made only when it is
//! first needed, and tasks come back when the load falls. Sockets and the protocol never move.

use std::cell::RefCell;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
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
const BUSY_PERCENT: u32 = 70;
const CALM_PERCENT: u32 = 40;

thread_local! {
    /// Set on both threads.
    static PAIR: RefCell<Option<Arc<Pair>>> = const { RefCell::new(None) };
}

struct Pair {
    first: Handle,
    second: OnceLock<Handle>,
    is_spread: AtomicBool,
    seconds_percent: AtomicU32,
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
            true => task.poll_unpin(cx).map(|()| false),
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
        let pair = Arc::new(Pair { first, second: OnceLock::new(), is_spread: false.into(), seconds_percent: 0.into() });
        PAIR.set(Some(pair.clone()));
        Self { pair, gauge: Gauge::new(), second: None }
    }

    /// Looks at the load, if it is time to.
    pub(super) fn review(&mut self) {
        if self.gauge.since.elapsed() >= PERIOD {
            let percent = self.gauge.percent() + self.pair.seconds_percent.load(Relaxed);
            self.follow(percent);
        }
    }

    fn follow(&mut self, percent: u32) {
        let busy = std::env::var("X_BUSY").map_or(BUSY_PERCENT, |it| it.parse().unwrap());
        let is_wanted = percent >= if self.pair.is_spread.load(Relaxed) { CALM_PERCENT.min(busy) } else { busy };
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
                    pair.seconds_percent.store(gauge.percent(), Relaxed);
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
