//! Voters come back with old disks. Files that were copied back are noticed, and a snapshot of a whole disk is not.

use swarmstep_lab::record::{Entry, History, Line, Wait};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Intervention, Options, Played};

const SEEDS: std::ops::Range<u64> = 1..4;

/// Four voters: two of class `old`, with the founder, one of `off` and one of `sound`.
fn play(seed: u64, events: &str) -> Played {
    play_under(true, &Options::default(), seed, events)
}

fn play_under(steward: bool, options: &Options, seed: u64, events: &str) -> Played {
    play_for(400, &format!("steward = {steward}"), options, seed, events)
}

/// Time enough for the wait for absent voters to run out.
fn play_long(seed: u64, events: &str) -> Played {
    play_for(600, "steward = true", &Options::default(), seed, events)
}

fn play_for(duration_s: u32, rules: &str, options: &Options, seed: u64, events: &str) -> Played {
    let class = |(name, count)| {
        format!("{{ name = '{name}', count = {count}, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}")
    };
    let classes = [("old", 2), ("off", 1), ("sound", 1)].map(class).join(", ");
    let text = format!(
        "seed = {seed}\nduration_s = {duration_s}\nclass = [{classes}]\nevent = [{events}]\n\
         run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 2, {rules} }}"
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), options);
    assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
    played
}

/// One is off for a while. Then two go back to disks of that age, and the one that knows better is away for `away_s`.
fn two_old_disks(seed: u64, by_copy: bool, away_s: u32) -> Played {
    play(seed, &two_go_back(by_copy, away_s))
}

fn two_go_back(by_copy: bool, away_s: u32) -> String {
    format!(
        "{{ at_s = 55, do = 'kill', class = 'off', for_s = 30 }},
         {{ at_s = 80, do = 'kill', class = 'sound', for_s = {away_s} }},
         {{ at_s = 80, do = 'restore', class = 'old', share = 1.0, age_s = 25, by_copy = {by_copy}, for_s = 5 }}"
    )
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
    assert_keeps_all_despite(&[], played, after_s);
}

fn assert_keeps_all_despite(bugs: &[&str], played: &Played, after_s: f64) {
    assert_eq!(abandoned(&played.lines), [0; 0]);
    assert!(played.report.passed_but_for(bugs), "{}", played.report);
    assert!(played.lines.iter().any(|line| line.t > after_s && matches!(line.entry, Entry::Saved { .. })));
}

/// Two of four could have gone on under a warrant. So it takes the organiser too, but no force.
#[test]
fn voters_whose_files_were_copied_back_wait_for_one_that_knows_better_however_long_it_is_away() {
    let options = Options { interventions: vec![(345.0, Intervention::Recovery)], ..Options::default() };
    for seed in SEEDS {
        let played = play_under(false, &options, seed, &two_go_back(true, 200));
        assert_keeps_all_despite(&["HANG 2103"], &played, 345.0);
        let history = History::of(&played.lines);
        assert!(history.anchors(81.0..=344.0).is_empty());
        assert!(!played.lines.iter().any(|line| matches!(&line.entry, Entry::Anchored(anchor) if anchor.era > 0)));
    }
}

/// The two may have gone on under a warrant, and nobody else would know.
#[test]
fn if_one_of_those_two_is_the_steward_they_wait_for_a_forced_recovery_which_loses_nothing() {
    let options = Options { interventions: vec![(345.0, Intervention::Recovery)], ..Options::default() };
    for seed in SEEDS {
        let played = play_under(true, &options, seed, &two_go_back(true, 200));
        assert_keeps_all_despite(&["HANG 2103"], &played, 345.0);
        assert!(History::of(&played.lines).anchors(81.0..=344.0).is_empty());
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
fn snapshots_lose_nothing_saved_if_a_sound_voter_is_back_within_five_minutes_of_them() {
    for rules in ["steward = true", "steward = false"] {
        let played = play_for(500, rules, &Options::default(), 1, &two_go_back(false, 300));
        assert_keeps_all_and_saves_again(&played, 380.0);
    }
}

/// They answer from below what is saved, as such a run allows. The checker does not know that.
#[test]
fn snapshots_that_have_gone_on_alone_save_nothing_before_a_sound_voter_is_back() {
    let played = play_for(500, "go_on_alone = true", &Options::default(), 1, &two_go_back(false, 300));
    assert_eq!(abandoned(&played.lines), [0; 0]);
    assert!(played.lines.iter().any(|line| line.t > 380.0 && matches!(line.entry, Entry::Saved { .. })));
}

/// Its round is running, and still lists those who have restarted and the one that is away.
#[test]
fn snapshots_wait_for_a_sound_voter_beside_one_that_has_slept_or_been_cut_off() {
    for deed in ["sleep", "partition"] {
        let events = two_go_back(false, 200).replacen("'kill'", &format!("'{deed}', share = 1.0"), 1);
        SEEDS.for_each(|seed| assert_keeps_all_and_saves_again(&play(seed, &events), 280.0));
    }
}

#[test]
fn three_restarted_voters_of_four_wait_five_minutes_for_the_fourth_and_no_longer() {
    let events = "{ at_s = 80, do = 'kill', class = 'sound' }, { at_s = 80, do = 'kill', share = 1.0, for_s = 5 }";
    for played in SEEDS.map(|seed| play_long(seed, events)) {
        assert_keeps_all_and_saves_again(&played, 385.0);
        let history = History::of(&played.lines);
        assert!(history.anchors(81.0..=385.0).is_empty() && !history.anchors(385.0..=405.0).is_empty());
    }
}

#[test]
fn one_restarted_voter_beside_two_that_run_does_not_wait_for_the_fourth() {
    let events = "{ at_s = 80, do = 'kill', class = 'sound' }, { at_s = 80, do = 'kill', class = 'off', for_s = 60 }";
    for played in SEEDS.map(|seed| play(seed, events)) {
        assert_keeps_all_and_saves_again(&played, 140.0);
        assert!(!History::of(&played.lines).anchors(140.0..=160.0).is_empty());
    }
}

#[test]
fn one_snapshot_among_four_voters_loses_nothing_saved_however_long_another_voter_is_away() {
    let events = "{ at_s = 55, do = 'kill', class = 'off', for_s = 30 },
                  { at_s = 80, do = 'kill', class = 'sound', for_s = 400 },
                  { at_s = 80, do = 'restore', class = 'old', age_s = 25, for_s = 5 },
                  { at_s = 80, do = 'kill', class = 'old', for_s = 5 }";
    for played in SEEDS.map(|seed| play_long(seed, events)) {
        assert_keeps_all_and_saves_again(&played, 480.0);
        assert!(played.lines.iter().all(|line| line.entry != Entry::Conflict));
    }
}

#[test]
fn after_two_snapshots_among_four_voters_have_forked_the_log_both_sides_warn_and_keep_their_saved_checkpoints() {
    for played in SEEDS.map(|seed| play_long(seed, &two_go_back(false, 400))) {
        let of = |class: &'static str| {
            played.lines.iter().filter(move |line| line.peer.as_ref().is_some_and(|peer| peer.starts_with(class)))
        };
        assert!(!abandoned(&played.lines).is_empty(), "the log has not forked");
        assert!(of("sound").any(|line| line.entry == Entry::Conflict));
        assert!(of("old").chain(of("off")).any(|line| line.entry == Entry::Conflict));
        let last_saved = |until_s| {
            let mut saved = played.lines.iter().filter(|line| line.t <= until_s).filter_map(|line| match line.entry {
                Entry::Saved { epoch, state, .. } => Some((epoch, state)),
                _ => None,
            });
            saved.next_back().unwrap()
        };
        for (class, (epoch, state)) in [("sound", last_saved(80.0)), ("off", last_saved(f64::MAX))] {
            assert!(of(class).any(|line| line.entry == Entry::Stored { epoch, state }), "{class}");
            assert!(of(class).all(|line| line.entry != Entry::Dropped { epoch, state }), "{class}");
        }
        // The checker lets no disk delete a saved checkpoint but for a saved descendant, even after a fork.
        assert!(played.report.passed_but_for(&["LIMIT 2"]), "{}", played.report);
    }
}
