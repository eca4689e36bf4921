//! Voters who quit in good order hand their places to those who stay, and keep them if too few do.

use swarmstep_lab::record::{Entry, Exit};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};
use swarmstep_protocol::VERSION;

/// Each class has so many online at the launch, and so many that are not. The first has the founder.
fn play(seed: u64, classes: &[(&str, usize, usize)], events: &str, duration_s: u32) -> Played {
    play_at(VERSION, seed, classes, events, duration_s)
}

fn play_at(version: u32, seed: u64, classes: &[(&str, usize, usize)], events: &str, duration_s: u32) -> Played {
    let link = "samples_per_s = 6, up_mbit = 50, latency_ms = 10";
    let class = |(name, count, spare): &_| format!("{{ name = '{name}', count = {count}, spare = {spare}, {link} }}");
    let text = format!(
        "seed = {seed}
        duration_s = {duration_s}
        run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 2 }}
        class = [{}]
        event = [{events}]",
        Vec::from_iter(classes.iter().map(class)).join(", ")
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options { version, ..Options::default() });
    let report = &played.report;
    assert!(
        played.halt.is_none() && report.events_missed.is_empty() && report.violations.is_empty(),
        "seed {seed}: {report}"
    );
    played
}

fn saves_after(played: &Played, after_s: f64) -> bool {
    played.lines.iter().any(|line| line.t > after_s && matches!(line.entry, Entry::Saved { .. }))
}

/// The names of the voters in the last anchor that was made by then.
fn voters(played: &Played, by_s: f64) -> Vec<String> {
    let mut anchors = played.lines.iter().filter(|line| line.t <= by_s).filter_map(|line| match &line.entry {
        Entry::Anchored(anchor) => Some(anchor.voters.iter().map(|(name, _)| name.to_string()).collect()),
        _ => None,
    });
    anchors.next_back().expect("there is an anchor")
}

#[test]
fn all_the_voters_quit_together_and_those_who_had_no_place_succeed_them() {
    let events = "{ at_s = 15, do = 'join', class = 'next', count = 6 }, { at_s = 40, do = 'quit', class = 'voter', share = 1.0 }";
    for seed in 1..=2 {
        let played = play(seed, &[("voter", 32, 0), ("next", 0, 6)], events, 110);
        assert!(voters(&played, 40.0).iter().all(|name| name.starts_with("voter")), "seed {seed}");
        assert!(saves_after(&played, 60.0), "seed {seed}");
    }
}

#[test]
fn nine_of_twelve_quit_a_moment_apart_and_the_rest_go_on_saving() {
    for (seed, gap_s) in [(1, 0.1), (2, 0.3), (3, 0.7), (4, 1.0), (5, 2.0), (6, 4.0)] {
        let until_s = 30.0 + 8.5 * gap_s;
        let events = format!("{{ at_s = 30, do = 'quit', class = 'go', every_s = {gap_s:?}, until_s = {until_s:?} }}");
        let played = play(seed, &[("go", 9, 0), ("stay", 3, 0)], &events, 140);
        assert!(saves_after(&played, 100.0), "{gap_s} s apart");
    }
}

#[test]
fn one_of_three_voters_quits_and_those_who_come_later_are_seated() {
    let events = "{ at_s = 40, do = 'quit', class = 'go' }, { at_s = 60, do = 'join', class = 'later', count = 2 }";
    for seed in 1..=3 {
        let played = play(seed, &[("stay", 2, 0), ("go", 1, 0), ("later", 0, 2)], events, 130);
        assert!(saves_after(&played, 60.0), "seed {seed}");
    }
}

/// One of nine is too few for a handover, and so nothing else ends its resignation.
#[test]
fn a_voter_whose_disk_was_full_for_a_while_counts_among_those_who_stay() {
    for (seed, quit_s) in [(1, 90), (2, 54)] {
        let events = format!(
            "{{ at_s = 25, do = 'fill', class = 'full', for_s = 26 }},
            {{ at_s = {quit_s}, do = 'quit', class = 'go', share = 1.0 }}"
        );
        let played = play(seed, &[("stay", 2, 0), ("full", 1, 0), ("go", 6, 0)], &events, 160);
        assert!(saves_after(&played, 110.0), "seed {seed}: the voters are {:?}", voters(&played, 160.0));
    }
}

#[test]
fn one_of_three_voters_quits_and_leaves_nobody_who_could_decide_alone() {
    let played = play(1, &[("stay", 2, 0), ("go", 1, 0)], "{ at_s = 40, do = 'quit', class = 'go' }", 80);
    assert_eq!(voters(&played, 80.0).len(), 3);
}

#[test]
fn those_who_resigned_anchor_nothing_when_they_are_back_behind_a_cut_on_the_same_or_older_disks() {
    let same = "{ at_s = 60, do = 'join', class = 'go', count = 7 }";
    let older = "{ at_s = 60, do = 'join', class = 'go', count = 7 },
        { at_s = 61, do = 'restore', class = 'go', share = 1.0, age_s = 30, for_s = 2 }";
    for (seed, back) in [(1, same), (2, older)] {
        let events = format!(
            "{{ at_s = 40, do = 'quit', class = 'go', share = 1.0 }},
            {{ at_s = 55, do = 'partition', class = 'stay', share = 1.0 }}, {back}"
        );
        let played = play(seed, &[("stay", 5, 0), ("go", 7, 0)], &events, 160);
        assert!(saves_after(&played, 140.0), "seed {seed}");
        for line in played.lines.iter().filter(|line| line.t > 55.0) {
            let Entry::Anchored(anchor) = &line.entry else { continue };
            assert!(anchor.signers.iter().all(|name| name.starts_with("stay")), "seed {seed}: {anchor:?}");
        }
    }
}

#[test]
fn with_too_few_left_to_succeed_them_the_voters_stay_so_that_those_who_quit_can_start_again() {
    let events = "{ at_s = 40, do = 'quit', class = 'go', share = 1.0 }, { at_s = 70, do = 'quit', class = 'last', share = 1.0 },
        { at_s = 90, do = 'join', class = 'go', count = 8 }";
    for seed in 1..=2 {
        let played = play(seed, &[("go", 10, 0), ("last", 2, 0)], events, 200);
        assert_eq!(voters(&played, 90.0).len(), 12, "seed {seed}");
        assert!(saves_after(&played, 90.0), "seed {seed}");
    }
}

#[test]
fn a_swarm_that_is_switched_off_within_a_second_or_two_restarts_with_those_that_left_first() {
    let events = "{ at_s = 40, do = 'quit', class = 'early', every_s = 0.125, until_s = 40.9 },
        { at_s = 41, do = 'quit', class = 'late', every_s = 0.125, until_s = 41.4 },
        { at_s = 60, do = 'join', class = 'early', count = 8 }";
    for seed in 1..=3 {
        assert!(saves_after(&play(seed, &[("early", 8, 0), ("late", 4, 0)], events, 170), 60.0), "seed {seed}");
    }
}

#[test]
fn a_swarm_that_is_switched_off_slowly_restarts_with_each_quorum_of_its_last_voters() {
    let last = ["a", "b", "c", "d"];
    let classes = Vec::from_iter(last.map(|name| (name, 1, 0)).into_iter().chain([("early", 4, 0)]));
    let quit = |(turn, name)| format!("{{ at_s = {}, do = 'quit', class = '{name}' }}", 30 + 10 * turn);
    let quits = Vec::from_iter(["early"; 4].into_iter().chain(last).enumerate().map(quit)).join(", ");
    for away in last {
        let back = last.iter().filter(|name| **name != away);
        let joins = Vec::from_iter(back.map(|name| format!("{{ at_s = 120, do = 'join', class = '{name}' }}")));
        // They wait five minutes for the fourth.
        let played = play(1, &classes, &format!("{quits}, {}", joins.join(", ")), 260 + 300);
        assert!(saves_after(&played, 120.0), "without {away}, of {:?}", voters(&played, 120.0));
    }
}

#[test]
fn a_voter_that_stays_to_hand_over_tells_no_epoch_and_offers_nothing() {
    let events = "{ at_s = 20, do = 'quit', class = 'go', share = 1.0 }";
    let played = play(1, &[("stay", 12, 0), ("go", 12, 0)], events, 30);
    for line in played.lines.iter().filter(|line| line.t > 20.1) {
        let is_leavers = line.peer.as_ref().is_some_and(|name| name.starts_with("go"));
        assert!(!is_leavers || !matches!(line.entry, Entry::Applied { .. } | Entry::Offered(_)), "{line:?}");
    }
}

#[test]
fn a_voter_that_nobody_answers_has_quit_within_five_seconds() {
    let events = "{ at_s = 40, do = 'partition', class = 'go' }, { at_s = 40, do = 'quit', class = 'go' }";
    let played = play(1, &[("stay", 2, 0), ("go", 1, 0)], events, 60);
    let own = played.lines.iter().filter(|line| line.peer.as_ref().is_some_and(|name| name.starts_with("go")));
    assert!(own.clone().any(|line| line.entry == Entry::Offline { how: Exit::Quit }));
    assert_eq!(own.clone().find(|line| line.t >= 45.0).map(|line| line.t), None);
}

#[test]
fn voters_who_die_as_the_swarm_is_switched_off_are_not_handed_its_votes() {
    let events = "{ at_s = 20, do = 'kill', class = 'dead', share = 1.0 }, { at_s = 20, do = 'quit', class = 'go', share = 1.0 },
        { at_s = 40, do = 'join', class = 'go', count = 9 }";
    for seed in 1..=4 {
        let played = play(seed, &[("go", 9, 0), ("dead", 3, 0)], events, 150);
        assert!(saves_after(&played, 40.0), "seed {seed}: the voters are {:?}", voters(&played, 40.0));
    }
}

#[test]
fn a_voter_that_has_long_been_dead_does_not_make_up_a_quorum_of_successors() {
    let events = "{ at_s = 10, do = 'kill', class = 'dead' }, { at_s = 30, do = 'quit', class = 'go', share = 1.0 },
        { at_s = 40, do = 'quit', class = 'last', share = 1.0 }, { at_s = 50, do = 'join', class = 'go', count = 6 }";
    for seed in 1..=8 {
        let played = play(seed, &[("go", 6, 0), ("last", 2, 0), ("dead", 1, 0)], events, 150);
        assert!(saves_after(&played, 50.0), "seed {seed}: the voters are {:?}", voters(&played, 50.0));
    }
}

/// The plays in which saving does not go on. The first peer has restarted, so each leaver in turn is the one that leads the voters.
/// Where no friend stays, two newcomers arrive later, with `returning` of the leavers who were left as voters.
fn stuck_after_quitting_oldest_first(version: u32, returning: usize) -> Vec<(usize, f64, Vec<String>)> {
    let names = Vec::from_iter((0..9).map(|turn| format!("go{turn}")));
    let mut stuck = Vec::new();
    for (leavers, stayers) in [(4, 0), (8, 0), (9, 2)] {
        for (seed, gap_s) in (1..).zip([0.05, 0.2, 0.4, 0.5, 0.7, 1.0, 1.3, 1.6, 2.0, 3.0]) {
            let mut classes = vec![("first", 1, 0), ("stay", 0, 2)];
            classes.extend(names[..leavers].iter().map(|name| (name.as_str(), 0, 1)));
            let event =
                |at_s: f64, deed, class: &str| format!("{{ at_s = {at_s:?}, do = '{deed}', class = '{class}' }}");
            let mut events = vec!["{ at_s = 150, do = 'kill', class = 'first', for_s = 2 }".to_owned()];
            for (turn, name) in (0..).map(f64::from).zip(&names[..leavers]) {
                events.extend([event(5.0 + 12.0 * turn, "join", name), event(200.0 + gap_s * turn, "quit", name)]);
            }
            events.extend((0..2).map(|turn| event(if turn < stayers { 120.0 } else { 240.0 }, "join", "stay")));
            if stayers == 0 && returning > 0 {
                let left = voters(&play_at(version, seed, &classes, &events.join(", "), 360), 240.0);
                assert_eq!(left.len(), 4, "{leavers} leavers, {gap_s} s apart, left {left:?}");
                let listed = names.iter().filter(|name| left.iter().any(|it| it.starts_with(*name)));
                let back = listed.cycle().skip(seed as usize).take(returning);
                events.extend(back.map(|name| event(240.0, "join", name)));
            }
            let played = play_at(version, seed, &classes, &events.join(", "), 360);
            stuck.extend((!saves_after(&played, 300.0)).then(|| (leavers, gap_s, voters(&played, 400.0))));
        }
    }
    stuck
}

/// The first peer is then pinned among four, and saves with any two of the other three.
#[test]
fn voters_who_quit_oldest_first_hand_over_at_any_pace() {
    assert_eq!(stuck_after_quitting_oldest_first(VERSION, 2), []);
}

#[test]
fn so_they_do_before_version_3003_where_newcomers_alone_are_enough() {
    assert_eq!(stuck_after_quitting_oldest_first(3002, 0), []);
}
