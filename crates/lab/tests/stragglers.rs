//! The round goes on while peers download a large state, and through the other failures that come with scale.

use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, Played, play};

fn played(text: &str, overrides: &[&str]) -> Played {
    let overrides = Vec::from_iter(overrides.iter().map(|it| it.to_string()));
    play(&Scenario::parse(text, &overrides).unwrap(), &Options::default())
}

/// Asserts that no promise broke, that no owner was replaced, and that no epoch took three times the median.
#[track_caller]
fn assert_undisturbed(Played { report, lines, .. }: &Played) {
    let replaced = lines.iter().filter(|line| matches!(line.entry, Entry::Replaced { .. })).count();
    assert!(report.passed() && replaced == 0 && report.epoch_s.max < 3.0 * report.epoch_s.p50, "{replaced}: {report}");
}

#[test]
fn newcomers_on_thin_downlinks_get_what_those_carry_and_the_round_goes_on() {
    let played = played(include_str!("../../../scenarios/links/thin-newcomers.toml"), &["duration_s=360"]);
    assert_undisturbed(&played);
    let (report, link_allows_s) = (played.report, 520.0 * 8.0 / (0.85 * 30.0));
    assert!(report.catch_up_s.count == 6 && report.catch_up_s.max < 1.2 * link_allows_s, "{report}");
}

#[test]
fn donors_whom_many_thin_downlinks_keep_waiting_are_not_taken_for_collapsed() {
    assert_undisturbed(&played(include_str!("../../../scenarios/links/thin-crowd.toml"), &[]));
}

#[test]
fn newcomers_who_could_fill_every_uplink_and_still_miss_the_minute_leave_the_round_half_its_pace() {
    let text = include_str!("../../../scenarios/links/thin-crowd.toml");
    let played = played(text, &["class.fibre.up_mbit=100", "class.dsl-nat.down_mbit=45"]);
    assert_undisturbed(&played);
    let closed =
        |from_s: f64| played.report.closed_at_s.iter().filter(|&it| (from_s..from_s + 90.0).contains(it)).count();
    assert!(2 * closed(150.0) >= closed(60.0), "{}", played.report);
}

/// Plays a scenario of scenarios/400m with a twelfth of its peers or fewer, and a state of a third the size.
#[track_caller]
fn assert_small_form_passes(name: &str, online: usize, overrides: &[&str]) {
    let file = format!("{}/../../scenarios/400m/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let overrides = Vec::from_iter(overrides.iter().chain(&["run.padding_mb=520"]).map(|it| it.to_string()));
    let scenario = Scenario::load(file.as_ref(), &overrides).unwrap().scaled_to(online).unwrap();
    let report = play(&scenario, &Options::default()).report;
    assert!(report.passed() && report.epoch_s.max < 3.0 * report.epoch_s.p50, "{report}");
}

#[test]
fn a_stampede_with_a_large_model_misses_no_round() {
    assert_small_form_passes("stampede", 16, &[]);
}

#[test]
fn deaths_in_the_middle_of_a_large_sum_stop_no_round() {
    assert_small_form_passes("death-mid-round", 16, &["duration_s=150"]);
}

#[test]
fn wiped_peers_fetch_a_large_state_while_the_rounds_go_on() {
    assert_small_form_passes("wipe", 16, &["duration_s=250"]);
}
