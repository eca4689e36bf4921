//! Peers that cannot be dialled find the one peer that can, although no roster has given its address.

use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options};

/// Early in a long epoch `news` happens to the class `last`. Then the founders go for good.
fn assert_found(last: &str, news: &str) {
    for seed in 1..=6 {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 200
            run = {{ target_samples = 300, padding_mb = 0.1, checkpoint_every = 10, staleness = 0 }}
            class = [
                {{ name = "founder", count = 2, samples_per_s = 3.0, latency_ms = 10 }},
                {{ name = "last", {last}, samples_per_s = 3.0, latency_ms = 10 }},
                {{ name = "nat", count = 4, samples_per_s = 3.0, latency_ms = 10, reachable = false }},
            ]
            event = [
                {{ at_s = 1, do = "{news}", class = "last" }},
                {{ at_s = 5, do = "kill", class = "founder", share = 1.0 }},
            ]
            "#
        );
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
        assert!(played.report.passed() && played.halt.is_none(), "seed {seed}: {}", played.report);
    }
}

#[test]
fn a_guest_is_found_by_members_that_never_spoke_with_it() {
    assert_found("count = 0, spare = 1", "join");
}

#[test]
fn a_peer_that_has_moved_is_found_whatever_its_role() {
    assert_found("count = 1", "readdress");
}
