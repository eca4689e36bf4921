//! Keeps an owner that is busy taking parts from saying that its link has collapsed.
//!
//! Its acknowledgements then wait behind the parts, in its downlink or for its processor, so its own chunks seem to crawl.
//! A link that has really collapsed carries few parts either (journal/collapsing-links.md).

use super::speed::SPAN;
use crate::types::ids::{BytesPerSecond, RoundId};
use crate::types::time::Time;

#[derive(Default)]
pub(super) struct BusyOwner {
    round: Option<RoundId>,
    /// The best that its uplink has been since that round's first part.
    best: BytesPerSecond,
    /// A running mean of the parts' bytes a second, and when it was last brought up to date.
    taken: (f64, Time),
}

impl BusyOwner {
    pub fn took_part(&mut self, now: Time, round: RoundId, bytes: u64, uplink: BytesPerSecond) {
        let is_new = self.round.replace(round) != Some(round);
        self.best = if is_new { uplink } else { self.best.max(uplink) };
        self.taken = (self.taking(now) + bytes as f64 / SPAN.as_secs_f64(), now);
    }

    fn taking(&self, now: Time) -> f64 {
        self.taken.0 * (-(now - self.taken.1).div_duration_f64(SPAN)).exp()
    }

    /// The least speed that it should claim: about as much as it takes, and no more than it had.
    pub fn floor(&self, now: Time) -> BytesPerSecond {
        // It halves in steps, so that peer infos do not change with every part.
        let most = 2.0 * self.taking(now);
        BytesPerSecond(
            (0..u32::BITS).map(|halvings| self.best.0 >> halvings).find(|&it| f64::from(it) <= most).unwrap_or(0),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::time::ms;

    const UPLINK: BytesPerSecond = BytesPerSecond(32_000_000);

    /// It takes parts for 5 s, while its uplink seems to fall sixteenfold. Gives its floor then, and 8 s later.
    fn floors(bytes_per_s: u64) -> [u32; 2] {
        let (mut owner, mut now) = (BusyOwner::default(), Time::default());
        for part in 0..500 {
            now = now + ms(10);
            let uplink = BytesPerSecond(UPLINK.0 / if part < 50 { 1 } else { 16 });
            owner.took_part(now, RoundId::default(), bytes_per_s / 100, uplink);
        }
        [now, now + ms(8000)].map(|now| UPLINK.0 / owner.floor(now).0)
    }

    #[test]
    fn an_owner_keeps_its_speed_only_while_it_takes_as_much() {
        assert_eq!([floors(200_000_000), floors(25_000_000), floors(2_000_000)], [[1, 8], [1, 64], [16, 512]]);
    }
}
