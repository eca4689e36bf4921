//! Timeouts that last longer while the network's thread is short of processor time.
//!
//! A handshake that is given up has been paid for by both ends, and is then paid for again. So a peer that is itself
//! behind must not take its own delay for the other's.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tracing::debug;

thread_local! {
    /// Each node has a network thread of its own, which runs all that asks for this. Only the QUIC library's tasks leave it.
    static STRETCH: Cell<f64> = const { Cell::new(1.0) };
}

/// See [`Peer::stretch`](swarmstep_protocol::Peer::stretch).
pub(crate) fn stretch() -> f64 {
    STRETCH.get()
}

pub(crate) fn is_behind() -> bool {
    stretch() > 1.0
}

/// Whether it is far enough behind to do without what only makes things better: QUIC, and being known in Kademlia.
pub(crate) fn is_overloaded() -> bool {
    stretch() >= 2.0
}

pub(crate) fn set_stretch(stretch: f64) {
    let was_overloaded = is_overloaded();
    STRETCH.set(stretch);
    if is_overloaded() != was_overloaded {
        debug!("{}", if was_overloaded { "keeping up again" } else { "short of processor time" });
    }
}

/// Gives `work` the `usual` time, stretched by however far behind this thread is when that is over.
pub(crate) async fn within<T>(usual: Duration, work: impl Future<Output = T>) -> io::Result<T> {
    let (began, mut allowed, mut work) = (Instant::now(), usual, std::pin::pin!(work));
    loop {
        if let Ok(result) = timeout_at(began + allowed, &mut work).await {
            return Ok(result);
        }
        let most = usual.mul_f64(stretch());
        if most <= allowed {
            return Err(io::ErrorKind::TimedOut.into());
        }
        // In steps, so that the wait ends soon after the overload does.
        allowed = most.min(allowed + usual);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_lasts_longer_only_while_the_thread_is_behind() {
        let seconds = async |stretch, for_s| {
            let began = Instant::now();
            set_stretch(stretch);
            let recovery = async {
                tokio::time::sleep(Duration::from_secs(for_s)).await;
                set_stretch(1.0);
                std::future::pending::<()>().await;
            };
            within(Duration::from_secs(5), recovery).await.unwrap_err();
            began.elapsed().as_secs()
        };
        assert_eq!([seconds(1.0, 99).await, seconds(4.0, 99).await, seconds(8.0, 7).await], [5, 20, 10]);
    }
}
