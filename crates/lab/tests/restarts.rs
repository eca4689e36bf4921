//! Where updates are small, every peer keeps a journal. So one that comes back fetches only the updates that it has missed.

use std::collections::BTreeSet;

use swarmstep_lab::record::{Entry, History, Line};
use swarmstep_lab::scenario::{Activity, Scenario};
use swarmstep_lab::sim::{Options, Played, play};
use swarmstep_protocol::MAX_DAILY_WRITES;

/// What the state takes on the link of the class `thin`, whose peers are no holders.
const DOWNLOAD_S: f64 = 160.0;

/// Ten peers close an epoch of a model of 100 MB every five seconds or so.
fn club(duration_s: u32, events: &str, one_state: bool) -> Played {
    let peer = "samples_per_s = 10, up_mbit = 50, latency_ms = 15";
    let text = format!(
        "seed = 1
        duration_s = {duration_s}
        class = [{{ name = 'open', count = 7, down_mbit = 100, {peer} }},
                 {{ name = 'thin', count = 3, down_mbit = 5, reachable = false, {peer} }}]
        event = [{events}]
        [run]
        target_samples = 400
        padding_mb = 100
        padding_width = 256
        padding_optimizer = 'muon'
        codec = 'fitted'
        checkpoint_every = 5"
    );
    let played = play(&Scenario::parse(&text, &[]).unwrap(), &Options { one_state, ..Options::default() });
    assert!(played.report.passed(), "{}", played.report);
    played
}

#[test]
fn peers_that_miss_more_updates_than_anybody_has_in_memory_download_no_state() {
    for (deed, one_state) in [("kill", true), ("kill", false), ("quit", true), ("sleep", true)] {
        let event = format!("{{ at_s = 100, do = '{deed}', class = 'thin', share = 1.0, for_s = 100 }}");
        let report = club(400, &event, one_state).report;
        let missed = report.closed_at_s.iter().filter(|at_s| (100.0..200.0).contains(*at_s)).count();
        assert!(missed > 12 && report.catch_up_s.count == 3, "{deed}: {missed} missed, {report}");
        assert!(report.catch_up_s.max < DOWNLOAD_S / 2.0, "{deed}: {report}");
    }
}

#[test]
fn a_peer_whose_disk_is_too_old_or_damaged_downloads_the_state() {
    for deed in ["'restore', age_s = 190", "'corrupt'"] {
        let event = format!("{{ at_s = 220, do = {deed}, class = 'open', count = 2, for_s = 30 }}");
        let report = club(350, &event, true).report;
        assert!(report.catch_up_s.count == 2 && report.state_sent_mb.max > 20.0, "{deed}: {report}");
    }
}

#[test]
fn after_a_power_cut_everybody_goes_on_from_their_own_disks() {
    let played = club(250, "{ at_s = 150, do = 'kill', share = 1.0, for_s = 10 }", true);
    let answers = played.lines.iter().filter(|line| matches!(line.entry, Entry::CaughtUp { .. }));
    let mut back = Vec::from_iter(answers.filter(|line| (160.0..200.0).contains(&line.t)).map(|line| &line.peer));
    back.sort();
    back.dedup();
    assert!(back.len() == 10 && played.report.state_sent_mb.max < 10.0, "{back:?}, {}", played.report);
}

#[test]
fn a_peer_that_is_no_holder_keeps_to_the_limit_on_wear_however_many_checkpoints_there_are() {
    let report = club(1500, "", true).report;
    let written = report.load.unwrap().written_mb_per_epoch;
    let share_of_limit = |mb: f64| mb * 1e6 * report.epochs_per_hour * 24.0 / MAX_DAILY_WRITES as f64;
    // It may be up to three states ahead, which in so short a run is 9%.
    assert!((0.8..1.05).contains(&share_of_limit(written.min)) && share_of_limit(written.max) > 1.1, "{written:?}");
}

#[test]
fn a_club_that_runs_adamw_on_small_updates_needs_no_download_after_a_power_cut_either() {
    let smaller = ["run.padding_mb=150", "run.padding_optimizer=adamw", "run.codec=rot4-4", "duration_s=300"];
    let cuts = (0..4).map(|nth| format!("event.{nth}.at_s=100"));
    let overrides = Vec::from_iter(smaller.map(String::from).into_iter().chain(cuts));
    let scenario = Scenario::parse(include_str!("../../../scenarios/uneven/power-cut.toml"), &overrides).unwrap();
    let report = play(&scenario.scaled_to(12).unwrap(), &Options::default()).report;
    assert!(report.passed() && report.catch_up_s.count == 12 && report.state_sent_mb.max < 100.0, "{report}");
}

/// The thin peers are cut off, and each goes on alone, with an epoch in 40 s. Gives the play, and how many
/// updates lead to each seal that is lost in the end.
fn cut_off(at_s: u32, for_s: u32, later_events: &str, one_state: bool) -> (Played, BTreeSet<u64>) {
    let cut = format!("{{ at_s = {at_s}, do = 'partition', class = 'thin', share = 1.0, for_s = {for_s} }}");
    let played = club(at_s + for_s + 100, &format!("{cut}, {later_events}"), one_state);
    let kept = Vec::from_iter(History::of(&played.lines).last().iter().map(|known| known.sealed.seal));
    let lost = played.lines.iter().filter_map(|line| match &line.entry {
        Entry::Sealed(sealed) if !kept.contains(&sealed.seal) => Some(sealed.closed),
        _ => None,
    });
    let lost = BTreeSet::from_iter(lost);
    (played, lost)
}

#[track_caller]
fn assert_nobody_downloads(played: &Played) {
    let report = &played.report;
    assert!(report.catch_up_s.count >= 3 && report.catch_up_s.max < DOWNLOAD_S / 2.0, "{report}");
}

#[test]
fn peers_whose_branch_has_lost_go_back_by_their_journals_and_download_no_state() {
    for one_state in [true, false] {
        let (played, lost) = cut_off(100, 70, "", one_state);
        let told = played.lines.iter().filter(|line| line.t > 170.0 && matches!(line.entry, Entry::Discarded { .. }));
        assert!(!lost.is_empty() && told.count() == 3, "{lost:?}");
        assert_nobody_downloads(&played);
    }
}

#[test]
fn nor_do_they_if_that_branch_has_passed_a_checkpoint() {
    let plays = [100, 110, 120].map(|at_s| cut_off(at_s, 150, "", true));
    assert!(plays.iter().any(|(_, lost)| lost.iter().any(|closed| closed % 5 == 0)));
    plays.iter().for_each(|(played, _)| assert_nobody_downloads(played));
}

#[test]
fn nor_do_they_if_they_restart_as_the_cut_heals() {
    for deed in ["kill", "quit"] {
        let restart = format!("{{ at_s = 165, do = '{deed}', class = 'thin', share = 1.0, for_s = 10 }}");
        let (played, lost) = cut_off(100, 70, &restart, true);
        assert!(!lost.is_empty());
        assert_nobody_downloads(&played);
    }
}

#[test]
fn a_long_download_goes_on_after_a_restart_from_where_it_was_last_stored() {
    let events = "{ at_s = 60, do = 'empty', class = 'thin', count = 1, for_s = 5 },
                  { at_s = 200, do = 'kill', class = 'thin', share = 1.0, for_s = 10 }";
    let played = club(430, events, true);
    let is_back = |line: &&Line| line.t > 210.0 && matches!(line.entry, Entry::CaughtUp { .. });
    let back = played
        .lines
        .iter()
        .filter(is_back)
        .filter(|line| line.peer.as_deref().is_some_and(|it| it.starts_with("thin")));
    let back_s = Vec::from_iter(back.map(|line| line.t - 210.0));
    assert!(back_s.len() >= 3 && back_s[2] > 30.0 && back_s[2] < 0.8 * DOWNLOAD_S, "{back_s:?}");
}

/// The two that left early have read their short journals while the others are still at theirs.
#[test]
fn a_peer_that_is_reading_its_journal_does_not_download_an_older_state() {
    let text = "seed = 1
        duration_s = 90
        run = { target_samples = 336, padding_mb = 66, padding_width = 128, padding_optimizer = 'muon', codec = 'fitted', checkpoint_every = 100 }
        class = [{ name = 'open', count = 5, samples_per_s = 16, latency_ms = 5 },
                 { name = 'early', count = 2, samples_per_s = 16, latency_ms = 5, reachable = false }]
        event = [{ at_s = 20, do = 'kill', class = 'early', share = 1.0, for_s = 56 },
                 { at_s = 74, do = 'kill', share = 1.0, for_s = 2 }]";
    let Played { lines, report, .. } = play(&Scenario::parse(text, &[]).unwrap(), &Options::default());
    let since_blackout = || lines.iter().filter(|line| line.t > 76.0);
    let is_early = |line: &Line| line.peer.as_ref().is_some_and(|peer| peer.starts_with("early"));
    let read_at_s = |by_early: bool| {
        let mut read = since_blackout().filter(|line| matches!(line.entry, Entry::Journaled { .. }));
        read.find(|line| is_early(line) == by_early).expect("each has a journal").t
    };
    assert!(report.passed() && read_at_s(false) > read_at_s(true) + 0.6, "{report}");
    let serving = Entry::Doing { activity: Activity::Serving, on: true };
    assert_eq!(since_blackout().take_while(|line| line.t <= read_at_s(false)).find(|line| line.entry == serving), None);
}
