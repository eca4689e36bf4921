//! The durations that several parts of the protocol must agree on.

use std::time::Duration;

use super::time::ms;

/// How often everyone speaks to whoever leads them, and is answered.
pub(crate) const HEARTBEAT: Duration = ms(1000);
/// A peer from which not one byte has come for this long is taken for gone.
pub(crate) const SILENCE: Duration = ms(3000);
/// The time that promise 4 gives a peer to catch up.
pub(crate) const CATCH_UP_TIME: Duration = ms(60_000);
/// Bytes alone excuse a missing word for this long, and for as long as it may be stuck behind chunks.
pub(crate) const PATIENCE: Duration = ms(10_000);
/// How long an anchor's ballot lasts while a vote for it is being written.
/// That may wait for an earlier write, and each may take 15 s.
pub(crate) const SLOW_BALLOT_LIFE: Duration = ms(32_000);

/// How long any machine's disk or arithmetic is given for a job over so many bytes, before nobody waits for it any more.
pub(crate) fn work_patience(bytes: u64) -> Duration {
    const SLOWEST_BYTES_PER_S: f64 = 25e6;
    PATIENCE + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_S)
}
