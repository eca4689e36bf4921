//! The node's time.

use std::time::{Duration, SystemTime};

use boot_time::Instant;
use swarmstep_protocol::Time;

/// Time since the node started. Unlike the standard library's, it goes on while the machine is suspended, so a laptop
/// that wakes knows that it has been away.
#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub(crate) fn start() -> Self {
        Self(Instant::now())
    }

    pub(crate) fn now(&self) -> Time {
        Time(self.0.elapsed())
    }
}

/// A reading of both clocks, for noticing a pause. In a paused virtual machine the boot clock stands still too, and only
/// the wall clock may show the gap. That can also be set at any time, so it only ever makes a peer claim less.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    boot: Instant,
    wall: SystemTime,
}

impl Moment {
    pub(crate) fn now() -> Self {
        #[allow(clippy::disallowed_methods, reason = "a false jump costs a moment in which no epoch is backed")]
        Self { boot: Instant::now(), wall: SystemTime::now() }
    }

    /// The time since `earlier`, by the clock that has gone further.
    pub(crate) fn since(self, earlier: Self) -> Duration {
        let wall = self.wall.duration_since(earlier.wall).unwrap_or_default();
        self.boot.saturating_duration_since(earlier.boot).max(wall)
    }

    /// How much of that the boot clock has missed.
    pub(crate) fn missed_since(self, earlier: Self) -> Duration {
        self.since(earlier) - self.boot.saturating_duration_since(earlier.boot)
    }

    /// As it would seem if the machine had been paused for so long just after it.
    #[cfg(test)]
    pub(crate) fn before_pause(self, pause: Duration) -> Self {
        Self { wall: self.wall - pause, ..self }
    }
}
