//! What the next in line makes of a round whose proposer has frozen, in the simulator.

use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options};
use swarmstep_protocol::Stage;

/// When the fourth epoch reached each stage, and under which proposer.
fn stages(event: &str) -> Vec<(f64, Stage, String)> {
    let text = format!(
        r#"
        seed = 1
        duration_s = 60
        run = {{ target_samples = 512, padding_mb = 20, checkpoint_every = 10, staleness = 1 }}
        class = [{{ name = "all", count = 16, samples_per_s = 3.0, up_mbit = 200, down_mbit = 400, latency_ms = 10 }}]
        event = [{event}]
        "#
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
    assert!(played.report.passed() && played.halt.is_none(), "{}", played.report);
    let reached = played.lines.iter().filter_map(|line| match line.entry {
        Entry::Reached { epoch: 4, stage } => Some((line.t, stage, line.peer.as_ref()?.to_string())),
        _ => None,
    });
    reached.collect()
}

#[test]
fn a_successor_that_holds_the_draft_proposes_it_without_summing_again() {
    let calm = stages("");
    let (proposed_at, _, proposer) = calm.iter().find(|(_, stage, _)| *stage == Stage::Proposed).unwrap();
    let at_s = proposed_at - 0.1;
    let frozen =
        stages(&format!(r#"{{ at_s = {at_s}, do = "sleep", count = 1, pick = "decider", during = "proposing" }}"#));

    let by = |first: bool| frozen.iter().filter(move |(.., peer)| (peer == proposer) == first).map(|line| line.1);
    assert_eq!(by(true).next_back(), Some(Stage::Drafted), "{frozen:?}");
    assert!(by(false).any(|stage| stage == Stage::Proposed), "{frozen:?}");
    assert!(by(false).all(|stage| stage != Stage::Gathered), "{frozen:?}");
}
