//! Remembers where UDP does not get through, so that nobody waits for it twice.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// How long after TCP's answer a dial waits for QUIC's: enough for a lost packet to be sent again twice.
pub(super) const PATIENCE: Duration = Duration::from_millis(500);
/// The same where none is expected. The two are sent together, so a path that has been mended is still noticed.
const SHORT_PATIENCE: Duration = Duration::from_millis(20);
/// After so many dials in a row have gone unanswered, it is this peer's own network that is taken to block UDP.
const MISSES_TO_DOUBT_ALL: u32 = 3;
const REMEMBERED_FOR: Duration = Duration::from_secs(1800);
const MAX_ADDRESSES: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failure {
    /// TCP was answered, and QUIC was not.
    Unanswered,
    /// QUIC was answered, and then carried nothing although TCP did. Some firewalls let only a few packets pass.
    Broken,
}

#[derive(Default)]
pub(super) struct Prospects(Mutex<State>);

#[derive(Default)]
struct State {
    failures: HashMap<SocketAddr, (Failure, Instant)>,
    misses: u32,
}

impl Prospects {
    pub(super) fn is_worth_trying(&self, address: SocketAddr) -> bool {
        self.failure_at(address) != Some(Failure::Broken)
    }

    pub(super) fn patience(&self, address: SocketAddr) -> Duration {
        let is_doubtful = self.failure_at(address).is_some() || self.state().misses >= MISSES_TO_DOUBT_ALL;
        if is_doubtful { SHORT_PATIENCE } else { PATIENCE }
    }

    pub(super) fn on_answer(&self, address: SocketAddr) {
        let mut state = self.state();
        state.misses = 0;
        if let Some((Failure::Unanswered, _)) = state.failures.get(&address) {
            state.failures.remove(&address);
        }
    }

    pub(super) fn on_failure(&self, address: SocketAddr, failure: Failure) {
        let mut state = self.state();
        if state.failures.len() >= MAX_ADDRESSES {
            state.failures.clear();
        }
        let is_news = state.failures.insert(address, (failure, Instant::now())).is_none();
        state.misses = state.misses.saturating_add(is_news.into());
    }

    fn failure_at(&self, address: SocketAddr) -> Option<Failure> {
        let (failure, at) = *self.state().failures.get(&address)?;
        (at.elapsed() < REMEMBERED_FOR).then_some(failure)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds this")
    }
}
