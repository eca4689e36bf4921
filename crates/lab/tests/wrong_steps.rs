//! A machine that miscalculates its steps gets no wrong state sealed, and the swarm goes on once it is sound again.

use std::ops::Range;

use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Mischief, Options, Played, Trick};
use swarmstep_protocol::Failing;

const AT_OWNERS: [&str; 3] = ["run.padding_optimizer=muon", "run.padding_mb=2", "run.codec=fitted"];

fn assert_recovers(dialable: u32, others: u32, faulty: &[usize], during_s: Range<f64>, one_state: bool) {
    recovers_with(&[], (dialable, others), faulty, during_s, one_state);
}

/// The dialable peers are the first machines. Epochs take about 5 s.
fn recovers_with(
    settings: &[&str],
    (dialable, others): (u32, u32),
    faulty: &[usize],
    during_s: Range<f64>,
    one_state: bool,
) -> Played {
    let settings = Vec::from_iter(settings.iter().map(|&setting| setting.to_owned()));
    let target = 15 * (dialable + others);
    let text = format!(
        r#"
        seed = 1
        duration_s = 150
        run = {{ target_samples = {target}, padding_mb = 0.3, checkpoint_every = 10, staleness = 0 }}
        class = [
            {{ name = "open", count = {dialable}, samples_per_s = 3.0, latency_ms = 10 }},
            {{ name = "nat", count = {others}, samples_per_s = 3.0, latency_ms = 10, reachable = false }},
        ]
        "#
    );
    let case = format!("{dialable} + {others} peers, {faulty:?} faulty during {during_s:?}, one state: {one_state}");
    let mischief = vec![Mischief { trick: Trick::WrongStep, machines: faulty.to_vec(), during_s }];
    let played =
        sim::play(&Scenario::parse(&text, &settings).unwrap(), &Options { mischief, one_state, ..Options::default() });
    assert!(played.halt.is_none(), "{case}: {:?}", played.halt);
    assert!(played.report.passed(), "{case}: {}", played.report);
    let late_steps = played.lines.iter().filter(|line| line.t > 120.0 && matches!(line.entry, Entry::Applied { .. }));
    assert!(late_steps.count() as u32 >= 4 * (dialable + others), "{case}: {}", played.report);
    played
}

#[test]
fn a_sole_decider_seals_no_state_that_it_has_miscalculated() {
    for one_state in [false, true] {
        for (dialable, others) in [(1, 0), (2, 0), (1, 1), (1, 4)] {
            assert_recovers(dialable, others, &[0], 20.0..60.0, one_state);
        }
    }
}

/// With a state of one chunk, a faulty machine in the simulator errs alike each time.
#[test]
fn a_sole_decider_seals_no_state_that_it_has_miscalculated_alike_twice() {
    // Of two peers one decides. The other must be the keeper, or no step is made at all.
    for (seed, faulty) in (1..=20).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let text = format!(
            "seed = {seed}
            duration_s = 60
            run = {{ target_samples = 30, padding_mb = 0, padding_optimizer = 'muon', codec = 'f32', checkpoint_every = 10 }}
            class = [{{ name = 'open', count = 2, samples_per_s = 3.0, latency_ms = 10 }}]"
        );
        let mischief = vec![Mischief { trick: Trick::WrongStep, machines: vec![faulty], during_s: 20.0..50.0 }];
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options { mischief, ..Options::default() });
        let halt = format!("{:?}", played.halt);
        assert!(!halt.to_lowercase().contains("damaged"), "seed {seed}: {halt}");
    }
}

#[test]
fn deciders_that_all_miscalculate_for_a_while_go_on_afterwards() {
    for one_state in [false, true] {
        assert_recovers(3, 1, &[0, 1, 2], 20.0..60.0, one_state);
    }
}

#[test]
fn a_leader_that_miscalculates_gives_its_round_up_as_soon_as_the_others_disagree() {
    for faulty in 0..3 {
        let report = recovers_with(&[], (3, 1), &[faulty], 20.0..60.0, false).report;
        assert!(report.epoch_s.max < 20.0, "peer {faulty}: {report}");
    }
}

/// Its steps are too large, are not finite, or fail. The simulator halts if one of them is ever applied.
#[test]
fn a_keeper_that_miscalculates_is_replaced_and_holds_no_epoch_up() {
    for dialable in [3, 5] {
        for faulty in 0..dialable {
            let played = recovers_with(&AT_OWNERS, (dialable, 2), &[faulty as usize], 20.0..60.0, false);
            let replaces =
                |it: &Entry| matches!(it, Entry::Replaced { second_round: true, failing: Failing::Barren, .. });
            assert!(played.lines.iter().any(|line| replaces(&line.entry)), "{faulty} of {dialable} is not replaced");
            let meanwhile = played.report.closed_at_s.iter().filter(|at_s| (20.0..60.0).contains(*at_s));
            assert!(meanwhile.count() >= 4, "{faulty} of {dialable}: {}", played.report);
        }
    }
}

#[test]
fn keepers_that_all_miscalculate_for_a_while_seal_no_such_step_and_go_on_afterwards() {
    for one_state in [false, true] {
        for (swarm, faulty) in [((1, 0), &[0][..]), ((2, 0), &[0, 1]), ((1, 4), &[0]), ((3, 1), &[0, 1, 2])] {
            recovers_with(&AT_OWNERS, swarm, faulty, 20.0..60.0, one_state);
        }
    }
}

#[test]
fn the_storms_in_which_a_wrong_state_was_once_sealed_break_no_promise() {
    crate::pinned::replay(&[36, 70, 94, 184, 204, 267, 302, 363]);
}
