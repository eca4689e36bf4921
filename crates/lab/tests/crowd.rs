//! A simulated crowd on thin links, which finishes in lockstep and grows by a quarter in one second.

use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, play};

const CROWD: &str = r#"
seed = 1
duration_s = 40

[run]
target_samples = 8192
padding_mb = 0.5
checkpoint_every = 10
staleness = 1

[[class]]
name = "open"
count = 256
spare = 64
samples_per_s = 3.0
up_mbit = 20
down_mbit = 100
latency_ms = 20

[[event]]
at_s = 5
do = "join"
count = 64
"#;

#[test]
fn a_crowd_finds_even_groups_and_no_peer_is_asked_much_more_than_a_host_can_take() {
    let report = play(&Scenario::parse(CROWD, &[]).unwrap(), &Options::default()).report;
    assert!(report.violations.is_empty() && report.epochs >= 2, "{report:?}");
    assert!(report.group_imbalance.max <= 1.25 && report.ungrouped_share <= 0.01, "{report:?}");
    assert!(report.dht_requests_per_s.max <= 175.0, "{:?}", report.dht_requests_per_s);
}

#[test]
fn a_crowd_leaves_the_same_record_on_one_thread_and_on_several() {
    let scenario = Scenario::parse(CROWD, &["duration_s=8".into()]).unwrap();
    let [alone, together] = [1, 3].map(|threads| play(&scenario, &Options { threads, ..Options::default() }));
    assert!(alone.report.passed() && alone.lines == together.lines && alone.report == together.report);
}

#[test]
fn slow_downlinks_are_not_left_two_epochs_behind_at_the_start_of_a_run() {
    for seed in [3, 40] {
        let settings = [format!("seed={seed}"), "duration_s=25".into(), "event.0.at_s=24".into()];
        let lexicon = Scenario::parse(include_str!("../../../scenarios/open-lexicon.toml"), &settings).unwrap();
        let report = play(&lexicon.scaled_to(200).unwrap(), &Options::default()).report;
        assert!(report.passed() && report.epochs >= 1, "{report}");
    }
}
