//! Voters come back with old disks. Files that were copied back are noticed, and a snapshot of a whole disk is not.

use swarmstep_lab::record::{Entry, History, Line, Wait};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};

const SEEDS: std::ops::Range<u64> = 1..4;

/// Four voters: two of class `old`, with the founder, one of `off` and one of `sound`.
fn play(seed: u64, events: &str) -> Played {
    let class = |(name, count)| {
        format!("{{ name = '{name}', count = {count}, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}")
    };
    let classes = [("old", 2), ("off", 1), ("sound", 1)].map(class).join(", ");
    let text = format!(
        "seed = {seed}\nduration_s = 400\nclass = [{classes}]\nevent = [{events}]\n\
         run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 2 }}"
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
    assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
    played
}

/// One is off for a while. Then two go back to disks of that age, and the one that knows better is away for `away_s`.
fn two_old_disks(seed: u64, by_copy: bool, away_s: u32) -> Played {
    let events = format!(
        "{{ at_s = 55, do = 'kill', class = 'off', for_s = 30 }},
         {{ at_s = 80, do = 'kill', class = 'sound', for_s = {away_s} }},
         {{ at_s = 80, do = 'restore', class = 'old', share = 1.0, age_s = 25, by_copy = {by_copy}, for_s = 5 }}"
    );
    play(seed, &events)
}

/// The epochs of the checkpoints that were called saved, and that the final history lacks.
fn abandoned(lines: &[Line]) -> Vec<u64> {
    let history = History::of(lines);
    let last = history.last().last().unwrap().sealed.seal;
    let saved = lines.iter().filter_map(|line| match line.entry {
        Entry::Saved { epoch, state, .. } => Some((epoch, history.checkpoint(epoch, state).unwrap())),
        _ => None,
    });
    saved.filter(|&(_, seal)| !history.descends(last, seal)).map(|(epoch, _)| epoch).collect()
}

fn assert_keeps_all_and_saves_again(played: &Played, after_s: f64) {
    assert_eq!(abandoned(&played.lines), [0; 0]);
    assert!(played.report.passed(), "{}", played.report);
    assert!(played.lines.iter().any(|line| line.t > after_s && matches!(line.entry, Entry::Saved { .. })));
}

#[test]
fn voters_whose_files_were_copied_back_wait_for_one_that_knows_better_however_long_it_is_away() {
    for seed in SEEDS {
        let played = two_old_disks(seed, true, 200);
        assert_keeps_all_and_saves_again(&played, 280.0);
        assert!(History::of(&played.lines).anchors(81.0..=280.0).is_empty());
    }
}

#[test]
fn a_voter_whose_files_were_copied_back_is_seated_again_and_then_counts() {
    let events = "{ at_s = 60, do = 'restore', class = 'sound', age_s = 30, by_copy = true, for_s = 5 },
                  { at_s = 120, do = 'kill', class = 'off' }";
    SEEDS.for_each(|seed| assert_keeps_all_and_saves_again(&play(seed, events), 300.0));
}

#[test]
fn snapshots_lose_nothing_saved_if_a_sound_voter_is_back_within_a_minute_of_them() {
    for seed in SEEDS {
        let played = two_old_disks(seed, false, 55);
        assert_keeps_all_and_saves_again(&played, 135.0);
        assert!(played.lines.iter().any(|line| line.entry == Entry::Waiting { wait: Some(Wait::Voters) }));
    }
}

#[test]
#[should_panic(expected = "known issue LOST 7")]
fn snapshots_lose_nothing_saved_if_the_only_sound_voter_is_away_for_longer() {
    let lost = abandoned(&two_old_disks(1, false, 200).lines);
    assert!(lost.is_empty(), "known issue LOST 7: the final history lacks the saved checkpoints {lost:?}");
}
