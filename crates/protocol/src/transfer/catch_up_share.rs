//! How an uplink is shared between the round and peers that are catching up with a large state, in a run whose
//! owners step.
//!
//! They have a share of it whatever the round needs, since a home's downlink cannot make up later for a pause. Each asker
//! [claims](claim) what it needs for the time of promise 4, as a part of all its donors' uplinks, and a donor adds the
//! claims up. So many donors each give little, and few give nearly all. journal/late-uploads-and-late-seals.md has the
//! measurements.

use std::time::Duration;

use crate::types::ids::BytesPerSecond;
use crate::types::time::Time;
use crate::types::timing::{CATCH_UP_TIME, SILENCE};

/// The least and the most that they get, in thousandths.
const SHARES: (u32, u32) = (125, 960);
/// A download may take this part of the [`CATCH_UP_TIME`], once it has found its donors.
const DOWNLOADING: f64 = 0.85;
/// A pace is judged as if it had brought this much of the state at least.
const LEAST_DONE: f64 = 0.05;
/// Neither side saves up more than this while the other has nothing to send.
const MAX_OWED_BYTES: f64 = 2e6;

/// An asker claims so many times the share that would just bring the state in time: at first, and once it is late. More
/// would not help one whose own link is the limit.
const OVER_NEED: (f64, f64) = (1.25, 4.0);
/// The claim of an asker that needs all that its donors can give.
pub(super) const SCARCE: u32 = SHARES.1;

/// The thousandths of each donor's uplink to ask for, after so long and with this part of the state still `missing`, if
/// the donors' uplinks together need `one_copy` for all of it.
pub(super) fn claim(after: Duration, missing: f64, one_copy: Duration) -> u32 {
    let allowed = CATCH_UP_TIME.mul_f64(DOWNLOADING);
    let takes = after.saturating_sub(SILENCE).div_f64((1.0 - missing).max(LEAST_DONE));
    let late = takes.saturating_sub(allowed).div_duration_f64(2 * SILENCE).min(1.0);
    let over_need = OVER_NEED.0 + (OVER_NEED.1 - OVER_NEED.0) * late;
    ((1000.0 * over_need * one_copy.div_duration_f64(allowed)) as u32).min(SCARCE)
}

/// The uplinks from which an asker can have what it lacks. It has to find them anew at each seal, so it goes by the most
/// that it has lately known.
#[derive(Default)]
pub(super) struct Supply {
    total: BytesPerSecond,
    fastest: BytesPerSecond,
    at: Time,
}

impl Supply {
    pub fn note(&mut self, now: Time, uplinks: impl Iterator<Item = BytesPerSecond>) {
        let (total, fastest) = uplinks.fold((0u32, 0), |(sum, most), it| (sum.saturating_add(it.0), it.0.max(most)));
        if total >= self.total.0 || now - self.at > 2 * SILENCE {
            *self = Self { total: BytesPerSecond(total), fastest: BytesPerSecond(fastest), at: now };
        }
    }

    /// How long they need together for so many bytes.
    pub fn time_for(&self, bytes: u64) -> Duration {
        BytesPerSecond(self.total.0.max(1)).time_for(bytes)
    }

    /// Whether this uplink would pass chunks on far faster than any of them.
    pub fn is_outdone_by(&self, uplink: BytesPerSecond) -> bool {
        uplink.0 / 2 > self.fastest.0
    }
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
    fn an_asker_claims_more_the_further_it_is_behind_the_minute_but_no_more_than_it_can_use() {
        let claims = [(5, 1.0), (28, 0.5), (30, 0.5), (7, 0.95), (600, 0.9)];
        let claim = |(after_s, missing): (u64, f64)| claim(ms(1000 * after_s), missing, ms(5100)).next_multiple_of(5);
        assert_eq!(claims.map(claim), [125, 125, 265, 400, 400]);
    }

    #[test]
    fn scarce_donors_are_asked_for_the_most_from_the_start() {
        assert_eq!([ms(40_000), Supply::default().time_for(1 << 30)].map(|it| claim(ms(0), 1.0, it)), [SCARCE; 2]);
    }

    #[test]
    fn donors_that_have_to_be_found_again_count_for_a_moment_longer() {
        let mut supply = Supply::default();
        let times = [(0, 4), (1000, 1), (7000, 1), (7100, 2)].map(|(at, donors)| {
            supply.note(Time(ms(at)), std::iter::repeat_n(BytesPerSecond(1000), donors));
            supply.time_for(8000).as_secs()
        });
        assert_eq!(times, [2, 2, 8, 4]);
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
        assert!(shares.iter().zip([125, 500, 960]).all(|(given, due)| given.abs_diff(due) <= 2), "{shares:?}");
    }
}
