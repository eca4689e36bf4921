//! Turns at the lobby's leader, so that a crowd that wants a roster all at once enlists at a pace that one peer can take.

use std::time::Duration;

use crate::types::time::{Time, ms};

/// Any leader can take this many requests a second.
pub(crate) const LEADER_REQUESTS_PER_S: u32 = 100;
/// So many callers are let in without waiting, which spares a small swarm any delay.
const BURST: u32 = 32;
/// In a crowd too large to get through in this long, the turns come closer together.
const ROUND_OF_TURNS: Duration = ms(15_000);
/// No turn is further off than this, whatever a leader says.
pub(crate) const LONGEST_WAIT: Duration = ms(45_000);

#[derive(Default)]
pub(crate) struct Turns {
    last: Time,
}

impl Turns {
    /// The next free turn, for one of `crowd` callers.
    pub fn take(&mut self, now: Time, crowd: usize) -> Time {
        let step = (Duration::from_secs(1) / LEADER_REQUESTS_PER_S).min(ROUND_OF_TURNS / crowd.max(1) as u32);
        self.last = (self.last.max(now) + step).min(now + LONGEST_WAIT);
        (self.last - step * BURST).max(now)
    }

    /// How long a crowd takes to have one turn each.
    pub fn time_for(crowd: usize) -> Duration {
        (Duration::from_secs((crowd as u64).saturating_sub(BURST.into())) / LEADER_REQUESTS_PER_S).min(ROUND_OF_TURNS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_callers_do_not_wait_and_a_crowd_comes_at_the_leaders_pace() {
        let (mut turns, now) = (Turns::default(), Time(ms(5000)));
        let waits: Vec<Duration> = (1..=800).map(|crowd| turns.take(now, crowd) - now).collect();
        assert!(waits[..BURST as usize].iter().all(Duration::is_zero));
        for second in 1..7 {
            assert_eq!(waits.iter().filter(|wait| wait.as_secs() == second).count(), LEADER_REQUESTS_PER_S as usize);
        }
    }
}
