//! Small swarms with a large model, which a crowd joins or most of the fast links leave.

use swarmstep_lab::report::Report;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, play};

const MODEL: &str =
    "padding_mb = 520, padding_width = 1024, padding_optimizer = 'muon', codec = 'auto', checkpoint_every = 10";

/// Ten undialable newcomers join three peers, whose uplinks alone would need 139 s to give each the state.
fn crowd(punch_share: f64) -> Report {
    let newcomers = format!(
        "count = 0, spare = 5, samples_per_s = 0.3, down_mbit = 300, reachable = false, punch_share = {punch_share}"
    );
    let text = format!(
        "seed = 1
        duration_s = 400
        run = {{ target_samples = 150, {MODEL} }}
        class = [{{ name = 'first', count = 3, samples_per_s = 3, up_mbit = 100, down_mbit = 200, latency_ms = 10 }},
                 {{ name = 'fast', up_mbit = 300, latency_ms = 10, {newcomers} }},
                 {{ name = 'slow', up_mbit = 20, latency_ms = 10, {newcomers} }}]
        event = [{{ at_s = 190, do = 'join', count = 10 }}]"
    );
    let report = play(&Scenario::parse(&text, &[]).unwrap(), &Options::default()).report;
    assert!(report.catch_up_s.count == 10 && report.catch_up_s.max < 200.0, "{report}");
    report
}

#[test]
fn a_crowd_that_punches_holes_is_in_step_sooner_than_the_dialable_uplinks_alone_allow() {
    let report = crowd(1.0);
    assert!(report.catch_up_s.max < 139.0, "{report}");
}

#[test]
#[should_panic(expected = "known issue LATE 56")]
fn newcomers_that_cannot_be_dialled_pass_the_state_on_through_punched_holes() {
    let report = crowd(1.0);
    assert!(report.passed() && report.catch_up_s.max < 60.0, "known issue LATE 56: {report}");
}

#[test]
#[should_panic(expected = "known issue LATE 56")]
fn a_crowd_that_can_punch_no_holes_catches_up_in_a_minute_too() {
    let report = crowd(0.0);
    assert!(report.violations.iter().all(|it| it.evidence.contains("after any churn")), "{report}");
    assert!(report.passed(), "known issue LATE 56: the uplinks in reach cannot carry that many states in a minute");
}
