//! A few simulated peers train a model of 400M parameters, whose state takes a newcomer many epochs to fetch, or a smaller
//! one on links that its updates fill.

use swarmstep_lab::report::Report;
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
fn newcomers_catch_up_in_time_while_updates_fill_the_uplinks_and_nobody_else_falls_behind() {
    let report = play(&Scenario::parse(CROWDED, &[]).unwrap(), &Options::default()).report;
    assert!(report.passed(), "{report}");
    // The state alone takes 128 s, so neither has merely replayed.
    assert!(report.catch_up_s.count == 2 && report.catch_up_s.min > 128.0, "{report}");
    assert!(report.catch_up_s.max < 128.0 + 60.0 + report.epoch_s.p50, "{report}");
}

/// A peer restarts among nine whose updates are 40 MB. An epoch takes 40 s on uplinks of 20 Mbit/s, and 75 s on half that.
fn restart(up_mbit: u32, at_s: u32, deed: &str) -> Report {
    let link = format!("samples_per_s = 3, up_mbit = {up_mbit}, down_mbit = 100, latency_ms = 20");
    let text = format!(
        "seed = 1
        duration_s = {}
        run = {{ target_samples = 800, padding_mb = 40, checkpoint_every = 2 }}
        class = [{{ name = 'open', count = 4, {link} }},
                 {{ name = 'back', count = 1, reachable = false, {link} }},
                 {{ name = 'nat', count = 4, reachable = false, {link} }}]
        event = [{{ at_s = {at_s}, do = '{deed}', class = 'back', for_s = 3 }}]",
        at_s + 200
    );
    play(&Scenario::parse(&text, &[]).unwrap(), &Options::default()).report
}

#[test]
fn a_peer_that_restarts_waits_neither_for_the_next_seal_nor_for_its_update() {
    for (at_s, deed) in [(158, "kill"), (182, "wipe"), (198, "kill")] {
        let report = restart(20, at_s, deed);
        assert!(report.passed() && report.catch_up_s.count == 1, "{deed} at {at_s} s: {report}");
    }
}

#[test]
#[should_panic(expected = "known issue LATE 14")]
fn nor_does_it_miss_the_minute_if_an_update_takes_longer_than_that_to_reach_everybody() {
    let is_late = |at_s| {
        let report = restart(10, at_s, "kill");
        let is_its_own = |peer: &str, evidence: &str| peer.starts_with("back") && evidence.contains("after any churn");
        let only_it = report.violations.iter().all(|it| is_its_own(it.peer.as_deref().unwrap_or(""), &it.evidence));
        assert!(only_it && report.catch_up_s.count == 1, "{report}");
        !report.passed()
    };
    assert!(!(300..=390).step_by(15).any(is_late), "known issue LATE 14: it tells no epoch until it has the newest");
}
