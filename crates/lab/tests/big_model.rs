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
