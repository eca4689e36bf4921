//! How often a follower reports to its key's leader, so that the leader's load does not grow with the number of followers.

use std::time::Duration;

use crate::membership::turns::LEADER_REQUESTS_PER_S;
use crate::runtime::context::Context;
use crate::runtime::report_timer::ReportTimer;
use crate::types::ids::BytesPerSecond;
use crate::types::time::Time;

/// A strong leader can take one request a second for each so many bytes a second of its uplink.
const UPLINK_PER_REQUEST: u32 = 25_000;

/// The time between two reports of each of `followers`, if they are to keep within their leader's means.
pub(crate) fn gap(followers: usize, leader_uplink: BytesPerSecond) -> Duration {
    Duration::from_secs(followers as u64) / requests_per_s(leader_uplink)
}

/// How many requests a second a leader with this uplink can take.
pub(crate) fn requests_per_s(uplink: BytesPerSecond) -> u32 {
    LEADER_REQUESTS_PER_S.max(uplink.0 / UPLINK_PER_REQUEST)
}

/// Keeps a leader from going through hundreds of reports each time that one comes in.
#[derive(Default)]
pub(crate) struct Stocktaking {
    next_at: Time,
}

impl Stocktaking {
    /// So many followers cost too little to matter. Each further one puts off the next pass by `GAP_PER_FOLLOWER`.
    const FEW: usize = 100;
    const GAP_PER_FOLLOWER: Duration = Duration::from_micros(100);

    pub fn is_due(&mut self, cx: &mut Context, followers: usize) -> bool {
        if cx.now < self.next_at {
            cx.wake_by(self.next_at);
            return false;
        }
        self.next_at = cx.now + Self::GAP_PER_FOLLOWER * followers.saturating_sub(Self::FEW) as u32;
        true
    }
}

/// A report with two kinds of news: what the round is waiting for, which goes at once, and progress, which is gathered.
pub(crate) struct Cadence<U, P> {
    urgent: ReportTimer<U>,
    told: Option<(Time, P)>,
}

impl<U, P> Default for Cadence<U, P> {
    fn default() -> Self {
        Self { urgent: ReportTimer::default(), told: None }
    }
}

impl<U: PartialEq, P: PartialEq> Cadence<U, P> {
    /// Whether to send now. Progress waits until `gap` has passed since the last report.
    pub fn is_due(&mut self, cx: &mut Context, heartbeat: Duration, gap: Duration, urgent: U, progress: P) -> bool {
        let ripe_at = self.told.as_ref().filter(|(_, told)| *told != progress).map(|(at, _)| *at + gap);
        if let Some(at) = ripe_at.filter(|&at| at > cx.now) {
            cx.wake_by(at);
        }
        let due = self.urgent.is_due(cx, heartbeat, urgent, ripe_at.is_some_and(|at| at <= cx.now));
        if due {
            self.told = Some((cx.now, progress));
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, peer};
    use crate::types::time::ms;

    /// The milliseconds at which a report goes out in one second, given what there is to say at each.
    fn sent(gap: Duration, news: impl Fn(u64) -> (u64, u64)) -> Vec<u64> {
        let (mut cx, mut cadence) = (context(peer(0)), Cadence::default());
        let due = |&at: &u64| {
            cx.set_time(Time(ms(at)));
            cadence.is_due(&mut cx, ms(1000), gap, news(at).0, news(at).1)
        };
        (0..1000).filter(due).collect()
    }

    #[test]
    fn progress_is_gathered_and_what_is_waited_for_goes_at_once() {
        assert_eq!(sent(ms(400), |_| (0, 0)), [0]);
        assert_eq!(sent(ms(400), |at| (0, at)), [0, 400, 800]);
        assert_eq!(sent(ms(400), |at| (u64::from(at >= 500), at)), [0, 400, 500, 900]);
    }
}
