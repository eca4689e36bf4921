//! A few simulated peers train a model of 400M parameters, whose state takes a newcomer many epochs to fetch.

use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, play};

const LATECOMERS: &str = r#"
seed = 1
duration_s = 500

[run]
target_samples = 240
padding_mb = 1600
padding_optimizer = "adamw"
codec = "rot1-2"
checkpoint_every = 10

[[class]]
name = "open"
count = 4
spare = 2
samples_per_s = 3.0
up_mbit = 200
down_mbit = 300
latency_ms = 10

[[event]]
at_s = 90
do = "join"
count = 2
"#;

#[test]
fn newcomers_who_need_minutes_for_the_state_catch_up_and_no_seal_waits_for_them() {
    let report = play(&Scenario::parse(LATECOMERS, &[]).unwrap(), &Options::default()).report;
    assert!(report.passed(), "{report}");
    assert!(report.catch_up_s.count == 2 && report.catch_up_s.min > 100.0, "{report}");
    // A seal that is held back waits for 45 s.
    assert!(report.epoch_s.max < 45.0, "{report}");
}

/// A quarter of the model on a quarter of the links. Updates alone keep the four dialable uplinks nearly full.
const CROWDED: &str = r#"
seed = 1
duration_s = 480

[run]
target_samples = 800
padding_mb = 400
padding_optimizer = "adamw"
codec = "rot2-4"
checkpoint_every = 10

[[class]]
name = "fibre"
count = 4
samples_per_s = 3.0
up_mbit = 60
down_mbit = 125
latency_ms = 10

[[class]]
name = "cable-nat"
count = 20
spare = 2
samples_per_s = 3.0
up_mbit = 10
down_mbit = 75
latency_ms = 25
reachable = false

[[event]]
at_s = 180
do = "join"
count = 2
"#;

#[test]
#[should_panic(expected = "known issue LATE 14")]
fn newcomers_catch_up_in_time_while_updates_fill_the_uplinks_and_nobody_else_falls_behind() {
    let mut report = play(&Scenario::parse(CROWDED, &[]).unwrap(), &Options::default()).report;
    // The state alone takes 128 s, so neither has merely replayed.
    assert!(report.catch_up_s.count == 2 && report.catch_up_s.min > 128.0, "{report}");
    // The bug costs a newcomer that has caught up in time one epoch at most, and nobody else anything.
    assert!(report.catch_up_s.max < 128.0 + 60.0 + report.epoch_s.p50, "{report}");
    let late = report.violations.len();
    report.violations.retain(|it| !it.evidence.starts_with("waits for seat"));
    assert!(report.passed(), "{report}");
    assert!(late == 0, "known issue LATE 14: {late} newcomers tell no epoch, though a seal has seated them");
}
