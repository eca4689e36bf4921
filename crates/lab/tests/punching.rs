//! Simulated swarms in which most peers cannot be dialled, and punch holes to each other.

use swarmstep_lab::report::Report;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, play};

/// Groups of three dialable peers on thin lines, and thirty behind NATs, of whom six have fibre.
fn report(groups: u32, punch_share: f64, duration_s: u32, events: &str) -> Report {
    let nat = format!("samples_per_s = 3.0, latency_ms = 20, reachable = false, punch_share = {punch_share:?}");
    let [target, open, fibre, cable] = [400, 3, 6, 24].map(|each| each * groups);
    let text = format!(
        r#"
        seed = 1
        duration_s = {duration_s}
        run = {{ target_samples = {target}, padding_mb = 4, checkpoint_every = 10 }}
        class = [
            {{ name = "open", count = {open}, samples_per_s = 3.0, up_mbit = 20, down_mbit = 60, latency_ms = 25 }},
            {{ name = "fibre", count = {fibre}, up_mbit = 300, down_mbit = 500, {nat} }},
            {{ name = "cable", count = {cable}, up_mbit = 20, down_mbit = 60, {nat} }},
        ]
        event = [{events}]
        "#
    );
    let report = play(&Scenario::parse(&text, &[]).unwrap(), &Options { encodes: true, ..Options::default() }).report;
    assert!(report.passed(), "{report}");
    report
}

#[test]
fn punching_doubles_the_pace_of_a_swarm_whose_dialable_uplinks_are_thin() {
    let [without, with] = [0.0, 0.7].map(|share| report(3, share, 90, "").epochs);
    assert!(with >= 2 * without, "{with} epochs with punching, and {without} without");
}

/// An event that finds no victim fails the report, so this also shows that undialable peers own chunks.
#[test]
fn a_hub_that_fails_while_it_sums_costs_only_time() {
    let event = |(deed, nth)| {
        format!(r#"{{ at_s = {}, do = "{deed}", class = "fibre", count = 1, during = "reducing" }}"#, 25 * nth)
    };
    let events = Vec::from_iter(["kill", "sleep", "readdress", "quit"].into_iter().zip(1..).map(event)).join(",");
    for (groups, share) in [(1, 1.0), (4, 0.7)] {
        let report = report(groups, share, 170, &events);
        assert!(report.closed_at_s.windows(2).all(|pair| pair[1] - pair[0] < 30.0) && report.epochs > 15, "{report}");
    }
}
