//! How an uplink is shared between the round and peers that are catching up with a large state, in a run whose
//! owners step.
//!
//! A download that can end in the time of promise 4 has its share whatever the round needs, since a home's downlink cannot
//! make up later for a pause. Each asker [claims](claim) what it needs, as a part of all its donors' uplinks, and a donor adds
//! the claims up. So many donors each give little, and few give nearly all. Downloads that [cannot end in that
//! time](within_reach) leave the round half of every uplink, and all of a weak one that is uploading. journal/late-uploads-and-late-seals.md and
//! journal/sharing-an-uplink.md have the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::ids::BytesPerSecond;
use crate::types::time::{Time, ms};
use crate::types::timing::{CATCH_UP_TIME, SILENCE};

/// The least and the most that they get, in thousandths.
const SHARES: (u32, u32) = (125, 960);
/// A download may take this part of the [`CATCH_UP_TIME`], once it has found its donors.
const DOWNLOADING: f64 = 0.85;
/// A pace is judged as if it had brought this much of the state at least.
const LEAST_DONE: f64 = 0.05;
/// Neither side saves up more than this while the other has nothing to send.
const MAX_OWED_BYTES: f64 = 2e6;

/// An asker claims so many times the share that would just bring the state in time: at first, and once it is late.
const OVER_NEED: (f64, f64) = (1.25, 4.0);
/// The claim of an asker that needs all that its donors can give.
pub(super) const SCARCE: u32 = SHARES.1;
/// The claim of one that cannot be in time, and what all such get together. The round keeps at least half its pace.
const UNHURRIED: u32 = 1;
const UNHURRIED_SHARE: u32 = 500;

/// The thousandths of each donor's uplink to ask for, after so long and with this part of the state still `missing`, if
/// the donors' uplinks together need `one_copy` for all of it.
pub(super) fn claim(after: Duration, missing: f64, one_copy: Duration) -> u32 {
    let allowed = CATCH_UP_TIME.mul_f64(DOWNLOADING);
    let takes = after.saturating_sub(SILENCE).div_f64((1.0 - missing).max(LEAST_DONE));
    let late = takes.saturating_sub(allowed).div_duration_f64(2 * SILENCE).min(1.0);
    let over_need = OVER_NEED.0 + (OVER_NEED.1 - OVER_NEED.0) * late;
    ((1000.0 * over_need * one_copy.div_duration_f64(allowed)) as u32).min(SCARCE)
}

/// Gives a `claim` up if its download of so many `bytes`, which is of this `age` and has shown this `pace`, cannot be in time.
///
/// A pace that donors set may double once other askers have the state and serve it too. So for its first minute such a
/// download is allowed two. So is one that takes all of a scarce `supply`, since the promise counts from the last arrival.
pub(super) fn within_reach(claim: u32, bytes: u64, (pace, age): (Pace, Duration), supply: &Supply) -> u32 {
    let (takes, one_copy) = (pace.speed.time_for(bytes).max(ms(1)), supply.time_for(bytes));
    let may_gain = pace.is_donors && age < CATCH_UP_TIME;
    if takes > 2 * CATCH_UP_TIME || !may_gain && takes > one_copy.max(CATCH_UP_TIME).mul_f64(OVER_NEED.0) {
        UNHURRIED
    } else {
        claim
    }
}

/// The thousandths of an uplink that go to askers with these `claims`, ahead of the round.
pub(super) fn total(claims: impl Iterator<Item = u32> + Clone) -> u32 {
    let least = if claims.clone().any(|claim| claim == UNHURRIED) { UNHURRIED_SHARE } else { 0 };
    claims.sum::<u32>().max(least)
}

/// How fast an asker's chunks have come.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub speed: BytesPerSecond,
    /// Whether its donors were the limit, and not its own link.
    pub is_donors: bool,
}

/// The best pace of the last half of promise 4's time. The round gives way at times even to an asker that is in no hurry, so that shows what it could have.
#[derive(Default)]
pub(super) struct BestPace {
    /// When the first chunk came after a pause.
    began: Time,
    /// Each pace that none since has reached, the oldest first.
    best: VecDeque<(Time, Pace)>,
}

impl BestPace {
    /// To be called when a chunk has come.
    pub fn note(&mut self, now: Time, pace: Pace) {
        if self.last_at(now).is_none() {
            *self = Self { began: now, best: VecDeque::new() };
        }
        while self.best.pop_back_if(|(_, earlier)| earlier.speed <= pace.speed).is_some() {}
        while self.best.pop_front_if(|(at, _)| now - *at > CATCH_UP_TIME / 2).is_some() {}
        self.best.push_back((now, pace));
    }

    /// That pace and the download's age, once it has had the time to show one.
    pub fn shown(&self, now: Time) -> Option<(Pace, Duration)> {
        let has_shown = self.last_at(now)? - self.began >= 2 * SILENCE;
        has_shown.then(|| (self.best[0].1, now - self.began))
    }

    /// When the last chunk came, unless the download has ended or been cut off since.
    fn last_at(&self, now: Time) -> Option<Time> {
        self.best.back().map(|&(at, _)| at).filter(|&at| now - at < CATCH_UP_TIME / 4)
    }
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

    #[test]
    fn an_asker_claims_more_the_further_it_is_behind_the_minute_but_no_more_than_it_can_use() {
        let claims = [(5, 1.0), (28, 0.5), (30, 0.5), (7, 0.95), (600, 0.9)];
        let claim = |(after_s, missing): (u64, f64)| claim(ms(1000 * after_s), missing, ms(5100)).next_multiple_of(5);
        assert_eq!(claims.map(claim), [125, 125, 265, 400, 400]);
    }

    /// What is left of the greatest claim for 1,200 MB, at so many MB a second from donors that have so many.
    fn reached(pace_mb: u32, is_donors: bool, supply_mb: u32, age_s: u64) -> u32 {
        let mut supply = Supply::default();
        supply.note(Time::default(), [BytesPerSecond(supply_mb * 1_000_000)].into_iter());
        let pace = Pace { speed: BytesPerSecond(pace_mb * 1_000_000), is_donors };
        within_reach(SCARCE, 1_200_000_000, (pace, ms(1000 * age_s)), &supply)
    }

    #[test]
    fn an_asker_is_in_no_hurry_if_its_own_link_cannot_meet_the_minute() {
        assert_eq!([50, 25].map(|pace_mb| reached(pace_mb, false, 250, 10)), [SCARCE; 2]);
        assert_eq!([15, 5].map(|pace_mb| reached(pace_mb, false, 250, 10)), [UNHURRIED; 2]);
    }

    #[test]
    fn one_of_a_crowd_is_allowed_two_minutes_until_its_first_is_over() {
        let claims = [(12, 59), (12, 61), (8, 10)].map(|(pace_mb, age_s)| reached(pace_mb, true, 250, age_s));
        assert_eq!(claims, [SCARCE, UNHURRIED, UNHURRIED]);
    }

    #[test]
    fn one_that_takes_all_that_its_donors_have_may_need_two_minutes_and_no_more() {
        assert_eq!([12, 8].map(|mb| reached(mb, true, mb, 90)), [SCARCE, UNHURRIED]);
    }

    #[test]
    fn however_many_are_in_no_hurry_the_round_keeps_half() {
        let totals = [vec![UNHURRIED; 200], vec![UNHURRIED, 700], vec![0, 100]].map(|it| total(it.into_iter()));
        assert_eq!(totals, [500, 701, 100]);
    }

    #[test]
    fn a_pace_is_the_best_of_late_and_is_shown_anew_after_a_pause() {
        let mut pace = BestPace::default();
        let shown = [(0, 9), (4, 5), (6, 3), (20, 1), (32, 2), (50, 1), (56, 1)].map(|(at_s, bytes_per_s)| {
            let now = Time(ms(1000 * at_s));
            pace.note(now, Pace { speed: BytesPerSecond(bytes_per_s), is_donors: false });
            pace.shown(now).map(|(best, _)| best.speed.0)
        });
        assert_eq!(shown, [None, None, Some(9), Some(9), Some(5), None, Some(1)]);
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
