//! A circuit breaker around the QUIC library: its first panic ends this peer's QUIC, and leaves the peer to TCP.
//!
//! The library reads strangers' packets. A panic in it poisons a lock that its destructors take, and their own panic
//! would abort the process. So each of its tasks and handles is [`Guarded`], and none is used or dropped after a panic.

use std::io;
use std::net::UdpSocket;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use futures::future::{BoxFuture, poll_fn};
use futures::{AsyncRead, AsyncWrite, FutureExt};
use noq::{AsyncTimer, AsyncUdpSocket, Runtime, TokioRuntime};
use tokio::sync::Notify;
use tracing::warn;

use crate::turns::spawn_movable;

/// One endpoint's breaker, and the runtime of its tasks.
#[derive(Clone, Debug, Default)]
pub(super) struct Breaker(Arc<Trip>);

#[derive(Debug, Default)]
struct Trip {
    has_happened: AtomicBool,
    news: Notify,
}

impl Breaker {
    pub(super) fn guard<T>(&self, value: T) -> Guarded<T> {
        Guarded { value: Some(value), breaker: self.clone() }
    }

    fn run<R>(&self, call: impl FnOnce() -> Option<R>) -> io::Result<R> {
        let trip = |_| {
            warn!("using only TCP until this peer is restarted, since the QUIC library has failed");
            self.0.has_happened.store(true, SeqCst);
            self.0.news.notify_waiters();
            None
        };
        let outcome = if self.0.has_happened.load(SeqCst) {
            None
        } else {
            catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(trip)
        };
        outcome.ok_or_else(|| io::Error::other("the QUIC library has failed"))
    }
}

impl Runtime for Breaker {
    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let task = poll_fn(move |cx| without_poisoning(|| task.poll_unpin(cx)));
        spawn_movable(self.guard(task).finish().map(drop).boxed());
    }

    fn new_timer(&self, at: Instant) -> Pin<Box<dyn AsyncTimer>> {
        TokioRuntime.new_timer(at)
    }

    fn wrap_udp_socket(&self, socket: UdpSocket) -> io::Result<Box<dyn AsyncUdpSocket>> {
        TokioRuntime.wrap_udp_socket(socket)
    }

    fn now(&self) -> Instant {
        TokioRuntime.now()
    }
}

/// Makes a call whose panic poisons no lock. A task that panics drops its own handle before anybody can catch that.
///
/// A lock is not poisoned by a thread that was unwinding already when it took it. So the call is made from a destructor,
/// during an unwinding that is begun for the purpose and runs no panic hook. That takes microseconds, so a node's
/// thread makes all its calls inside one such call, where the others cost nothing.
pub(crate) fn without_poisoning<R>(mut call: impl FnMut() -> R) -> R {
    struct OnDrop<F: FnMut()>(F);

    impl<F: FnMut()> Drop for OnDrop<F> {
        fn drop(&mut self) {
            (self.0)();
        }
    }

    if std::thread::panicking() {
        return call();
    }
    let mut outcome = None;
    let _ = catch_unwind(AssertUnwindSafe(|| {
        let _caller = OnDrop(|| outcome = Some(catch_unwind(AssertUnwindSafe(&mut call))));
        resume_unwind(Box::new(()))
    }));
    outcome.expect("the destructor has run").unwrap_or_else(|panic| resume_unwind(panic))
}

/// Something of the library's. Once the breaker has tripped every use of it fails, and it is leaked.
pub(super) struct Guarded<T> {
    value: Option<T>,
    pub breaker: Breaker,
}

impl<T> Guarded<T> {
    pub(super) fn with<'a, R>(&'a self, call: impl FnOnce(&'a T) -> R) -> io::Result<R> {
        self.breaker.run(|| self.value.as_ref().map(call))
    }

    pub(super) fn consume<R>(mut self, call: impl FnOnce(T) -> R) -> io::Result<R> {
        self.breaker.run(|| self.value.take().map(call))
    }

    /// Awaits the library's future that `call` gives.
    pub(super) async fn wait<'a, F: Future>(&'a self, call: impl FnOnce(&'a T) -> F) -> io::Result<F::Output> {
        let future = self.breaker.guard(Box::pin(self.with(call)?));
        future.finish().await
    }
}

impl<T: Unpin> Guarded<T> {
    fn poll<R>(&mut self, call: impl FnOnce(Pin<&mut T>) -> Poll<io::Result<R>>) -> Poll<io::Result<R>> {
        self.breaker.run(|| self.value.as_mut().map(Pin::new).map(call))?
    }
}

impl<F: Future + Unpin> Guarded<F> {
    /// Fails as soon as the breaker trips.
    pub(super) async fn finish(mut self) -> io::Result<F::Output> {
        let trip = self.breaker.0.clone();
        let (mut tripped, mut waiting) = (pin!(trip.news.notified()), None::<Waker>);
        poll_fn(|cx| {
            // This only asks to be woken, which takes a lock. It is the poll below that then fails.
            if !waiting.as_ref().is_some_and(|waker| waker.will_wake(cx.waker())) {
                let _ = tripped.poll_unpin(cx);
                waiting = Some(cx.waker().clone());
            }
            self.poll(|future| future.poll(cx).map(Ok))
        })
        .await
    }
}

impl<T> Drop for Guarded<T> {
    fn drop(&mut self) {
        if self.value.is_some() && self.breaker.run(|| self.value.take().map(drop)).is_err() {
            std::mem::forget(self.value.take());
        }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Guarded<T> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        self.get_mut().poll(|stream| stream.poll_read(cx, buffer))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Guarded<T> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().poll(|stream| stream.poll_write(cx, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll(|stream| stream.poll_flush(cx))
    }

    fn poll_close(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll(|stream| stream.poll_close(cx))
    }
}
