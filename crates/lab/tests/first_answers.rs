//! After a start a peer tells no epoch until it has caught up, whatever its disk.

use swarmstep_lab::record::{Digest, Entry, History, Line, Wait};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Intervention, Options, Played};

use crate::known_issues::{self, plays_with};

const RUN: &str = "target_samples = 120, padding_mb = 0.1, checkpoint_every = 2";

/// Trainers on good links, some online at the launch and some not.
fn class(name: &str, count: usize, spare: usize) -> String {
    format!("{{ name = '{name}', count = {count}, spare = {spare}, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}")
}

/// One play for each seed. The first class has the founder.
fn plays(run: &str, classes: &[String], events: &str, duration_s: u32) -> impl Iterator<Item = Played> + use<> {
    let classes = classes.join(", ");
    let text = format!("duration_s = {duration_s}\nrun = {{ {run} }}\nclass = [{classes}]\nevent = [{events}]");
    (1..=20).map(move |seed| {
        let scenario = Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap();
        let played = sim::play(&scenario, &Options::default());
        assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
        played
    })
}

fn is_of(line: &Line, class: &str) -> bool {
    line.peer.as_ref().is_some_and(|peer| peer.starts_with(class))
}

/// What peers of a class have told their users: when, the epoch, and its seal.
fn told<'a>(played: &'a Played, class: &'a str) -> impl Iterator<Item = (f64, u64, Digest)> {
    played.lines.iter().filter(move |line| is_of(line, class)).filter_map(|line| match line.entry {
        Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch, seal, .. } => Some((line.t, epoch, seal)),
        _ => None,
    })
}

/// The newest checkpoint that had been called saved by then: its epoch and its state.
fn saved(played: &Played, by_s: f64) -> (u64, Digest) {
    let saved = played.lines.iter().filter(|line| line.t <= by_s).filter_map(|line| match line.entry {
        Entry::Saved { epoch, state, .. } => Some((epoch, state)),
        _ => None,
    });
    saved.max_by_key(|&(epoch, _)| epoch).expect("something is saved")
}

/// What the peer of a class told last before a time, and first after it.
fn told_around(played: &Played, class: &str, at_s: f64) -> (u64, u64) {
    let before = told(played, class).filter(|told| told.0 <= at_s).last().expect("it has told some");
    (before.1, told(played, class).find(|told| told.0 > at_s).expect("it answers again").1)
}

#[test]
fn an_old_disk_behind_a_cut_tells_no_lower_epoch() {
    let events = "{ at_s = 90, do = 'partition', class = 'old' },
                  { at_s = 90, do = 'restore', class = 'old', age_s = 50, for_s = 5 }";
    let falls = plays(RUN, &[class("sound", 2, 0), class("old", 1, 0)], events, 240).any(|played| {
        let before = told(&played, "old").filter(|told| told.0 < 90.0).last().expect("it has told some").1;
        told(&played, "old").any(|(t, epoch, _)| t > 90.0 && epoch < before)
    });
    assert!(!falls, "the peer tells a lower epoch than before");
}

#[test]
fn a_peer_that_restarts_behind_a_cut_tells_no_epoch_that_lacks_the_saved_checkpoint() {
    let events = "{ at_s = 60, do = 'partition', class = 'few', share = 1.0 },
                  { at_s = 120, do = 'wipe', class = 'few', for_s = 5 }";
    let lacks = plays(RUN, &[class("most", 7, 0), class("few", 3, 0)], events, 200).any(|played| {
        let (history, (epoch, state)) = (History::of(&played.lines), saved(&played, 120.0));
        let checkpoint = history.checkpoint(epoch, state).expect("a seal names it");
        let started = played.lines.iter().find(|line| line.t > 120.0 && line.entry == Entry::Online).expect("one does");
        told(&played, started.peer.as_ref().expect("it is a peer's line"))
            .any(|(t, _, seal)| t > started.t && !history.descends(seal, checkpoint))
    });
    assert!(!lacks, "an answer after a start lacks a checkpoint that was saved before it");
}

#[test]
fn a_peer_that_starts_beside_a_minority_says_that_it_waits_for_a_quorum_and_answers_once_there_is_one() {
    let events = "{ at_s = 60, do = 'kill', class = 'most', share = 1.0, for_s = 100 },
                  { at_s = 70, do = 'kill', class = 'back', for_s = 5 }";
    let run = format!("{RUN}, steward = false");
    for played in plays(&run, &[class("few", 2, 0), class("back", 1, 0), class("most", 4, 0)], events, 240).take(4) {
        assert!(played.report.passed(), "{}", played.report);
        assert!(told(&played, "few").any(|(t, ..)| t > 130.0 && t < 160.0), "those who run go on");
        let last = played.lines.iter().rfind(|line| line.t < 160.0 && is_of(line, "back") && is_wait(line));
        assert_eq!(last.expect("it says").entry, Entry::Waiting { wait: Some(Wait::Quorum) });
        let (first_s, ..) = told(&played, "back").find(|told| told.0 > 70.0).expect("it answers again");
        assert!((160.0..190.0).contains(&first_s), "at {first_s} s");
    }
}

#[test]
fn if_four_of_the_seven_are_there_an_unforced_recovery_lets_them_answer_and_save_before_the_others_are_back() {
    let events = "{ at_s = 60, do = 'kill', class = 'most', share = 1.0, for_s = 100 },
                  { at_s = 70, do = 'kill', class = 'back', for_s = 5 }";
    let options = Options { interventions: vec![(85.0, Intervention::Warrant)], ..Options::default() };
    let classes = [class("few", 3, 0), class("back", 1, 0), class("most", 3, 0)];
    for played in plays_with(RUN, &classes, events, 240, options).take(3) {
        assert!(
            told(&played, "back").all(|(t, ..)| !(75.0..=85.0).contains(&t)),
            "the steward signs no warrant for seven"
        );
        assert!(played.report.passed(), "{}", played.report);
        assert!(told(&played, "back").any(|(t, ..)| t > 75.0 && t < 110.0));
        assert!(played.lines.iter().any(|it| it.t > 90.0 && it.t < 160.0 && matches!(it.entry, Entry::Saved { .. })));
    }
}

fn is_wait(line: &Line) -> bool {
    matches!(line.entry, Entry::Waiting { .. })
}

#[test]
fn a_peer_that_restarts_answers_within_half_a_minute_though_no_epoch_closes() {
    let slow = |name, count| class(name, count, 0).replace("samples_per_s = 6", "samples_per_s = 1");
    let run = "target_samples = 6000, padding_mb = 0.1, checkpoint_every = 2";
    let events = "{ at_s = 100, do = 'kill', class = 'back', for_s = 5 }";
    for played in plays(run, &[slow("others", 7), slow("back", 1)], events, 135).take(4) {
        assert!(History::of(&played.lines).seals().all(|seal| seal.closed <= 1), "only the one at the launch");
        let is_backed = |line: &Line| matches!(line.entry, Entry::CaughtUp { backed: true, .. });
        assert!(played.lines.iter().any(|line| line.t > 105.0 && is_of(line, "back") && is_backed(line)));
    }
}

#[test]
fn a_guest_that_makes_the_quorum_is_seated_at_once_if_the_only_dialable_peer_waits_for_that() {
    let hidden = |name| class(name, 1, 0).replace(" }", ", reachable = false }");
    let run = "target_samples = 8, padding_mb = 0.1, checkpoint_every = 2";
    let events = "{ at_s = 40, do = 'kill', class = 'back', for_s = 28 },
                  { at_s = 50, do = 'kill', class = 'server', for_s = 5 }";
    for played in plays(run, &[class("server", 1, 0), hidden("running"), hidden("back")], events, 90).take(2) {
        let is_seated = |line: &&Line| line.entry == Entry::Waiting { wait: Some(Wait::Votes) };
        let seated = played.lines.iter().filter(is_seated).find(|line| line.t > 68.0 && is_of(line, "back"));
        assert!(seated.is_some_and(|line| line.t < 71.0), "all three voters are there from 68 s: {seated:?}");
        let (first_s, ..) = told(&played, "back").find(|told| told.0 > 68.0).expect("it answers again");
        assert!(first_s < 74.0, "all three voters are there from 68 s, and it answers at {first_s} s");
    }
}

/// A peer restarts with a full disk, and has room from 122 s. Its mark fails, so it loses its seat. An epoch takes 24 s.
fn restarts_with_a_full_disk(events: &str) -> impl Iterator<Item = Played> + use<> {
    let run = "target_samples = 960, padding_mb = 0.1, checkpoint_every = 2";
    let events = format!(
        "{{ at_s = 30, do = 'fill', class = 'full', for_s = 92 }},
         {{ at_s = 35, do = 'kill', class = 'full', for_s = 5 }}, {events}"
    );
    plays(run, &[class("sound", 7, 0), class("full", 1, 0)], &events, 180).take(2)
}

#[test]
fn a_peer_that_only_its_full_disk_kept_from_answering_answers_once_it_has_room() {
    for played in restarts_with_a_full_disk("") {
        let (first_s, ..) = told(&played, "full").find(|told| told.0 > 35.0).expect("it answers again");
        assert!((122.0..125.0).contains(&first_s), "at {first_s} s");
        assert!(played.report.passed_but_for(&["LIMIT 570"]), "{}", played.report);
    }
}

#[test]
fn but_not_if_it_has_been_cut_off_meanwhile() {
    for played in restarts_with_a_full_disk("{ at_s = 80, do = 'partition', class = 'full' }") {
        assert_eq!(told(&played, "full").find(|told| told.0 > 35.0), None);
    }
}

#[test]
fn nor_if_the_cut_began_only_seconds_before() {
    for played in restarts_with_a_full_disk("{ at_s = 112, do = 'partition', class = 'full' }") {
        assert_eq!(told(&played, "full").find(|told| told.0 > 35.0), None);
    }
}

/// Two fast peers get far ahead of five slow ones behind a cut, from 60 s until 150 s. One of them loses its disk.
fn ahead_behind_a_cut(events: &str) -> impl Iterator<Item = Played> + use<> {
    let fast = |name| class(name, 1, 0).replace("samples_per_s = 6", "samples_per_s = 40");
    let events = format!("{{ at_s = 60, do = 'partition', class = 'slow', share = 1.0, for_s = 90 }}, {events}");
    plays(RUN, &[class("slow", 5, 0), fast("witness"), fast("wiped")], &events, 220)
}

#[test]
fn an_empty_disk_tells_no_lower_epoch_than_it_did_on_an_unbacked_branch_that_it_has_seen_again() {
    let events =
        "{ at_s = 120, do = 'wipe', class = 'wiped', for_s = 5 }, { at_s = 145, do = 'kill', class = 'witness' }";
    for played in ahead_behind_a_cut(events).take(4) {
        let (before, after) = told_around(&played, "wiped", 120.0);
        assert!(told_around(&played, "slow", 150.0).0 < before, "it was ahead");
        assert!(after >= before, "epoch {after} after {before}");
    }
}

#[test]
fn nor_if_it_starts_together_with_a_peer_that_has_its_mark() {
    let events = "{ at_s = 140, do = 'wipe', class = 'wiped', for_s = 20 },
                  { at_s = 140, do = 'kill', class = 'witness', for_s = 20 }";
    for played in ahead_behind_a_cut(events).take(8) {
        let (before, after) = told_around(&played, "wiped", 140.0);
        assert!(after >= before, "epoch {after} after {before}");
    }
}

/// Neither can be dialled, so the two never meet. Their first round is anchored before its hosts have passed on any mark.
#[test]
fn nor_if_that_mark_reaches_it_only_in_the_roster_after_a_blackout() {
    let fast = |name| class(name, 1, 0).replace("samples_per_s = 6", "samples_per_s = 40");
    let hidden = |name| fast(name).replace(" }", ", reachable = false }");
    let events = "{ at_s = 30, do = 'partition', class = 'slow', share = 1.0, for_s = 45 },
                  { at_s = 70, do = 'kill', class = 'slow', share = 1.0, for_s = 10 },
                  { at_s = 70, do = 'wipe', class = 'server', for_s = 10 },
                  { at_s = 70, do = 'wipe', class = 'wiped', for_s = 10 },
                  { at_s = 70, do = 'kill', class = 'witness', for_s = 10 }";
    let classes = [class("slow", 7, 0), fast("server"), hidden("witness"), hidden("wiped")];
    for played in plays(RUN, &classes, events, 110).take(3) {
        let (before, after) = told_around(&played, "wiped", 70.0);
        assert!(told_around(&played, "slow", 70.0).0 < before, "it was ahead");
        assert!(after >= before, "epoch {after} after {before}");
    }
}

#[test]
fn an_empty_disk_whose_unbacked_branch_nobody_remembers_tells_no_lower_epoch_than_a_quorum_has_anchored() {
    let events =
        "{ at_s = 140, do = 'wipe', class = 'wiped', for_s = 20 }, { at_s = 140, do = 'kill', class = 'witness' }";
    for played in ahead_behind_a_cut(events) {
        let history = History::of(&played.lines);
        let anchored = history.anchors(f64::MIN..=160.0).last().expect("the slow ones are a quorum").1.head;
        let (_, _, first) = told(&played, "wiped").find(|told| told.0 > 140.0).expect("it answers again");
        assert!(history.descends(first, anchored));
        // The checker lets no epoch fall on a peer that has kept its folder.
        assert!(played.report.passed(), "{}", played.report);
    }
}

#[test]
fn a_swarm_that_lacks_a_quorum_because_disks_hang_does_not_say_that_it_waits_a_minute() {
    let events = "{ at_s = 30, do = 'kill', class = 'gone' },
                  { at_s = 30, do = 'kill', class = 'sound', share = 1.0, for_s = 2 },
                  { at_s = 30, do = 'kill', class = 'hung', share = 1.0, for_s = 2 },
                  { at_s = 50, do = 'stall', class = 'hung', share = 1.0, for_s = 150 }";
    let misleads = plays(RUN, &[class("sound", 4, 0), class("hung", 2, 0), class("gone", 1, 0)], events, 220)
        .any(|played| played.report.violations.iter().any(|it| it.evidence.contains("waits for voters without cause")));
    assert!(!misleads, "after two minutes it still says that it waits one for a voter");
}

/// The early ones have seats in the last peer's round. With the votes of the late ones it is anchored, and then ends.
#[test]
fn peers_that_were_seated_in_an_anchored_round_say_why_they_wait_after_its_last_running_peer_has_restarted() {
    let run = "target_samples = 600, padding_mb = 0.1, checkpoint_every = 2";
    let classes = [class("early", 3, 0), class("last", 1, 0), class("late", 6, 0), class("gone", 1, 0)];
    let events = "{ at_s = 40, do = 'kill', class = 'early', share = 1.0, for_s = 60 },
                  { at_s = 40, do = 'kill', class = 'late', share = 1.0, for_s = 70 },
                  { at_s = 40, do = 'kill', class = 'gone' },
                  { at_s = 108, do = 'kill', class = 'last', for_s = 0.5 }";
    let says_why = plays(run, &classes, events, 200).all(|played| {
        let mut lines = played.lines.iter().filter(|line| line.t <= 150.0 && is_of(line, "early-0"));
        let last_wait = lines.rfind(|line| matches!(line.entry, Entry::Waiting { .. }));
        last_wait.is_some_and(|line| matches!(line.entry, Entry::Waiting { wait: Some(_) }))
            || told(&played, "early-0").any(|(t, ..)| t > 100.0 && t <= 150.0)
    });
    assert!(says_why, "50 s after its start it has told no epoch, and names no wait");
}

/// The slow ones have just offered their samples when the fast one dies, so each later round of that epoch has uploads to lose.
/// It is begun again for `back` five times, and then a cut leaves no side with a quorum.
#[test]
fn a_round_that_its_guests_have_anchored_seats_them_however_often_its_epoch_was_begun_again() {
    let run = "target_samples = 30000, padding_mb = 0.5, checkpoint_every = 2";
    let fast = "{ name = 'fast', count = 1, samples_per_s = 2000, batch = 100, up_mbit = 50, latency_ms = 10 }";
    let slow = |name, count| class(name, count, 0).replace("up_mbit = 50", "up_mbit = 2");
    let classes = [fast.into(), slow("east", 3), slow("west", 3), slow("north", 3), slow("back", 1)];
    let events = "{ at_s = 0, do = 'kill', class = 'fast', during = 'contributing' },
                  { at_s = 20, do = 'kill', class = 'back', for_s = 1, every_s = 20, until_s = 190 },
                  { at_s = 200, do = 'partition', class = 'east', share = 1.0, for_s = 25 },
                  { at_s = 200, do = 'partition', class = 'west', share = 1.0, for_s = 25 },
                  { at_s = 205, do = 'kill', class = 'back', for_s = 1 }";
    for played in plays(run, &classes, events, 330).take(6) {
        assert!(played.report.passed(), "{}", played.report);
    }
}

/// Half of the voters are gone, and the only two that can be dialled restart. An epoch's samples take the others 5 s.
#[test]
fn peers_that_wait_for_a_quorum_sum_for_those_who_train_on_and_tell_nothing() {
    let classes =
        [class("open", 2, 0), class("hidden", 4, 0).replace(" }", ", reachable = false }"), class("away", 6, 0)];
    let events = "{ at_s = 60, do = 'kill', class = 'away', share = 1.0 },
                  { at_s = 70, do = 'kill', class = 'open', share = 1.0, for_s = 5 }";
    for played in known_issues::plays(RUN, &classes, events, 200).take(4) {
        let closed = played.report.closed_at_s.iter().filter(|at_s| (100.0..200.0).contains(*at_s)).count();
        assert!(closed >= 15 && played.report.passed_but_for(&["HANG 2104"]), "{closed} epochs: {}", played.report);
        assert_eq!(known_issues::told(&played, "open").find(|told| told.0 > 70.0), None);
    }
}

/// With the one that trains on they are three voters of four, and wait five minutes for the fourth.
#[test]
fn so_do_peers_that_wait_for_an_absent_voter() {
    let hidden = |name, count, spare| class(name, count, spare).replace(" }", ", reachable = false }");
    let classes = [class("open", 2, 0), hidden("hidden", 1, 0), class("away", 1, 0), hidden("late", 0, 3)];
    let events = "{ at_s = 60, do = 'kill', class = 'away', share = 1.0 },
                  { at_s = 60, do = 'join', class = 'late', count = 3 },
                  { at_s = 66, do = 'kill', class = 'open', share = 1.0, for_s = 5 }";
    let waits = |played: &Played| {
        played.lines.iter().any(|line| matches!(line.entry, Entry::Waiting { wait: Some(Wait::Voters) }))
    };
    let plays = Vec::from_iter(known_issues::plays(RUN, &classes, events, 200).filter(waits).take(3));
    assert!(!plays.is_empty());
    for played in plays {
        let closed = played.report.closed_at_s.iter().filter(|at_s| (110.0..200.0).contains(*at_s)).count();
        assert!(closed >= 4 && played.report.passed(), "{closed} epochs: {}", played.report);
        assert_eq!(known_issues::told(&played, "open").find(|told| told.0 > 66.0), None);
    }
}
