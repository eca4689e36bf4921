//! What a peer could not write while its disk was full is written once there is room.

use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Mischief, Options, Trick};

/// The class `next` is the only way back into the swarm, and `full` hears of it while it can write nothing.
#[test]
fn an_address_that_came_while_the_disk_was_full_is_written_down_afterwards() {
    for seed in 1..=6 {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 400
            run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 4 }}
            class = [
                {{ name = "first", count = 1, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }},
                {{ name = "mates", count = 3, samples_per_s = 6, up_mbit = 50, latency_ms = 10, reachable = false }},
                {{ name = "full", count = 1, samples_per_s = 6, up_mbit = 50, latency_ms = 10, reachable = false }},
                {{ name = "next", count = 0, spare = 1, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }},
            ]
            event = [
                {{ at_s = 15, do = "join", class = "next" }},
                {{ at_s = 200, do = "kill", class = "full", for_s = 20 }},
                {{ at_s = 201, do = "kill", class = "first" }},
            ]
            "#
        );
        let mischief = vec![Mischief { trick: Trick::FullDisk, machines: vec![4], during_s: 10.0..100.0 }];
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options { mischief, ..Options::default() });
        assert!(played.report.passed() && played.halt.is_none(), "seed {seed}: {}", played.report);
    }
}
