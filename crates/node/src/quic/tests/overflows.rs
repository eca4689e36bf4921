//! What the budget makes of an overflow, in rounds that are worked out and not played.

use std::time::{Duration, Instant};

use crate::quic::budget::{Ack, Budget};

const ROUND_TRIP: Duration = Duration::from_millis(70);
const STEP: Duration = Duration::from_millis(10);
const LINE_BYTES_PER_S: f64 = 4e6;

/// Sends to so many `receivers` for a while, and gives the share of the line that it ends on. With a `queue` packets are lost.
fn send(budget: &mut Budget, now: &mut Instant, receivers: u64, millis: u32, queue: Duration) -> f64 {
    let mut bytes_per_s = 0.0;
    for _ in 0..millis / 10 {
        *now += STEP;
        (0..receivers).for_each(|connection| budget.on_bulk(*now, connection, ROUND_TRIP));
        budget.on_limited(true);
        let windows = (0..receivers).map(|connection| budget.window(connection, ROUND_TRIP)).sum::<u64>();
        bytes_per_s = LINE_BYTES_PER_S.min(windows as f64 / (ROUND_TRIP + queue).as_secs_f64());
        let sent = *now - ROUND_TRIP - queue;
        budget.on_ack(*now, Ack { sent, bytes: (bytes_per_s * STEP.as_secs_f64()) as u64, base: ROUND_TRIP });
        if !queue.is_zero() {
            budget.on_gap(sent);
        }
    }
    bytes_per_s / LINE_BYTES_PER_S
}

#[test]
fn an_overflow_towards_a_few_does_not_hold_back_an_upload_to_many() {
    let regained = |overflowed: u64| {
        let (mut budget, mut now) = (Budget::default(), Instant::now() + Duration::from_secs(1));
        assert_eq!(send(&mut budget, &mut now, 40, 300, Duration::ZERO), 1.0);
        assert!(send(&mut budget, &mut now, overflowed, 900, Duration::from_millis(30)) < 0.5);
        send(&mut budget, &mut now, 40, 1000, Duration::ZERO)
    };
    let (after_few, after_all) = (regained(3), regained(40));
    assert!(after_few > 0.9 && after_all < 0.7, "{after_few} and {after_all}");
}
