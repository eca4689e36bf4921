//! Small runs that stall though no proof says that they must. Each plays a file in `stalls/`, and is an open bug.

use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options};

/// Plays a scenario that may meet these open bugs and no other, and fails if it meets the first.
fn assert_passes(text: &str, bugs: &[&str]) {
    let played = sim::play(&Scenario::parse(text, &[]).unwrap(), &Options::default());
    let report = played.report;
    assert!(played.halt.is_none() && report.passed_but_for(bugs), "{:?}", Vec::from_iter(report.known_issues()));
    assert!(report.known_issues().all(|bug| bug != bugs[0]), "known issue {}", bugs[0]);
}

#[test]
#[should_panic(expected = "known issue HANG 2100")]
fn two_of_three_go_on_after_a_restart_though_the_third_has_quit() {
    assert_passes(include_str!("stalls/one-of-three-quits.toml"), &["HANG 2100"]);
}

#[test]
#[should_panic(expected = "known issue HANG 2101")]
fn three_of_four_voters_go_on_without_their_pinned_steward() {
    assert_passes(include_str!("stalls/pinned-first-peer-dies.toml"), &["HANG 2101"]);
}

#[test]
#[should_panic(expected = "known issue HANG 2102")]
fn a_sole_voter_goes_on_after_a_reboot() {
    assert_passes(include_str!("stalls/lone-first-peer-reboots.toml"), &["HANG 2102"]);
}

#[test]
#[should_panic(expected = "known issue HANG 2103")]
fn four_voters_go_on_when_three_are_back_on_wiped_disks() {
    assert_passes(include_str!("stalls/three-of-four-emptied.toml"), &["HANG 2103"]);
}

#[test]
#[should_panic(expected = "known issue HANG 2104")]
fn three_of_five_voters_let_those_who_restart_train() {
    assert_passes(include_str!("stalls/two-friends-vanish.toml"), &["HANG 2104"]);
}

#[test]
#[should_panic(expected = "known issue LATE 2105")]
fn voters_that_have_the_newest_state_answer_while_another_fetches_it() {
    assert_passes(include_str!("stalls/a-voter-far-behind.toml"), &["LATE 2105"]);
}
