//! Downloads of a large state may slow the epochs, and not stop them.

use super::convergence::link;
use super::*;

/// Epochs take 10 s, and at t = 61 a newcomer with this downlink begins to fetch the state. The next seal takes `epoch_s`.
fn beside_a_download(state_mb: u64, down_mbit: f64, epoch_s: f64) -> Script {
    let mut script = Script::new(ALL);
    script.sealed("a0").state_bytes = Some(state_mb * 1_000_000);
    script.all(-11.0, ALL, link(1000.0, true, true));
    script.close_all('a', 1..=7, ALL);
    script.add(60.5, "new", link(down_mbit, false, false));
    script.add(60.5, "new", Entry::Online);
    script.add(61.0, "new", Entry::Doing { activity: Activity::CatchingUp, on: true });
    script.close(60.0 + epoch_s, "a8", "a7", ALL);
    let offers = script.lines.iter_mut().filter(|line| matches!(&line.entry, Entry::Offered(it) if it.epoch == 8));
    offers.for_each(|line| line.t = 65.0);
    script
}

fn is_stalled(script: &Script) -> bool {
    check(&script.record()).iter().any(|it| it.evidence.contains("steady peers offered its target"))
}

#[test]
fn a_download_that_cannot_meet_the_minute_may_not_stop_the_epochs() {
    assert_eq!([30.0, 45.0].map(|epoch_s| is_stalled(&beside_a_download(1600, 60.0, epoch_s))), [false, true]);
}

#[test]
fn one_that_can_may_have_its_minute_and_no_more() {
    assert_eq!([90.0, 105.0].map(|epoch_s| is_stalled(&beside_a_download(1600, 300.0, epoch_s))), [false, true]);
}

#[test]
fn a_swarm_that_has_just_lost_a_member_has_a_minute_more() {
    let is_stalled = |epoch_s| {
        let mut script = beside_a_download(1600, 60.0, epoch_s);
        script.add(-10.0, "gone", Entry::Online);
        script.add(1.0, "gone", caught_up("a1"));
        script.add(55.0, "gone", Entry::Offline { how: Exit::Kill });
        is_stalled(&script)
    };
    assert_eq!([90.0, 105.0].map(is_stalled), [false, true]);
}

#[test]
fn a_seal_may_wait_for_those_who_fetch_a_small_state() {
    assert!(!is_stalled(&beside_a_download(50, 5.0, 105.0)));
}
