//! Peers that run for only a moment in each second, as on a machine that is swapping.

use std::time::Duration;

use crate::known_issues::{crowd, wait};
use crate::swarm::{Swarm, charter};

const CROWD: usize = 12;
const MINUTE: Duration = Duration::from_secs(60);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[test]
fn two_peers_that_barely_run_cost_ten_others_less_than_four_epochs_in_five() {
    let is_slowed = |pause_ms| {
        let mut swarm = crowd(pause_ms, charter(), CROWD, ms(500));
        let closed = |swarm: &Swarm| swarm.peer(0).snapshot().tip.closed;
        let began = closed(&swarm);
        wait(&mut swarm, MINUTE / 2);
        let (before, end) = (closed(&swarm), swarm.now + MINUTE);
        while swarm.now < end {
            [10, 11].into_iter().for_each(|index| swarm.freeze(index, ms(pause_ms)));
            wait(&mut swarm, ms(pause_ms + pause_ms / 100));
        }
        5 * (closed(&swarm) - before) < 2 * (before - began)
    };
    assert!(![1200, 1000, 900, 1100, 1300, 800].into_iter().any(is_slowed), "the swarm is slowed fivefold");
}
