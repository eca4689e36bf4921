//! How an uplink is shared between the round and peers that are catching up with a large state, in a run whose
//! owners step.
//!
//! They have a share of it whatever the round needs, since a home's downlink cannot make up later for a pause. The share
//! is small at first, which spreads a download over many donors and delays no upload by much. An asker that falls behind
//! the time of promise 4 [claims](claim) more. journal/newcomers-first.md has the measurements.

use std::time::Duration;

use crate::types::ids::BytesPerSecond;
use crate::types::time::Time;
use crate::types::timing::{CATCH_UP_TIME, SILENCE};

/// The least and the most that they get, in thousandths.
const SHARES: (u32, u32) = (125, 920);
/// A download may take this part of the [`CATCH_UP_TIME`], once it has found its donors.
const DOWNLOADING: f64 = 0.85;
/// A pace is judged as if it had brought this much of the state at least.
const LEAST_DONE: f64 = 0.05;
/// Neither side saves up more than this while the other has nothing to send.
const MAX_OWED_BYTES: f64 = 2e6;

/// The thousandths of each donor's uplink to ask for, after so long and with this part of the state still `missing`.
pub(super) fn claim(after: Duration, missing: f64) -> u32 {
    // It goes by when it would end at its pace so far, so that scarce donors are found out in the first seconds.
    let takes = after.saturating_sub(SILENCE).div_f64((1.0 - missing).max(LEAST_DONE));
    let late = takes.saturating_sub(CATCH_UP_TIME.mul_f64(DOWNLOADING));
    let (least, most) = SHARES;
    least + (f64::from(most - least) * late.div_duration_f64(2 * SILENCE).min(1.0)) as u32
}

pub(super) struct CatchUpShare {
    /// What was last claimed, from 0 to 1.
    share: f64,
    /// The bytes by which they have had less than their share of late, or more if negative.
    owed_bytes: f64,
    /// What they have lately been given, as of `at`. Older bytes count for less.
    given_bytes: f64,
    at: Time,
    /// The part of the link that the round can count on, if they go on asking as they have.
    pub left: f64,
}

impl Default for CatchUpShare {
    fn default() -> Self {
        Self { share: 0.0, owed_bytes: 0.0, given_bytes: 0.0, at: Time::default(), left: 1.0 }
    }
}

impl CatchUpShare {
    pub fn sent(&mut self, bytes: u64, is_theirs: bool) {
        let theirs = if is_theirs { bytes as f64 } else { 0.0 };
        self.owed_bytes = (self.owed_bytes + self.share * bytes as f64 - theirs).clamp(-MAX_OWED_BYTES, MAX_OWED_BYTES);
        self.given_bytes += theirs;
    }

    /// Whether they have had less than they have `claimed`.
    pub fn is_owed(&mut self, claimed: u32) -> bool {
        self.share = f64::from(claimed.clamp(SHARES.0, SHARES.1)) / 1000.0;
        self.owed_bytes >= 0.0
    }

    pub fn advance(&mut self, now: Time, link: BytesPerSecond) {
        let age = now - std::mem::replace(&mut self.at, now);
        self.given_bytes = (self.given_bytes * (1.0 - age.div_duration_f64(SILENCE))).floor().max(0.0);
        self.left = 1.0 - self.share.min(self.given_bytes / link.bytes_in(SILENCE).max(1) as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::time::ms;

    #[test]
    fn an_asker_claims_more_the_further_it_is_behind_the_minute() {
        let claims = [(5, 1.0), (28, 0.5), (30, 0.5), (7, 0.95), (600, 0.0)];
        assert_eq!(claims.map(|(after_s, missing)| claim(ms(1000 * after_s), missing)), [125, 125, 522, 920, 920]);
    }

    #[test]
    fn a_full_uplink_gives_what_is_claimed_within_bounds_and_leaves_the_round_the_rest() {
        let shares = [0, 500, u32::MAX].map(|claimed| {
            let (mut share, mut given) = (CatchUpShare::default(), 0);
            for chunk in 1..=1000 {
                let is_owed = share.is_owed(claimed);
                share.sent(100_000, is_owed);
                share.advance(Time(ms(100 * chunk)), BytesPerSecond(1_000_000));
                given += u32::from(is_owed);
            }
            assert!((share.left - f64::from(1000 - given) / 1000.0).abs() < 0.05, "{}", share.left);
            given
        });
        assert!(shares.iter().zip([125, 500, 920]).all(|(given, due)| given.abs_diff(due) <= 2), "{shares:?}");
    }
}
