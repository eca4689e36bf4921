//! The saved checkpoint stays on three live disks, and the saving goes on, when no closing epoch sees to it.

use std::collections::BTreeSet;

use swarmstep_lab::record::{Digest, Entry, Exit, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Mischief, Options, Played, Trick};

fn play(seed: u64, text: &str, options: &Options) -> Played {
    let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), options);
    assert!(played.halt.is_none(), "seed {seed}: {}", played.report);
    played
}

/// When each checkpoint was called saved, with its epoch and its state.
fn saves(played: &Played) -> impl DoubleEndedIterator<Item = (f64, (u64, Digest))> {
    played.lines.iter().filter_map(|line: &Line| match line.entry {
        Entry::Saved { epoch, state, .. } => Some((line.t, (epoch, state))),
        _ => None,
    })
}

/// Fails unless three peers that are online at the end have the last saved checkpoint on their disks.
fn assert_three_copies(seed: u64, text: &str) {
    let keepers = keepers(seed, text);
    assert!(keepers.len() >= 3, "seed {seed}: it is on {keepers:?}");
}

fn keepers(seed: u64, text: &str) -> Vec<String> {
    let played = play(seed, text, &Options::default());
    let (_, saved) = saves(&played).next_back().expect("something is saved");
    let (mut stored, mut online) = (BTreeSet::new(), BTreeSet::new());
    for (line, peer) in played.lines.iter().filter_map(|line| Some((line, line.peer.as_ref()?.to_string()))) {
        _ = match line.entry {
            Entry::Stored { epoch, state } if (epoch, state) == saved => stored.insert(peer),
            Entry::Dropped { epoch, state } if (epoch, state) == saved => stored.remove(&peer),
            Entry::Offline { how: Exit::End } => online.insert(peer),
            _ => false,
        };
    }
    assert!(online.len() >= 3);
    stored.intersection(&online).cloned().collect()
}

#[test]
fn the_saved_checkpoint_is_copied_as_its_holders_leave_a_swarm_that_closes_no_epochs() {
    let text = "duration_s = 500
        run = { target_samples = 240, padding_mb = 0.1, checkpoint_every = 4 }
        class = [{ name = 'idle', count = 30, samples_per_s = 0.001, up_mbit = 50, latency_ms = 10 },
                 { name = 'trainer', count = 1, samples_per_s = 60, up_mbit = 50, latency_ms = 10 }]
        event = [{ at_s = 62, do = 'quit', class = 'trainer' },
                 { at_s = 120, do = 'kill', pick = 'holder', every_s = 30, until_s = 400 }]";
    (1..=3).for_each(|seed| assert_three_copies(seed, text));
}

/// The first five hold the last checkpoint that is saved before the quorum goes. Then they leave, one by one.
fn without_a_quorum(padding_mb: f64, more_events: &str) -> String {
    let link = "samples_per_s = 4, up_mbit = 50, latency_ms = 10";
    format!(
        "duration_s = 800
        run = {{ target_samples = 240, padding_mb = {padding_mb}, checkpoint_every = 4 }}
        class = [{{ name = 'holder', count = 5, {link} }},
                 {{ name = 'gone', count = 0, spare = 9, {link} }},
                 {{ name = 'stay', count = 0, spare = 6, {link} }}]
        event = [{{ at_s = 15, do = 'join', class = 'gone', count = 9 }},
                 {{ at_s = 15, do = 'join', class = 'stay', count = 6 }},
                 {{ at_s = 100, do = 'kill', class = 'gone', share = 1.0 }},
                 {{ at_s = 200, do = 'quit', class = 'holder', every_s = 90, until_s = 570 }}, {more_events}]"
    )
}

#[test]
fn the_saved_checkpoint_is_copied_as_its_holders_leave_a_swarm_that_has_no_quorum() {
    (1..=3).for_each(|seed| assert_three_copies(seed, &without_a_quorum(0.1, "")));
}

#[test]
fn it_is_copied_over_links_that_stall_again_and_again() {
    let stalls = "{ at_s = 150, do = 'throttle', class = 'stay', share = 1.0, up_mbit = 2, down_mbit = 2 },
        { at_s = 190, do = 'throttle', class = 'stay', share = 1.0, up_mbit = 0.1, down_mbit = 0.1, for_s = 20, every_s = 30 }";
    (1..=3).for_each(|seed| assert_three_copies(seed, &without_a_quorum(4.0, stalls)));
}

#[test]
fn a_saved_checkpoint_whose_holders_all_went_offline_at_once_is_copied_again_when_one_is_back() {
    let events =
        "{ at_s = 190, do = 'kill', class = 'holder', share = 1.0 }, { at_s = 600, do = 'join', class = 'holder' }";
    // The holders that would quit later are dead by then.
    let text = without_a_quorum(0.1, events)
        .replace("{ at_s = 200, do = 'quit', class = 'holder', every_s = 90, until_s = 570 },", "");
    (1..=3).for_each(|seed| assert_three_copies(seed, &text));
}

#[test]
fn voters_who_leave_during_a_long_epoch_are_replaced_so_that_it_is_saved() {
    let text = "duration_s = 450
        run = { target_samples = 16384, padding_mb = 1, checkpoint_every = 1 }
        class = [{ name = 'stays', count = 16, samples_per_s = 3.0, up_mbit = 35, down_mbit = 300, latency_ms = 25 },
                 { name = 'goes', count = 16, samples_per_s = 0.3, up_mbit = 35, down_mbit = 300, latency_ms = 25 }]
        event = [{ at_s = 30, do = 'quit', class = 'goes', count = 1, every_s = 15, until_s = 260 }]";
    for seed in 1..=3 {
        let played = play(seed, text, &Options::default());
        assert!(saves(&played).any(|(t, _)| t > 260.0), "seed {seed}: nothing is saved once they have left");
    }
}

#[test]
fn three_voters_go_on_saving_when_only_one_disk_is_slower_than_the_checkpoints() {
    let text = "duration_s = 200
        run = { target_samples = 12, padding_mb = 0.1, checkpoint_every = 1 }
        class = [{ name = 'a', count = 3, samples_per_s = 12, batch = 1, up_mbit = 50, latency_ms = 10 }]";
    let mischief = vec![Mischief { trick: Trick::SlowDisk, machines: vec![1], during_s: 10.0..1000.0 }];
    let options = Options { mischief, ..Options::default() };
    for seed in 1..=6 {
        let report = play(seed, text, &options).report;
        assert!(report.violations.is_empty(), "seed {seed}: {report}");
    }
}

/// Twelve voters quit, the eight `early` ones first, and so many of each class come back. Says whether they save again.
fn saves_after_being_switched_off(seed: u64, quits: &str, early: usize, late: usize) -> bool {
    let link = "samples_per_s = 5, up_mbit = 50, latency_ms = 10";
    let joins = [("early", early), ("late", late)].into_iter().filter(|&(_, count)| count > 0);
    let joins =
        joins.map(|(class, count)| format!(", {{ at_s = 300, do = 'join', class = '{class}', count = {count} }}"));
    let text = format!(
        "duration_s = {}
        run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 2 }}
        class = [{{ name = 'early', count = 8, {link} }}, {{ name = 'late', count = 4, {link} }}]
        event = [{quits}{}]",
        // Three voters of four wait five minutes for the fourth.
        if early + late == 3 { 780 } else { 480 },
        joins.collect::<String>()
    );
    saves(&play(seed, &text, &Options::default())).any(|(t, _)| t > 300.0)
}

const ONE_BY_ONE: &str = "{ at_s = 50, do = 'quit', class = 'early', every_s = 20, until_s = 195 },
    { at_s = 210, do = 'quit', class = 'late', every_s = 20, until_s = 275 }";

#[test]
fn a_swarm_that_is_switched_off_at_once_restarts_with_any_quorum_of_its_voters() {
    for (seed, early) in [(1, 8), (2, 6), (3, 4)] {
        let quits = "{ at_s = 50, do = 'quit', share = 1.0 }";
        assert!(saves_after_being_switched_off(seed, quits, early, 8 - early), "seed {seed}");
    }
}

#[test]
fn a_swarm_that_is_switched_off_one_by_one_restarts_with_three_of_the_last_four() {
    (1..=3).for_each(|seed| assert!(saves_after_being_switched_off(seed, ONE_BY_ONE, 0, 3), "seed {seed}"));
}

#[test]
#[should_panic(expected = "known issue HANG 4")]
fn a_swarm_that_is_switched_off_one_by_one_restarts_with_the_two_thirds_that_left_first() {
    assert!(saves_after_being_switched_off(1, ONE_BY_ONE, 8, 0), "known issue HANG 4: only the last four are voters");
}

#[test]
fn voters_whose_disks_fill_one_by_one_are_replaced() {
    let link = "samples_per_s = 5, up_mbit = 50, latency_ms = 10";
    let fills = (0..5).map(|index| format!("{{ at_s = {}, do = 'quota', class = 'full{index}' }}", 50 + 40 * index));
    let full = (0..5).map(|index| format!("{{ name = 'full{index}', count = 1, {link} }}"));
    let text = format!(
        "duration_s = 360
        run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 2 }}
        class = [{{ name = 'sound', count = 7, {link} }}, {}]
        event = [{}]",
        full.collect::<Vec<_>>().join(", "),
        fills.collect::<Vec<_>>().join(", ")
    );
    let played = play(1, &text, &Options::default());
    assert!(saves(&played).any(|(t, _)| t > 260.0), "voters who cannot vote keep their places");
}
