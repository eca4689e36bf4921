//! Rounds that must end otherwise than by their draft, and rounds that must not.

use rayon::prelude::*;
use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::{Activity, Scenario};
use swarmstep_lab::sim::{self, Intervention, Options, Played};
use swarmstep_protocol::Failing;

fn play(seed: u64, text: &str, options: &Options) -> Played {
    let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), options);
    let is_sound = played.halt.is_none() && played.report.events_missed.is_empty() && played.report.passed();
    assert!(is_sound, "seed {seed}: {}", played.report);
    played
}

fn play_with_no_fault_but_late_saves(text: &str) -> Played {
    let played = sim::play(&Scenario::parse(text, &[]).unwrap(), &Options::default());
    let report = &played.report;
    let is_late_save = |evidence: &str| evidence.contains("nothing was saved within a minute");
    let has_no_other_fault =
        report.violations.iter().all(|it| is_late_save(&it.evidence)) && report.events_missed.is_empty();
    assert!(played.halt.is_none() && report.first_epoch_s.is_some() && has_no_other_fault, "{text}: {report}");
    played
}

/// The host meets the target by itself, so each round has a draft before anybody checks in.
#[test]
fn a_swarm_that_always_has_a_draft_still_skips_to_the_epoch_of_a_peer_that_was_ahead() {
    let text = "duration_s = 400
        run = { target_samples = 2, padding_mb = 1.0, checkpoint_every = 10 }
        class = [
            { name = 'server', count = 1, samples_per_s = 6, batch = 1, up_mbit = 6, latency_ms = 60 },
            { name = 'mates', count = 3, samples_per_s = 0.5, batch = 1, up_mbit = 20, latency_ms = 60, reachable = false },
            { name = 'fast', count = 1, samples_per_s = 6, batch = 1, up_mbit = 20, latency_ms = 60, reachable = false }]
        event = [{ at_s = 20, do = 'partition', class = 'fast', for_s = 150 }]";
    (1..=6).for_each(|seed| _ = play(seed, text, &Options::default()));
}

/// An epoch takes 21 s, and the rollback is to the checkpoint that the running round goes on from.
#[test]
fn a_rollback_to_the_newest_seal_does_not_wedge_the_round() {
    let text = "duration_s = 150
        run = { target_samples = 600, padding_mb = 0.1, checkpoint_every = 1 }
        class = [{ name = 'a', count = 5, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }]";
    let options = Options { interventions: vec![(30.0, Intervention::Rollback { back: 0 })], ..Options::default() };
    for seed in 1..=6 {
        let lines = play(seed, text, &options).lines;
        let sealed_s = lines.iter().find(|line| line.t > 30.0 && matches!(line.entry, Entry::Sealed(_))).unwrap().t;
        assert!(sealed_s <= 60.0, "seed {seed}: the next seal came at {sealed_s:.0} s");
    }
}

#[test]
fn a_round_that_moves_at_the_pace_of_its_links_is_not_given_up_by_a_host_with_a_faster_one() {
    let text = "duration_s = 2400
        run = { target_samples = 1500, padding_mb = 1600, padding_optimizer = 'adamw', codec = 'rot2-4', checkpoint_every = 10 }
        class = [{ name = 'strong', count = 1, samples_per_s = 3.0, up_mbit = 1000, down_mbit = 1000, latency_ms = 5 },
                 { name = 'weak', count = 4, samples_per_s = 3.0, up_mbit = 10, down_mbit = 60, latency_ms = 60 }]";
    let played = play(1, text, &Options::default());
    let musters = played.lines.iter().filter(|line| line.t > 0.0 && matches!(line.entry, Entry::Mustered { .. }));
    assert_eq!(musters.count(), 0, "{}", played.report);
}

/// Of two peers only one decides, so the middle decider is the host itself.
#[test]
fn a_fast_host_that_is_the_only_decider_gives_no_round_up_for_its_slow_mate() {
    let text = "duration_s = 2400
        run = { target_samples = 1500, padding_mb = 1600, padding_optimizer = 'adamw', codec = 'rot2-4', checkpoint_every = 10 }
        class = [{ name = 'strong', count = 1, samples_per_s = 3.0, up_mbit = 1000, down_mbit = 1000, latency_ms = 5 },
                 { name = 'weak', count = 1, samples_per_s = 3.0, up_mbit = 10, down_mbit = 60, latency_ms = 60 }]";
    let played = play(1, text, &Options::default());
    let musters = played.lines.iter().filter(|line| line.t > 0.0 && matches!(line.entry, Entry::Mustered { .. }));
    assert_eq!(musters.count(), 0, "healthy rounds were given up");
}

/// The fast peers' uplinks are measured against slow receivers, so both seem to have collapsed.
#[test]
fn two_fast_peers_with_three_slow_ones_give_no_round_up() {
    let text = "duration_s = 2400
        run = { target_samples = 1500, padding_mb = 1600, padding_optimizer = 'adamw', codec = 'rot2-4', checkpoint_every = 10 }
        class = [{ name = 'strong', count = 2, samples_per_s = 3.0, up_mbit = 1000, down_mbit = 1000, latency_ms = 5 },
                 { name = 'weak', count = 3, samples_per_s = 3.0, up_mbit = 10, down_mbit = 60, latency_ms = 60 }]";
    let mut late_saves = 0;
    let musters = (1..=12).any(|seed| {
        let played = play_with_no_fault_but_late_saves(&format!("seed = {seed}\n{text}"));
        late_saves += played.report.violations.len();
        played.lines.iter().any(|line| line.t > 0.0 && matches!(line.entry, Entry::Mustered { .. }))
    });
    assert!(!musters, "healthy rounds were given up");
    assert_eq!(late_saves, 0, "that is LATE 16");
}

/// Undisturbed, an epoch takes 16 s. One peer in six is away at any moment.
#[test]
fn epochs_close_on_time_in_a_swarm_of_many_groups_whose_owners_keep_dropping_out() {
    let text = "duration_s = 80
        run = { target_samples = 12288, padding_mb = 50, checkpoint_every = 10, codec = 'int8' }
        class = [{ name = 'fibre', count = 30, samples_per_s = 3, up_mbit = 300, down_mbit = 500, latency_ms = 10 },
                 { name = 'cable', count = 90, samples_per_s = 3, up_mbit = 35, down_mbit = 300, latency_ms = 25 },
                 { name = 'hidden', count = 180, samples_per_s = 3, up_mbit = 35, latency_ms = 25, reachable = false }]
        event = [{ at_s = 1, do = 'sleep', count = 5, for_s = 6, every_s = 1 },
                 { at_s = 1, do = 'partition', count = 1, for_s = 20, every_s = 1 }]";
    let played = play(1, text, &Options::default());
    assert!(played.report.epoch_s.max < 60.0, "{}", played.report);
}

#[test]
fn a_swarm_whose_only_owners_have_thin_downlinks_stays_together() {
    let text = "duration_s = 300
        run = { target_samples = 1500, padding_mb = 100, checkpoint_every = 10 }
        class = [{ name = 'a', count = 2, samples_per_s = 3, up_mbit = 100, down_mbit = 10, latency_ms = 20 },
                 { name = 'n', count = 12, samples_per_s = 3, up_mbit = 100, latency_ms = 20, reachable = false }]";
    for seed in 1..4 {
        let scenario = Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap();
        let lines = sim::play(&scenario, &Options::default()).lines;
        let musters = lines.iter().filter(|line| line.t > 0.0 && matches!(line.entry, Entry::Mustered { .. })).count();
        assert!(musters == 0, "{musters} musters, with no fault");
    }
}

/// A contribution takes 160 s to upload. Nobody's downlink is thin.
#[test]
fn a_swarm_whose_uplinks_are_all_thin_stays_in_step() {
    let text = "duration_s = 1200
        run = { target_samples = 800, padding_mb = 40, checkpoint_every = 2 }
        class = [{ name = 'a', count = 6, samples_per_s = 3, up_mbit = 2, down_mbit = 100, latency_ms = 20 }]";
    for seed in 1..=4 {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &Options::default());
        let report = &played.report;
        let is_apart = report.violations.iter().any(|it| it.evidence.contains("after any churn"));
        assert!(played.halt.is_none(), "seed {seed}: {report}");
        assert!(!is_apart, "seed {seed}: {report}");
    }
}

/// A checkpoint's anchor reaches some peer before the seal that it names. That is rare, so this plays many.
#[test]
fn no_peer_on_a_thin_link_waits_for_a_quorum_that_is_there() {
    let text = "duration_s = 300
        run = { target_samples = 800, padding_mb = 40, checkpoint_every = 2 }
        class = [{ name = 'a', count = 8, samples_per_s = 3, up_mbit = 4, down_mbit = 4, latency_ms = 20 }]";
    for seed in 10..70 {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &Options::default());
        let report = &played.report;
        let waits = report.violations.iter().any(|it| it.evidence.contains("waits for quorum without cause"));
        assert!(played.halt.is_none(), "seed {seed}: {report}");
        assert!(!waits, "seed {seed}: {report}");
    }
}

/// When owners are found gone, in six plays. In each, another of six owners falls asleep a minute into an upload, while
/// everybody's heartbeats wait behind chunks for ten seconds.
fn replacements_among_thin_uplinks(seed: u64, overtaking: bool) -> [Vec<f64>; 6] {
    let link = "count = 1, samples_per_s = 3, up_mbit = 2, down_mbit = 100, latency_ms = 20";
    let names = ["a", "b", "c", "d", "e", "f"];
    let classes = names.map(|name| format!("{{ name = '{name}', {link} }}")).join(", ");
    names.map(|sleeper| {
        let text = format!(
            "seed = {seed}
            duration_s = 150
            overtaking = {overtaking}
            run = {{ target_samples = 800, padding_mb = 40, checkpoint_every = 2 }}
            class = [{classes}]
            event = [{{ at_s = 60, do = 'sleep', class = '{sleeper}', for_s = 3000 }}]"
        );
        let lines = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default()).lines;
        let gone = lines.iter().filter(|line| matches!(line.entry, Entry::Replaced { failing: Failing::Gone, .. }));
        gone.map(|line| line.t).collect()
    })
}

/// The sixth is the group's host, who cannot note that it was replaced.
#[test]
fn an_owner_that_vanishes_among_thin_uplinks_is_replaced_within_seconds_and_no_other_is() {
    for overtaking in [false, true] {
        let plays = replacements_among_thin_uplinks(1, overtaking);
        let is_prompt = |times: &&Vec<f64>| !times.is_empty() && times.iter().all(|t| (60.0..70.0).contains(t));
        assert!(plays.iter().filter(is_prompt).count() >= 5, "{plays:?}");
        assert!(plays.iter().flatten().all(|t| (60.0..70.0).contains(t)), "{plays:?}");
    }
}

/// One seed in ten had that.
#[test]
fn no_live_owner_is_replaced_after_a_host_has_vanished_among_thin_uplinks() {
    (1..40).into_par_iter().for_each(|seed| {
        let plays = replacements_among_thin_uplinks(seed, false);
        assert!(plays.iter().flatten().all(|&t| t < 70.0), "seed {seed}: {plays:?}");
    });
}

/// The three dialable uplinks need over a minute to give the five others an update.
#[test]
#[should_panic(expected = "known issue LATE 16")]
fn a_checkpoint_is_saved_within_a_minute_though_its_update_spreads_for_longer() {
    let link = "samples_per_s = 3, up_mbit = 8, down_mbit = 100, latency_ms = 20";
    for seed in 1..=4 {
        let text = format!(
            "seed = {seed}
            duration_s = 300
            run = {{ target_samples = 800, padding_mb = 40, checkpoint_every = 2 }}
            class = [{{ name = 'a', count = 3, {link} }}, {{ name = 'n', count = 5, reachable = false, {link} }}]"
        );
        let report = play_with_no_fault_but_late_saves(&text).report;
        assert!(report.violations.is_empty(), "known issue LATE 16: seed {seed}: {report}");
    }
}

/// Few checkpoints were late, so this plays many.
#[test]
fn two_fast_peers_with_three_slow_ones_save_each_checkpoint_within_a_minute() {
    let first = [(2, 450), (7, 1400), (9, 2400), (10, 2400), (8, 2400), (1, 2400), (3, 2400), (4, 2400)];
    let all = first.into_iter().chain((11..30).map(|seed| (seed, 2400)));
    let plays = Vec::from_iter(all.map(|play| (play, false)).chain(first.map(|play| (play, true))));
    plays.into_par_iter().for_each(|((seed, duration_s), overtaking)| {
        let text = format!(
            "seed = {seed}
            duration_s = {duration_s}
            overtaking = {overtaking}
            run = {{ target_samples = 1500, padding_mb = 1600, padding_optimizer = 'adamw', codec = 'rot2-4', checkpoint_every = 1 }}
            class = [{{ name = 'strong', count = 2, samples_per_s = 3.0, up_mbit = 1000, down_mbit = 1000, latency_ms = 5 }},
                     {{ name = 'weak', count = 3, samples_per_s = 3.0, up_mbit = 10, down_mbit = 60, latency_ms = 60 }}]"
        );
        let report = play_with_no_fault_but_late_saves(&text).report;
        assert!(report.violations.is_empty(), "seed {seed}: {report}");
    });
}

/// The kill has the round begun again at once. If it was the group's host that died, the next in line has left the old
/// round before the far members check in with it.
#[test]
fn members_follow_a_new_host_that_has_gone_on_to_the_next_round_before_they_reach_it() {
    let text = "duration_s = 60
        run = { target_samples = 2000, padding_mb = 0.1, checkpoint_every = 1 }
        class = [{ name = 'near', count = 5, samples_per_s = 3, up_mbit = 50, latency_ms = 5 },
                 { name = 'far', count = 9, samples_per_s = 3, up_mbit = 50, latency_ms = 150, reachable = false }]
        event = [{ at_s = 20, do = 'kill', class = 'near' }]";
    for seed in 1..=24 {
        let lines = play(seed, text, &Options::default()).lines;
        let killed_s = lines.iter().find(|line| matches!(line.entry, Entry::Offline { .. })).unwrap().t;
        let later = lines.iter().filter(|line| line.t > killed_s);
        let answers = later
            .take_while(|line| !matches!(line.entry, Entry::Sealed(_)))
            .filter(|line| matches!(line.entry, Entry::Doing { activity: Activity::Matching, on: false }));
        let took_s = answers.last().map_or(0.0, |line| line.t - killed_s);
        assert!(took_s < 3.0, "seed {seed}: a member had no host for {took_s:.1} s");
    }
}

/// Only one of two decides, and in half of the plays that is the one who dies.
#[test]
fn the_survivor_of_two_does_not_wait_for_further_leaders_that_its_round_does_not_have() {
    let text = "duration_s = 60
        run = { target_samples = 12, padding_mb = 0.1, checkpoint_every = 10 }
        class = [{ name = 'a', count = 2, samples_per_s = 20, up_mbit = 50, latency_ms = 10 }]
        event = [{ at_s = 20, do = 'kill', class = 'a' }]";
    for seed in 1..=12 {
        let longest_s = play(seed, text, &Options::default()).report.epoch_s.max;
        assert!(longest_s < 12.0, "seed {seed}: an epoch took {longest_s:.1} s");
    }
}

/// The cut lasts until the peer has begun a round by itself, and ends while the others' first round is still open.
#[test]
fn a_peer_that_has_gone_on_alone_takes_its_seat_again_and_its_samples_count() {
    let text = "duration_s = 50
        run = { target_samples = 2400, padding_mb = 0.1, checkpoint_every = 10 }
        class = [{ name = 'a', count = 12, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }]
        event = [{ at_s = 1, do = 'partition', count = 1, for_s = 22 }]";
    for seed in 1..=8 {
        let lines = play(seed, text, &Options::default()).lines;
        let mut later = lines.iter().filter(|line| line.t > 1.0).map(|line| &line.entry);
        assert!(later.any(|entry| matches!(entry, Entry::Mustered { size: 1, .. })), "seed {seed}");
        let listing =
            later.find_map(|entry| if let Entry::Sealed(sealed) = entry { sealed.listing.as_ref() } else { None });
        let peers = std::collections::BTreeSet::from_iter(&listing.expect("the epoch closes").peers);
        assert_eq!(peers.len(), 12, "seed {seed}");
    }
}
