//! The clock that the launcher and all its peers share.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Time since the launch, by the machine's monotonic clock. Unlike an `Instant`, it can be sent to another process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Clock {
    /// A reading of the monotonic clock, and the time since the launch then. The launch may be before the last boot.
    reading: Duration,
    then: Duration,
}

impl Clock {
    pub(super) fn start() -> Self {
        Self { reading: monotonic(), then: Duration::ZERO }
    }

    /// Waits for a launch at this Unix time, if that is yet to come. Later steps of the wall clock change nothing.
    pub(super) fn starting_at(unix_s: u64) -> Self {
        #[allow(clippy::disallowed_methods, reason = "hosts share no other clock, and no peer reads this one")]
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let (reading, launch) = (monotonic(), Duration::from_secs(unix_s));
        let early = launch.saturating_sub(wall);
        std::thread::sleep(early);
        Self { reading: reading + early, then: wall.saturating_sub(launch) }
    }

    pub(super) fn now(self) -> Duration {
        self.then + (monotonic() - self.reading)
    }
}

fn monotonic() -> Duration {
    clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has a monotonic clock").into()
}
