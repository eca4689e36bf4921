//! The runtime of the network's thread, which works in turns when it is busy.
//!
//! A thread that wakes for each packet spends most of its time on waking, and answers each by itself. So after a few
//! wake-ups in quick succession this one lets packets gather before it looks again. journal/network-costs.md has the gain.

mod relief;

use std::cell::RefCell;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures::future::poll_fn;
use futures::task::AtomicWaker;
use tokio::runtime::{Builder, Runtime};

use self::relief::Relief;
pub(crate) use self::relief::spawn_movable;
use crate::quic::without_poisoning;

/// Well under the queue that senders aim at, and what Linux's least socket buffer holds of a gigabit.
const TURN: Duration = Duration::from_millis(2);
/// A thread that has been idle may take so many turns at once, so that a chain of messages is not held up.
const SPARE_TURNS: u32 = 8;
/// The protocol has its say after so many tasks. It must be able to take all the frames that those can have read, or on
/// a full thread messages would pile up unread.
const TASKS_AT_A_TIME: u32 = 16;

thread_local! {
    static RELIEF: RefCell<Option<Relief>> = const { RefCell::new(None) };
}

/// Ends this thread's second one, if it has that, and the tasks that are there. No task then runs unless this thread waits.
pub(crate) fn end_relief() {
    drop(RELIEF.take());
}

/// It belongs to the thread that made it.
pub(crate) struct Turns {
    runtime: Runtime,
    bell: Arc<Bell>,
}

/// The waker of the future that is being run. It ends a nap, so that no trainer or sum waits for one.
struct Bell {
    has_rung: AtomicBool,
    thread: Thread,
    runtimes: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.runtimes.wake();
        self.thread.unpark();
    }
}

impl Turns {
    pub(crate) fn new() -> io::Result<Self> {
        let turns = Self::alone()?;
        RELIEF.set(Some(Relief::new(turns.runtime.handle().clone())));
        Ok(turns)
    }

    fn alone() -> io::Result<Self> {
        let bell = Arc::new(Bell { has_rung: false.into(), thread: thread::current(), runtimes: AtomicWaker::new() });
        let (heard, schedule) = (bell.clone(), Mutex::new(Schedule { next_turn: Instant::now() }));
        let mut builder = Builder::new_current_thread();
        // Other systems may stretch so short a nap to 16 ms.
        if cfg!(target_os = "linux") {
            builder.on_thread_park(move || {
                let mut schedule = schedule.lock().expect("no other thread takes it");
                while !heard.has_rung.load(SeqCst)
                    && let Some(nap) = schedule.take_turn(Instant::now())
                {
                    thread::park_timeout(nap);
                }
            });
        }
        Ok(Self { runtime: builder.event_interval(TASKS_AT_A_TIME).enable_all().build()?, bell })
    }

    pub(crate) fn block_on<F: Future>(&self, future: F) -> F::Output {
        let (mut future, waker) = (pin!(future), Waker::from(self.bell.clone()));
        let mut future = poll_fn(|cx| {
            RELIEF.with_borrow_mut(|relief| relief.as_mut().map(Relief::review));
            self.bell.runtimes.register(cx.waker());
            self.bell.has_rung.store(false, SeqCst);
            future.as_mut().poll(&mut Context::from_waker(&waker))
        });
        // Once for all, and not at each poll of the QUIC library's tasks.
        without_poisoning(|| self.runtime.block_on(&mut future))
    }
}

impl Drop for Turns {
    fn drop(&mut self) {
        // Its tasks use this runtime's sockets and timers.
        end_relief();
    }
}

struct Schedule {
    next_turn: Instant,
}

impl Schedule {
    /// Takes a turn, or else says how long it is until the next.
    fn take_turn(&mut self, now: Instant) -> Option<Duration> {
        if now < self.next_turn {
            return Some(self.next_turn - now);
        }
        self.next_turn = self.next_turn.max(now.checked_sub(SPARE_TURNS * TURN).unwrap_or(now)) + TURN;
        None
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::task::Poll;

    use super::*;

    #[test]
    fn tasks_that_never_rest_do_not_keep_the_protocol_waiting() {
        let polls = Arc::new(AtomicU32::new(0));
        Turns::new().unwrap().block_on(async {
            let (tell, mut told) = tokio::sync::watch::channel(());
            for (polls, tell) in vec![(polls.clone(), tell); 100] {
                tokio::spawn(poll_fn(move |cx| {
                    polls.fetch_add(1, SeqCst);
                    tell.send_replace(());
                    cx.waker().wake_by_ref();
                    Poll::<()>::Pending
                }));
            }
            for _ in 0..100 {
                told.changed().await.unwrap();
                assert!(polls.swap(0, SeqCst) <= TASKS_AT_A_TIME);
            }
        });
    }

    #[test]
    fn sparse_work_never_waits_and_constant_work_gets_one_turn_at_a_time() {
        let start = Instant::now();
        let mut schedule = Schedule { next_turn: start };
        for second in 1..5 {
            let now = start + Duration::from_secs(second);
            assert!((0..SPARE_TURNS).all(|_| schedule.take_turn(now).is_none()));
        }
        let instants = (0..10_000).map(|count| start + Duration::from_secs(10) + count * (TURN / 100));
        assert_eq!(instants.filter(|now| schedule.take_turn(*now).is_none()).count() as u32, 100 + SPARE_TURNS);
    }
}
