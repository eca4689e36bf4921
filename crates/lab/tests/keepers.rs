//! Runs whose owners keep shards of the optimizer: few shards start from zero, and nobody waits for one.

use swarmstep_lab::record::{Entry, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};

/// Twelve of its thirty peers can be dialled. An epoch takes 10 s.
const HOMES: &str = "
    run = { target_samples = 900, padding_mb = 40, padding_width = 256, padding_optimizer = 'muon', codec = 'fitted', clip_norm = 1, checkpoint_every = 5 }
    class = [{ name = 'fibre', count = 4, samples_per_s = 3, up_mbit = 300, down_mbit = 500, latency_ms = 10 },
             { name = 'cable', count = 8, samples_per_s = 3, up_mbit = 35, down_mbit = 300, latency_ms = 25 },
             { name = 'nat', count = 18, samples_per_s = 3, up_mbit = 35, latency_ms = 25, reachable = false }]";

fn play(seed: u64, duration_s: u32, text: &str) -> Played {
    let scenario = Scenario::parse(&format!("seed = {seed}\nduration_s = {duration_s}\n{text}"), &[]).unwrap();
    let played = sim::play(&scenario, &Options::default());
    assert!(played.halt.is_none() && played.report.passed(), "seed {seed}: {}", played.report);
    played
}

fn new_rosters(lines: &[Line]) -> usize {
    lines.iter().filter(|line| line.t > 0.0 && matches!(line.entry, Entry::Mustered { .. })).count()
}

#[test]
fn no_shard_starts_from_zero_once_an_undisturbed_swarm_has_measured_its_links() {
    for seed in 1..=3 {
        let played = play(seed, 150, HOMES);
        let resets = played.lines.iter().filter(|line| matches!(line.entry, Entry::Reset { .. }));
        let last_s = resets.map(|line| line.t).reduce(f64::max).expect("the first step is from zero");
        assert!(last_s < 30.0 && played.report.epochs >= 12, "seed {seed}, a reset at {last_s} s: {}", played.report);
    }
}

#[test]
fn the_death_of_a_keeper_or_of_a_leader_in_mid_round_costs_seconds() {
    for (seed, victim) in (1..).zip(["class = 'fibre', during = 'reducing'", "during = 'proposing'"]) {
        for deed in ["kill", "sleep"] {
            let event =
                format!("event = [{{ at_s = 20, do = '{deed}', {victim}, for_s = 15, every_s = 35, until_s = 100 }}]");
            let Played { report, lines, .. } = play(seed, 130, &format!("{HOMES}\n{event}"));
            assert!(report.epoch_s.max < 20.0 && new_rosters(&lines) == 0, "{event}: {report}");
            assert!(report.shard_resets > Some(0), "{event}: {report}");
        }
    }
}

/// The swarm of the like test in round_endings.rs. Undisturbed, an epoch takes 16 s. One peer in six is away at any moment.
#[test]
fn epochs_close_on_time_though_keepers_keep_dropping_out() {
    let text = "
        run = { target_samples = 12288, padding_mb = 50, padding_width = 512, padding_optimizer = 'muon', codec = 'fitted', checkpoint_every = 10 }
        class = [{ name = 'fibre', count = 30, samples_per_s = 3, up_mbit = 300, down_mbit = 500, latency_ms = 10 },
                 { name = 'cable', count = 90, samples_per_s = 3, up_mbit = 35, down_mbit = 300, latency_ms = 25 },
                 { name = 'hidden', count = 180, samples_per_s = 3, up_mbit = 35, latency_ms = 25, reachable = false }]
        event = [{ at_s = 1, do = 'sleep', count = 5, for_s = 6, every_s = 1 },
                 { at_s = 1, do = 'partition', count = 1, for_s = 20, every_s = 1 }]";
    let report = play(1, 80, text).report;
    assert!(report.epoch_s.max < 60.0, "{report}");
}

/// Its optimizer alone takes longer than a round may otherwise be about to close.
#[test]
fn a_lone_keeper_of_a_large_model_is_given_the_time_that_its_optimizer_needs() {
    let text = "
        run = { target_samples = 60, padding_mb = 6000, padding_width = 4096, padding_optimizer = 'muon', codec = 'fitted', checkpoint_every = 100 }
        class = [{ name = 'alone', count = 1, samples_per_s = 3 }]";
    let Played { report, lines, .. } = play(1, 1500, text);
    assert!(report.epochs >= 2 && report.epoch_s.min > 120.0 && new_rosters(&lines) == 0, "{report}");
    assert_eq!(report.shard_resets, Some(0));
}

/// One of its eight peers can be dialled, and would by itself take over 20 s for the optimizer.
const CLUB: &str = "
    run = { target_samples = 400, padding_mb = 1600, padding_width = 1024, padding_optimizer = 'muon', codec = 'fitted', checkpoint_every = 10 }
    class = [{ name = 'fibre', count = 1, samples_per_s = 3, up_mbit = 500, down_mbit = 500, latency_ms = 10 },
             { name = 'nat', count = 7, samples_per_s = 3, up_mbit = 100, down_mbit = 300, latency_ms = 25, reachable = false }]";

#[test]
fn members_that_cannot_be_dialled_keep_shards_and_may_die_in_mid_round() {
    for deed in ["kill", "sleep"] {
        let event = format!("event = [{{ at_s = 30, do = '{deed}', class = 'nat', during = 'reducing' }}]");
        let Played { report, lines, .. } = play(1, 110, &format!("{CLUB}\n{event}"));
        assert!(
            report.epoch_s.p50 < 24.0 && report.epoch_s.max < 40.0 && new_rosters(&lines) == 0,
            "{event}: {report}"
        );
        assert!(report.shard_resets > Some(0), "{event}: {report}");
    }
}

#[test]
fn a_swarm_that_stops_for_the_night_in_good_order_goes_on_from_its_optimizer_states() {
    let resets_after = |deed: &str| {
        let event = format!("event = [{{ at_s = 63, do = '{deed}', share = 1.0, for_s = 100 }}]");
        let Played { report, lines, .. } = play(1, 260, &format!("{HOMES}\n{event}"));
        assert!(report.closed_at_s.last() > Some(&230.0), "{report}");
        lines.iter().filter(|line| line.t > 63.0 && matches!(line.entry, Entry::Reset { .. })).count()
    };
    assert_eq!(resets_after("quit"), 0);
    assert!(resets_after("kill") > 0);
}

/// Two groups, whose dialable uplinks need 3 s to give everybody the step.
#[test]
fn the_step_has_reached_nearly_everybody_by_the_time_that_it_is_sealed() {
    let text = "
        run = { target_samples = 2000, padding_mb = 400, padding_width = 1024, padding_optimizer = 'muon', codec = 'factored', checkpoint_every = 10 }
        class = [{ name = 'fibre', count = 10, samples_per_s = 3, up_mbit = 75, down_mbit = 125, latency_ms = 10 },
                 { name = 'cable', count = 20, samples_per_s = 3, up_mbit = 10, down_mbit = 75, latency_ms = 25 },
                 { name = 'nat', count = 40, samples_per_s = 3, up_mbit = 10, down_mbit = 75, latency_ms = 25, reachable = false }]";
    let lines = play(1, 60, text).lines;
    let sealed_at = |seal| {
        let seals = lines.iter().filter(|line| matches!(&line.entry, Entry::Sealed(sealed) if sealed.seal == seal));
        seals.map(|line| line.t).reduce(f64::min)
    };
    let mut lags_s = Vec::from_iter(lines.iter().filter_map(|line| match line.entry {
        Entry::Applied { epoch: 3.., seal, .. } => Some(line.t - sealed_at(seal)?),
        _ => None,
    }));
    lags_s.sort_by(f64::total_cmp);
    assert!(lags_s.len() >= 200 && lags_s[lags_s.len() * 9 / 10] < 1.0, "{lags_s:?}");
}
