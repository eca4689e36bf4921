//! Simulated swarms whose peers are short of processor time.

use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, play};

/// A hundred peers that start together, with one core between them.
fn crowd(seed: u64) -> Scenario {
    let home = "samples_per_s = 3.0, up_mbit = 35, down_mbit = 300, latency_ms = 20, core_share = 0.01";
    let text = format!(
        r#"
        seed = {seed}
        duration_s = 60
        run = {{ target_samples = 2000, padding_mb = 0.5, checkpoint_every = 4 }}
        class = [{{ name = "open", count = 40, {home} }}, {{ name = "nat", count = 60, reachable = false, {home} }}]
        "#
    );
    Scenario::parse(&text, &[]).unwrap()
}

#[test]
fn a_starved_crowd_starts_late_but_does_not_split_into_many_rosters() {
    for seed in 1..=3 {
        let played = play(&crowd(seed), &Options::default());
        let rosters = played.lines.iter().filter(|line| matches!(line.entry, Entry::Mustered { .. })).count();
        assert!(played.report.passed() && played.report.epochs >= 3, "{}", played.report);
        assert!(rosters <= 3, "{rosters} rosters with seed {seed}");
    }
}
